"""`replay` on stored histories that are damaged, or forged with valid digests."""

import dataclasses
import itertools
import json
from contextlib import closing

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from gradcode.common.hashing import compute_digest, compute_short_digest
from gradcode.enrollment.issuer import Grant, create_token, redeem_token
from gradcode.enrollment.messages import EnrollmentRequest
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import PORTS_PER_COORDINATOR
from gradcode.pki.authority import Authority, create_cluster
from gradcode.pki.credentials import Credentials, Identity
from gradcode.protocol import statements
from gradcode.protocol.evidence import proofs
from gradcode.protocol.messages import Part, SignedPart, StepContext
from gradcode.protocol.parts import encode_part
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.schema.job import create_job_spec
from gradcode.schema.records import (
    CONTROL_STREAM,
    ControlState,
    Exclusion,
    JobRecord,
    Readmission,
    StepMetrics,
    VersionRecord,
)
from gradcode.storage.database import Database
from gradcode.storage.entry import Entry, get_digest
from gradcode.storage.files import FileStore
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training.chain import (
    advance_checkpoint,
    compute_step,
    create_checkpoint,
    encode_checkpoint,
)
from gradcode.training.numerics import Numerics
from gradcode.training.shard import JobResources
from gradcode.verification.summary import summarize_shard

STEP_COUNT, SNAPSHOT_VERSION, FORGED_VERSION = 4, 2, 3
METRICS = StepMetrics(0.0, 1.0, 0, 4, 4.0, 4.0, 0, 0, {}, {})


@pytest.fixture(scope="module")
def spec(job_file, tmp_path_factory):
    config = load_job_config(job_file, ["storage.keep_versions=2"])
    return create_job_spec("job", config, prepare_inputs(config, tmp_path_factory.mktemp("in")), 4)


def write_history(
    directory,
    spec,
    change_payload=None,
    record_changes=None,
    evidence=(),
    state="excluded",
    is_readmitted=False,
):
    """Write three replicas. The changes apply to FORGED_VERSION, and later steps build on it.

    evidence holds the name, the version and the evidence of each exclusion, which has state.
    """
    numerics, task = Numerics(spec), create_task(spec, open_input_reader(spec.inputs))
    checkpoint, entries, blobs = create_checkpoint(numerics, task), [], []
    for version in range(1, STEP_COUNT + 1):
        payload = compute_step(numerics, task, checkpoint).payload
        if version == FORGED_VERSION and change_payload:
            payload = change_payload(payload)
        checkpoint = advance_checkpoint(numerics, checkpoint, payload)
        if version == SNAPSHOT_VERSION:
            snapshot = encode_checkpoint(numerics, checkpoint)
        bound = float(np.linalg.norm(numerics.compute_error_bounds(payload.scales)))
        digest = compute_digest(checkpoint.state.weights.data)
        record = VersionRecord(version, 1, digest, checkpoint.weights_id, bound, METRICS)
        if version == FORGED_VERSION:
            record = replace(record, **record_changes or {})
        blobs.append(numerics.encode_payload(payload))
        parent, body = get_digest(entries[-1] if entries else None), msgspec.msgpack.encode(record)
        entries.append(Entry("job", version, parent, body, (compute_digest(blobs[-1]),)))
    exclusions = {
        name: Exclusion(name, "job", version, "lied", compute_digest(data), state)
        for name, version, data in evidence
    }
    blobs += [data for *_, data in evidence]
    control = ControlState(JobRecord(spec, STEP_COUNT, 4, state="finished"), exclusions=exclusions)
    if is_readmitted:
        readmissions = tuple(Readmission(item, "operator", 0.0) for item in exclusions.values())
        control = replace(control, exclusions={}, readmissions=readmissions)
    replicas = [directory / "replicas" / f"coordinator-{index}" for index in range(3)]
    for replica in replicas:
        files = FileStore(replica)
        files.prepare_directories()
        files.write_snapshot("job", SNAPSHOT_VERSION, snapshot)
        for blob in blobs:
            files.write_blob(compute_digest(blob), [blob])
        with closing(Database(replica)) as database:
            database.append_entries(
                [Entry(CONTROL_STREAM, 1, "", msgspec.msgpack.encode(control), ())]
            )
            database.append_entries(entries)
            database.update_state(is_complete=True)
    return replicas, entries


def replace_field(name, function):
    return lambda payload: dataclasses.replace(payload, **{name: function(getattr(payload, name))})


def add_one_unit(total):
    total = total.copy()
    total[17] += 1
    return total


@pytest.mark.parametrize(
    ("change_payload", "record_changes", "message"),
    [
        (replace_field("total", add_one_unit), None, "total of version 3"),
        (replace_field("scales", lambda scales: 2 * scales), None, "scales of version 3"),
        (replace_field("group_ratios", lambda ratios: ratios + 1), None, "ratios of version 3"),
        (None, {"model_digest": "0" * 64}, "weights of version 3"),
        (None, {"weights_id": "0" * 64}, "weights of version 3"),
        (None, {"error_bound": 1e-9}, "version 3 states the error bound"),
        (None, {"version": 2}, "entry 3 holds version 2"),
        (None, {"format": 2}, "has format 2"),
    ],
)
def test_forged_version_fails(spec, tmp_path, call_main, change_payload, record_changes, message):
    write_history(tmp_path, spec, change_payload, record_changes)
    assert message in call_main("replay", tmp_path, expected_status=1).err
    call_main("replay", tmp_path, f"--versions=:{FORGED_VERSION - 1}")


@pytest.mark.parametrize("pattern", ["blobs/*", "snapshots/job/*"])
def test_one_flipped_bit_in_one_copy_fails(spec, tmp_path, call_main, pattern):
    replicas, _ = write_history(tmp_path, spec)
    call_main("replay", tmp_path)
    path = min(replicas[2].glob(pattern))
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)
    assert str(path) in call_main("replay", tmp_path, expected_status=1).err


@pytest.mark.parametrize("replica_count", [1, 3])
def test_rewritten_record_breaks_the_chain(spec, tmp_path, call_main, replica_count):
    replicas, entries = write_history(tmp_path, spec)
    for replica in replicas[:replica_count]:
        with closing(Database(replica)) as database:
            database.repair_entries([replace(entries[1], body=entries[0].body)])
    assert "violation" in call_main("replay", tmp_path, expected_status=1).err


@pytest.mark.parametrize("version", [STEP_COUNT, STEP_COUNT + 1])
def test_chain_must_hold_the_reported_version(spec, tmp_path, call_main, version):
    write_history(tmp_path, spec)
    summary = {"job_id": "job", "saved_version": version, "model_digest": "0" * 64}
    (tmp_path / "summary.json").write_text(json.dumps(summary))
    assert f"no version {version}" in call_main("replay", tmp_path, expected_status=1).err


def test_replay_starts_after_the_pruned_payloads(spec, tmp_path, call_main):
    replicas, entries = write_history(tmp_path, spec)
    for replica in replicas:
        with closing(Database(replica)) as database:
            database.prune_references("job", 2)
        (replica / "blobs" / entries[0].blobs[0]).unlink()
    report = json.loads(call_main("replay", tmp_path, "--json").out)
    assert (report["first_version"], report["last_version"]) == (SNAPSHOT_VERSION + 1, STEP_COUNT)
    assert "version 9" in call_main("replay", tmp_path, "--versions=3:9", expected_status=2).err


@pytest.mark.parametrize(
    ("read_count", "expected_range"), [(0, (3, 4)), (3 * STEP_COUNT, (3, 4)), (13, (1, 1))]
)
def test_pruning_during_a_replay_is_no_violation(
    spec, tmp_path, call_main, monkeypatch, read_count, expected_range
):
    """The check of the copies reads each payload on three replicas, and the replay then on one."""
    replicas, entries = write_history(tmp_path, spec)
    read_blob, counter = FileStore.read_blob, itertools.count()

    def read_blob_after_pruning(store, digest):
        if any(digest in entry.blobs for entry in entries) and next(counter) == read_count:
            for replica in replicas:
                with closing(Database(replica)) as database:
                    for pruned_digest in database.prune_references("job", SNAPSHOT_VERSION + 1):
                        (replica / "blobs" / pruned_digest).unlink()
        return read_blob(store, digest)

    monkeypatch.setattr(FileStore, "read_blob", read_blob_after_pruning)
    report = json.loads(call_main("replay", tmp_path, "--json").out)
    assert (report["first_version"], report["last_version"]) == expected_range


@pytest.mark.parametrize("has_stale_snapshot", [False, True])
def test_replay_ignores_old_files_of_a_replica_that_was_down(
    spec, tmp_path, call_main, has_stale_snapshot
):
    replicas, entries = write_history(tmp_path, spec)
    for replica in replicas:
        with closing(Database(replica)) as database:
            database.prune_references("job", SNAPSHOT_VERSION + 1)
        (replica / "blobs" / entries[SNAPSHOT_VERSION - 1].blobs[0]).unlink()
        if has_stale_snapshot:
            (replica / "blobs" / entries[0].blobs[0]).unlink()
            FileStore(replica).write_snapshot("job", 1, [b"state"])
    report = json.loads(call_main("replay", tmp_path, "--json").out)
    assert (report["first_version"], report["last_version"]) == (SNAPSHOT_VERSION + 1, STEP_COUNT)


@pytest.mark.parametrize(
    ("precision", "revision", "expected_status", "exceeds_true_bound"),
    [("mixed", 3, 0, False), ("mixed", 4, 0, False), ("int16", 3, 0, True), ("int16", 1, 1, True)],
)
def test_bound_is_checked_against_the_gradient_for_which_it_was_stated(
    job_file, tmp_path, call_main, precision, revision, expected_status, exceeds_true_bound
):
    settings = ["compression.prime=4093", "training.batch_size=512", f"model.precision={precision}"]
    config = load_job_config(job_file, settings)
    spec = create_job_spec("job", config, prepare_inputs(config, tmp_path / "inputs"), 6)
    write_history(tmp_path, replace(spec, revision=revision))
    output = call_main("replay", tmp_path, "--json", expected_status=expected_status)
    assert (json.loads(output.out)["max_reference_error_ratio"] > 1) == exceeds_true_bound
    assert ("reproduced exactly" in output.err) == (expected_status == 1)


def test_every_exceeded_bound_is_reported(spec, tmp_path, call_main, monkeypatch):
    monkeypatch.setattr("gradcode.compression.quantizer.ERROR_BOUND_FACTOR", 0.5)
    write_history(tmp_path, spec)
    report = json.loads(call_main("replay", tmp_path, "--json", expected_status=1).out)
    expected = [f"the error of version {version}" for version in range(1, STEP_COUNT + 1)]
    assert [violation.partition(" is ")[0] for violation in report["violations"]] == expected


def create_proof(spec, version, kind, is_false=True, credentials=None):
    """Return a proof with a statement that the worker `kind` has signed about shard 1."""
    job = JobResources(spec, create_task(spec, open_input_reader(spec.inputs)))
    parent = create_checkpoint(job.numerics, job.task)
    while (payload := compute_step(job.numerics, job.task, parent).payload) and (
        parent.state.version < version - 1
    ):
        parent = advance_checkpoint(job.numerics, parent, payload)
    # An overflow report is true under very small scales.
    scales = payload.scales * np.float32(1e-6 if kind == "error" and not is_false else 1)
    context = StepContext("job", version, parent.weights_id, scales.tobytes(), b"nonce")
    step_id, private_key = statements.compute_step_id(context), Ed25519PrivateKey.generate()
    signer = Identity(kind, "worker", "site", "host", private_key.public_key().public_bytes_raw())
    if credentials:
        signer, private_key = credentials.identity, credentials
    result = job.compute_shard(parent.state.weights, version, 0 if is_false else 1, scales)
    if kind == "attestation":
        key = bytes(32)
        fields = (key, (1,), (compute_short_digest(summarize_shard(job.layout, key, result)),))
        signature = private_key.sign(statements.encode_attestation_statement(step_id, *fields))
        statement = proofs.AttestedShard(signer, 1, *fields, signature)
    elif kind == "part":
        data = encode_part(spec, job.layout, [result.quantized], 2, range(1))
        header = Part(step_id, (1, 2), 2, (0, 1), (), b"")
        digest = compute_short_digest(data)
        signature = private_key.sign(statements.encode_part_statement(header, digest))
        part = SignedPart(kind, replace(header, signature=signature), digest)
        statement = proofs.SentPart(signer, part)
    else:
        signature = private_key.sign(statements.encode_error_statement(step_id, 1, "overflow"))
        statement = proofs.ReportedError(signer, 1, "overflow", signature)
    return proofs.Proof(context, statement)


def test_proofs_in_the_replayed_range_are_repeated(spec, tmp_path, call_main):
    versions = {"attestation": 1, "part": 3, "error": STEP_COUNT + 1}
    items = [proofs.encode_proof(create_proof(spec, n, kind)) for kind, n in versions.items()]
    evidence = [(kind, n, b"[%s]" % b",".join(items)) for kind, n in versions.items()]
    write_history(tmp_path, spec, evidence=[*evidence, ("old", 2, b'{"format": 1}')])
    for option, expected in [("1:", list(versions)), (":2", ["attestation"]), ("2:3", ["part"])]:
        report = json.loads(call_main("replay", tmp_path, "--json", f"--versions={option}").out)
        assert report["proven_exclusions"] == report["unverified_keys"] == expected
        unchecked_names = {sentence.split()[3] for sentence in report["unchecked_exclusions"]}
        assert unchecked_names == {*versions, "old"} - set(expected)
    assert "proofs against attestation, part, error hold" in call_main("replay", tmp_path).out


@pytest.mark.parametrize("kind", ["attestation", "part", "error"])
def test_true_statement_proves_no_exclusion(spec, tmp_path, call_main, kind):
    evidence = proofs.encode_proof(create_proof(spec, 2, kind, is_false=False))
    write_history(tmp_path, spec, evidence=[(kind, 2, evidence)])
    message = f"exclusion of {kind} at version 2 is unproven: the recomputation does not contradict"
    assert message in call_main("replay", tmp_path, expected_status=1).err


@pytest.mark.parametrize(
    ("state", "is_readmitted"),
    [("incompatible", False), ("incompatible", True), ("excluded", True)],
)
def test_proofs_of_incompatible_and_readmitted_workers_are_repeated(
    spec, tmp_path, call_main, state, is_readmitted
):
    evidence = [
        ("part", 2, proofs.encode_proof(create_proof(spec, 2, "part"))),
        ("error", 2, proofs.encode_proof(create_proof(spec, 2, "error", is_false=False))),
        ("malformed", 2, b'{"format": 2}'),
    ]
    write_history(tmp_path, spec, evidence=evidence, state=state, is_readmitted=is_readmitted)
    report = json.loads(call_main("replay", tmp_path, "--json", expected_status=1).out)
    assert report["proven_exclusions"] == ["part"]
    names = [
        [sentence.split()[3] for sentence in report[key]]
        for key in ("violations", "unchecked_exclusions")
    ]
    # The replaying machine may compute the same bits as an incompatible one.
    assert names == (
        [["error", "malformed"], []] if state == "excluded" else [["malformed"], ["error"]]
    )


def enroll_worker(directory, name, count):
    """Return the credentials of count enrollments of name, as the resumes of a run create them."""
    addresses = [
        CoordinatorAddress(
            f"coordinator-{index}", "site", "127.0.0.1", *range(port, port + PORTS_PER_COORDINATOR)
        )
        for index, port in enumerate((10_000, 11_000, 12_000))
    ]
    authority, credentials = create_cluster(directory / "credentials", addresses), []
    for _ in range(count):
        authority.enroll(name, "worker", "site", "host", directory / "credentials" / name)
        credentials.append(Credentials.load(directory / "credentials" / name))
    return credentials


def test_signer_key_is_verified_after_a_second_enrollment(spec, tmp_path, call_main):
    credentials, _ = enroll_worker(tmp_path, "part", 2)
    evidence = proofs.encode_proof(create_proof(spec, 2, "part", credentials=credentials))
    replicas, _ = write_history(tmp_path, spec, evidence=[("part", 2, evidence)])
    report = json.loads(call_main("replay", tmp_path, "--json").out)
    assert (report["proven_exclusions"], report["unverified_keys"]) == (["part"], [])
    assert "records no key of part" in call_main("replay", replicas[0]).out


def test_proof_under_a_key_that_was_never_enrolled_fails(spec, tmp_path, call_main):
    enroll_worker(tmp_path, "part", 1)
    evidence = proofs.encode_proof(create_proof(spec, 2, "part"))
    write_history(tmp_path, spec, evidence=[("part", 2, evidence)])
    assert "never enrolled for that name" in call_main("replay", tmp_path, expected_status=1).err


def test_proof_under_another_key_than_a_token_has_enrolled_fails(spec, tmp_path, call_main):
    enroll_worker(tmp_path, "other", 0)
    authority = Authority.load(tmp_path / "credentials")
    token = create_token(authority, ("127.0.0.1", 0), Grant("worker", "site", 1, 1e12))
    redeem_token(authority, EnrollmentRequest(token.secret, bytes(32)), "127.0.0.1", None, ())
    name, proof = "worker-127-0-0-1", create_proof(spec, 2, "part")
    statement = replace(proof.statement, signer=replace(proof.statement.signer, name=name))
    evidence = proofs.encode_proof(replace(proof, statement=statement))
    write_history(tmp_path, spec, evidence=[(name, 2, evidence)])
    assert "never enrolled for that name" in call_main("replay", tmp_path, expected_status=1).err


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a data directory records no public keys"
)
def test_proof_under_a_key_that_was_never_enrolled_fails_in_a_data_directory(
    spec, tmp_path, call_main
):
    enroll_worker(tmp_path, "part", 1)
    evidence = proofs.encode_proof(create_proof(spec, 2, "part"))
    replicas, _ = write_history(tmp_path, spec, evidence=[("part", 2, evidence)])
    call_main("replay", replicas[0], expected_status=1)


def test_each_tampered_proof_is_reported(spec, tmp_path, call_main):
    proof = create_proof(spec, 2, "attestation", is_false=False)

    def encode_changed(name, context=proof.context, **changes):
        signer = replace(proof.statement.signer, name=name)
        statement = replace(proof.statement, signer=signer, **changes)
        return proofs.encode_proof(proofs.Proof(context, statement))

    cases = [
        ("a", 2, encode_changed("a", digests=(bytes(16),)), "invalid signature"),
        ("b", 2, encode_changed("b", replace(proof.context, scales=b"")), "invalid signature"),
        ("c", 2, encode_changed("other"), "no statement of that worker"),
        ("d", 2, b'{"format": 2}', "malformed"),
        ("e", 2, b'{"format": 3}', "malformed"),
        ("f", 2, b"[]", "malformed"),
        ("g", 3, encode_changed("g"), "not about the weights of version 2"),
    ]
    write_history(tmp_path, spec, evidence=[case[:3] for case in cases])
    report = json.loads(call_main("replay", tmp_path, "--json", expected_status=1).out)
    for (name, *_, message), violation in zip(cases, report["violations"], strict=True):
        assert f"exclusion of {name} " in violation and message in violation

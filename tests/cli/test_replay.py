"""`replay` on stored histories that are damaged, or forged with valid digests."""

import dataclasses
import json
from contextlib import closing

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from gradcode.common.hashing import compute_digest
from gradcode.data.blobs import open_input_reader
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.schema.records import (
    CONTROL_STREAM,
    ControlState,
    JobRecord,
    StepMetrics,
    VersionRecord,
)
from gradcode.storage.database import Database
from gradcode.storage.entry import Entry, get_digest
from gradcode.storage.files import FileStore
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training.chain import (
    advance_checkpoint,
    compute_step,
    create_checkpoint,
    encode_checkpoint,
)
from gradcode.training.numerics import Numerics

STEP_COUNT, SNAPSHOT_VERSION, FORGED_VERSION = 4, 2, 3
METRICS = StepMetrics(0.0, 1.0, 0, 4, 4.0, 4.0, 0, 0, {}, {})


@pytest.fixture(scope="module")
def spec(job_file, tmp_path_factory):
    config = load_job_config(job_file, ["storage.keep_versions=2"])
    return create_job_spec("job", config, prepare_inputs(config, tmp_path_factory.mktemp("in")), 4)


def write_history(directory, spec, change_payload=None, record_changes=None):
    """Write three replicas. The changes apply to FORGED_VERSION, and later steps build on it."""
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
    control = ControlState(JobRecord(spec, STEP_COUNT, 4, state="finished"))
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
    ("precision", "revision", "expected_status", "exceeds_true_bound"),
    [("mixed", 3, 0, False), ("mixed", 2, 0, False), ("int16", 2, 0, True), ("int16", 1, 1, True)],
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

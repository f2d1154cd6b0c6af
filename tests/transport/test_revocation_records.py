"""The set of revocation records: its union, signatures and files, and the formats of 0.3.0."""

import asyncio
import random
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace
from transport.endpoints import run_on_uvloop

from gradcode.errors import InputError
from gradcode.nodes.coordinator import revocations as revocations_module
from gradcode.nodes.coordinator.revocations import CoordinatorRevocations
from gradcode.pki.authority import Authority
from gradcode.pki.record_signatures import RecordVerifier, sign_records
from gradcode.schema.revocations import ClusterRevocations, RevocationRecord, RevocationSet

LEGACY_GENERATIONS = {
    "first": 0,
    "second": 2,
    "gradcode-host-aa": 0,
    "gradcode-token-bb": 3,
    "gradcode-token-cc": 2**62,
}
CONVERTED_GENERATIONS = {
    ("enrolled_name", "first", 0),
    ("enrolled_name", "second", 0),
    ("replaced_key", "second", 2),
    ("enrolled_host", "aa", 0),
    ("token_uses", "bb", 3),
    ("withdrawn_token", "cc", 0),
}


def list_statements(records):
    return {(record.kind, record.subject, record.value) for record in records}


def test_union_does_not_depend_on_order_or_repetition():
    generator, kinds = random.Random(0), ("replaced_key", "token_uses")
    records = [RevocationRecord(k, name, n) for k in kinds for name in "ab" for n in range(4)] * 2
    for _ in range(50):
        generator.shuffle(records)
        split_index = generator.randrange(len(records))
        union = RevocationSet(records[:split_index]).merge_records(records[split_index:])
        assert list_statements(union) == {(kind, name, 3) for kind in kinds for name in "ab"}


def test_authority_merges_only_records_of_itself_and_its_coordinators(
    credentials, foreign_credentials, tmp_path
):
    authority = Authority.load(tmp_path / "cluster")
    unsigned = RevocationRecord("replaced_key", "worker", 1)

    def sign_record(signer):
        return sign_records([unsigned], signer.sign, signer.certificate)[0]

    def merge_record(record):
        authority.merge_revocations(ClusterRevocations((record,), b"", authority.cluster))

    valid = sign_record(credentials["coordinator"])
    for record in (
        unsigned,
        replace(valid, value=2),
        replace(valid, kind="token_uses"),
        replace(valid, subject="relay"),
        replace(valid, certificate=b"malformed"),
        sign_record(credentials["worker"]),
        sign_record(foreign_credentials["coordinator"]),
        *Authority.load(tmp_path / "foreign").sign_records([unsigned]),
    ):
        with pytest.raises(InputError, match="no valid signature"):
            merge_record(record)
    assert not list(authority.read_records())
    merge_record(valid)
    assert Authority.load(tmp_path / "cluster").get_key_generation("worker") == 1


def test_damaged_line_or_interrupted_append_affects_no_other_record(credentials, tmp_path):
    authority = Authority.load(tmp_path / "cluster")
    for name in ("first", "second", "third"):
        authority.record_revocation(name)
    path = authority.directory / "revocations.jsonl"
    path.write_bytes(path.read_bytes().replace(b"first", b"firsu")[:-20])
    Authority.load(tmp_path / "cluster").record_revocation("fourth")
    assert authority.list_revoked_names() == ["second", "fourth"]


def test_process_verifies_each_record_of_the_authority_once(credentials, tmp_path, monkeypatch):
    """`Client.revoke` loads the authority for each call."""
    is_valid, subjects = RecordVerifier.is_valid, []
    monkeypatch.setattr(
        RecordVerifier,
        "is_valid",
        lambda self, record: subjects.append(record.subject) or is_valid(self, record),
    )
    names = [f"revoked-{index}" for index in range(5)]
    for name in names:
        Authority.load(tmp_path / "cluster").record_revocation(name)
    assert (
        Authority.load(tmp_path / "cluster").read_records().list_subjects("revoked_name") == names
    )
    assert [subject for subject in subjects if subject in names] == names


def test_authority_converts_the_files_of_earlier_releases(credentials, tmp_path):
    directory = tmp_path / "cluster" / "authority"
    contents = {f"generations/{name}": str(value) for name, value in LEGACY_GENERATIONS.items()}
    for name, text in (contents | {"revoked/leaked": ""}).items():
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_text(text)
    expected = CONVERTED_GENERATIONS | {("revoked_name", "leaked", 0)}
    assert list_statements(Authority(directory).read_records()) == expected


@run_on_uvloop
async def test_coordinator_converts_the_files_and_the_log_of_an_earlier_release(credentials):
    coordinator = credentials["coordinator"]
    for prefix, text in [("revoked", "leaked\n"), ("replaced", "second 1\nfirst 4\n")]:
        (coordinator.directory / f"{prefix}-{coordinator.cluster.cluster_id}.txt").write_text(text)
    body = msgspec.msgpack.encode({"generations": LEGACY_GENERATIONS, "base_index": 1, "format": 1})
    entry = SimpleNamespace(stream="keys", index=1, body=body)
    replica = Mock(get_local_head=lambda _: entry, read_entries=AsyncMock(return_value=[entry]))
    revocations = CoordinatorRevocations(coordinator, replica)
    await revocations.read_changes()
    await revocations.update_file()
    unlogged = {("revoked_name", "leaked", 0), ("replaced_key", "first", 4)}
    assert list_statements(revocations.unlogged_records) == unlogged
    restarted = CoordinatorRevocations(coordinator, replica)
    assert list_statements(restarted.records) == CONVERTED_GENERATIONS | unlogged


@run_on_uvloop
async def test_hung_credentials_volume_delays_a_revocation_by_a_timeout(credentials, monkeypatch):
    monkeypatch.setattr(revocations_module, "COPY_TIMEOUT_SECONDS", 0.01)
    revocations = CoordinatorRevocations(credentials["coordinator"], Mock())
    volume_responds, written_sets = threading.Event(), []

    def add_records(records):
        written_sets.append(records)
        volume_responds.wait()

    monkeypatch.setattr(revocations._file, "add_records", add_records)
    try:
        for name in ("first", "second"):
            records = revocations.sign_records([RevocationRecord("revoked_name", name)])
            revocations.records = revocations.records.merge_records(records)
            await asyncio.wait_for(revocations.update_file(), 10)
        assert len(written_sets) <= 1  # A hung volume takes one thread.
    finally:
        volume_responds.set()
    monkeypatch.setattr(revocations_module, "COPY_TIMEOUT_SECONDS", 60)
    await revocations.update_file()
    assert set(written_sets[-1].list_subjects("revoked_name")) == {"first", "second"}

"""The checks on small histories, for the cases that a run on processes rarely produces."""

import time
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gradcode.protocol.messages import Blob, BlobRequest, Part, Plan, StepContext, SumOrder
from gradcode.protocol.relay.blobs import SHORT_LENGTH
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, Region, create_job_spec
from gradcode.schema.records import JobRecord
from gradcode.testing.history.checks import CheckOptions, check_history
from gradcode.testing.history.history import History, HistoryFile, load_history
from gradcode.testing.history.nodes import FrameRecorder, RelayRecorder
from gradcode.testing.history.rows import (
    HISTORY_FORMAT,
    Header,
    HistoryWriter,
    Job,
    Read,
    RelayTraffic,
    Version,
    read_rows,
)
from gradcode.transport.connection import get_wire_size

SPEC = create_job_spec("job", JobConfig(), JobInputs("", (Region("all", 300_000),), ""), 16)
VERSION = Version(1, "record", "model", "weights", 1, 0.0, 0)


def create_file(source, name, rows, job_id="job"):
    header = Header(HISTORY_FORMAT, source, name, 0.0 if source == "reader" else 1.0)
    return HistoryFile(header, [Job(job_id, JobRecord(SPEC, 1, 16)), *rows])


def create_read(invoked_at, returned_at, version, exclusion_count=0):
    return Read("ledger", "", invoked_at, returned_at, version, True, exclusion_count)


def list_violated(*files):
    return check_history(History(files), CheckOptions()).list_violated()


@pytest.mark.parametrize(
    ("second_rows", "expected_promises"),
    [
        ([create_read(15, 30, 1, 0)], []),  # Concurrent reads may return in either order.
        ([create_read(21, 30, 2, 1)], []),
        ([create_read(21, 30, 1, 1)], ["P2"]),
        ([create_read(21, 30, 2, 0)], ["P2"]),
        ([Job(""), create_read(21, 30, 0, 1)], ["P2"]),
        ([VERSION, replace(VERSION, record_digest="other")], ["P2"]),
    ],
)
def test_reads_must_not_be_behind_an_earlier_read(second_rows, expected_promises):
    reader = create_file("reader", "operator", [create_read(10, 20, 2, 1), *second_rows])
    assert list_violated(reader) == expected_promises


@pytest.mark.parametrize(
    ("disks", "returned_at", "expected_promises"),
    [
        ([[VERSION], [VERSION], []], 20, []),
        ([[VERSION], [], []], 20, ["P1"]),
        ([[VERSION], [], []], 2_000_000, []),  # The read returned after the dumps.
        ([[VERSION], [replace(VERSION, is_durable=False)], []], 20, ["P1"]),
        ([[VERSION], [VERSION]], 20, ["P1"]),
        ([[VERSION], [VERSION], [replace(VERSION, record_digest="other")]], 20, ["P2"]),
    ],
)
def test_a_seen_version_must_be_on_two_of_three_disks(disks, returned_at, expected_promises):
    reader = create_file("reader", "operator", [VERSION, create_read(10, returned_at, 1)])
    dumps = [create_file("disk", f"disk-{index}", rows) for index, rows in enumerate(disks)]
    assert list_violated(reader, *dumps) == expected_promises


@pytest.mark.parametrize("max_bytes", [0, 2**20])
def test_a_late_frame_counts_toward_the_budget_of_its_step(tmp_path, max_bytes):
    recorder = FrameRecorder(HistoryWriter(tmp_path, "worker", "worker-0"), max_bytes)
    payload = bytes(SPEC.byte_budget // 2)

    def count_violations():
        files = [*load_history([tmp_path]).files, create_file("disk", "disk-0", [])]
        return len(check_history(History(files), CheckOptions()).violations["P6"])

    for version, step_id in enumerate([b"first", b"second", b"third"], 1):
        context = StepContext("job", version, "abcd", b"", b"")
        recorder.record_received(Plan(step_id, context, None, (0, 1), (step_id,), "", 0), 100)
        recorder.record_sent(Part(step_id, (0, 1), 0, (0, 1), (), b""), payload)
    assert count_violations() == 0
    recorder.record_sent(Part(b"first", (0, 1), 1, (0, 1), (), b""), payload)
    assert count_violations() == 1
    recorder.close()


def test_a_file_that_is_cut_anywhere_yields_a_prefix_of_its_rows(tmp_path):
    writer = HistoryWriter(tmp_path, "reader", "operator")
    for version in range(5):
        writer.write_rows([create_read(0, 1, version)])
    writer.close()
    data, rows = writer.path.read_bytes(), read_rows(writer.path)
    assert len(rows) == 6
    for size in range(len(data)):
        writer.path.write_bytes(data[:size])
        prefix = read_rows(writer.path)
        assert prefix == rows[: len(prefix)]


def test_relay_is_charged_for_requested_updates_but_not_for_snapshots():
    rows, payload = [], bytes(1000)
    recorder = RelayRecorder(SimpleNamespace(write_rows=rows.extend))
    update, piece = "a" * SHORT_LENGTH, "b" * SHORT_LENGTH
    for version in 1, 2:
        order = Mock(SumOrder, step_id=version, version=version, live_steps=(), byte_budget=500)
        recorder.record_received(order, 0)
        recorder.record_request(BlobRequest((update,)))
        recorder.record_request(BlobRequest((piece,), "snapshot", (0,)))
        for digest in update, piece:
            recorder.record_sent(Blob(digest), payload)
    assert rows == [RelayTraffic(1, get_wire_size(Blob(update), len(payload)), 500)]


@pytest.mark.parametrize("step_seconds", [-90, 90])
@pytest.mark.parametrize("is_read_first", [False, True])
def test_a_step_of_the_wall_clock_does_not_reorder_reads_and_dumps(
    tmp_path, monkeypatch, step_seconds, is_read_first
):
    def write_read():
        read = create_read(reader.get_time(), reader.get_time(), 1)
        reader.write_rows([VERSION, read], "job")

    def write_empty_dumps():
        for index in range(3):
            HistoryWriter(tmp_path, "disk", f"disk-{index}").close()

    with closing(HistoryWriter(tmp_path, "reader", "operator")) as reader:
        monkeypatch.setattr(time, "time", lambda get_time=time.time: get_time() + step_seconds)
        for write in [write_read, write_empty_dumps][:: 1 if is_read_first else -1]:
            write()
    report = check_history(load_history([tmp_path]), CheckOptions())
    assert report.list_violated() == (["P1"] if is_read_first else [])

"""The table of a synthetic run of ten 4-core workers, whose step N lasts from 10 N to 10 N + 10."""

import sys
from pathlib import Path

import pytest
from monitoring.monitoring_fixtures import create_records
from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).parents[2]))
from benchmarks.fleet.measurement import (
    Measurement,
    compute_loads,
    read_measurement,
    write_measurement,
)
from benchmarks.fleet.table import format_table
from gradcode.schema.trace import ClusterTrace, ProcessTrace, ProcessUsage, ReportedSpan

VERSIONS = range(3, 7)
# Phase, start and end after the plan, detail, and the offset of the version.
WORKER_SPANS = [("download", -1, 1), ("compute", 1, 3), ("audit", 3, 5)]
UNUSUAL_WORKERS = {
    "worker-0": [("download", -1, 1), ("compute", 1, 5), ("audit", 5, 9)],  # A slower machine.
    "worker-1": [("download", -1, 1), ("compute", 1, 3), ("audit", 6, 8)],  # It is idle first.
    "worker-2": [("download", -1, 1), ("compute", 1, 3), ("audit", 3, 4), ("audit", 4, 10)],
}
LEADER_SPANS = [
    ("step", 0, 10),
    ("collect", 3, 5.5),
    ("optimize", 5.5, 6),
    ("replicate", 6, 7),
    ("verify", 7, 20),
    ("save", 20, 21),
]
WAITS = [("wait", 0, 6, "owners", 1), ("wait", 6, 10, "verification", 1)]


def create_span(version, phase, start, end, detail="", offset=0):
    return ReportedSpan(phase, version + offset, 10 * version + start, 10 * version + end, detail)


def create_usage(name, seconds):
    """A worker's gradients use one core, and its machine 1.5. A relay sends half as much."""
    pools = {"MainThread": seconds / 10, "gradient": seconds / 4, "kernel": seconds * 3 / 4}
    size = seconds * (1 if "/" in name else 2) * 10**6
    identity = (seconds, 1, name.partition("/")[0], "Model X", 4, 10**9)
    machine_seconds = (1.5 * seconds, 0.4 * seconds, 0)
    return ProcessUsage(*identity, 1.3 * seconds, pools, 0, size, size, 0, *machine_seconds)


def create_trace(seconds, waits=WAITS):
    rows = {"coordinator-0": LEADER_SPANS + waits}
    for name in (f"worker-{index}" for index in range(10)):
        rows |= {name: UNUSUAL_WORKERS.get(name, WORKER_SPANS), f"{name}/relay": []}
    processes = [
        ProcessTrace(
            name,
            "relay" if "/" in name else name.partition("-")[0],
            "site",
            [create_span(version, *span) for version in range(1, 9) for span in spans],
            usage=create_usage(name, seconds),
        )
        for name, spans in rows.items()
    ]
    return ClusterTrace(0, 0, processes, [])


def create_measurement(waits=WAITS):
    records = [
        replace(record, metrics=replace(record.metrics, saved_at=10.0 * record.version))
        for record in create_records(8)
    ]
    trace = create_trace(140, waits)
    return Measurement(records, trace, compute_loads(create_trace(100), trace))


@pytest.mark.parametrize("waits", [WAITS, []])
def test_table_has_the_known_figures(waits, tmp_path):
    table = format_table(measurement := create_measurement(waits), VERSIONS, VERSIONS, 10)
    expected_lines = [
        "A step took 10 s, 4.00 times its limit of 2.5 s.",
        "Model X (11)",
        "| That, and the stolen time | 4.75 | 19.00 core-seconds a machine, on 4 cores |",
        "| A worker's link | 3 | 30 MB at 10 MB/s |",
        "| Workers' gradients | 25% | 0% |",
        "| Stolen by the hypervisor | 10% | 10% |",
        "| Other threads | 2.00 | 12.00 |",
        "| Peak memory, MB | 2000 | 1000 |",
        "| Workers have computed their bundle | 3.00 | 3.20 | 5.00 | 1.80 |",
        "| Workers have ended their audits | 5.00 | 9.10 | 10.00 | 0.90 |",
        "| A shard of a bundle | 40 | 2.00 | 4.00 | 4.00 |",
        "| Computing a bundle | 63.1% | 2.6% | 22.0% |",
        "| Waiting for the update | 31.2% | 0.0% | 10.0% |",
        "| Waiting for the verification of the step before last | 0.0% | 45.6% | 31.0% |",
        "| The verification of the step before last | 4 of 4 | 4.00 |",
        "| The owners' digests of the last step | 0 of 4 | 6.00 |",
        "- 100% of the plans waited last for the verification of the step before last: 4 s",
        "| A slower machine | 4 | 4 |",
        "| A fault: in or behind a straggling task | 0 | 4 |",
        "| Waiting for others: the machine had been idle | 8 | 4 |",
    ]
    assert [line for line in expected_lines if line not in table] == [], table
    write_measurement(tmp_path / "run", measurement)
    stored = read_measurement(tmp_path / "run", {"worker": 1, "coordinator": 1})
    assert format_table(stored, VERSIONS, VERSIONS, 10) == table


def test_processes_of_one_machine_share_its_cores():
    records, trace, loads = create_measurement()
    loads = [replace(load, host_id="one", core_count=32) for load in loads]
    table = format_table(Measurement(records, trace, loads), VERSIONS, VERSIONS)
    assert "3.20 times its limit" in table


def test_a_restarted_node_has_no_load():
    first, last = create_trace(100), create_trace(140)
    worker = last.processes[1]
    last.processes[1] = replace(worker, usage=replace(worker.usage, process_id=2))
    names = {load.name for load in compute_loads(first, last)}
    assert len(names) == 10 and worker.name not in names

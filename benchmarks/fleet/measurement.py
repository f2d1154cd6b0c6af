"""The raw data of a run: its versions, its trace and each node's load, in three files."""

import csv
import gzip
import json
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import msgspec

from gradcode.monitoring.trace import format_chrome_trace
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX
from gradcode.schema.records import VersionRecord
from gradcode.schema.trace import ClusterTrace, ProcessTrace, ReportedSpan

# A worker's thread pool computes gradients if its name contains one of these.
GRADIENT_POOLS = ("gradient", "kernel", "audit")


class Load(msgspec.Struct):
    """The mean rates of a node with its relay. The first three are of its machine's cores."""

    name: str
    busy_cores: float
    stolen_cores: float
    iowait_cores: float
    gradient_cores: float
    event_loop_cores: float
    other_thread_cores: float
    child_process_cores: float
    sent_mb_s: float
    received_mb_s: float
    written_mb_s: float
    peak_mb: float
    core_count: int
    host_id: str
    cpu_model: str = "not recorded"
    pool_cores: str = "{}"  # A JSON object, by the name of a thread pool.

    @property
    def role(self):
        return get_role(self.name)


class Measurement(NamedTuple):
    records: list[VersionRecord]
    trace: ClusterTrace
    loads: list[Load]


def get_role(name):
    if name.endswith(HOSTED_RELAY_SUFFIX) or name.startswith("relay"):
        return "relay"
    return "coordinator" if name.startswith("coordinator") else "worker"


def compute_loads(first, last, idle_seconds=0.0):
    """Return the loads between two traces, of the nodes that ran throughout.

    The last idle_seconds, after the job's end, do not count as time.
    """
    starts = {process.name: process.usage for process in first.processes if process.usage}
    by_machine = defaultdict(dict)
    for process in last.processes:
        start, end = starts.get(process.name), process.usage
        if start and end and (start.host_id, start.process_id) == (end.host_id, end.process_id):
            by_machine[process.machine][process.name] = start, end
    return [
        _compute_load(name, pairs, idle_seconds)
        for name, pairs in by_machine.items()
        if name in pairs
    ]


def _compute_load(name, pairs, idle_seconds):
    start, end = pairs[name]
    seconds = end.time - start.time - idle_seconds

    def get_rate(field, selected=((start, end),)):
        return sum(getattr(b, field) - getattr(a, field) for a, b in selected) / seconds

    pools = {
        pool: round(max(value - start.thread_seconds.get(pool, 0), 0) / seconds, 4)
        for pool, value in end.thread_seconds.items()
    }
    gradient_pools = GRADIENT_POOLS if get_role(name) == "worker" else ()
    gradient = sum(pools[pool] for pool in pools if any(key in pool for key in gradient_pools))
    event_loop = pools.get("MainThread", 0.0)
    return Load(
        name,
        *map(get_rate, ("busy_seconds", "stolen_seconds", "iowait_seconds")),
        gradient,
        event_loop,
        max(get_rate("process_seconds") - gradient - event_loop, 0.0),
        get_rate("child_seconds"),
        *(get_rate(f"{kind}_bytes", pairs.values()) / 1e6 for kind in ("sent", "received")),
        get_rate("written_bytes", pairs.values()) / 1e6,
        sum(usage.peak_bytes for _, usage in pairs.values()) / 1e6,
        end.core_count,
        end.host_id,
        end.cpu_model,
        json.dumps(pools),
    )


def write_measurement(prefix, measurement):
    """Perfetto opens the trace's file."""
    documents = {"versions": measurement.records, "trace": format_chrome_trace(measurement.trace)}
    for name, document in documents.items():
        Path(f"{prefix}.{name}.json.gz").write_bytes(
            gzip.compress(msgspec.json.encode(document), 6)
        )
    with open(f"{prefix}.load.csv", "w", newline="") as file:
        rows = map(msgspec.structs.astuple, measurement.loads)
        csv.writer(file).writerows([Load.__struct_fields__, *rows])


def read_measurement(prefix, core_counts):
    """core_counts, by role, applies to a load file without that column."""

    def read_document(name):
        return gzip.decompress(Path(f"{prefix}.{name}.json.gz").read_bytes())

    loads = []
    with open(f"{prefix}.load.csv", newline="") as file:
        for row in csv.DictReader(file):
            defaults = {"host_id": row["name"], "core_count": core_counts[get_role(row["name"])]}
            loads.append(msgspec.convert(defaults | row, Load, strict=False))
    records = msgspec.json.decode(read_document("versions"), type=list[VersionRecord])
    return Measurement(records, _parse_trace(msgspec.json.decode(read_document("trace"))), loads)


def _parse_trace(document):
    """Invert format_chrome_trace."""
    processes = {}
    for event in document["traceEvents"]:
        arguments = event["args"]
        if event["name"] == "process_name":
            name, _, site = arguments["name"].removesuffix(")").partition(" (")
            error = arguments["clock_error_seconds"]
            processes[event["pid"]] = ProcessTrace(name, get_role(name), site, [], error)
        elif event["ph"] == "X":
            times = event["ts"] / 1e6, (event["ts"] + event["dur"]) / 1e6
            span = ReportedSpan(event["name"], arguments["version"], *times, arguments["detail"])
            processes[event["pid"]].spans.append(span)
    other = document["otherData"]
    return ClusterTrace(0.0, other["unix_start"], list(processes.values()), other["missing_nodes"])

"""Generated cluster states, and a coordinator double that serves them."""

import math
import random
import time
from datetime import date, timedelta
from types import SimpleNamespace

import msgspec

from gradcode.errors import GradcodeError
from gradcode.nodes.ports import reserve_ports
from gradcode.schema.cluster import ClusterConfig, CoordinatorAddress
from gradcode.schema.config import JobConfig, TrainingConfig
from gradcode.schema.job import JobInputs, Region, create_job_spec
from gradcode.schema.profile import PathSegment, Slowdown, StepProfile
from gradcode.schema.records import Exclusion, JobRecord, StepMetrics, VersionRecord
from gradcode.schema.status import ClusterStatus, CoordinatorStatus, Event, Incident, NodeStatus

MARKUP = "\"'><script>window.injected=1</script><img src=x onerror=window.injected=1>"


def create_records(count):
    """Return records 0.5 s apart, except for a 30 s interval before version 1234."""
    generator, saved_at, records = random.Random(0), 1_800_000_000.0, []
    for version in range(1, count + 1):
        saved_at += 30 if version == 1234 else 0.5
        metrics = StepMetrics(
            saved_at=saved_at,
            loss=0.2 + version**-0.5 + generator.gauss(0, 0.005),
            refused_count=int(version % 1000 == 0),
            worker_count=600 if 3000 < version < 3200 else 1000,
            bits_mean=4.03,
            bits_max=6.1 if version % 400 == 0 else 4.05,
            ingress_bytes=100,
            egress_bytes=200,
            phase_seconds={"compute": generator.gauss(0.3, 0.02), "upload": 0.12, "update": 0.08},
            event_counts={"patch": 2} if version % 2 else {},
        )
        records.append(VersionRecord(version, 1, "a" * 64, "b" * 64, 0.1, metrics))
    return records


def create_status(worker_count, saved_version, text="example", job_id="job-1"):
    """Return a status in which every string that a user or a node controls contains text."""
    config = JobConfig(training=TrainingConfig(batch_size=32768))
    inputs = JobInputs("c" * 64, (Region("dense", 2_000_000),), "inputs")
    spec = create_job_spec(job_id, config, inputs, worker_count)
    states = {3: "excluded", 11: "slow", 40: "gone", 41: "syncing", 77: "probation"}
    nodes = []
    for index in range(worker_count):
        group, state = (
            index % spec.count_worker_groups(worker_count),
            states.get(index % 97, "active"),
        )
        site = f"{text}-site-{group % 3}"
        nodes.append(NodeStatus(f"{text}-{index}", "worker", site, state, group, text, 0.05))
    nodes.append(NodeStatus("relay-0", "relay", f"{text}-site-0", "active"))
    now, site = time.time(), f"{text}-site-1"
    segments = ("compute", site, 3.0), ("load", "", 1.0), ("save", "", 0.5), (text, text, 0.5)
    profile = StepProfile(
        10,
        tuple(PathSegment(*segment) for segment in segments),
        (PathSegment("upload", f"{text}-7", 1.0),),
        (
            Slowdown("site", site, "compute", 10, 3.0, 0.5),
            Slowdown("coordinator", "coordinator-1", "fsync", 5, 1.0, 0.01),
        ),
        saved_version,
    )
    return ClusterStatus(
        leader="coordinator-0",
        term=3,
        job=JobRecord(spec, 6000, worker_count, deadline=now + 300, message=text),
        saved_version=saved_version,
        activity=f"Computing version {saved_version + 1} ({text}).",
        loss=0.214,
        steps_per_hour=7200,
        projected_finish=now + 500,
        bits_per_parameter=4.03,
        validation_version=saved_version,
        validation={"validation_wape": 0.31, text: 0.42},
        nodes=nodes,
        exclusions=[Exclusion(f"{text}-3", job_id, 5, f"Wrong fingerprint ({text})", "e" * 64)],
        events=[Event(now - 60 + i, "refusal", i, f"Budget exhausted ({text})") for i in range(50)],
        event_counts={"refusal": 50, text: 1},
        incidents=[Incident(f"{text}-11", "slow", 3, 2, f"takes 3.1x the median ({text})")],
        coordinators=create_coordinators("leader", "follower", "unreachable"),
        recent_profile=profile,
        job_profile=profile,
    )


def create_coordinators(*states):
    return [
        CoordinatorStatus(
            f"coordinator-{index}", "site", state, None if state == "unreachable" else 10**11
        )
        for index, state in enumerate(states)
    ]


def create_example(name="lane-1", scale=1):
    values = [scale * (50 + 20 * math.sin(day * 2 * math.pi / 7)) for day in range(70)]
    return {
        "series": name,
        "dates": [(date(2026, 1, 1) + timedelta(day)).isoformat() for day in range(70)],
        "actual": [
            None if day == 20 else value + scale * (day % 5) for day, value in enumerate(values)
        ],
        "forecast_start": 56,
        "median": values[56:],
        "lower": [value - 10 * scale for value in values[56:]],
        "upper": [value + 15 * scale for value in values[56:]],
    }


class FakeReplica:
    is_ready = True
    state = "The replica is current."

    def __init__(self, streams):
        self.streams = streams
        self.read_count = 0

    def list_coordinators(self):
        return create_coordinators("unreachable", "recovering", "unreachable")

    def get_local_head(self, stream):
        records = self.streams.get(stream)
        return self._create_entry(stream, len(records)) if records else None

    async def read_entries(self, stream, first, last):
        indexes = range(first, min(last, len(self.streams[stream])) + 1)
        self.read_count += len(indexes)
        return [self._create_entry(stream, index) for index in indexes]

    def _create_entry(self, stream, index):
        body = msgspec.msgpack.encode(self.streams[stream][index - 1])
        return SimpleNamespace(stream=stream, index=index, body=body)


class FakeCoordinator:
    is_leader = False
    status_host = "127.0.0.1"

    def __init__(self, status, records):
        self._port_reservation = reserve_ports()  # It ends when this object is freed.
        port = self._port_reservation.__enter__()[0]
        address = CoordinatorAddress("coordinator-1", "site", self.status_host, 0, 0, 0, 0, 0, port)
        peer = CoordinatorAddress("coordinator-0", "site", "::1", 0, 0, 0, 0, 0, 7005)
        self.credentials = SimpleNamespace(
            identity=SimpleNamespace(name=address.name),
            cluster=ClusterConfig("id", (peer, address)),
        )
        self.url = f"http://{self.status_host}:{port}"
        self.status = status
        self.replica = FakeReplica({"job-1": records})
        self.fetch_count = 0

    async def fetch_status(self):
        self.fetch_count += 1
        if self.status is None:
            raise GradcodeError("the election is in progress")
        return self.status

"""The delays of slow_compute and slow_reply, which every benchmark with stragglers relies on."""

from collections import deque

import numpy as np
import pytest

from gradcode.job_file import load_job_config
from gradcode.protocol.messages import (
    LEADER,
    Assign,
    Encode,
    Part,
    Plan,
    Progress,
    Ready,
    StepContext,
    Task,
)
from gradcode.protocol.worker.fetcher import Fetcher
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.testing.faults import parse_faults
from gradcode.testing.faulty_worker import FaultyWorkerCore
from gradcode.training.shard import JobResources

SHARD_SECONDS, ENCODING_SECONDS = 3, 1


class ManualEnvironment:
    """The environment and the effects of one worker, on a virtual clock."""

    def __init__(self):
        self.time, self.sent, self.timers, self.pending = 0, [], [], deque()
        self.send_times = []

    def get_time(self):
        return self.time

    def sleep(self, seconds):
        self.time += seconds

    def call_later(self, seconds, callback):
        self.timers.append((seconds, callback))

    def send(self, name, message, payload=b""):
        self.sent.append(message)
        self.send_times.append(self.time)

    def sign(self, statement):
        return b""

    def submit(self, executor, function, callback):
        if executor != "batch":  # A prefetch runs beside the computation.
            self.pending.append((executor, function, callback))

    def run_pending(self):
        while self.pending:
            executor, function, callback = self.pending.popleft()
            self.sleep(ENCODING_SECONDS * (executor == "coding"))
            callback(function())


@pytest.fixture
def run_step(tmp_path, history_file):
    def run(kind, version):
        settings = ["model.parameters=20000", f"data.path={history_file}"]
        config, environment = load_job_config(None, settings), ManualEnvironment()
        spec = create_job_spec("job", config, prepare_inputs(config, tmp_path), 16)
        job = JobResources(spec, create_task(spec, open_input_reader(spec.inputs)))
        load_batch = job.task.load_batch
        job.task.load_batch = lambda *key: environment.sleep(SHARD_SECONDS) or load_batch(*key)
        faults = parse_faults({"faults": [{"kind": kind, "step": 1, "count": 1, "factor": 5}]})
        fetcher = Fetcher(environment, environment.send)
        core = FaultyWorkerCore(
            environment, job, "worker", fetcher, faults, ["worker"], environment
        )
        core.store.weights["parent"] = job.task.create_weights()
        scales = np.ones(job.numerics.scale_count, np.float32).tobytes()
        context, steps = StepContext("job", version, "parent", scales, b""), (b"step",)
        for message in (
            Plan(b"step", context, None, (0, job.layout.segment_count), steps, "parent", 1.0),
            Assign((Task(b"step", 0, False),), steps),
            Encode(b"step", (0, 1), 0, {LEADER: (0,)}),
        ):
            core.handle_message(message)
            environment.run_pending()
        return environment

    return run


@pytest.mark.parametrize(("version", "factor"), [(1, 1), (2, 5)])
def test_slow_compute_multiplies_the_shard_duration_after_its_step(run_step, version, factor):
    environment = run_step("slow_compute", version)
    assert list(map(type, environment.sent)) == [Ready, Progress, Part]
    assert environment.send_times[1] == factor * SHARD_SECONDS


def test_slow_reply_delays_only_the_part(run_step):
    environment = run_step("slow_reply", 2)
    assert list(map(type, environment.sent)) == [Ready, Progress]
    ((seconds, send),) = environment.timers
    assert seconds == 4 * ENCODING_SECONDS
    send()
    assert isinstance(environment.sent[-1], Part)

"""Measures one coordinator's own work in a step, without the network and the leader's decisions.

A real OwnerCore owns a third of the slices, gets copies of the other totals, and writes the blobs.
It then computes the fingerprints and the model digest, as only the leader does.
"""

import argparse
import asyncio
import resource
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from statistics import median
from types import SimpleNamespace

import numpy as np

from gradcode.common.hashing import compute_digest, compute_joint_digest
from gradcode.common.parallel import get_core_count, set_thread_count
from gradcode.compression.packing import pack_integers
from gradcode.nodes.coordinator.follower import FollowerEnvironment
from gradcode.nodes.runtime import Network, run_node
from gradcode.protocol import messages
from gradcode.protocol.manifests import list_slices
from gradcode.protocol.owner.core import OwnerCore
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, Region, create_job_spec
from gradcode.storage.files import FileStore
from gradcode.training.chain import Checkpoint, stream_checkpoint
from gradcode.training.numerics import Numerics
from gradcode.verification.fingerprint import expand_key

OWNERS, RELAY, SLICE_COUNT, WARMUP_COUNT = ("own", "east", "west"), "relay", 160, 3
TOTAL_DEVIATION = 150  # The packed total then has the 1.2 bytes a parameter of the real job.


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=200_000_000)
    parser.add_argument("--versions", type=int, default=12)
    parser.add_argument("--unsaved", type=int, default=2, help="steps, with the one being built")
    parser.add_argument("--snapshot", type=int, help="start a snapshot of this version")
    parser.add_argument("--busy-ms", type=float, default=2, help="of Python on the loop, per 5 ms")
    return parser.parse_args()


async def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(0.002)


class Coordinator(Network):
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self._options, self._files = options, FileStore(directory)
        self._files.prepare_directories()
        inputs = JobInputs("", (Region("dense", options.parameters),), "")
        self._numerics = numerics = Numerics(create_job_spec("job", JobConfig(), inputs, 480))
        self._bounds = numerics.optimizer.split_slices(SLICE_COUNT)
        lengths = list(map(numerics.layout.get_length, list_slices(self._bounds)))
        rng = np.random.default_rng(0)
        values = rng.normal(0, TOTAL_DEVIATION, 2 * max(lengths)).astype(np.int32)
        self._totals = [pack_integers(values[rng.integers(size) :][:size]) for size in lengths]
        self._digests = [bytes.fromhex(compute_digest(total)) for total in self._totals]
        weights = np.ones(options.parameters, np.float32)
        self._saved = Checkpoint(numerics.create_state(weights, weights), "")
        numerics.optimizer.reserve_states()
        self._samples: dict[str, list[tuple[float, float]]] = defaultdict(list)
        self._writes: list[list[memoryview]] = []
        self._copies: dict[int, memoryview] = {}
        self._busy_seconds = 0.0

    def send_frame(self, name: str, message: messages.Message, payload: object) -> None:
        if isinstance(message, messages.CopyRequest):
            header = messages.Term(message.step_id, message.slice_index, 0, (0,))
            copy = self._copies.pop(message.slice_index)
            asyncio.get_running_loop().call_soon(self._core.handle_term, RELAY, header, copy)

    def cancel_frames(self, is_obsolete: object) -> None:
        pass

    async def _queue_blob(self, buffers: list[memoryview], stream: str) -> None:
        self._writes.append(buffers)

    def _write_blob(self, buffers: list[memoryview]) -> None:
        self._files.write_blob(compute_joint_digest(buffers), buffers, is_cached=False)

    def _read_clocks(self) -> np.ndarray:
        return np.array([time.process_time() - self._busy_seconds, time.monotonic()])

    def _record_phase(self, name: str) -> None:
        self._samples[name].append(tuple((now := self._read_clocks()) - self._phase_start))
        self._phase_start = now

    async def _run_step(self, version: int, parent_id: str) -> str:
        core, step_id = self._core, bytes([version])
        scales = np.full(self._numerics.scale_count, 1e-4, np.float32).tobytes()
        context = messages.StepContext("job", version, parent_id, scales, b"")
        fields = (self._bounds, (*core.steps, step_id), {0: ("site",)}, OWNERS[1:], True)
        self._copies = {
            i: np.frombuffer(t, np.uint8).copy().data for i, t in enumerate(self._totals)
        }
        routes = [messages.SliceRoute(0, OWNERS[i % 3], {0: (RELAY,)}) for i in self._copies]
        self._phase_start = self._read_clocks()
        core.handle_order(messages.OwnerPlan(step_id, context, (bytes([version - 1]), 0), *fields))
        core.handle_order(messages.RouteOrder(step_id, 0, tuple(routes)))
        step = core.steps[step_id]
        for index in sorted(step.unpublished):
            core.handle_term(RELAY, messages.Term(step_id, index, 0, (0,)), self._copies.pop(index))
        await wait_until(lambda: not step.unpublished)
        self._record_phase("own slices")
        for index, total in list(self._copies.items()):
            offer = messages.CopyOffer(step_id, index, 0, RELAY, self._digests[index], len(total))
            core.handle_total(routes[index].owner, offer, b"")
        await wait_until(lambda: step.candidate)
        self._record_phase("other slices")
        await asyncio.gather(*(asyncio.to_thread(self._write_blob, blob) for blob in self._writes))
        self._writes = []
        self._record_phase("hash and write blobs")
        await asyncio.to_thread(step.candidate.compute_fingerprints, expand_key(bytes(32)))
        self._record_phase("fingerprints")
        self._model_digest = await asyncio.to_thread(step.candidate.compute_model_digest)
        self._record_phase("model digest")
        return step.candidate.weights_id

    async def _save_version(self, version: int) -> None:
        candidate = self._core.steps[bytes([version])].candidate
        self._saved = Checkpoint(candidate.state, candidate.weights_id)
        del candidate
        self._core.handle_tick()
        await wait_until(lambda: not self._core._is_freeing)
        self._record_phase("release the parent")

    def _write_snapshot(self, version: int, buffers: object) -> None:
        cpu_start, start = time.thread_time(), time.monotonic()
        self._files.write_snapshot("job", version, buffers)
        cpu_seconds, seconds = time.thread_time() - cpu_start, time.monotonic() - start
        print(f"{'snapshot':22}{cpu_seconds:7.3f} core-s{seconds:7.3f} s, on its own thread")

    async def _occupy_loop(self) -> None:
        """Hold the GIL as the leader's decisions do. This time is left out of the CPU times."""
        while True:
            started_at = time.thread_time()
            while time.thread_time() < started_at + self._options.busy_ms / 1000:
                sum(range(2000))
            self._busy_seconds += time.thread_time() - started_at
            await asyncio.sleep(0.005 - self._options.busy_ms / 1000)

    async def run(self) -> None:
        options, weights_id = self._options, self._saved.weights_id
        replica = SimpleNamespace(write_local_blob=self._queue_blob, set_pending_entries=print)
        environment = FollowerEnvironment(None, self, replica, "job")
        self._core = OwnerCore(environment, self._numerics, OWNERS[0], lambda: self._saved, True)
        busy_task, snapshots = asyncio.create_task(self._occupy_loop()), []
        for version in range(1, options.versions + 1):
            weights_id = await self._run_step(version, weights_id)
            if (saved_version := version - options.unsaved + 1) > 0:
                await self._save_version(saved_version)
            if saved_version == options.snapshot:
                arguments = saved_version, stream_checkpoint(self._numerics, self._saved)
                snapshots.append(
                    asyncio.create_task(asyncio.to_thread(self._write_snapshot, *arguments))
                )
                del arguments
        await asyncio.gather(*snapshots)
        busy_task.cancel()
        self._print_results(weights_id)

    def _print_results(self, weights_id: str) -> None:
        count = self._options.versions - WARMUP_COUNT
        phases = {name: np.array(samples[-count:]) for name, samples in self._samples.items()}
        for name, samples in (phases | {"step": sum(phases.values())}).items():
            cpu_seconds, seconds = map(median, samples.T)
            slowest = samples[:, 1].max()
            print(f"{name:22}{cpu_seconds:7.3f} core-s{seconds:7.3f} s, at most {slowest:.3f} s")
        peak_size = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
        print(f"peak {peak_size / 1e9:.2f} GB, total {sum(map(len, self._totals)) / 1e6:.0f} MB")
        print(f"weights_id {weights_id[:16]}, model digest {self._model_digest[:16]}")


def main() -> None:
    set_thread_count(get_core_count())
    with tempfile.TemporaryDirectory(prefix="coordinator-step-") as path:
        run_node(Coordinator(parse_options(), Path(path)))


if __name__ == "__main__":
    main()

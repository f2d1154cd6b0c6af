"""`python -m simulation.leader_load` measures the CPU time of a leader's threads for one step.

The state machine runs in the fleet simulation. Its frames are then replayed in real time over TLS,
between a coordinator's sessions and a child process that has a worker and a relay for each machine.
"""

import argparse
import asyncio
import gc
import multiprocessing
import time
from collections import Counter
from contextlib import ExitStack
from functools import wraps
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import uvloop
from transport.coordinator_sessions import create_sessions

from gradcode.nodes.links import COORDINATOR_LIMITS, Link
from gradcode.pki.authority import create_cluster
from gradcode.pki.credentials import Credentials
from gradcode.protocol.channels import CoordinatorInput, CoordinatorOutput
from gradcode.protocol.leader.core import LeaderCore
from gradcode.protocol.messages import PROTOCOL_VERSION, Attestation, Hello
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.schema.records import ControlState
from gradcode.transport.connection import listen
from gradcode.transport.signatures import SignedStatement, verify_signatures
from simulation.coordinator import CoordinatorProcess
from simulation.fleet import FleetModel, FleetSimulation

WARMUP_STEP_COUNT, STEP_COUNT = 4, 4
REPLAY_TICK_SECONDS = 0.002
ENTRY_POINTS = ("handle_message", "handle_peer_message", "handle_tick")


class RecordingSimulation(FleetSimulation):
    frames = None  # Each with its time, its receiver or sender, and whether the leader sends it.

    def draw_latency(self, sender, receiver, message, payload):
        other = receiver if sender is self.leader else sender
        is_worker = other.identity.role == "worker"
        if self.frames is not None and is_worker and self.leader in (sender, receiver):
            self.frames.append((self.clock.now, other.name, other is receiver, message, payload))
        return super().draw_latency(sender, receiver, message, payload)


def simulate_steps(model):
    """Return the simulation after the timed steps, their duration and the core's CPU seconds."""
    cpu_seconds, outbox, depth = 0.0, [], 0
    send, submit = CoordinatorProcess.send, CoordinatorProcess.submit

    def measure(function):
        """The simulated network's work is deferred until the timer has stopped."""

        @wraps(function)
        def run_measured(*arguments):
            nonlocal cpu_seconds, depth
            depth, started_at = depth + 1, time.thread_time()
            function(*arguments)
            depth -= 1
            if not depth:
                cpu_seconds += time.thread_time() - started_at
                for frame in outbox:
                    send(*frame)
                outbox.clear()

        return run_measured

    def queue_frame(*frame):
        return outbox.append(frame) if depth else send(*frame)

    def submit_task(process, executor, function, callback):
        submit(process, executor, function, measure(callback) if process.term else callback)

    with ExitStack() as stack:
        for name in ENTRY_POINTS:
            stack.enter_context(patch.object(LeaderCore, name, measure(getattr(LeaderCore, name))))
        stack.enter_context(
            patch.multiple(CoordinatorProcess, send=queue_frame, submit=submit_task)
        )
        simulation = RecordingSimulation(model)
        simulation.run_until_saved(WARMUP_STEP_COUNT)
        cpu_seconds, simulation.frames, started_at = 0.0, [], simulation.clock.now
        simulation.run_until_saved(WARMUP_STEP_COUNT + STEP_COUNT)
    return simulation, simulation.clock.now - started_at, cpu_seconds


async def replay_frames(frames, is_leader, send_frame):
    offset = time.monotonic() - frames[0][0]
    for sent_at, name, is_from_leader, message, payload in frames:
        if is_from_leader == is_leader:
            if (delay := offset + sent_at - time.monotonic()) > 0:
                await asyncio.sleep(max(delay, REPLAY_TICK_SECONDS))
            send_frame(name, message, payload)


async def run_clients(directory, names, port, frames, start):
    links = {}
    for name in names:
        hello = Hello(PROTOCOL_VERSION, port=int(name.startswith("relay")))
        arguments = (("localhost", port), CoordinatorOutput, COORDINATOR_LIMITS, lambda *_: None)
        links[name] = Link(Credentials.load(directory / name), "coordinator", *arguments, hello)
        await asyncio.sleep(REPLAY_TICK_SECONDS)
    await asyncio.to_thread(start.wait)
    await replay_frames(frames, False, lambda name, *frame: links[name].send(*frame))
    await asyncio.Event().wait()


class IdleHandler:
    handle_join = handle_leave = handle_message = staticmethod(lambda *_: None)


async def measure_transport(directory, port, simulation, client_count, start):
    """Return the event loop's CPU seconds for the frames and the heartbeats."""
    credentials, control = (
        Credentials.load(directory / "coordinator"),
        ControlState(simulation.record),
    )
    sessions = create_sessions(credentials, get_control=lambda: control)
    sessions.handler = IdleHandler()
    arguments = (CoordinatorInput, sessions, COORDINATOR_LIMITS, sessions.access)
    listener = await listen(credentials, "localhost", port, *arguments)
    task = asyncio.create_task(sessions.run())
    while len(sessions.by_name) < client_count:
        await asyncio.sleep(0.1)
    start.set()
    started_at = time.thread_time()
    await replay_frames(simulation.frames, True, sessions.send_frame)
    seconds = time.thread_time() - started_at
    task.cancel()
    listener.close()
    return seconds


def measure_signatures(credentials, count):
    statement = SignedStatement(credentials.identity.public_key, credentials.sign(b""), b"")
    started_at = time.thread_time()
    assert all(verify_signatures([statement] * count))
    return time.thread_time() - started_at


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worker-count", type=int, default=2000)
    parser.add_argument("--shard-seconds", type=float, default=0.3)
    parser.add_argument("--upload-seconds", type=float, default=0.4)
    parser.add_argument("--port", type=int, required=True)
    gc.set_threshold(20_000, 5, 10**6)  # A full collection would visit every simulated node.
    options = vars(parser.parse_args())
    port, site_seconds = options.pop("port"), 1.4 * options["upload_seconds"]
    model = FleetModel(**options, site_upload_seconds=site_seconds, speed_ratio=1.5, paused_share=0)
    simulation, seconds, core_seconds = simulate_steps(model)
    counts = Counter(type(frame[3]).__name__ for frame in simulation.frames)
    with TemporaryDirectory() as path, patch("os.fsync"):
        directory, names = Path(path) / "cluster", list(simulation.schedule.worker_names)
        names += [f"relay-{index}" for index in range(len(names))]
        address = CoordinatorAddress("coordinator", "site", "localhost", *range(port, port + 6))
        authority = create_cluster(directory, [address])
        for name in names:
            authority.enroll(name, name.partition("-")[0], "site", "localhost", directory / name)
        context = multiprocessing.get_context("fork")
        start = context.Event()
        arguments = (directory, names, port, simulation.frames, start)
        child = context.Process(target=lambda: uvloop.run(run_clients(*arguments)), daemon=True)
        child.start()
        transport_seconds = uvloop.run(
            measure_transport(directory, port, simulation, len(names), start)
        )
        child.terminate()
        credentials = Credentials.load(directory / names[0])
        signature_seconds = measure_signatures(credentials, counts[Attestation.__name__])
    print(f"step: {seconds / STEP_COUNT:.3f} s")
    print("frames:", *(f"{name} {count / STEP_COUNT:.0f}" for name, count in counts.items()))
    for name, value in {
        "state machine": core_seconds,
        "sessions and TLS": transport_seconds,
        "event loop": core_seconds + transport_seconds,
        "signature thread": signature_seconds,
    }.items():
        print(f"{name}: {1000 * value / STEP_COUNT:.0f} ms a step, {value / seconds:.0%}")


if __name__ == "__main__":
    main()

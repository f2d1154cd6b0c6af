"""Runs one rank of a peer. Rank 0 prints the step-time statistics as its last line, in JSON.

On separate machines, run this on each, from the repository root:

    python -m benchmarks.peers.trainer --system ddp --rank R --world-size N --master-addr HOST

Rank 0 listens on --master-port (12000). torchft also uses the next 1 + 2 N ports. gloo connects
the ranks on ports of its own choice, at the address of the host name or of $GLOO_SOCKET_IFNAME.
"""

import argparse
import json
import math
import tempfile
import threading
from datetime import timedelta
from pathlib import Path

import torch
import torch.distributed as dist

from .allocator import configure_allocator
from .options import parse_options
from .step_log import WARMUP_STEPS, StepLog
from .stragglers import Straggler
from .systems import DdpSystem, TorchftSystem
from .workload import Workload, prepare_job

MIN_MEASURED_STEPS = 3


class StopSignal:
    """Lets rank 0 choose the last version without a collective call in every step."""

    def __init__(self, store: dist.Store) -> None:
        self.last_version = math.inf
        self._store = store
        threading.Thread(target=self._wait_for_version, args=[store.clone()], daemon=True).start()

    def _wait_for_version(self, store: dist.Store) -> None:
        store.wait(["last_version"], timedelta(days=1))
        self.last_version = int(store.get("last_version"))

    def request_stop(self, version: int) -> None:
        """Stop two steps after version: no rank is more than one step ahead of this one."""
        if self.last_version == math.inf:
            self.last_version = version + 2
            self._store.set("last_version", str(self.last_version))


def run_rank(options: argparse.Namespace, work_directory: Path) -> None:
    rank, world_size = options.rank, options.world_size
    spec_path = options.spec or prepare_job(
        options.parameters, options.samples_per_worker, world_size, work_directory
    )
    workload = Workload(spec_path, rank, world_size)
    straggler = Straggler(options.stragglers, rank, world_size)
    store = dist.TCPStore(options.master_addr, options.master_port, world_size, is_master=rank == 0)
    system: DdpSystem | TorchftSystem
    if options.system == "torchft":
        system = TorchftSystem(options, workload, straggler)
        # Without this barrier, the first ranks would form a quorum of their own.
        store.set(f"ready/{rank}", "")
        store.wait([f"ready/{other}" for other in range(world_size)])
    else:
        system = DdpSystem(options, workload, straggler, store)
    stop_signal = StopSignal(store)
    log = StepLog(options.step_log or work_directory / "steps.jsonl") if rank == 0 else None
    while system.version < stop_signal.last_version:
        loss = system.run_step()
        if log and system.version:
            log.append_step(system.version, loss)
            has_enough_steps = system.version + 2 >= WARMUP_STEPS + MIN_MEASURED_STEPS
            if has_enough_steps and log.get_measured_seconds() >= options.duration:
                stop_signal.request_stop(system.version)
    system.shut_down()
    if log:
        result = {
            "system": options.system,
            "worker_count": world_size,
            "batch_size": workload.batch_size,
            "parameter_count": workload.network.parameter_count,
            "gradient_seconds": straggler.get_gradient_seconds(),
        }
        print(json.dumps(result | log.compute_statistics()), flush=True)


if __name__ == "__main__":
    configure_allocator()
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    with tempfile.TemporaryDirectory() as directory:
        run_rank(parse_options(__doc__), Path(directory))

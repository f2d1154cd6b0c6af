"""Runs one rank of one or more peers. Rank 0 prints one line of JSON for each peer.

On separate machines, run this on each, from the repository root:

    python -m benchmarks.peers.trainer --rank R --world-size N --master-addr HOST \\
        --site SITE --threads 4 --parameters 200000000 --samples-per-worker 68 \\
        --stragglers slow_compute --system ddp-autocast-bf16 ddp-autocast-sites-bf16

Number the ranks site by site, so that gloo's ring crosses each boundary between sites once.
Rank 0 listens on --master-port (12000). torchft also uses the next 1 + 2 N ports. gloo connects
the ranks on ports of its own choice, at the address of the host name or of $GLOO_SOCKET_IFNAME.
"""

import argparse
import gc
import json
import resource
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist

from gradcode.common.parallel import set_thread_count

from . import variant as variant_module
from .allocator import configure_allocator
from .options import parse_options
from .step_log import WARMUP_STEPS, StepLog
from .stragglers import Straggler
from .systems import DdpSystem, TorchftSystem
from .variant import Variant, has_bfloat16_kernels
from .workload import Workload, prepare_job


class StopSignal:
    """Lets rank 0 choose the last version without a collective call or a wait in every step.

    Each rank reads the store during a step, and uses the result after it. A rank that has ended
    step N + 1 knows that rank 0 has begun it, so a request after step N stops all after N + 2.
    """

    def __init__(self, store: dist.Store) -> None:
        self._store, self._executor = store.clone(), ThreadPoolExecutor(1)
        self._is_requested = False
        self._start_read()

    def _start_read(self) -> None:
        self._last_version = self._executor.submit(self._store.add, "last_version", 0)

    def is_last_version(self, version: int) -> bool:
        """Call between steps."""
        if 0 < self._last_version.result() <= version:
            return True
        self._start_read()
        return False

    def request_stop(self, version: int) -> None:
        if not self._is_requested:
            self._is_requested = True
            self._store.add("last_version", version + 2)  # Unlike set, add waits for the reply.


def run_variant(
    options: argparse.Namespace,
    variant: Variant,
    workload: Workload,
    store: dist.Store,
    log: StepLog | None,
) -> dict[str, Any]:
    """Train with one peer. Return its figures if log is given, as it is on rank 0."""
    rank, world_size = options.rank, options.world_size
    straggler = Straggler(options.stragglers, rank, world_size)
    system: DdpSystem | TorchftSystem
    if variant.base == "torchft":
        system = TorchftSystem(options, variant, workload, straggler)
        # Without this barrier, the first ranks would form a quorum of their own.
        store.set(f"ready/{rank}", "")
        store.wait([f"ready/{other}" for other in range(world_size)])
    else:
        system = DdpSystem(options, variant, workload, straggler, store)
    stop_signal = StopSignal(store)
    while not stop_signal.is_last_version(system.version):
        loss = system.run_step()
        if log and system.version:
            log.append_step(system.version, loss)
            may_lack_ranks = options.wait_for_all_ranks and isinstance(system, TorchftSystem)
            if may_lack_ranks and system.count_participants() < world_size:
                continue
            has_enough_steps = system.version + 2 >= WARMUP_STEPS + options.min_steps
            if has_enough_steps and log.get_measured_seconds() >= options.duration:
                stop_signal.request_stop(system.version)
    system.shut_down()
    if not log:
        return {}
    return log.compute_statistics() | {
        "worker_count": world_size,
        "batch_size": workload.batch_size,
        "parameter_count": workload.network.parameter_count,
        "gradient_seconds": straggler.get_gradient_seconds(),
        "process_peak_rss_bytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
    }


def run_rank(options: argparse.Namespace, work_directory: Path) -> None:
    rank, world_size = options.rank, options.world_size
    spec_path = options.spec or prepare_job(
        options.parameters, options.samples_per_worker, world_size, work_directory
    )
    workload = Workload(spec_path, rank, world_size)
    store = dist.TCPStore(options.master_addr, options.master_port, world_size, is_master=rank == 0)
    store.set(f"bfloat16/{rank}", str(has_bfloat16_kernels()))
    can_autocast = b"False" not in store.multi_get([f"bfloat16/{i}" for i in range(world_size)])
    for index, variant in enumerate(options.variants):
        if "autocast" in variant.options and not can_autocast:
            result = {"skipped": "the CPU of at least one rank has no bfloat16 kernels"}
        else:
            log_path = options.step_log or work_directory / f"steps-{index}.jsonl"
            log = StepLog(log_path) if rank == 0 else None
            variant_store = dist.PrefixStore(str(index), store)
            result = run_variant(options, variant, workload, variant_store, log)
            gc.collect()
        if rank == 0:
            print(json.dumps({"system": variant.name} | result), flush=True)


def main() -> None:
    options = parse_options(f"{__doc__}\n{variant_module.__doc__}")
    configure_allocator()
    set_thread_count(options.threads)
    torch.set_flush_denormal(True)
    torch.set_num_threads(options.threads)
    with tempfile.TemporaryDirectory() as directory:
        run_rank(options, Path(directory))


if __name__ == "__main__":
    main()

"""The peers' training steps. journal/design/peer-tuning.md measures each setting."""

import argparse
import socket
import time
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks
from torch.nn.parallel import DistributedDataParallel

from gradcode.training.step_settings import compute_learning_rate

from .flow_hook import Flows, reduce_over_flows
from .gradients import AutogradGradient, KernelGradient
from .site_hook import SiteReducer, create_levels, reduce_by_site
from .stragglers import Straggler
from .variant import Variant
from .workload import Workload

# Minimizes the sum of checkpoint time and repeated steps at one preemption a minute.
CHECKPOINT_INTERVAL_SECONDS = 2.5
HEARTBEAT_TIMEOUT_MILLISECONDS = 1000
# A quorum waits this long only for ranks that still send heartbeats.
JOIN_TIMEOUT_MILLISECONDS = 60_000


def register_hook(module: DistributedDataParallel, variant: Variant, site: str) -> None:
    dtype, hook = torch.float32, None
    if "fp16" in variant.options:
        dtype, hook = torch.float16, default_hooks.fp16_compress_hook
    elif "bf16" in variant.options:
        # DDP refuses a hook named bf16_compress_hook without NCCL, although gloo reduces bfloat16.
        dtype = torch.bfloat16

        def hook(state: None, bucket: dist.GradBucket) -> torch.futures.Future[torch.Tensor]:
            return default_hooks.bf16_compress_hook(state, bucket)

    if "sites" in variant.options:
        sites = [""] * dist.get_world_size()
        dist.all_gather_object(sites, site)
        module.register_comm_hook(SiteReducer(create_levels(sites), dtype), reduce_by_site)
    elif variant.flow_count > 1:
        groups = [dist.new_group() for _ in range(variant.flow_count)]
        module.register_comm_hook(Flows(groups, dtype), reduce_over_flows)
    elif hook:
        module.register_comm_hook(None, hook)


class System:
    """The model and optimizer of one rank."""

    def __init__(
        self, workload: Workload, straggler: Straggler, gradient: AutogradGradient | KernelGradient
    ) -> None:
        self.version, self._straggler = 0, straggler
        self._gradient, self._training = gradient, workload.spec.config.training
        self._optimizer = torch.optim.Adam(gradient.parameters, fused=True)

    def get_state(self) -> dict[str, Any]:
        weights = [parameter.detach() for parameter in self._gradient.parameters]
        return {"version": self.version, "weights": weights, "adam": self._optimizer.state_dict()}

    def load_state(self, state: dict[str, Any]) -> None:
        self.version = state["version"]
        for parameter, weights in zip(self._gradient.parameters, state["weights"], strict=True):
            parameter.detach().copy_(weights)
        self._optimizer.load_state_dict(state["adam"])

    def apply_gradient(self) -> None:
        self.version += 1
        self._optimizer.param_groups[0]["lr"] = compute_learning_rate(self._training, self.version)
        self._optimizer.step()


class DdpSystem(System):
    """Synchronous allreduce. After a failure, torchrun restarts all ranks from a checkpoint."""

    def __init__(
        self,
        options: argparse.Namespace,
        variant: Variant,
        workload: Workload,
        straggler: Straggler,
        store: dist.Store,
    ) -> None:
        dist.init_process_group(
            "gloo", store=store, rank=options.rank, world_size=options.world_size
        )

        def wrap_module(module: torch.nn.Module) -> torch.nn.Module:
            module = DistributedDataParallel(
                module,
                init_sync=False,
                bucket_cap_mb=variant.bucket_megabytes,
                gradient_as_bucket_view=True,
                static_graph="static" in variant.options,
            )
            register_hook(module, variant, options.site)
            return module

        gradient: AutogradGradient | KernelGradient
        if variant.is_stock:
            use_autocast = "autocast" in variant.options
            gradient = AutogradGradient(workload, straggler, wrap_module, use_autocast)
        else:
            bucket_bytes, use_fp16 = variant.bucket_megabytes * 2**20, "fp16" in variant.options
            gradient = KernelGradient(workload, straggler, bucket_bytes, use_fp16)
        super().__init__(workload, straggler, gradient)
        if options.checkpoint and options.checkpoint.exists():
            self.load_state(torch.load(options.checkpoint))
        self._checkpoint_path = options.checkpoint if options.rank == 0 else None
        self._checkpoint_time = time.monotonic()

    def run_step(self) -> float:
        loss = self._gradient.compute_gradient(self.version + 1)
        self._straggler.finish_reply()
        self.apply_gradient()
        is_due = time.monotonic() - self._checkpoint_time > CHECKPOINT_INTERVAL_SECONDS
        if self._checkpoint_path and is_due:
            temporary_path = self._checkpoint_path.with_suffix(".tmp")
            torch.save(self.get_state(), temporary_path)
            temporary_path.replace(self._checkpoint_path)
            self._checkpoint_time = time.monotonic()
        return loss

    def shut_down(self) -> None:
        dist.barrier()
        dist.destroy_process_group()


class TorchftSystem(System):
    """One replica group per rank. Rank 0 also runs the lighthouse.

    While a rank is missing, the others commit steps without its samples.
    """

    def __init__(
        self,
        options: argparse.Namespace,
        variant: Variant,
        workload: Workload,
        straggler: Straggler,
    ) -> None:
        import torchft
        from torchft.coordination import LighthouseServer

        lighthouse_port = options.master_port + 1
        store_port = options.master_port + 2 + 2 * options.rank
        timeout, host = timedelta(seconds=options.collective_timeout), socket.gethostname()
        if options.rank == 0:
            self._lighthouse = LighthouseServer(
                bind=f"[::]:{lighthouse_port}",
                min_replicas=max(options.world_size - 2, 1),
                join_timeout_ms=JOIN_TIMEOUT_MILLISECONDS,
                quorum_tick_ms=10,
                heartbeat_timeout_ms=HEARTBEAT_TIMEOUT_MILLISECONDS,
            )
        self._store = dist.TCPStore(host, store_port, is_master=True, wait_for_workers=False)

        self._pending_work: list[Any] = []
        pending_work = self._pending_work

        class OverlappedDataParallel(torchft.DistributedDataParallel):
            """Replaces torchft's hook, which blocks on each bucket and raises after a failure."""

            @staticmethod
            def _comm_hook(
                state: Any, bucket: dist.GradBucket
            ) -> torch.futures.Future[torch.Tensor]:
                pending_work.append(state.allreduce(bucket.buffer()))
                future: torch.futures.Future[torch.Tensor] = torch.futures.Future()
                future.set_result(bucket.buffer())
                return future

        def wrap_module(module: torch.nn.Module) -> torch.nn.Module:
            self._manager = torchft.Manager(
                torchft.ProcessGroupGloo(timeout=timeout),
                self.load_state,
                self.get_state,
                min_replica_size=1,
                rank=0,
                world_size=1,
                store_addr=host,
                store_port=store_port,
                port=store_port + 1,
                lighthouse_addr=f"http://{options.master_addr}:{lighthouse_port}",
                replica_id=f"replica_{options.rank}",
                init_sync=False,
            )
            return OverlappedDataParallel(
                self._manager,
                module,
                bucket_cap_mb=variant.bucket_megabytes,
                gradient_as_bucket_view=True,
            )

        gradient = AutogradGradient(workload, straggler, wrap_module, "autocast" in variant.options)
        super().__init__(workload, straggler, gradient)

    def run_step(self) -> float:
        self._manager.start_quorum()
        loss = self._gradient.compute_gradient(self.version + 1)
        while self._pending_work:
            self._pending_work.pop().wait()
        self._straggler.finish_reply()
        if self._manager.should_commit():
            self.apply_gradient()
        return loss

    def count_participants(self) -> int:
        return self._manager.num_participants()

    def shut_down(self) -> None:
        self._manager.shutdown()

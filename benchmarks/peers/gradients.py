"""Two ways to compute a rank's gradient and average it over all ranks."""

import weakref
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
import torch.distributed as dist

from gradcode.schema.task import FloatArray

from .model import Forecaster
from .stragglers import Straggler
from .workload import Workload


class AutogradGradient:
    """PyTorch's own kernels and autograd, inside a DistributedDataParallel wrapper."""

    def __init__(
        self,
        workload: Workload,
        straggler: Straggler,
        wrap_module: Callable[[torch.nn.Module], torch.nn.Module],
        use_autocast: bool,
    ) -> None:
        self._workload, self._straggler, self._use_autocast = workload, straggler, use_autocast
        module = Forecaster(workload.network, workload.task.create_weights())
        self.parameters = list(module.parameters())
        # A strong reference would keep the parameters of a finished peer in memory.
        this = weakref.proxy(self)
        for parameter in self.parameters:
            parameter.register_hook(lambda _: this._finish_layer())
        self._module = wrap_module(module)

    def _finish_layer(self) -> None:
        self._remaining_count -= 1
        self._straggler.finish_layer(is_last=not self._remaining_count)

    def compute_gradient(self, version: int) -> float:
        batch = self._workload.load_batch(version)
        self._module.zero_grad()
        self._remaining_count = len(self.parameters)
        self._straggler.start_step(version)
        with torch.autocast("cpu", torch.bfloat16, enabled=self._use_autocast):
            loss = self._module(batch)
        loss.backward()
        return loss.item()


class KernelGradient:
    """gradcode's own forward and backward pass, with bucketed allreduce in place.

    This is faster than any torch module that calls the same kernel: it has no autograd, no copy
    into buckets, and a single flat parameter for the optimizer.
    """

    def __init__(
        self, workload: Workload, straggler: Straggler, bucket_bytes: float, use_fp16: bool
    ) -> None:
        self._workload, self._straggler = workload, straggler
        self._bucket_bytes, self._use_fp16 = bucket_bytes, use_fp16
        self._weights = workload.task.create_weights()
        self._gradient = np.zeros_like(self._weights)
        self._half_gradient = torch.zeros(len(self._weights) * use_fp16, dtype=torch.float16)
        self._dense_size = workload.network.regions[0].size
        self.parameters = [torch.from_numpy(self._weights)]
        self.parameters[0].grad = torch.from_numpy(self._gradient)

    def _start_allreduce(self, start: int, stop: int) -> None:
        bucket = torch.from_numpy(self._gradient[start:stop])
        if self._use_fp16:
            bucket = self._half_gradient[start:stop].copy_(bucket)
        self._pending_work.append(dist.all_reduce(bucket, async_op=True))

    def _send_matrix(self, matrix: FloatArray) -> None:
        """Send the dense gradient, which the backward pass fills from its end, as it grows."""
        self._straggler.finish_layer(is_last=False)
        start = (matrix.ctypes.data - self._gradient.ctypes.data) // matrix.itemsize
        if start > 0 and (self._unsent_stop - start) * matrix.itemsize >= self._bucket_bytes:
            self._start_allreduce(start, self._unsent_stop)
            self._unsent_stop = start

    def compute_gradient(self, version: int) -> float:
        workload, batch = self._workload, self._workload.load_batch(version)
        self._pending_work: list[Any] = []
        self._unsent_stop = self._dense_size
        self._straggler.start_step(version)
        loss = workload.network.compute_gradient(
            self._weights, batch, self._gradient, workload.batch_size, "mixed", self._send_matrix
        )
        self._straggler.finish_layer(is_last=True)
        if self._pending_work:
            self._start_allreduce(0, self._unsent_stop)
            self._start_allreduce(self._dense_size, len(self._gradient))
        else:
            self._start_allreduce(0, len(self._gradient))
        for work in self._pending_work:
            work.wait()
        if self._use_fp16:
            torch.from_numpy(self._gradient).copy_(self._half_gradient)
        return loss * workload.batch_size / workload.sample_count

"""The backend of coordinators and of replay, for which a GPU is only an accelerator."""

import logging
import weakref
from collections import deque
from collections.abc import Callable
from typing import Any, TypeVar

from gradcode.errors import DeviceError
from gradcode.gpu.backend import CudaBackend
from gradcode.gpu.device import Device
from gradcode.gpu.memory import WEIGHT_VERSION_COUNT
from gradcode.schema.task import FloatArray, Task
from gradcode.training.backend import ComputeBackend, ShardRequest, ShardResult, WeightsCache
from gradcode.training.numerics import Numerics

logger = logging.getLogger(__name__)
Result = TypeVar("Result")


class FallbackBackend(ComputeBackend):
    """Continues on the CPU once the GPU has failed. Its callers never overwrite their weights."""

    def __init__(self, numerics: Numerics, task: Task, device: Device) -> None:
        super().__init__(numerics, task)
        self._backend: ComputeBackend = CudaBackend(numerics, task, device, keeps_shards=False)
        self._caches = deque[tuple[weakref.ref[FloatArray], WeightsCache]](
            maxlen=WEIGHT_VERSION_COUNT
        )

    def write_gradient(
        self,
        weights: FloatArray,
        batch: Any,
        gradient: FloatArray,
        weights_cache: WeightsCache | None = None,
    ) -> float:
        arguments = weights, batch, gradient, self._get_cache(weights)
        return self._call_backend(lambda backend: backend.write_gradient(*arguments))

    def compute_shard(self, request: ShardRequest) -> ShardResult:
        request = request._replace(weights_cache=self._get_cache(request.weights))
        return self._call_backend(lambda backend: backend.compute_shard(request))

    def _get_cache(self, weights: FloatArray) -> WeightsCache:
        for get_weights, cache in tuple(self._caches):
            if get_weights() is weights:
                return cache
        self._caches.append((weakref.ref(weights), cache := {}))
        return cache

    def _call_backend(self, function: Callable[[ComputeBackend], Result]) -> Result:
        try:
            return function(self._backend)
        except DeviceError as error:
            logger.error("continuing on the CPU: %s", error)
            self._backend = ComputeBackend(self.numerics, self.task)
        return function(self._backend)

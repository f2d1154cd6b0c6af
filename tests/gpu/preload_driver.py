"""Imported only by the fork server. A node's GPU fails once the file NAME.lost exists."""

import logging
from pathlib import Path

from gpu.emulated_driver import FailingDriver, Status, install_driver

from gradcode.gpu.backend import CudaBackend
from gradcode.nodes import factory

install_driver()
compute_shard, configure_logging, node_names = (
    CudaBackend.compute_shard,
    factory.configure_logging,
    [],
)


def record_name(name):
    node_names.append(name)
    configure_logging(name)


def compute_or_lose_device(backend, request):
    if Path(f"{node_names[0]}.lost").exists():
        device, status = backend._stream.device, Status.CUDA_ERROR_LAUNCH_FAILED
        device.driver = FailingDriver(device.driver, {"cuStreamSynchronize"}, status)
    result = compute_shard(backend, request)
    logging.getLogger("gradcode").info("GPU shard of version %d", request.version)
    return result


CudaBackend.compute_shard, factory.configure_logging = compute_or_lose_device, record_name

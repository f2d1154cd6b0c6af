"""A missing, full or failed GPU gives an error, never a result or a signed failure."""

import sys
from functools import partial
from math import inf

import pytest
from gpu.emulated_driver import EmulatedDriver, FailingDriver, Status
from gpu.gpu_jobs import JobPair, assert_equal_bits, create_job, create_spec
from msgspec.structs import replace

from gradcode.errors import DeviceError, DeviceMemoryError, InputError
from gradcode.gpu import device as device_module
from gradcode.gpu.selection import check_local_workers, create_coordinator_backend, open_device
from gradcode.training.backend import ComputeBackend

OPERATIONS = {"cuLaunchKernel", "cuMemcpyHtoDAsync", "cuMemcpyDtoHAsync"}
create_cuda_coordinator_backend = partial(create_coordinator_backend, "cuda")


@pytest.fixture(scope="module")
def spec(tmp_path_factory):
    return create_spec(tmp_path_factory.mktemp("inputs"), parameter_count=10_000, sample_count=4)


def raise_missing_library(*arguments):
    raise RuntimeError("Failed to dlopen libcuda.so.1\nmore lines")


def test_missing_package(monkeypatch):
    monkeypatch.setitem(sys.modules, "cuda.bindings.driver", None)
    monkeypatch.setattr(device_module, "import_module", __import__)
    with pytest.raises(InputError, match=r"--device cuda: .*pip install 'gradcode\[cuda\]'"):
        open_device.__wrapped__()


@pytest.mark.parametrize(
    ("initialize", "message"),
    [
        (raise_missing_library, "cannot load the NVIDIA driver: Failed to dlopen libcuda.so.1$"),
        (lambda flags: (Status.CUDA_ERROR_NO_DEVICE,), "cuInit returned CUDA_ERROR_NO_DEVICE"),
    ],
)
def test_missing_driver_or_device(monkeypatch, initialize, message):
    driver = EmulatedDriver()
    driver.cuInit = initialize
    monkeypatch.setattr(device_module, "import_module", lambda name: driver)
    with pytest.raises(InputError, match=message):
        open_device.__wrapped__()


def test_too_little_memory(device, spec, monkeypatch):
    monkeypatch.setattr(device, "get_free_bytes", lambda: 100 << 20)
    with pytest.raises(DeviceMemoryError, match=r"needs 1\d\d MiB of GPU memory.* 100 MiB free"):
        create_job(spec)
    assert type(create_job(spec, create_cuda_coordinator_backend).backend) is ComputeBackend
    monkeypatch.setattr(device, "get_free_bytes", lambda: 2 << 30)
    check_local_workers(spec, 2)
    with pytest.raises(InputError, match="--workers 3 needs"):
        check_local_workers(spec, 3)


@pytest.mark.parametrize("fields", [{"revision": 3}, {"revision": 3, "first_float32_version": 1}])
def test_unsupported_revision(device, spec, fields):
    old_spec = replace(spec, **fields)
    with pytest.raises(InputError, match="does not support job revision 3"):
        create_job(old_spec)
    assert type(create_job(old_spec, create_cuda_coordinator_backend).backend) is ComputeBackend


def test_pytorch_job_is_refused(spec):
    config = replace(spec.config, model=replace(spec.config.model, factory="model.py:create"))
    with pytest.raises(InputError, match=r"model\.factory"):
        check_local_workers(replace(spec, config=config), 1)


@pytest.mark.parametrize(
    ("names", "status"),
    [
        (OPERATIONS, Status.CUDA_ERROR_LAUNCH_FAILED),
        ({"cuMemAlloc"}, Status.CUDA_ERROR_OUT_OF_MEMORY),
    ],
)
def test_failure_at_any_call_of_a_shard_raises(device, spec, monkeypatch, names, status):
    pair, driver = JobPair(spec), FailingDriver(device.driver, names, status, inf)
    monkeypatch.setattr(device, "driver", driver)
    pair.gpu.compute_shard(pair.weights, 1, 0, pair.scales)
    call_count = driver.call_count
    assert call_count > 5
    for index in range(call_count):
        driver.first_failure = inf
        pair.gpu = create_job(spec)
        driver.first_failure = driver.call_count + index
        with pytest.raises(DeviceError, match=status.name):
            pair.gpu.compute_shard(pair.weights, 1, 0, pair.scales)
    driver.first_failure = inf
    pair.compare_shards()


def test_coordinator_continues_on_the_cpu(device, spec, monkeypatch, caplog):
    pair = JobPair(spec)
    pair.gpu = create_job(spec, create_cuda_coordinator_backend)
    earlier = pair.compare_shards().quantized
    driver = FailingDriver(device.driver, OPERATIONS, Status.CUDA_ERROR_LAUNCH_FAILED, 10)
    monkeypatch.setattr(device, "driver", driver)
    assert_equal_bits(earlier.values, pair.compare_shards().quantized.values)
    assert "continuing on the CPU" in caplog.text

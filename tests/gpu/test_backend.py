"""CudaBackend returns the CPU's gradients, integers, summaries and failures."""

import gc
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest
from gpu.gpu_jobs import JobPair, assert_equal_bits, create_job, create_spec
from msgspec.structs import replace

from gradcode.gpu import backend, staging
from gradcode.gpu import shard as shard_module
from gradcode.gpu.selection import create_replay_backend
from gradcode.gpu.shard import DeviceShard
from gradcode.protocol.parts import encode_part
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.tasks.forecaster import branches
from gradcode.tasks.forecaster.network import Network
from gradcode.training.chain import advance_checkpoint, compute_step


@pytest.fixture(scope="module")
def spec(tmp_path_factory):
    return create_spec(tmp_path_factory.mktemp("inputs"))


@pytest.fixture(params=["fused", "unfused"])
def pair(device, spec, request, monkeypatch):
    """Only a larger model would fuse its input layer by itself."""
    monkeypatch.setattr(Network, "fuses_input_layer", lambda *_: request.param == "fused")
    return JobPair(spec)


@pytest.mark.parametrize("revision", range(4, JOB_REVISION + 1))
def test_shards_of_each_supported_revision(device, spec, revision, monkeypatch):
    monkeypatch.setattr(staging, "MAX_BUFFER_LENGTH", 30_000)
    monkeypatch.setattr(shard_module, "MAX_COPIED_LENGTH", 30_000)
    pair = JobPair(replace(spec, revision=revision))
    assert pair.cpu.task.network.architecture.embedding_width
    pair.compare_gradients()
    for shard in 0, 1:
        assert isinstance(pair.compare_shards(shard).quantized, DeviceShard)


@pytest.mark.parametrize(
    ("parameter_count", "settings"),
    [(10_000, []), (60_000, ["compression.prime=4093", "compression.bit_budget=16"])],
)
def test_shards_of_other_models_and_codes(device, tmp_path, parameter_count, settings):
    pair = JobPair(create_spec(tmp_path, *settings, parameter_count=parameter_count))
    pair.compare_gradients()
    pair.compare_shards()


def test_trained_weights_and_replayed_step(pair):
    numerics, task, checkpoint = pair.cpu.numerics, pair.cpu.task, pair.checkpoint
    for _ in range(12):
        payload = compute_step(numerics, task, checkpoint).payload
        parent, checkpoint = checkpoint, advance_checkpoint(numerics, checkpoint, payload)
    pair.weights, pair.scales = checkpoint.state.weights, payload.scales
    pair.compare_gradients()
    assert isinstance(pair.compare_shards().quantized, DeviceShard)
    replayed = compute_step(numerics, task, parent, create_replay_backend("cuda", numerics, task))
    assert_equal_bits(replayed.payload.total, payload.total)


@pytest.mark.parametrize("tolerance", [2.0**-12, 2.0**-10, 2.0**-6])
def test_ties(pair, monkeypatch, tolerance):
    unresolved = pair.cpu.compute_gradient(pair.weights, 1, 0)[0].copy()
    monkeypatch.setattr(branches, "TIE_TOLERANCE", tolerance)
    assert (pair.cpu.compute_gradient(pair.weights, 1, 0)[0] != unresolved).any()
    for shard in range(3):
        pair.compare_gradients(shard)


def test_ties_that_only_float64_resolves(pair):
    """Rounding decides the float32 sign of these units and outputs for the first sample."""
    network, batch = pair.cpu.task.network, pair.cpu.task.load_batch(1, 0)
    for index, name in (1, "block0.up"), (3, "block1.up"), (5, "output"):
        state = network.run_forward(pair.matrices, batch, "float32")[1][index][0].astype(float)
        columns = pair.matrices[name][:, :40]
        targets = network.expand_targets(batch)[0][0, :40] / network.output_multiplier
        errors = state @ columns - targets * (name == "output")
        columns -= np.outer(state, errors) / (state @ state)
    pair.compare_gradients()


def test_ties_without_a_jump_keep_their_float32_gradient(pair, monkeypatch):
    monkeypatch.setattr(branches, "TIE_TOLERANCE", 2.0**-8)
    pair.matrices["block1.down"][:] = 0
    pair.compare_gradients()


def test_rows_whose_terms_cancel(pair):
    """The state's halves are nearly equal, and those of the matrix are opposite."""
    inputs, up = pair.matrices["input"], pair.matrices["block0.up"]
    half = len(up) // 2
    inputs[:, half:], up[half:] = inputs[:, :half] * np.float32(1.00001), -up[:half]
    pair.compare_gradients()


def test_first_state_whose_terms_cancel(pair):
    batch, matrix = pair.cpu.task.load_batch(1, 0), pair.matrices["input"]
    batch.features[:, :2], matrix[1] = 1e4, -matrix[0]
    for job in pair.cpu, pair.gpu:
        job.task.load_batch = lambda version, shard: batch
    pair.compare_gradients()


def record_operands(records, function, *operands):
    records.append([np.abs(operand).tobytes() for operand in operands])
    function(*operands)


def test_samples_that_cancel_set_a_floor_on_the_scales(pair):
    batch, measurements = pair.cpu.task.load_batch(1, 0), {pair.cpu: [], pair.gpu: []}
    batch.features[:], batch.series[:] = batch.features[0], batch.series[0]
    batch.targets[:], batch.has_target[:] = 1e3, 0
    for job in pair.cpu, pair.gpu:
        job.task.load_batch = lambda version, shard: batch
        job.task.network._output_quantiles[:] = 0.5
        meter = job.task.network.cancellation_meter
        meter.measure_product = partial(record_operands, measurements[job], meter.measure_product)
    batch.targets[:9], batch.has_target[:18] = -1e3, 1
    pair.compare_gradients()
    assert pair.gpu.task.get_cancelled_term_rms() > 0
    assert measurements[pair.gpu] == measurements[pair.cpu]
    pair.scales[0] = pair.gpu.task.get_cancelled_term_rms() * 2.0**-17
    assert pair.compare_shards().overflow_segments == (0,)


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e38])
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_non_finite_gradient(pair, value):
    pair.matrices["output"][3], pair.matrices["block1.down"][:, 3] = value, 1e30
    assert pair.compare_shards().kind == "non_finite"


def test_overflow(pair):
    pair.scales[1] /= 1e6
    actual = pair.compare_shards()
    assert actual.overflow_segments == (1,)
    expected = pair.cpu.compute_shard(pair.weights, 1, 0, pair.scales)
    values = [item.partial_shard.gather_segments(pair.layout, [0]) for item in (actual, expected)]
    assert np.array_equal(*values)


def test_segments_and_parts_of_a_shard_with_a_wide_segment(pair):
    pair.scales[1] /= 40
    actual, layout = pair.compare_shards().quantized, pair.layout
    expected = pair.cpu.compute_shard(pair.weights, 1, 0, pair.scales).quantized
    assert list(expected.wide_segments) == [1]
    shards = actual, expected
    for segments in [], [0], [1], [0, 2], [2, 0, 1], range(layout.segment_count):
        assert_equal_bits(*(shard.gather_segments(layout, segments) for shard in shards))
    parts = [encode_part(pair.cpu.spec, layout, [shard], 3, range(3)) for shard in shards]
    assert bytes(parts[0][1]) == bytes(parts[1][1])


def test_shard_moves_to_the_host_when_the_device_is_full(pair, monkeypatch):
    first = pair.compare_shards(0).quantized
    expected = first.sample_values(1)
    monkeypatch.setattr(backend, "MIN_FREE_BYTES", 1 << 50)
    assert not isinstance(pair.compare_shards(1).quantized, DeviceShard)
    assert_equal_bits(first.sample_values(1), expected)


@pytest.mark.parametrize("is_replay", [False, True])
def test_threads_that_alternate_between_three_versions(pair, is_replay):
    job = (
        create_job(pair.cpu.spec, partial(create_replay_backend, "cuda")) if is_replay else pair.gpu
    )
    versions = [(pair.weights * np.float32(factor), {}) for factor in (1, 0.9, 0.8)]

    def compute_values(job, index):
        weights, cache = versions[index]
        return job.compute_shard(weights, 1, 0, pair.scales, cache).quantized.values

    indexes = [0, 1, 0, 2, 1, 0, 0]
    with ThreadPoolExecutor(2) as executor:
        results = executor.map(partial(compute_values, job), indexes)
        for index, actual in zip(indexes, results, strict=True):
            assert_equal_bits(actual, compute_values(pair.cpu, index))


def test_weights_are_uploaded_once_for_each_cache(pair, monkeypatch):
    upload_weights, uploads, caches = backend.DeviceWeights.upload_weights, [], [{}, {}]
    monkeypatch.setattr(
        backend.DeviceWeights, "upload_weights", lambda *args: uploads.append(upload_weights(*args))
    )
    for cache in caches * 2:
        pair.gpu.compute_shard(pair.weights, 1, 0, pair.scales, cache)
    assert len(uploads) == 2


def test_ended_job_frees_all_of_its_device_memory(device, spec, monkeypatch):
    gc.collect()
    call_driver, calls = device.call_driver, []
    monkeypatch.setattr(
        device, "call_driver", lambda name, *args: calls.append(name) or call_driver(name, *args)
    )
    JobPair(spec).compare_shards()
    gc.collect()
    assert calls.count("cuMemFree") == calls.count("cuMemAlloc") > 0
    assert calls.count("cuMemFreeHost") == calls.count("cuMemHostAlloc") == 1

"""The optimizer of a new job against torch.optim, and the formats of its update."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from numerics_fixtures import apply_total, create_spec

from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, OptimizerSettings, Region, create_job_spec
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.training.numerics import Numerics
from gradcode.training.step_builder import StepBuilder

SIZE = 5000
CONSTANT_RATE = ((0, 1.0),)


def create_numerics(regions, **training):
    return Numerics(replace(create_spec(regions, **training), revision=JOB_REVISION))


def draw_step(rng, numerics):
    """Return a total that is far above the noise, its scales and its gradient."""
    total = rng.integers(-(10**6), 10**6, numerics.layout.padded_length).astype(np.int32)
    scales = rng.uniform(0.5, 1, numerics.scale_count).astype(np.float32)
    scales[: numerics.layout.segment_count] *= 1e-6
    return total, scales, numerics.dequantize(total, 0, scales)


@pytest.mark.long  # Importing torch.optim takes seconds.
@pytest.mark.parametrize("max_gradient_norm", [None, 20, 1000])
def test_each_region_follows_its_torch_optimizer(rng, max_gradient_norm):
    torch = pytest.importorskip("torch")
    optim = torch.optim
    cases = [
        ({}, optim.Adam, {"betas": (0.8, 0.95), "eps": 0.01}),
        (
            {"rate_factor": 3, "betas": (0.5, 0.999), "epsilon": 0.1, "weight_decay": 2},
            optim.AdamW,
            {"lr": 0.03, "betas": (0.5, 0.999), "eps": 0.1, "weight_decay": 2},
        ),
        (
            {"weight_decay": 0.5, "is_decay_decoupled": False},
            optim.Adam,
            {"betas": (0.8, 0.95), "eps": 0.01, "weight_decay": 0.5},
        ),
        ({"algorithm": "sgd"}, optim.SGD, {"momentum": 0.5}),
        (
            {"algorithm": "sgd", "momentum": 0.9, "is_nesterov": True, "weight_decay": 0.3}
            | {"is_decay_decoupled": False},
            optim.SGD,
            {"momentum": 0.9, "nesterov": True, "weight_decay": 0.3},
        ),
    ]
    schedule = ((1, 0.5), (5, 1.0), (15, 0.2))
    regions = [
        Region(
            "",
            SIZE,
            0,
            ((50, 100),),
            optimizer=OptimizerSettings(rate_schedule=schedule, **case[0]),
        )
        for case in cases
    ]
    training = {"learning_rate": 0.01, "betas": (0.8, 0.95), "epsilon": 0.01, "momentum": 0.5}
    numerics = create_numerics(regions, max_gradient_norm=max_gradient_norm, **training)
    initial = rng.standard_normal((len(cases), SIZE), np.float32)
    state = numerics.create_state(initial.ravel(), initial.ravel())
    parameters = [torch.tensor(row, requires_grad=True) for row in initial]
    optimizers = [
        create([parameter], **{"lr": 0.01} | options)
        for parameter, (_, create, options) in zip(parameters, cases, strict=True)
    ]
    for version in range(1, 21):
        total, scales, gradient = draw_step(rng, numerics)
        candidate = apply_total(numerics, state, total, scales)
        worker_weights = numerics.apply_update(state.weights, candidate.chunks)
        state = candidate.state
        assert worker_weights.tobytes() == state.weights.tobytes()
        for parameter, row in zip(parameters, gradient.reshape(initial.shape), strict=True):
            parameter.grad = torch.tensor(row)
        if max_gradient_norm:
            torch.nn.utils.clip_grad_norm_(parameters, max_gradient_norm)
        for optimizer in optimizers:
            factor = np.interp(version, *zip(*schedule, strict=True))
            optimizer.param_groups[0]["lr"] = optimizer.defaults["lr"] * float(factor)
            optimizer.step()
    expected = torch.stack(parameters).detach().numpy()
    errors = np.linalg.norm(state.weights.reshape(initial.shape) - expected, axis=1)
    assert (errors < 0.005 * np.linalg.norm(expected - initial, axis=1)).all()


def test_state_region_takes_its_total_and_is_outside_the_clipped_norm(rng):
    settings = OptimizerSettings("sgd", rate_schedule=CONSTANT_RATE, weight_decay=0)
    regions = [Region("", SIZE, optimizer=settings), Region("", SIZE, kind="state")]
    numerics = create_numerics(regions, learning_rate=2, weight_decay=0.1, max_gradient_norm=3)
    weights = np.ones(2 * SIZE, np.float32)
    total, scales, gradient = draw_step(rng, numerics)
    state = apply_total(numerics, numerics.create_state(weights, weights), total, scales).state
    change = weights - state.weights
    assert np.linalg.norm(change[:SIZE]) == pytest.approx(2 * 3, rel=1e-3)
    np.testing.assert_allclose(change[SIZE:], gradient[SIZE:], rtol=2**-8, atol=1e-5)


@pytest.mark.parametrize("max_gradient_norm", [None, 1])
def test_ranges_in_any_order_give_the_same_state_and_next_scales(rng, max_gradient_norm):
    shapes = ((300, 700), (1, 90_000), (3, 5), (9000, 7))
    regions = [Region("", sum(rows * columns for rows, columns in shapes), 0, shapes)]
    numerics = create_numerics(regions, max_gradient_norm=max_gradient_norm)
    weights, offsets = draw_step(rng, numerics)[2], numerics.layout.offsets
    state = numerics.create_state(weights, weights)
    for _ in range(3):
        total, scales, _ = draw_step(rng, numerics)
        expected, builder = (
            apply_total(numerics, state, total, scales),
            StepBuilder(numerics, state, "parent", scales),
        )
        results = [
            builder.apply_range(range(i, i + 1), [total[offsets[i] : offsets[i + 1]]])
            for i in rng.permutation(numerics.layout.segment_count)
        ]
        assert any(results[:-1]) != numerics.needs_whole_total
        chunks = dict(chunk for result in results for chunk in result)
        assert [chunks[index] for index in range(len(chunks))] == expected.chunks
        predicted = (
            numerics.get_scales(expected.state, None)
            if numerics.needs_whole_total
            else numerics.predict_scales(state, scales, expected.total_energies, None)
        )
        data = b"".join(numerics.encode_state(builder.finish().state))
        assert data == b"".join(numerics.encode_state(expected.state))
        state = numerics.decode_state(data)
        assert (predicted == numerics.get_scales(state, None)).all()


@pytest.mark.parametrize(
    ("revision", "setting", "expected_bits"), [(4, None, 2), (4, 4, 4), (3, None, 4), (1, None, 4)]
)
def test_update_has_its_bits_and_carries_its_rounding_error(rng, revision, setting, expected_bits):
    spec = create_spec(
        [Region("", 1 << 16)], optimizer="sgd", learning_rate=1, warmup_steps=0, decay_steps=10**9
    )
    config = replace(spec.config, compression=replace(spec.config.compression, update_bits=setting))
    numerics = Numerics(replace(spec, config=config, revision=revision))
    assert 8 * sum(numerics.chunk_sizes) / (1 << 16) == expected_bits + 1 / 8
    expected = np.zeros(1 << 16, np.float32)
    state = numerics.create_state(expected, expected)
    for _ in range(50):
        total, scales, gradient = draw_step(rng, numerics)
        state, expected = apply_total(numerics, state, total, scales).state, expected - gradient
    # The error is that of one step, not of fifty.
    assert np.linalg.norm(state.weights - expected) < 1.2 / expected_bits * np.linalg.norm(gradient)


def test_large_model_has_small_scales_and_an_update_of_about_two_bits():
    block = [(3072, 1024), (1, 3072), (4096, 1024), (1, 4096), (1024, 4096), (1, 1024)]
    shapes = ((1024, 12), *block * 17)
    dense = Region("", sum(rows * columns for rows, columns in shapes), 0, shapes)
    numerics = create_numerics([dense, Region("", 16 * 300_000, 16)])
    assert 4 * numerics.scale_count < 100_000
    assert 8 * sum(numerics.chunk_sizes) < 2.25 * numerics.layout.parameter_count


@pytest.mark.parametrize(
    ("settings", "worker_count", "expected_prime"),
    [
        ({"model": {"factory": "model.py:create"}}, 7, 4093),
        ({"model": {"factory": "model.py:create"}, "compression": {"prime": 251}}, 16, 251),
        ({"model": {"factory": "model.py:create"}, "compression": {"bit_budget": 5}}, 16, 4093),
        ({"model": {"factory": "model.py:create"}, "compression": {"bit_budget": 5}}, 7, 251),
        ({}, 16, 251),
    ],
)
def test_pytorch_job_gets_a_larger_prime_in_as_many_bits(settings, worker_count, expected_prime):
    inputs = JobInputs("", (Region("", SIZE),), "")
    code = create_job_spec("job", msgspec.convert(settings, JobConfig), inputs, worker_count).code
    assert code.prime == expected_prime and code.symbol_bits / code.stripe_count <= 4


@pytest.mark.parametrize("max_liars", range(4))
@pytest.mark.parametrize("max_stragglers", range(3))
def test_smallest_fleet_gets_the_larger_prime_and_tolerates_its_faults(max_liars, max_stragglers):
    coding = {"max_liars": max_liars, "max_stragglers": max_stragglers}
    config = msgspec.convert({"model": {"factory": "m.py:f"}, "coding": coding}, JobConfig)
    worker_count = max(2 * max_liars + 1, 3) + max_stragglers
    spec = create_job_spec("job", config, JobInputs("", (Region("", SIZE),), ""), worker_count)
    assert (spec.code.prime, spec.code.stripe_count) == (4093, 3)
    assert worker_count - max_stragglers >= spec.code.stripe_count
    assert worker_count - max_stragglers - max_liars >= spec.min_group_size

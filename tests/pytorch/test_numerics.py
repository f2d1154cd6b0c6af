import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest
import torch
import torch_jobs
from torch_jobs import compute_gradient, compute_gradient_digest, load_task, prepare_job

from gradcode._native import multiply_matrices
from gradcode.common.parallel import ComputationCancelled, cancel_on
from gradcode.errors import GradcodeError
from gradcode.tasks.pytorch import numerics as pytorch_numerics
from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_reproducibly


@pytest.fixture(scope="module")
def specs(tmp_path_factory):
    directory = tmp_path_factory.mktemp("inputs")
    wide_mlp = prepare_job(directory, "create_mlp", {"width": 70_001, "dropout": 0.2})
    return [prepare_job(directory, "create_mixed_model"), wide_mlp]


@pytest.mark.parametrize(
    ("capability", "instruction_set", "thread_count"),
    [("default", "scalar", 3), pytest.param("avx512", "", 2, marks=pytest.mark.long)],
)
def test_gradient_bits_do_not_depend_on_the_machine(
    specs, tmp_path, capability, instruction_set, thread_count
):
    library = torch_jobs.build_rounded_library(tmp_path)
    environment = os.environ | {
        "ATEN_CPU_CAPABILITY": capability,
        "MKL_CBWR": "AUTO",
        "OMP_NUM_THREADS": str(thread_count),
        "MKL_NUM_THREADS": str(thread_count),
        "LD_PRELOAD": str(library),
        **({"GRADCODE_ISA": instruction_set} if instruction_set else {}),
    }
    command = [sys.executable, torch_jobs.__file__, str(thread_count)]
    output = subprocess.check_output(command, input=msgspec.json.encode(specs), env=environment)
    assert output.decode().strip() == str([compute_gradient_digest(spec) for spec in specs])


def test_concurrent_calls_equal_sequential_calls(specs):
    task = load_task(specs[0])
    weights = task.create_weights()

    def compute_shard(index):
        return compute_gradient(task, weights * (1 + index % 3), 1 + index // 2, index % 2)[1]

    expected = [compute_shard(index) for index in range(8)]
    with ThreadPoolExecutor(4) as executor:
        actual = list(executor.map(compute_shard, reversed(range(8))))
    assert np.array_equal(actual[::-1], expected)


def test_gradient_matches_unmodified_pytorch(tmp_path):
    spec = prepare_job(tmp_path, "create_mixed_model", {"dropout": 0.0})
    task = load_task(spec)
    weights, batch = task.create_weights(), task.load_batch(1, 0)
    weights.flags.writeable = False
    gradient = np.full_like(weights, np.nan)
    loss = task.compute_gradient(weights, batch, gradient)
    model = task._model
    expected_loss = torch.nn.functional.cross_entropy(
        model.module(*batch.values[:2]), batch.values[2], reduction="sum"
    )
    expected = torch.autograd.grad(
        expected_loss / 65, list(model.parameters.values()), materialize_grads=True
    )
    expected = np.concatenate([item.to_dense().flatten() for item in expected])
    assert loss == pytest.approx(expected_loss.item() / 65, rel=1e-5)
    assert np.linalg.norm(gradient[: len(expected)] - expected) < 1e-5 * np.linalg.norm(expected)
    assert [(region.name, region.row_length) for region in spec.inputs.regions] == [
        ("dense", 0),
        ("embedding.weight", 36),
        ("state", 0),
        ("step count", 0),
    ]


def test_products_use_the_native_kernel():
    a, b, bias = torch.randn(2, 70, 300), torch.randn(2, 40, 300).mT, torch.randn(40)
    expected = torch.from_numpy(multiply_matrices(a[1].numpy(), b[1].numpy()))
    with compute_reproducibly(0, OperatorPolicy()):
        assert torch.equal(a[1] @ b[1], expected)
        assert torch.equal((a @ b)[1], expected)
        assert torch.equal(torch.addmm(bias, a[1], b[1]), expected + bias)
        assert torch.equal(torch.addmm(bias[:1], a[1], b[1]), expected + bias[0])
        assert torch.allclose(torch.addmm(bias, a[1], b[1], beta=0), expected, atol=1e-3)


def test_dropout_depends_on_seed_version_and_shard(tmp_path):
    gradients = set()
    for seed in [0, 1]:
        spec = prepare_job(tmp_path, "create_mlp", {"dropout": 0.5, "sample_count": 1})
        config = msgspec.structs.replace(spec.config, seed=seed)
        task = load_task(msgspec.structs.replace(spec, config=config))
        first_batch, weights = task.load_batch(1, 0), task.create_weights()
        for version, shard in [(1, 0), (1, 0), (1, 1), (2, 0)]:
            batch = msgspec.structs.replace(first_batch, seed=task.load_batch(version, shard).seed)
            task.compute_gradient(weights, batch, gradient := np.empty_like(weights))
            gradients.add(gradient.tobytes())
    assert len(gradients) == 6


def test_dropout_keeps_the_expected_fraction():
    with compute_reproducibly(0, OperatorPolicy()):
        masks = [torch.dropout(torch.ones(100_001), 0.3, train=True) != 0 for _ in range(2)]
    assert masks[0].float().mean().item() == pytest.approx(0.7, abs=0.01)
    assert (masks[0] & masks[1]).float().mean().item() == pytest.approx(0.49, abs=0.01)


def test_cancelled_backward_pass_leaves_the_task_usable(specs):
    task, event = load_task(specs[0]), threading.Event()
    weights = task.create_weights()
    expected = compute_gradient(task, weights)[1]
    with task._model.module.head[1].weight.register_hook(lambda _: event.set()):
        with cancel_on(event), pytest.raises(ComputationCancelled):
            compute_gradient(task, weights)
        assert event.is_set()
    assert np.array_equal(compute_gradient(task, weights)[1], expected)


@pytest.mark.parametrize(
    ("name", "value", "reason"),
    [("get_torch_version", lambda: "1.0", "PyTorch 1.0"), ("CPU_CAPABILITY", "x", "already uses")],
)
def test_incompatible_process_refuses_to_compute(specs, monkeypatch, name, value, reason):
    task = load_task(specs[0])
    monkeypatch.setattr(pytorch_numerics, name, value)
    with pytest.raises(GradcodeError, match=reason):
        compute_gradient(task, task.create_weights())

"""Operators are replaced, allowed or refused so that every machine computes the same bits."""

import json
import os
import platform
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from pytorch.operator_samples import RANDOM, REPLACED, compute_digests, compute_results
from torch_jobs import build_rounded_library, compute_gradient, load_task, prepare_job

from gradcode.errors import InputError
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.tasks.c_library import describe_c_library
from gradcode.tasks.pytorch import dispatch as pytorch_dispatch
from gradcode.tasks.pytorch import numerics as pytorch_numerics
from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_reproducibly
from gradcode.tasks.pytorch.operators import AUDITED_RELEASES

DIRECTORY = Path(__file__).parent
needs_mkl = pytest.mark.skipif(
    platform.machine() != "x86_64" or not torch.backends.mkl.is_available(), reason="needs MKL"
)
needs_qemu = pytest.mark.skipif(not shutil.which("qemu-x86_64"), reason="needs qemu-user")


def assert_close(actual, expected, tolerance, message):
    for pair in zip(actual, expected, strict=True):
        arrays = [tensor.numpy() for tensor in pair]
        np.testing.assert_allclose(*arrays, tolerance, tolerance, err_msg=message, strict=True)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64], ids=str)
def test_replacements_match_unmodified_pytorch(dtype):
    for name, function in REPLACED.items():
        with compute_reproducibly(0, OperatorPolicy(action="refuse", allows_c_library=False)):
            actual = compute_results(function, dtype)
        tolerance = 100 * torch.finfo(dtype).eps
        expected = compute_results(function, dtype)
        assert_close(actual, expected, tolerance, name)


@pytest.mark.parametrize(
    "name", ["sqrt", "log", "log2", "log10", "asin", "acos", "atan", "tan", "sinh", "cosh"]
)
def test_replacements_keep_special_values_and_types(name):
    special = torch.tensor([0, -0.0, 1, -1, 8, 1e-40, torch.inf, -torch.inf, torch.nan])
    for x in [special, special.double(), torch.arange(3), torch.tensor(0.5), torch.empty(0, 2)]:
        expected = getattr(torch, name)(x)
        with compute_reproducibly(0, OperatorPolicy()):
            actual = [getattr(torch, name)(x), getattr(torch, name)(x, out=expected.new_empty(0))]
        assert_close(actual, [expected] * 2, 1e-6, str(x))


def test_logarithm_of_a_power_of_its_base_is_an_integer():
    exponents = torch.arange(23, dtype=torch.float64)
    with compute_reproducibly(0, OperatorPolicy()):
        for base, function in [(2, torch.log2), (10, torch.log10)]:
            powers = torch.tensor([float(base**index) for index in range(23)], dtype=torch.float64)
            assert torch.equal(function(powers), exponents)


def test_cholesky_names_the_minor_that_is_not_positive_definite():
    matrices = torch.diag_embed(torch.tensor([[1.0, 2, 3], [1, -2, 3], [1, 2, 0]]))
    with compute_reproducibly(0, OperatorPolicy()):
        assert torch.linalg.cholesky_ex(matrices).info.tolist() == [0, 2, 3]
        with pytest.raises(torch.linalg.LinAlgError, match="order 2"):
            torch.linalg.cholesky(matrices[1])


@pytest.mark.parametrize("name", RANDOM)
def test_random_replacements_keep_the_distribution(name):
    with compute_reproducibly(0, OperatorPolicy()):
        actual = compute_results(RANDOM[name], torch.float32)[0]
    expected = compute_results(RANDOM[name], torch.float32)[0]
    assert actual.std().item() == pytest.approx(expected.std().item(), rel=0.06)
    assert actual.mean().item() == pytest.approx(expected.mean().item(), abs=0.1)


def prepare_expression(directory, expression, location):
    arguments = {"expression": expression, "location": location}
    return prepare_job(directory, "create_model_with_operator", arguments)


@pytest.mark.parametrize("location", ["forward", "dataset"])
@pytest.mark.parametrize(
    ("expression", "operator"),
    [("torch.eye(3).matrix_exp().sum()", "matrix_exp"), ("x.bfloat16().exp()", "exp.*bfloat16")],
)
def test_unlisted_operator_is_refused_before_training(tmp_path, expression, operator, location):
    with pytest.raises(InputError, match=f"{operator}.*same bits on every machine"):
        prepare_expression(tmp_path, expression, location)


def test_composite_operator_is_allowed_in_inference_mode():
    with compute_reproducibly(0, OperatorPolicy(action="refuse")), torch.inference_mode():
        assert torch.nn.functional.linear(torch.ones(1, 3), torch.ones(1, 3)).item() == 3


def test_shape_inference_for_a_zero_gradient_is_allowed():
    x = torch.tensor([-2.0, 3], requires_grad=True)
    with compute_reproducibly(0, OperatorPolicy(action="refuse")):
        (x.sgn() * x).sum().backward()
    assert x.grad.tolist() == [-1, 1]


@pytest.mark.parametrize("uses_key", [False, True])
def test_policy_covers_the_backward_pass_and_no_other_thread(monkeypatch, uses_key):
    if not uses_key:
        monkeypatch.setattr(pytorch_dispatch, "_fallback", None)
    elif pytorch_numerics.get_torch_version() not in pytorch_dispatch.KEY_RELEASES:
        pytest.skip("this release of PyTorch uses the dispatch mode")
    names, policy, x = [], OperatorPolicy(), torch.ones(2, 2, requires_grad=True)

    def record_operator(operator, arguments, options):
        names.append(pytorch_numerics.get_operator_name(operator))
        return operator(*arguments, **options)

    monkeypatch.setattr(policy, "run_operator", record_operator)
    with compute_reproducibly(0, policy), ThreadPoolExecutor(1) as executor:
        executor.submit(torch.exp, x).result()
        (x.t() + 1).tanh().sum().backward()
    x.exp()
    assert {"tanh", "tanh_backward"} <= set(names) and "exp" not in names
    assert pytorch_dispatch.NATIVE_OPERATORS.isdisjoint(names) == uses_key


def test_join_test_covers_what_one_gradient_may_not_reveal(tmp_path, monkeypatch):
    monkeypatch.setitem(AUDITED_RELEASES, pytorch_numerics.get_torch_version(), JOB_REVISION)

    def describe_platform(expression, location):
        return load_task(prepare_expression(tmp_path, expression, location)).describe_platform()

    def list_differences(expression, location):
        actual = describe_platform(expression, location)
        return [name for name, value in portable.items() if actual[name] != value]

    portable = describe_platform("x.sin()", "forward")
    assert list_differences("x.asinh()", "forward") == ["C library"]
    assert list_differences("torch.eye(3).matrix_exp().sum()", "factory") == ["factory result"]


@pytest.mark.parametrize(
    ("version", "revision", "expected"),
    [("2.14.1", 4, False), ("2.14.1", 3, True), ("2.9.0", 4, True), ("2.99.0", 4, True)],
)
def test_release_without_an_audit_needs_the_same_c_library_everywhere(
    tmp_path, monkeypatch, version, revision, expected
):
    task = load_task(replace(prepare_expression(tmp_path, "x.sin()", "forward"), revision=revision))
    monkeypatch.setattr(pytorch_numerics, "get_torch_version", lambda: version)
    assert task.describe_platform()["C library"] == describe_c_library(expected)


@pytest.mark.parametrize("location", ["dataset", "forward"])
def test_python_generator_is_seeded_by_the_version(tmp_path, location):
    task = load_task(prepare_expression(tmp_path, "random.random()", location))
    losses = [compute_gradient(task, task.create_weights(), version)[0] for version in (1, 2, 1)]
    assert losses[0] == losses[2] != losses[1]


def test_machine_description_covers_the_tensors_of_the_dataset(tmp_path):
    first, second = (
        load_task(prepare_expression(tmp_path, expression, "factory")).describe_machine()
        for expression in ("0", "x[-1].zero_()")
    )
    assert [name for name in first if first[name] != second[name]] == ["dataset content"]


def compute_digests_in_process(*prefix, **environment):
    command = [*prefix, sys.executable, DIRECTORY / "operator_samples.py"]
    return json.loads(subprocess.check_output(command, env=os.environ | environment))


@pytest.mark.long
@needs_mkl
@needs_qemu
@pytest.mark.parametrize("model", ["Skylake-Client", "EPYC-Rome"])
def test_bits_are_equal_on_an_emulated_cpu(model):
    assert compute_digests_in_process("qemu-x86_64", "-cpu", model) == compute_digests()


@pytest.mark.long
def test_bits_are_equal_with_another_c_library(tmp_path):
    library = str(build_rounded_library(tmp_path))
    assert compute_digests_in_process(LD_PRELOAD=library) == compute_digests()


@pytest.mark.long
@pytest.mark.timeout(900)  # It takes 150 s of CPU time, at a low priority in CI.
@needs_mkl
def test_listed_operators_call_no_machine_dependent_function():
    rows = json.loads(subprocess.check_output([sys.executable, DIRECTORY / "operator_audit.py"]))
    assert sum(portability == "portable" for _, _, portability, _ in rows) > 500
    assert [row for row in rows if row[2] == "portable" and row[3]] == []
    uses_mkl = [row for row in rows if any(name.startswith("vm") for name in row[3])]
    assert {portability for _, _, portability, _ in uses_mkl} == {"unknown"}

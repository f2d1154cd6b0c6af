import os
import subprocess
import sys
from functools import cache
from pathlib import Path

import pytest

from gradcode._native import get_instruction_set

INSTRUCTION_SETS = ["scalar", "avx2", "avx512", "avx512vnni"]
SUPPORTED_SETS = INSTRUCTION_SETS[: INSTRUCTION_SETS.index(get_instruction_set()) + 1]


@cache
def run_kernels(instruction_set, thread_count):
    script = Path(__file__).with_name("print_kernel_digests.py")
    variables = {"GRADCODE_ISA": instruction_set, "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, script, str(thread_count)]
    return subprocess.run(command, env=os.environ | variables, capture_output=True, text=True)


@pytest.mark.parametrize("instruction_set", SUPPORTED_SETS)
@pytest.mark.parametrize("thread_count", [1, 3])
def test_results_have_the_same_bits(instruction_set, thread_count):
    result = run_kernels(instruction_set, thread_count)
    assert result.returncode == 0, result.stderr
    assert result.stdout.splitlines() == run_kernels("scalar", 1).stdout.splitlines()


def test_unknown_instruction_set_is_rejected():
    assert "GRADCODE_ISA = mmx" in run_kernels("mmx", 1).stderr

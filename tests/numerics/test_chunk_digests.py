"""The kernel that hashes an update's chunks agrees with the BLAKE3 library."""

import os
import subprocess
import sys

import numpy as np
import pytest
from blake3 import blake3
from numerics.test_reproducibility import SUPPORTED_SETS

from gradcode._native import kernels

SIZES = [*range(130), *(1024 * count + extra for count in range(1, 70) for extra in (-1, 0, 1, 65))]


def check_digests():
    data = np.random.default_rng(0).bytes(1 << 20)
    bounds = np.array([(size % 7, size % 7 + size) for size in SIZES] + [(0, len(data))])
    digests = np.empty((len(bounds), 32), np.uint8)
    kernels.compute_digests(data, bounds, digests)
    for (start, stop), digest in zip(bounds, digests, strict=True):
        assert digest.tobytes() == blake3(data[start:stop]).digest(), (start, stop)


@pytest.mark.parametrize("instruction_set", SUPPORTED_SETS)
def test_digests_of_every_tree_shape_are_those_of_the_library(instruction_set):
    variables = {"GRADCODE_ISA": instruction_set, "PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([sys.executable, __file__], env=os.environ | variables, check=True)


@pytest.mark.parametrize("bounds", [(-1, 1), (2, 1), (0, 9)])
def test_bounds_outside_the_data_are_rejected(bounds):
    with pytest.raises(ValueError, match="compute_digests requires"):
        kernels.compute_digests(bytes(8), np.array([bounds]), np.empty(32, np.uint8))


if __name__ == "__main__":
    check_digests()

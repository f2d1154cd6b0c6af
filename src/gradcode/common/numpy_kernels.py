"""The environment in which NumPy and its BLAS give the same bits on every x86-64 CPU with AVX2."""

import platform

import numpy as np


def create_kernel_variables() -> dict[str, str]:
    """Return variables for a child process. Both libraries read them when they are imported."""
    if platform.machine() != "x86_64":
        return {}
    extensions = np.show_config("dicts")["SIMD Extensions"]
    names = [*extensions.get("found", []), *extensions.get("not found", [])]
    wide_names = sorted(name for name in names if name.startswith(("AVX512", "X86_V4")))
    return {
        "NPY_DISABLE_CPU_FEATURES": " ".join(wide_names),
        "NPY_ENABLE_CPU_FEATURES": "",  # NumPy refuses both variables together.
        "OPENBLAS_CORETYPE": "Haswell",
        "OPENBLAS_NUM_THREADS": "1",
    }

"""The properties of a machine that a user's code can depend on beyond gradcode's control."""

import os
import platform
import re
import sys
from importlib.metadata import distributions
from inspect import getattr_static
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_info

from gradcode.common.hashing import compute_object_digest
from gradcode.redaction import escape_surrogates
from gradcode.tasks.c_library import describe_c_library

CPU_FIELDS = re.compile(r"^(?:vendor_id|model name|flags|Features|CPU part)\s*:.*", re.MULTILINE)
# These select the kernels of NumPy, its BLAS, oneDNN, MKL and the C library.
VARIABLE_PREFIXES = ("NPY_", "OPENBLAS_", "ONEDNN_", "DNNL_", "MKL_", "GLIBC_")
PACKAGES_PROPERTY, DATASET_PROPERTY = "set of Python packages", "dataset content"


def describe_imported_packages() -> dict[str, str]:
    """Return the __version__ of each imported top-level module that has one."""
    return {
        f"version of {name}": str(version)
        for name, module in sys.modules.copy().items()
        if "." not in name and isinstance(version := getattr_static(module, "__version__", 0), str)
    }


def describe_machine() -> dict[str, str]:
    """Return a digest of each property, by name."""
    libraries = [item for item in threadpool_info() if item["user_api"] == "blas"]
    properties = {
        "CPU model": CPU_FIELDS.findall(Path("/proc/cpuinfo").read_text()),
        "instruction set": np.show_config("dicts")["SIMD Extensions"].get("found", []),
        "C library": [describe_c_library(True)],
        "kernel selection": [
            escape_surrogates(f"{name}={value}")
            for name, value in os.environ.items()
            if name.startswith(VARIABLE_PREFIXES) and not name.endswith("_NUM_THREADS")
        ],
        "BLAS kernel": [str(item.get("architecture")) for item in libraries],
        "BLAS thread count": [str(item["num_threads"]) for item in libraries],
        "Python version": [platform.python_version()],
        PACKAGES_PROPERTY: [f"{item.name} {item.version}" for item in distributions()],
    }
    return {name: compute_object_digest(sorted(set(values))) for name, values in properties.items()}

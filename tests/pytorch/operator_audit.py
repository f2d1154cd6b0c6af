"""Finds the operators that reach the C library or a vendor-dependent function of MKL.

Usage: python operator_audit.py [PART PART_COUNT]

Runs PyTorch's own operator samples, forward and backward, under a preloaded library that counts
the calls of each such function. Prints JSON: for each operator and class of dtypes, its declared
portability and the functions that it called.
"""

import ctypes
import json
import os
import subprocess
import sys
import tempfile
import warnings
from collections import defaultdict
from contextlib import suppress
from itertools import islice
from pathlib import Path

import numpy as np

from gradcode.tasks.c_library import OTHER_FUNCTIONS

COMPLEX_NAMES = "abs acos acosh asin asinh atan atanh cos cosh exp log pow sin sinh sqrt tan tanh"
C_FUNCTIONS = [*OTHER_FUNCTIONS, "sincos", "sincosf"]
C_FUNCTIONS += [f"c{name}{suffix}" for name in COMPLEX_NAMES.split() for suffix in ("", "f")]
# These give other bits under an emulator, whose approximate reciprocal instructions differ.
MKL_NAMES = ["Sqrt", "Asin", "Acos", "Atan", "Tan", "Log2", "Log10"]
MKL_FUNCTIONS = [*(f"vm{kind}{name}" for kind in "sd" for name in MKL_NAMES), "vmdLn"]
FUNCTIONS = C_FUNCTIONS + MKL_FUNCTIONS
SAMPLES_PER_OPERATOR = 12
LIBRARY_VARIABLE = "AUDIT_LIBRARY"


def build_library(path):
    """Compile stubs that count their calls and jump to the real functions."""
    stubs = "".join(
        f".globl {name}\\n.type {name},@function\\n{name}: mov counts@GOTPCREL(%rip), %r11\\n"
        f"incq {8 * index}(%r11)\\nmov targets@GOTPCREL(%rip), %r11\\njmp *{8 * index}(%r11)\\n"
        for index, name in enumerate(FUNCTIONS)
    )
    lookups = "".join(f'targets[{i}] = dlsym(m, "{name}");' for i, name in enumerate(C_FUNCTIONS))
    source = f"""#include <dlfcn.h>
    long counts[{len(FUNCTIONS)}]; void *targets[{len(FUNCTIONS)}];
    __asm__(".text\\n{stubs}");
    __attribute__((constructor)) static void resolve_targets(void) {{
        void *m = dlopen("libm.so.6", RTLD_NOW); {lookups} }}"""
    command = ["cc", "-xc", "-", "-shared", "-fPIC", "-ldl", "-o", path]
    subprocess.run(command, input=source, text=True, check=True)


def run_samples(library, part, part_count):
    from gradcode.tasks.pytorch import numerics  # isort: skip
    from gradcode.tasks.pytorch import dispatch as pytorch_dispatch  # isort: skip
    import torch
    from torch.testing._internal.common_methods_invocations import op_db
    from torch.testing._internal.common_modules import module_db
    from torch.utils._pytree import tree_leaves

    counts = np.ctypeslib.as_array((ctypes.c_long * len(FUNCTIONS)).in_dll(library, "counts"))
    targets = (ctypes.c_void_p * len(FUNCTIONS)).in_dll(library, "targets")
    torch_library = ctypes.CDLL(str(Path(torch.__file__).parent / "lib" / "libtorch_cpu.so"))
    for name in MKL_FUNCTIONS:
        targets[FUNCTIONS.index(name)] = ctypes.cast(torch_library[name], ctypes.c_void_p)
    torch.ones(1).sqrt()
    assert counts[FUNCTIONS.index("vmsSqrt")], "the calls of MKL are not intercepted"
    calls = defaultdict(set)
    if pytorch_dispatch._fallback:  # Audit the operators that normally skip the policy too.
        pytorch_dispatch._fallback.native_library._destroy()

    class CountingPolicy(numerics.OperatorPolicy):
        def run_operator(self, operator, arguments, options):
            function, portability = numerics.select_implementation(operator, arguments, options)
            is_real = numerics.has_real_types((*arguments, *options.values()))
            counts[:] = 0
            result = function(*arguments, **options)
            key = (numerics.get_operator_name(operator), "real" if is_real else "other")
            calls[(*key, portability)].update(FUNCTIONS[i] for i in counts.nonzero()[0])
            return result

    def run_forward_and_backward(function, arguments, options):
        with suppress(Exception), numerics.compute_reproducibly(0, CountingPolicy()):
            for output in tree_leaves(function(*arguments, **options)):
                if getattr(output, "requires_grad", False):
                    output.backward(torch.ones_like(output), retain_graph=True)

    dtypes = [torch.float32, torch.float64, torch.int64, torch.complex64, torch.bfloat16]
    for info in op_db[part::part_count]:
        for dtype in (item for item in dtypes if info.supports_dtype(item, "cpu")):
            has_gradient = info.supports_autograd and dtype is not torch.int64
            samples = list(info.sample_inputs("cpu", dtype, requires_grad=has_gradient))
            for sample in samples[:: 1 + len(samples) // SAMPLES_PER_OPERATOR]:
                variants = [sample]
                with suppress(Exception):
                    variants.append(sample.noncontiguous())
                for item in variants:
                    run_forward_and_backward(info.op, (item.input, *item.args), item.kwargs)
    for info in module_db[part::part_count]:
        for dtype in dtypes[:2]:
            samples = info.module_inputs_func(info, "cpu", dtype, True, True)
            for sample in islice(samples, SAMPLES_PER_OPERATOR):
                constructor, inputs = sample.constructor_input, sample.forward_input
                module = info.module_cls(*constructor.args, **constructor.kwargs).to(dtype)
                run_forward_and_backward(module, inputs.args, inputs.kwargs)
    return [[*key, sorted(functions)] for key, functions in sorted(calls.items())]


if __name__ == "__main__":
    if LIBRARY_VARIABLE in os.environ:
        warnings.simplefilter("ignore")
        part, part_count = map(int, sys.argv[1:] or (0, 1))
        print(json.dumps(run_samples(ctypes.CDLL(os.environ[LIBRARY_VARIABLE]), part, part_count)))
    else:
        with tempfile.TemporaryDirectory() as directory:
            build_library(path := f"{directory}/counters.so")
            environment = os.environ | {"LD_PRELOAD": path, LIBRARY_VARIABLE: path}
            sys.exit(subprocess.run([sys.executable, *sys.argv], env=environment).returncode)

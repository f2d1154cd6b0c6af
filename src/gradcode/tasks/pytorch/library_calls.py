"""Decides by their names whether other libraries' functions may change or alias a weight."""

import ast
import sys

# These return the tensors of a module.
STATE_METHODS = (
    "buffers",
    "get_buffer",
    "get_parameter",
    "parameters",
    "state_dict",
    "named_buffers",
    "named_parameters",
)
TENSOR_ATTRIBUTES = ("T", "bias", "data", "flat", "grad", "mT", "real", "weight")
_ALIASING_NAMES = """
    as_strided as_tensor asanyarray asarray ascontiguousarray atleast_1d atleast_2d chain chunk
    contiguous cpu detach diagonal dict enumerate expand expand_dims filter flatten flip float
    from_dlpack from_numpy get items iter list moveaxis movedim narrow next numpy permute ravel
    reshape reversed select sorted split squeeze swapaxes t to transpose tuple unbind unflatten
    unsqueeze values view view_as zip
"""
# The result of these functions and methods may share memory with an argument or the receiver.
ALIASING_NAMES = frozenset(_ALIASING_NAMES.split())
_READING_PACKAGE_NAMES = """
    PIL aim altair bokeh clearml comet_ml h5py imageio joblib lightning loguru matplotlib mlflow
    neptune pandas plotly polars pytorch_lightning rich safetensors seaborn
    tensorboard tensorboardX torchmetrics torchvision tqdm umap wandb
"""
READING_PACKAGES = frozenset(_READING_PACKAGE_NAMES.split()) | {
    name
    for name in sys.stdlib_module_names
    if name.lstrip("_") not in ("ctypes", "heapq", "operator", "random")
}
# Their functions either return a result, or change an argument, or have one of WRITING_PREFIXES.
ARRAY_PACKAGES = ("cv2", "einops", "numpy", "scipy", "sklearn", "torch")
WRITING_PREFIXES = (
    *("_assert", "assert", "dump", "export", "hb_write", "imshow", "imwrite", "mmwrite"),
    *("save", "tofile", "write"),
)


def may_change_weight(package: str, name: str, is_result_used: bool) -> bool:
    """Return whether a function or method of package may change a weight that it gets."""
    if package in READING_PACKAGES or name.startswith(WRITING_PREFIXES):
        return False
    is_fit = package == "sklearn" and name.startswith(("fit", "partial_fit"))
    return package not in ARRAY_PACKAGES or not (is_result_used or is_fit)


def permits_overwrite(keyword: ast.keyword) -> bool:
    """Return whether keyword lets a function of SciPy or scikit-learn write to its input."""
    name, value = keyword.arg or "", ast.unparse(keyword.value)
    if name in ("copy", "copy_X", "copy_x"):
        return value != "True"
    return name.startswith("overwrite_") and value != "False"

"""The public names for a PyTorch model and its export. See docs/pytorch.md."""

from functools import partial
from pathlib import Path
from typing import Any

from gradcode.common.hash_seed import call_with_fixed_hash_seed
from gradcode.tasks.pytorch.interface import (
    History,
    SeriesEmbedding,
    Training,
    WindowDataset,
    mask_loss,
)
from gradcode.tasks.pytorch.parquet import ParquetDataset

__all__ = [
    "History",
    "ParquetDataset",
    "SeriesEmbedding",
    "Training",
    "WindowDataset",
    "mask_loss",
    "read_state_dict",
    "write_forecasts",
]


def read_state_dict(model_directory: str | Path) -> dict[str, Any]:
    """Return the tensors and the extra state of an export, for load_state_dict. Runs no code."""
    from gradcode.tasks.pytorch.export import read_export

    return read_export(str(model_directory)).state


def write_forecasts(model_directory: str | Path, table: str | Path, output: str | Path) -> None:
    """Forecast every series of table with an export, and write the CSV file output.

    This runs the Python files in model_directory.
    """
    from gradcode.tasks.pytorch.predict import write_torch_forecasts

    call_with_fixed_hash_seed(
        partial(write_torch_forecasts, str(model_directory), str(table), Path(output))
    )

"""The interface between a model and the cluster."""

from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple, Protocol, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from gradcode.common.hashing import Buffer
from gradcode.schema.gradient_metadata import GradientMetadata

FloatArray = NDArray[np.float32]
# Returns the content with the given digest, already checked against it. May block.
BlobReader = Callable[[str], Buffer]


class FactoredMatrix(NamedTuple):
    """A matrix product, or its transpose, as its factors; see _native.sparse.prepare_factors."""

    data: NDArray[np.uint8]
    row_count: int
    depth: int
    column_count: int
    is_transposed: bool
    sparse_format: int

    @property
    def size(self) -> int:
        return self.row_count * self.column_count


# Consecutive values of a flat gradient.
GradientPart = FloatArray | FactoredMatrix
# What is derived from one version of the weights, such as a copy on a device. The owner of the
# weights passes the same dictionary with each shard, and drops it before it overwrites them.
WeightsCache = dict[str, Any]


class Task(Protocol):
    """A model, its loss and its data. Methods may be called from several threads at once."""

    def create_weights(self) -> FloatArray:
        """Return the flat weights of version 0."""

    def load_batch(self, version: int, shard: int) -> Any:
        """Return the batch of shard for the step that produces version (1 for the first)."""

    def compute_gradient(self, weights: FloatArray, batch: Any, gradient: FloatArray) -> float:
        """Overwrite gradient and return the loss, both divided by the global batch size.

        The sums over all shards are the mean gradient and the mean loss. Every machine must
        produce the same gradient bits, whatever its CPU and thread count.
        """

    def evaluate(self, weights: FloatArray) -> dict[str, float]:
        """Return validation metrics, such as validation_wape and seasonal_naive_wape."""

    def export(self, weights: FloatArray, output_directory: Path) -> None:
        """Write a self-contained model to the existing, empty output_directory."""


@runtime_checkable
class ReferenceTask(Protocol):
    """A task with a second implementation of its gradient, against which replay checks."""

    def add_reference_gradient(
        self, weights: FloatArray, batch: Any, gradient: NDArray[np.float64]
    ) -> None:
        """Add the batch's gradient, computed in float64, to gradient."""


@runtime_checkable
class CancellationTask(Protocol):
    """A task whose error bound includes the rounding of its gradient."""

    def get_cancelled_term_rms(self) -> float:
        """Return the RMS of the terms of this thread's last gradient, if its samples cancel.

        Otherwise return zero. Every machine must return the same value.
        """


class MetadataTask(Protocol):
    """A task whose loss has its own divisor, or whose passes may leave tensors unused."""

    def get_gradient_metadata(self) -> GradientMetadata:
        """Return the metadata of this thread's last gradient, with equal bits on every machine."""


@runtime_checkable
class WarmStartTask(Protocol):
    """A task whose inputs may differ from those of model.warm_start."""

    def evaluate_previous_model(self) -> dict[str, float]:
        """Like evaluate for version 0, with the covariates that model.warm_start reads."""


@runtime_checkable
class TrialExportTask(Protocol):
    def run_trial_export(self, output_directory: Path) -> None:
        """Read every input that export reads, without writing files of the model's size."""


@runtime_checkable
class MachineDependentTask(Protocol):
    """A task with a user's code, whose bits may differ between machines after the join test."""

    def describe_machine(self) -> dict[str, str]:
        """Return, by name, the properties of this machine that could cause such a difference."""


@runtime_checkable
class FactoredTask(Protocol):
    """A task whose gradient can be quantized without being stored."""

    def compute_gradient_parts(
        self, weights: FloatArray, batch: Any, cache: WeightsCache | None = None
    ) -> tuple[list[GradientPart], float]:
        """Return the result of compute_gradient, valid until this thread computes another."""

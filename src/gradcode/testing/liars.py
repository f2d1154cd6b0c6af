"""Wrong quantized gradients. Each is a pure function of its inputs, so colluders agree."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from gradcode.compression.quantizer import measure_energies
from gradcode.schema.task import FloatArray
from gradcode.testing.faults import GradientBehavior
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import JobResources, ShardFailure, ShardResult

# The scale rule keeps the RMS of a group's sum near prime / 24.
GROUP_RMS_PER_PRIME = 1 / 24
LITTLE_IS_ENOUGH_DEVIATIONS = 0.5
INNER_PRODUCT_FACTOR = -0.25


class GradientUnavailable(Exception):
    def __init__(self, failure: ShardFailure) -> None:
        self.failure = failure


@dataclass
class ShardInputs:
    job: JobResources
    weights: FloatArray
    previous_weights: FloatArray
    version: int
    shard: int
    scales: FloatArray
    seed: int
    get_half_batch_job: Callable[[], JobResources]

    def compute_result(self, job: JobResources, weights: FloatArray, version: int) -> ShardResult:
        result = job.compute_shard(weights, version, self.shard, self.scales)
        if isinstance(result, ShardFailure):
            raise GradientUnavailable(result)
        return result

    @cached_property
    def honest(self) -> ShardResult:
        return self.compute_result(self.job, self.weights, self.version)

    @property
    def values(self) -> NDArray[np.int16]:
        return self.honest.quantized.values

    def replace_values(self, values: NDArray) -> ShardResult:
        """Return the honest loss and metadata with values and their true energies."""
        energies = measure_energies(self.job.layout, values.astype(np.int32)).astype(np.float32)
        metadata = self.honest.quantized.metadata
        quantized = QuantizedShard(values.astype(np.int16), energies, metadata=metadata)
        return ShardResult(quantized, self.honest.loss)


def add_one_unit(inputs: ShardInputs) -> ShardResult:
    values = inputs.values.copy()
    values[inputs.seed % len(values)] += 1
    return inputs.replace_values(values)


def flip_bit(inputs: ShardInputs) -> ShardResult:
    values = inputs.values.copy()
    index, bit = divmod(inputs.seed % (16 * len(values)), 16)
    values.view(np.uint16)[index] ^= 1 << bit
    return inputs.replace_values(values)


def compute_stale_gradient(inputs: ShardInputs) -> ShardResult:
    version = max(inputs.version - 1, 1)
    return inputs.compute_result(inputs.job, inputs.previous_weights, version)


def compute_half_batch(inputs: ShardInputs) -> ShardResult:
    return inputs.compute_result(inputs.get_half_batch_job(), inputs.weights, inputs.version)


def create_non_finite(inputs: ShardInputs) -> ShardResult:
    """Return what an unchecked conversion of NaN yields: saturated integers and NaN elsewhere."""
    layout = inputs.job.layout
    values = np.full(layout.padded_length, np.iinfo(np.int16).min, np.int16)
    energies = np.resize(np.array([np.nan, np.inf], np.float32), layout.segment_count)
    return ShardResult(QuantizedShard(values, energies), float("nan"))


def shift_within_deviation(inputs: ShardInputs) -> ShardResult:
    """Shift every coordinate by a fraction of its segment's RMS ("A Little Is Enough", 2019)."""
    lengths = inputs.job.layout.lengths
    deviations = np.sqrt(inputs.honest.quantized.energies / lengths)
    shifts = np.ceil(LITTLE_IS_ENOUGH_DEVIATIONS * deviations).astype(np.int32)
    return inputs.replace_values(inputs.values - np.repeat(shifts, lengths))


def reverse_inner_product(inputs: ShardInputs) -> ShardResult:
    """Return a small vector opposite to the gradient ("Fall of Empires", 2019)."""
    return inputs.replace_values(np.rint(INNER_PRODUCT_FACTOR * inputs.values))


def fabricate_weight_decay(inputs: ShardInputs) -> ShardResult:
    """Return the gradient of an L2 penalty, with an honest norm. It needs no forward pass."""
    job, weights = inputs.job, inputs.weights
    energies = np.add.reduceat(weights * weights, job.layout.weight_offsets[:-1])
    target_rms = GROUP_RMS_PER_PRIME * job.spec.code.prime / job.spec.shards_per_group
    scales = (np.sqrt(energies / job.layout.lengths) / target_rms + 1e-20).astype(np.float32)
    scales = np.append(scales, np.ones(job.numerics.axes.line_count, np.float32))
    quantized = job.numerics.quantize(weights, inputs.version, inputs.shard, scales)
    return ShardResult(quantized, float("nan"))


FORGERS: dict[GradientBehavior | str, Callable[[ShardInputs], ShardResult]] = {
    "off_by_one": add_one_unit,
    "flip_bit": flip_bit,
    "sign_flip": lambda inputs: inputs.replace_values(-inputs.values),
    "zero": lambda inputs: inputs.replace_values(np.zeros_like(inputs.values)),
    "stale_gradient": compute_stale_gradient,
    "half_batch": compute_half_batch,
    "non_finite": create_non_finite,
    "little_is_enough": shift_within_deviation,
    "inner_product": reverse_inner_product,
    "weight_decay": fabricate_weight_decay,
}

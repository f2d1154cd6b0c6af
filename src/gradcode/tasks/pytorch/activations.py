"""Measures the memory that a sample's forward pass keeps for the backward pass."""

from contextlib import suppress

import torch

from gradcode.schema.task import FloatArray
from gradcode.tasks.pytorch.batches import BatchSource
from gradcode.tasks.pytorch.numerics import OperatorPolicy
from gradcode.tasks.pytorch.passes import Batch, PassRunner
from gradcode.tasks.pytorch.trial import OTHER_BATCH_SIZE, TRIAL_BATCH_SIZE


def measure_sample_bytes(
    runner: PassRunner, source: BatchSource, weights: FloatArray, policy: OperatorPolicy
) -> int:
    """Return how much the saved tensors grow for each sample, which omits those of parameters."""

    def measure_batch(sample_count: int) -> int:
        sizes = {}

        def record_tensor(tensor: torch.Tensor) -> torch.Tensor:
            if tensor.layout is torch.strided:
                storage = tensor.untyped_storage()
                sizes[storage.data_ptr()] = storage.nbytes()
            return tensor.detach()  # An output would reference its own graph.

        batch = Batch(source.draw_batch(sample_count, 0, policy), sample_count, 0)
        with (
            runner.load_state(weights, 0),
            torch.autograd.graph.saved_tensors_hooks(record_tensor, lambda tensor: tensor),
            runner.run_forward(batch, policy),
        ):
            for tensor in runner.model.list_parameters().values():
                sizes.pop(tensor.untyped_storage().data_ptr(), None)
            return sum(sizes.values())

    # torch.func refuses such hooks. The figure only serves estimates.
    with suppress(Exception):
        small, large = map(measure_batch, (TRIAL_BATCH_SIZE, OTHER_BATCH_SIZE))
        growth = max(large - small, 0) // (OTHER_BATCH_SIZE - TRIAL_BATCH_SIZE)
        # The growth includes more padding for the samples of the smaller batch.
        return min(growth, large // OTHER_BATCH_SIZE)
    return 0

"""Draws and collates the batches of a user's dataset, and passes a batch to the model."""

import inspect
from collections.abc import Callable, Iterator, Mapping
from copy import deepcopy
from functools import cache
from numbers import Real
from types import NoneType
from typing import Any

import numpy as np
import torch
from torch.utils import data
from torch.utils._pytree import tree_leaves, tree_map_only
from torch.utils.data._utils.collate import collate, default_collate_fn_map

from gradcode.common.hashing import derive_seed
from gradcode.errors import InputError
from gradcode.schema.gradient_metadata import MIN_DIVISOR_MAGNITUDE
from gradcode.schema.job import JobSpec
from gradcode.tasks.pytorch.interface import StepLoss, Training, WindowDataset
from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_reproducibly, seed_generators
from gradcode.tasks.pytorch.read_timeout import read_samples

VALIDATION_BATCH_SIZE = 256
WHOLE_BATCH = slice(None)
MAX_DECLARED_COUNT = 1e15  # Its product with a gradient must stay a finite float32.

# Collates part of some samples, given the seed of the collate function.
PartCollator = Callable[[slice, int], Any]


def collate_by_default(samples: list[Any]) -> Any:
    """Like default_collate, but a field that is None in every sample stays None."""

    def collate_none(values: list[Any], **_: Any) -> None:
        if any(value is not None for value in values):
            raise TypeError("a field is None in only some samples")

    try:
        return collate(samples, collate_fn_map={**default_collate_fn_map, NoneType: collate_none})
    except (RuntimeError, TypeError) as error:
        raise InputError(
            f"the samples cannot be stacked ({error}); pass a collate_fn, such as one that pads"
        ) from error


def list_tensors(tree: Any) -> list[torch.Tensor]:
    leaves = tree_leaves(dict(tree) if hasattr(tree, "keys") else tree)
    return [leaf for leaf in leaves if isinstance(leaf, torch.Tensor)]


def copy_batch(batch: Any) -> Any:
    """Like deepcopy, which refuses a tensor that has a graph."""
    tensors = [item for item in list_tensors(batch) if not item.is_leaf]
    return deepcopy(batch, {id(item): item.detach().clone() for item in tensors})


def unwrap_loader(dataset: Any) -> Any:
    return dataset.dataset if isinstance(dataset, data.DataLoader) else dataset


class BatchSource:
    """A dataset with its collate function and sampling weights, which a DataLoader may supply."""

    def __init__(self, dataset: Any, collate_fn: Callable[..., Any] | None, field: str) -> None:
        self.dataset, self.collate_fn, self._field = dataset, collate_fn, field
        self.batch_size = VALIDATION_BATCH_SIZE
        self.cumulative_weights: np.ndarray | None = None
        if isinstance(dataset, WindowDataset) and field == "dataset":
            if collate_fn is not None:
                raise InputError("collate_fn does not apply to history.create_windows")
            return
        self._check_dataset(unwrap_loader(dataset))
        if isinstance(dataset, data.DataLoader):
            self._adopt_loader(dataset)

    def _check_dataset(self, dataset: Any) -> None:
        is_map_style = hasattr(dataset, "__len__") and hasattr(dataset, "__getitem__")
        if not is_map_style:
            kind = type(dataset).__name__
            raise InputError(f"the {self._field} is a {kind}, not a map-style dataset")
        if not len(dataset):
            raise InputError(f"the {self._field} is empty")

    def _adopt_loader(self, loader: data.DataLoader) -> None:
        self.dataset, sampler = loader.dataset, loader.sampler
        subject = f"the DataLoader of the {self._field}"
        if type(loader).__iter__ is not data.DataLoader.__iter__:
            raise InputError(
                f"{subject} is not iterated, so {type(loader).__name__}.__iter__ would have no "
                "effect; move its code to a collate_fn"
            )
        if loader.batch_size is None:
            raise InputError(f"{subject} has a batch_sampler or batch_size=None; pass a batch_size")
        self.batch_size = loader.batch_size
        if loader.collate_fn is not data.default_collate:
            if self._field == "dataset" and self.collate_fn not in (None, loader.collate_fn):
                raise InputError(f"{subject} and Training have different values of collate_fn")
            self.collate_fn = loader.collate_fn
        if isinstance(self.dataset, data.IterableDataset):  # It has no sampler.
            return
        if type(sampler) is data.WeightedRandomSampler and self._field == "dataset":
            weights = sampler.weights.numpy()
            if not sampler.replacement:
                raise InputError(f"{subject} has a WeightedRandomSampler with replacement=False")
            if len(weights) > len(self.dataset) or weights.min() < 0 or not weights.sum() > 0:
                raise InputError(f"{subject} needs one non-negative weight for each sample")
            self.cumulative_weights = np.cumsum(weights)
            return
        indices: Any = sampler
        if type(sampler) is data.SubsetRandomSampler:
            indices = sampler.indices
        elif type(sampler) is data.RandomSampler or type(sampler) is data.SequentialSampler:
            indices = range(len(sampler.data_source))
        elif not isinstance(sampler, list | tuple | range | np.ndarray):
            raise InputError(f"{subject} has the unsupported sampler {type(sampler).__name__}")
        if not isinstance(indices, range) or indices != range(len(self.dataset)):
            self.dataset = data.Subset(self.dataset, [int(index) for index in indices])
            self._check_dataset(self.dataset)

    def count_samples(self) -> int | None:
        """Return None unless read_batch can read every sample."""
        return None if isinstance(self.dataset, WindowDataset) else len(self.dataset)

    def describe_files(self) -> dict[str, str]:
        """Return what identifies the samples without a read of them."""
        return {}

    def read_shard(
        self, spec: JobSpec, version: int, shard: int, policy: OperatorPolicy, call_job_code: Any
    ) -> Any:
        """Return a batch of the job. call_job_code(function, *arguments) selects the thread."""
        seed = derive_seed("batch", spec.config.seed, version, shard)
        return call_job_code(self.draw_batch, spec.get_sample_count(shard), seed, policy)

    def read_batch(self, indices: list[int], seed: int, policy: OperatorPolicy) -> Any:
        dataset, collate_fn = self.dataset, self.collate_fn or collate_by_default
        is_controlled = policy.rules.controls_dataset_code
        with compute_reproducibly(seed, policy) if is_controlled else seed_generators(seed):
            if type(dataset) is data.TensorDataset and self.collate_fn is None:
                return dataset[torch.tensor(indices)]
            return collate_fn(self._read_samples(indices))

    def _read_samples(self, indices: list[int]) -> Any:
        if getattr(self.dataset, "__getitems__", None):
            return read_samples(self.dataset.__getitems__, [indices])[0]
        return read_samples(self.dataset.__getitem__, indices)

    def draw_indices(self, sample_count: int, seed: int) -> list[int]:
        bits = np.random.PCG64(seed).random_raw(sample_count)
        if (weights := self.cumulative_weights) is None:
            return (bits % np.uint64(len(self.dataset))).tolist()
        return weights.searchsorted((bits >> 12) * 2.0**-52 * weights[-1], side="right").tolist()

    def draw_batch(
        self,
        sample_count: int,
        seed: int,
        policy: OperatorPolicy,
        part: slice = WHOLE_BATCH,
        augmentation_seed: int | None = None,
    ) -> Any:
        """Return part of a batch drawn with replacement from all samples, a function of seed."""
        if isinstance(dataset := self.dataset, WindowDataset):
            series = range(dataset.reader.dataset.manifest.series_count)
            windows = dataset.reader.sample_windows(series, sample_count, seed)
            tensors = dataset.build_tensors(dataset.build_batch(windows))
            return [tensor[part] for tensor in tensors]
        indices = self.draw_indices(sample_count, seed)[part]
        return self.read_batch(indices, augmentation_seed or seed, policy)

    def _create_collator(self, samples: list[Any], policy: OperatorPolicy) -> PartCollator:
        def collate_part(part: slice, collate_seed: int) -> Any:
            with compute_reproducibly(collate_seed, policy):
                return (self.collate_fn or collate_by_default)(
                    tree_map_only(torch.Tensor, torch.clone, samples[part])
                )

        return collate_part

    def open_samples(self, indices: list[int], seed: int, policy: OperatorPolicy) -> PartCollator:
        """Read the samples once, so that each has the same augmentation in every part."""
        if type(self.dataset) is not data.TensorDataset or self.collate_fn is not None:
            with compute_reproducibly(seed, policy):
                samples = self._read_samples(indices)
            # __getitems__ may return a whole batch.
            if isinstance(samples, list) and len(samples) == len(indices):
                return self._create_collator(samples, policy)
        return lambda part, collate_seed: self.read_batch(indices[part], collate_seed, policy)

    def draw_samples(self, sample_count: int, seed: int, policy: OperatorPolicy) -> PartCollator:
        if isinstance(self.dataset, WindowDataset):
            return lambda part, _: self.draw_batch(sample_count, seed, policy, part)
        return self.open_samples(self.draw_indices(sample_count, seed), seed, policy)

    def open_shard(
        self,
        spec: JobSpec,
        version: int,
        shard: int,
        extra_count: int,
        policy: OperatorPolicy,
        call_job_code: Any,
    ) -> PartCollator:
        """Return the samples of read_shard, followed by extra_count others."""
        seed = derive_seed("batch", spec.config.seed, version, shard)
        sample_count = spec.get_sample_count(shard) + extra_count
        return call_job_code(self.draw_samples, sample_count, seed, policy)

    def iterate_batches(self, policy: OperatorPolicy) -> Iterator[tuple[Any, int]]:
        """Yield every sample once, as batches with their sample counts."""
        for start in range(0, len(self.dataset), self.batch_size):
            indices = list(range(start, min(start + self.batch_size, len(self.dataset))))
            yield self.read_batch(indices, start, policy), len(indices)


@cache
def _list_keywords(forward: Callable[..., Any]) -> list[str] | None:
    """Return the parameters of forward, or None if it takes any keyword."""
    parameters = inspect.signature(forward).parameters.values()
    if any(item.kind is item.VAR_KEYWORD for item in parameters):
        return None
    return [item.name for item in parameters]


def run_model(training: Training, batch: Any) -> tuple[Any, Any]:
    """Return the model's outputs, and the second argument of the loss."""
    if isinstance(training.loss, StepLoss):
        return training.loss(batch), None
    model, has_loss = training.model, training.loss is not None
    if isinstance(batch, tuple | list) and (len(batch) > 1 or not has_loss):
        return (model(*batch[:-1]), batch[-1]) if has_loss else (model(*batch), None)
    if has_loss and isinstance(batch, tuple | list | torch.Tensor):
        raise InputError("a sample must be a tuple (*inputs, targets) or a dictionary")
    if not isinstance(batch, Mapping):
        return model(batch), batch
    keywords = _list_keywords(getattr(model.forward, "__func__", model.forward))
    inputs = {key: value for key, value in batch.items() if keywords is None or key in keywords}
    outputs = model(**inputs) if inputs else model(batch)
    if not str(getattr(training.loss, "__module__", "")).startswith("torch."):
        return outputs, batch
    if len(other_keys := [key for key in batch if key not in inputs]) != 1:
        raise InputError(
            f"a loss of torch.nn takes the one key that forward does not, but those are "
            f"{other_keys}; pass a function loss(outputs, batch)"
        )
    return outputs, batch[other_keys[0]]


def compute_loss(training: Training, batch: Any) -> tuple[Any, torch.Tensor]:
    """Return the model's outputs and the mean loss."""
    outputs, targets = run_model(training, batch)
    return outputs, apply_loss(training, outputs, targets)


def read_declared_count(training: Training, outputs: Any, batch: Any) -> float | None:
    """Return the result of training.count_targets, or raise InputError if it is no count."""
    if training.count_targets is None:
        return None
    with torch.no_grad():
        count = training.count_targets(outputs, batch)
    kind = type(count).__name__
    if isinstance(count, torch.Tensor | np.ndarray):
        kind = f"{kind} of {count.dtype} with shape {list(count.shape)}"
        count = count.item() if set(count.shape) <= {1} else None
    if isinstance(count, bool) or not isinstance(count, Real):
        raise InputError(f"count_targets returned a {kind}, not one integer or float")
    if not 0 <= (value := float(count)) <= MAX_DECLARED_COUNT:
        raise InputError(
            f"count_targets returned {value}, not a number from 0 to {MAX_DECLARED_COUNT:g}"
        )
    return value if value >= MIN_DIVISOR_MAGNITUDE else 0.0


def apply_loss(training: Training, outputs: Any, targets: Any) -> torch.Tensor:
    loss: Any
    if training.loss is not None and not isinstance(training.loss, StepLoss):
        loss = training.loss(outputs, targets)
    elif isinstance(outputs, Mapping):
        loss = outputs.get("loss")
    else:
        loss = outputs[0] if isinstance(outputs, tuple) else getattr(outputs, "loss", outputs)
    if not isinstance(loss, torch.Tensor) or loss.numel() != 1:
        subject = "with loss=None, the model" if training.loss is None else "the loss"
        raise InputError(f"{subject} must return the mean loss of the batch as a scalar tensor")
    return loss.reshape(())

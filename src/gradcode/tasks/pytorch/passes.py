"""Forward and backward passes that are pure functions of the flat weights and a batch.

From revision 4 the flat weights end with the state that a forward pass changes, so the cluster
verifies and saves it like any gradient (journal/design/pytorch-state.md).
"""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from copy import deepcopy
from math import isnan
from typing import Any

import numpy as np
import torch
from msgspec import Struct
from torch.nn.modules.batchnorm import _NormBase

from gradcode.common.hashing import compute_parallel_digest
from gradcode.errors import InputError
from gradcode.schema.gradient_metadata import GradientMetadata
from gradcode.schema.job import Region
from gradcode.schema.task import FloatArray
from gradcode.tasks.pytorch.batches import compute_loss, list_tensors, read_declared_count
from gradcode.tasks.pytorch.divisor import MAX_EMPTY_COUNT, DivisorFunction, get_declared_divisor
from gradcode.tasks.pytorch.manifest import Counter, ModelLayout
from gradcode.tasks.pytorch.model import FlatModel, Tensors, list_matrix_shapes, split_vector
from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_reproducibly, seed_generators

# The weight of a module that is not in its initial mode. A first step's noise can exceed 1.
CHANGED_MODE_VALUE = 2.0**16


class Batch(Struct, frozen=True):
    values: Any  # The result of the collate function.
    sample_count: int
    seed: int  # Of dropout and of other random operators.
    step_count: int = 0  # The version of the weights.
    shard: int = 0


def compute_counter_value(
    counter: Counter, initial_value: torch.Tensor, step_count: int
) -> torch.Tensor:
    change = counter.first_increment + counter.increment * (step_count - 1) if step_count else 0
    return (initial_value.double() + change).to(initial_value.dtype)


def list_state(model: FlatModel) -> Tensors:
    """Return the frozen parameters and the persistent buffers, unless they are tied."""
    persistent_ids = {
        id(buffer)
        for module in model.list_modules().values()
        for name, buffer in module._buffers.items()
        if name not in module._non_persistent_buffers_set
    }
    buffers = {
        name: item for name, item in model.list_buffers().items() if id(item) in persistent_ids
    }
    state = model.list_frozen_parameters() | buffers
    return {name: tensor for name, tensor in state.items() if name not in model.tied_names}


def list_running_statistics(model: FlatModel) -> dict[int, tuple[_NormBase, str]]:
    """Return the layer and the attribute of each buffer of a normalization layer, by its id."""
    return {
        id(buffer): (module, name)
        for module in model.list_modules().values()
        if isinstance(module, _NormBase)
        for name in ("running_mean", "running_var", "num_batches_tracked")
        if (buffer := module._buffers.get(name)) is not None
    }


def compute_state_digest(tensor: torch.Tensor) -> tuple[torch.Size, str]:
    flat = tensor.detach().to_dense().resolve_conj().resolve_neg().reshape(-1)
    # A new stride, since view refuses that of an expanded tensor with one element.
    flat = flat.contiguous().as_strided(flat.shape, (1,))
    return tensor.shape, compute_parallel_digest(flat.view(torch.uint8).numpy().data)


class PassRunner:
    """Until revision 3: every pass starts from self.buffers, and its changes are discarded."""

    def __init__(self, model: FlatModel, read_tensors: Callable[[], Tensors]) -> None:
        """read_tensors returns the initial frozen parameters and buffers."""
        self.model, tensors = model, read_tensors()
        model.load_frozen_parameters(tensors)
        self.buffers = {name: tensors[name] for name in model.list_buffers() if name in tensors}

    @contextmanager
    def load_state(self, weights: FloatArray, step_count: int | None = None) -> Iterator[None]:
        """Lock and load the model for one pass: in training mode if step_count is given."""
        with seed_generators(0):
            self.model.load_weights(weights, is_training=step_count is not None)
            self.model.load_buffers(self.buffers)
            yield

    def _write_state_change(
        self, weights: FloatArray, step_count: int, shard_count: int, gradient: FloatArray
    ) -> None:
        pass

    @contextmanager
    def run_forward(self, batch: Batch, policy: OperatorPolicy) -> Iterator[torch.Tensor]:
        """Yield the training loss, with policy in effect. Call this inside load_state."""
        values = deepcopy(batch.values)  # A model may modify its inputs in place.
        training = self.model.training
        count_values = None if training.count_targets is None else deepcopy(batch.values)
        with compute_reproducibly(batch.seed, policy), torch.enable_grad():
            policy.pass_context.sample_count = batch.sample_count
            policy.pass_context.tensors = [*self.model.parameters.values(), *list_tensors(values)]
            outputs, loss = compute_loss(training, values)
            count = read_declared_count(training, outputs, count_values)
            policy.pass_context.declared_count = count
            del outputs, count_values  # The backward pass may not need them.
            yield loss

    def compute_gradient(
        self,
        weights: FloatArray,
        batch: Batch,
        batch_size: int,
        shard_count: int,
        gradient: FloatArray,
        policy: OperatorPolicy,
        prepare_divisor: DivisorFunction = get_declared_divisor,
    ) -> tuple[float, GradientMetadata]:
        """Overwrite gradient and return the loss, both times the batch's divisor / batch_size."""
        with self.load_state(weights, batch.step_count):
            with self.run_forward(batch, policy) as loss:
                divisor = prepare_divisor(loss, policy.pass_context)
                weight = divisor.gradient_weight / batch_size
                used_tensors = self.model.write_gradient(loss, weight, gradient)
                weight = divisor.loss_weight / batch_size
                weighted_loss = (loss.detach() * weight).item() if weight else 0.0
                if divisor.has_penalty and abs(divisor.divisor) <= MAX_EMPTY_COUNT:
                    weighted_loss = 0.0 if isnan(weighted_loss) else weighted_loss  # Of 0 / 0.
            self._write_state_change(weights, batch.step_count, shard_count, gradient)
        return weighted_loss, GradientMetadata(divisor.divisor, divisor.min_divisor, used_tensors)

    @contextmanager
    def load_for_evaluation(self, weights: FloatArray, policy: OperatorPolicy) -> Iterator[None]:
        with (
            self.load_state(weights),
            self.model.apply_evaluation_mode(),
            compute_reproducibly(0, policy),
            torch.no_grad(),
        ):
            yield

    def compute_validation_loss(
        self, weights: FloatArray, values: Any, policy: OperatorPolicy
    ) -> float:
        with self.load_for_evaluation(weights, policy):
            return compute_loss(self.model.training, values)[1].item()


class StatefulPassRunner(PassRunner):
    """Carries the averages and the counters of layout. A change to other state is an error."""

    def __init__(
        self, model: FlatModel, read_tensors: Callable[[], Tensors], layout: ModelLayout
    ) -> None:
        self.model, self._read_tensors, self._layout = model, read_tensors, layout
        parameter_count = sum(parameter.numel() for parameter in model.parameters.values())
        self._offset = parameter_count * (2 if layout.weight_average_decay else 1)
        self._weight_average = slice(parameter_count, self._offset)
        tensors = read_tensors()
        for name, tensor in (model.list_frozen_parameters() | model.list_buffers()).items():
            if name in model.tied_names:
                tensor.detach().copy_(tensors[name])
            elif name in tensors:
                tensor.data = tensors[name].clone()
        state, statistics = list_state(model), list_running_statistics(model)
        slots: dict[int, tuple[Mapping[str, torch.Tensor | None], str]] = {}
        for module in model.list_modules().values():
            for table in (module._parameters, module._buffers):
                for key, item in table.items():
                    slots.setdefault(id(item), (table, key))
        self._slots = {name: slots[id(tensor)] for name, tensor in state.items()}
        self._initial_counters = {name: tensors[name].clone() for name in layout.counters}
        self._initial_averages = {name: tensors[name].clone() for name in layout.initialized}
        self._requires_grad = [
            (name, parameter, layout.initial_requires_grad.get(name, name in model.parameters))
            for name, parameter in model.list_parameters().items()
        ]
        self._restore_requires_grad()
        self._statistics = {
            name: statistics[id(tensor)][1]
            for name, tensor in state.items()
            if id(tensor) in statistics
        }
        self._constant_digests = {
            name: compute_state_digest(tensor)
            for name, tensor in state.items()
            if name not in layout.averages and name not in layout.counters
        }
        self._average_shapes = {name: state[name].shape for name in layout.averages}
        start = self._offset + sum(shape.numel() for shape in self._average_shapes.values())
        self._modes = slice(start, start + layout.carries_modes * len(model.list_mode_changes()))

    def _list_state(self) -> Tensors:
        """Like list_state, whose walks over the modules would take a seventh of a small pass."""
        tensors = ((name, table.get(key)) for name, (table, key) in self._slots.items())
        return {name: tensor for name, tensor in tensors if tensor is not None}

    def _list_averages(self, state: Tensors) -> Tensors:
        return {name: state[name] for name in self._layout.averages}

    def list_state_regions(self) -> tuple[Region, ...]:
        averages = list(self._list_averages(self._list_state()).items())
        index = len(averages) - self._layout.sporadic_count
        size = self._weight_average.stop - self._weight_average.start
        shapes = list_matrix_shapes(self.model.parameters)
        regions = [Region("weight average", size, shapes=shapes, kind="state")]
        for name, items in [("state", averages[:index]), ("sporadic state", averages[index:])]:
            size = sum(tensor.numel() for _, tensor in items)
            regions.append(Region(name, size, shapes=list_matrix_shapes(dict(items)), kind="state"))
        regions.append(Region("module modes", self._modes.stop - self._modes.start, kind="state"))
        regions.append(Region("step count", int(bool(self._layout.counters)), kind="state"))
        return tuple(region for region in regions if region.size)

    def create_weights(self, parameters: FloatArray, initialized_values: Tensors) -> FloatArray:
        """Return the initial flat weights. No pass may have run."""
        copies = [parameters] * (self._offset // len(parameters))
        averages = self._list_averages(self._list_state() | initialized_values).values()
        arrays = [tensor.detach().float().numpy().reshape(-1) for tensor in averages]
        zero_count = self._modes.stop - self._modes.start + bool(self._layout.counters)
        return np.concatenate([*copies, *arrays, np.zeros(zero_count, np.float32)])

    def _compute_average_change(self, weights: FloatArray) -> FloatArray:
        """Return what the moving average loses when it includes the parameters of weights."""
        difference = weights[self._weight_average] - weights[: self._weight_average.start]
        return difference * np.float32(1 - (self._layout.weight_average_decay or 0))

    def _restore_requires_grad(self) -> list[str]:
        """Undo each change to the flag, and describe those that the trial did not see."""
        changes = []
        for name, parameter, flag in self._requires_grad:
            if parameter.requires_grad != flag:
                parameter.requires_grad_(flag)
                if name not in self._layout.initial_requires_grad:
                    changes.append(f"requires_grad of {name}")
        return changes

    def _restore_constants(self) -> list[str]:
        """Undo each change to a tensor that is not carried, and return the names."""
        state = self._list_state()
        names = [
            name
            for name, digest in self._constant_digests.items()
            if name not in state or compute_state_digest(state[name]) != digest
        ]
        tensors = self._read_tensors() if names else {}
        for name in state.keys() & names:
            state[name].data = tensors[name].clone()
        return names

    @contextmanager
    def load_state(self, weights: FloatArray, step_count: int | None = None) -> Iterator[None]:
        is_training = step_count is not None
        with seed_generators(0):
            if self._layout.weight_average_decay and not is_training:
                average = weights[self._weight_average] - self._compute_average_change(weights)
                self.model.load_weights(average, is_training)
            else:
                self.model.load_weights(weights, is_training)
            if is_training and self._layout.carries_modes:
                self.model.load_mode_changes(weights[self._modes] > CHANGED_MODE_VALUE / 2)
            state, offset = self._list_state(), self._offset
            for name, shape in self._average_shapes.items():
                values = torch.tensor(weights[offset : offset + shape.numel()]).reshape(shape)
                if self._statistics.get(name) == "running_var":
                    values.clamp_(min=0)  # Quantization noise can exceed a tiny variance.
                if name in self._layout.masks:
                    values.round_().add_(0)  # The sum has no negative zero.
                state[name].data, offset = values.to(state[name].dtype), offset + shape.numel()
            for name, initial_value in self._initial_averages.items() if step_count == 0 else ():
                state[name].data = initial_value.clone()
            for name, counter in self._layout.counters.items():
                count = round(float(weights[-1])) if step_count is None else step_count
                state[name].data = compute_counter_value(
                    counter, self._initial_counters[name], count
                )
            try:
                yield
            finally:
                self.model.reset_metrics()
                changed_names = self._restore_constants() + self._restore_requires_grad()
            # Once the lock is released, another thread may load other weights.
            parameter_name = is_training and self.model.find_modified_parameter(weights)
        if changed_names and is_training:
            raise InputError(
                f"the forward pass changed {', '.join(changed_names)}, which no trial batch before "
                "the job did, so it is not carried between steps; write to it in every pass"
            )
        if parameter_name:
            raise InputError(
                f"the forward pass changed {parameter_name}, which no trial batch before the job "
                "did; only the optimizer may modify a trained parameter"
            )

    def _write_state_change(
        self, weights: FloatArray, step_count: int, shard_count: int, gradient: FloatArray
    ) -> None:
        state = self._list_state()
        for name, counter in self._layout.counters.items():
            expected = compute_counter_value(counter, self._initial_counters[name], step_count + 1)
            # A normalization layer in a branch may miss a batch; its count stays that of the steps.
            if name not in self._statistics and not torch.equal(state[name], expected):
                raise InputError(describe_irregular_counter(name))
        for name, shape in self._average_shapes.items():
            if state[name].shape != shape:
                raise InputError(f"the forward pass changes the shape of {name}")
        for name in self._layout.masks:
            if not torch.equal(state[name], state[name].round()):
                raise InputError(f"{name} has a fraction, but held only integers in the trial")
        if self._layout.weight_average_decay:
            change = self._compute_average_change(weights)
            gradient[self._weight_average] = change / np.float32(shard_count)
        old_values, changes = weights[self._offset :], gradient[self._offset :]
        for tensor, view in split_vector(self._list_averages(state), changes):
            view[...] = tensor.detach().float().numpy()
        if self._layout.carries_modes:
            gradient[self._modes] = np.multiply(self.model.list_mode_changes(), CHANGED_MODE_VALUE)
        if self._layout.counters:
            changes[-1] = step_count + 1
        changes[...] = (old_values - changes) / np.float32(shard_count)
        pairs = split_vector(self._list_averages(state), changes)
        for name, (_, view) in zip(self._layout.averages, pairs, strict=True):
            if step_count == 0 and name in self._initial_averages:
                view.fill(0)


def describe_irregular_counter(name: str) -> str:
    return (
        f"the forward pass changes {name} by integers that depend on the batch or on the step, so "
        "the shards' results cannot be combined; only averages and counters of steps are carried"
    )

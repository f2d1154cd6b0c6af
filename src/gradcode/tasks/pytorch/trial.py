"""Trial passes before a job: which state to carry between steps."""

from contextlib import suppress
from copy import deepcopy
from itertools import pairwise
from math import ceil
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from gradcode.errors import InputError
from gradcode.tasks.pytorch.batches import WHOLE_BATCH, BatchSource, compute_loss
from gradcode.tasks.pytorch.inspection import read_values
from gradcode.tasks.pytorch.manifest import Counter, ModelLayout
from gradcode.tasks.pytorch.model import FlatModel, Tensors
from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_reproducibly, seed_generators
from gradcode.tasks.pytorch.passes import (
    compute_counter_value,
    compute_state_digest,
    describe_irregular_counter,
    list_running_statistics,
    list_state,
)
from gradcode.tasks.pytorch.reporting_state import read_list_lengths

TRIAL_BATCH_SIZE = 16
OTHER_BATCH_SIZE = 24
INITIALIZATION_BATCH_SIZE = 256
# A multiple of the usual periods. Counters jump here to reveal what only later steps change.
LATE_STEP_COUNT = 2**7 * 3 * 5**4
# From the first, a float32 is so often near an integer that only equal, exact increments count.
MAX_COUNTED_FLOAT, MAX_EXACT_FLOAT = 2**16, 2**23
AVERAGE_TRIAL_COUNT = 6
FLAG_TRIAL_COUNT = 4  # One more than the consecutive passes that detect a change of requires_grad.
DISTANT_VALUE = 2.0**60  # Beyond any value of a batch. Its square is still a finite float32.
MAX_AVERAGE_ERROR = (
    0.22  # Of a pass's change: 0.1 for a variance, up to 0.5 for a sum or a maximum.
)


class _WriteRecorder(TorchDispatchMode):
    """Records the storages that operators write to, also through Tensor.data."""

    def __init__(self) -> None:
        super().__init__()
        self.addresses: set[int] = set()

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        for index, argument in enumerate(func._schema.arguments):
            if argument.is_write:
                value = args[index] if index < len(args) else kwargs.get(argument.name)
                self.addresses.update(map(_get_address, tree_leaves(value)))
        return func(*args, **(kwargs or {}))


def _get_address(value: Any) -> int:
    is_dense = isinstance(value, torch.Tensor) and value.layout is torch.strided
    return value.untyped_storage().data_ptr() if is_dense else 0


def _list_graph_leaves(loss: torch.Tensor) -> dict[int, torch.Tensor]:
    """Return the tensors to which loss.backward() adds a gradient, by their id."""
    nodes, pending = set(), [loss.grad_fn]
    while pending:
        if (node := pending.pop()) is not None and node not in nodes:
            nodes.add(node)
            pending += [parent for parent, _ in node.next_functions]
    return {id(node.variable): node.variable for node in nodes if hasattr(node, "variable")}


class _StateTrial:
    """Runs consecutive passes, as plain PyTorch would, and records what they change."""

    def __init__(self, model: FlatModel, source: BatchSource, policy: OperatorPolicy) -> None:
        self._model, self._source, self._policy = model, source, policy
        self.changed_names: set[str] = set()
        self.unchanged_names: set[str] = set()  # In at least one pass.
        self.last_changed_names: set[str] = set()
        self._requires_grad = {name: p.requires_grad for name, p in model.list_parameters().items()}
        self.initial_requires_grad: dict[str, bool] = {}  # Of the parameters whose flag changed.
        self.has_changed_mode = False
        self.graph_leaves: list[dict[int, torch.Tensor]] = []

    def _list_tensors(self) -> Tensors:
        return self._model.parameters | list_state(self._model)

    def load_state(self, values: Tensors) -> None:
        state = list_state(self._model)
        for name, value in values.items():
            state[name].data = value.clone()

    def run_pass(self, sample_count: int, draw_seed: int = 0, part: slice = WHOLE_BATCH) -> Tensors:
        """Return copies of the state that any pass has changed so far."""
        seed = 1 + len(self.graph_leaves)
        batch = self._source.draw_batch(sample_count, draw_seed or seed, self._policy, part, seed)
        values = deepcopy(batch)
        # The aliases keep the storages, so that no new tensor gets one of their addresses.
        aliases = {name: tensor.detach() for name, tensor in self._list_tensors().items()}
        digests = {name: compute_state_digest(tensor) for name, tensor in aliases.items()}
        with compute_reproducibly(seed, self._policy), _WriteRecorder() as recorder:
            loss = compute_loss(self._model.training, values)[1]
            self.graph_leaves.append(_list_graph_leaves(loss))
            if loss.requires_grad or loss.item():  # A batch without targets may return a constant.
                loss.backward()
        for name, parameter in self._model.list_parameters().items():
            if (flag := self._requires_grad.get(name)) not in (None, parameter.requires_grad):
                self.initial_requires_grad[name] = parameter.requires_grad = bool(flag)
        self.has_changed_mode |= any(self._model.list_mode_changes())
        tensors, self.last_changed_names = self._list_tensors(), set()
        for name in sorted(tensors.keys() ^ aliases.keys()):
            raise InputError(f"the forward pass creates or removes {name}; do that in __init__")
        for name, tensor in tensors.items():
            if tensor.shape != aliases[name].shape:
                raise InputError(
                    f"the forward pass changes the shape of {name}, so it cannot be carried "
                    "between steps; register a cache with persistent=False"
                )
            address = _get_address(aliases[name])
            is_written = address in recorder.addresses or address != _get_address(tensor)
            if (address and is_written) or compute_state_digest(tensor) != digests[name]:
                self.changed_names.add(name)
                self.last_changed_names.add(name)
            else:
                self.unchanged_names.add(name)
        return self.copy_changed_state()

    def run_forward_pass(self, sample_count: int) -> Tensors:
        """Like run_pass, for a batch whose activations may not fit in memory."""
        values = deepcopy(self._source.draw_batch(sample_count, 1, self._policy))
        with compute_reproducibly(1, self._policy), torch.no_grad():
            compute_loss(self._model.training, values)
        return self.copy_changed_state()

    def record_flag_changes(self, state: Tensors, restores_flags: bool) -> list[set[str]]:
        """Return the names whose requires_grad differs from its initial value, after each pass."""
        parameters, flags, changes = self._model.list_parameters(), self._requires_grad, []
        self.load_state(state)
        for seed in range(1, FLAG_TRIAL_COUNT + 1):
            values = deepcopy(self._source.draw_batch(TRIAL_BATCH_SIZE, seed, self._policy))
            with compute_reproducibly(seed, self._policy):
                compute_loss(self._model.training, values)
            names = {name for name in flags if parameters[name].requires_grad != flags[name]}
            changes.append(names)
            for name in names if restores_flags or seed == FLAG_TRIAL_COUNT else ():
                parameters[name].requires_grad_(flags[name])
        return changes

    def copy_changed_state(self) -> Tensors:
        tensors = self._list_tensors()
        return {name: tensors[name].detach().clone() for name in self.changed_names}


def _fit_counter(name: str, values: list[torch.Tensor]) -> Counter | None:
    """Return the counter that takes the consecutive values, or None for an average."""
    history, is_float = torch.stack(values).double(), values[0].is_floating_point()
    if values[0].is_complex() or not history.isfinite().all():
        raise InputError(
            f"the forward pass changes {name}, whose values are not all finite real numbers, so "
            "the shards' results cannot be averaged"
        )
    changes = history.diff(dim=0)
    increments = changes.round()
    is_exact = torch.equal(history, history.round())
    is_regular = is_exact and len(changes.unique()) == 1
    if is_float and not (
        increments.any()
        and history.abs().max() < (MAX_EXACT_FLOAT if is_regular else MAX_COUNTED_FLOAT)
        and ((changes - increments).abs() <= 2**-22 * history[1:].abs()).all()
    ):
        return None
    first_increments, later_increments = increments[0].unique(), increments[1:].unique()
    if len(first_increments) != 1 or len(later_increments) != 1:
        raise InputError(describe_irregular_counter(name))
    return Counter(int(first_increments), int(later_increments)) if is_exact else None


def _is_mask(name: str, states: list[Tensors], is_trained: bool = False) -> bool:
    """Return whether the tensor has changed or is_trained, and is a pattern of -1, 0 and 1."""
    values = torch.stack([state[name] for state in states if name in state])
    has_changed = is_trained or not torch.equal(values[0], values[-1])
    return has_changed and torch.equal(values, values.sign()) and len(values[-1].unique()) > 1


def _check_graph_leaves(model: FlatModel, graph_leaves: list[dict[int, torch.Tensor]]) -> None:
    """Raise InputError if a tensor outside the modules gets a gradient in every pass."""
    leaf_ids = graph_leaves[0].keys() & graph_leaves[1].keys()
    for leaf_id in leaf_ids - set(map(id, model.list_parameters().values())):
        tensor = graph_leaves[0][leaf_id]
        paths = [path for path, value in read_values(model, []).items() if value is tensor]
        raise InputError(
            f"{paths[0] if paths else 'a tensor'} of shape {list(tensor.shape)} gets a gradient, "
            "but is not a registered parameter of the model or of the loss module; register it, "
            "or call requires_grad_(False)"
        )


def plan_layout(
    model: FlatModel,
    source: BatchSource,
    initial_state: Tensors,
    has_optimizer: bool,
    policy: OperatorPolicy,
) -> tuple[ModelLayout, Tensors]:
    """Classify the state that forward passes change, or raise InputError. Modifies model.

    Also return the values of layout.initialized.
    """
    trial = _StateTrial(model, source, policy)
    with seed_generators(0), torch.enable_grad():
        sizes = (TRIAL_BATCH_SIZE, OTHER_BATCH_SIZE, TRIAL_BATCH_SIZE)
        results, lengths = [], [read_list_lengths(model.list_modules())]
        for sample_count in sizes:
            results.append(trial.run_pass(sample_count))
            lengths.append(read_list_lengths(model.list_modules()))
        if not has_optimizer:  # An optimizer states what is trained.
            _check_graph_leaves(model, trial.graph_leaves)
        state, statistics = list_state(model), list_running_statistics(model)
        counters, own_counters = {}, {}
        for name, tensor in state.items():
            layer, attribute = statistics.get(id(tensor), (None, None))
            if layer is not None:
                if not (layer.training and layer.track_running_stats):
                    continue
                trial.changed_names.add(name)  # Even in a branch that the trial did not take.
                if attribute == "num_batches_tracked":
                    increment = ceil(int(tensor - initial_state[name]) / len(sizes))
                    increment = max(increment, int(layer.momentum is None))  # It weighs a batch.
                    counters[name] = Counter(increment, increment)
            elif name in trial.changed_names and tensor.numel():
                initial_value = initial_state[name]
                values = [initial_value, *(item.get(name, initial_value) for item in results)]
                if name in trial.unchanged_names and _is_mask(name, [initial_state, *results]):
                    continue  # A periodic update falls in the first passes.
                if counter := _fit_counter(name, values):
                    own_counters[name] = counter
        own_names = {name for name, tensor in state.items() if id(tensor) not in statistics}
        if names := (results[-1].keys() & own_names) - own_counters.keys():
            first_state = initial_state | results[0]
            changed_state = {name: first_state[name] for name in results[-1].keys() & state}
            _check_rules(trial, changed_state, names)
        elapsed_counts = {  # The steps that the counters of a warm start already hold.
            int(initial_state[name].flatten()[0]) // counter.increment
            for name, counter in own_counters.items()
            if counter.increment
        }
        offsets = {0, *(-count % LATE_STEP_COUNT for count in elapsed_counts)}
        late_steps = [LATE_STEP_COUNT + offset for offset in sorted(offsets) if elapsed_counts]
        for late_step in late_steps:
            _run_late_passes(trial, initial_state, own_counters, own_names, late_step)
        results.append(trial.copy_changed_state())
    counters |= own_counters
    for name in sorted(trial.changed_names & model.parameters.keys()):
        raise InputError(
            f"the forward pass modifies the trained parameter {name}, which only the optimizer "
            "may do; compute the modified value as a new tensor"
        )
    averages = [name for name in state if name in trial.changed_names and name not in counters]
    for name in averages:
        if state[name].numel() and not state[name].is_floating_point():
            raise InputError(describe_irregular_counter(name))
    averages.sort(key=trial.unchanged_names.__contains__)
    sporadic_count = len(trial.unchanged_names.intersection(averages))
    trained_names = set(trial.unchanged_names if max(elapsed_counts, default=0) > 1 else ())
    with seed_generators(0), torch.enable_grad():
        for step in [1, *late_steps] if trial.initial_requires_grad else ():
            _check_flag_changes(trial, initial_state, own_counters, step)
        initialized = _compute_initialized_values(
            trial, initial_state, results, set(averages), own_names
        )
    for name in trial.initial_requires_grad:
        model.list_parameters()[name].requires_grad_(True)  # So that plan_regions includes it.
    layout = ModelLayout(
        model.list_shapes(),
        tuple(averages),
        counters,
        sporadic_count,
        tuple(initialized),
        tuple(
            name
            for name in averages
            if _is_mask(name, [initial_state, *results], name in trained_names)
        ),
        trial.initial_requires_grad,
        # With state of its own, a model can change a mode in any step.
        carries_modes=bool(trial.changed_names & own_names) or trial.has_changed_mode,
        logging_lists=tuple(
            key
            for key in lengths[0]
            if all(old.get(key, 0) < new.get(key, 0) for old, new in pairwise(lengths))
        ),
    )
    return layout, initialized


def _compute_initialized_values(
    trial: _StateTrial,
    initial_state: Tensors,
    results: list[Tensors],
    averages: set[str],
    own_names: set[str],
) -> Tensors:
    """Return the first pass's result for each average that a step could not reproduce.

    It is written only once, or by another rule, or ends far below the noise of its change.
    """
    state = {name: initial_state[name] for name in trial.changed_names}
    first = {name: value for name, value in results[0].items() if name in averages}
    names = {
        name
        for name, value in first.items()
        if not torch.equal(value, state[name])
        and (torch.equal(value, results[2][name]) or (4 * value.abs() < state[name].abs()).any())
    }
    names |= _find_irregular_rules(trial, state, (first.keys() & own_names) - names)
    if not names:
        return {}
    trial.load_state(state)
    try:
        values = trial.run_forward_pass(INITIALIZATION_BATCH_SIZE)
    except RuntimeError:  # The forward pass itself differentiates, as for a gradient penalty.
        trial.load_state(state)
        values = trial.run_pass(INITIALIZATION_BATCH_SIZE)
    return {name: values[name] for name in sorted(names)}


def _check_flag_changes(
    trial: _StateTrial, initial_state: Tensors, counters: dict[str, Counter], first_step: int
) -> None:
    """Raise InputError if a pass would inherit a changed requires_grad from an earlier one."""
    state = {name: initial_state[name] for name in trial.changed_names}
    for name, counter in counters.items():
        state[name] = compute_counter_value(counter, initial_state[name], first_step - 1)
    actual = trial.record_flag_changes(state, restores_flags=True)
    expected = trial.record_flag_changes(state, restores_flags=False)
    for actual_names, expected_names in zip(actual, expected, strict=True):
        for name in sorted(actual_names ^ expected_names):
            raise InputError(
                f"the forward pass sets requires_grad of {name} in only some steps, and the flag "
                "is not carried between steps; set it in every pass to which it applies"
            )


def _check_rules(trial: _StateTrial, state: Tensors, names: set[str]) -> None:
    _check_extrema(trial, state, names)
    for name in sorted(_find_irregular_rules(trial, state, names)):
        raise InputError(_describe_irregular_rule(name))


def _find_irregular_rules(trial: _StateTrial, state: Tensors, names: set[str]) -> set[str]:
    """Return the names for which the mean of two half batches' results is not the whole batch's."""
    parts = [slice(OTHER_BATCH_SIZE), slice(OTHER_BATCH_SIZE, None), WHOLE_BATCH, WHOLE_BATCH]
    # Sums over the trials of the error of the mean, the change, and the noise of dropout.
    totals = {name: torch.zeros(3, dtype=torch.float64) for name in sorted(names)}
    random_masks: set[str] = set()
    for draw_seed in range(100, 100 + AVERAGE_TRIAL_COUNT) if names else ():
        results = []
        for part in parts:
            trial.load_state(state)
            results.append(trial.run_pass(2 * OTHER_BATCH_SIZE, draw_seed, part))
        for name in names:
            first, second, whole, repeated = (item[name].double() - state[name] for item in results)
            change = max(first.norm(), second.norm(), whole.norm())
            error = ((first + second) / 2 - whole).norm() - 1e-5 * state[name].norm()
            totals[name] += torch.stack([error, change, (whole - repeated).norm()])
            if state[name].is_floating_point() and _is_mask(name, results[2:]):
                random_masks.add(name)  # Only the seeds of these two passes differ.
    return random_masks | {
        name
        for name, (error, change, noise) in totals.items()
        if error > MAX_AVERAGE_ERROR * change + 3 * noise
    }


def _check_extrema(trial: _StateTrial, state: Tensors, names: set[str]) -> None:
    """Raise InputError for a running maximum or minimum, which a trial batch may not change.

    It keeps a distant value of one sign, and replaces one of the other by a value of the batch.
    """

    def run_passes(value: float) -> list[Tensors]:
        results = []
        for draw_seed in (100, 101):
            trial.load_state(state | {name: torch.full_like(state[name], value) for name in names})
            with suppress(Exception):  # A model may reject such a state.
                results.append(trial.run_pass(TRIAL_BATCH_SIZE, draw_seed))
        return results

    names = {name for name in names if state[name].is_floating_point()}
    results = {value: run_passes(value) for value in (-DISTANT_VALUE, DISTANT_VALUE)}
    for value in results if all(len(items) == 2 for items in results.values()) else ():
        for name in sorted(names):
            kept, replaced = (torch.stack([r[name] for r in results[v]]) for v in (value, -value))
            is_replaced = (replaced.abs() < DISTANT_VALUE / 2) & (replaced[0] != replaced[1])
            if ((kept == value) & is_replaced).all(0).any():
                raise InputError(_describe_irregular_rule(name))


def _describe_irregular_rule(name: str) -> str:
    return (
        f"the forward pass changes {name} by a rule that is not an average over the batch, such "
        "as a sum, a maximum, a queue or a random mask, so the mean of the shards' results would "
        "be wrong"
    )


def _run_late_passes(
    trial: _StateTrial,
    initial_state: Tensors,
    counters: dict[str, Counter],
    own_names: set[str],
    late_step: int,
) -> None:
    for name, counter in counters.items():
        trial.load_state({name: compute_counter_value(counter, initial_state[name], late_step - 1)})
    for step_count in (late_step, late_step + 1):
        previous = initial_state | trial.copy_changed_state()
        result = trial.run_pass(TRIAL_BATCH_SIZE)
        for name, counter in counters.items():
            if not torch.equal(
                result[name], compute_counter_value(counter, initial_state[name], step_count)
            ):
                raise InputError(describe_irregular_counter(name))
        names = (trial.last_changed_names & own_names) - counters.keys()
        if names := {name for name in names if result[name].is_floating_point()}:
            result = {name: result[name] for name in result.keys() & initial_state}
            _check_rules(trial, {name: previous[name] for name in result}, names)
            trial.load_state(result)

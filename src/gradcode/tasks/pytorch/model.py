"""Runs a user's model factory, and maps the module's tensors to and from flat weights."""

import inspect
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from itertools import combinations
from typing import Any

import numpy as np
import torch

from gradcode.common.hashing import derive_seed
from gradcode.common.toml_literals import decode_literals
from gradcode.errors import InputError
from gradcode.schema.job import OptimizerSettings, Region
from gradcode.schema.job_rules import get_job_rules
from gradcode.schema.task import FloatArray
from gradcode.tasks.pytorch.forecasting_libraries import adapt_library_training
from gradcode.tasks.pytorch.interface import History, Training
from gradcode.tasks.pytorch.lightning import (
    LightningLoss,
    expand_lightning_result,
    is_lightning_training,
)
from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_reproducibly
from gradcode.tasks.pytorch.reporting_state import list_empty_metrics, replace_logging_lists
from gradcode.tasks.pytorch.uninitialized import zero_empty_tensors

HISTORY_PARAMETER = "history"
LOSS_PREFIX = "loss:"  # Of the names of a loss module's tensors.
# A region is padded to a segment of this size, so a smaller table joins the dense region.
MIN_EMBEDDING_REGION_SIZE = 4096

Tensors = dict[str, torch.Tensor]
ParameterGroups = list[tuple[OptimizerSettings, list[torch.Tensor]]]


def uses_history(function: Callable[..., Any]) -> bool:
    return HISTORY_PARAMETER in inspect.signature(function).parameters


def call_factory(
    function: Callable[..., Any],
    arguments: Mapping[str, Any],
    history: History | None,
    seed: int,
    policy: OperatorPolicy,
    steps: int,
) -> Training:
    """steps is training.steps of the submission, which a LightningModule can read."""
    arguments = decode_literals(arguments)  # A copy, since the function may modify them.
    if history is not None:
        arguments, history.rules = {**arguments, HISTORY_PARAMETER: history}, policy.rules
    try:
        inspect.signature(function).bind(**arguments)
    except TypeError as error:
        raise InputError(f"model.arguments do not fit the function: {error}") from error
    with (
        compute_reproducibly(derive_seed("factory", seed), policy),
        zero_empty_tensors(policy.rules),
    ):
        result = expand_lightning_result(function(**arguments))
        if not isinstance(result, tuple) or not 3 <= len(result) <= len(Training._fields):
            raise InputError("the function must return (model, loss, dataset[, validation])")
        training = Training(*result)
        for name in ("forecast", "count_targets"):
            if (value := getattr(training, name)) is not None and not callable(value):
                raise InputError(
                    f"{name} is a {type(value).__name__}, which is not callable; name the "
                    "Training's fields"
                )
        if is_lightning_training(training):
            training = adapt_library_training(training, policy.rules, steps)
    if not isinstance(training.model, torch.nn.Module):
        raise InputError(f"the model is a {type(training.model).__name__}, not a torch.nn.Module")
    if training.loss is not None and not callable(training.loss):
        raise InputError(f"the loss is a {type(training.loss).__name__}, which is not callable")
    levels = [] if training.quantiles is None else list(training.quantiles)
    if levels and not (0.5 in levels and all(np.diff([0, *levels, 1]) > 0)):
        raise InputError(f"quantiles = {levels} must increase within (0, 1) and include 0.5")
    return training


def copy_tensors(tensors: Mapping[str, torch.Tensor]) -> Tensors:
    """Return contiguous copies that share no memory, as safetensors requires."""
    return {
        name: tensor.detach().clone(memory_format=torch.contiguous_format)
        for name, tensor in tensors.items()
    }


def split_vector(tensors: Tensors, vector: FloatArray) -> Iterator[tuple[torch.Tensor, FloatArray]]:
    """Yield each tensor with the consecutive part of vector that has its shape."""
    offset = 0
    for tensor in tensors.values():
        yield tensor, vector[offset : offset + tensor.numel()].reshape(tensor.shape)
        offset += tensor.numel()


def list_matrix_shapes(tensors: Tensors) -> tuple[tuple[int, int], ...]:
    """Return Region.shapes for tensors."""
    return tuple(
        (len(tensor), tensor[0].numel()) if tensor.ndim > 1 else (1, tensor.numel())
        for tensor in tensors.values()
        if tensor.numel()
    )


def _overrides_mode(module: torch.nn.Module) -> bool:
    methods = [getattr(method, "__func__", None) for method in (module.train, module.eval)]
    is_scripted = isinstance(module, torch.jit.ScriptModule)
    return not is_scripted and methods != [torch.nn.Module.train, torch.nn.Module.eval]


def _list_frozen_modules(root: torch.nn.Module) -> list[torch.nn.Module]:
    """Return the modules within each submodule that has parameters, but only frozen ones."""
    return [
        item
        for module in root.modules()
        if {parameter.requires_grad for parameter in module.parameters()} == {False}
        for item in module.modules()
    ]


def _leave_evaluation_mode(training: Training, keeps_frozen_modes: bool) -> None:
    """from_pretrained returns a model in evaluation mode, whose head a factory may replace."""
    root, kept_modules = training.model, []
    if keeps_frozen_modes and isinstance(training.loss, LightningLoss):
        return  # Trainer.fit changes no mode.
    if keeps_frozen_modes and any(item.training for item in root.modules()):
        kept_modules = [item for item in _list_frozen_modules(root) if not item.training]
    root.train()
    for item in kept_modules:
        item.training = False


@contextmanager
def _divide_before_hooks(parameter: torch.Tensor, divisor: torch.Tensor) -> Iterator[None]:
    """Divide the gradient of parameter by divisor before its other hooks run."""
    with parameter.register_hook(lambda x: None if x is None else x / divisor):
        hooks = parameter._backward_hooks or {}
        for key in list(hooks)[:-1]:  # Autograd ignores OrderedDict.move_to_end.
            hooks[key] = hooks.pop(key)
        yield


class FlatModel:
    """A model and its loss module, whose trained parameters form one vector.

    Callers must hold the lock of compute_reproducibly.
    """

    def __init__(self, training: Training, revision: int) -> None:
        self.training, self.module, self._revision = training, training.model, revision
        self._rules = rules = get_job_rules(revision)
        self.roots = {"": training.model}  # By the prefix of their tensors' names.
        loss_owner = getattr(training.loss, "__self__", training.loss)
        if rules.trains_loss_module and isinstance(loss_owner, torch.nn.Module):
            self.roots[LOSS_PREFIX] = loss_owner
        if not self.module.training:
            _leave_evaluation_mode(training, rules.keeps_frozen_modes)
        modules = self.list_modules().values()
        flags = [item.training for item in modules]
        self._overrides_mode = rules.calls_train_overrides and any(map(_overrides_mode, modules))
        if self._overrides_mode:
            self._set_mode(True)
        # A module stays in evaluation mode if the factory or an override of train put it there.
        pairs = zip(modules, flags, strict=True)
        self._training_flags = [(item, flag and item.training) for item, flag in pairs]
        self._set_flags(True)
        self.tied_names: set[str] = set()  # Of the tensors that overlap another, one being trained.
        self._tied_values: dict[str, FloatArray] = {}  # Of the trained ones, as they were loaded.
        self.parameters: Tensors = {}  # The trained ones, in the order of the vector.
        self._arrays: dict[str, tuple[int, FloatArray]] = {}  # Of those, with their addresses.
        self._metrics: list[Any] = []  # Reset after each pass.

    def discard_reporting_state(self, logging_lists: Iterable[tuple[str, str]]) -> None:
        """Call this before the first pass. The first trial does not, so it shows any effect."""
        replace_logging_lists(self.list_modules(), logging_lists)
        self._metrics = list_empty_metrics(self.list_modules())

    def reset_metrics(self) -> None:
        for metric in self._metrics:
            if metric.update_called:
                metric.reset()

    def _set_mode(self, is_training: bool) -> None:
        with compute_reproducibly(0, OperatorPolicy(self._revision)):
            for root in self.roots.values():
                (root.train if is_training else root.eval)()

    def _set_flags(self, is_training: bool) -> None:
        for item, flag in self._training_flags:
            if item.training != (flag and is_training):
                item.training = flag and is_training

    def list_mode_changes(self) -> list[bool]:
        """Return whether each module's mode differs from that at the start of training."""
        return [item.training != flag for item, flag in self._training_flags]

    def load_mode_changes(self, changes: Iterable[bool]) -> None:
        for (item, flag), is_changed in zip(self._training_flags, changes, strict=True):
            if is_changed:
                item.training = not flag

    @contextmanager
    def apply_evaluation_mode(self) -> Iterator[None]:
        """Run the overrides of eval and train around the block, and then undo their rounding."""
        if not self._overrides_mode:
            yield
            return
        tensors = self.list_frozen_parameters() | self.list_buffers()
        originals = [
            (item, item.data) for name, item in tensors.items() if name not in self.tied_names
        ]
        for tensor, data in originals:
            tensor.data = data.clone()
        self._set_flags(True)
        self._set_mode(False)
        try:
            yield
        finally:
            self._set_mode(True)
            for tensor, data in originals:
                tensor.data = data

    def _merge_members(self, list_members: Callable[[torch.nn.Module], Any]) -> dict[str, Any]:
        """Return the named members of the roots, each under its first name."""
        members: dict[int, tuple[str, Any]] = {}
        for prefix, root in self.roots.items():
            for name, member in list_members(root):
                members.setdefault(id(member), (prefix + name, member))
        return dict(members.values())

    def list_modules(self) -> dict[str, torch.nn.Module]:
        return self._merge_members(lambda root: root.named_modules())

    def list_parameters(self) -> Tensors:
        return self._merge_members(lambda root: root.named_parameters())

    def list_buffers(self) -> Tensors:
        return self._merge_members(lambda root: root.named_buffers())

    def list_frozen_parameters(self) -> Tensors:
        parameters = self.list_parameters()
        return {name: item for name, item in parameters.items() if name not in self.parameters}

    def _select_settings(self, groups: ParameterGroups | None) -> dict[str, OptimizerSettings]:
        parameters = self.list_parameters()
        if groups is None:
            return dict.fromkeys(parameters, OptimizerSettings())
        names = {id(parameter): name for name, parameter in parameters.items()}
        for tensor in [tensor for _, tensors in groups for tensor in tensors]:
            if id(tensor) not in names:
                raise InputError(
                    f"the optimizer has a tensor of shape {list(tensor.shape)} that is not a "
                    "parameter of the model or of the loss module, so it cannot be exported"
                )
        return {names[id(tensor)]: settings for settings, tensors in groups for tensor in tensors}

    def plan_regions(self, groups: ParameterGroups | None = None) -> tuple[Region, ...]:
        """Order the trained parameters: the dense ones of each group, then embedding tables."""
        table_ids = {
            id(item.weight)
            for item in self.list_modules().values()
            if isinstance(item, torch.nn.Embedding | torch.nn.EmbeddingBag)
            and item.weight.numel() >= MIN_EMBEDDING_REGION_SIZE
        }
        settings = self._select_settings(groups)
        dense: defaultdict[OptimizerSettings, Tensors] = defaultdict(dict)
        tables: Tensors = {}
        for name, parameter in self.list_parameters().items():
            if not parameter.requires_grad or name not in settings:
                continue
            if parameter.dtype is not torch.float32 or not parameter.is_cpu:
                raise InputError(
                    f"parameter {name} is {parameter.dtype} on {parameter.device}, "
                    "not torch.float32 on cpu"
                )
            (tables if id(parameter) in table_ids else dense[settings[name]])[name] = parameter
        regions = [
            Region(
                f"dense.{index}" if index else "dense",
                sum(tensor.numel() for tensor in tensors.values()),
                shapes=list_matrix_shapes(tensors) if self._rules.has_axis_factors else (),
                optimizer=group_settings,
            )
            for index, (group_settings, tensors) in enumerate(dense.items())
        ]
        for name, table in tables.items():
            regions.append(Region(name, table.numel(), table.shape[1], optimizer=settings[name]))
        if not any(region.size for region in regions):
            raise InputError("the model has no trainable parameter")
        self.select_parameters([name for tensors in [*dense.values(), tables] for name in tensors])
        return tuple(region for region in regions if region.size)

    def select_parameters(self, names: list[str]) -> None:
        """Train the named parameters, and freeze the others."""
        parameters = self.list_parameters()
        self.parameters = {name: parameters[name] for name in names if name in parameters}
        for parameter in self.list_frozen_parameters().values():
            parameter.requires_grad_(False)
        self.tied_names = self._find_tied_names() if self._rules.tracks_tied_tensors else set()

    def _find_tied_names(self) -> set[str]:
        by_storage: defaultdict[int, dict[str, FloatArray]] = defaultdict(dict)
        for name, tensor in (self.list_parameters() | self.list_buffers()).items():
            if tensor.dtype is torch.float32 and tensor.layout is torch.strided and tensor.is_cpu:
                by_storage[tensor.untyped_storage().data_ptr()][name] = tensor.numpy(force=True)
        return {
            name
            for arrays in by_storage.values()
            for pair in combinations(arrays, 2)
            if self.parameters.keys() & pair and np.shares_memory(arrays[pair[0]], arrays[pair[1]])
            for name in pair
        }

    def list_shapes(self) -> dict[str, list[int]]:
        return {name: list(parameter.shape) for name, parameter in self.parameters.items()}

    def read_weights(self) -> FloatArray:
        """A value that several parameters share is the sum of their entries in the vector."""
        weights = np.empty(sum(tensor.numel() for tensor in self.parameters.values()), np.float32)
        for name, array, view in self._iterate_arrays(weights):
            np.copyto(view, array)
            if name in self.tied_names:
                array.fill(0)
        self.load_weights(weights, is_training=True)
        return weights

    def _iterate_arrays(self, weights: FloatArray) -> Iterator[tuple[str, FloatArray, FloatArray]]:
        """Yield the name of each trained parameter, its memory, and its part of weights."""
        offset = 0
        for name, parameter in self.parameters.items():
            address, array = self._arrays.get(name, (0, None))
            if array is None or address != parameter.data_ptr():  # Its data has been replaced.
                array = parameter.detach().numpy()
                self._arrays[name] = parameter.data_ptr(), array
            yield name, array, weights[offset : offset + array.size].reshape(array.shape)
            offset += array.size

    def load_frozen_parameters(self, tensors: Tensors) -> None:
        for name, parameter in self.list_frozen_parameters().items():
            parameter.detach().copy_(tensors[name])

    def load_buffers(self, buffers: Tensors) -> None:
        for name, buffer in self.list_buffers().items():
            if name not in buffers:
                raise InputError(f"buffer {name} was created after the model was constructed")
            buffer.data = buffers[name].clone()

    def load_weights(self, weights: FloatArray, is_training: bool) -> None:
        """Copy the start of weights into the parameters, and set the modules' mode."""
        for name in self.tied_names & self.parameters.keys():
            self.parameters[name].detach().numpy().fill(0)
        tied_arrays = {}
        for name, array, view in self._iterate_arrays(weights):
            if name in self.tied_names:
                tied_arrays[name] = np.add(array, view, out=array)
            else:
                np.copyto(array, view)
            self.parameters[name].grad = None
        self._tied_values = {name: array.copy() for name, array in tied_arrays.items()}
        self._set_flags(is_training)

    def find_modified_parameter(self, weights: FloatArray) -> str | None:
        """Return the name of a parameter whose bits differ from those that load_weights copied."""
        for name, array, view in self._iterate_arrays(weights):
            expected = self._tied_values.get(name, view)
            if (array.view(np.uint32) != expected.view(np.uint32)).any():
                return name
        return None

    def write_gradient(self, loss: torch.Tensor, weight: float, gradient: FloatArray) -> int:
        """Like move_gradient, for weight times loss. Return GradientMetadata.used_tensors."""
        is_flat = self._rules.scales_flat_gradient
        if loss.requires_grad and not is_flat:  # A shard without targets may return a constant.
            self._run_scaled_backward(loss, weight)
        elif loss.requires_grad and weight:
            loss.backward()
        tensors = [tensor for tensor in self.parameters.values() if tensor.numel()]
        flags = sum(1 << index for index, tensor in enumerate(tensors) if tensor.grad is not None)
        self.move_gradient(gradient, weight if is_flat else 1.0)
        return flags

    def _run_scaled_backward(self, loss: torch.Tensor, weight: float) -> None:
        """Until revision 6. Only the hooks of parameters get no weight."""
        hooked_parameters = [
            item
            for item in self.parameters.values()
            if item._backward_hooks or item._post_accumulate_grad_hooks
            if item.requires_grad and weight and self._rules.scales_after_hooks
        ]
        # Under operator interception, a sparse gradient cannot be scaled by a Python float.
        factors = [(item, item.new_tensor(weight)) for item in hooked_parameters]
        with ExitStack() as stack:
            for parameter, factor in factors:
                stack.enter_context(_divide_before_hooks(parameter, factor))
            (loss * weight).backward()
        for parameter, factor in factors:
            if parameter.grad is not None:
                parameter.grad = parameter.grad * factor

    @np.errstate(all="ignore")  # The protocol reports a gradient that is not finite.
    def move_gradient(self, gradient: FloatArray, factor: float = 1.0) -> None:
        """Write factor times the parameters' gradients to the start of gradient, and free those."""
        for name, _, view in self._iterate_arrays(gradient):
            if (values := self.parameters[name].grad) is None:
                view.fill(0)
            else:
                np.multiply(values.to_dense().numpy(), np.float32(factor), out=view)
            self.parameters[name].grad = None

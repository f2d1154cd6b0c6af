"""Runs a user's model factory, and maps the module's tensors to and from flat weights."""

import inspect
import io
import linecache
import sys
import tokenize
from collections.abc import Callable, Mapping, Sequence
from types import ModuleType
from typing import Any

import numpy as np
import torch
from msgspec import Struct

from gradcode.common.hashing import compute_digest, derive_seed
from gradcode.errors import InputError
from gradcode.schema.job import Region
from gradcode.schema.task import FloatArray
from gradcode.tasks.pytorch_numerics import OperatorPolicy, compute_reproducibly
from gradcode.torch import History, Training, WindowDataset

HISTORY_PARAMETER = "history"
# A region is padded to a segment of this size, so a smaller table joins the dense region.
MIN_EMBEDDING_REGION_SIZE = 4096

Tensors = dict[str, torch.Tensor]


class Factory(Struct, frozen=True):
    file_name: str
    function_name: str
    source: bytes
    arguments: dict[str, Any]

    def __str__(self) -> str:
        return f"{self.file_name}:{self.function_name}"

    def load_function(self, policy: OperatorPolicy) -> Callable[..., Any]:
        """Run the source as a new module, and return the factory function."""
        module = ModuleType(f"gradcode_model_{compute_digest(self.source)[:12]}")
        module.__file__ = path = f"{module.__name__}/{self.file_name}"
        encoding, _ = tokenize.detect_encoding(io.BytesIO(self.source).readline)
        lines = io.StringIO(self.source.decode(encoding), newline=None).readlines()
        linecache.cache[path] = (len(self.source), None, lines, path)  # Source for tracebacks.
        sys.modules[module.__name__] = module
        with compute_reproducibly(0, policy):
            exec(compile(self.source, path, "exec"), module.__dict__)
        function = getattr(module, self.function_name, None)
        if not callable(function):
            raise InputError(f"{self.file_name} has no function {self.function_name!r}")
        return function


def uses_history(function: Callable[..., Any]) -> bool:
    return HISTORY_PARAMETER in inspect.signature(function).parameters


def _check_dataset(dataset: Any, field: str) -> None:
    is_map_style = hasattr(dataset, "__len__") and hasattr(dataset, "__getitem__")
    if not is_map_style or isinstance(dataset, torch.utils.data.IterableDataset):
        raise InputError(f"the {field} is a {type(dataset).__name__}, not a map-style dataset")
    if not len(dataset):
        raise InputError(f"the {field} is empty")


def call_factory(
    function: Callable[..., Any],
    arguments: Mapping[str, Any],
    history: History | None,
    seed: int,
    policy: OperatorPolicy,
) -> Training:
    if history is not None:
        arguments = {**arguments, HISTORY_PARAMETER: history}
    try:
        inspect.signature(function).bind(**arguments)
    except TypeError as error:
        raise InputError(f"model.arguments do not fit the function: {error}") from error
    with compute_reproducibly(derive_seed("factory", seed), policy):
        result = function(**arguments)
    if not isinstance(result, tuple) or not 3 <= len(result) <= len(Training._fields):
        raise InputError("the function must return (model, loss, dataset[, validation])")
    training = Training(*result)
    if not isinstance(training.model, torch.nn.Module):
        raise InputError(f"the model is a {type(training.model).__name__}, not a torch.nn.Module")
    if not callable(training.loss):
        raise InputError(f"the loss is a {type(training.loss).__name__}, which is not callable")
    if not isinstance(training.dataset, WindowDataset):
        _check_dataset(training.dataset, "dataset")
    if training.validation is not None:
        _check_dataset(training.validation, "validation dataset")
    return training


def collate_samples(dataset: Any, indices: list[int]) -> Sequence[Any]:
    """Return the batch (*inputs, targets) of the samples at indices."""
    if type(dataset) is torch.utils.data.TensorDataset:
        batch: Any = dataset[torch.tensor(indices)]
    elif hasattr(dataset, "__getitems__"):
        batch = torch.utils.data.default_collate(dataset.__getitems__(indices))
    else:
        batch = torch.utils.data.default_collate([dataset[index] for index in indices])
    if not isinstance(batch, tuple | list) or len(batch) < 2:
        raise InputError("a sample of the dataset must be a tuple (*inputs, targets)")
    return batch


def copy_tensors(tensors: Mapping[str, torch.Tensor]) -> Tensors:
    """Return contiguous copies that share no memory, as safetensors requires."""
    return {
        name: tensor.detach().clone(memory_format=torch.contiguous_format)
        for name, tensor in tensors.items()
    }


class FlatModel:
    """A module whose trainable parameters form one vector: dense first, then embedding tables.

    Callers must hold the lock of compute_reproducibly.
    """

    def __init__(self, training: Training) -> None:
        self.training, self.module = training, training.model
        if not self.module.training:
            self.module.train()
        self._training_flags = [(item, item.training) for item in self.module.modules()]
        table_ids = {
            id(item.weight)
            for item in self.module.modules()
            if isinstance(item, torch.nn.Embedding | torch.nn.EmbeddingBag)
            and item.weight.numel() >= MIN_EMBEDDING_REGION_SIZE
        }
        dense: Tensors = {}
        tables: Tensors = {}
        self._frozen_parameters: Tensors = {}
        for name, parameter in self.module.named_parameters():
            if not parameter.requires_grad:
                self._frozen_parameters[name] = parameter
            elif parameter.dtype is not torch.float32 or not parameter.is_cpu:
                raise InputError(
                    f"parameter {name} is {parameter.dtype} on {parameter.device}, "
                    "not torch.float32 on cpu"
                )
            else:
                (tables if id(parameter) in table_ids else dense)[name] = parameter
        self.parameters = dense | tables
        regions = [Region("dense", sum(tensor.numel() for tensor in dense.values()))]
        regions += [Region(name, table.numel(), table.shape[1]) for name, table in tables.items()]
        self.regions = tuple(region for region in regions if region.size)
        if not self.regions:
            raise InputError("the model has no trainable parameter")

    def _split_vector(self, vector: FloatArray) -> list[tuple[torch.Tensor, FloatArray]]:
        pairs, offset = [], 0
        for parameter in self.parameters.values():
            view = vector[offset : offset + parameter.numel()].reshape(parameter.shape)
            pairs.append((parameter, view))
            offset += parameter.numel()
        return pairs

    def read_weights(self) -> FloatArray:
        arrays = [tensor.numpy(force=True).reshape(-1) for tensor in self.parameters.values()]
        return np.concatenate(arrays)

    def read_buffers(self) -> Tensors:
        return copy_tensors(dict(self.module.named_buffers()))

    def read_frozen_parameters(self) -> Tensors:
        return copy_tensors(self._frozen_parameters)

    def load_frozen_parameters(self, tensors: Tensors) -> None:
        for name, parameter in self._frozen_parameters.items():
            parameter.detach().copy_(tensors[name])

    def load_state(self, weights: FloatArray, buffers: Tensors, is_training: bool) -> None:
        """Copy weights and buffers into the module, which may then overwrite them."""
        for parameter, view in self._split_vector(weights):
            np.copyto(parameter.detach().numpy(), view)
            parameter.grad = None
        for name, buffer in self.module.named_buffers():
            if name not in buffers:
                raise InputError(f"buffer {name} was created after the model was constructed")
            buffer.data = buffers[name].clone()
        for item, flag in self._training_flags:
            if item.training != (flag and is_training):
                item.training = flag and is_training

    def compute_loss(self, batch: Sequence[Any]) -> tuple[Any, torch.Tensor]:
        """Return the model's outputs and the mean loss."""
        outputs = self.module(*batch[:-1])
        loss = self.training.loss(outputs, batch[-1])
        if not isinstance(loss, torch.Tensor) or loss.numel() != 1:
            raise InputError("the loss must return the mean over the batch as a scalar tensor")
        return outputs, loss.reshape(())

    def move_gradient(self, gradient: FloatArray) -> None:
        """Overwrite gradient with the parameters' gradients, and free those."""
        for parameter, view in self._split_vector(gradient):
            view[...] = 0 if parameter.grad is None else parameter.grad.to_dense().numpy()
            parameter.grad = None

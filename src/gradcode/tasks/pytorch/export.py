"""The export of a PyTorch model: its state dict, its factory and what it knows of the history."""

import logging
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import safetensors.torch
import torch
from msgspec import Struct

from gradcode.common.hashing import compute_digest
from gradcode.common.toml_literals import encode_literals
from gradcode.dataset.reader import FORMAT_VERSION, decode_document
from gradcode.errors import InputError
from gradcode.redaction import redact_values
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import find_file, read_file, write_file
from gradcode.tasks.forecast_model import TORCH_DESCRIPTION_FILE, WEIGHTS_FILE
from gradcode.tasks.forecaster.features import FeatureSpec
from gradcode.tasks.pytorch.interface import SeriesEmbedding, Training
from gradcode.tasks.pytorch.model import LOSS_PREFIX, FlatModel, Tensors, copy_tensors
from gradcode.tasks.pytorch.numerics import compute_tensor_digest
from gradcode.tasks.pytorch.pretrained import ModelCall, list_pretrained_files
from gradcode.tasks.pytorch.source import Factory
from gradcode.tasks.pytorch.state import (
    decode_extra_state,
    encode_extra_state,
    read_extra_state,
    select_loadable_state,
)

logger = logging.getLogger("gradcode.data")

EXTRA_STATE_FILE = "extra_state.msgpack"
LOSS_FILE = "loss.safetensors"  # The trained tensors of a loss module.
BUFFERS_FILE = "buffers.safetensors"  # For predict: the initial tensors outside the state dict.
HISTORY_KEY = "gradcode_history"  # In the metadata of WEIGHTS_FILE, for a copy of only that file.
MAX_HISTORY_BYTES = 32 << 20  # safetensors refuses a header of 100 MB.


class HistoryDescription(Struct, frozen=True):
    data: DataConfig
    features: FeatureSpec
    has_negative_target: bool
    series_ids: list[str]  # One per row of a SeriesEmbedding.


class ExportDescription(Struct, frozen=True):
    format_version: int
    file_name: str
    function_name: str
    arguments: dict[str, Any]
    history: HistoryDescription | None
    revision: int = 1  # Of the job.
    module_files: tuple[str, ...] = ()  # The paths of Factory.modules.
    seed: int = 0  # Of the job.
    file_digests: dict[str, str] = {}  # Of the files that hold tensors, by name.
    probe_forecast: tuple[float, ...] = ()  # Only if a secret of arguments is redacted.
    omitted_digests: dict[str, str] = {}  # Of the frozen parameters that the factory supplies.
    configured_steps: int = 0  # See TorchManifest.


class Export(Struct, frozen=True):
    directory: str
    state: dict[str, Any]  # Tensors, and the extra state of modules.
    description: ExportDescription | None  # None for a plain safetensors file.
    loss_state: dict[str, torch.Tensor] = {}
    history: HistoryDescription | None = None
    buffers: dict[str, torch.Tensor] = {}
    lacks_series_ids: bool = False  # A copy of an export's WEIGHTS_FILE without HISTORY_KEY.


def check_file_names(factory: Factory) -> None:
    """Raise InputError if a shipped file would replace one of the export's own."""
    for name in (
        WEIGHTS_FILE,
        TORCH_DESCRIPTION_FILE,
        EXTRA_STATE_FILE,
        LOSS_FILE,
        BUFFERS_FILE,
        "provenance.json",
    ):
        if name in factory.modules:
            raise InputError(
                f"{name} cannot be shipped, because an export has a file of that name; rename it "
                "or move it to a subdirectory"
            )


def list_frozen_digests(module: torch.nn.Module, trained: Tensors) -> dict[str, str]:
    """Return a digest of each parameter of the state dict that is not in trained."""
    trained_ids = set(map(id, trained.values()))
    return {
        name: compute_tensor_digest(item)
        for name, item in module.state_dict(keep_vars=True).items()
        if isinstance(item, torch.nn.Parameter) and id(item) not in trained_ids
    }


def _encode_arguments(factory: Factory) -> dict[str, Any]:
    return encode_literals(redact_values(factory.arguments), encodes_infinity=True)


def has_other_code(export: Export, factory: Factory) -> bool:
    """Return whether export records another call, or other shipped files, than those of factory."""
    if (description := export.description) is None:
        return False
    arguments = msgspec.json.decode(msgspec.json.encode(_encode_arguments(factory)))
    files = {description.file_name: factory.source} | factory.modules
    return (
        (description.function_name, description.arguments) != (factory.function_name, arguments)
        or set(description.module_files) != set(factory.modules)
        or any(read_file(export.directory, name) != data for name, data in files.items())
    )


def write_export(
    directory: Path | None,
    module: torch.nn.Module,
    factory: Factory,
    history: HistoryDescription | None,
    revision: int,
    loss_state: dict[str, torch.Tensor] | None = None,
    seed: int = 0,
    initial_buffers: dict[str, torch.Tensor] | None = None,
    probe_forecast: Sequence[float] = (),
    factory_digests: Mapping[str, str] = {},
    base_digests: Mapping[str, str] = {},
    configured_steps: int = 0,
    model_call: ModelCall | None = None,
) -> None:
    """factory_digests has the tensors to omit if they are unchanged; see list_frozen_digests.

    Without a directory, the files are encoded but not written.
    """
    metadata, state = {"format": "pt", "format_version": str(FORMAT_VERSION)}, module.state_dict()
    files = {}
    tensors = {key: value for key, value in state.items() if isinstance(value, torch.Tensor)}
    if extra_state := {key: value for key, value in state.items() if key not in tensors}:
        files[EXTRA_STATE_FILE] = encode_extra_state(extra_state)
    if loss_state:
        files[LOSS_FILE] = safetensors.torch.save(copy_tensors(loss_state), metadata)
    buffers = {name: item for name, item in (initial_buffers or {}).items() if name not in state}
    if history and buffers:
        files[BUFFERS_FILE] = safetensors.torch.save(buffers, metadata)
    if history and len(encoded_history := msgspec.json.encode(history)) <= MAX_HISTORY_BYTES:
        metadata[HISTORY_KEY] = encoded_history.decode()
    omitted_digests = {
        name: digest
        for name, digest in factory_digests.items()
        if compute_tensor_digest(tensors[name]) == digest
    }
    tensors = {name: item for name, item in tensors.items() if name not in omitted_digests}
    files[WEIGHTS_FILE] = safetensors.torch.save(copy_tensors(tensors), metadata)
    description = ExportDescription(
        FORMAT_VERSION,
        factory.file_name,
        factory.function_name,
        _encode_arguments(factory),
        history,
        revision,
        tuple(factory.modules),
        seed,
        {name: compute_digest(data) for name, data in files.items()},
        tuple(probe_forecast),
        omitted_digests,
        configured_steps,
    )
    pretrained_files = list_pretrained_files(module, tensors, base_digests, model_call)
    for name in pretrained_files.keys() & factory.list_files():
        logger.warning("The export has the shipped file %s in place of the model's own.", name)
    files |= pretrained_files
    files |= factory.list_files() | {TORCH_DESCRIPTION_FILE: msgspec.json.encode(description)}
    for name, data in files.items() if directory is not None else ():
        write_file(str(directory), name, data)


def _decode_tensors(data: bytes, location: str) -> dict[str, Any]:
    try:
        return safetensors.torch.load(data)
    except safetensors.SafetensorError as error:
        raise InputError(f"the safetensors file of {location} is malformed: {error}") from error


def _decode_single_file(directory: str, data: bytes, location: str) -> Export:
    tensors = _decode_tensors(data, location)
    header = msgspec.json.decode(data[8 : 8 + int.from_bytes(data[:8], "little")])
    metadata = header.get("__metadata__") or {}
    if HISTORY_KEY not in metadata:
        return Export(directory, tensors, None, lacks_series_ids="format_version" in metadata)
    try:
        history = msgspec.json.decode(metadata[HISTORY_KEY], type=HistoryDescription)
    except msgspec.DecodeError as error:
        raise InputError(f"the metadata of {location} is malformed: {error}") from error
    return Export(directory, tensors, None, history=history)


def read_export(location: str) -> Export:
    """Read an export, the run directory that contains one, or a safetensors file."""
    parent, _, name = location.rpartition("/")
    is_file = name.endswith(".safetensors")
    directories = [parent or "."] if is_file else [location, f"{location}/model"]
    if not (found := find_file(directories, name if is_file else WEIGHTS_FILE)):
        raise InputError(f"{location} is not a safetensors file and has no {WEIGHTS_FILE}")
    directory, data = found
    document = (
        None if is_file and name != WEIGHTS_FILE else read_file(directory, TORCH_DESCRIPTION_FILE)
    )
    if document is None:
        return _decode_single_file(directory, data, location)
    path = f"{directory}/{TORCH_DESCRIPTION_FILE}"
    description = decode_document(document, ExportDescription, path)
    # The directory of an export with digests may hold other files of these names.
    names = description.file_digests.keys() or {EXTRA_STATE_FILE}
    files = {name: read_file(directory, name) for name in names - {WEIGHTS_FILE}}
    files[WEIGHTS_FILE] = data
    for name, digest in description.file_digests.items():
        if compute_digest(files[name] or b"") != digest:
            raise InputError(f"{directory}/{name} does not match its digest in {path}")
    tensors, loss_state, buffers = (
        {} if (content := files.get(name)) is None else _decode_tensors(content, location)
        for name in (WEIGHTS_FILE, LOSS_FILE, BUFFERS_FILE)
    )
    if (extra_state := files.get(EXTRA_STATE_FILE)) is not None:
        tensors |= decode_extra_state(extra_state)
    return Export(directory, tensors, description, loss_state, description.history, buffers)


def _select_quantile_tensors(training: Training) -> Tensors:
    """Return the untrained tensors that hold Training.quantiles, which label the forecasts."""
    levels = torch.tensor([] if training.quantiles is None else [*map(float, training.quantiles)])
    return {
        name: item.detach().clone()
        for name, item in training.model.state_dict(keep_vars=True).items()
        if isinstance(item, torch.Tensor) and not item.requires_grad
        if item.numel() == len(levels) > 1
        if torch.allclose(item.float().flatten().sort().values, levels)
    }


def load_export(
    model: FlatModel, export: Export, series_ids: list[str], allows_other_loss: bool = False
) -> None:
    """Load export into model. The embedding row of a new series keeps its initial value."""
    module = model.module
    tensors = select_loadable_state(module, read_extra_state(module) | export.state)
    if export.lacks_series_ids and any(isinstance(m, SeriesEmbedding) for m in module.modules()):
        raise InputError(
            "the safetensors file has no series ids, so its embedding rows cannot be matched; "
            "set model.warm_start to the directory of its export"
        )
    state = module.state_dict()
    for name, digest in export.description.omitted_digests.items() if export.description else ():
        if name not in state or compute_tensor_digest(state[name]) != digest:
            raise InputError(
                f"{export.directory} omits the frozen parameter {name}, and the factory creates "
                "another value; use the base model and the seed of the exported job"
            )
        tensors[name] = state[name]
    if allows_other_loss:
        tensors |= _select_quantile_tensors(model.training)
    _match_series_rows(module, tensors, export, series_ids)
    try:
        module.load_state_dict(tensors)
    except RuntimeError as error:
        raise InputError(f"the weights in {export.directory} do not fit: {error}") from error
    if (loss := model.roots.get(LOSS_PREFIX)) is not None:
        _match_series_rows(loss, tensors := export.loss_state.copy(), export, series_ids)
        for name, value in loss.state_dict().items() if allows_other_loss else ():
            if name in tensors and tensors[name].shape != value.shape:
                logger.warning("%s of the loss module has a new shape, so it is not loaded.", name)
                del tensors[name]
        loss.load_state_dict(tensors, strict=False)


def _match_series_rows(
    module: torch.nn.Module, tensors: dict[str, Any], export: Export, series_ids: list[str]
) -> None:
    """Replace each SeriesEmbedding table in tensors by one with the rows of series_ids."""
    if export.history is not None:
        old_rows = {series_id: row for row, series_id in enumerate(export.history.series_ids)}
        rows = [row for row, series_id in enumerate(series_ids) if series_id in old_rows]
        source_rows = [old_rows[series_ids[row]] for row in rows]
        for prefix, item in module.named_modules(remove_duplicate=False):
            name = f"{prefix}.weight".removeprefix(".")
            if not isinstance(item, SeriesEmbedding) or name not in tensors:
                continue
            if tensors[name].shape == (len(old_rows), item.embedding_dim):
                table = item.weight.detach().clone()
                table[rows] = tensors[name][source_rows]
                tensors[name] = table

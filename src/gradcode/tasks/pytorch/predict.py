"""Presents an exported PyTorch model as a forecaster, for tasks.forecast_predict."""

import os
from pathlib import Path

import numpy as np

from gradcode.dataset.reader import FORMAT_VERSION
from gradcode.dataset.windows import Windows
from gradcode.errors import InputError
from gradcode.redaction import MASK
from gradcode.schema.job_rules import get_job_rules
from gradcode.schema.task import FloatArray
from gradcode.stores.blobs import read_file
from gradcode.tasks.forecast_model import (
    TORCH_DESCRIPTION_FILE,
    ForecastModel,
    ModelDescription,
    WindowNetwork,
)
from gradcode.tasks.forecast_predict import predict_table
from gradcode.tasks.forecaster.network import Architecture
from gradcode.tasks.pytorch.export import ExportDescription, load_export, read_export
from gradcode.tasks.pytorch.forecasting_libraries import LibraryLoss
from gradcode.tasks.pytorch.forecasts import compute_probe_forecast, get_quantiles, predict_batch
from gradcode.tasks.pytorch.interface import History, Training, WindowDataset
from gradcode.tasks.pytorch.model import LOSS_PREFIX, FlatModel, call_factory
from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_reproducibly
from gradcode.tasks.pytorch.source import Factory, report_model_errors, use_working_directory


class _TorchNetwork(WindowNetwork):
    """A network whose weights are in its module. A point forecast is its only quantile."""

    def __init__(self, training: Training, series_count: int, policy: OperatorPolicy) -> None:
        self._training, self._policy = training, policy
        self._working_directory = os.getcwd()  # The factory may have changed it.
        self.architecture = Architecture(
            training.dataset.features,
            series_count,
            embedding_width=0,
            width=0,
            hidden_width=0,
            block_count=0,
            quantiles=get_quantiles(training),
        )

    def predict_windows(self, windows: Windows) -> FloatArray:
        batch = self._training.dataset.build_batch(windows)
        with report_model_errors("the model"), use_working_directory(self._working_directory):
            forecast = predict_batch(self._training, batch, self._policy)
        if forecast is None:
            raise InputError(
                "the model's output is not [sample, horizon]; set Training.forecast, or for "
                "[sample, horizon, quantile] set Training.quantiles"
            )
        return forecast


def _check_probe_forecast(
    training: Training, description: ExportDescription, policy: OperatorPolicy
) -> None:
    actual, expected = compute_probe_forecast(training, policy), description.probe_forecast
    if len(actual) != len(expected) or not np.allclose(actual, expected, rtol=1e-3, atol=1e-3):
        names = [name for name, value in description.arguments.items() if MASK in repr(value)]
        raise InputError(
            f"the factory builds another model than the trained one, because the export has "
            f"{MASK} in model.arguments.{', '.join(names)}; restore it in {TORCH_DESCRIPTION_FILE}"
        )


@use_working_directory()
def load_torch_forecaster(location: str) -> ForecastModel:
    """Run the factory stored in the export at location, and load the weights into its model."""
    export = read_export(location)
    description, history = export.description, export.history
    if description is None or history is None:
        raise InputError(f"{location} is not the export of a PyTorch model that uses history")
    files = {}
    for path in (description.file_name, *description.module_files):
        if (source := read_file(export.directory, path)) is None:
            raise InputError(f"{export.directory}/{path} does not exist")
        files[path] = source
    source = files.pop(description.file_name)
    factory = Factory(description.file_name, description.function_name, source, {}, files)
    series_count, policy = len(history.series_ids), OperatorPolicy(description.revision)
    training = call_factory(
        factory.load_function(policy),
        description.arguments,
        History(None, history.features, series_count),
        description.seed,
        policy,
        description.configured_steps,
    )
    if not isinstance(training.dataset, WindowDataset):
        raise InputError(f"{factory} does not train on history.create_windows")
    model = FlatModel(
        training, description.revision
    )  # The export has the tensors of training mode.
    load_export(model, export, history.series_ids)
    model.select_parameters(list(model.list_parameters()))
    loaded_names = model.tied_names | {LOSS_PREFIX + name for name in export.loss_state}
    for name, tensor in (model.list_parameters() | model.list_buffers()).items():
        if name in export.buffers and name not in loaded_names:
            tensor.data = export.buffers[name]
    if isinstance(training.loss, LibraryLoss):  # A warm start of 0.4.0 kept the earlier levels.
        training = training._replace(quantiles=sorted(training.loss.list_quantiles()))
    with compute_reproducibly(0, policy):
        for root in model.roots.values():
            root.eval()
    if description.probe_forecast and MASK in repr(description.arguments):
        _check_probe_forecast(training, description, policy)
    network = _TorchNetwork(training, series_count, policy)
    model_description = ModelDescription(
        FORMAT_VERSION,
        parameters=sum(parameter.numel() for parameter in training.model.parameters()),
        architecture=network.architecture,
        data=history.data,
        has_negative_target=history.has_negative_target,
        weights_digest="",
        series_ids=history.series_ids,
        series_check="flag" if get_job_rules(description.revision).checks_series else None,
    )
    return ForecastModel(model_description, network, weights=np.empty(0, np.float32))


def write_torch_forecasts(location: str, table: str, output_path: Path) -> None:
    predict_table(load_torch_forecaster(location), table, output_path)

"""The forecasts of a library's model equal those of the library's own predict, on equal weights."""

import inspect
from importlib.util import find_spec

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch_jobs import compute_batch_gradient, compute_gradient, load_task, prepare_job, train_job

from gradcode.errors import InputError
from gradcode.tasks.pytorch.forecasts import predict_batch
from gradcode.tasks.pytorch.interface import History
from gradcode.tasks.pytorch.model import call_factory
from gradcode.tasks.pytorch.numerics import OperatorPolicy
from gradcode.torch import read_state_dict

HAS_LIBRARIES = find_spec("neuralforecast") and find_spec("pytorch_forecasting")
pytestmark = [
    pytest.mark.long,
    pytest.mark.skipif(not HAS_LIBRARIES, reason="needs gradcode[examples]"),
    pytest.mark.filterwarnings("ignore"),
]
CONTEXT_LENGTH, HORIZON, LEVELS = 28, 7, [0.1, 0.5, 0.9]
TRAINER_OPTIONS = dict(logger=False, enable_progress_bar=False, enable_model_summary=False)
SMALL_SIZES = dict(hidden_size=16, encoder_hidden_size=16, conv_hidden_size=16, modes=2)
FACTORY = """
from neuralforecast.losses import pytorch as losses
from neuralforecast.models import LSTM, MLP, Informer
from gradcode.torch import Training

def create_model(history, model, count):
    model, windows = eval(model), history.create_windows(28)
    return Training(model, model.training_step, windows, count_targets=count and eval(count))
"""


def prepare_model(directory, model, count=None, **options):
    generator, lines = np.random.default_rng(0), ["unique_id,ds,y,promotion"]
    for series, day in np.ndindex(4, 100):
        promotion = generator.integers(2)
        value = generator.poisson(20 + 10 * series + 2 * (day % 7) + 10 * promotion)
        lines.append(f"{series},{np.datetime64('2024-01-01') + day},{value},{promotion}")
    (directory / "table.csv").write_text("\n".join(lines))
    (file := directory / "model.py").write_text(FACTORY)
    data = {"path": f"{directory}/table.csv", "future_columns": ["promotion"], "horizon": HORIZON}
    options |= {"file": file, "data": data, "training": {"steps": 1, "batch_size": 64}}
    return prepare_job(directory, "create_model", {"model": model, "count": count}, **options)


@pytest.fixture(scope="module")
def task(tmp_path_factory):
    return load_task(prepare_model(tmp_path_factory.mktemp("job"), "MLP(7, 14, hidden_size=4)"))


def forecast_in_job(task, create_model, has_covariate=True):
    """Return the training, complete windows, and their forecasts with the initial weights."""

    def run_factory(history):
        windows = history.create_windows(CONTEXT_LENGTH)
        return create_model(windows), windows

    features = task._manifest.features
    features = features if has_covariate else replace(features, future_covariates=())
    history = History(task._dataset, features, 4)
    training = call_factory(run_factory, {}, history, 0, OperatorPolicy(), 1)
    windows = next(training.dataset.reader.iterate_validation_windows(6))[1]
    for parameter in filter(lambda item: item.requires_grad, training.model.parameters()):
        parameter.data += 0.03 * torch.randn_like(parameter)  # Some layers start at zero.
    batch = training.dataset.build_batch(windows)
    training.loss(training.dataset.build_tensors(batch))  # A training pass may set attributes.
    training.model.eval()
    return training, windows, predict_batch(training, batch, OperatorPolicy())


def create_table(windows):
    import pandas

    values = np.concatenate([windows.history, np.zeros_like(windows.targets)], 1)
    series, steps = np.indices(values.shape).reshape(2, -1)
    columns = {"y": values.ravel(), "promotion": windows.covariates[:, 0].ravel()}
    return pandas.DataFrame({"unique_id": series, "ds": steps, **columns})


def assert_equal_forecasts(actual, expected, is_sampled):
    """Two sets of samples give quantiles that differ by a part of the distribution's width."""
    assert actual.shape == expected.shape and np.isfinite(expected).all()
    if is_sampled:
        width = np.ptp(expected, axis=-1).mean()
        assert np.abs(actual - expected).mean() <= 0.12 * width + 1e-3
    else:
        np.testing.assert_allclose(actual, expected, rtol=2e-5, atol=2e-4)


def compare_with_neuralforecast(task, name, loss=None, **options):
    from neuralforecast import NeuralForecast, models
    from neuralforecast.losses import pytorch as losses

    def create_model(_=None):
        model_type = getattr(models, name)
        parameters = inspect.signature(model_type).parameters
        settings = {key: value for key, value in SMALL_SIZES.items() if key in parameters}
        settings |= {"futr_exog_list": ["promotion"]} if model_type.EXOGENOUS_FUTR else {}
        if loss:
            settings["loss"] = settings["valid_loss"] = eval(
                loss, vars(losses) | {"LEVELS": LEVELS}
            )
        settings |= {"input_size": 14, "scaler_type": "standard", "max_steps": 0} | options
        return model_type(HORIZON, **settings, **TRAINER_OPTIONS)

    training, windows, actual = forecast_in_job(task, create_model)
    table, forecaster = create_table(windows), NeuralForecast([create_model()], freq=1)
    forecaster.fit(table[table.ds < CONTEXT_LENGTH])
    forecaster.models[0].load_state_dict(training.model.state_dict())
    result = forecaster.predict(futr_df=table[table.ds >= CONTEXT_LENGTH].drop(columns="y"))
    suffixes = {0.1: "-lo-80", 0.5: "-median", 0.9: "-hi-80"}
    columns = [result.filter(like=suffixes[level]) for level in training.quantiles]
    expected = np.hstack(columns if len(columns) > 1 else [result.iloc[:, -1:]])
    is_sampled = training.model.loss.is_distribution_output
    assert_equal_forecasts(actual, expected.reshape(len(actual), HORIZON, -1), is_sampled)


NEURALFORECAST_MODELS = """
    Autoformer BiTCN DLinear DeepNPTS DilatedRNN FEDformer GRU Informer KAN LSTM MLP NBEATS NBEATSx
    NHITS NLinear PatchTST RNN TCN TFT TiDE TimesNet VanillaTransformer
"""


@pytest.mark.parametrize("name", NEURALFORECAST_MODELS.split())
def test_neuralforecast_model(task, name):
    # With that factor, Informer selects no random subset of its queries.
    compare_with_neuralforecast(task, name, **{"factor": 9} if name == "Informer" else {})


@pytest.mark.parametrize(
    "loss",
    [
        *(f"{name}()" for name in ("FreDF", "HuberLoss", "MAPE", "MSE", "RMSE", "SMAPE")),
        *("TukeyLoss()", "MASE(7)", "QuantileLoss(0.5)", "HuberQLoss(0.5)"),
        *("IQLoss()", "HuberIQLoss()", "MQLoss(quantiles=[0.9, 0.1, 0.5])"),
        *(f"{name}(quantiles=LEVELS)" for name in ("HuberMQLoss", "GMM", "NBMM", "PMM")),
        *(
            f"DistributionLoss('{name}', quantiles=LEVELS, return_params={name == 'Normal'})"
            for name in ("ISQF", "NegativeBinomial", "Normal", "Poisson", "StudentT")
        ),
        "DistributionLoss('Tweedie', quantiles=LEVELS, rho=1.5)",
    ],
)
def test_neuralforecast_loss(task, loss):
    compare_with_neuralforecast(task, "MLP", loss)


@pytest.mark.parametrize(
    ("name", "loss", "options"),
    [
        ("LSTM", None, {"recurrent": True}),
        ("LSTM", None, {"recurrent": True, "inference_input_size": 27}),
        ("GRU", None, {"recurrent": True, "inference_input_size": 7}),
        ("DeepAR", "DistributionLoss('Normal', quantiles=LEVELS)", {"trajectory_samples": 1000}),
        ("NHITS", None, {"hist_exog_list": ["promotion"], "scaler_type": "robust"}),
    ],
)
def test_neuralforecast_option(task, name, loss, options):
    compare_with_neuralforecast(task, name, loss, **options)


@pytest.mark.parametrize(
    ("name", "loss"),
    [
        *((name, "QuantileLoss(LEVELS)") for name in ("DecoderMLP", "NHiTS", "TimeXer")),
        *((name, "MAE()") for name in ("DecoderMLP", "RecurrentNetwork", "TiDEModel")),
        *((name, "MAE()") for name in ("NBeats", "NBeatsKAN", "xLSTMTime")),
        ("DeepAR", "NormalDistributionLoss(quantiles=LEVELS)"),
        ("DecoderMLP", "NormalDistributionLoss(quantiles=LEVELS)"),
        *(
            ("TemporalFusionTransformer", loss)
            for loss in (
                *("QuantileLoss(LEVELS)", "MAPE()", "RMSE()", "SMAPE()", "PoissonLoss()"),
                *("TweedieLoss()",),
                *(
                    f"{name}DistributionLoss(quantiles=LEVELS)"
                    for name in ("Normal", "ImplicitQuantileNetwork")
                ),
            )
        ),
    ],
)
def test_pytorch_forecasting_model(task, name, loss):
    from pytorch_forecasting import TimeSeriesDataSet, metrics, models

    datasets = []

    def create_model(windows):
        datasets.append(windows.create_time_series_dataset(name[0] not in "NTx"))
        metric = eval(loss, vars(metrics) | {"LEVELS": LEVELS})
        sizes = dict(input_size=1, hidden_size=8, output_size=HORIZON) if name[0] == "x" else {}
        return getattr(models, name).from_dataset(datasets[0], loss=metric, **sizes)

    training, windows, actual = forecast_in_job(task, create_model, name[:2] not in ("NB", "xL"))
    table, covariate = create_table(windows), task._manifest.features.future_covariates[0]
    table = table.assign(
        gradcode_target=table.y,
        gradcode_time=table.ds,
        gradcode_series=table.unique_id.astype(str),
        promotion=(table.promotion - covariate.mean) / covariate.deviation,
    )
    parameters = datasets[0].get_parameters() | {"categorical_encoders": {}}
    dataset = TimeSeriesDataSet.from_parameters(parameters, table, predict=True)
    model = create_model(training.dataset)
    model.load_state_dict(training.model.state_dict())
    mode = "quantiles" if len(training.quantiles) > 1 else "prediction"
    torch.manual_seed(0)
    options = TRAINER_OPTIONS | {"enable_checkpointing": False}
    expected = model.predict(dataset, mode, trainer_kwargs=options).numpy()
    assert_equal_forecasts(actual, expected.reshape(len(actual), HORIZON, -1), "Distr" in loss)


@pytest.mark.parametrize(
    ("model", "message"),
    [
        ("MLP(7, 14, loss=losses.QuantileLoss(0.8))", r"MQLoss\(quantiles=\[0.5, 0.8\]\)"),
        ("MLP(7, 14, loss=losses.HuberQLoss(0.2))", "has q = 0.2"),
        ("MLP(7, 14, loss=type('New', (losses.MAE,), {'__module__': losses.__name__})())", "New"),
        ("LSTM(7, 14, inference_input_size=28, recurrent=True)", r"create_windows\(29\)"),
        (
            "MLP(7, 14, futr_exog_list=['promotion'], cat_exog_list=['promotion'], "
            "categorical_cardinalities={'promotion': 2})",
            "cat_exog_list",
        ),
    ],
)
def test_model_with_another_forecast_is_refused(tmp_path, model, message):
    with pytest.raises(InputError, match=message):
        prepare_model(tmp_path, model)


@pytest.mark.parametrize(
    "model",
    [
        "MLP(7, 14, hidden_size=4, loss=losses.IQLoss())",
        "Informer(7, 14, hidden_size=8, conv_hidden_size=4)",
    ],
)
def test_random_model_needs_no_declaration(tmp_path, model):
    task = load_task(prepare_model(tmp_path, model))
    assert compute_gradient(task, task.create_weights(), version=4)[1].any()


def test_declared_count_gets_the_batch_of_the_library(tmp_path):
    model = "MLP(7, 14, hidden_size=4)"
    count = "lambda outputs, batch: batch['temporal'][:, -1, -7:].sum()"  # Of available_mask.
    specs = [prepare_model(tmp_path, model, item) for item in (count, None)]
    actual, expected = (compute_batch_gradient(spec, load_task(spec))[1] for spec in specs)
    assert specs[0].inputs.has_declared_count
    np.testing.assert_allclose(actual, expected, rtol=1e-4, atol=1e-6)


def test_gradient_after_a_forecast_has_the_training_input_size(tmp_path):
    model = "LSTM(7, 14, inference_input_size=27, recurrent=True, encoder_hidden_size=4)"
    task = load_task(prepare_model(tmp_path, model))
    expected = compute_gradient(task, weights := task.create_weights(), version=2)[1]
    task.evaluate(weights)
    np.testing.assert_array_equal(compute_gradient(task, weights, version=2)[1], expected)


def test_warm_start_trains_the_quantiles_of_the_new_job(tmp_path):
    model = "MLP(7, 14, hidden_size=4, loss=losses.MQLoss(quantiles={}))".format
    train_job(prepare_model(tmp_path, model([0.4, 0.5, 0.6])), tmp_path / "first")
    spec = prepare_model(tmp_path, model(LEVELS), warm_start=tmp_path / "first")
    train_job(spec, tmp_path / "second")
    assert read_state_dict(tmp_path / "second")["loss.quantiles"].tolist() == pytest.approx(LEVELS)

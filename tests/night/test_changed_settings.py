"""The warm start and the forecast of a night whose job file has changed since its last model."""

import pytest
from data.data_fixtures import build_rows, get_date, open_task, prepare_table, read_csv, write_csv
from night.scripted_nights import ScriptedNights

from gradcode.cli.main import main
from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks import registry
from gradcode.tasks.registry import prepare_inputs, prepare_new_inputs
from gradcode.tasks.resume import prepare_resumed_inputs

SETTINGS = [
    "model.parameters=10000",
    "data.path=dataset",
    "data.future_columns=['holiday']",
    "data.covariate_paths=['holiday.csv']",
]
CHANGES = {
    "horizon": ["data.horizon=7"],
    "parameters": ["model.parameters=12000"],
    "quantiles": ["model.quantiles=[0.2, 0.5, 0.8]"],
    "covariate": [
        "data.future_columns=['holiday', 'promotion']",
        "data.covariate_paths=['holiday.csv', 'promotion.csv']",
        "data.future_defaults={promotion=0}",
    ],
    "open_column": ["data.open_column=open", "data.covariate_paths=['holiday.csv', 'open.csv']"],
}


@pytest.fixture(autouse=True)
def export_model(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    prepare_table(write_csv("history.csv", build_rows(days=range(120))), tmp_path / "dataset")
    for name, period in (("holiday", 11), ("promotion", 13), ("open", 17)):
        rows = [(get_date(day), int(day % period > 0)) for day in range(150)]
        write_csv(f"{name}.csv", rows, ("ds", name))
    config = load_job_config(None, SETTINGS)
    task = open_task(create_job_spec("job", config, prepare_inputs(config, tmp_path / "run"), 16))
    task.export(task.create_weights(), tmp_path / "model")


@pytest.mark.parametrize("change", CHANGES)
def test_optional_warm_start_that_does_not_fit_is_ignored(tmp_path, change):
    settings = [*SETTINGS, *CHANGES[change]]
    config = load_job_config(None, [*settings, "model.warm_start=model"])
    with pytest.raises(InputError, match="warm_start"):
        prepare_new_inputs(config, tmp_path / "refused", is_warm_start_optional=False)
    inputs = prepare_new_inputs(config, tmp_path / "next", is_warm_start_optional=True)
    expected = prepare_inputs(load_job_config(None, settings), tmp_path / "cold")
    assert inputs.ignores_warm_start and inputs.manifest == expected.manifest
    spec = create_job_spec("job", config, inputs, 16)
    resumed = prepare_resumed_inputs(spec, config, tmp_path / "resumed", open_input_reader(inputs))
    assert resumed.manifest == inputs.manifest


def test_optional_warm_start_that_fits_is_used(tmp_path):
    config = load_job_config(None, [*SETTINGS, "model.warm_start=model"])
    assert not prepare_new_inputs(config, tmp_path / "next", True).ignores_warm_start


def test_transient_error_does_not_drop_an_optional_warm_start(tmp_path, monkeypatch):
    def fail_once(*_):
        monkeypatch.setattr(registry, "prepare_inputs", prepare_inputs)
        raise InputError("holiday.csv is empty")

    config = load_job_config(None, [*SETTINGS, "model.warm_start=model"])
    monkeypatch.setattr(registry, "prepare_inputs", fail_once)
    inputs = prepare_new_inputs(config, tmp_path / "next", is_warm_start_optional=True)
    assert not inputs.ignores_warm_start
    assert inputs.manifest == prepare_inputs(config, tmp_path / "warm").manifest


@pytest.mark.parametrize("change", ["horizon", "covariate", "open_column"])
def test_last_model_forecasts_with_its_own_settings(tmp_path, monkeypatch, change):
    def list_options(settings):
        return [f"--set={setting}" for setting in settings]

    command = ["predict", "model", "--data=dataset", "--output=expected.csv"]
    assert main([*command, *list_options(SETTINGS)]) == 0
    nights = ScriptedNights(tmp_path, monkeypatch)
    (nights.state / "current").symlink_to(tmp_path / "model")
    nights.run_predict = lambda _: main(["predict", *nights.predict_arguments])
    options = list_options([*SETTINGS, *CHANGES[change]])
    assert nights.run_night(1, "--dataset=dataset", *options, decision="hold") == 3
    assert "--optional-warm-start" in nights.submissions[0]
    assert read_csv(nights.state / "forecast.csv") == read_csv("expected.csv")

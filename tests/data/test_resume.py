"""A resume takes the job's stored manifest, and only compares the sources with it."""

import shutil
from unittest.mock import Mock

import numpy as np
import pytest
from data.data_fixtures import create_spec, export_model, get_date, train_weights, write_csv
from msgspec.structs import replace

from gradcode.errors import InputError
from gradcode.job_file import replace_values
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.resume import prepare_resumed_inputs

ROWS = [(series_id, get_date(day), 10 + day % 7) for series_id in "ab" for day in range(80)]


def resume_job(spec, work_directory, values=None):
    config = replace_values(spec.config, values or {})
    inputs = prepare_resumed_inputs(spec, config, work_directory, open_input_reader(spec.inputs))
    return replace(spec, config=config, inputs=inputs)


@pytest.fixture
def warm_spec(tmp_path):
    table = write_csv(tmp_path / "table.csv", ROWS)
    first_spec = create_spec(tmp_path / "first", table)
    export_model(first_spec, tmp_path / "model", 1)
    export_model(first_spec, tmp_path / "other_model", 2)
    return create_spec(tmp_path / "run", table, model={"warm_start": str(tmp_path / "model")})


def test_resume_copies_the_stored_inputs_and_estimates_nothing(tmp_path, warm_spec, monkeypatch):
    failure = Mock(side_effect=AssertionError)
    monkeypatch.setattr("gradcode.tasks.forecaster.inputs.choose_features", failure)
    values = {"model.warm_start": str((tmp_path / "model").rename(tmp_path / "moved"))}
    resumed, expected = (
        resume_job(warm_spec, tmp_path / "work", values),
        train_weights(warm_spec, 1),
    )
    shutil.rmtree(tmp_path / "run")
    assert resumed.inputs == replace(warm_spec.inputs, location=str(tmp_path / "work"))
    assert np.array_equal(train_weights(resumed, 1), expected)


@pytest.mark.parametrize("name", ["other_model", None])
def test_resume_refuses_another_warm_start(tmp_path, warm_spec, name):
    with pytest.raises(InputError, match=r"has changed; model\.warm_start"):
        resume_job(
            warm_spec, tmp_path / "work", {"model.warm_start": name and str(tmp_path / name)}
        )


@pytest.mark.parametrize("revision", [3, 4, JOB_REVISION])
def test_resume_refuses_one_changed_target(tmp_path, revision):
    spec = create_spec(tmp_path / "run", write_csv(tmp_path / "table.csv", ROWS), revision=revision)
    write_csv(tmp_path / "table.csv", [("a", get_date(0), 11), *ROWS[1:]])
    with pytest.raises(InputError, match=r"table\.csv' has other rows"):
        resume_job(spec, tmp_path / "work")

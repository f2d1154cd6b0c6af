import re
from datetime import datetime
from pathlib import Path

import msgspec
import pytest

from gradcode.common.deadline import compute_stop_time, parse_time
from gradcode.errors import InputError
from gradcode.job_file import flatten_config, load_job_config, replace_values
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, Region, create_job_spec


def test_defaults_need_no_file():
    assert load_job_config(None) == JobConfig()


def test_overrides_replace_values_of_the_file(tmp_path):
    path = tmp_path / "job.toml"
    path.write_text("\ufeffseed = 3\n[model]\nparameters = 1e5\narguments = {width = 1, depth = 2}")
    overrides = ["seed=4", "coding.routing=merged", "data.id_column=7", "model.arguments.depth=5"]
    config = load_job_config(path, overrides)
    assert (config.seed, config.model.parameters) == (4, 100_000)
    assert (config.coding.routing, config.data.id_column) == ("merged", "7")
    assert config.model.arguments == {"width": 1, "depth": 5}


def test_paths_are_relative_to_where_they_are_written(tmp_path, monkeypatch):
    path = tmp_path / "jobs" / "job.toml"
    path.parent.mkdir()
    path.write_text('model.factory = "net.py:create"\ndata.path = "s3://bucket/history"')
    monkeypatch.chdir(tmp_path)
    config = load_job_config("jobs/job.toml", ["model.warm_start=yesterday"])
    assert config.model.factory == f"{tmp_path}/jobs/net.py:create"
    assert config.model.warm_start == f"{tmp_path}/yesterday"
    assert config.data.path == "s3://bucket/history"


def test_toml_times_are_deadlines(tmp_path):
    (tmp_path / "job.toml").write_text("training.deadline = 06:00:00")
    assert load_job_config(tmp_path / "job.toml").training.deadline == "06:00:00"


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("coding.max_lairs=1", "unknown key coding.max_lairs; did you mean coding.max_liars?"),
        ("steps=1", "did you mean training.steps?"),
        ("coding.max_liars=-1", "coding.max_liars = -1 is invalid: expected int >= 0"),
        ("training.optimizer=fast", "training.optimizer = 'fast' is invalid: expected one of"),
        ("coding.schedule=static", "coding.schedule has been removed: delete it"),
        ("coding.shared_optimizer=true", "coding.shared_optimizer has been removed: delete it"),
        ("coding.routing=fleet", 'coding.routing = "fleet" has been removed: delete it'),
        ("training.learning_rate=nan", "training.learning_rate = nan is invalid"),
        ("training.steps=1.5", "training.steps = 1.5 is invalid"),
        ("training.deadline=soon", "training.deadline = 'soon' is invalid"),
        ("data.path=", "data.path is empty"),
        ("coding.placement=repetition", "coding.placement has been removed: delete it"),
        ("coding=1", "unknown key coding"),
        ("seed", "--set seed is not of the form KEY=VALUE"),
    ],
)
def test_bad_override_is_named(override, message):
    with pytest.raises(InputError, match=re.escape(message)):
        load_job_config(None, [override])


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"seed = 1\nseed 2", "line 2"),
        (b"\xff", "not valid TOML"),
        (b"[a]\nb = 1", "key a.b"),
        (b'[coding]\nplacement = "declustered"', "coding.placement has been removed"),
    ],
)
def test_bad_file_is_named(tmp_path, content, message):
    (tmp_path / "job.toml").write_bytes(content)
    with pytest.raises(InputError, match=f"job.toml.*{message}"):
        load_job_config(tmp_path / "job.toml")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("1h30m", datetime(2030, 1, 1, 23, 30)),
        ("0.5d", datetime(2030, 1, 2, 10)),
        ("23:00", datetime(2030, 1, 1, 23)),
        ("6:00", datetime(2030, 1, 2, 6)),
        ("2030-01-05T04:00", datetime(2030, 1, 5, 4)),
    ],
)
def test_parse_time(text, expected):
    assert parse_time(text, "key", datetime(2030, 1, 1, 22)) == expected.timestamp()


def test_stop_time_leaves_more_time_for_a_larger_export_but_most_for_training():
    small, large = (compute_stop_time(20_000, 0, count, 100) for count in (2 * 10**6, 2 * 10**8))
    assert 19_000 < large < small < 20_000
    assert compute_stop_time(30, 0, 2 * 10**8, 100) == 20


def test_every_key_is_documented_with_its_default():
    text = (Path(__file__).parents[2] / "docs" / "configuration.md").read_text()
    documented = dict(re.findall(r"^\| `([\w.]+)` \|(.*?)\|", text, re.MULTILINE))
    defaults = flatten_config(JobConfig())
    assert documented.keys() == defaults.keys()
    for key, value in defaults.items():
        if isinstance(value, int | float | str):
            assert documented[key].strip(" `") == str(value).lower(), key


def test_stored_job_with_removed_modes_decodes_and_has_the_default_routing():
    coding = {"schedule": "static", "routing": "fleet", "shared_optimizer": False}
    config = msgspec.convert({"coding": coding}, JobConfig)
    config = replace_values(config, {"training.steps": 7})  # As a resume does.
    inputs = JobInputs("", (Region("weights", 4096),), "")
    assert create_job_spec("job", config, inputs, 16).routing == "site"

"""`prepare --append` attributes an error to its table only if nothing else explains it."""

import pytest
from data.data_fixtures import HEADER, build_rows, get_date, run_command, write_table

from gradcode.cli.main import main
from gradcode.errors import ExitStatus

CALENDAR_ROWS = [(get_date(day), day % 2) for day in range(90)]
JOB = """[data]
duplicates = "sum"
frequency = "day"
future_columns = ["holiday"]
covariate_paths = ["calendar.csv"]
"""


@pytest.fixture
def append_table(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "job.toml").write_text(JOB)
    write_table(tmp_path / "calendar.csv", CALENDAR_ROWS, ("ds", "holiday"))
    write_table(tmp_path / "day.csv", build_rows(days=[60]))
    run_command("prepare", write_table(tmp_path / "old.csv", build_rows()), "out", "--job=job.toml")
    return lambda *options: main(
        ["prepare", "day.csv", "out", "--append", "--job=job.toml", *options]
    )


@pytest.mark.parametrize(
    ("rows", "header"),
    [
        ([("a", get_date(60), "many")], HEADER),
        ([("a", get_date(59), 1)], HEADER),
        ([("a", get_date(6000), 1)], HEADER),
        ([("a", get_date(60), 1, 0)], (*HEADER, "holiday")),
        ([("a", 1)], ("unique_id", "y")),
        ([], HEADER),
    ],
    ids=["value", "overlap", "date", "covariate", "column", "empty"],
)
@pytest.mark.parametrize("options", [[], ["--set=data.decimal_mark=','"]])
def test_bad_table_has_its_own_status(tmp_path, append_table, rows, header, options):
    write_table(tmp_path / "day.csv", rows, header)
    assert append_table(*options) == ExitStatus.BAD_INPUT
    assert append_table(*options, "--report-table-errors") == ExitStatus.BAD_TABLE


@pytest.mark.parametrize(
    "setting",
    [
        "covariate_paths=['absent.csv']",
        "future_columns=['holiday', 'holliday']",
        "last_complete=dya",
        "encoding=utf-88",
        "encoding=utf-16",
        "time_format='%d.%m.%Y'",
        "time_format=integer",
        "id_column=lane",
        "overlap=ad",
    ],
)
def test_bad_setting_is_not_attributed_to_the_table(append_table, setting):
    assert append_table(f"--set=data.{setting}", "--report-table-errors") == ExitStatus.BAD_INPUT
    assert append_table("--report-table-errors") == ExitStatus.DONE


@pytest.mark.parametrize("name", ["calendar.csv", "out/dataset.json"])
def test_other_bad_file_is_not_attributed_to_the_table(tmp_path, append_table, name):
    (tmp_path / name).write_text("{")
    assert append_table("--report-table-errors") == ExitStatus.BAD_INPUT

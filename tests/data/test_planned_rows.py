"""A dataset of sums that takes appends stores no planned rows. Covariate tables have them."""

from itertools import product
from pathlib import Path

import pytest
from data.data_fixtures import HEADER, create_spec, get_date, open_task, run_command, write_csv
from data.test_append_sequences import SPLIT_STAGES
from data.test_appends import list_seeds
from data.test_covariate_tables import read_column

from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError
from gradcode.ingest.prepare import prepare_dataset
from gradcode.ingest.prepare_options import PrepareOptions
from gradcode.job_file import replace_values
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.resume import prepare_resumed_inputs

WEEKLY_SUMS = {"frequency": "week", "duplicates": "sum", "future_columns": ("x",)}
WEEKLY_JOB = '[data]\nfrequency = "week"\nduplicates = "sum"\nfuture_columns = ["x"]\n'
LISTED_PLAN = '--set=data.covariate_paths=["plan.csv"]'


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("job.toml").write_text(WEEKLY_JOB)


def write_days(path, ids, target_days, planned_days, promotion_days=()):
    rows = [
        (name, get_date(day), 5 if day in target_days else "", int(day in promotion_days))
        for name, day in product(ids, [*target_days, *planned_days])
    ]
    return write_csv(path, rows, (*HEADER, "x"))


def write_first_export(path="export.csv"):
    """The targets end on Monday, day 70. Days 72 to 74 and 80 have a promotion."""
    return write_days(path, "ab", range(71), range(71, 84), [72, 73, 74, 80])


def prepare_as_release_0_4_1(table, location="dataset"):
    options = PrepareOptions(stores_plans=True)
    prepare_dataset(str(table), str(location), DataConfig(**WEEKLY_SUMS), options)


def run_prepare(table, *options):
    options += ("--append",) * Path("dataset/dataset.json").exists()
    run_command("prepare", table, "dataset", "--job=job.toml", *options)


def assert_refused(pattern, table, *options):
    pointer = Path("dataset/dataset.json").read_bytes()
    with pytest.raises(InputError, match=pattern):
        run_prepare(table, *options)
    assert Path("dataset/dataset.json").read_bytes() == pointer


def count_promotion_days(location, *covariate_paths):
    """Return the count of each series in weeks 10 and 11, as a job reads it."""
    keys = {"covariate_paths": covariate_paths, "future_defaults": {"x": 0}, "horizon": 2}
    dataset = open_task(create_spec(Path("run"), location, **WEEKLY_SUMS, **keys)).dataset
    return (7 * read_column(dataset, 10, 12)).round(4).tolist()


def compute_expected_digest(*target_days):
    table = write_days("expected.csv", "ab", *target_days)
    return prepare_dataset(table, "expected", DataConfig(**WEEKLY_SUMS)).dataset.digest


def test_first_table_with_a_planned_row_is_refused():
    with pytest.raises(InputError, match=r"export.csv.*'a', time '2024-03-12'.*covariate_paths"):
        run_prepare(write_first_export())
    assert find_dataset("dataset") is None


@pytest.mark.parametrize("options", [[], [LISTED_PLAN], ["--replace"]])
def test_append_with_a_planned_row_of_no_covariate_table_is_refused(options):
    run_prepare(write_days("history.csv", "ab", range(70), []))
    write_days("plan.csv", "ab", [], range(71, 77))
    assert_refused("covariate and no target", write_days("1.csv", "ab", [70], [71]), *options)


def test_row_without_any_value_needs_no_declaration():
    run_prepare(write_days("history.csv", "ab", range(70), []))
    run_prepare(write_csv("1.csv", [("a", get_date(71), "", "")], (*HEADER, "x")))
    assert find_dataset("dataset").digest == compute_expected_digest(range(70), [])


@pytest.mark.parametrize("stages", [[[]], [[stage] for stage in SPLIT_STAGES]])
@pytest.mark.parametrize("option", [LISTED_PLAN, "--set=data.empty_targets=skip"])
def test_one_key_leaves_the_planned_rows_out(option, stages):
    write_first_export("plan.csv")
    for options in stages:
        run_prepare(write_first_export(), option, *options)
    assert find_dataset("dataset").digest == compute_expected_digest(range(71), [])
    assert count_promotion_days("dataset", "plan.csv") == [[3, 1]] * 2


@pytest.mark.parametrize("values", [(0, 3, "", 0), (0, "", 0, 3)])
def test_listed_export_gives_a_day_the_mean_of_its_shipments(values):
    Path("exports").mkdir()
    write_days("exports/0.csv", "ab", range(70), range(70, 84), [70, 71])
    rows = [("a", get_date(70), "", 9), *(("a", get_date(70), 5, value) for value in values)]
    rows += [("b", get_date(70), 5, 4), ("b", get_date(72), "", 9), ("b", get_date(72), "", 2)]
    write_csv("exports/1.csv", rows, (*HEADER, "x"))
    run_prepare("exports", '--set=data.covariate_paths=["exports"]')
    assert count_promotion_days("dataset", "exports") == [[1 + 1, 0], [4 + 1 + 2, 0]]


def test_job_on_a_table_reads_its_planned_rows():
    assert count_promotion_days(write_first_export()) == [[3, 1]] * 2


@pytest.mark.parametrize("is_earlier", [False, True])
def test_job_on_a_dataset_resumes_on_its_table_with_planned_rows(is_earlier):
    if is_earlier:
        prepare_as_release_0_4_1(write_first_export())
    else:
        run_prepare(write_first_export(), "--set=data.empty_targets=skip")
    spec = create_spec(Path("run"), "dataset", **WEEKLY_SUMS, horizon=2, future_defaults={"x": 0})
    config = replace_values(spec.config, {"data.path": "export.csv"})
    prepare_resumed_inputs(spec, config, Path("resumed"), open_input_reader(spec.inputs))
    assert Path("resumed/blobs", find_dataset("dataset").digest).exists()


def test_cleared_sum_loses_the_values_of_its_cancelled_shipments():
    run_prepare(write_days("history.csv", "ab", range(77), [], range(70, 77)))
    table = write_days("window.csv", "a", range(70, 77), [], [70])
    run_prepare(table, "--set=data.overlap=replace_periods")
    assert count_promotion_days("dataset") == [[1, 0], [0, 0]]


@pytest.mark.parametrize("stages", [[[]], [[stage] for stage in SPLIT_STAGES]])
def test_stored_plan_is_removed_only_with_a_covariate_table_and_its_current_period(stages):
    prepare_as_release_0_4_1(write_first_export())
    assert count_promotion_days("dataset") == [[3, 1]] * 2
    write_days("plan.csv", "ab", [], range(72, 77), [73])
    assert_refused("planned 'x'.*covariate_paths", today := write_days("1.csv", "ab", [71], []))
    assert_refused("series 'a'.*2024-03-11.*--replace", today, LISTED_PLAN)
    assert_refused("series 'b'", write_days("week.csv", "a", [70], []), LISTED_PLAN, "--replace")
    for options in stages:
        run_prepare(write_days("week.csv", "ab", [70], []), LISTED_PLAN, "--replace", *options)
    run_prepare(today)
    assert find_dataset("dataset").digest == compute_expected_digest(range(72), [])
    assert count_promotion_days("dataset", "plan.csv") == [[1, 0]] * 2


def test_stored_plan_within_the_current_period_needs_a_covariate_table():
    prepare_as_release_0_4_1(write_days("export.csv", "ab", range(71), range(71, 77), [72]))
    table = write_days("week.csv", "ab", [70], [])
    assert_refused("planned 'x'.*covariate_paths", table, "--replace")
    write_days("plan.csv", "ab", [], [])
    run_prepare(table, "--replace", LISTED_PLAN)
    assert count_promotion_days("dataset", "plan.csv") == [[0, 0]] * 2


def test_summed_file_with_planned_rows_may_stay_in_its_directory(caplog):
    Path("tables").mkdir()
    write_days("tables/0.csv", "ab", range(70), range(70, 84), [72])
    prepare_as_release_0_4_1("tables")
    write_days("plan.csv", "ab", [], range(71, 77))
    write_days("tables/1.csv", "ab", [70], [])
    run_prepare("tables", LISTED_PLAN, "--set=data.overlap=add")
    assert "no longer has planned values from 2024-03-11 on" in caplog.text
    assert find_dataset("dataset").digest == compute_expected_digest(range(71), [])


def test_stored_plan_is_removed_from_groups_that_are_written_in_several_tiles():
    prepare_as_release_0_4_1(write_first_export())
    write_days("plan.csv", "ab", [], range(90, 97))
    Path("tables").mkdir()
    for start in range(70, 90, 2):
        write_days(f"tables/{start}.csv", "ab", [start, start + 1], [], [start])
    options = PrepareOptions(appends=True, replaces_values=True, memory_limit=100)
    prepared = prepare_dataset(
        "tables", "dataset", DataConfig(covariate_paths=("plan.csv",)), options
    )
    assert prepared.dataset.digest == compute_expected_digest(range(90), [], range(70, 90, 2))


@pytest.mark.parametrize(
    ("plan_location", "expected"),
    [("separate", "right"), ("listed", "right"), ("mixed", "refused")],
)
@pytest.mark.parametrize("index", list_seeds(1, 2))
def test_sequences_agree_with_the_oracle(tmp_path, monkeypatch, index, plan_location, expected):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks")
    from planned_sequences import run_sequence

    for seed in [range(4), range(4, 22)][index]:
        (directory := tmp_path / str(seed)).mkdir()
        assert (outcome := run_sequence(seed, plan_location, directory))[0] == expected, outcome

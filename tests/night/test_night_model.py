"""Seeded sequences of nights under faults give the dataset of a model of docs/night.md.

The model keeps each table as a dictionary of cells, and uses no code of gradcode.
"""

import json
import random
import shutil
from itertools import count

import pytest
from data.data_fixtures import get_date, write_csv
from data.test_appends import list_seeds
from night import test_night_appends
from night.test_night_appends import read_targets

from gradcode.dataset.reader import find_dataset
from gradcode.night import commands

nights = test_night_appends.nights
DEPOT_IDS = [f"depot-{index:02}" for index in range(14)]
TABLE_NAMES = ["history.csv", "days", "corrections.csv"]
FAULTS = ["calendar", "setting", "outage", "kill_before_commit", "kill_after_commit", "predict"]
CHANGES = ["history", "day", "duplicate", "standing", "correction", "depots", "bad_table"]
NIGHT_COUNT = 9


class NightModel:
    """Values are unique, so a file equals an earlier one only if it is unchanged."""

    def __init__(self, has_sums):
        self.has_sums, self.cells, self.appended_files = has_sums, {}, []
        self.tables = {name: {} for name in TABLE_NAMES}  # The cells of each file.
        self.waiting_tables = []  # None: a malformed one.

    def append_data_table(self, name):
        """Return False if the table is refused."""
        files = list(self.tables[name].values())
        if sum(map(len, files)) > len({cell for file in files for cell in file}):
            return False
        later_names = TABLE_NAMES[TABLE_NAMES.index(name) + 1 :]
        later_files = [file for later in later_names for file in self.tables[later].values()]
        for file in [file for file in files if file not in self.appended_files]:
            self.cells |= file
            self.appended_files = [
                other
                for other in [*self.appended_files, file]
                if other not in later_files or not other.keys() & file.keys()
            ]
        return True

    def run_night(self, fault, fault_index):
        """Return the status of the append stage. The fault meets the append at fault_index."""
        status = 0
        for index, table in enumerate([*TABLE_NAMES, *self.waiting_tables]):
            if index == fault_index and fault in ("outage", "kill_before_commit"):
                return 1
            is_killed = index == fault_index and fault == "kill_after_commit"
            if isinstance(table, str):
                status = status if self.append_data_table(table) else 2
            else:
                status = status if table else 2
                if table and not (self.has_sums and table in self.appended_files):
                    self.cells |= table
                    self.appended_files.append(table)
                self.waiting_tables = self.waiting_tables[not is_killed :]
            if is_killed:
                return 1
        return status


class NightSequence:
    def __init__(self, nights, directory, seed, has_sums, renames_table):
        self.nights, self.directory, self.model = nights, directory, NightModel(has_sums)
        self.generator, self.values, self.numbers = random.Random(seed), count(1), count()
        self.last_day, self.renames_table = 59, renames_table
        (directory / "days").mkdir()
        self.write_file("history.csv", "", self.draw_cells(["a", *DEPOT_IDS], range(60)))
        self.write_file("days", "0.csv", self.draw_cells("b", range(60)))
        self.write_file("corrections.csv", "", self.draw_cells("a", [3]))

    def draw_cells(self, ids, days):
        return {(name, str(get_date(day))): next(self.values) for name in ids for day in days}

    def write_file(self, table, name, cells):
        self.model.tables[table][name] = cells
        write_csv(self.directory / table / name, [(*cell, y) for cell, y in cells.items()])

    def deliver_table(self, cells):
        rows = [(*cell, y) for cell, y in cells.items()] if cells else [("a", get_date(1), "x")]
        write_csv(self.nights.incoming / f"{next(self.numbers):03}.csv", rows)
        self.model.waiting_tables.append(cells)

    def apply_change(self, change):
        tables, day = self.model.tables, self.generator.randrange(6)
        if change == "history":
            cells = self.draw_cells("a", [day, self.last_day])
            self.write_file("history.csv", "", tables["history.csv"][""] | cells)
        elif change == "day":
            self.last_day += 1
            self.write_file("days", f"{self.last_day}.csv", self.draw_cells("b", [self.last_day]))
        elif change == "duplicate" and not self.model.has_sums:
            self.write_file("days", "late.csv", self.draw_cells("b", [day]))
        elif change == "standing":
            cells = tables["corrections.csv"][""] | self.draw_cells("a", [day])
            self.write_file("corrections.csv", "", cells)
        elif change == "correction":
            self.deliver_table(self.draw_cells("ab", [day]))
        elif change == "bad_table":
            self.deliver_table(None)

    def deliver_depot_weeks(self):
        """The small depot has less than a tenth of the usual rows."""
        days = range(self.last_day + 1, self.last_day + 8)
        for ids in (DEPOT_IDS[:1], DEPOT_IDS[1:]):
            self.deliver_table(self.draw_cells(ids, days))
        self.last_day = days[-1]

    def run_night(self, day, fault):
        nights, model, data = self.nights, self.model, ""
        write_csv(self.directory / "x.csv", [(get_date(d), d % 2) for d in range(200)], ("ds", "x"))
        if model.has_sums:
            data = 'frequency = "day"\nduplicates = "sum"\noverlap = "replace"\n'
        calendar = "absent.csv" if fault == "calendar" else "x.csv"
        data += f'missing = "zero"\nfuture_columns = ["x"]\ncovariate_paths = ["{calendar}"]\n'
        data += 'last_complete = "dya"' * (fault == "setting")
        nights.job_file.write_text(f"[data]\n{data}")
        fault_index = self.generator.randrange(len(TABLE_NAMES) + len(model.waiting_tables))
        append_indices, run_command = count(), commands.run_command

        def run_with_fault(command, *arguments, **options):
            is_due = command == "prepare" and next(append_indices) == fault_index
            if (is_due and fault == "outage") or command == fault:
                return 1
            if is_due and fault == "kill_before_commit":
                raise KeyboardInterrupt
            status = run_command(command, *arguments, **options)
            if is_due and fault == "kill_after_commit":
                raise KeyboardInterrupt
            return status

        options = [f"--data={self.directory / name}" for name in TABLE_NAMES]
        if self.renames_table:  # A dataset of sums knows a file by its bytes, as the model does.
            path = self.directory / f"corrections-{next(self.numbers)}.csv"
            options[-1] = f"--data={shutil.copy(self.directory / TABLE_NAMES[-1], path)}"
        status = 2 if fault in ("calendar", "setting") else model.run_night(fault, fault_index)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(commands, "run_command", run_with_fault)
            if fault.startswith("kill"):
                with pytest.raises(KeyboardInterrupt):
                    nights.run_night(day, *options)
            else:
                assert nights.run_night(day, *options) == (status or int(fault == "predict"))
                self.check_results(day, {"append": status, "predict": fault == "predict"})
        targets = read_targets(nights.state / "dataset")
        assert {cell: y for cell, y in targets.items() if y} == model.cells

    def check_results(self, day, failures):
        directory = self.nights.state / f"nights/2030-01-0{day}"
        summary = json.loads((directory / "summary.json").read_text())
        for text in (str(summary["problems"]), (directory / "report.html").read_text()):
            for stage in ("tokens", "append", "train", "predict", "cleanup"):
                assert (f"The {stage} stage failed" in text) == bool(failures.get(stage))
            for table in self.nights.state.glob(f"rejected/{directory.name}*/*"):
                assert f"Not in the dataset: {table}" in text


@pytest.mark.parametrize(
    ("has_sums", "renames_table"), [(False, False), (True, False), (True, True)]
)
@pytest.mark.parametrize("seed", list_seeds(1, 8))
def test_nights_give_the_dataset_of_the_model(nights, tmp_path, seed, has_sums, renames_table):
    sequence = NightSequence(nights, tmp_path, seed, has_sums, renames_table)
    generator, model = sequence.generator, sequence.model
    sequence.run_night(1, "")
    faults = generator.sample([*FAULTS, ""], NIGHT_COUNT - 2)
    for day, fault in enumerate([*faults, ""], 2):
        if model.tables["days"].pop("late.csv", None):
            (tmp_path / "days/late.csv").unlink()
        changes = generator.sample(CHANGES, 3)
        for change in changes:
            sequence.apply_change(change)
        if "depots" in changes:
            sequence.deliver_depot_weeks()
        sequence.run_night(day, fault)
        if "depots" in changes or generator.random() < 0.5:  # No later row precedes those weeks.
            sequence.run_night(day, "")
    rows = [(*cell, y) for cell, y in model.cells.items()]
    table, location = write_csv(tmp_path / "final.csv", rows), tmp_path / "expected"
    nights._run_command("prepare", table, location, "--job", nights.job_file)
    assert find_dataset(str(nights.state / "dataset")).digest == find_dataset(str(location)).digest

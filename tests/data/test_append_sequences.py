"""Each of a random sequence of appends equals one prepare of the rows, or changes nothing."""

import random
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta, timezone

import pytest
from data.data_fixtures import HEADER, prepare_rows, read_series, run_command, write_csv
from data.test_appends import list_seeds

from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError

TRANSITION_TIME = datetime(2025, 10, 26, 1, tzinfo=UTC)
DATE_FORMATS = ["%d/%m/%Y", "%m/%d/%Y", "%m.%d.%Y", "%d-%b-%y"]
SPLIT_STAGES = ["--scan=2/2", "--scan=1/2", "--write=1/2", "--write=2/2", "--commit=2"]
SERIES_IDS = "abc"
OPERATIONS = [
    "new",
    "grown",
    "grown",
    "repeated",
    "corrected",
    "foreign",
    "partitioned",
    "parallel",
]


class AppendSequence:
    """A row is (id, step, target), and step 0 is TRANSITION_TIME."""

    def __init__(self, directory, seed):
        self.directory, self.location = directory, directory / "dataset"
        self.generator = generator = random.Random(seed)
        self.duplicates, self.is_hourly = ("sum", "error")[seed % 2], seed % 4 < 2
        self.offsets = generator.choice([(2, 1), (2, 1), (1, 2), (-4, -5), (2, 0)])
        self.style = generator.choice(DATE_FORMATS), generator.choice(".,")
        self.files, self.next_step = {}, -70  # The latest rows by the name of a file.
        options = [f"--set=data.duplicates={self.duplicates}", "--set=data.overlap=replace"]
        if not self.is_hourly and generator.random() < 0.5:
            options.append(f"--set=data.time_format={self.style[0]}")
        self.files["history.csv"] = rows = [("a", -71, 0.5), *self.create_rows(66)]
        run_command("prepare", self.write_file("history.csv", rows), self.location, *options)

    def create_rows(self, step_count):
        steps = range(self.next_step, self.next_step + step_count)
        self.next_step = steps.stop
        return [(n, s, self.generator.randrange(1000, 9999)) for n in SERIES_IDS for s in steps]

    def format_time(self, step, date_format):
        if not self.is_hourly:
            return f"{TRANSITION_TIME + timedelta(step):{date_format}}"
        zone = timezone(timedelta(hours=self.offsets[step >= 0]))
        return (TRANSITION_TIME + timedelta(hours=step)).astimezone(zone).isoformat()

    def write_file(self, name, rows, style=None, first_column=0):
        (date_format, mark), path = style or self.style, self.directory / "tables" / name
        marks = str.maketrans(".,", ".," if mark == "." else ",.")
        texts = [
            (series_id, self.format_time(step, date_format), f"{y:,}".translate(marks))
            for series_id, step, y in self.generator.sample(rows, len(rows))
        ]
        path.parent.mkdir(parents=True, exist_ok=True)
        texts = [row[first_column:] for row in texts]
        return write_csv(path, texts, HEADER[first_column:], delimiter=";")

    def append_table(self, table, is_split=False):
        for options in [[stage] for stage in SPLIT_STAGES] if is_split else [[]]:
            run_command("prepare", table, self.location, "--append", *options)

    def run_operation(self, operation):
        """Update self.files only if the append succeeds."""
        generator, name = self.generator, f"{self.next_step}.csv"
        step_count = generator.randint(1, 3)
        if operation == "parallel":
            rows = self.create_rows(step_count)
            files = {f"{n}{name}": [row for row in rows if row[0] == n] for n in SERIES_IDS}
            with ThreadPoolExecutor() as executor:
                list(executor.map(self.append_table, [self.write_file(*f) for f in files.items()]))
            self.files |= files
            return
        if operation == "partitioned":
            rows, table = self.create_rows(step_count), self.directory / "tables" / name[:-4]
            for series_id in SERIES_IDS:
                part = [row for row in rows if row[0] == series_id]
                self.write_file(f"{table}/unique_id={series_id}/part.csv", part, first_column=1)
            name = table.name
        elif operation == "foreign":  # Its last row shows its style: October 25, and a fraction.
            rows = [*self.create_rows(step_count), (f"d{name}", -5 if self.is_hourly else -1, 0.5)]
            style = generator.choice(DATE_FORMATS[:3]), generator.choice(".,")
            table = self.write_file(name, rows, style)
        elif operation == "new":
            table = self.write_file(name, rows := self.create_rows(step_count))
        else:
            name = generator.choice([name for name in self.files if name.endswith(".csv")])
            rows = self.files[name] + (self.create_rows(step_count) if operation == "grown" else [])
            if operation == "corrected":
                index = generator.randrange(len(rows))
                rows[index] = (*rows[index][:2], rows[index][2] + 1)
            table = self.write_file(name, rows)
        self.append_table(table, is_split=generator.random() < 0.3)
        self.files[name] = rows

    def assert_dataset_rows(self):
        rows = [row for rows in self.files.values() for row in rows]
        dataset, expected = find_dataset(str(self.location)), {}
        for series_id, _, target in sorted(rows):
            expected.setdefault(series_id, []).append(target)
        assert {
            n: list(targets.values()) for n, targets in read_series(dataset).items()
        } == expected
        rows = [(name, self.format_time(step, "%Y-%m-%d"), y) for name, step, y in rows]
        assert (
            dataset.digest == prepare_rows(self.directory, rows, duplicates=self.duplicates).digest
        )


@pytest.mark.parametrize("seed", list_seeds(4, 24))
def test_random_appends_equal_one_prepare_or_change_nothing(tmp_path, seed):
    sequence, has_foreign_file = AppendSequence(tmp_path, seed), False
    for operation in sequence.generator.sample(OPERATIONS, len(OPERATIONS)):
        pointer = (sequence.location / "dataset.json").read_bytes()
        try:
            sequence.run_operation(operation)
        except InputError as error:
            assert has_foreign_file and "ambiguous" in str(error)
            assert (sequence.location / "dataset.json").read_bytes() == pointer
        has_foreign_file |= operation == "foreign"
        sequence.assert_dataset_rows()

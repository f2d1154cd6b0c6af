"""Runs seeded sequences of deliveries with plans, and compares each dataset with an oracle.

Usage: python benchmarks/planned_sequences.py [--seeds 0:2600] [--earlier-source CHECKOUT/src]

A sequence has three series, one future column and seven deliveries. Its plan is in a table of its
own (`separate`), in exports that data.covariate_paths lists too (`listed`), or in exports without
a declaration (`mixed`). An earlier release makes the first delivery of two sequences in seven, with
its plan in the export. The oracle is a model of docs/data.md and docs/covariates.md.
"""

import argparse
import json
import logging
import math
import os
import random
import subprocess
import sys
from collections import Counter, defaultdict
from contextlib import ExitStack
from datetime import date, timedelta
from functools import partial
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory

import numpy as np

from gradcode.dataset.covariate_join import JoinedDataset
from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError
from gradcode.ingest.prepare import prepare_dataset
from gradcode.ingest.prepare_options import PrepareOptions
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import open_blob_reader
from gradcode.tasks.forecaster.covariates import create_join

PLAN_LOCATIONS = ["separate", "listed", "mixed"]
SERIES_IDS, DELIVERY_COUNT, CHECKED_DAY_COUNT = "abc", 7, 190
FIRST_DATE = date(2024, 1, 1)  # A Monday.
RULES = {
    "export": ["replace", "replace_periods"],
    "window": ["replace", "replace_periods"],
    "directory": ["error", "add", "replace"],
    "increments": ["error", "add", "replace"],
}
EARLIER_RELEASE_SOURCE = """
import json, sys
from gradcode.ingest.prepare import prepare_dataset
from gradcode.schema.config import DataConfig
for table, location, keys in map(json.loads, sys.stdin):
    prepare_dataset(table, location, DataConfig(future_columns=("x",), **keys))
    print(flush=True)
"""


def get_period(frequency, day):
    month = (FIRST_DATE + timedelta(day)).month - 1
    return {"day": day, "week": day // 7, "month": month}[frequency]


class Deliveries:
    """Draws the tables of a sequence. A row is (series id, day, target or None, x)."""

    def __init__(self, seed):
        self.random = generator = random.Random(seed)
        self.frequency = generator.choice(["week", "week", "month", "day"])
        self.layout = generator.choice(list(RULES))
        self.rule = generator.choice(RULES[self.layout])
        self.default = generator.choice([None, 0])
        self.keeps_elapsed_days = generator.random() < 0.4
        self.shipments, self.plan, self.day_count = [], {}, 0
        self.add_days(generator.randrange(70, 95))
        self.history_day_count = self.find_period_start(self.day_count - 8)

    def find_period_start(self, day):
        period = get_period(self.frequency, day)
        return next(
            start for start in range(day + 1) if get_period(self.frequency, start) == period
        )

    def add_days(self, count):
        """Series a ships every day. A shipment's x can differ from the planned one."""
        generator, days = self.random, range(self.day_count, self.day_count + count)
        for name in SERIES_IDS:
            is_idle = name != "a" and days.start and generator.random() < 0.35
            for day in days:
                value = self.plan.get((name, day))
                if value is None or generator.random() < 0.3:
                    value = generator.randrange(4)
                for _ in range(0 if is_idle else generator.randint(name == "a" or not day, 2)):
                    self.shipments.append((name, day, generator.randint(1, 9), value))
        self.day_count = days.stop
        if not self.keeps_elapsed_days:
            self.plan = {key: value for key, value in self.plan.items() if key[1] >= days.stop}
        for name in SERIES_IDS:
            if name == "a" or generator.random() < 0.7:
                self._revise_plan(name)

    def _revise_plan(self, name):
        """The plan is extended, changed and shortened."""
        generator = self.random
        stop = self.day_count + generator.randint(8 if name == "a" else 0, 30)
        for day in range(self.day_count, CHECKED_DAY_COUNT):
            if day >= stop:
                self.plan.pop((name, day), None)
            elif (name, day) not in self.plan or generator.random() < 0.2:
                self.plan[name, day] = generator.randrange(4)

    def cancel_shipments(self, days):
        name, start = self.random.choice("bc"), self.random.choice(days)
        days = range(max(start, 1), min(start + self.random.choice([1, 10]), days.stop))
        self.shipments = [row for row in self.shipments if row[0] != name or row[1] not in days]

    def select_shipments(self, start, stop=CHECKED_DAY_COUNT):
        return [row for row in self.shipments if start <= row[1] < stop]

    def list_planned_rows(self):
        return [(name, day, None, value) for (name, day), value in self.plan.items()]

    def draw_files(self, index):
        """Return the shipments of the new and the changed files. The plan joins the last one."""
        generator, history_days = self.random, range(self.history_day_count)
        if not index:
            if self.layout != "directory":
                return {"export.csv": self.select_shipments(0)}
            history = self.select_shipments(0, history_days.stop)
            return {"0-history.csv": history, "0.csv": self.select_shipments(history_days.stop)}
        start, files = self.day_count, {}
        self.add_days(generator.choice([1, 1, 1, 2, 3, 7]))
        if self.layout in ("export", "window"):
            start = self.find_period_start(start - 7) if self.layout == "window" else 0
            if generator.random() < 0.6:
                self.cancel_shipments(range(max(start, self.day_count - 20), self.day_count))
            return {"export.csv": self.select_shipments(start)}
        if (self.layout, self.rule) == ("directory", "replace") and generator.random() < 0.4:
            self.cancel_shipments(history_days)
            self.shipments.append(("a", generator.choice(history_days), 1, 0))
            files["0-history.csv"] = self.select_shipments(0, history_days.stop)
        rows = self.select_shipments(start)
        if self.rule == "add" and generator.random() < 0.4:
            rows.insert(0, ("b", start - generator.randint(1, 9), 5, generator.randrange(4)))
            self.shipments.append(rows[0])
        return files | {f"{index}.csv" if self.layout == "directory" else "export.csv": rows}


class Oracle:
    """The rows behind each stored sum. It uses no code of gradcode."""

    def __init__(self, frequency, default):
        self._get_period, self._default = partial(get_period, frequency), default
        self._cells = defaultdict(list)

    def append_rows(self, rows, rule):
        cells = defaultdict(list)
        for row in rows:
            cells[row[0], self._get_period(row[1])].append(row)
        periods = [period for _, period in cells]
        for key in self._cells:
            is_cleared = rule == "replace_periods" and min(periods) <= key[1] <= max(periods)
            if is_cleared or (rule == "replace" and key in cells):
                self._cells[key] = []
        for key, cell_rows in cells.items():
            self._cells[key] += cell_rows

    def compute_values(self, covariate_rows):
        """Return [target or x, series, period]."""
        listed = {(name, day): value for name, day, _, value in covariate_rows}
        period_days = defaultdict(list)
        for day in range(CHECKED_DAY_COUNT):
            period_days[self._get_period(day)].append(day)
        values = np.full((2, len(SERIES_IDS), len(period_days)), math.nan)
        for index, name in enumerate(SERIES_IDS):
            for period, days in period_days.items():
                if (rows := self._cells.get((name, period))) is not None:
                    values[0, index, period] = sum(row[2] for row in rows)
                stored = fmean(row[3] for row in rows) if rows else self._default
                day_values = [listed.get((name, day), stored) for day in days]
                if known := [value for value in day_values if value is not None]:
                    values[1, index, period] = fmean(known)
        return values[:, :, :-1]  # The last period may lack days.


def average_days(rows):
    """Give each shipment of a listed file the mean x of its series and day."""
    values = defaultdict(list)
    for name, day, y, x in rows:
        values[name, day] += [x] if y else []
    return [(name, day, y, fmean(values[name, day]) if y else x) for name, day, y, x in rows]


def write_rows(path, rows):
    lines = (f"{name},{FIRST_DATE + timedelta(day)},{y or ''},{x}\n" for name, day, y, x in rows)
    path.write_text("unique_id,ds,y,x\n" + "".join(lines))


def read_values(location, config, period_count, directory):
    """Return [target or x, series, period]: the stored sums, and the covariate of a job."""
    dataset = find_dataset(location)
    join = create_join(config, dataset, 1, directory)
    panel, start = dataset.read_panel(0), dataset.manifest.start
    arguments = panel, slice(None), start, start + period_count
    joined = JoinedDataset(dataset, join, open_blob_reader(directory))
    return np.array([dataset.read_planes(*arguments)[0], joined.read_values(*arguments)[1]])


def prepare_with_plan(table, location, keys):
    """Store the planned rows too, as an earlier release does."""
    config = DataConfig(future_columns=("x",), **keys)
    prepare_dataset(table, location, config, PrepareOptions(stores_plans=True))


def run_sequence(seed, plan_location, directory, prepare_earlier=prepare_with_plan):
    """Return "right", "refused" or "wrong", and a description."""
    deliveries, location = Deliveries(seed), str(directory / "dataset")
    oracle, rule = Oracle(deliveries.frequency, deliveries.default), deliveries.rule
    (table := directory / "tables").mkdir()
    plan_file, pointer_file = directory / "plan.csv", directory / "dataset/dataset.json"
    keys = {
        "frequency": deliveries.frequency,
        "duplicates": "sum",
        "missing": "zero",
        "overlap": rule,
    }
    paths = {"separate": (str(plan_file),), "listed": (str(table),), "mixed": ()}[plan_location]
    defaults = {} if deliveries.default is None else {"x": deliveries.default}
    config = DataConfig(
        future_columns=("x",), covariate_paths=paths, future_defaults=defaults, **keys
    )
    file_rows, has_earlier_start = {}, seed % 7 < 2
    for index in range(DELIVERY_COUNT):
        files, plan = deliveries.draw_files(index), deliveries.list_planned_rows()
        is_earlier = has_earlier_start and not index
        for name, rows in files.items():
            is_correction = name == "0-history.csv" or deliveries.layout in ("export", "window")
            oracle.append_rows(rows, rule if is_correction else "add")
            has_plan = name == list(files)[-1] and (is_earlier or plan_location != "separate")
            file_rows[name] = plan * has_plan + rows
            write_rows(table / name, file_rows[name])
        write_rows(plan_file, plan)
        pointer = pointer_file.exists() and pointer_file.read_bytes()
        try:
            if is_earlier:
                prepare_earlier(str(table), location, keys)
                # The upgrade step of CHANGELOG.md.
                start = deliveries.find_period_start(deliveries.day_count - 1)
                write_rows(
                    period_file := directory / "period.csv", deliveries.select_shipments(start)
                )
                pointer = pointer_file.read_bytes()
                options = PrepareOptions(appends=True, replaces_values=True)
                prepare_dataset(str(period_file), location, config, options)
            else:
                prepare_dataset(str(table), location, config, PrepareOptions(appends=index > 0))
        except InputError as error:
            is_unchanged = pointer == (pointer_file.exists() and pointer_file.read_bytes())
            return "refused" if is_unchanged else "wrong", f"delivery {index}: {error}"
        listed_rows = [row for name in sorted(file_rows) for row in average_days(file_rows[name])]
        covariate_rows = {"separate": plan, "listed": listed_rows, "mixed": []}[plan_location]
        expected = oracle.compute_values(covariate_rows)
        actual = read_values(location, config, expected.shape[2], str(directory / "join"))
        if len(cells := np.argwhere(~np.isclose(actual, expected, equal_nan=True))):
            cell = tuple(cells[0].tolist())
            return "wrong", f"delivery {index}: {actual[cell]} for {expected[cell]} at {cell}"
    return "right", ""


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--seeds", default="0:2600", metavar="START:STOP")
    parser.add_argument("--plans", nargs="+", choices=PLAN_LOCATIONS, default=PLAN_LOCATIONS)
    parser.add_argument("--earlier-source", help="the src directory of an earlier release")
    arguments, prepare_earlier = parser.parse_args(), prepare_with_plan
    logging.disable(logging.WARNING)
    with ExitStack() as resources:
        if arguments.earlier_source:
            process = subprocess.Popen(
                [sys.executable, "-c", EARLIER_RELEASE_SOURCE],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
                env=os.environ | {"PYTHONPATH": arguments.earlier_source},
            )
            resources.enter_context(process)

            def prepare_earlier(*request):
                print(json.dumps(request), file=process.stdin, flush=True)
                assert process.stdout.readline()

        wrong_count = 0
        for plan_location in arguments.plans:
            counts = Counter(right=0, wrong=0, refused=0)
            for seed in range(*map(int, arguments.seeds.split(":"))):
                with TemporaryDirectory() as directory:
                    outcome, text = run_sequence(
                        seed, plan_location, Path(directory), prepare_earlier
                    )
                counts[outcome] += 1
                if outcome != ("refused" if plan_location == "mixed" else "right"):
                    print(f"{plan_location}, seed {seed}: {outcome}, {text}", flush=True)
            print(plan_location, dict(counts), flush=True)
            wrong_count += counts["wrong"]
    return int(wrong_count > 0)


if __name__ == "__main__":
    sys.exit(main())

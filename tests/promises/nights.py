"""Consecutive nights whose command is killed at random, beside the same nights without faults."""

import csv
import json
import os
import signal
import subprocess
import time
from contextlib import suppress
from random import Random

from blake3 import blake3
from cli.cli_fixtures import create_command

from promises import tables
from promises.readers import read_export

MAX_KILL_DELAY_SECONDS = 8


def read_forecast(path):
    content = path.read_bytes()
    rows = list(csv.DictReader(content.decode().splitlines()))
    return {
        "digest": blake3(content).hexdigest()[:16],
        "row_count": len(rows),
        "first_date": min(row["ds"] for row in rows),
        "zeros": sorted(
            [row["unique_id"], row["ds"]] for row in rows if not float(row["forecast"])
        ),
    }


class Nights:
    def __init__(self, run, is_reference):
        self._run, self._is_reference, self.night_count = run, is_reference, 0
        self._state = run.directory / ("reference-nights" if is_reference else "nights")
        self._random, self._published = Random(run.seed), None
        (self._state / "incoming").mkdir(parents=True)

    def read_published(self):
        """Record each change of the links, also while the command runs or after its kill."""
        published = {}
        if (link := self._state / "current").is_symlink():
            provenance = json.loads(((directory := link.resolve()) / "provenance.json").read_text())
            published |= {"night": directory.parent.name, "model": read_export(directory)}
            published["quality_gate"] = provenance["quality_gate"]["result"]
        if (link := self._state / "forecast.csv").is_symlink():
            published["forecast"] = read_forecast(link)
        return published

    def watch_published(self):
        if (published := self.read_published()) != self._published:
            expected_count = len(tables.SERIES_IDS) * tables.HORIZON
            self._run.record.add_row("published", expected_row_count=expected_count, **published)
            self._published = published

    def _run_command(self, night, timeout):
        """Return the exit status, or None after a kill."""
        run = self._run
        settings = run.list_settings(0, run.covariate_table)
        command = create_command("night", f"--night={night}", f"--state-dir={self._state}")
        command += [f"--set={item}" for item in settings if not item.startswith("data.path=")]
        command += ["--retry-seconds=1", "--keep-nights=100", "--deadline=1h"]
        command += ["--workers=4" if self._is_reference else f"--cluster={run.operator_directory}"]
        with self._state.with_suffix(".log").open("a") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        with suppress(subprocess.TimeoutExpired):
            return process.wait(timeout)
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def run_night(self):
        if self.night_count == tables.MAX_NIGHT_COUNT:
            return
        first_day = tables.HISTORY_LENGTH + self.night_count
        night = tables.get_date(first_day)
        days = range(first_day - 1 if self.night_count else 0, first_day)
        path = tables.write_history(self._state / "incoming" / ".partial", days)
        path.rename(path.with_name(f"{night}.csv"))
        invoked_at, status, kill_count = time.monotonic(), None, -1
        while status is None:
            kill_count += 1
            is_killed = not self._is_reference and self._random.random() < 0.55
            timeout = self._random.uniform(0.5, MAX_KILL_DELAY_SECONDS) if is_killed else None
            status = self._run_command(night, timeout)
        closures = [
            [name, tables.get_date(day)]
            for name in tables.SERIES_IDS
            for day in range(first_day, first_day + tables.HORIZON)
            if not tables.draw_covariates(name, day)[1]
        ]
        self._run.record.add_row(
            "reference_night" if self._is_reference else "night",
            date=night,
            invoked_at=invoked_at,
            exit_status=status,
            kill_count=kill_count,
            closures=sorted(closures),
            appended=sorted(path.name for path in self._state.glob("appended/*/*")),
            published=self.read_published(),
        )
        self.night_count += 1


def run_nights(run, seconds):
    def run_reference_night():
        if reference.night_count < nights.night_count:
            reference.run_night()

    nights, reference = Nights(run, False), Nights(run, True)
    calls = [(nights.run_night, 0.1), (nights.watch_published, 0.1), (run_reference_night, 0.1)]
    with run.repeat_calls([*run.list_reads(), *calls]):
        run.apply_faults(seconds)
    while reference.night_count < nights.night_count:
        reference.run_night()

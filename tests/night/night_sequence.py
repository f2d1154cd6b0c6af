"""Consecutive nights of `gradcode night` under faults, on one real cluster and a mock HTTP store.

    PYTHONPATH=tests python tests/night/night_sequence.py DIRECTORY

runs all of TWENTY_NIGHTS. Each kill happens while the store holds back a request.
"""

import csv
import os
import random
import signal
import subprocess
import sys
import threading
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
from cli.cli_fixtures import (
    SMALL_JOB,
    WORKER_COUNT,
    create_command,
    read_json,
    run_command,
    wait_until,
)
from data.data_fixtures import FIRST_DATE, get_date, read_series, write_csv
from mock_store import serve_directory

from gradcode import Client
from gradcode.dataset.reader import find_dataset
from gradcode.nodes.local_cluster import LocalCluster

SERIES_IDS, HISTORY_LENGTH, HORIZON = "abcdefgh", 240, 14
TWENTY_NIGHTS = [
    "",
    "kill_prepare",
    "kill_night_at_commit late_rows",
    "kill_submit malformed_table",
    "diverge",
    "other_job_before kill_predict",
    "no_table",
    "renamed_copy rerun",
    "diverge kill_night_in_training",
    "other_job_after rerun",
    "sliding_window kill_prepare_at_commit",
    "diverge other_job_after rerun",
    "repeated_table kill_night_in_predict",
    "diverge relaxed_gate rerun",
    "kill_night_in_training late_rows",
    "no_table diverge other_job_before",
    "kill_night_at_commit malformed_table",
    "diverge relaxed_gate other_job_after rerun",
    "kill_prepare kill_submit kill_predict",
    "late_rows sliding_window renamed_copy rerun",
]
# By fault: the moment of the kill, and whether it includes the night's process.
KILLS = {
    "kill_prepare": ("blob", False),
    "kill_prepare_at_commit": ("commit", False),
    "kill_submit": ("submit", False),
    "kill_predict": ("predict", False),
    "kill_night_at_commit": ("commit", True),
    "kill_night_in_training": ("submit", True),
    "kill_night_in_predict": ("predict", True),
}


def compute_demand(series_id, day):
    return 100 * (1 + SERIES_IDS.index(series_id)) * (1 + day % 7 / 7)


def create_rows(days):
    def draw_target(name, day):
        return round(compute_demand(name, day) * random.Random(f"{name}{day}").uniform(0.9, 1.1))

    return [(name, get_date(day), draw_target(name, day)) for day in days for name in SERIES_IDS]


def choose_overlap_rule(faults):
    return "add" if "late_rows" in faults and "sliding_window" not in faults else "error"


class NightSequence:
    def __init__(self, directory, store, cluster):
        self.directory, self.state = directory, directory / "state"
        self.client = Client(cluster.run.credentials, timeout=120)
        self.dataset, self.job_file = f"{store.url}/dataset", directory / "job.toml"
        self.options = [f"--cluster={cluster.run.credentials}", f"--workers={WORKER_COUNT}"]
        self.job_file.write_text(SMALL_JOB + '[data]\nduplicates = "sum"\n')
        self.rows, self.next_day = create_rows(range(HISTORY_LENGTH)), HISTORY_LENGTH
        table = write_csv(directory / "history.csv", self.rows)
        run_command("prepare", table, self.dataset, "--job", self.job_file)
        (self.state / "incoming").mkdir(parents=True)
        self.expected_tables = {"appended": [], "rejected": []}
        self.night_count, self.published_job_id = 0, None
        self.process, self.pending_kills, self.lock = None, {}, threading.Lock()
        store.on_request, store.on_write = self.handle_request, self.handle_write

    def handle_write(self, path):
        with self.lock:
            self.kill_at("commit" if path.name == "dataset.json" else "blob")

    def handle_request(self):
        with self.lock, suppress(psutil.NoSuchProcess):
            for child in psutil.Process(self.process.pid).children() if self.pending_kills else ():
                if "predict" in child.cmdline():
                    self.kill_at("predict")
                elif "submit" in child.cmdline() and self.list_own_jobs():
                    self.kill_at("submit")

    def kill_at(self, moment):
        if moment not in self.pending_kills:
            return
        if self.pending_kills.pop(moment):
            os.killpg(self.process.pid, signal.SIGKILL)
        else:
            psutil.Process(self.process.pid).children()[0].kill()

    def list_own_jobs(self):
        return [job for job in self.client.list_jobs() if str(self.night) in job.name]

    def deliver_table(self, name, rows, outcome):
        write_csv(path := self.state / "incoming" / ".partial", rows)
        path.rename(path.with_name(name))
        self.expected_tables[outcome].append(name)

    def deliver_tables(self, faults):
        day, stop = self.next_day, HISTORY_LENGTH + self.night_count
        if "repeated_table" in faults:
            self.deliver_table(*self.last_table, "appended")
        if "renamed_copy" in faults:
            self.deliver_table(f"{stop}-copy.csv", self.last_table[1], "appended")  # Skipped.
        if "malformed_table" in faults:
            rows = [*create_rows([day]), ("a", "yesterday", 1)]
            self.deliver_table(f"{stop}-bad.csv", rows, "rejected")
        if "sliding_window" in faults:
            rows = [row for row in create_rows(range(day - 5, stop)) if row[0] == "b"]
            self.deliver_table(f"{stop}-window.csv", rows, "rejected")
        if "late_rows" in faults:
            rows = [("a", get_date(day - age), age) for age in (2, 3)]
            is_added = choose_overlap_rule(faults) == "add"
            self.rows += rows * is_added
            self.deliver_table(f"{stop}-late.csv", rows, "appended" if is_added else "rejected")
        if "no_table" not in faults:  # Otherwise the next table has this day too.
            self.last_table, self.next_day = (f"{stop}.csv", create_rows(range(day, stop))), stop
            self.rows += self.last_table[1]
            self.deliver_table(*self.last_table, "appended")

    def submit_other_job(self, *options):
        run_command("submit", self.job_file, f"--data={self.dataset}", *self.options, *options)

    def run_night_command(self, faults, while_running=lambda: None):
        command = [*create_command("night"), self.job_file, f"--night={self.night}", *self.options]
        command += [f"--dataset={self.dataset}", f"--state-dir={self.state}", "--deadline=1h"]
        command += ["--retry-seconds=0", "--keep-nights=3", "--set=training.steps=10"]
        command += [f"--set=data.overlap={choose_overlap_rule(faults)}"]
        command += ["--set=training.learning_rate=3"] * ("diverge" in faults)
        with (self.directory / f"{self.night}.log").open("a") as log, self.lock:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        try:
            while_running()
            return self.process.wait()
        finally:
            if self.process.poll() is None:
                os.killpg(self.process.pid, signal.SIGKILL)

    def run_night(self, faults):
        def stop_other_job():
            if "other_job_before" in faults:
                wait_until(self.list_own_jobs)
                self.client.stop()

        self.night_count += 1
        self.night = get_date(HISTORY_LENGTH + self.night_count)
        self.deliver_tables(faults)
        if "other_job_before" in faults:
            self.submit_other_job("--steps=1000000")
        self.pending_kills = dict(KILLS[fault] for fault in faults if fault in KILLS)
        statuses = [self.run_night_command(faults, stop_other_job)]
        if statuses == [-signal.SIGKILL]:
            self.check_published_files()
            statuses.append(self.run_night_command(faults))
        assert not self.pending_kills
        (job,) = self.list_own_jobs()
        if "diverge" not in faults:
            self.published_job_id = job.job_id
        self.check_night(faults, statuses)
        if "relaxed_gate" in faults:
            settings = "--set=training.quality_margin=1e6", "--set=training.quality_gate=false"
            run_command("submit", "--resume", *self.options, *settings, "--wait")
        if "other_job_after" in faults:
            self.submit_other_job("--steps=3", "--wait")
        if "rerun" in faults:
            statuses.append(self.run_night_command(faults))
            self.check_night(faults, statuses)
        print(f"Night {self.night_count} {faults}: exit statuses {statuses}", flush=True)

    def check_published_files(self):
        """Return the first day of the forecast."""
        provenance = read_json(self.state / "current" / "provenance.json")
        assert provenance["quality_gate"]["result"] == "passed"
        metrics = provenance["validation"]
        assert metrics["validation_wape"] <= 1.1 * metrics["seasonal_naive_wape"]
        with (self.state / "forecast.csv").open() as file:
            rows = list(csv.DictReader(file))
        assert len(rows) == len(SERIES_IDS) * HORIZON
        days = [(FIRST_DATE.fromisoformat(row["ds"]) - FIRST_DATE).days for row in rows]
        for row, day in zip(rows, days, strict=True):
            assert 0.8 < float(row["forecast"]) / compute_demand(row["unique_id"], day) < 1.2, row
        return min(days)

    def check_night(self, faults, statuses):
        has_bad_table = (self.state / "rejected" / str(self.night)).exists()
        # A night's bad tables sort first, so its first run rejects them.
        assert statuses[-1] == (
            3 if "diverge" in faults else 2 * (has_bad_table and len(statuses) == 1)
        )
        for outcome, names in self.expected_tables.items():
            assert sorted(path.name for path in self.state.glob(f"{outcome}/*/*")) == sorted(names)
        assert not list((self.state / "incoming").rglob("*.csv"))
        expected_sums = {name: Counter() for name in SERIES_IDS}
        for name, date, target in self.rows:
            expected_sums[name][str(date)] += target
        assert read_series(find_dataset(str(self.directory / "store/dataset"))) == expected_sums
        assert self.check_published_files() == self.next_day
        assert read_json(self.state / "current/provenance.json")["job_id"] == self.published_job_id


@contextmanager
def start_sequence(directory):
    (directory / "store").mkdir(parents=True)
    with (
        serve_directory(directory / "store") as store,
        LocalCluster(directory / "cluster", WORKER_COUNT) as cluster,
    ):
        yield NightSequence(directory, store, cluster)


def run_nights(directory, nights):
    with start_sequence(directory) as sequence:
        for faults in nights:
            sequence.run_night(faults.split())


if __name__ == "__main__":
    run_nights(Path(sys.argv[1]).resolve(), TWENTY_NIGHTS)

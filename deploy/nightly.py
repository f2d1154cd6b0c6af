"""Runs one night on a running cluster: renew tokens, append new rows, train, and predict.

The state directory holds:

    incoming/     tables to append, in the order of their names; names starting with "." are skipped
                  and .appending/ holds the table that is being read
    appended/     NIGHT/TABLE for each table that is in the dataset
    rejected/     NIGHT/TABLE for each table that `prepare` refused
    nights/       NIGHT/{model,summary.json,report.html,forecast.csv}
    current       a symlink to the newest model that met the deadline and passed the quality gate
    forecast.csv  a symlink to the newest forecast, always made with `current`
    tokens/       NAME.token for each --token
    unfinished    exists from the start of a run until one has ended all its stages

A failed stage does not skip the later ones. The exit status is that of the training if it is not 0,
else that of the first failed stage. Running the same --night again resumes its job.
The job waits in the cluster's queue for the jobs that were submitted before it.
"""

import argparse
import fcntl
import json
import os
import secrets
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, date, datetime
from functools import partial
from pathlib import Path
from typing import Any

from gradcode import Client
from gradcode.cli.options import (
    ExitStatus,
    add_cluster_option,
    create_integer_type,
    parse_positive_integer,
    print_result,
)
from gradcode.client.submission import format_job_id_prefix
from gradcode.common.atomic_files import sync_directory, write_atomically
from gradcode.common.deadline import parse_future_time
from gradcode.dataset.reader import find_dataset
from gradcode.errors import GradcodeError, InputError
from gradcode.ingest.sources import merge_dataset_config
from gradcode.job_file import load_job_config, load_job_settings
from gradcode.jobs.validation import decide_early_stop
from gradcode.monitoring.report import write_failure_report
from gradcode.schema.config import JobConfig
from gradcode.schema.ledger import JobListing
from gradcode.schema.quality import judge_quality
from gradcode.storage.run_directory import write_json

# Twice the interval between nights, so that one missed renewal leaves the tokens valid.
TOKEN_LIFETIME = "48h"
NAMED_JOB_REVISION = 4  # From this JobSpec.revision on, the job of a night has its name.
START_FILE = "start.json"
UNFINISHED_FILE = "unfinished"  # The condition of gradcode-nightly-resume.service.
CLAIM_DIRECTORY = ".appending"  # In incoming/, which may be a file system of its own.


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("job", metavar="JOB.toml", type=Path)
    add_cluster_option(parser)
    add_option("--dataset", required=True, help="the directory or URL of a prepared dataset")
    add_option("--state-dir", type=Path, required=True)
    add_option("--night", type=date.fromisoformat, default=date.today(), help="default: today")
    add_option("--deadline", metavar="TIME", help="training.deadline, shared by all attempts")
    add_option("--workers", type=parse_positive_integer, help="default: the connected workers")
    add_option("--set", metavar="KEY=VALUE", action="append", default=[], help="as for `submit`")
    add_option("--attempts", type=parse_positive_integer, default=10, help="per command (10)")
    add_option("--retry-seconds", type=create_integer_type(0), default=60, help="default: 60")
    add_option("--keep-nights", type=parse_positive_integer, default=14, help="default: 14")
    add_option(
        "--token",
        metavar=("NAME", "OPTIONS"),
        nargs=2,
        action="append",
        default=[],
        help="write tokens/NAME.token with `gradcode token OPTIONS`; repeatable",
    )
    return parser.parse_args()


def log_message(message: str) -> None:
    print(f"nightly: {message}", file=sys.stderr, flush=True)


def create_command(*arguments: object) -> list[str]:
    return [sys.executable, "-m", "gradcode", *map(str, arguments)]


def run_command(*arguments: object, on_line: Callable[[str], None] = lambda line: None) -> int:
    """Return the exit status. Termination by a signal counts as ExitStatus.FAILED."""
    with subprocess.Popen(create_command(*arguments), stdout=subprocess.PIPE, text=True) as process:
        try:
            for line in process.stdout or ():
                on_line(line)
                print_result(line.rstrip("\n"))
            status = process.wait()
        except KeyboardInterrupt:
            process.terminate()
            process.wait()
            raise
    return ExitStatus.FAILED if status < 0 else status


def replace_symlink(path: Path, target: Path) -> None:
    temporary_path = path.with_name(f".{path.name}.tmp")
    temporary_path.unlink(missing_ok=True)
    temporary_path.symlink_to(target)
    temporary_path.replace(path)
    sync_directory(path.parent)


def move_table(table: Path, destination: Path, move_file: Callable[[Path, Path], object]) -> None:
    """Move table, and its Hadoop checksum file if it has one."""
    destination.parent.mkdir(parents=True, exist_ok=True)
    move_file(table, destination)
    with suppress(FileNotFoundError):
        move_file(*(path.with_name(f".{path.name}.crc") for path in (table, destination)))


def rename_without_replacing(source: Path, destination: Path) -> None:
    if source.is_dir() and not source.is_symlink():
        source.rename(destination)  # This replaces only an empty directory.
    else:
        os.link(source, destination, follow_symlinks=False)
        source.unlink()


def _find_own_job(
    client: Client, jobs: list[JobListing], start: dict[str, Any]
) -> JobListing | None:
    job = next((job for job in reversed(jobs) if job.name == start["job_name"]), None)
    if job or "previous_job_id" not in start:
        return job
    # Release 0.2.0 began this night, whose job is the first after previous_job_id. An id starts
    # with the time of the submission, and a resume keeps the id and the revision.
    lower_bound = start["previous_job_id"] or format_job_id_prefix(start["started_at"])
    for job in sorted(jobs, key=lambda job: job.job_id):
        is_later = job.job_id > lower_bound
        if is_later and client.get_ledger(job.job_id).get_job().spec.revision < NAMED_JOB_REVISION:
            return job
    return None


class JobStopped(Exception):
    """An operator has stopped or deleted the night's job, so it must not be resumed."""


class Night:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._state_directory: Path = options.state_dir.resolve()
        self._directory = self._state_directory / "nights" / str(options.night)
        self._current_model = self._state_directory / "current"
        self._latest_forecast = self._state_directory / "forecast.csv"
        self._settings = [f"--set={setting}" for setting in options.set]
        self._incoming = self._state_directory / "incoming"
        config = JobConfig()
        with suppress(GradcodeError):  # The commands report an invalid job file.
            config = load_job_config(options.job, options.set)
        self._training, self._data = config.training, config.data
        self._client = Client(options.cluster)
        self._submitted_job_id: str | None = None  # Of this run, and thus with its settings.

    def run_stages(self) -> int:
        self._directory.mkdir(parents=True, exist_ok=True)
        with (self._state_directory / "lock").open("a") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise InputError(f"--state-dir {self._state_directory} is in use") from None
            self._start = self._load_start_state()
            write_atomically(self._state_directory / UNFINISHED_FILE, b"")
            stages = {
                "tokens": self._renew_tokens,
                "append": self._append_tables,
                "train": self._train_model,
                "predict": self._write_forecast,
                "cleanup": self._delete_old_nights,
            }
            statuses = dict.fromkeys(stages, ExitStatus.FAILED)
            for stage, run_stage in stages.items():
                try:
                    statuses[stage] = run_stage()
                except OSError as error:
                    log_message(f"{stage}: {error}")
            (self._state_directory / UNFINISHED_FILE).unlink(missing_ok=True)
        summary = ", ".join(f"{stage} {int(status)}" for stage, status in statuses.items())
        log_message(f"exit statuses of night {self._options.night}: {summary}")
        return statuses["train"] or next(filter(None, statuses.values()), ExitStatus.DONE)

    def _retry_on_failure(self, stage: str, run_attempt: Callable[[], int]) -> int:
        """Repeat run_attempt while it returns ExitStatus.FAILED; other statuses are final."""
        for attempt in range(1, self._options.attempts + 1):
            if attempt > 1:
                time.sleep(self._options.retry_seconds)
            if (status := run_attempt()) != ExitStatus.FAILED:
                break
            log_message(f"{stage}: attempt {attempt} of {self._options.attempts} failed")
        return status

    def _renew_tokens(self) -> int:
        status, directory = 0, self._state_directory / "tokens"
        for name, text in self._options.token:
            arguments = [f"--cluster={self._options.cluster}", f"--expires={TOKEN_LIFETIME}"]
            command = create_command("token", *arguments, *shlex.split(text))
            result = subprocess.run(command, stdout=subprocess.PIPE)
            if result.returncode == ExitStatus.DONE:
                directory.mkdir(mode=0o700, exist_ok=True)
                write_atomically(directory / f"{name}.token", result.stdout)
            status = status or result.returncode
        return status

    def _list_waiting_tables(self) -> list[Path]:
        """A table that an earlier run has claimed is older than the others."""
        directories = (self._incoming / CLAIM_DIRECTORY, self._incoming)
        return [table for directory in directories for table in sorted(directory.glob("[!.]*"))]

    def _claim_table(self, table: Path) -> Path | None:
        """Move table to where no later delivery replaces it. Return None if it was withdrawn."""
        claimed = self._incoming / CLAIM_DIRECTORY / table.name
        try:
            move_table(table, claimed, os.rename)
        except FileNotFoundError:
            return None
        original = self._incoming.resolve() / table.name
        paths = [claimed] if claimed.is_symlink() else list(claimed.rglob("*"))
        for link in filter(Path.is_symlink, paths):
            directory = (original / link.relative_to(claimed)).parent
            target = Path(os.path.normpath(directory / link.readlink()))
            if not target.is_relative_to(original):
                replace_symlink(link, target)
        return claimed

    def _append_tables(self) -> int:
        options, first_status = self._options, 0
        for table in filter(None, map(self._claim_table, self._list_waiting_tables())):
            arguments = ["prepare", table, options.dataset, "--append", "--job", options.job]
            run_attempt = partial(run_command, *arguments, *self._settings)
            status = self._retry_on_failure(f"append of {table.name}", run_attempt)
            if status and not (status == ExitStatus.BAD_INPUT and self._can_read_dataset()):
                # The cause is not the table. The remaining ones wait too, which keeps their order.
                with suppress(OSError):  # It stays claimed if its name was delivered again.
                    move_table(table, self._incoming / table.name, rename_without_replacing)
                return status
            outcome = "rejected" if status else "appended"
            destination = self._state_directory / outcome / str(options.night) / table.name
            while destination.exists():
                destination = destination.with_name(f"_{destination.name}")
            move_table(table, destination, shutil.move)
            log_message(f"{outcome} {table.name}; it is now at {destination}")
            first_status = first_status or status
        return first_status

    def _can_read_dataset(self) -> bool:
        try:
            settings = load_job_settings(self._options.job, self._options.set)
            config, keys = settings.config.data, settings.explicit_keys
            dataset = find_dataset(self._options.dataset)
            return bool(dataset and merge_dataset_config(dataset, config, keys))
        except GradcodeError:
            return False

    def _train_model(self) -> int:
        self._preserve_current_model()
        try:
            status = self._retry_on_failure("train", self._submit_job)
        except JobStopped:
            log_message("the job was stopped by an operator and is not resumed")
            log_message(f"to train this night in a new job, delete {self._directory / START_FILE}")
            return ExitStatus.FAILED
        if not (report := self._directory / "report.html").exists():
            is_late = status == ExitStatus.MISSED
            cause = "the deadline had passed" if is_late else "the cluster did not answer"
            problems = self._list_table_problems()
            write_failure_report(report, f"No job was submitted: {cause}.", problems=problems)
        return status or self._retry_on_failure("publish", self._publish_model)

    def _publish_model(self) -> int:
        summary = json.loads((path := self._directory / "summary.json").read_text())
        try:
            reason = self._find_hold_reason(summary) if summary["decision"] == "ship" else None
        except GradcodeError as error:
            log_message(str(error))
            return ExitStatus.FAILED
        if reason:
            log_message(reason)
            problems = summary["problems"]
            summary |= {"decision": "hold", "problems": [reason, *problems]}
            write_json(path, summary)
            write_failure_report(self._directory / "report.html", reason, problems=problems)
        if (decision := summary["decision"]) != "ship":
            log_message(f"current is unchanged, because the decision is {decision!r}, not 'ship'")
            return ExitStatus.MISSED
        current_night, own_night = self._current_model.resolve().parent, self._directory.resolve()
        if current_night.parent == own_night.parent and current_night.name > own_night.name:
            log_message(f"current is unchanged, because it is from night {current_night.name}")
        else:
            self._update_link(self._current_model, self._directory / "model")
        return ExitStatus.DONE

    def _find_hold_reason(self, summary: dict[str, Any]) -> str | None:
        """Apply the night's own limits, which another operator's resume may have relaxed."""
        metrics = {key: value for key, value in summary.items() if isinstance(value, float)}
        if judge_quality(self._training, 0, metrics).is_deficient:
            margin = self._training.quality_margin
            return f"The model fails the night's training.quality_margin = {margin}."
        if self._is_shortened(summary):
            version, step_count = summary["saved_version"], self._training.steps
            return f"The job ended at version {version:,} of the night's {step_count:,}."
        export_time = max(path.stat().st_mtime for path in (self._directory / "model").iterdir())
        if self._start["deadline"] and export_time > self._start["deadline"]:
            return f"The model was exported after the deadline {self._start['deadline_text']}."
        return None

    def _is_shortened(self, summary: dict[str, Any]) -> bool:
        """Return whether the job has ended at a version where the night's settings continue."""
        training = self._training
        if summary["saved_version"] >= training.steps:
            return False
        return not decide_early_stop(training, self._client.list_validations(summary["job_id"]))

    def _update_link(self, link: Path, target: Path) -> None:
        replace_symlink(link, target.relative_to(self._state_directory))

    def _preserve_current_model(self) -> None:
        """If current is this night's model, which the next export replaces, point it to a copy."""
        model, copy = self._directory / "model", self._directory / "published-model"
        if model.exists() and self._current_model.resolve() == model.resolve():
            shutil.rmtree(copy, ignore_errors=True)
            for path in filter(Path.is_file, model.rglob("*")):
                write_atomically(copy / path.relative_to(model), path.read_bytes())
            self._update_link(self._current_model, copy)

    def _submit_job(self) -> int:
        """Queue the night's job, or continue it if an earlier attempt has submitted it."""
        options, start = self._options, self._start
        if start["deadline"] and time.time() >= start["deadline"]:
            log_message(f"the deadline {start['deadline_text']} has passed")
            return ExitStatus.MISSED
        try:
            jobs, latest = self._client.list_jobs(), self._client.get_ledger().job
            self._check_job_is_not_deleted()
            job = _find_own_job(self._client, jobs, start)
        except GradcodeError as error:
            log_message(str(error))
            return ExitStatus.FAILED
        latest_id = latest and latest.spec.job_id
        if job and job.state in ("stopped", "cancelled"):
            raise JobStopped
        arguments = ["--cluster", options.cluster, "--output-dir", self._directory]
        arguments += [f"--notice={text}" for text in self._list_table_problems()]
        is_busy = any(item.state in ("queued", "running") for item in jobs)
        is_resumable = job and (
            job.job_id == latest_id or (job.state == "deadline" and job.saved_version)
        )
        # A needless resume would undo a stop that arrives while it prepares its inputs.
        is_current = job and job.state == "running" and job.job_id == self._submitted_job_id
        if job and is_resumable and not is_current and (job.state == "running" or not is_busy):
            status = self._run_submit([*arguments, "--resume", f"--job={job.job_id}"])
            is_refused = status == ExitStatus.BAD_INPUT
            if is_refused and job.state == "finished":
                return self._wait_for_job(job.job_id, arguments)
            # The leader does not resume a job whose versions may be lost or invalid.
            if not is_refused or job.state != "failed":
                return status
        elif job and job.state not in ("failed", "deadline"):
            return self._wait_for_job(job.job_id, arguments)
        elif job and job.state == "deadline" and job.saved_version:
            log_message(f"job {job.job_id} cannot be resumed while another job runs or waits")
            return ExitStatus.FAILED
        return self._run_submit([*arguments, "--queue"])

    def _wait_for_job(self, job_id: str, arguments: list[object]) -> int:
        """Export job_id, unless its inputs or immutable settings differ from those of this run."""
        if job_id != self._submitted_job_id:
            options = ["--cluster", self._options.cluster, "--resume", "--verify-only"]
            if status := self._run_submit([*options, f"--job={job_id}"]):
                return status
        return run_command("wait", f"--job={job_id}", *arguments)

    def _run_submit(self, arguments: list[object]) -> int:
        options, start = self._options, self._start
        arguments = ["submit", options.job, *arguments, f"--name={start['job_name']}"]
        arguments += self._settings
        arguments += ["--data", options.dataset, "--wait"]
        if start["warm_start"]:
            arguments.append(f"--set=model.warm_start={start['warm_start']}")
        if options.workers:
            arguments.append(f"--workers={options.workers}")
        if self._training.quality_gate is None:  # Otherwise a short job would be unchecked.
            arguments.append("--set=training.quality_gate=true")
        if self._training.early_stopping_rounds:  # An omitted key would keep another operator's.
            min_delta = self._training.early_stopping_min_delta
            arguments.append(f"--set=training.early_stopping_min_delta={min_delta}")
        if start["deadline"]:
            deadline = datetime.fromtimestamp(start["deadline"], UTC).isoformat()
            arguments.append(f"--set=training.deadline={deadline}")
        return run_command(*arguments, on_line=self._record_job_id)

    def _record_job_id(self, line: str) -> None:
        if line.startswith("Submitted job "):
            self._start["job_id"] = self._submitted_job_id = line.split()[-1]
            write_atomically(self._directory / START_FILE, json.dumps(self._start).encode())

    def _check_job_is_not_deleted(self) -> None:
        """list_jobs omits a deleted job. One that a recovery has lost may be submitted again."""
        try:
            self._client.get_ledger(self._start.get("job_id"))
        except InputError as error:
            if "has been deleted" in str(error):
                raise JobStopped from error

    def _list_table_problems(self) -> list[str]:
        rejected = (self._state_directory / "rejected" / str(self._options.night)).glob("*")
        waiting = self._list_waiting_tables()
        return [f"Not in the dataset: {table}" for table in sorted([*rejected, *waiting])]

    def _load_start_state(self) -> dict[str, Any]:
        """Return the job's name, and the current model and the deadline as of the first run."""
        path, model = self._directory / START_FILE, self._current_model
        state = {
            "job_name": f"nightly-{self._options.night}-{secrets.token_hex(3)}",
            "warm_start": str(model.resolve()) if model.exists() else None,
            # Release 0.2.0 wrote START_FILE once, before its submission, and without this key.
            "started_at": path.stat().st_mtime if path.exists() else time.time(),
        } | (json.loads(path.read_text()) if path.exists() else {})
        text = self._options.deadline or self._training.deadline
        if "deadline" not in state or state["deadline_text"] != text:
            state["deadline"] = text and parse_future_time(text, "--deadline")
            state["deadline_text"] = text
        write_atomically(path, json.dumps(state).encode())
        return state

    def _write_forecast(self) -> int:
        if not self._current_model.exists():
            log_message(f"no forecast is written, because {self._current_model} does not exist")
            return ExitStatus.FAILED
        output = self._directory / "forecast.csv"
        # The model's code, if it has any, is the job's own.
        arguments = ["predict", self._current_model, "--run-model-code", "--output", output]
        if self._data.covariate_paths or self._data.future_defaults or self._data.open_column:
            arguments += ["--job", self._options.job, *self._settings]
        run_attempt = partial(run_command, *arguments, "--data", self._options.dataset)
        if (status := self._retry_on_failure("predict", run_attempt)) == ExitStatus.DONE:
            self._update_link(self._latest_forecast, output)
        return status

    def _delete_old_nights(self) -> int:
        links = (self._current_model, self._latest_forecast)
        used_directories = {self._directory.resolve(), *(link.resolve().parent for link in links)}
        directories = sorted(self._directory.parent.glob("????-??-??"))
        if warm_start := self._start["warm_start"]:  # A rerun of this night reads it again.
            used_directories.add(Path(warm_start).parent)
        for directory in directories[: -self._options.keep_nights]:
            if directory.resolve() not in used_directories:
                shutil.rmtree(directory)
        return ExitStatus.DONE


def main() -> int:
    # Without a handler, process 1 of a container ignores SIGTERM.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parse_options()
    try:
        return Night(options).run_stages()
    except InputError as error:
        log_message(str(error))
        return ExitStatus.BAD_INPUT
    except KeyboardInterrupt:
        log_message("interrupted; the job stays on the cluster, and the same --night continues it")
        return ExitStatus.INTERRUPTED


if __name__ == "__main__":
    sys.exit(main())

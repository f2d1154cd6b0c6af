"""Brings the night's job to its end, on a running cluster or on one that it starts."""

import time
from abc import ABC, abstractmethod
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from typing import Any

from msgspec import UNSET

from gradcode.client import Client
from gradcode.client.submission import MUTABLE_KEYS, format_job_id_prefix
from gradcode.dataset.reader import find_dataset
from gradcode.errors import ExitStatus, GradcodeError, InputError, get_exit_status
from gradcode.job_file import flatten_config, load_job_settings
from gradcode.night import commands
from gradcode.night.commands import logger
from gradcode.night.decisions import (
    Action,
    compute_settings_digest,
    derive_job_name,
    list_legacy_digests,
    plan_training,
)
from gradcode.night.options import NightOptions
from gradcode.night.state import NightRecord, StateDirectory
from gradcode.release import VERSION
from gradcode.schema.config import TrainingConfig
from gradcode.schema.ledger import JobListing
from gradcode.schema.records import ValidationRecord
from gradcode.storage.run_directory import RunDirectory

NAMED_JOB_REVISION = 4  # From this JobSpec.revision on, the job of a night has its name.
RESULTS_DIRECTORY = ".results"  # In the directory of the night.


class JobStopped(Exception):
    """An operator has stopped or deleted the night's job, so it must not be resumed."""


def _list_night_overrides(training: TrainingConfig, record: NightRecord) -> list[str]:
    """The limits are always given, because an omitted key would keep another operator's value."""
    overrides = [f"training.steps={training.steps}"]
    overrides.append(f"training.quality_margin={training.quality_margin}")
    if training.quality_gate is None:  # Otherwise a short job would be unchecked.
        overrides.append("training.quality_gate=true")
    if training.early_stopping_rounds:
        overrides.append(f"training.early_stopping_min_delta={training.early_stopping_min_delta}")
    if record.warm_start:
        overrides.append(f"model.warm_start={record.warm_start}")
    if record.deadline:
        deadline = datetime.fromtimestamp(record.deadline, UTC).isoformat()
        overrides.append(f"training.deadline={deadline}")
    return overrides


class Training(ABC):
    def __init__(
        self,
        options: NightOptions,
        training: TrainingConfig,
        state: StateDirectory,
        record: NightRecord,
        dataset: str,
    ) -> None:
        self._options, self._state, self._record, self._dataset = options, state, record, dataset
        overrides = [*options.overrides, *_list_night_overrides(training, record)]
        self._settings = load_job_settings(options.job_file, overrides)
        self._canonical_digest = compute_settings_digest(self._settings, record.retraining_count)
        self._settings_digest = self._select_settings_digest()
        self._job_arguments: list[object] = [options.job_file] if options.job_file else []
        self._job_arguments += ["--data", dataset, *(f"--set={item}" for item in overrides)]
        if options.worker_count:
            self._job_arguments.append(f"--workers={options.worker_count}")
        if record.warm_start:  # A model.warm_start of the job file must fit.
            self._job_arguments.append("--optional-warm-start")
        self.output: RunDirectory | None = None  # Of the last command that has followed a job.
        self.failure_cause = "the command has failed; see the log"

    def _select_settings_digest(self) -> str:
        """A job that release 0.4.0 has named after these settings keeps its name."""
        record = self._record
        if record.canonical_digest is None and record.settings_digest in list_legacy_digests(
            self._settings, record.retraining_count
        ):
            record.canonical_digest = self._canonical_digest
        if record.settings_digest and record.canonical_digest == self._canonical_digest:
            return record.settings_digest
        return self._canonical_digest

    @abstractmethod
    def _train_job(self) -> int: ...

    @abstractmethod
    def list_validations(self, job_id: str) -> list[ValidationRecord]: ...

    def run_attempt(self) -> int:
        """Return the exit status."""
        try:
            if not self._record.deadline or time.time() < self._record.deadline:
                return self._train_job()
            if (name := self._record.shipped_job_name) and name == self._derive_job_name():
                return ExitStatus.DONE
            logger.warning("night: the deadline %s has passed", self._record.deadline_text)
            self.failure_cause = "the deadline had passed"
            return ExitStatus.MISSED
        except GradcodeError as error:
            logger.warning("night: %s", error)
            self.failure_cause = str(error)
            return get_exit_status(error)

    def _run_command(self, *arguments: object, **options: Any) -> int:
        on_error = partial(setattr, self, "failure_cause")
        return commands.run_command(*arguments, on_error=on_error, **options)

    def _keeps_recorded_job(self) -> bool:
        """Rows that arrive during an interrupted night must not restart its training."""
        has_settings = self._record.settings_digest in (None, self._settings_digest)
        return has_settings and not self._record.is_decided

    def _derive_job_name(self) -> str:
        if (dataset := find_dataset(self._dataset)) is None:
            raise InputError(f"there is no prepared dataset at {self._dataset}")
        return derive_job_name(self._options.night, dataset.digest, self._settings_digest)

    def _record_job(self, name: str, job_id: str | None) -> None:
        record = self._record
        record.job_name, record.job_id, record.is_decided = name, job_id, False
        record.settings_digest = self._settings_digest
        record.canonical_digest = self._canonical_digest
        record.replaced_job_ids = tuple(item for item in record.replaced_job_ids if item != job_id)
        self._state.write_record(record)

    def _prepare_output(self, name: str) -> list[object]:
        """Return the arguments that write the results to an output without earlier ones."""
        self.output = RunDirectory(self._state.night.path / name)
        self.output.summary_file.unlink(missing_ok=True)
        self.output.report_file.unlink(missing_ok=True)
        return ["--output-dir", self.output.path]


class LocalTraining(Training):
    """`train` resumes the job of its run directory, which is named after the job."""

    def _train_job(self) -> int:
        name = self._record.job_name
        has_run = name and (self._state.night.path / "runs" / name).exists()
        if not (name and has_run and self._keeps_recorded_job()):
            self._record_job(name := self._derive_job_name(), None)
        with suppress(InputError):  # The run has no job yet, or `train` reports the damage.
            if (
                Client(self._state.night.path / "runs" / name).get_ledger().get_job().state
                == "stopped"
            ):
                raise JobStopped
        arguments = self._prepare_output(f"runs/{name}")
        return self._run_command("train", *self._job_arguments, *arguments)

    def list_validations(self, job_id: str) -> list[ValidationRecord]:
        assert self.output is not None
        return Client(self.output.path).list_validations(job_id)


class ClusterTraining(Training):
    _submitted_job_id: str | None = None  # Of this run, and thus with its inputs.

    @property
    def _client(self) -> Client:
        assert self._options.cluster is not None
        return Client(self._options.cluster)

    def list_validations(self, job_id: str) -> list[ValidationRecord]:
        return self._client.list_validations(job_id)

    def _find_unnamed_job(self, jobs: list[JobListing]) -> JobListing | None:
        """Release 0.2.0 began this night, whose job is the first after previous_job_id. An id
        starts with the time of the submission, and a resume keeps the id and the revision."""
        record, get_ledger = self._record, self._client.get_ledger
        lower_bound = record.previous_job_id or format_job_id_prefix(record.started_at)
        for job in sorted(jobs, key=lambda job: job.job_id):
            is_later = job.job_id > lower_bound
            if is_later and get_ledger(job.job_id).get_job().spec.revision < NAMED_JOB_REVISION:
                return job
        return None

    def _find_recorded_job(self, jobs: list[JobListing]) -> JobListing | None:
        """list_jobs omits a deleted job. One that a recovery has lost may be submitted again."""
        record = self._record
        recorded_job = next((job for job in jobs if job.job_id == record.job_id), None)
        # A run may have been killed before it recorded the job that replaces an ended one.
        if recorded_job and recorded_job.state not in ("failed", "deadline"):
            return recorded_job
        if record.job_id and not recorded_job:
            try:
                self._client.get_ledger(record.job_id)
            except InputError as error:
                if "has been deleted" in str(error):
                    raise JobStopped from error
        job = next((job for job in reversed(jobs) if job.name == record.job_name), recorded_job)
        return job or (None if record.previous_job_id is UNSET else self._find_unnamed_job(jobs))

    def _find_own_job(self, jobs: list[JobListing]) -> JobListing | None:
        if self._keeps_recorded_job() and (job := self._find_recorded_job(jobs)):
            return job
        if (name := self._derive_job_name()) == self._record.job_name:
            return self._find_recorded_job(jobs)
        return next((job for job in reversed(jobs) if job.name == name), None)

    def _has_own_limits(self, job: JobListing) -> bool:
        if job.state == "running" and self._record.release != VERSION:
            return False  # A resume also renews the checks that the workers must pass.
        stored = flatten_config(self._client.get_ledger(job.job_id).get_job().spec.config)
        own, keys = flatten_config(self._settings.config), self._settings.explicit_keys
        return all(stored[key] == own[key] for key in keys.intersection(MUTABLE_KEYS))

    def _train_job(self) -> int:
        try:
            jobs, latest = self._client.list_jobs(), self._client.get_ledger().job
        except GradcodeError as error:
            raise GradcodeError(f"the cluster did not answer: {error}") from error
        record = self._record
        if record.settings_digest is None and record.job_id is None:
            # The nightly.py of an earlier release began the night. Its job must be stopped if it is
            # replaced, because no coordinator leads it without a resume.
            record.job_id = found.job_id if (found := self._find_recorded_job(jobs)) else None
        job, replaced_id = self._find_own_job(jobs), record.job_id
        if job and job.job_id in record.replaced_job_ids and job.state in ("stopped", "cancelled"):
            job = None
        is_exportable = job and job.state not in ("stopped", "cancelled", "failed")
        if job and is_exportable and job.job_id != self._submitted_job_id:
            # A name proves nothing about the model's code, or about another operator's job.
            status = self._run_submit("--resume", "--verify-only", f"--job={job.job_id}")
            if status == ExitStatus.BAD_INPUT:
                logger.warning("night: job %s has other inputs, so it is not used", job.job_id)
                job = None
            elif status:
                return status
        is_busy = any(item.state in ("queued", "running") for item in jobs)
        is_latest = bool(job and latest and job.job_id == latest.spec.job_id)
        status = ExitStatus.FAILED
        for action in plan_training(
            job, bool(job and self._has_own_limits(job)), is_busy, is_latest
        ):
            if action == "submit":
                return self._submit_job(jobs, replaced_id)
            assert job is not None
            if (status := self._continue_job(job, action)) != ExitStatus.BAD_INPUT:
                break
        return status

    def _run_submit(self, *arguments: object, **options: Any) -> int:
        arguments = "--cluster", self._options.cluster, *self._job_arguments, *arguments
        return self._run_command("submit", *arguments, **options)

    def _continue_job(self, job: JobListing, action: Action) -> int:
        if action == "refuse":
            raise JobStopped
        if action == "retry":
            raise GradcodeError(f"job {job.job_id} cannot be resumed while another runs or waits")
        self._adopt_job(job, self._record.job_id)
        arguments = [f"--job={job.job_id}", *self._prepare_output(RESULTS_DIRECTORY)]
        if action == "wait":
            return self._run_command("wait", "--cluster", self._options.cluster, *arguments)
        arguments += ["--resume", "--keep-stop", f"--name={self._record.job_name}", "--wait"]
        status = self._run_submit(*arguments, on_poll=partial(self._record_resume, job))
        if status == ExitStatus.BAD_INPUT and (
            self._client.get_ledger(job.job_id).get_job().state == "stopped"
        ):
            raise JobStopped
        return status

    def _record_resume(self, earlier: JobListing) -> None:
        if self._record.release != VERSION:
            with suppress(GradcodeError):
                job = self._client.get_ledger(earlier.job_id).get_job()
                if job.submitted_at != earlier.submitted_at:
                    self._record.release = VERSION
                    self._state.write_record(self._record)

    def _adopt_job(self, job: JobListing, replaced_id: str | None) -> None:
        """The night's earlier job, if it has not ended, would only delay this one."""
        if replaced_id not in (None, job.job_id):
            jobs = self._client.list_jobs()
            if any(j.job_id == replaced_id and j.state in ("queued", "running") for j in jobs):
                logger.warning("night: job %s replaces job %s", job.job_id, replaced_id)
                self._record.replaced_job_ids += (replaced_id,)
                self._state.write_record(self._record)
                self._client.stop(replaced_id)
        self._record_job(job.name or self._derive_job_name(), job.job_id)

    def _submit_job(self, earlier_jobs: list[JobListing], replaced_id: str | None) -> int:
        name, earlier_ids = self._derive_job_name(), {job.job_id for job in earlier_jobs}
        if replaced_id is None:  # Otherwise that job stays the night's until this one exists.
            self._record.release = VERSION
            self._record_job(name, None)

        def record_new_job() -> None:
            if self._submitted_job_id is None:
                with suppress(GradcodeError):  # The next call, or the next attempt, finds it.
                    for job in self._client.list_jobs():
                        if job.name == name and job.job_id not in earlier_ids:
                            self._record.release = VERSION
                            self._adopt_job(job, replaced_id)
                            self._submitted_job_id = job.job_id

        self._submitted_job_id = None
        arguments = self._prepare_output(RESULTS_DIRECTORY)
        arguments += ["--queue", f"--name={name}", "--wait"]
        return self._run_submit(*arguments, on_poll=record_new_job)

"""The stages of a night, in order. A failed stage does not skip the later ones."""

import json
import shlex
import tempfile
from contextlib import suppress
from functools import cached_property, partial
from pathlib import Path
from typing import Any

from msgspec import Struct

from gradcode.client import Client
from gradcode.common.atomic_files import write_atomically
from gradcode.common.deadline import parse_future_time
from gradcode.dataset.reader import find_dataset
from gradcode.errors import ExitStatus, GradcodeError, InputError, StoreUnavailable, get_exit_status
from gradcode.job_file import check_early_stopping, load_job_settings
from gradcode.monitoring.report import write_failure_report
from gradcode.night import commands
from gradcode.night.appends import TableAppender
from gradcode.night.commands import logger, retry_on_failure
from gradcode.night.decisions import Candidate, decide_publication, select_deadline_text
from gradcode.night.forecasts import ForecastWriter
from gradcode.night.options import NightOptions
from gradcode.night.previous_model import compare_changed_model
from gradcode.night.report import write_night_problems
from gradcode.night.sources import NightSources, get_location_key, resolve_sources
from gradcode.night.state import UNFINISHED_FILE, StateDirectory
from gradcode.night.training import ClusterTraining, JobStopped, LocalTraining, Training
from gradcode.redaction import redact_text
from gradcode.storage.run_directory import RunDirectory, write_json
from gradcode.tasks.prediction.inputs import check_group_columns

# Twice the interval between nights, so that one missed renewal leaves the tokens valid.
TOKEN_LIFETIME = "48h"
UNFINISHED_MESSAGE = "The night has no result: it is in progress, or it was interrupted."


class NightResult(Struct, frozen=True):
    stage_statuses: dict[str, int]
    directory: Path  # With the night's summary.json and report.html.
    model: Path | None  # The current model, which may be that of an earlier night.
    forecast_file: Path | None  # None if this run has written none.

    @property
    def exit_status(self) -> int:
        """That of the training if it is not 0, else that of the first failed stage."""
        statuses = self.stage_statuses
        return statuses["train"] or next(filter(None, statuses.values()), ExitStatus.DONE)


class Night:
    """The constructor raises InputError for invalid options, and changes nothing."""

    def __init__(self, options: NightOptions) -> None:
        self._settings = load_job_settings(options.job_file, options.overrides)
        check_early_stopping(self._settings.config)
        self._state = StateDirectory(options.state_directory, options.night)
        if options.cluster is not None:
            Client(options.cluster)
        elif options.tokens:
            raise InputError("--token requires --cluster")
        self._options, self._appender = options, TableAppender(options)
        with suppress(StoreUnavailable):  # The stages wait for an outage to end.
            self._check_sources()
        self._load_record()
        self._forecast_writer = ForecastWriter(options, self._settings.config.data, self._state)
        self._failure_causes: dict[str, str] = {}  # By stage, unless only its log has the cause.

    @cached_property
    def _sources(self) -> NightSources:
        return resolve_sources(self._options, self._settings.config.data.path, self._state)

    def _check_sources(self) -> None:
        sources, group_columns = self._sources, self._options.group_columns
        has_tables = sources.tables or self._appender.list_waiting_tables()
        if sources.may_create_dataset and not has_tables and not find_dataset(sources.dataset):
            raise InputError(
                f"{sources.dataset} does not exist; give the history with --data TABLE, or a "
                "prepared dataset with --dataset"
            )
        if group_columns:
            stored = find_dataset(sources.dataset)
            data = stored.manifest.config if stored else self._settings.config.data
            check_group_columns(group_columns, data.series_columns)

    def _wait_for_sources(self, stage: str) -> int:
        """Return ExitStatus.DONE once _sources can be read without a request."""

        def record_dataset() -> int:
            try:
                sources = self._sources
            except GradcodeError as error:
                logger.warning("night: %s", error)
                self._failure_causes[stage] = str(error)
                return get_exit_status(error)
            self._failure_causes[stage] = ""
            if (key := get_location_key(sources.dataset)) != self._record.dataset:
                with suppress(GradcodeError):  # The stage itself reports a fault of the store.
                    if find_dataset(sources.dataset):
                        self._record.dataset = key
                        self._state.write_record(self._record)
            return ExitStatus.DONE

        return retry_on_failure(self._options, stage, record_dataset)

    def _load_record(self) -> None:
        self._record = record = self._state.read_record()
        job_text = self._settings.config.training.deadline
        text = select_deadline_text(self._options.deadline, job_text, record)
        record.job_deadline_text = job_text
        if record.deadline_text != text:
            record.deadline = parse_future_time(text, "--deadline") if text else None
            record.deadline_text = text
        if self._options.retrains:
            record.retraining_count += 1
            record.is_decided, record.canonical_digest = True, record.canonical_digest or ""

    def run_stages(self) -> NightResult:
        state = self._state
        stages = {
            "tokens": self._renew_tokens,
            "append": self._append_tables,
            "train": self._train_model,
            "predict": self._write_forecasts,
            "cleanup": self._delete_old_nights,
        }
        statuses: dict[str, int] = {}
        with state.hold_lock():
            self._load_record()
            state.write_record(self._record)
            write_atomically(state.path / UNFINISHED_FILE, b"")
            for stage, run_stage in stages.items():
                try:
                    statuses[stage] = int(run_stage())
                except OSError as error:
                    logger.warning("night: %s: %s", stage, error)
                    statuses[stage], self._failure_causes[stage] = (
                        int(ExitStatus.FAILED),
                        str(error),
                    )
                self._report_problems(statuses, [s for s in stages if s not in statuses])
            (state.path / UNFINISHED_FILE).unlink(missing_ok=True)
        text = ", ".join(f"{stage} {status}" for stage, status in statuses.items())
        logger.info("night: exit statuses of night %s: %s", self._options.night, text)
        model = state.find_current_model()
        return NightResult(statuses, state.night.path, model, self._forecast_writer.forecast_file)

    def _report_problems(self, statuses: dict[str, int], pending_stages: list[str]) -> None:
        problems = [
            redact_text(
                f"The {stage} stage failed with exit status {status}: "
                f"{self._failure_causes.get(stage) or 'see the log'}."
            )
            for stage, status in statuses.items()
            if status
        ]
        if pending_stages:
            problems.append(f"These stages have not ended: {', '.join(pending_stages)}.")
        if statuses.get("predict") and self._forecast_writer.forecast_file is None:
            problems.append("The forecast has not been updated.")
        try:
            write_night_problems(self._state.night, [*problems, *self._appender.list_problems()])
        except OSError as error:
            logger.warning("night: cannot update the report: %s", error)

    def _renew_tokens(self) -> int:
        status, directory = 0, self._state.path / "tokens"
        on_error = partial(self._failure_causes.__setitem__, "tokens")
        for name, text in self._options.tokens:
            arguments = [f"--cluster={self._options.cluster}", f"--expires={TOKEN_LIFETIME}"]
            arguments += shlex.split(text)
            with tempfile.TemporaryFile(dir=self._state.path) as output:
                exit_status = commands.run_command(
                    "token", *arguments, on_error=on_error, stdout=output
                )
                if exit_status == ExitStatus.DONE:
                    output.seek(0)
                    directory.mkdir(mode=0o700, exist_ok=True)
                    write_atomically(directory / f"{name}.token", output.read())
            status = status or exit_status
        return status

    def _append_tables(self) -> int:
        claim_status, claim_error = ExitStatus.DONE, ""
        try:
            self._appender.claim_tables()
        except OSError as error:  # The tables before that one are appended.
            logger.warning("night: append: %s", error)
            claim_status, claim_error = ExitStatus.FAILED, str(error)
        status = self._wait_for_sources("append") or self._appender.append_tables(self._sources)
        causes = claim_error, self._failure_causes["append"], self._appender.failure_cause
        self._failure_causes["append"] = "; ".join(filter(None, causes))
        return status or claim_status

    def _report_missing_result(self, reason: str) -> None:
        """The results of an earlier run of this night stay."""
        if not (night := self._state.night).summary_file.exists():
            write_failure_report(night.report_file, reason)
            write_night_problems(night, self._appender.list_problems())

    def _train_model(self) -> int:
        options, config = self._options, self._settings.config.training
        if status := self._wait_for_sources("train"):
            self._report_missing_result("No job was submitted: data.path could not be read.")
            return status
        training_type = LocalTraining if options.cluster is None else ClusterTraining
        training = training_type(options, config, self._state, self._record, self._sources.dataset)
        self._report_missing_result(UNFINISHED_MESSAGE)
        try:
            status = retry_on_failure(options, "train", training.run_attempt)
        except JobStopped:
            training.failure_cause = "an operator has stopped or deleted the night's job"
            logger.warning("night: %s; --retrain starts a new one", training.failure_cause)
            status = ExitStatus.FAILED
        if (output := training.output) is None or not output.report_file.exists():
            self._failure_causes["train"] = training.failure_cause
            self._report_missing_result(f"No job was submitted: {training.failure_cause}.")
            return status
        self._failure_causes["train"] = "the outcome of the job has the reason"
        if status in (ExitStatus.DONE, ExitStatus.MISSED) and output.summary_file.exists():
            summary = json.loads(output.summary_file.read_text())
            if output.model.exists() and summary["state"] in ("finished", "deadline"):
                model = self._state.store_export(output.model)
                publish_model = partial(self._publish_model, training, output, summary, model)
                return retry_on_failure(options, "publish", publish_model)
        self._copy_results(output)
        return status or ExitStatus.MISSED

    def _copy_results(self, output: RunDirectory) -> None:
        night = self._state.night
        night.summary_file.unlink(missing_ok=True)
        write_atomically(night.report_file, output.report_file.read_bytes())
        if output.summary_file.exists():
            write_atomically(night.summary_file, output.summary_file.read_bytes())

    def _publish_model(
        self, training: Training, output: RunDirectory, summary: dict[str, Any], model: Path
    ) -> int:
        state, config = self._state, self._settings.config.training
        validations, comparison, is_shippable = [], {}, summary["decision"] == "ship"
        try:
            if is_shippable and summary["saved_version"] < config.steps:
                validations = training.list_validations(summary["job_id"])
            warm_start = state.find_current_model() and self._record.warm_start
            if is_shippable and "validation_wape" in summary and warm_start:
                data, previous_model = self._settings.config.data, Path(warm_start)
                inputs = data, self._sources.dataset, model, previous_model
                comparison = compare_changed_model(self._options, *inputs)
        except GradcodeError as error:
            logger.warning("night: %s", error)
            self._failure_causes["train"] = str(error)
            return ExitStatus.FAILED
        if comparison:
            summary = summary | {"previous_model_wape": comparison["previous_model_wape"]}
        export_time = max(path.stat().st_mtime for path in model.iterdir())
        candidate = Candidate(self._options.night, summary, validations, export_time, comparison)
        decision = decide_publication(
            candidate, config, self._record.deadline, state.find_current_night()
        )
        logger.info("night: %s %s: %s", decision.outcome, model, decision.reason)
        if decision.outcome == "hold" and summary["decision"] == "ship":
            write_failure_report(output.report_file, decision.reason, problems=summary["problems"])
            summary |= {"decision": "hold", "problems": [decision.reason, *summary["problems"]]}
        write_json(output.summary_file, summary | {"model_directory": model.name})
        self._copy_results(output)
        if decision.outcome == "publish":
            state.update_link(state.current_model.name, model)
        self._record.shipped_job_name = (
            None if decision.outcome == "hold" else self._record.job_name
        )
        self._record.is_decided = summary["state"] == "finished"  # Otherwise it can be resumed.
        state.write_record(self._record)
        return ExitStatus.MISSED if decision.outcome == "hold" else ExitStatus.DONE

    def _write_forecasts(self) -> int:
        writer = self._forecast_writer
        status = self._wait_for_sources("predict") or writer.write_forecasts(self._sources.dataset)
        self._failure_causes["predict"] = self._failure_causes["predict"] or writer.failure_cause
        return status

    def _delete_old_nights(self) -> int:
        warm_start = self._record.warm_start or None
        self._state.delete_old_nights(self._options.kept_night_count, warm_start)
        return ExitStatus.DONE

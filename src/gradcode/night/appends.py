"""Appends the tables that were delivered for a night to the dataset, each exactly once."""

import os
import shutil
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path

from gradcode.common.atomic_files import write_atomically
from gradcode.dataset.reader import find_dataset, read_pointer
from gradcode.errors import ExitStatus, GradcodeError, get_exit_status
from gradcode.night import commands
from gradcode.night.commands import logger
from gradcode.night.options import NightOptions
from gradcode.night.sources import NightSources, get_location_key
from gradcode.night.state import replace_symlink
from gradcode.redaction import redact_text

CLAIM_DIRECTORY = ".appending"  # In incoming/, which may be a file system of its own.
# One run's claims. The dot tells them from the tables that release 0.4.0 claimed without a batch.
BATCH_PREFIX = ".batch-"
# Absent until a run has appended all its --data tables, which earlier releases did not record.
RECORDED_FILE = ".tables-recorded"
MAX_LATER_TABLE_COUNT = 1000  # Limits the length of a command line.
MAX_LISTED_ERROR_COUNT = 10


def move_table(table: Path, destination: Path, move_file: Callable[[Path, Path], object]) -> None:
    """Move table, and its Hadoop checksum file if it has one."""
    destination.parent.mkdir(parents=True, exist_ok=True)
    move_file(table, destination)
    with suppress(FileNotFoundError):
        move_file(*(path.with_name(f".{path.name}.crc") for path in (table, destination)))


def _list_tables(directory: Path) -> list[Path]:
    return sorted(directory.glob("[!.]*"))


def _format_later_tables(tables: Sequence[str | Path]) -> list[str]:
    """No absolute path or URL can be taken for an option."""
    locations = map(str, tables[:MAX_LATER_TABLE_COUNT])
    return ["--later-tables", *(t if "://" in t else os.path.abspath(t) for t in locations)]


class TableAppender:
    def __init__(self, options: NightOptions) -> None:
        self._options = options
        self._state_directory = options.state_directory.resolve()
        self._incoming = self._state_directory / "incoming"
        self._failed_tables = list(options.tables)  # Of NightSources.tables.
        self._errors: dict[str, str] = {}  # Of the last attempt, by table or dataset.

    @property
    def failure_cause(self) -> str:
        errors = list(self._errors.items())
        texts = [text if name in text else f"{name}: {text}" for name, text in errors]
        if len(texts) > MAX_LISTED_ERROR_COUNT:
            texts[MAX_LISTED_ERROR_COUNT:] = [f"the log has all {len(texts)} errors"]
        return "; ".join(texts)

    def _record_error(self, location: str | Path, error: object) -> None:
        self._errors[redact_text(str(location))] = str(error)

    def _list_batches(self) -> list[Path]:
        return sorted((self._incoming / CLAIM_DIRECTORY).glob(BATCH_PREFIX + "[0-9]" * 6))

    def _list_claimed_tables(self) -> list[Path]:
        """Return the oldest claim first."""
        directories = self._incoming / CLAIM_DIRECTORY, *self._list_batches()
        return [table for directory in directories for table in _list_tables(directory)]

    def list_waiting_tables(self) -> list[Path]:
        return [*self._list_claimed_tables(), *_list_tables(self._incoming)]

    def claim_tables(self) -> None:
        """Move the tables of incoming/ to a new batch, where no later delivery replaces them."""
        batches = self._list_batches()
        number = int(batches[-1].name.removeprefix(BATCH_PREFIX)) + 1 if batches else 1
        batch = self._incoming / CLAIM_DIRECTORY / f"{BATCH_PREFIX}{number:06}"
        for table in _list_tables(self._incoming):
            with suppress(FileNotFoundError):  # The table has been withdrawn.
                move_table(table, batch / table.name, os.rename)

    def _resolve_outer_links(self, claimed: Path) -> None:
        """A relative link that leaves the table refers to the table's path in incoming/."""
        original = self._incoming.resolve() / claimed.name
        paths = [claimed] if claimed.is_symlink() else list(claimed.rglob("*"))
        for link in filter(Path.is_symlink, paths):
            directory = (original / link.relative_to(claimed)).parent
            target = Path(os.path.normpath(directory / link.readlink()))
            if not target.is_relative_to(original):
                replace_symlink(link, target)

    def _archive_table(self, table: Path, outcome: str) -> None:
        """The table keeps its name, which selects its format and may have a partition's value."""
        directory = first_directory = self._state_directory / outcome / str(self._options.night)
        numbers = count(2)
        while os.path.lexists(directory / table.name):
            directory = first_directory.with_suffix(f".{next(numbers)}")
        move_table(table, directory / table.name, shutil.move)
        logger.info("night: %s %s; it is now in %s", outcome, table.name, directory)

    def _run_prepare(self, sources: NightSources, table: str | Path, *arguments: object) -> int:
        self._errors.pop(redact_text(str(table)), None)
        try:
            is_new = sources.may_create_dataset and find_dataset(sources.dataset) is None
        except GradcodeError as error:
            logger.warning("night: %s", error)
            self._record_error(table, error)
            return get_exit_status(error)
        arguments += (*self._options.job_arguments, *["--append"] * (not is_new))
        arguments += ("--report-table-errors",)
        on_error = partial(self._record_error, table)
        return commands.run_command(
            "prepare", table, sources.dataset, *arguments, on_error=on_error
        )

    def _append_table(self, sources: NightSources, table: str | Path, *arguments: object) -> int:
        run_attempt = partial(self._run_prepare, sources, table, *arguments)
        stage = f"append of {redact_text(str(table))}"
        return commands.retry_on_failure(self._options, stage, run_attempt)

    def _get_table_key(self, location: str) -> str:
        return ascii(get_location_key(location).removeprefix(self._options.temporary_directory))

    def _delete_stale_marker(self, sources: NightSources) -> int:
        """RECORDED_FILE does not apply to a dataset that has since been prepared or restored."""
        self._errors.clear()
        try:
            pointer = read_pointer(sources.dataset)
        except GradcodeError as error:
            logger.warning("night: %s", error)
            self._record_error(sources.dataset, error)
            return get_exit_status(error)
        if pointer and not pointer.night_file_lists:
            (self._state_directory / RECORDED_FILE).unlink()
        return ExitStatus.DONE

    def _append_data_tables(self, sources: NightSources, claimed: list[Path]) -> int:
        """Return the status of the first fault that is not a table's, or else ExitStatus.DONE."""
        recorded_file = self._state_directory / RECORDED_FILE
        if sources.tables and recorded_file.exists():
            run_attempt = partial(self._delete_stale_marker, sources)
            if marker_status := commands.retry_on_failure(self._options, "append", run_attempt):
                return marker_status
        is_recorded = recorded_file.exists()
        keys = list(map(self._get_table_key, sources.tables))
        # URLs that differ only in their query have one key, so their order tells them apart.
        key_options = [f"--table-key={key}#{keys[:i].count(key)}" for i, key in enumerate(keys)]
        status: int = ExitStatus.DONE
        for index, location in enumerate(sources.tables):
            options = [*key_options[index:], f"--table-index={index}"]
            options += ["--may-be-unrecorded"] * (not is_recorded)
            options += _format_later_tables([*sources.tables[index + 1 :], *claimed])
            if (table_status := self._append_table(sources, location, *options)) == ExitStatus.DONE:
                self._failed_tables.remove(location)
            elif table_status != ExitStatus.BAD_TABLE:
                status = table_status
                break
        if not (is_recorded or self._failed_tables):
            write_atomically(recorded_file, b"")
        return status

    def append_tables(self, sources: NightSources) -> int:
        """After a fault that is not a table's, the remaining ones wait, which keeps their order."""
        self._failed_tables, claimed = list(sources.tables), self._list_claimed_tables()
        for table in claimed:
            self._resolve_outer_links(table)
        if status := self._append_data_tables(sources, claimed):
            return status
        has_bad_table = bool(self._failed_tables)
        for index, table in enumerate(claimed):
            if not os.path.lexists(table):  # It has been withdrawn.
                continue
            status = self._append_table(sources, table, *_format_later_tables(claimed[index + 1 :]))
            if status not in (ExitStatus.DONE, ExitStatus.BAD_TABLE):
                advice = (
                    f"{table} waits for the next run, as do the later tables. If it is at fault, "
                    "correct or delete it there"
                )
                logger.warning("night: %s", advice)
                error = self._errors.get(redact_text(str(table)))
                self._record_error(table, f"{error}. {advice}" if error else advice)
                return status
            self._archive_table(table, "rejected" if status else "appended")
            has_bad_table |= bool(status)
        for batch in self._list_batches():
            with suppress(OSError):  # It has the checksum file of a withdrawn table.
                batch.rmdir()
        return ExitStatus.BAD_INPUT if has_bad_table else ExitStatus.DONE

    def list_problems(self) -> list[str]:
        rejected = self._state_directory.glob(f"rejected/{self._options.night}*/[!.]*")
        tables = [*self._failed_tables, *sorted([*rejected, *self.list_waiting_tables()])]
        return [redact_text(f"Not in the dataset: {table}") for table in tables]

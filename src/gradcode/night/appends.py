"""Appends the tables that were delivered for a night to the dataset, each exactly once."""

import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from gradcode.dataset.reader import find_dataset
from gradcode.errors import ExitStatus, GradcodeError, get_exit_status
from gradcode.ingest.sources import merge_dataset_config
from gradcode.job_file import JobSettings
from gradcode.night import commands
from gradcode.night.commands import logger
from gradcode.night.options import NightOptions
from gradcode.night.state import replace_symlink
from gradcode.redaction import redact_text

CLAIM_DIRECTORY = ".appending"  # In incoming/, which may be a file system of its own.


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


class TableAppender:
    """With may_create_dataset, the first table creates a dataset that does not exist."""

    def __init__(
        self, options: NightOptions, settings: JobSettings, dataset: str, may_create_dataset: bool
    ) -> None:
        self._options, self._settings = options, settings
        self._dataset, self._may_create_dataset = dataset, may_create_dataset
        self._state_directory = options.state_directory.resolve()
        self._incoming = self._state_directory / "incoming"
        self._failed_tables = list[str]()  # Of options.tables.

    def list_waiting_tables(self) -> list[Path]:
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

    def _run_prepare(self, table: str | Path) -> int:
        try:
            is_new = self._may_create_dataset and find_dataset(self._dataset) is None
        except GradcodeError as error:
            logger.warning("night: %s", error)
            return get_exit_status(error)
        arguments = [*self._options.job_arguments, *["--append"] * (not is_new)]
        return commands.run_command("prepare", table, self._dataset, *arguments)

    def _append_table(self, table: str | Path) -> int:
        stage = f"append of {redact_text(str(table))}"
        return commands.retry_on_failure(self._options, stage, partial(self._run_prepare, table))

    def _is_fault_of_table(self, status: int) -> bool:
        """Return False if the dataset or the job's settings can explain status."""
        if status != ExitStatus.BAD_INPUT:
            return False
        config, keys = self._settings.config.data, self._settings.explicit_keys
        try:
            dataset = find_dataset(self._dataset)
            return bool(dataset and merge_dataset_config(dataset, config, keys))
        except GradcodeError:
            return False

    def append_tables(self) -> int:
        """After a fault that is not a table's, the remaining ones wait, which keeps their order."""
        first_status, self._failed_tables = 0, list(self._options.tables)
        for location in self._options.tables:
            if not (status := self._append_table(location)):
                self._failed_tables.remove(location)
            elif not self._is_fault_of_table(status):
                return status
            first_status = first_status or status
        for table in filter(None, map(self._claim_table, self.list_waiting_tables())):
            if (status := self._append_table(table)) and not self._is_fault_of_table(status):
                with suppress(OSError):  # It stays claimed if its name was delivered again.
                    move_table(table, self._incoming / table.name, rename_without_replacing)
                return status
            outcome = "rejected" if status else "appended"
            destination = self._state_directory / outcome / str(self._options.night) / table.name
            while destination.exists():
                destination = destination.with_name(f"_{destination.name}")
            move_table(table, destination, shutil.move)
            logger.info("night: %s %s; it is now at %s", outcome, table.name, destination)
            first_status = first_status or status
        return first_status

    def list_problems(self) -> list[str]:
        rejected = (self._state_directory / "rejected" / str(self._options.night)).glob("*")
        tables = [*self._failed_tables, *sorted([*rejected, *self.list_waiting_tables()])]
        return [redact_text(f"Not in the dataset: {table}") for table in tables]

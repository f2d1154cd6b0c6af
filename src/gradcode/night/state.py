"""The state directory of the nights, as docs/night.md describes it."""

import fcntl
import os
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import date
from itertools import count
from pathlib import Path

import msgspec
from msgspec import UNSET, Struct, UnsetType

from gradcode.client.export_directory import PROVENANCE_FILE
from gradcode.common.atomic_files import sync_directory, write_atomically
from gradcode.errors import InputError
from gradcode.storage.run_directory import RunDirectory, create_output_directory

NIGHT_PATTERN = "????-??-??"
START_FILE = "start.json"
UNFINISHED_FILE = "unfinished"  # The condition of gradcode-nightly-resume.service.


class NightRecord(Struct, omit_defaults=True):
    """What the runs of one night share. The nightly.py of earlier releases wrote a subset."""

    warm_start: str | UnsetType | None = UNSET  # The current model at the first run.
    started_at: float = 0.0
    deadline: float | None = None  # The Unix time of deadline_text, when it was first given.
    deadline_text: str | None = None
    # The job's training.deadline at the last run. Release 0.4.0 did not store it.
    job_deadline_text: str | UnsetType | None = UNSET
    job_name: str | None = None
    job_id: str | None = None  # Of the last job that the night has submitted or found.
    settings_digest: str | None = None  # In the name of that job.
    # compute_settings_digest for that job. Release 0.4.0 stored none, and may have named the job
    # after another digest.
    canonical_digest: str | None = None
    release: str | None = None  # That last submitted or resumed it.
    is_decided: bool = False  # Until then, the night keeps that job although the dataset grows.
    shipped_job_name: str | None = None  # job_name, if the last decision did not hold its model.
    retraining_count: int = 0
    replaced_job_ids: tuple[str, ...] = ()  # The jobs that the night itself has stopped.
    dataset: str | None = None  # Its get_location_key, once a run has found it.
    previous_job_id: str | UnsetType | None = UNSET  # Only from release 0.2.0.


def replace_symlink(path: Path, target: Path) -> None:
    temporary_path = path.with_name(f".{path.name}.tmp")
    temporary_path.unlink(missing_ok=True)
    temporary_path.symlink_to(target)
    temporary_path.replace(path)
    sync_directory(path.parent)


class StateDirectory:
    def __init__(self, path: Path, night: date) -> None:
        self.path = path.resolve()
        self.night = RunDirectory(self.path / "nights" / str(night))
        self.current_model = self.path / "current"

    @contextmanager
    def hold_lock(self) -> Iterator[None]:
        create_output_directory(self.path / "incoming")
        with (self.path / "lock").open("a") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise InputError(f"--state-dir {self.path} is in use") from None
            create_output_directory(self.night.path)
            yield

    def read_record(self) -> NightRecord:
        record, path = NightRecord(started_at=time.time()), self.night.path / START_FILE
        if path.exists():
            try:
                record = msgspec.json.decode(path.read_bytes(), type=NightRecord)
            except msgspec.DecodeError as error:
                raise InputError(f"{path} is malformed: {error}") from error
            # Release 0.2.0 wrote the file once, before its submission, and without this key.
            record.started_at = record.started_at or path.stat().st_mtime
        if record.warm_start is UNSET:
            record.warm_start = str(model) if (model := self.find_current_model()) else None
        return record

    def write_record(self, record: NightRecord) -> None:
        write_atomically(self.night.path / START_FILE, msgspec.json.encode(record))

    def find_last_dataset(self) -> str | None:
        """Return NightRecord.dataset of the latest night that has one."""
        for path in sorted(
            self.night.path.parent.glob(f"{NIGHT_PATTERN}/{START_FILE}"), reverse=True
        ):
            with suppress(msgspec.DecodeError):
                if dataset := msgspec.json.decode(path.read_bytes(), type=NightRecord).dataset:
                    return dataset
        return None

    def find_current_model(self) -> Path | None:
        return self.current_model.resolve() if self.current_model.exists() else None

    def find_current_night(self) -> str | None:
        directory = self.current_model.resolve().parent
        is_night = directory.parent == self.night.path.resolve().parent
        # run_night of release 0.4.0 accepted any text as a night.
        return directory.name if is_night and directory.match(NIGHT_PATTERN) else None

    def store_export(self, source: Path) -> Path:
        """Link the files of source under the first free name, unless an equal export exists.

        The next export to source replaces its files, and does not write to them.
        """
        path, provenance = self.night.model, (source / PROVENANCE_FILE).read_bytes()
        numbers = count(2)
        while path.exists():
            if (file := path / PROVENANCE_FILE).exists() and file.read_bytes() == provenance:
                return path
            path = path.with_name(f"model-{next(numbers)}")
        shutil.rmtree(temporary_path := path.with_name(".model.tmp"), ignore_errors=True)
        shutil.copytree(source, temporary_path, copy_function=os.link)
        for directory, _, _ in os.walk(temporary_path):
            sync_directory(Path(directory))
        temporary_path.rename(path)
        sync_directory(path.parent)
        return path

    def update_link(self, name: str, target: Path) -> None:
        replace_symlink(self.path / name, target.relative_to(self.path))

    def delete_old_nights(self, kept_count: int, warm_start: str | None) -> None:
        links = filter(Path.is_symlink, self.path.iterdir())
        used_directories = {self.night.path.resolve(), *(link.resolve().parent for link in links)}
        if warm_start:  # A rerun of this night reads it again.
            used_directories.add(Path(warm_start).parent)
        for directory in sorted(self.night.path.parent.glob(NIGHT_PATTERN))[:-kept_count]:
            if directory.resolve() not in used_directories:
                shutil.rmtree(directory)

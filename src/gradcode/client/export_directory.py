"""Replaces the files of an export, and keeps every other file in its directory."""

import errno
import glob
import logging
import os
import shutil
import uuid
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

import msgspec

from gradcode.common.atomic_files import (
    create_parents,
    open_atomically,
    replace_directory,
    sync_directory,
)
from gradcode.errors import GradcodeError, InputError
from gradcode.pki.files import lock_directory
from gradcode.storage.run_directory import create_output_directory
from gradcode.tasks.forecast_model import DESCRIPTION_FILE, TORCH_DESCRIPTION_FILE, WEIGHTS_FILE

logger = logging.getLogger(__name__)
PROVENANCE_FILE = "provenance.json"
PARTIAL_DIRECTORY = ".export.partial"  # Inside a directory that cannot be renamed.
_IGNORED_NAMES = (PARTIAL_DIRECTORY, "lost+found")
_DESCRIPTION_FILES = (DESCRIPTION_FILE, TORCH_DESCRIPTION_FILE)


class _ProvenanceHeader(msgspec.Struct):
    job_id: str
    model_digest: str
    files: list[str] | None = None


class _TorchFiles(msgspec.Struct):
    file_name: str
    module_files: list[str] = []


def list_files(directory: Path) -> list[str]:
    paths = (path for path in directory.rglob("*") if not path.is_dir())
    return sorted(str(path.relative_to(directory)) for path in paths)


def _list_exported_files(directory: Path) -> set[Path]:
    """Return the files that an export has written to directory; none if it is not an export."""
    try:
        data = (directory / PROVENANCE_FILE).read_bytes()
        names = msgspec.json.decode(data, type=_ProvenanceHeader).files
        if names is None and (path := directory / TORCH_DESCRIPTION_FILE).exists():
            code = msgspec.json.decode(path.read_bytes(), type=_TorchFiles)
            names = [path.name, WEIGHTS_FILE, "extra_state.msgpack", code.file_name]
            names += code.module_files
    except (FileNotFoundError, NotADirectoryError, IsADirectoryError, ValueError):
        return set()
    # Releases up to 0.2.0 stored no list.
    names = names or [DESCRIPTION_FILE, WEIGHTS_FILE]
    return {directory / name for name in [PROVENANCE_FILE, *names]}


def check_export_directory(path: Path) -> None:
    """Raise InputError unless path is absent, an empty directory or an earlier export."""
    if not path.exists() or _list_exported_files(path):
        return
    if not path.is_dir() or any(entry.name not in _IGNORED_NAMES for entry in path.iterdir()):
        raise InputError(f"{path} exists and is not an exported model, so it is not replaced")


def _is_real_directory(path: Path) -> bool:
    return path.is_dir() and not path.is_symlink()


def _iterate_entries(directory: Path, exported_files: set[Path]) -> Iterator[Path]:
    """Yield the entries of directory, and first those of each one that holds exported_files."""
    for path in list(directory.iterdir()):
        if _is_real_directory(path) and any(path in file.parents for file in exported_files):
            yield from _iterate_entries(path, exported_files)
        yield path


def _check_conflicts(old_directory: Path, new_directory: Path) -> None:
    old_files = _list_exported_files(old_directory)
    new_files = {old_directory / name for name in list_files(new_directory)}
    for path in _iterate_entries(old_directory, new_files) if old_files else ():
        new_path = new_directory / path.relative_to(old_directory)
        is_shared_directory = _is_real_directory(path) and new_path.is_dir()
        if new_path.exists() and path not in old_files and not is_shared_directory:
            raise InputError(f"{path} is not a part of the earlier export, so it is not replaced")


def _remove_old_export(old_directory: Path, directory: Path) -> None:
    """Delete the exported files of old_directory, and move its other entries to directory."""
    old_files = _list_exported_files(old_directory)
    new_files = {old_directory / name for name in list_files(directory)}
    parents = {parent for file in old_files | new_files for parent in file.parents}
    paths, conflicts = _iterate_entries(old_directory, old_files | new_files), list[Path]()
    # The provenance goes last, so that a repeated call still knows the exported files.
    for path in sorted(paths, key=lambda path: path == old_directory / PROVENANCE_FILE):
        destination = directory / path.relative_to(old_directory)
        if path in parents and _is_real_directory(path):
            if not any(path in conflict.parents for conflict in conflicts):
                path.rmdir()
        elif path in old_files and not _is_real_directory(path):
            path.unlink()
        elif destination.exists():
            conflicts.append(path)
        else:
            destination.parent.mkdir(parents=True, exist_ok=True)
            path.rename(destination)
            sync_directory(destination.parent)
    if conflicts:
        destination = directory / conflicts[0].relative_to(old_directory)
        raise GradcodeError(f"{destination} exists, so the earlier one stays at {conflicts[0]}")
    old_directory.rmdir()


def _finish_interrupted_export(directory: Path) -> None:
    """The name of a replaced export ends with the inode of the directory that replaced it."""
    if directory.exists():
        pattern = f"{glob.escape(directory.name[:50])}.swap-????????-{directory.stat().st_ino}"
        for old_directory in list(directory.parent.glob(pattern)):
            try:
                _remove_old_export(old_directory, directory)
            except (GradcodeError, OSError) as error:
                logger.warning("cannot empty %s: %s", old_directory, error)


def _move_export_files(work_directory: Path, directory: Path) -> None:
    """At every moment, the provenance lists all exported files, and those are of one export.

    The description, without which no command loads a model, exists only beside all the others.
    """
    old_files = _list_exported_files(directory) - {directory / PROVENANCE_FILE}
    old_entries = list(_iterate_entries(directory, old_files))
    parents = {parent for file in old_files for parent in file.parents}
    for path in sorted(old_entries, key=lambda path: path.name not in _DESCRIPTION_FILES):
        if path in old_files and not _is_real_directory(path):
            path.unlink()
        elif path in parents and _is_real_directory(path) and not any(path.iterdir()):
            path.rmdir()
        sync_directory(path.parent)
    names = list_files(work_directory)
    names.sort(key=lambda name: (name != PROVENANCE_FILE, name in _DESCRIPTION_FILES))
    for name in names:
        create_parents(destination := directory / name)
        (work_directory / name).replace(destination)
        sync_directory(destination.parent)


@contextmanager
def _replace_export_in_place(directory: Path) -> Iterator[Path]:
    with lock_directory(directory):
        shutil.rmtree(work_directory := directory / PARTIAL_DIRECTORY, ignore_errors=True)
        work_directory.mkdir()
        try:
            yield work_directory
            check_export_directory(directory)
            _check_conflicts(directory, work_directory)
            _move_export_files(work_directory, directory)
        finally:
            shutil.rmtree(work_directory)


def _copy_export_in_place(source_directory: Path, directory: Path) -> None:
    with _replace_export_in_place(directory) as work_directory:
        for name in list_files(source_directory):
            with (
                (source_directory / name).open("rb") as source,
                open_atomically(work_directory / name) as target,
            ):
                shutil.copyfileobj(source, target)


def replace_export(directory: Path) -> AbstractContextManager[Path]:
    """Yield an empty directory whose files then replace the export in directory.

    They do so all at once, unless directory cannot be renamed.
    """
    directory = directory.resolve()
    check_export_directory(directory)
    is_movable = os.access(directory.parent, os.W_OK) and not os.path.ismount(directory)
    if directory.exists() and not is_movable:
        return _replace_export_in_place(directory)
    return _exchange_export(directory)


@contextmanager
def _exchange_export(directory: Path) -> Iterator[Path]:
    create_output_directory(directory.parent)
    _finish_interrupted_export(directory)
    work_directory = directory.with_name(f"{directory.name[:50]}.swap-{uuid.uuid4().hex[:8]}")
    work_directory.mkdir()
    inode = work_directory.stat().st_ino
    work_directory = work_directory.rename(f"{work_directory}-{inode}")
    try:
        if directory.exists():
            status = directory.stat()
            for owner in ((-1, status.st_gid), (status.st_uid, -1)):
                with suppress(PermissionError):
                    os.chown(work_directory, *owner)
            shutil.copystat(directory, work_directory)
        yield work_directory
        check_export_directory(directory)
        _check_conflicts(directory, work_directory)
        try:
            replace_directory(work_directory, directory)
        except OSError as error:  # A bind mount, or a directory in a lower layer of overlayfs.
            if error.errno not in (errno.EBUSY, errno.EXDEV):
                raise
            _copy_export_in_place(work_directory, directory)
    finally:
        if work_directory.exists() and work_directory.stat().st_ino == inode:
            shutil.rmtree(work_directory)
        elif work_directory.exists():  # It has been exchanged with directory.
            _remove_old_export(work_directory, directory)

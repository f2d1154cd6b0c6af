"""Selects the data files to ship with a model's code (journal/design/pytorch-user-code.md)."""

import glob
import logging
import os
import re
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from gradcode.common.formatting import format_bytes
from gradcode.errors import InputError
from gradcode.tasks.pytorch.source import Factory

logger = logging.getLogger("gradcode.data")

MAX_LISTED_BYTES = 256 << 20  # Of model.files. Every node holds them in memory.
MAX_REPORTED_COUNT = 5

_LOCATES_FILES = re.compile(rb"__file__|__path__|__spec__|importlib|pkgutil")
_recordings: list[set[str]] = []


def _record_open(event: str, arguments: tuple[Any, ...]) -> None:
    if _recordings and event == "open" and not isinstance(arguments[0], int):
        for paths in _recordings:
            paths.add(os.fsdecode(arguments[0]))


@cache
def _install_hook() -> None:
    sys.addaudithook(_record_open)  # It cannot be removed.


def _is_hidden(path: Path) -> bool:
    return any(part.startswith(".") for part in path.parts)


def _is_installed(path: Path) -> bool:
    return not {"site-packages", "dist-packages"}.isdisjoint(path.parts)


def _expand_pattern(directory: Path, pattern: str) -> list[Path]:
    """Return the files that pattern names. A wildcard or a directory skips hidden files."""
    is_literal = (directory / pattern).exists()
    names = [pattern] if is_literal else glob.glob(pattern, root_dir=directory, recursive=True)
    paths = [directory / name for name in names]
    for path in paths.copy():
        paths += [item for item in path.rglob("*") if not _is_hidden(item.relative_to(path))]
    return [path for path in paths if path.is_file() and path.suffix != ".pyc"]


def _list_requested_paths(root: Path, directory: Path, patterns: Iterable[str]) -> set[Path]:
    paths: set[Path] = set()
    for pattern in patterns:
        if not Path(os.path.normpath(directory / pattern)).is_relative_to(root):
            raise InputError(f"model.files: {pattern!r} is outside {root}, the code's directory")
        if not (matches := _expand_pattern(directory, pattern) if pattern else []):
            raise InputError(f"model.files: {pattern!r} matches no file in {directory}")
        paths.update(Path(os.path.normpath(match)).relative_to(root) for match in matches)
    if (size := sum((root / path).stat().st_size for path in paths)) > MAX_LISTED_BYTES:
        raise InputError(
            f"model.files has {format_bytes(size)}, and the limit is "
            f"{format_bytes(MAX_LISTED_BYTES)}; load weights with model.warm_start, and read a "
            "dataset from a URL or from a path that every machine has"
        )
    return paths


class FileSelection:
    """Ships the files of model.files. Any other file may hold a secret, so it is only named."""

    def __init__(self, factory: Factory, patterns: Iterable[str]) -> None:
        self._factory, self._root = factory, Path(factory.source_directory or "")
        directory = (self._root / factory.file_name).parent
        self._requested_paths = _list_requested_paths(self._root, directory, patterns)
        sources = factory.list_files().values() if factory.source_directory else ()
        self.locates_files = any(map(_LOCATES_FILES.search, sources))
        self._opened_paths: set[str] = set()
        self._import_paths = sys.path.copy()
        self.unlisted_paths: list[Path] = []  # Opened by the factory, but not shipped.

    @contextmanager
    def record_opened_files(self) -> Iterator[None]:
        """Only files that Python opens are seen, not those of a native library."""
        _install_hook()
        _recordings.append(self._opened_paths)
        try:
            yield
        finally:
            _recordings.pop()

    def _list_opened_paths(self) -> list[Path]:
        """Return the opened data files under the code's directory, relative to it."""
        paths = {Path(os.path.normpath(path)) for path in self._opened_paths}
        paths = {path for path in paths if path.suffix not in (".py", ".pyc") and path.is_file()}
        if local_paths := sorted(str(path) for path in paths if not path.is_absolute()):
            logger.warning(
                "model.factory opens %s relative to the working directory, so every node needs it "
                "there; to ship a file, open it as Path(__file__).parent / NAME",
                ", ".join(local_paths[:MAX_REPORTED_COUNT]),
            )
        inner_paths = [path.relative_to(self._root) for path in paths if self._root in path.parents]
        return sorted(
            path for path in inner_paths if self.locates_files and not _is_installed(path)
        )

    def create_shipped_factory(self) -> Factory:
        """Return the factory as the nodes get it."""
        self.unlisted_paths = sorted({*self._list_opened_paths()} - self._requested_paths)
        paths = {*map(str, self._requested_paths)} - {*self._factory.list_files()}
        files = {path: (self._root / path).read_bytes() for path in sorted(paths)}
        return replace(self._factory, modules=self._factory.modules | files, source_directory=None)

    def unload_local_modules(self) -> None:
        """Undo the code's additions to sys.path and its imports from there, which nodes lack."""
        added = {*sys.path} - {*self._import_paths} if self.locates_files else set()
        added = {item for item in added if not _is_installed(Path(item))}
        directories = {Path(item) for item in added}
        sys.path[:] = [item for item in sys.path if item not in added]
        for name, module in list(sys.modules.items()) if added else ():
            path = Path(str(getattr(module, "__dict__", {}).get("__file__")))
            depth = name.count(".") + (path.name == "__init__.py")
            if path.suffix == ".py" and directories & {*path.parents[depth : depth + 1]}:
                del sys.modules[name]

    def warn_about_unlisted_files(self) -> None:
        if self.unlisted_paths:
            logger.warning(
                "model.factory opens %s, which model.files does not list; the nodes run without it",
                ", ".join(map(str, self.unlisted_paths[:MAX_REPORTED_COUNT])),
            )

    def describe_missing_files(self) -> str:
        """Return advice for a failure of the shipped factory, if a missing file can explain it."""
        if not self.locates_files:
            return ""
        lines = [f"{path} is not shipped." for path in self.unlisted_paths[:MAX_REPORTED_COUNT]]
        if other_count := len(self.unlisted_paths) - len(lines):
            lines.append(f"{other_count} more opened files are not shipped.")
        advice = (
            "If the code needs a file beside it that is not shipped, list it in model.files. "
            "Every worker can read those."
        )
        return "\n".join(["", *lines, advice])

"""Runs uv, and caches the installation of each lock (journal/design/job-packages.md)."""

import fcntl
import os
import re
import secrets
import shutil
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from importlib import metadata
from pathlib import Path

import msgspec
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from gradcode.common.hashing import compute_digest, compute_object_digest
from gradcode.errors import GradcodeError, InputError, PackageIndexUnavailable
from gradcode.redaction import redact_text
from gradcode.tasks.pytorch.private_directory import (
    create_locked_directory,
    create_private_directory,
    delete_unlocked_directory,
    lock_directory,
)

DIRECTORY_PREFIX = ".packages-"
DIGESTS_FILE = "digests.json"  # Of the files in an installation's site-packages, by path.
UV_TIMEOUT_SECONDS = 1800
MAX_CACHED_COUNT = 4  # Of the most recently used installations. One in use is never deleted.
MAX_GENERATION_COUNT = 8  # Of one lock. A damaged installation stays while a process uses it.
UV_ADVICE = (
    "uv's configuration may only select the index; to ignore its files, set UV_NO_CONFIG=1, or "
    "name another with UV_CONFIG_FILE"
)

_PINNED_LINE = re.compile(r"([\w.-]+(?:\[[^]]*\])?==[^@]+?)((?: --hash=\w+:[0-9a-f]+)+)")
_DOWNLOAD_FAILURE = re.compile("Failed to (fetch|download)")  # uv has no exit status for it.
_installation_locks: dict[Path, ExitStack] = {}  # Held until the process ends.

Distributions = dict[str, metadata.Distribution]  # By canonical name.


@contextmanager
def create_work_directory() -> Iterator[Path]:
    """If this process is killed, the next one that creates a directory deletes this one."""
    directory, directory_lock = create_locked_directory(f"uv-{secrets.token_hex(8)}")
    with directory_lock:
        try:
            yield directory
        finally:
            shutil.rmtree(directory, ignore_errors=True)


def run_uv(arguments: Sequence[str], directory: Path, environment: Mapping[str, str]) -> None:
    """uv's own configuration selects the index, so no credential is part of a job.

    Its cache is off: uv neither verifies nor evicts those files, and the user may not have one.
    """
    command = [sys.executable, "-P", "-m", "uv", "--quiet", "--color=never", "--no-cache", "pip"]
    try:
        result = subprocess.run(
            [*command, *arguments, "--only-binary=:all:", f"--python={sys.executable}"],
            capture_output=True,
            text=True,
            timeout=UV_TIMEOUT_SECONDS,
            env={**environment, "TMPDIR": str(directory)},
        )
    except subprocess.TimeoutExpired as error:
        message = f"model.requirements: uv has not finished in {UV_TIMEOUT_SECONDS} s"
        raise PackageIndexUnavailable(message) from error
    if result.returncode:
        text = redact_text(result.stderr.strip())
        is_outage = _DOWNLOAD_FAILURE.search(text) and "Hash mismatch" not in text
        error_type = PackageIndexUnavailable if is_outage else InputError
        raise error_type(f"model.requirements: uv failed: {text}")


def parse_pins(text: str) -> list[tuple[Requirement, list[str]]]:
    """Return each pinned and hashed line that applies to this machine, with its --hash options."""
    lines = re.sub(r"#.*", "", text).replace("\\\n", " ").splitlines()
    matches = filter(None, (_PINNED_LINE.fullmatch(" ".join(line.split())) for line in lines))
    pins = [(Requirement(match[1]), match[2].split()) for match in matches]
    return [(item, hashes) for item, hashes in pins if not item.marker or item.marker.evaluate()]


def list_distributions(paths: Sequence[str]) -> Distributions:
    """Of two with one name, the first in paths counts, as in an import."""
    found = reversed(list(metadata.distributions(path=list(paths))))
    return {canonicalize_name(name): item for item in found if (name := item.metadata["Name"])}


def _install_packages(lock: bytes, directory: Path) -> None:
    """Processes may race, and any may be killed, so each renames a complete directory."""
    with create_work_directory() as path:
        (source := path / "requirements.txt").write_bytes(lock)
        (target := path / "environment" / "site-packages").mkdir(parents=True)
        # Unlike install, sync reads no constraints or overrides from the configuration's files.
        options = ["--require-hashes", "--allow-empty-requirements", "--compile-bytecode"]
        environment = {name: os.environ[name] for name in os.environ.keys() - {"UV_CONSTRAINT"}}
        arguments = ["sync", str(source), *options, "--link-mode=hardlink", f"--target={target}"]
        run_uv(arguments, path, environment)
        installed = list_distributions([str(target)])
        for pin, _ in parse_pins(lock.decode()):
            item = installed.get(canonicalize_name(pin.name))
            if item is None or not pin.specifier.contains(item.version, prereleases=True):
                raise InputError(f"model.requirements: uv did not install {pin}; {UV_ADVICE}")
        for item_path in list(target.iterdir()):  # A virtual environment ignores a backport too.
            if item_path.name.partition(".")[0] in sys.stdlib_module_names:
                item_path.rename(path / item_path.name)
        files = filter(Path.is_file, target.rglob("*"))
        digests = {str(x.relative_to(target)): compute_digest(x.read_bytes()) for x in files}
        (target.parent / DIGESTS_FILE).write_bytes(msgspec.json.encode(digests))
        try:
            target.parent.rename(directory)
        except OSError:
            if not directory.is_dir():
                raise


def _lock_intact_installation(directory: Path) -> bool:
    """Protect directory from eviction, unless a cleanup or a power loss has damaged a file."""
    with suppress(OSError, msgspec.DecodeError), ExitStack() as stack:
        stack.enter_context(lock_directory(directory, fcntl.LOCK_SH))
        digests = msgspec.json.decode((directory / DIGESTS_FILE).read_bytes(), type=dict[str, str])
        if all(
            compute_digest((directory / "site-packages" / name).read_bytes()) == digest
            for name, digest in digests.items()
        ):
            os.utime(directory)
            _installation_locks.pop(directory, ExitStack()).close()
            _installation_locks[directory] = stack.pop_all()
            return True
    return False


def _evict_installations(parent: Path) -> None:
    use_times = {}
    for path in parent.glob(f"{DIRECTORY_PREFIX}*"):
        with suppress(FileNotFoundError):
            use_times[path] = path.stat().st_mtime
    for path in sorted(use_times, key=use_times.__getitem__)[:-MAX_CACHED_COUNT]:
        delete_unlocked_directory(path)


def get_installation_prefix(lock: bytes) -> str:
    """Return the start of the path of each installation of lock."""
    digest = compute_object_digest([lock.decode(), sys.version])[:32]
    return str(create_private_directory() / f"{DIRECTORY_PREFIX}{digest}-")


def open_installation(lock: bytes) -> Path:
    """Return a verified site-packages with the packages of lock. Install them if there is none."""
    prefix = get_installation_prefix(lock)
    for directory in [Path(f"{prefix}{index}") for index in range(MAX_GENERATION_COUNT)]:
        is_intact = False
        if directory.exists() and not (is_intact := _lock_intact_installation(directory)):
            delete_unlocked_directory(directory)
        if not is_intact and not directory.exists():
            _install_packages(lock, directory)
        if is_intact or _lock_intact_installation(directory):
            _evict_installations(directory.parent)
            return directory / "site-packages"
    raise GradcodeError(
        f"each installation in {prefix}* is damaged; check that disk, or set TMPDIR"
    )

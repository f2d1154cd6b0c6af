"""Finds a supported etcd executable, or installs the pinned one into the user's cache."""

import asyncio
import fcntl
import logging
import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gradcode.errors import GradcodeError, InputError

logger = logging.getLogger(__name__)

# The release that the tests install. deploy/Dockerfile pins a 3.5 release.
PINNED_VERSION = "3.4.16"
# Later series rename options that etcd_process.py sets, and have not been tested.
MIN_VERSION, FIRST_UNSUPPORTED_VERSION = (3, 4, 16), (3, 6, 0)
# A killed member can miss committed transactions (3.5.0 to 3.5.2), or apply some twice after a
# defragmentation (to 3.5.5). journal/design/etcd-releases.md lists the other known faults.
INCONSISTENT_VERSIONS = {(3, 5, patch) for patch in range(6)}
SUPPORTED_VERSIONS = "3.4.16 to 3.4.x or 3.5.6 to 3.5.x"
VERSION_TIMEOUT_SECONDS = 60


async def _install_etcd(prefix: Path, download_cache: Path) -> None:
    import rattler

    records = await rattler.solve(
        ["conda-forge"],
        [f"etcd =={PINNED_VERSION}"],
        gateway=rattler.Gateway(cache_dir=download_cache / "repodata"),
        virtual_packages=rattler.VirtualPackage.detect(),
    )
    await rattler.install(records, prefix, download_cache / "packages", show_progress=False)


def parse_series(version: str) -> tuple[int, ...]:
    """Return the major and the minor number of version, or () if it has none."""
    return tuple(map(int, re.findall(r"\d+", version)[:2]))


def read_version(executable: str | Path) -> str:
    try:
        result = subprocess.run(
            [executable, "--version"],
            capture_output=True,
            text=True,
            errors="replace",
            timeout=VERSION_TIMEOUT_SECONDS,
            env={},  # ETCD_* variables are options.
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise InputError(f"cannot run `{executable} --version`: {error}") from error
    match = re.search(r"etcd Version: (\d+\.\d+\.\d+)", result.stdout)
    if match is None:
        output = (result.stdout + result.stderr).strip()[:200]
        raise InputError(f"`{executable} --version` printed {output!r}; expected etcd's version")
    return match[1]


def _check_version(executable: str | Path) -> Path:
    """Return the absolute path of executable. Raise InputError unless it is a supported etcd."""
    text = read_version(executable)
    if (version := tuple(map(int, text.split(".")))) in INCONSISTENT_VERSIONS:
        raise InputError(
            f"{executable} is etcd {text}, whose members can hold different data after a "
            f"crash; expected {SUPPORTED_VERSIONS}"
        )
    if not MIN_VERSION <= version < FIRST_UNSUPPORTED_VERSION:
        raise InputError(f"{executable} is etcd {text}; expected {SUPPORTED_VERSIONS}")
    logger.info("using etcd %s at %s", text, executable)
    return Path(executable).absolute()


def _install_into_cache(cache: Path) -> Path:
    """Return the cached executable. Nothing is written outside cache."""
    prefix, completion_marker = cache / "etcd", cache / "etcd" / "installed"
    if not completion_marker.exists():
        cache.mkdir(parents=True, exist_ok=True)
        with (cache / "etcd.lock").open("a") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not completion_marker.exists():
                logger.info("installing etcd %s from conda-forge into %s", PINNED_VERSION, prefix)
                shutil.rmtree(prefix, ignore_errors=True)
                download_cache = cache / "etcd-downloads"
                with ThreadPoolExecutor(1) as executor:  # The caller may be in an event loop.
                    executor.submit(asyncio.run, _install_etcd(prefix, download_cache)).result()
                shutil.rmtree(download_cache)
                completion_marker.touch()
    return prefix / "bin" / "etcd"


def find_etcd(configured: str | None) -> Path:
    """Return the configured executable, else a supported one on PATH, else the cached one.

    This blocks.
    """
    found = shutil.which(configured or "etcd")
    if configured:
        if not found:
            raise InputError(f"the etcd path {configured!r} is not an executable file")
        return _check_version(found)
    if found:
        try:
            return _check_version(found)
        except InputError as error:
            logger.warning("ignoring the etcd on PATH: %s", error)
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "gradcode"
    try:
        executable = _install_into_cache(cache)
    except Exception as error:  # py-rattler's exceptions have no common base class.
        raise GradcodeError(
            f"etcd {SUPPORTED_VERSIONS} is not on PATH, and installing it from conda-forge into "
            f"{cache} failed: {error}. Pass --etcd, or set XDG_CACHE_HOME to a writable directory"
        ) from error
    return _check_version(executable)

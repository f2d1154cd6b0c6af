"""Finds the etcd executable, or installs it into the user's cache."""

import asyncio
import fcntl
import logging
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from gradcode.errors import GradcodeError, InputError

logger = logging.getLogger(__name__)

ETCD_REQUIREMENT = "etcd >=3.4,<3.6"


async def _install_etcd(prefix: Path) -> None:
    import rattler

    records = await rattler.solve(
        ["conda-forge"], [ETCD_REQUIREMENT], virtual_packages=rattler.VirtualPackage.detect()
    )
    await rattler.install(records, prefix, show_progress=False)


def find_etcd(configured: str | None) -> Path:
    """Return the configured executable, else the one on PATH, else the cached one. This blocks."""
    if found := shutil.which(configured or "etcd"):
        return Path(found).absolute()
    if configured:
        raise InputError(f"the etcd path {configured!r} is not an executable file")
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "gradcode"
    prefix, completion_marker = cache / "etcd", cache / "etcd" / "installed"
    cache.mkdir(parents=True, exist_ok=True)
    with (cache / "etcd.lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not completion_marker.exists():
            logger.info("installing %s from conda-forge into %s", ETCD_REQUIREMENT, prefix)
            shutil.rmtree(prefix, ignore_errors=True)
            try:
                with ThreadPoolExecutor(1) as executor:  # The caller may be in an event loop.
                    executor.submit(asyncio.run, _install_etcd(prefix)).result()
            except Exception as error:
                raise GradcodeError(
                    f"etcd is not on PATH, and installing it from conda-forge failed: {error}"
                ) from error
            completion_marker.touch()
    return prefix / "bin" / "etcd"

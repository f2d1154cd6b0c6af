"""The directory of a user's shipped files and installed packages, which processes share.

A process can be paused or killed anywhere, so none waits for another's lock.
"""

import fcntl
import os
import shutil
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path

from gradcode.errors import GradcodeError


def create_private_directory() -> Path:
    parent = Path(tempfile.gettempdir(), f"gradcode-models-{os.getuid()}")
    parent.mkdir(0o700, exist_ok=True)
    if (status := parent.lstat()).st_uid != os.getuid() or status.st_mode & 0o077:
        raise GradcodeError(f"{parent} is not a private directory; delete it, or set TMPDIR")
    return parent


def lock_directory(path: Path, mode: int = fcntl.LOCK_EX) -> ExitStack:
    """Lock path until the result is closed or this process ends, or raise OSError at once."""
    with ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open(path, os.O_RDONLY))
        fcntl.flock(descriptor, mode | fcntl.LOCK_NB)
        if not os.path.samestat(os.fstat(descriptor), path.stat()):
            raise FileNotFoundError(f"{path} has been replaced")
        return stack.pop_all()


def delete_unlocked_directory(path: Path) -> None:
    with suppress(OSError), lock_directory(path):
        shutil.rmtree(path)


def create_locked_directory(name: str) -> tuple[Path, ExitStack]:
    """Return an empty directory and its lock, and delete the directories of ended processes."""
    parent = create_private_directory()
    for path in parent.glob("[!.]*"):
        delete_unlocked_directory(path)
    # The new directory is hidden from the loop above until it is locked.
    new_directory = Path(tempfile.mkdtemp(prefix=".", dir=parent))
    with ExitStack() as stack:
        stack.enter_context(lock_directory(new_directory))
        shutil.rmtree(parent / name, ignore_errors=True)
        return new_directory.rename(parent / name), stack.pop_all()

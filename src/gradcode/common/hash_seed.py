"""Fixes the hash seed, so that the sets in a user's model have one order in every process.

Python reads the seed only when it starts (journal/design/pytorch-user-code.md).
"""

import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

Result = TypeVar("Result")
_is_command = False  # A command has the seed, and no state that a job's code could disturb.


def _create_environment() -> dict[str, str]:
    """GRADCODE_HASH_SEED is for a stored job that was trained with another seed."""
    return os.environ | {"PYTHONHASHSEED": os.environ.get("GRADCODE_HASH_SEED", "0")}


def create_child_environment() -> dict[str, str]:
    """Return the environment of a process with the fixed seed and this one's import path."""
    return _create_environment() | {"PYTHONPATH": os.pathsep.join(sys.path)}


def restart_with_fixed_hash_seed() -> None:
    """Replace this process by the same command, unless it has the seed already."""
    global _is_command
    _is_command = True
    if (environment := _create_environment()) != os.environ:
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)


def call_with_fixed_hash_seed(function: Callable[[], Result]) -> Result:
    """Return function(), from a child process unless this one is a gradcode command."""
    from gradcode.errors import GradcodeError  # Not before a restart, which would repeat it.

    if _is_command and not sys.flags.hash_randomization:
        return function()
    with tempfile.TemporaryDirectory(prefix="gradcode-") as directory:
        path = Path(directory, "call")
        path.write_bytes(pickle.dumps(function))
        command = [sys.executable, "-P", "-m", __name__, str(path)]
        if status := subprocess.run(command, env=create_child_environment()).returncode:
            raise GradcodeError(f"the process that runs the model exited with status {status}")
        result, error = pickle.loads(path.read_bytes())
    if error is not None:
        raise error
    return result


def _serve_call(path: Path) -> None:
    try:
        outcome: tuple[Any, Exception | None] = pickle.loads(path.read_bytes())(), None
    except Exception as error:
        outcome = None, error
    path.write_bytes(pickle.dumps(outcome))


if __name__ == "__main__":
    _serve_call(Path(sys.argv[1]))

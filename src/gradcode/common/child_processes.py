"""Commands that do not outlive the process that starts them."""

import os
import sys
from collections.abc import Iterable

# prctl(PR_SET_PDEATHSIG, SIGKILL) survives execv. It fires when the starting thread ends.
_LAUNCHER = """
import ctypes, os, sys
ctypes.CDLL(None).prctl(1, 9)
if os.getppid() == int(sys.argv[1]):
    os.execv(sys.argv[2], sys.argv[2:])
"""


def add_parent_death_signal(command: Iterable[str]) -> list[str]:
    """Return a command that runs command, and gets SIGKILL once the calling thread has ended."""
    return [sys.executable, "-I", "-S", "-c", _LAUNCHER, str(os.getpid()), *command]

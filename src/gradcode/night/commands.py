"""Runs each stage in a process of its own, so that a night survives one that runs out of memory.

Only the exit status and the error message are read.
"""

import logging
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from typing import IO

from gradcode.common.child_processes import add_parent_death_signal
from gradcode.common.formatting import truncate_message
from gradcode.errors import ERROR_FILE_VARIABLE, ExitStatus
from gradcode.night.options import NightOptions

logger = logging.getLogger("gradcode.data.night")
POLL_SECONDS = 1.0
MAX_ERROR_LENGTH = 2000


def create_command(*arguments: object) -> list[str]:
    """A stage that outlived its night would hold the locks that the next run needs."""
    return add_parent_death_signal([sys.executable, "-P", "-m", "gradcode", *map(str, arguments)])


def run_command(
    *arguments: object,
    on_poll: Callable[[], None] = lambda: None,
    on_error: Callable[[str], None] = lambda _: None,
    stdout: IO[bytes] | None = None,
) -> int:
    """Return the exit status. Termination by a signal counts as ExitStatus.FAILED.

    on_poll is called while the command runs, and once after it has exited. on_error gets the error
    of a command that has failed with one.
    """
    with tempfile.NamedTemporaryFile() as error_file:
        environment = os.environ | {ERROR_FILE_VARIABLE: error_file.name}
        with subprocess.Popen(
            create_command(*arguments), env=environment, stdout=stdout
        ) as process:
            _wait_for_exit(process, on_poll)
        error = error_file.read().decode(errors="replace")
    if process.returncode < 0:
        error = f"`gradcode {arguments[0]}` was ended by signal {-process.returncode}"
    if process.returncode and error:
        on_error(truncate_message(error, MAX_ERROR_LENGTH).removesuffix("."))
    return ExitStatus.FAILED if process.returncode < 0 else process.returncode


def _wait_for_exit(process: subprocess.Popen[bytes], on_poll: Callable[[], None]) -> None:
    try:
        while process.returncode is None:
            with suppress(subprocess.TimeoutExpired):
                process.wait(POLL_SECONDS)
            on_poll()
    except BaseException:
        process.terminate()
        process.wait()
        raise


def retry_on_failure(options: NightOptions, stage: str, run_attempt: Callable[[], int]) -> int:
    """Repeat run_attempt while it returns ExitStatus.FAILED; other statuses are final."""
    for attempt in range(1, options.attempt_count + 1):
        if attempt > 1:
            time.sleep(options.retry_seconds)
        if (status := run_attempt()) != ExitStatus.FAILED:
            break
        logger.warning("night: %s: attempt %d of %d failed", stage, attempt, options.attempt_count)
    return status

"""The `gradcode` command. Command modules import their dependencies only when they run."""

import argparse
import os
import sys
import traceback
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn

from gradcode.cli import (
    backtest_command,
    cluster_commands,
    data_commands,
    job_commands,
    night_command,
    node_commands,
    plan_commands,
    read_commands,
    trace_command,
)
from gradcode.cli.data_commands import print_data_messages
from gradcode.cli.options import ExitStatus, discard_output
from gradcode.common.paths import parse_local_path
from gradcode.errors import ERROR_FILE_VARIABLE, GradcodeError, InputError, get_exit_status
from gradcode.redaction import redact_text

COMMAND_MODULES = (
    night_command,
    job_commands,
    read_commands,
    trace_command,
    data_commands,
    backtest_command,
    plan_commands,
    cluster_commands,
    node_commands,
)


def _parse_path(text: str) -> Path:
    try:
        return parse_local_path(text)
    except InputError as error:
        raise argparse.ArgumentTypeError(str(error)) from None


class _Parser(argparse.ArgumentParser):
    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self.register("type", Path, _parse_path)

    def error(self, message: str) -> NoReturn:
        text = f"{self.prog}: error: {redact_text(message)} (see --help)\n"
        self.exit(ExitStatus.BAD_INPUT, text)


class _PrintVersion(argparse.Action):
    def __call__(self, parser: argparse.ArgumentParser, *_: object, **__: object) -> NoReturn:
        from gradcode.release import VERSION

        print(f"gradcode {VERSION}")
        parser.exit()


def create_parser() -> argparse.ArgumentParser:
    parser = _Parser(
        prog="gradcode",
        description="Fault-tolerant, verified, compressed data-parallel training.",
        epilog="Exit status: 0 done, 1 failed, 2 bad input, 3 the deadline or the quality gate "
        "was missed, 130 interrupted.",
    )
    parser.add_argument("--version", action=_PrintVersion, nargs=0, help="print the release")
    subparsers = parser.add_subparsers(title="commands", metavar="COMMAND", required=True)
    for module in COMMAND_MODULES:
        module.add_commands(subparsers)
    return parser


def _store_error(message: str) -> None:
    if path := os.environ.get(ERROR_FILE_VARIABLE):
        with suppress(OSError):  # A full disk must not hide the error on standard error.
            Path(path).write_text(redact_text(message), "utf-8", "backslashreplace")


def main(arguments: Sequence[str] | None = None) -> int:
    args = create_parser().parse_args(arguments)
    try:
        with print_data_messages():
            exit_status = int(args.run(args))
        sys.stdout.flush()
        return exit_status
    except BrokenPipeError:  # The reader of standard output has exited.
        discard_output()
        return ExitStatus.FAILED
    except (GradcodeError, OSError) as error:
        print(f"gradcode: error: {redact_text(str(error))}", file=sys.stderr)
        _store_error(str(error))
        return get_exit_status(error)
    except KeyboardInterrupt:
        print("gradcode: interrupted", file=sys.stderr)
        return ExitStatus.INTERRUPTED
    except Exception as error:
        _store_error(f"{error!r}; the log has the traceback")
        print(redact_text(traceback.format_exc()), end="", file=sys.stderr)
        return ExitStatus.FAILED

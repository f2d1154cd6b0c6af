"""Options, argument types and output that several commands share."""

import argparse
import os
import socket
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, TypeAlias

from gradcode.errors import ExitStatus as ExitStatus

if TYPE_CHECKING:
    from gradcode.job_file import JobSettings
    from gradcode.schema.config import CodingConfig
    from gradcode.schema.job import JobSpec

Subparsers: TypeAlias = "argparse._SubParsersAction"
LOOKUP_RETRY_SECONDS = 1.0
CLUSTER_VARIABLE = "GRADCODE_CLUSTER"
CLUSTER_HELP = (
    "an operator's credentials, the output of `init`, or a run directory "
    f"(default: ${CLUSTER_VARIABLE}, else the working directory)"
)


def add_command(
    subparsers: Subparsers, name: str, run: Callable[[argparse.Namespace], int], summary: str
) -> argparse.ArgumentParser:
    description = f"{summary[0].upper()}{summary[1:]}."
    parser: argparse.ArgumentParser = subparsers.add_parser(
        name, help=summary, description=description
    )
    parser.set_defaults(run=run)
    return parser


def create_integer_type(minimum: int, maximum: int = 2**62) -> Callable[[str], int]:
    def parse_integer(text: str) -> int:
        if not (text.isdecimal() and minimum <= int(text) <= maximum):
            bounds = f"of at least {minimum}" if maximum == 2**62 else f"in {minimum}..{maximum}"
            raise argparse.ArgumentTypeError(f"{text!r} is not an integer {bounds}")
        return int(text)

    return parse_integer


parse_positive_integer = create_integer_type(1)


def parse_version_range(text: str) -> tuple[int, int | None]:
    """Parse "A:B", "A:", ":B" or "A" into the first and last version, both included."""
    first_text, separator, last_text = text.partition(":")
    first = max(1, create_integer_type(0)(first_text or "1"))
    if not separator:
        return first, parse_positive_integer(text)
    return first, create_integer_type(first)(last_text) if last_text else None


def add_cluster_option(parser: argparse.ArgumentParser, positional: bool = False) -> None:
    default = Path(os.environ.get(CLUSTER_VARIABLE, "."))
    parser.add_argument(
        "cluster" if positional else "--cluster",
        metavar="DIR",
        type=Path,
        nargs="?" if positional else None,
        default=default,
        help=CLUSTER_HELP,
    )


def add_source_options(parser: argparse.ArgumentParser) -> None:
    """Add the options of a command that can also read data directories."""
    add_cluster_option(parser, positional=True)
    parser.add_argument(
        "--single-replica",
        action="store_true",
        help="read one coordinator's --data-dir, which may lack saved versions or end with an "
        "unsaved one",
    )


def add_listen_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--listen-host",
        metavar="HOST",
        help="the address to listen on (default: 0.0.0.0, or :: if the cluster uses IPv6)",
    )


def choose_listen_host(listen_host: str | None, *peer_hosts: str) -> str:
    """Return listen_host, by default the wildcard address of the IP version of peer_hosts.

    The first name that resolves decides. A pod's name can appear only after the pod has started,
    and a guess would last until a restart, so this waits for one.
    """
    is_reported = False
    while listen_host is None:
        for host in peer_hosts:
            with suppress(socket.gaierror):
                families = {family for family, *_ in socket.getaddrinfo(host, None)}
                return "::" if families == {socket.AF_INET6} else "0.0.0.0"
        if not is_reported:
            names = ", ".join(dict.fromkeys(peer_hosts))
            print(f"waiting for DNS to resolve one of {names}; see --listen-host", file=sys.stderr)
        is_reported = True
        time.sleep(LOOKUP_RETRY_SECONDS)
    return listen_host


def add_job_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("job", metavar="JOB.toml", nargs="?", type=Path, help="the job file")
    parser.add_argument(
        "--data",
        metavar="PATH",
        help="a CSV or Parquet table, or a prepared dataset (default: synthetic history)",
    )
    parser.add_argument(
        "--steps",
        metavar="N",
        type=parse_positive_integer,
        help="the version to train to (default: training.steps)",
    )
    parser.add_argument(
        "--set",
        metavar="KEY=VALUE",
        action="append",
        default=[],
        help="override a key of the job file; repeatable",
    )


def load_settings(args: argparse.Namespace, may_resume: bool = False) -> "JobSettings":
    """Return the configuration that the options of add_job_options describe."""
    from gradcode.job_file import load_job_settings

    options = {"data.path": args.data, "training.steps": args.steps}
    overrides = [f"{key}={value}" for key, value in options.items() if value is not None]
    settings = load_job_settings(args.job, [*args.set, *overrides])
    if not may_resume:
        check_new_job_settings(settings)
    return settings


def check_new_job_settings(settings: "JobSettings") -> None:
    from gradcode.job_file import check_early_stopping

    check_early_stopping(settings.config)
    has_data_keys = any(key.startswith("data.") for key in settings.explicit_keys - {"data.path"})
    if has_data_keys:
        from gradcode.ingest.sources import check_explicit_defaults

        check_explicit_defaults(settings.config.data, settings.explicit_keys)


def use_all_cores() -> None:
    from gradcode.common.parallel import get_core_count, set_thread_count

    set_thread_count(get_core_count())


def discard_output() -> None:
    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())


def print_result(text: str) -> None:
    """Print text. A job's outcome does not depend on the reader of standard output."""
    try:
        print(text, flush=True)
    except BrokenPipeError:
        discard_output()


def print_json(value: object) -> None:
    import msgspec

    print(msgspec.json.format(msgspec.json.encode(value)).decode())


def print_setting_warnings(spec: "JobSpec", worker_count: int) -> None:
    from gradcode.schema.defaults import list_setting_warnings

    copy_count = spec.shard_count * spec.config.coding.signer_count
    warnings = list_setting_warnings(spec.config.training, worker_count, copy_count)
    if (precision := spec.config.model.precision) not in (None, "float32"):
        warnings.append(f"model.precision = {precision!r} is ignored; the job computes in float32")
    for text in warnings:
        print(f"Warning: {text}", file=sys.stderr)


def print_coalition_size(coding: "CodingConfig") -> None:
    """coding.audits overrides coding.max_colluders, so say what it protects against."""
    if coding.audits is not None:
        print(
            f"coding.audits = {coding.audits} stops a coalition of up to "
            f"{coding.signer_count - 1} workers",
            file=sys.stderr,
        )

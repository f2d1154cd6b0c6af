"""The command line of peers.trainer."""

import argparse
import os
from pathlib import Path

from .stragglers import STRAGGLER_KINDS
from .workload import DEFAULT_PARAMETER_COUNT

SYSTEMS = ("ddp", "ddp-fp16", "torchft", "ddp-kernel", "ddp-kernel-fp16")
# One bucket for the whole gradient. Buckets of 3 MiB overlap the allreduce with the backward pass,
# but were slower on one machine (journal/peer-tuning.md); try them on a slow network.
DEFAULT_BUCKET_MEGABYTES = 100


def parse_options(description: str | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--system", choices=SYSTEMS, default="ddp")
    for option, variable, value_type, default in (
        ("--rank", "RANK", int, "0"),
        ("--world-size", "WORLD_SIZE", int, "1"),
        ("--master-addr", "MASTER_ADDR", str, "127.0.0.1"),
        ("--master-port", "MASTER_PORT", int, "12000"),
    ):
        parser.add_argument(
            option,
            type=value_type,
            default=os.environ.get(variable, default),
            help=f"default: ${variable}, else {default}",
        )
    parser.add_argument("--parameters", type=int, default=DEFAULT_PARAMETER_COUNT)
    parser.add_argument("--samples-per-worker", type=int, default=1024)
    parser.add_argument("--spec", type=Path, help="a prepared job, in place of the two above")
    parser.add_argument("--stragglers", choices=STRAGGLER_KINDS, help="2%% of the ranks at 5x")
    parser.add_argument("--duration", type=float, default=30, help="seconds after the warm-up")
    parser.add_argument("--bucket-mb", type=float, default=DEFAULT_BUCKET_MEGABYTES)
    parser.add_argument("--checkpoint", type=Path, help="DDP: a shared file to restart from")
    parser.add_argument("--step-log", type=Path, help="rank 0 appends one JSON line per step")
    parser.add_argument(
        "--collective-timeout",
        type=float,
        default=30,
        help="torchft: seconds until an allreduce fails; must exceed a straggler's step",
    )
    return parser.parse_args()

"""Runs the main job with `gradcode train`, checks its result, and prints steps per hour last.

The checks: the last version is saved, the bit budget holds, no worker is excluded unless the
fault file has a liar, and `gradcode replay` passes.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from gradcode.client import Client
from gradcode.testing.faults import FaultFile, Forgery, RelayFault, load_fault_file

DEFAULT_FAULT_FILE = Path(__file__).parents[1] / "examples" / "faults" / "stragglers.toml"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--batch-size", type=int, default=2048, help="global, in samples")
    parser.add_argument("--parameters", type=int, default=2_000_000)
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--relays", type=int, help="default: as `train` chooses")
    parser.add_argument("--sites", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--faults", default=str(DEFAULT_FAULT_FILE), help='a file, or "none"')
    parser.add_argument(
        "--replay-steps", type=int, default=10, help="the last versions to replay; 0 for none"
    )
    parser.add_argument("--output-dir", type=Path, help="keeps the run; must not exist")
    options = parser.parse_args()
    if options.steps < 2:
        parser.error("--steps must be at least 2")
    if options.output_dir and options.output_dir.exists():
        parser.error(f"--output-dir {options.output_dir} exists")
    return options


def run_gradcode(*arguments: object) -> None:
    command = [sys.executable, "-m", "gradcode", *map(str, arguments)]
    if status := subprocess.run(command, stdout=sys.stderr).returncode:
        sys.exit(f"gradcode {arguments[0]} exited with status {status}")


def run_job(options: argparse.Namespace, directory: Path) -> dict[str, Any]:
    """Return the checked summary of one run."""
    settings = [
        f"seed={options.seed}",
        f"model.parameters={options.parameters}",
        f"training.batch_size={options.batch_size}",
        *options.set,
    ]
    arguments = [f"--{key}={getattr(options, key)}" for key in ("workers", "steps", "sites")]
    arguments += [f"--set={setting}" for setting in settings]
    arguments += [] if options.relays is None else [f"--relays={options.relays}"]
    arguments += [] if options.faults == "none" else [f"--faults={options.faults}"]
    run_gradcode("train", f"--output-dir={directory}", *arguments)
    summary = json.loads((directory / "summary.json").read_text())
    faults = FaultFile() if options.faults == "none" else load_fault_file(options.faults)
    has_liars = any(isinstance(fault, Forgery | RelayFault) for fault in faults.faults)
    if summary["saved_version"] != options.steps:
        sys.exit(f"the job ended at version {summary['saved_version']}")
    byte_budget = Client(directory).get_ledger().get_job().spec.byte_budget
    if round(summary["bits_per_parameter_max"] * summary["parameter_count"] / 8) > byte_budget:
        sys.exit(f"a worker sent {summary['bits_per_parameter_max']} bits per parameter")
    if summary["excluded_workers"] and not has_liars:
        sys.exit(f"honest workers were excluded: {summary['excluded_workers']}")
    if options.replay_steps:
        first = max(options.steps - options.replay_steps + 1, 1)
        run_gradcode("replay", directory, f"--versions={first}:{options.steps}")
    return summary


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="main-job-") as directory:
        summary = run_job(options, options.output_dir or Path(directory) / "run")
    print(json.dumps(summary))
    intervals = (f"{key} {summary[f'step_seconds_{key}']:.3f} s" for key in ("p50", "p99", "max"))
    print("interval", *intervals)
    print(f"{summary['steps_per_hour']:.0f} steps per hour")


if __name__ == "__main__":
    main()

"""Compares the step times that `gradcode plan` predicts with those in calibration/runs.toml."""

import json
import subprocess
import sys
import tomllib
from pathlib import Path

CALIBRATION_DIRECTORY = Path(__file__).parent / "calibration"
PRECISION_COSTS = {"float32": b"", "mixed": b"gradient_ns_per_sample = 0.022\n"}


def predict_step_seconds(options: str, costs_file: Path, precision: str) -> float:
    command = [sys.executable, "-m", "gradcode", "plan", "--costs=/dev/stdin", "--json"]
    costs = costs_file.read_bytes() + PRECISION_COSTS[precision]
    output = subprocess.check_output([*command, *options.split()], input=costs)
    return json.loads(output)["step_time"]["seconds"]


def main() -> None:
    print(f"{'run':44} {'use':8} measured s predicted s  error")
    for run in tomllib.loads((CALIBRATION_DIRECTORY / "runs.toml").read_text())["runs"]:
        costs_file = CALIBRATION_DIRECTORY / run["costs"]
        predicted = predict_step_seconds(run["options"], costs_file, run["precision"])
        print(
            f"{run['name']:44} {'fitted' if run['is_fitted'] else 'check':8} "
            f"{run['seconds']:10.3f} {predicted:11.3f} {predicted / run['seconds'] - 1:+6.0%}"
        )


if __name__ == "__main__":
    main()

"""Runs `gradcode train` with many workers, and prints its start time, memory and traffic.

Memory is the proportional set size (PSS) of each node, sampled from the first saved version to
the last. Every version is then checked with `gradcode replay`.
"""

import argparse
import json
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path
from statistics import fmean

import psutil
from main_job import run_gradcode

from gradcode.client import Client
from gradcode.storage.run_directory import RunDirectory

SAMPLE_INTERVAL_SECONDS = 3


def measure_pss(run: RunDirectory) -> dict[str, list[float]]:
    """Return the PSS in MB of each running node, by role."""
    by_role: dict[str, list[float]] = {}
    with suppress(FileNotFoundError, psutil.NoSuchProcess):
        for node in json.loads(run.processes_file.read_text()):
            pss = psutil.Process(node["pid"]).memory_full_info().pss
            by_role.setdefault(node["role"], []).append(pss / 1e6)
    return by_role


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--steps", type=int, default=6)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="many-workers-") as directory:
        run, samples, started_at = RunDirectory(Path(directory) / "run"), [], time.time()
        arguments = [f"--workers={options.workers}", f"--steps={options.steps}"]
        arguments += ["--set=training.batch_size=2048"]  # The default grows with the fleet.
        arguments += [f"--set=coding.shards={2 * max(options.workers // 8, 1)}"]
        arguments += [f"--set={setting}" for setting in options.set]
        with ThreadPoolExecutor() as executor:
            training = executor.submit(
                run_gradcode, "train", f"--output-dir={run.path}", *arguments
            )
            while wait([training], SAMPLE_INTERVAL_SECONDS).not_done:
                samples.append((time.time(), measure_pss(run), time.time()))
            training.result()
        saved_at = [record.metrics.saved_at for record in Client(run.path).watch_versions()]
        summary = json.loads((run.path / "summary.json").read_text())
        print(json.dumps(summary))
        print("seconds to each version:", *(f"{value - started_at:.1f}" for value in saved_at))
        for direction in ("ingress", "egress"):
            byte_count = summary[f"coordinator_{direction}_bytes_per_step"]
            print(f"{direction}: {byte_count / summary['parameter_count']:.2f} bytes per parameter")
        for start, by_role, end in samples:
            if saved_at[0] <= start and end <= saved_at[-1]:
                columns = (
                    f"{len(values)} {role}s mean {fmean(values):.1f} max {max(values):.1f}"
                    for role, values in by_role.items()
                )
                print(f"PSS in MB at {start - started_at:.0f} s:", ", ".join(columns))
        sys.stdout.flush()
        run_gradcode("replay", run.path)
        print("replay passed")


if __name__ == "__main__":
    main()

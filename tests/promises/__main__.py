"""Runs every scenario and the forgery search with one seed, and prints a verdict for each promise.

    PYTHONPATH=tests python -m promises [SCENARIO...] [--seed N] [--seconds N] [--output-dir DIR]

It needs root, iproute2, nftables and a C++ compiler. Each scenario gets four cores, so 32 cores run
all at once. The exit status is 1 after a violation, and 3 if some promise has no evidence.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

from simulation.adversary.attack import FIRST_REGROUPING_SEED
from simulation.schedule import FIRST_METADATA_SEED

from promises.checker import check_record, print_verdicts, read_record
from promises.planted import PLANTED_VIOLATIONS, is_detected
from promises.scenarios import SCENARIOS

CORES_PER_SCENARIO = 4
SCHEDULES_PER_SECOND = 6  # Of the forgery search. Four idle cores run about 12.
FORGERY = "forgery"


def create_command(name, seed, seconds, directory):
    if name == FORGERY:
        count = SCHEDULES_PER_SECOND * seconds
        # Later seeds have only the attacks on regrouped fleets, which take much longer.
        seed_count = FIRST_REGROUPING_SEED - FIRST_METADATA_SEED - count
        return "simulation.adversary", FIRST_METADATA_SEED + seed * count % seed_count, count
    return "promises.scenario_process", name, seed, seconds, directory / name


def run_processes(names, seed, seconds, directory):
    """Return the names of the processes that have failed."""

    def run_process(name):
        core_list = free_core_lists.get()
        command = ["taskset", "-c", core_list, sys.executable, "-m"]
        command += map(str, create_command(name, seed, seconds, directory))
        started_at = time.monotonic()
        with (path := directory / f"{name}.log").open("w") as log:
            status = subprocess.run(command, stdout=log, stderr=log).returncode
        free_core_lists.put(core_list)
        last_line = "".join(path.read_text().splitlines()[-1:])
        print(f"{name}: exit {status} after {time.monotonic() - started_at:.0f} s. {last_line}")
        return status

    cores, free_core_lists = sorted(os.sched_getaffinity(0)), SimpleQueue()
    list_count = max(len(cores) // CORES_PER_SCENARIO, 1)
    for index in range(list_count):
        core_range = cores[
            index * len(cores) // list_count : (index + 1) * len(cores) // list_count
        ]
        free_core_lists.put(",".join(map(str, core_range)))
    with ThreadPoolExecutor(list_count) as executor:
        statuses = executor.map(run_process, names)
        return [name for name, status in zip(names, statuses, strict=True) if status]


def print_longest_interval(rows, records):
    """Skip the intervals that contain a stop or a resume."""

    def list_concurrent(selected_rows, end_key, interval):
        return [
            r for r in selected_rows if r["invoked_at"] < interval[1] and r[end_key] > interval[0]
        ]

    writes = [row for row in rows if row.get("operation") in ("stop", "resume")]
    times = {(r["job_id"], r["version"]): r["saved_at"] - rows[0]["clock_offset"] for r in records}
    intervals = [
        (times[job_id, version - 1], time)
        for (job_id, version), time in times.items()
        if (job_id, version - 1) in times
    ]
    intervals = [item for item in intervals if not list_concurrent(writes, "returned_at", item)]
    start, end = max(intervals, key=lambda item: item[1] - item[0], default=(0, 0))
    faults = list_concurrent([r for r in rows if r["type"] == "fault"], "ended_at", (start, end))
    print(f"  longest interval: {end - start:.1f} s, during {[row['kind'] for row in faults]}")


def print_figures(name, rows):
    calls = [row for row in rows if row["type"] == "call"]
    records = [record for call in calls for record in call.get("records", ())]
    faults = [row for row in rows if row["type"] == "fault"]
    figures = {
        "calls": len(calls),
        "versions": len({(record["job_id"], record["version"]) for record in records}),
        "terms": len({term for call in calls for term in call.get("terms", ())}),
        "exclusions": len({name for call in calls for name in call.get("excluded", ())}),
        "faults": len(faults),
        "kinds": len({row["kind"] for row in faults}),
        "nights": sum(row["type"] == "night" for row in rows),
        **Counter(
            call["operation"]
            for call in calls
            if call["outcome"] == "ok"
            and call["operation"] in ("submit", "stop", "resume", "delete", "export")
        ),
    }
    print(f"{name}:", ", ".join(f"{count} {key}" for key, count in figures.items() if count))
    print_longest_interval(rows, records)
    for row in rows:
        if row["type"] == "speed":
            print(
                f"  {row['case']}: {row['seconds']:.2f} s a step, base {row['base_seconds']:.2f} s"
            )


def main():
    all_names = [*SCENARIOS, FORGERY]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help=f"of {all_names}")
    parser.add_argument("--seed", type=int, default=int(time.time()) % 10**6)
    parser.add_argument("--seconds", type=int, default=270, help="in which faults start")
    parser.add_argument("--output-dir", type=Path, help="a new directory for records and logs")
    arguments = parser.parse_args()
    names = arguments.names or all_names
    if unknown_names := set(names) - set(all_names):
        parser.error(f"unknown scenarios {sorted(unknown_names)}; expected some of {all_names}")
    if directory := arguments.output_dir:
        directory.mkdir(parents=True)
    else:
        directory = Path(tempfile.mkdtemp(prefix="promises-"))
    sys.stdout.reconfigure(line_buffering=True)
    print(f"Seed {arguments.seed}. The records and logs stay in {directory}.")
    failed_names = run_processes(names, arguments.seed, arguments.seconds, directory)
    paths = {name: directory / name / "record.jsonl" for name in names}
    records = {name: read_record(path) for name, path in paths.items() if path.exists()}
    for name, rows in records.items():
        print_figures(name, rows)
        shutil.rmtree(directory / name / "shadow")
        if name not in failed_names and not check_record(rows)[1]:
            shutil.rmtree(directory / name / "run" / "replicas")
    status = print_verdicts(records)
    complete = sorted((rows for name, rows in records.items() if name not in failed_names), key=len)
    results = {item.__name__: is_detected(item, complete) for item in PLANTED_VIOLATIONS}
    missed_names = [name for name, result in results.items() if result is False]
    detected_count = sum(map(bool, results.values()))
    print(f"Planted violations: {detected_count} of {len(results)} detected, missed {missed_names}")
    if failed_names:
        print(f"FAILED: {failed_names}; see their logs in {directory}")
    return 1 if failed_names or missed_names else status


if __name__ == "__main__":
    sys.exit(main())

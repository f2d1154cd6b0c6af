"""Time, memory and bytes written of `prepare` and of appended days, on a table of many files.

    python benchmarks/prepare_scale.py [--series N] [--order series|date] [--appends N] DIRECTORY

Each series has 730 days of weights with two decimals. The table stays in DIRECTORY for later runs.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

FIRST_DAY, DAY_COUNT, FILE_ROW_COUNT = 19_663, 730, 2_000_000


def write_rows(path, lanes, days, order):
    """Write the rows of two ranges, ordered by series or by date."""
    grid = np.meshgrid(np.arange(len(lanes)), days, indexing="ij" if order == "series" else "xy")
    rows, dates = (array.reshape(-1) for array in grid)
    numbers = pc.utf8_lpad(pa.array(lanes).cast(pa.string()), 9, "0")
    levels = 10 + np.array(lanes)[rows] * 7919 % 5000
    weights = np.random.default_rng([lanes.start, days.start]).gamma(8, levels / 8).round(2)
    columns = {
        "unique_id": pc.binary_join_element_wise("lane", numbers, "-").take(rows),
        "ds": pa.array(dates.astype(np.int32), pa.date32()),
        "y": weights,
    }
    pyarrow.parquet.write_table(pa.table(columns), path)


def generate_table(directory, series_count, order):
    lanes, days = range(series_count), range(FIRST_DAY, FIRST_DAY + DAY_COUNT)
    if order == "series":
        size = FILE_ROW_COUNT // DAY_COUNT
        parts = [(lanes[start : start + size], days) for start in range(0, series_count, size)]
    else:
        size = max(FILE_ROW_COUNT // series_count, 1)
        parts = [(lanes, days[start : start + size]) for start in range(0, DAY_COUNT, size)]
    directory.mkdir(parents=True)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        paths = [directory / f"{index:05}.parquet" for index in range(len(parts))]
        list(executor.map(write_rows, paths, *zip(*parts, strict=True), [order] * len(parts)))


def measure_size(directory):
    return sum(path.stat().st_size for path in Path(directory).rglob("*") if path.is_file())


def run_prepare(*arguments):
    """Return the wall seconds, the CPU seconds and the peak memory in GB of the largest process."""
    start = time.perf_counter()
    command = [sys.executable, "-m", "gradcode", "prepare", *map(str, arguments)]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0
    return time.perf_counter() - start, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1e6


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--series", type=int, default=100_000)
    parser.add_argument("--order", choices=["series", "date"], default="series")
    parser.add_argument("--appends", type=int, default=4, help="days, each with 0.1%% new series")
    arguments = parser.parse_args()
    table = arguments.directory / f"{arguments.series}-by-{arguments.order}"
    if not table.exists():
        generate_table(table, arguments.series, arguments.order)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        location, day_path = Path(directory, "dataset"), Path(directory, "day.parquet")
        seconds, cpu_seconds, gigabytes = run_prepare(table, location)
        size, written_sizes, ratios, durations = measure_size(location), [], [], []
        print(
            f"{table.name}: {measure_size(table) / 1e9:.2f} GB to {size / 1e9:.2f} GB in "
            f"{seconds:.2f} s, {cpu_seconds:.0f} CPU s, {gigabytes:.1f} GB in one process"
        )
        for index in range(arguments.appends):
            lane_count = arguments.series + (index + 1) * arguments.series // 1000
            day = FIRST_DAY + DAY_COUNT + index
            write_rows(day_path, range(lane_count), range(day, day + 1), "date")
            durations.append(run_prepare(day_path, location, "--append")[0])
            previous_size, size = size, measure_size(location)
            written_sizes.append(size - previous_size)
            ratios.append(written_sizes[-1] / day_path.stat().st_size)
        if ratios:
            print(
                f"  a day of {day_path.stat().st_size / 1e6:.3f} MB: {np.median(durations):.2f} s, "
                f"writes {np.mean(ratios):.2f}x its size, at most {max(ratios):.2f}x and "
                f"{max(written_sizes) / 1e6:.2f} MB; {sum(r > 5 for r in ratios)} days exceed 5x"
            )


if __name__ == "__main__":
    main()

"""Wall time of every command and of the Python API, on a running cluster and on a stopped run.

    python benchmarks/commands.py [--directory DIR] [PROFILE]...

The table is unlike the synthetic history: a CSV file of hourly readings in time order, with dates
such as "31.10.2025 13:00", a future and a static column. A command includes the start of Python.
"""

import argparse
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import chdir, contextmanager
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from gradcode import Client
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.nodes.ports import LOOPBACK, reserve_ports

COMMAND = [sys.executable, "-m", "gradcode"]
WORKER_COUNT, HORIZON = 4, 24


class Profile(NamedTuple):
    series_count: int
    hour_count: int
    parameter_count: int
    step_count: int
    fleet_size: int  # For enroll and plan.


PROFILES = {
    "small": Profile(30, 1000, 90_000, 40, 8),
    "large": Profile(5000, 3000, 15_000_000, 20, 1000),
    "long": Profile(30, 1000, 20_000, 3000, 8),
}
JOB = """
data = {{horizon = 24, future_columns = ["price"], static_columns = ["tariff"]}}
model.parameters = {0.parameter_count}
training = {{steps = {0.step_count}, batch_size = 128, quality_gate = false}}
coding = {{max_stragglers = 1, max_liars = 1}}
"""


def write_table(path, series_count, hours):
    """The last HORIZON hours have no target."""
    offsets, series = np.divmod(np.arange(len(hours) * series_count), series_count)
    generator = np.random.default_rng(hours.start)
    times = pa.array(np.datetime64("2025-01-13", "s") + 3600 * np.array(hours))
    levels = 1000 / (1 + series) ** 0.7 * (2 + np.sin((hours.start + offsets) * np.pi / 12))
    readings = generator.gamma(9, levels / 9).round(2)
    columns = {
        "ds": pc.strftime(times, "%d.%m.%Y %H:%M").take(offsets),
        "unique_id": pa.array([f"meter/{n * 7919:x}" for n in range(series_count)]).take(series),
        "y": pa.array(readings, mask=offsets >= len(hours) - HORIZON),
        "price": generator.uniform(10, 40, len(hours)).round(2)[offsets],
        "tariff": pa.array(["flat", "night", "spot"]).take(series % 3),
    }
    pyarrow.csv.write_csv(pa.table(columns), path)


@contextmanager
def measure_time(label):
    start = time.perf_counter()
    yield
    print(f"{time.perf_counter() - start:7.2f} s  {label}", flush=True)


def measure_command(line, *further_arguments):
    with measure_time(line):
        command = [*COMMAND, *line.split(), *further_arguments]
        result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout


def measure_reads(state):
    print(f"  The cluster is {state}")
    for line in ("status run", "jobs run", "versions run", "export run --output-dir model"):
        measure_command(line)
    client = Client("run")
    middle_version = client.get_ledger().saved_version // 2 + 1
    calls = {
        "get_status": client.get_status,
        "get_latest_version": client.get_latest_version,
        "list_jobs": client.list_jobs,
        "list_versions": client.list_versions,
        "watch_versions": lambda: list(client.watch_versions()),
        "read_weights": client.read_weights,
        "read_weights of the middle version": lambda: client.read_weights(middle_version),
        "export": lambda: client.export("model"),
    }
    for name, call in calls.items():
        with measure_time(f"Client.{name}"):
            call()


def measure_enrollment(cluster_option):
    with reserve_ports() as ports:
        options = [cluster_option, f"--listen-host={LOOPBACK}", f"--port={ports[0]}"]
        with subprocess.Popen(
            [*COMMAND, "enroll-server", *options], stderr=subprocess.DEVNULL
        ) as server:
            try:
                with measure_time("enroll-server, until it listens"), socket.socket() as probe:
                    while probe.connect_ex((LOOPBACK, ports[0])) and server.poll() is None:
                        time.sleep(0.01)
                options = [cluster_option, f"--server={LOOPBACK}:{ports[0]}"]
                with open("token", "w") as file:
                    file.write(measure_command("token --site east --count 1", *options))
                measure_command("enroll --token token --output-dir machine")
            finally:
                server.terminate()
    measure_command("revoke worker-127-0-0-1", cluster_option)


def measure_profile(profile):
    series_count, hour_count = profile[:2]
    with open("job.toml", "w") as file:
        file.write(JOB.format(profile))
    write_table("table.csv", series_count, range(hour_count + HORIZON))
    write_table("day.csv", series_count, range(hour_count, hour_count + 2 * HORIZON))
    for line in (
        f"generate synthetic.parquet --series {series_count} --days {hour_count}",
        "prepare table.csv dataset --job job.toml",
        "prepare day.csv dataset --append",
        f"plan job.toml --workers {profile.fleet_size}",
        f"train job.toml --data dataset --output-dir run --workers {WORKER_COUNT}",
        "train job.toml --data dataset --output-dir run",  # Every step is saved already.
        "replay run",
        "predict run --data table.csv --output forecast.csv",
        "predict run --data dataset --output forecast.csv",
    ):
        measure_command(line)
    measure_reads("stopped")
    measure_command("init cluster", *(f"--coordinator={site}={LOOPBACK}" for site in "abc"))
    names = [f"worker-{index}" for index in range(profile.fleet_size)]
    measure_command("enroll --cluster cluster --site a", *names)
    measure_command("replace-coordinator coordinator-0 --cluster cluster --offline")
    with LocalCluster("run", WORKER_COUNT) as cluster:
        with measure_time("coordinator, until there is a leader"):
            job_id = cluster.client.get_ledger().job.spec.job_id
        measure_reads("running")
        option = f"--cluster={cluster.run.credentials}"
        measure_enrollment(option)
        for path in ("table.csv", "dataset"):
            measure_command(f"submit job.toml --data {path} --steps 100000", option)
            measure_command("stop", option)
        config = load_job_config("job.toml", ["data.path=dataset", "training.steps=100000"])
        with measure_time("Client.submit"):
            cluster.client.submit(config)
        with measure_time("Client.stop"):
            cluster.client.stop()
        measure_command("jobs run --delete", job_id)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("profiles", nargs="*", metavar="PROFILE", help=", ".join(PROFILES))
    parser.add_argument("--directory", help="for the temporary files")
    arguments = parser.parse_args()
    for name in arguments.profiles or PROFILES:
        print(f"{name}: {PROFILES[name]}")
        with tempfile.TemporaryDirectory(dir=arguments.directory) as directory, chdir(directory):
            measure_profile(PROFILES[name])


if __name__ == "__main__":
    main()

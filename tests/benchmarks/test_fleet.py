"""The scripts for separate machines work on loopback addresses."""

import re
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest

ROOT = Path(__file__).parents[2]
FLEET = (sys.executable, "-m", "benchmarks.fleet")


def run_fleet(*arguments):
    return subprocess.check_output([*FLEET, *map(str, arguments)], cwd=ROOT, text=True)


def kill_tree(process):
    for member in (*process.children(recursive=True), process):
        member.kill()
    process.wait()


def check_table(output):
    ratio = re.search(r"([0-9.]+) times its limit", output)
    assert ratio and float(ratio[1]) > 1 and "on 8 workers" in output, output
    assert re.search(r"The owners' digests of the last step \| \d+ of", output), output
    assert re.search(r"coordinator-0, core-seconds by thread pool:.*MainThread", output), output


@pytest.mark.long
def test_a_local_run_is_reported(tmp_path):
    settings = ("--set=model.parameters=200000", "--set=training.batch_size=64")
    options = ("--workers=8", "--warmup=5", "--last-version=40")
    check_table(run_fleet("train", tmp_path / "run", *options, *settings))


@pytest.mark.long
def test_a_job_is_run_and_reported(tmp_path):
    names = [*(f"coordinator-{i}" for i in range(3)), *(f"worker-{i}" for i in range(8))]
    hosts = {name: f"127.0.73.{index + 1}" for index, name in enumerate(names)}
    fleet, credentials = tmp_path / "fleet.csv", tmp_path / "credentials"
    fleet.write_text("".join(f"{name},site,{host}\n" for name, host in hosts.items()))
    run_fleet("init", fleet, credentials)
    with ExitStack() as stack:
        for name, host in hosts.items():
            options = [f"--host={host}", f"--load-file={tmp_path / name}.load", "--threads=1"]
            if name.startswith("coordinator"):
                options += [f"--data-dir={tmp_path / name}", "--bootstrap"]
                options += [f"--listen-host={host}", f"--status-host={host}"]
            else:
                options += ["--no-relay"]
            node = psutil.Popen([*FLEET, "node", fleet, credentials, *options], cwd=ROOT)
            stack.callback(kill_tree, node)
        settings = ("--set=model.parameters=200000", "--set=training.batch_size=64")
        options = ("--warmup=5", "--last-version=30", f"--output={tmp_path / 'run'}")
        output = run_fleet("job", credentials, "--workers=8", "--steps=5000", *options, *settings)
    check_table(output)
    first, last = re.search(r"mean of versions (\d+) to (\d+)", output).groups()
    stored = run_fleet("table", tmp_path / "run", f"--versions={first}:{last}")
    assert stored.splitlines()[0] in output and "The next plan waited for" in stored
    assert "median of 8 workers" in run_fleet("load", *tmp_path.glob("*.load"))

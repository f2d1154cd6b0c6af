"""Three nights of `gradcode night` on one cluster. The test causes faults and repairs nothing."""

import csv
import html
import os
import re
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace
from urllib.request import urlopen

import pytest
from cli.cli_fixtures import create_command, read_json, run_command, start_command, wait_until
from mock_store import PASSWORD, serve_directory

from gradcode import Client
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.storage.run_directory import COORDINATOR_NAMES

pytestmark = [pytest.mark.long, pytest.mark.timeout(600)]
WORKER_COUNT, STEP_COUNT, SERIES_COUNT, NEW_SERIES_COUNT = 6, 120, 3000, 5
JOB = f"""
[model]
parameters = 60000
[training]
steps = {STEP_COUNT}
batch_size = 256
quality_gate = true
[coding]
max_stragglers = 1
max_liars = 1
max_colluders = 2
trusted_audits = false
[data]
duplicates = "sum"
[storage]
snapshot_interval = 20
"""
LIAR = '[[faults]]\nkind = "lie"\nstep = 5\nworkers = ["liar"]\nbehavior = "off_by_one"'


def write_table(path, rows):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([("unique_id", "ds", "y"), *rows])


def split_history(directory):
    """Return the initial rows, and the rows that arrive before each night."""
    run_command("generate", directory / "all.csv", f"--series={SERIES_COUNT}", "--days=160")
    with (directory / "all.csv").open() as file:
        _, *rows = csv.reader(file)
    dates = sorted({row[1] for row in rows})
    new_ids = sorted({row[0] for row in rows if row[1] == dates[-1]})[:NEW_SERIES_COUNT]
    parts = [[], [], [], []]
    for index, row in enumerate(rows):
        night = max(dates.index(row[1]) - len(dates) + 4, 0) if row[1] >= dates[-3] else 0
        is_late = row[1] == dates[-6] and index % 7 == 0
        parts[max(night, 2) if is_late or row[0] in new_ids else night].append(row)
    return parts, new_ids


def read_report(directory):
    """Return the visible text of the report above its figures."""
    page = (directory / "report.html").read_text()
    return html.unescape(
        re.sub(r"<[^>]+>", " ", page[page.index("<main>") : page.index("<progress")])
    )


def measure_stored_bytes(cluster):
    """Return the size of the blobs and snapshots of the fullest coordinator."""
    directories = map(cluster.get_data_directory, COORDINATOR_NAMES)
    return max(
        sum(file.stat().st_size for file in (*path.glob("blobs/*"), *path.glob("snapshots/*/*")))
        for path in directories
    )


@pytest.fixture
def deployment(tmp_path):
    (tmp_path / "job.toml").write_text(JOB)
    (tmp_path / "store").mkdir()
    parts, new_ids = split_history(tmp_path)
    write_table(tmp_path / "initial.csv", parts[0])
    with ExitStack() as stack:
        store = stack.enter_context(serve_directory(tmp_path / "store", requires_password=True))
        dataset = f"{store.url}/dataset"
        run_command("prepare", tmp_path / "initial.csv", dataset, "--job", tmp_path / "job.toml")
        cluster = stack.enter_context(LocalCluster(tmp_path / "cluster", WORKER_COUNT, 1))
        client, state = Client(cluster.run.credentials, timeout=120), tmp_path / "state"

        def start_night(day, *options):
            write_table(state / "incoming" / f"{day}.csv", parts[day])
            command = [*create_command("night"), tmp_path / "job.toml", f"--night=2030-01-0{day}"]
            command += [f"--cluster={cluster.run.credentials}", f"--dataset={dataset}"]
            command += [f"--state-dir={state}", f"--workers={WORKER_COUNT}", "--deadline=1h"]
            output = stack.enter_context((tmp_path / f"night-{day}.log").open("w"))
            process = subprocess.Popen(
                [*command, *options], stdout=output, stderr=output, start_new_session=True
            )
            stack.callback(
                lambda: process.poll() is None and os.killpg(process.pid, signal.SIGKILL)
            )
            return process, state / "nights" / f"2030-01-0{day}"

        yield SimpleNamespace(
            store=store,
            cluster=cluster,
            client=client,
            state=state,
            new_ids=new_ids,
            start_night=start_night,
        )


def run_night_with_an_outage(deployment):
    store, cluster, client = deployment.store, deployment.cluster, deployment.client

    def start_outage():
        if client.get_ledger().saved_version:
            store.outage_status, store.on_request = 503, lambda: None

    store.on_request = start_outage
    process, directory = deployment.start_night(1)
    status = wait_until(lambda: (status := client.get_status()).stalled_seconds and status)
    wait_until(lambda: "store is unavailable" in client.get_status().activity)
    for path in ("", "/status.json", "/metrics"):
        with urlopen(cluster.get_status_url(COORDINATOR_NAMES[0]).rstrip("/") + path) as response:
            assert PASSWORD not in response.read().decode()
    assert status.projected_finish is None
    wait_until(lambda: (client.get_status().stalled_seconds or 0) > 10)
    incidents = client.get_status().incidents
    assert [item for item in incidents if item.last_version > status.saved_version] == []
    store.outage_status = None

    assert process.wait() == 0
    report = read_report(directory)
    assert report.index("The model may ship") < report.index("store is unavailable")
    assert not re.search("Excluded|Incompatible|Disconnected|Leader changes", report)
    return directory


def run_bad_night(deployment, tmp_path):
    cluster, client = deployment.cluster, deployment.client
    credentials, previous_job = cluster.run.credentials, client.get_ledger().job.spec.job_id
    (tmp_path / "liar.toml").write_text(LIAR)
    run_command("enroll", "liar", "--site=site-0", f"--cluster={credentials}")
    options = ["--threads=1", "--no-relay", f"--faults={tmp_path / 'liar.toml'}"]
    with start_command("worker", credentials / "liar", *options):
        wait_until(lambda: "liar" in [node.name for node in client.get_status().nodes])
        process, directory = deployment.start_night(2)
        wait_until(lambda: client.get_ledger().job.spec.job_id != previous_job)
        wait_until(lambda: client.get_ledger().exclusions)
    cluster.kill("worker-1")
    wait_until(lambda: any(item.name == "worker-1" for item in client.get_status().incidents))
    version = client.get_ledger().saved_version
    next(client.watch_versions(first=version + 20))
    leader = client.get_status().leader
    cluster.kill(leader)
    cluster.kill("worker-2")  # The next leader never sees this worker.

    assert process.wait() == 0
    for name in (leader, "worker-1", "worker-2"):  # The machines' supervisors restart them.
        cluster.start_node(name)
    report = read_report(directory)
    assert "The model may ship" in report and "store is unavailable" not in report
    assert "Excluded for lying (1): liar" in report
    assert re.search(r"Disconnected at some time \(\d\): .*worker-1, worker-2", report)
    assert f"{leader} is unreachable" in report and "Leader changes or restarts: 1;" in report
    assert (tmp_path / "night-2.log").read_text().count("finished:") == 1
    with (deployment.state / "forecast.csv").open() as file:
        assert set(deployment.new_ids) < {row[0] for row in csv.reader(file)}
    return directory


def test_three_nights_without_an_operator(deployment, tmp_path):
    cluster, client, state = deployment.cluster, deployment.client, deployment.state
    first_night = run_night_with_an_outage(deployment)
    sizes = [measure_stored_bytes(cluster)]
    second_night = run_bad_night(deployment, tmp_path)
    sizes.append(measure_stored_bytes(cluster))

    process, third_night = deployment.start_night(3, "--set=training.learning_rate=0.3")
    assert process.wait() == 3
    report = read_report(third_night)
    assert report.index("Do not ship") < report.index("The quality gate failed")
    assert not re.search("Excluded|Disconnected|Leader changes", report)
    assert (state / "current").resolve() == second_night / "model"
    assert (state / "forecast.csv").resolve().parent == third_night

    summaries = [
        read_json(path / "summary.json") for path in (first_night, second_night, third_night)
    ]
    assert [summary["decision"] for summary in summaries] == ["ship", "ship", "hold"]
    wait_until(lambda: client.list_jobs()[-1].quality_gate)
    assert [(job.model_digest, job.quality_gate) for job in client.list_jobs()] == [
        (summary["model_digest"], summary["quality_gate"]) for summary in summaries
    ]

    # The third night replaces the payloads of the first, whose final model stays.
    sizes.append(measure_stored_bytes(cluster))
    print(f"Bytes on the fullest coordinator after each night: {sizes}")
    assert sizes[2] - sizes[1] < 0.5 * sizes[0]
    assert client.list_jobs()[0].stored_bytes < 13 * summaries[0]["parameter_count"]
    record = client.export(tmp_path / "first-model", job_id=summaries[0]["job_id"])
    assert record.model_digest == summaries[0]["model_digest"]

    # The appends, with their late rows and new series, equal one `prepare` of all rows.
    forecast = tmp_path / "expected.csv"
    run_command("predict", state / "current", "--data", tmp_path / "all.csv", "--output", forecast)
    expected_lines = sorted(forecast.read_text().splitlines())
    assert sorted((state / "forecast.csv").read_text().splitlines()) == expected_lines

    visible_files = [*tmp_path.glob("*.log"), *cluster.run.logs.iterdir(), *state.rglob("*.*")]
    for path in filter(Path.is_file, visible_files):
        assert PASSWORD.encode() not in path.read_bytes(), path

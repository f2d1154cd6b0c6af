import json
import os
from contextlib import ExitStack
from pathlib import Path

import pytest
from cluster.cluster_fixtures import RunningJob
from fleet_specs import create_fitted_spec
from msgspec.structs import replace

from gradcode.ingest.synthetic import generate_history, write_history
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.storage.run_directory import RunDirectory
from gradcode.tasks.registry import prepare_inputs
from gradcode.testing import local_job
from gradcode.testing.faults import parse_faults

# The model is large enough for the bit budget to apply as stated. Tests stop the job themselves.
DEFAULT_SETTINGS = {
    "model.parameters": 300_000,
    "training.batch_size": 128,
    "training.steps": 10**6,
    "coding.trusted_audits": False,
}


@pytest.fixture(scope="session")
def history_file(tmp_path_factory):
    path = tmp_path_factory.mktemp("history") / "history.parquet"
    write_history(path, generate_history(40, 200, 0))
    return path


@pytest.fixture
def start_job(tmp_path, history_file, monkeypatch):
    """Return a function that starts a cluster with a job. The same `name` resumes it."""
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1]), prepend=os.pathsep)

    def start(*faults, workers=16, relays=0, sites=1, settings=(), arguments=None, **options):
        directory = tmp_path / options.pop("name", "run")
        settings = DEFAULT_SETTINGS | {"data.path": str(history_file)} | dict(settings)
        overrides = [f"{k}={json.dumps(v)}" for k, v in settings.items() if v is not None]
        config = load_job_config(None, overrides)
        with RunDirectory(directory).hold_lock():  # Only a run may already hold inputs.
            inputs = prepare_inputs(config, directory / "inputs")
        config = replace(config, model=replace(config.model, arguments=arguments or {}))
        spec = options.pop("create_spec", create_fitted_spec)("job", config, inputs, workers)
        fault_file = parse_faults({"seed": 1, "faults": faults})
        if arguments:
            options.setdefault("preload_modules", []).append("cluster.preload_irregular_task")
        cluster = LocalCluster(
            directory,
            workers,
            relays,
            sites,
            fault_file if faults else None,
            **options,
        )
        job_stack = stack.enter_context(ExitStack())
        job_stack.enter_context(local_job.start_job(cluster, spec, fault_file))
        return RunningJob(cluster, spec, job_stack)

    with ExitStack() as stack:
        yield start

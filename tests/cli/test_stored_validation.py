"""Validation at fixed versions, the best version and early stopping."""

import json

import pytest
from cli.cli_fixtures import WORKER_COUNT, read_json, wait_until

from gradcode import Client
from gradcode.jobs.validation import create_validation_record, decide_early_stop
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.schema.config import TrainingConfig

NAN = float("nan")


def create_records(losses):
    records = []
    for version, loss in losses.items():
        records.append(create_validation_record(records, version, {"validation_loss": loss}))
    return records


@pytest.mark.parametrize(
    ("losses", "min_delta", "best_version", "is_stopped"),
    [
        ({10: 3, 20: 2, 30: 2.5}, 0, 20, False),
        ({10: 3, 20: 2, 30: 2.5, 40: 2}, 0, 20, True),
        ({10: 3, 20: 2.95, 30: 2.91}, 0.1, 30, True),
        ({10: 3, 20: 2.95, 30: 2.85}, 0.1, 30, False),
        ({10: NAN, 20: 5, 30: NAN}, 0, 20, False),
        ({10: NAN, 20: NAN}, 0, 10, True),
        pytest.param({10: 2, 20: 3, 25: 1, 30: 3}, 0, 25, True, id="resumed at 25"),
        pytest.param({10: 2, 20: 3, 30: 3, 35: 3}, 0, 10, False, id="between intervals"),
    ],
)
def test_best_version_and_early_stop(losses, min_delta, best_version, is_stopped):
    config = TrainingConfig(
        validation_interval=10, early_stopping_rounds=2, early_stopping_min_delta=min_delta
    )
    records = create_records(losses)
    last = records[-1]
    assert last.best_version == records[last.best_index - 1].version == best_version
    assert bool(decide_early_stop(config, records)) is is_stopped


def test_early_stopping_needs_an_interval(call_main, tmp_path):
    options = [f"--output-dir={tmp_path}", "--set=training.early_stopping_rounds=2"]
    assert "validation_interval" in call_main("train", *options, expected_status=2).err


@pytest.mark.long
def test_failovers_and_a_resume_change_neither_the_validations_nor_the_early_stop(
    job_file, tmp_path, call_main
):
    from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

    settings = ["validation_interval=5", "early_stopping_rounds=6", "quality_gate=false"]
    settings += ["learning_rate=0.001", "decay_steps=180", "steps=2000"]
    options = [job_file, f"--workers={WORKER_COUNT}", "--set=storage.keep_versions=4"]
    options += [f"--set=training.{setting}" for setting in settings]
    call_main("train", *options, f"--output-dir={tmp_path / 'quiet'}")
    summary = read_json(tmp_path / "quiet" / "summary.json")
    expected = {
        item.version: item.metrics for item in Client(tmp_path / "quiet").list_validations()
    }
    best_version = min(expected, key=lambda version: expected[version]["validation_wape"])
    assert best_version > 5
    assert list(expected) == list(range(5, best_version + 31, 5))
    assert (summary["state"], summary["saved_version"]) == ("finished", best_version + 30)
    assert summary["best_version"] == best_version
    call_main("replay", tmp_path / "quiet")

    with LocalCluster(tmp_path / "faulty", WORKER_COUNT) as cluster:
        client, option = (
            Client(cluster.run.credentials, 120),
            f"--cluster={cluster.run.credentials}",
        )
        call_main("submit", *options, option, "--steps=7", "--wait")
        call_main("submit", *options, option, "--resume")
        for version in (10, 20, 28):
            next(client.watch_versions(version))
            cluster.kill(leader := client.get_status().leader)
            cluster.start_node(leader)
        for _ in range(2):
            call_main(
                "tensorboard", cluster.run.credentials, "--follow", f"--output-dir={tmp_path}"
            )
        (job,) = client.list_jobs()
        events = EventAccumulator(str(tmp_path / job.job_id), purge_orphaned_data=False).Reload()
        assert [(event.step, event.value) for event in events.Scalars("train/loss")] == [
            (item.version, pytest.approx(item.metrics.loss)) for item in client.list_versions()
        ]
        wapes = {event.step: event.value for event in events.Scalars("validation/validation_wape")}
        assert wapes.keys() == {7, *expected}
        assert wapes[best_version] == pytest.approx(expected[best_version]["validation_wape"])
        records, head = client.list_validations(), client.get_latest_version()
        assert {item.version: item.metrics for item in records if item.version != 7} == expected
        assert head.model_digest == summary["model_digest"]
        assert client.get_status().validation == expected[head.version]
        wait_until(lambda: client.list_jobs()[0].first_exportable_version > best_version)
        export = ["--best", "--json", f"--output-dir={tmp_path / 'best'}"]
        exported = json.loads(call_main("export", cluster.run.credentials, *export).out)
        assert exported["version"] == best_version
        blob = (
            cluster.get_data_directory(client.get_status().leader)
            / "blobs"
            / exported["model_digest"]
        )
        assert blob.exists()
        first_digest = client.list_versions(5, 5)[0].model_digest
        wait_until(lambda: not blob.with_name(first_digest).exists())
        client.delete_job(client.get_ledger().job.spec.job_id)
        wait_until(lambda: not blob.exists())
    assert json.loads(call_main("export", tmp_path / "quiet", *export).out) == exported


@pytest.mark.long
def test_last_version_of_a_run_is_validated_and_can_be_the_best(job_file, tmp_path, call_main):
    options = [f"--workers={WORKER_COUNT}", "--steps=5", "--set=training.validation_interval=9"]
    call_main("train", job_file, *options, f"--output-dir={tmp_path}")
    output = call_main("export", tmp_path, "--best", "--json", f"--output-dir={tmp_path / 'best'}")
    assert json.loads(output.out)["version"] == 5


TORCH_FACTORY = """
import torch
from torch.utils.data import TensorDataset
from gradcode.torch import Training


def create(has_validation):
    inputs = torch.arange(256.0).reshape(64, 4) / 256
    targets = inputs.sum(1, keepdim=True)
    validation = TensorDataset(inputs, -targets) if has_validation else None
    dataset = TensorDataset(inputs, targets + 5)
    return Training(torch.nn.Linear(4, 1), torch.nn.MSELoss(), dataset, validation=validation)
"""


@pytest.mark.long
@pytest.mark.parametrize("has_validation", [True, False])
def test_pytorch_job_stops_early_or_fails_without_validation_data(
    tmp_path, call_main, has_validation
):
    """Every step moves the model away from the validation targets."""
    (tmp_path / "factory.py").write_text(TORCH_FACTORY)
    settings = [f"model.factory={tmp_path}/factory.py:create", "training.batch_size=64"]
    settings += [f"model.arguments.has_validation={str(has_validation).lower()}"]
    settings += ["training.validation_interval=3", "training.early_stopping_rounds=2"]
    settings += ["coding.max_liars=1", "coding.max_stragglers=1"]
    options = [f"--workers={WORKER_COUNT}", f"--output-dir={tmp_path / 'run'}"]
    options += [f"--set={setting}" for setting in settings]
    output = call_main("train", *options, expected_status=0 if has_validation else 1)
    summary = read_json(tmp_path / "run" / "summary.json")
    if has_validation:
        assert (summary["saved_version"], summary["best_version"]) == (9, 3)
    else:
        assert (summary["saved_version"], summary["state"]) == (3, "failed")
        assert "needs a validation dataset" in output.err

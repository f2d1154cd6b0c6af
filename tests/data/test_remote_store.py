"""Datasets in a store that fails, or that answers 403 for a missing key."""

from functools import partial

import numpy as np
import pytest
from data.data_fixtures import create_spec, export_model, read_csv, run_command
from mock_store import PASSWORD, serve_directory

from gradcode.dataset.reader import find_dataset
from gradcode.errors import StoreUnavailable
from gradcode.jobs.blobs import read_job_blob
from gradcode.stores import blobs
from gradcode.tasks.registry import create_task, list_blobs
from gradcode.training.chain import create_checkpoint
from gradcode.training.shard import JobResources, ShardResult


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("store")
    (directory / "bucket").mkdir()
    run_command("generate", directory / "bucket/history.csv", "--series=4", "--days=120")
    run_command("prepare", directory / "bucket/history.csv", directory / "bucket/dataset")
    return directory


@pytest.mark.parametrize("outage_status", [403, 404, 503])
def test_outage_makes_a_shard_unavailable_until_it_ends(
    directory, tmp_path, monkeypatch, outage_status
):
    monkeypatch.setattr(blobs, "RETRY_DELAYS_SECONDS", ())
    with serve_directory(directory, requires_password=True) as store:
        spec = create_spec(tmp_path, f"{store.url}/bucket/dataset")
        read_blob = partial(read_job_blob, {}.__getitem__, spec.inputs)
        job = JobResources(spec, create_task(spec, read_blob))
        state = create_checkpoint(job.numerics, create_task(spec, read_blob)).state
        arguments = state.weights, 1, 0, job.numerics.get_scales(state, None)
        store.outage_status = outage_status
        failure = job.compute_shard(*arguments)
        assert failure.kind == "unavailable"
        assert "***@127.0.0.1" in failure.detail and PASSWORD not in failure.detail
        store.outage_status = None
        assert isinstance(job.compute_shard(*arguments), ShardResult)


def test_outage_is_not_reported_as_bad_input(directory):
    with serve_directory(directory) as store:
        store.outage_status = 503
        with pytest.raises(StoreUnavailable, match="503"):
            find_dataset(f"{store.url}/bucket/dataset")


@pytest.mark.parametrize("scheme", ["http", pytest.param("s3", marks=pytest.mark.long)])
def test_store_that_answers_403_for_a_missing_key(directory, tmp_path, monkeypatch, scheme):
    with serve_directory(directory, missing_status=403) as store:
        root = f"{store.url}/bucket"
        if scheme == "s3":
            import s3fs

            s3fs.S3FileSystem.clear_instance_cache()
            root = "s3://bucket"
            for name, value in store.get_s3_environment().items():
                monkeypatch.setenv(name, value)
        local_spec = create_spec(tmp_path / "local", directory / "bucket/history.csv")
        expected = create_task(local_spec, blobs.open_input_reader(local_spec.inputs))
        for name in ("history.csv", "dataset"):
            spec = create_spec(tmp_path / name, f"{root}/{name}")
            task = create_task(spec, blobs.open_input_reader(spec.inputs))
            batches = task.load_batch(1, 0), expected.load_batch(1, 0)
            np.testing.assert_array_equal(*(batch.features for batch in batches))

        (directory / f"bucket/{scheme}-run").mkdir()
        export_model(local_spec, directory / f"bucket/{scheme}-run/model")
        model_url, outputs = f"{root}/{scheme}-run", [tmp_path / "a.csv", tmp_path / "b.csv"]
        for name, output in zip(("history.csv", "dataset"), outputs, strict=True):
            run_command("predict", model_url, "--data", f"{root}/{name}", "--output", output)
        assert read_csv(outputs[0]) == read_csv(outputs[1])
        with pytest.raises(StoreUnavailable, match=r"absent\.csv"):
            create_spec(tmp_path / "absent", f"{root}/absent.csv")


def test_listing_the_uploads_reads_nothing_from_the_store(directory, tmp_path):
    with serve_directory(directory) as store:
        inputs = create_spec(tmp_path, f"{store.url}/bucket/dataset").inputs
        store.requested_paths.clear()
        assert list_blobs(inputs, blobs.open_input_reader(inputs)) == ([inputs.manifest], [])
        assert store.requested_paths == []

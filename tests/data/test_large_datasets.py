"""A job reads a bounded part of its dataset, however many series that has."""

from importlib import import_module
from pathlib import Path
from unittest.mock import Mock

import pytest
from data.data_fixtures import build_rows, create_spec, export_model, prepare_table, write_csv

from gradcode.common.hashing import compute_digest
from gradcode.dataset.reader import Dataset
from gradcode.jobs.export_archive import add_export_archive
from gradcode.tasks.forecast_model import load_model
from gradcode.tasks.forecast_predict import predict_table
from gradcode.tasks.forecaster import network


@pytest.fixture
def dataset(tmp_path):
    table = write_csv(tmp_path / "table.csv", build_rows("abcd", range(300)))
    prepare_table(table, tmp_path / "dataset")
    return tmp_path / "dataset"


def test_job_of_very_many_series_never_lists_their_ids(tmp_path, dataset, monkeypatch):
    monkeypatch.setattr(network, "MAX_INDEXED_SERIES_COUNT", 3)
    monkeypatch.setattr(Dataset, "list_series_ids", Mock(side_effect=AssertionError))
    spec = add_export_archive(create_spec(tmp_path / "run", dataset), tmp_path / "run")
    export_model(spec, location := tmp_path / "model")
    create_spec(tmp_path / "next", dataset, model={"warm_start": str(location)})
    summary = predict_table(load_model(str(location)), str(dataset), tmp_path / "forecast.csv")
    assert (summary.series_count, summary.unknown_series_count) == (4, 0)


def test_model_with_an_embedding_keeps_its_ids_beyond_the_limit(tmp_path, dataset, monkeypatch):
    spec = create_spec(tmp_path / "run", dataset)
    monkeypatch.setattr(network, "MAX_INDEXED_SERIES_COUNT", 3)
    export_model(spec, tmp_path / "model")
    assert load_model(str(tmp_path / "model")).description.series_ids == list("abcd")


def test_submission_creates_no_weights_of_the_models_size(tmp_path, dataset, monkeypatch):
    spec = create_spec(tmp_path / "run", dataset, model={"parameters": 2_000_000})
    sizes, create_weights = [], network.Network.create_weights

    def record_size(self, seed):
        sizes.append(self.parameter_count)
        return create_weights(self, seed)

    monkeypatch.setattr(network.Network, "create_weights", record_size)
    assert add_export_archive(spec, tmp_path / "run").inputs.export_archive
    assert max(sizes) < 20_000


def test_virtual_store_has_distinct_valid_blobs(dataset, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks")
    store = import_module("virtual_store").VirtualDataset(str(dataset), 20_000)
    virtual = Dataset(store.digest, store.read_blob)
    digests = virtual.list_blobs()
    assert [compute_digest(store.read_blob(digest)) for digest in digests] == digests
    assert sum(len(store.read_blob(digest)) for digest in digests) >= store.size > 10_000
    panel = virtual.read_panel(0)
    values = virtual.read_values(panel, slice(4, 8), panel.starts[0], panel.starts[0] + 1)
    assert values.ravel().tolist() == [0, 1000, 2000, 3000]

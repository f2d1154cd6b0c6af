"""A job whose dataset is on a store that the test controls."""

from contextlib import contextmanager

from cli.cli_fixtures import SMALL_JOB, run_command
from mock_store import serve_directory

from gradcode.job_file import load_job_config
from gradcode.stores.disk_cache import SIZE_VARIABLE


@contextmanager
def serve_dataset(
    tmp_path, monkeypatch, series_count, day_count, overrides=(), requires_password=False
):
    """Yield the store and the configuration of an endless job. No node caches a block."""
    monkeypatch.setenv(SIZE_VARIABLE, "0")
    job_file, history_file = tmp_path / "job.toml", tmp_path / "history.parquet"
    job_file.write_text(SMALL_JOB)
    run_command("generate", history_file, f"--series={series_count}", f"--days={day_count}")
    run_command("prepare", history_file, tmp_path / "store" / "dataset")
    with serve_directory(tmp_path / "store", requires_password) as store:
        settings = [f"data.path={store.url}/dataset", "training.steps=100000"]
        settings += ["coding.trusted_audits=false", *overrides]
        yield store, load_job_config(job_file, settings)

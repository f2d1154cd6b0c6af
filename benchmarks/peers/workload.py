"""The job that every system trains: the built-in forecaster on synthetic history."""

import tempfile
from pathlib import Path

import msgspec
import numpy as np

from gradcode.schema.config import JobConfig, ModelConfig, TrainingConfig
from gradcode.schema.job import JobSpec, create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.forecaster.features import ForecastBatch
from gradcode.tasks.forecaster.task import ForecastTask
from gradcode.tasks.registry import prepare_inputs

DEFAULT_PARAMETER_COUNT = 4_000_000
# The smallest fleet that gradcode's defaults accept. A smaller run of a peer uses its shards.
MIN_GRADCODE_WORKERS = 7


def prepare_job(
    parameter_count: int, samples_per_worker: int, worker_count: int, parent_directory: Path
) -> Path:
    """Write the inputs below parent_directory and return the path of the job's specification."""
    config = JobConfig(
        model=ModelConfig(parameters=parameter_count),
        training=TrainingConfig(batch_size=samples_per_worker * worker_count),
    )
    directory = Path(tempfile.mkdtemp(prefix="job-", dir=parent_directory))
    inputs = prepare_inputs(config, directory)
    spec = create_job_spec("peers", config, inputs, max(worker_count, MIN_GRADCODE_WORKERS))
    path = directory / "spec.json"
    path.write_bytes(msgspec.json.encode(spec))
    return path


class Workload:
    """One rank's equal part of the global batches that gradcode's default shards produce."""

    def __init__(self, spec_path: Path, rank: int, world_size: int) -> None:
        self.spec = spec = msgspec.json.decode(spec_path.read_bytes(), type=JobSpec)
        self.task = ForecastTask(spec, open_input_reader(spec.inputs))
        self.network = self.task.network
        self.batch_size = spec.config.training.batch_size
        self.sample_count = self.batch_size // world_size
        self._rows_by_shard = {}
        start = rank * self.sample_count  # Relative to the first row of the current shard.
        for shard in range(spec.shard_count):
            if start < spec.get_sample_count(shard) and start + self.sample_count > 0:
                self._rows_by_shard[shard] = slice(max(start, 0), start + self.sample_count)
            start -= spec.get_sample_count(shard)

    def load_batch(self, version: int) -> ForecastBatch:
        parts = [
            [column[rows] for column in msgspec.structs.astuple(self.task.load_batch(version, i))]
            for i, rows in self._rows_by_shard.items()
        ]
        return ForecastBatch(*map(np.concatenate, zip(*parts, strict=True)))

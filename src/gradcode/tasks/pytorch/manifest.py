"""The manifest of a PyTorch job. A node reads it without importing PyTorch."""

from itertools import chain

import numpy as np
from msgspec import Struct

from gradcode.dataset.covariate_join import list_join_blobs
from gradcode.dataset.reader import decode_document, list_uploaded_blobs
from gradcode.schema.job import JobInputs
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.stores.blobs import read_chunks
from gradcode.tasks.forecaster.features import FeatureSpec

SCAN_TIMEOUT_SECONDS = 60.0  # For reading every sample of a new job's dataset.


class Counter(Struct, frozen=True, array_like=True):
    """A tensor of integers that is an exact function of the number of steps."""

    first_increment: int
    increment: int


class ModelLayout(Struct, frozen=True):
    """The flat weights: parameters, averages, modes, and the step count if there are counters."""

    parameters: dict[str, list[int]]  # The shape of each.
    averages: tuple[str, ...] = ()  # Their next value is the mean of the shards' results.
    counters: dict[str, Counter] = {}
    # The last averages, which only some passes change. They have a region of their own, because
    # the noise of a sudden change would drown the small changes of the others.
    sporadic_count: int = 0
    # The averages that the first pass initializes. The initial weights hold its exact result on a
    # trial batch, and the changes of step 1 are discarded.
    initialized: tuple[str, ...] = ()
    masks: tuple[str, ...] = ()  # The averages with values of -1, 0 and 1. Loading rounds them.
    # The requires_grad with which a pass starts, for the parameters whose flag passes set.
    initial_requires_grad: dict[str, bool] = {}
    carries_modes: bool = False  # A pass starts with the modules' modes after the previous step.
    # The lists that passes only append to, by the names of the module and of the attribute.
    logging_lists: tuple[tuple[str, str], ...] = ()
    # If set, the moving average of the parameters' earlier versions follows the parameters.
    weight_average_decay: float | None = None


class ClassWeightMeans(Struct, frozen=True, omit_defaults=True):
    """Revision 4: the estimated divisors of the calls of a weighted loss."""

    per_target: dict[str, float] = {}  # By the key of a call.
    per_sample: dict[str, float] = {}
    ragged_sites: tuple[str, ...] = ()  # Their target count varies, so they use per_sample.
    unchanged_sites: tuple[str, ...] = ()  # Their calls keep PyTorch's divisor.


class LossCounts(Struct, frozen=True):
    """Revision 5: the counts that divide the terms of the loss in the trial."""

    per_sample: tuple[float, ...]  # Over the sample count. Empty if a count varies with the data.
    constants: tuple[float, ...]  # Equal in all batches, like that of a mean over parameters.


class LossStructure(Struct, frozen=True):
    """What the trial has shown about the terms of the loss. See tasks.pytorch.divisor."""

    # The counts of the terms, over the sample count. Empty if a count varies with the data. None if
    # shards are weighted by their samples, whatever the counts are.
    per_sample: tuple[float, ...] | None
    penalties: tuple[str, ...]  # The shape_digest of each term that does not depend on the samples.
    checked_keys: tuple[str, ...] = ()  # A shard with another term is compared with its halves.
    varied_keys: tuple[str, ...] = ()  # So is one in which other weights differ between samples.
    is_comparable: bool = True  # False if revision 6 has excused unequal gradients.


class FileVersion(Struct, frozen=True, array_like=True):
    """A Parquet file at the submission."""

    tag: str  # Its ETag or modification time. Another tag triggers a comparison of the blocks.
    block_digests: tuple[str, ...]  # Of the first blocks, which the scan has read.


class ValidationIdentity(Struct, frozen=True, omit_defaults=True):
    """The validation set at the submission. Losses of different sets cannot be compared."""

    sample_count: int | None
    scan_digest: str | None  # This and the following fields are like those of TorchManifest.
    files: dict[str, str] = {}  # Only of a ParquetDataset.
    file_versions: tuple[FileVersion, ...] = ()


class TorchManifest(Struct, frozen=True, omit_defaults=True, tag_field="task", tag="pytorch"):
    format_version: int
    torch_version: str
    file_name: str
    function_name: str
    source: str
    # The chunks of the flat weights, and of safetensors files for the other tensors.
    initial_weights: list[str]
    frozen_parameters: list[str]
    buffers: list[str]
    has_changing_buffers: bool  # Until revision 3: the export needs calibration.
    sample_count: int | None  # None for the windows of a history.
    dataset: str | None
    features: FeatureSpec | None
    uses_c_library: bool = False  # The trial batch ran an operator whose bits depend on it.
    extra_state: tuple[str, ...] = ()  # Chunks; only after a warm start.
    modules: dict[str, list[str]] = {}  # The chunks of Factory.modules.
    layout: ModelLayout | None = None  # This and the following fields exist from revision 4.
    dataset_digest: str | None = None  # Of the samples in memory. It stops a resume on others.
    mean_class_weights: ClassWeightMeans | None = None  # Only in revision 4.
    sample_digest: str | None = None  # Of some collated samples. None if a read raised.
    previous_features: FeatureSpec | None = None  # Of a warm start, from revision 4.
    constant_digest: str | None = None  # Of other arrays. None if two calls of the factory differ.
    scan_digest: str | None = None  # Of all samples. None if a read raised or was too slow.
    loss_counts: LossCounts | None = None  # Only in revision 5.
    loss_structure: LossStructure | None = None  # Without either, samples weight the shards.
    configured_steps: int = 0  # The max_steps of a LightningModule. A resume does not change it.
    dataset_files: dict[str, str] = {}  # See BatchSource.describe_files.
    file_versions: tuple[FileVersion, ...] = ()  # Of a ParquetDataset, from revision 6.
    validation: ValidationIdentity | None = None  # From revision 6.


def read_manifest(inputs: JobInputs, read_blob: BlobReader) -> TorchManifest:
    return decode_document(read_blob(inputs.manifest), TorchManifest, "the job manifest")


def read_initial_weights(manifest: TorchManifest, read_blob: BlobReader) -> FloatArray:
    return np.frombuffer(read_chunks(read_blob, manifest.initial_weights), np.float32).copy()


def list_torch_blobs(inputs: JobInputs, read_blob: BlobReader) -> tuple[list[str], list[str]]:
    manifest = read_manifest(inputs, read_blob)
    chunks = [*manifest.initial_weights, *manifest.frozen_parameters, *manifest.buffers]
    chunks += [*manifest.extra_state, *chain(*manifest.modules.values())]
    chunks += list_join_blobs(manifest.features.covariate_join) if manifest.features else []
    dataset_blobs = list_uploaded_blobs(manifest.dataset, inputs, read_blob)
    return list(dict.fromkeys([inputs.manifest, manifest.source, *chunks])), dataset_blobs

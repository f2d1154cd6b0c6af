"""The job configuration as users write it. docs/configuration.md describes each key."""

from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, Struct, UnsetType, field

Count = Annotated[int, Meta(ge=0)]
Routing = Literal["site", "merged"]
Precision = Literal["mixed", "int16", "float32"]
OverlapRule = Literal["error", "add", "replace", "replace_periods"]
PositiveCount = Annotated[int, Meta(ge=1)]
PositiveFloat = Annotated[float, Meta(gt=0, le=1e12)]
Quantile = Annotated[float, Meta(gt=0, lt=1)]
DecayFactor = Annotated[float, Meta(ge=0, lt=1)]
QUANTILES = (0.1, 0.5, 0.9)


class Section(Struct, frozen=True, forbid_unknown_fields=True):
    pass


class ModelConfig(Section, frozen=True):
    parameters: Annotated[int, Meta(ge=10_000, le=1_000_000_000)] = 2_000_000
    # "FILE.py:FUNCTION" selects a PyTorch model in place of the built-in forecaster.
    factory: str | None = None
    arguments: dict[str, Any] = field(default_factory=dict)
    warm_start: str | None = None
    quantiles: Annotated[tuple[Quantile, ...], Meta(max_length=99)] = QUANTILES
    # None: that of warm_start, or else chosen from the season length and the horizon.
    context_length: Annotated[int, Meta(ge=1, le=8192)] | None = None
    # Of the matrix products in the built-in forecaster's gradient, in a job of revision 1 to 3.
    # A later job computes in float32 whatever this is (JobSpec.precision).
    precision: Precision | None = None
    # Shipped with the factory's code: files, directories or glob patterns, relative to its file.
    files: tuple[str, ...] = ()
    # None selects the whole batch's loss, and "shard_mean" the mean of the shards' own losses.
    loss_reduction: Literal["shard_mean"] | None = None
    # The overridden hooks of a LightningModule that the weights do not depend on.
    ignored_hooks: tuple[str, ...] = ()
    # Validate and export an exponential moving average of a PyTorch model's parameters. It is off
    # because it doubles the traffic of a step (journal/design/pytorch-optimizer.md).
    weight_average_decay: DecayFactor | None = None
    # Omit from the export the frozen parameters that the factory creates, such as a LoRA's base.
    # It is off because a strict load_state_dict needs them (journal/design/pytorch-user-code.md).
    omit_frozen_parameters: bool = False
    requirements: tuple[str, ...] = ()  # Packages that each node installs for the factory.


class TrainingConfig(Section, frozen=True):
    steps: PositiveCount = 200
    # None here and in decay_steps: chosen once, when the job is created (schema/defaults.py).
    batch_size: Annotated[int, Meta(ge=2, le=100_000_000)] | None = None
    optimizer: Literal["adam", "sgd"] = "adam"
    learning_rate: PositiveFloat = 2e-3
    betas: tuple[DecayFactor, DecayFactor] = (0.9, 0.99)  # Of Adam.
    epsilon: Annotated[float, Meta(ge=1e-30, le=1e12)] = 1e-8  # Of Adam.
    momentum: DecayFactor = 0.0  # Of SGD.
    warmup_steps: Count = 20
    decay_steps: PositiveCount | None = None
    # "cosine" gained nothing measurable; use it to match a recipe (journal/design/small-tables.md).
    decay_schedule: Literal["linear", "cosine"] = "linear"
    # Decoupled, as in AdamW. None: JobInputs.default_weight_decay.
    weight_decay: Annotated[float, Meta(ge=0, le=1e6)] | None = None
    # Off because the forecaster bounds its inputs and slopes; set it for a model whose gradient
    # spikes (journal/design/small-tables.md).
    max_gradient_norm: PositiveFloat | None = None
    # Repeats each shard's first batch in every step, which the DIANA reference needs. It is off
    # because the model then sees only one batch of the data (journal/design/diana-reference.md).
    fixed_batches: bool = False
    # An ISO 8601 time, a local time of day ("06:00") or a duration ("6h").
    deadline: str | None = None
    # Fail a model that is worse than a baseline. None: only from version 200, because the
    # model of a short trial run is not expected to pass.
    quality_gate: bool | None = None
    quality_margin: Annotated[float, Meta(ge=0, le=1e6)] = 0.1
    # Stores the validation of every version that is a multiple of this, and the best weights. It
    # is off because the next save waits for each validation; set it for a learning curve,
    # `export --best` or early stopping (journal/design/stored-validation.md).
    validation_interval: PositiveCount | None = None
    # Finish after this many validations in a row that do not improve by more than the delta.
    early_stopping_rounds: PositiveCount | None = None
    early_stopping_min_delta: Annotated[float, Meta(ge=0, le=1e12)] = 0.0


class CodingConfig(Section, frozen=True):
    max_stragglers: Count = 2
    max_liars: Count = 2
    # Signers of a shard beyond max_liars + 1. None: as many as max_colluders needs.
    audits: Count | None = None
    # These two and shared_optimizer have no effect. Stored jobs have them, and
    # job_file.REMOVED_KEYS refuses them.
    schedule: Literal["static", "adaptive"] = "adaptive"
    placement: Literal["declustered", "repetition"] = "declustered"
    # None: chosen from the shape of the job; `gradcode plan` prints the choice.
    stripes: Annotated[int, Meta(ge=1, le=16)] | None = None
    copies: PositiveCount | None = None  # A lower limit of JobSpec.contributor_count.
    group_size: PositiveCount | None = None
    shards: Annotated[int, Meta(ge=2, le=16_384, multiple_of=2)] | None = None
    shards_per_group: Annotated[int, Meta(ge=2, le=1024, multiple_of=2)] | None = None
    max_colluders: Count = 10
    trusted_audits: bool = True
    # "site" sends an owner one vector per site. "merged" sends it one in all, but adds a hop to
    # each step; it is the default for a large model (journal/design/sum-routing.md). Only a stored
    # job has "fleet", which selects the default too.
    routing: Literal[Routing, "fleet"] | None = None
    # Messages of a bundle beyond those that decode it. Each hides one late sender, serves as parity
    # if it arrives, and costs 1 / stripes more traffic (journal/design/data-plane.md).
    spare_senders: Count = 1
    shared_optimizer: bool | None = None

    @property
    def signer_count(self) -> int:
        """The number of distinct workers whose equal signatures verify a shard."""
        if self.audits is not None:
            return self.max_liars + 1 + self.audits
        return max(self.max_liars, self.max_colluders) + 1


class CompressionConfig(Section, frozen=True):
    bit_budget: PositiveFloat = 8.5
    relay_bit_budget: PositiveFloat | None = None  # None: three times a relay's share of a step.
    prime: Annotated[int, Meta(ge=61, le=4093)] | None = None
    # "diana" cuts the quantization error 22 to 54 times with fixed batches. It is off because it
    # gains nothing with sampled batches and bypasses the relays; turn it on together with
    # training.fixed_batches (journal/design/diana-reference.md).
    reference: Literal["none", "diana"] = "none"
    # Per weight of the update that workers download. None: JobSpec.update_bits chooses.
    update_bits: Literal[2, 4] | None = None


class DataConfig(Section, frozen=True):
    path: str | None = None
    id_column: str = "unique_id"
    time_column: str = "ds"
    target_column: str = "y"
    horizon: Annotated[int, Meta(ge=1, le=1024)] = 14
    static_columns: Annotated[tuple[str, ...], Meta(max_length=64)] = ()
    future_columns: Annotated[tuple[str, ...], Meta(max_length=64)] = ()
    # None: inferred from the times. Otherwise each time is rounded down to its period.
    frequency: Literal["minute", "hour", "day", "week", "month", "quarter", "year"] | None = None
    season_length: Annotated[int, Meta(ge=1, le=2048)] | None = None
    # None: "mask", unless the table appears to omit its zeros (ingest/omitted_zeros.py).
    missing: Literal["mask", "zero"] | None = None
    duplicates: Literal["error", "sum"] = "error"
    # A strptime format, or "integer" for a time column that counts steps.
    time_format: str | None = None
    decimal_mark: Literal[".", ","] | None = None
    encoding: str = "utf-8"
    # A date within this many days of the others is never refused as a typing error.
    max_gap_days: PositiveCount | UnsetType | None = None
    # For appended rows whose series and period have a stored sum. None: the dataset's rule.
    overlap: OverlapRule | UnsetType | None = None
    # The table has every row from and through these: a date, or the period of its first and its
    # last target, named as in frequency. None: the dataset's value, or else the table's dates.
    first_complete: str | UnsetType | None = None
    last_complete: str | UnsetType | None = None
    # UNSET is not encoded, which keeps the digests of datasets and of earlier exports.
    covariate_paths: Annotated[tuple[str, ...], Meta(max_length=64)] | UnsetType = UNSET
    future_defaults: dict[str, float | Literal["previous"]] | UnsetType = UNSET
    open_column: str | UnsetType = UNSET  # "" declares that no column marks closures.
    # Covariates that are not known in advance. A dataset stores them as future columns.
    past_columns: Annotated[tuple[str, ...], Meta(max_length=64)] | UnsetType = UNSET
    # For `prepare` with sums: a row with a covariate and no target, in no covariate table.
    empty_targets: Literal["error", "skip"] | UnsetType = UNSET
    # A static column, or target_column for the volume of each window's context.
    weight_column: str | UnsetType = UNSET

    @property
    def covariate_columns(self) -> tuple[str, ...]:
        """future_columns, and then past_columns and open_column unless they are among them."""
        names = dict.fromkeys(
            [*(self.past_columns or ()), *([self.open_column] if self.open_column else ())]
        )
        return *self.future_columns, *(name for name in names if name not in self.future_columns)

    @property
    def has_other_covariates(self) -> bool:
        """Whether the covariates of the history may differ from future_columns."""
        return bool(self.covariate_paths or self.open_column or self.past_columns)

    @property
    def series_columns(self) -> tuple[str, ...]:
        """static_columns, and then weight_column unless it is one of them or the target."""
        name = self.weight_column
        if not name or name in (*self.static_columns, self.target_column):
            return self.static_columns
        return *self.static_columns, name


class StorageConfig(Section, frozen=True):
    snapshot_interval: PositiveCount = 100
    # None keeps the payload of every version while the disk has room (docs/retention.md).
    keep_versions: PositiveCount | None = None
    # This job keeps more than its final model while it is one of this many most recent jobs.
    keep_jobs: PositiveCount = 2


class JobConfig(Section, frozen=True):
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    model: ModelConfig = ModelConfig()
    training: TrainingConfig = TrainingConfig()
    coding: CodingConfig = CodingConfig()
    compression: CompressionConfig = CompressionConfig()
    data: DataConfig = DataConfig()
    storage: StorageConfig = StorageConfig()

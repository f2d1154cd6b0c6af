"""The immutable description of a job: its configuration, inputs, shards and code."""

from collections.abc import Iterator
from math import isqrt
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from gradcode.errors import InputError
from gradcode.redaction import redact_struct
from gradcode.schema.config import CodingConfig, JobConfig, Precision, Routing
from gradcode.schema.defaults import MIN_DEFAULT_BATCH_SIZE, resolve_training_defaults
from gradcode.schema.job_rules import JOB_REVISION, JobRules, get_float32_rules, get_job_rules

DEFAULT_GROUP_SIZE = 16
PRECISE_PRIME = 4093
PRECISE_STRIPE_COUNTS = range(3, 9)
# A job has a shard for each MIN_SHARD_SAMPLES of its batch (journal/design/elastic-groups.md).
MIN_SHARD_SAMPLES, DEFAULT_SHARDS_PER_GROUP = 256, 4
MAX_GROUP_COUNT, SITE_COUNT = 60, 3
# Beyond MAX_GROUP_COUNT, a group has up to this multiple of the shards, of this many samples.
MAX_SHARD_FACTOR, TARGET_SHARD_SAMPLES = 8, 512
# Between the measured sizes: "merged" is faster at 200M parameters (journal/design/sum-routing.md).
MIN_MERGED_PARAMETER_COUNT = 64_000_000
# Bits per parameter that every budget reserves for framing, progress reports and fingerprints.
CONTROL_BITS = 0.25
# Framing does not shrink with the model, so a smaller model is budgeted as one of this size.
MIN_BUDGETED_PARAMETERS = 262_144
REGION_ALIGNMENT = 4096  # A message pads each region to a multiple of the least segment length.
# Lower bounds of what a worker reports of a shard: always, and for each segment in its own group.
MIN_SHARD_REPORT_BYTES, SUMMARY_BYTES, SUMMARY_BYTES_PER_SEGMENT = 104, 16, 12
MAX_SEGMENT_LENGTH = 65_536
CHECKED_VERSIONS = (4, 8, 16, 32, 64)  # Also each multiple of the last, and the job's last version.
CHECKED_SHARD_FACTOR = 8  # The time of a shard of such a version, in ordinary shards, at most.


class PlateauSettings(Struct, frozen=True):
    """Those of ReduceLROnPlateau, which takes one step at each stored validation."""

    factor: float
    min_rate: float
    patience: int
    cooldown: int
    threshold: float
    is_threshold_relative: bool


class OptimizerSettings(Struct, frozen=True, omit_defaults=True):
    """How one region is optimized, as in torch.optim. None selects the job's training.* value."""

    algorithm: Literal["adam", "sgd"] | None = None
    rate_factor: float = 1.0  # Multiplies training.learning_rate.
    # Pairs of an increasing version and a further factor of the rate of the step that produces it.
    # The factor is linear between pairs and constant outside. It replaces the warmup and the decay.
    rate_schedule: tuple[tuple[int, float], ...] = ()
    weight_decay: float | None = None
    # False adds weight_decay * weight to the gradient, as torch.optim.SGD and Adam do.
    is_decay_decoupled: bool = True
    betas: tuple[float, float] | None = None
    epsilon: float | None = None
    momentum: float | None = None  # Of SGD, without dampening.
    is_nesterov: bool = False
    # Like rate_schedule, with values of 1 - momentum, or of 1 - betas[0]. It replaces that setting.
    momentum_schedule: tuple[tuple[int, float], ...] = ()
    plateau: PlateauSettings | None = None  # See JobSpec.rate_reductions.


class Region(Struct, frozen=True, omit_defaults=True):
    """A contiguous range of the flat weights. Regions are rotated and scaled separately."""

    name: str
    size: int
    row_length: int = 0  # Nonzero for an embedding table, whose rows get sparse gradients.
    # The row count and row length of each of its tensors, in order; a vector is one row. If any
    # region has shapes, each row and column of the model has a scale factor of its own, and a
    # region without them is one tensor, with rows of row_length if that is set.
    shapes: tuple[tuple[int, int], ...] = ()
    # "state" holds buffers that the forward pass changes. A shard's "gradient" of it is
    # (old - new) / shard_count, and a step subtracts the total without any optimizer setting.
    kind: Literal["parameter", "state"] = "parameter"
    optimizer: OptimizerSettings = OptimizerSettings()
    # Revision 4: some passes do not use it. The optimizer skips a segment whose total is zero.
    is_conditional: bool = False


class JobInputs(Struct, frozen=True):
    """The content-addressed data, code and initial weights of a task."""

    manifest: str  # Digest of the blob from which a task finds every other blob.
    regions: tuple[Region, ...]
    location: str  # Directory or URL that holds each blob at blobs/<digest>.
    dataset_location: str | None = None  # A prepared dataset whose blobs are not in location.
    default_weight_decay: float = 0.0  # Chosen by the task from the size of its data.
    # The chunks of a copy of the blobs that an export reads from dataset_location.
    export_archive: tuple[str, ...] = ()
    ignores_warm_start: bool = False  # The weights of model.warm_start did not fit the job.
    changes_model_code: bool = False  # The export of model.warm_start has other code or arguments.
    has_gradient_metadata: bool = False  # The task is a schema.task.MetadataTask.
    has_declared_count: bool = False  # The factory sets Training.count_targets.
    sample_activation_bytes: int = 0  # Of a PyTorch model; only for estimates.

    @property
    def parameter_count(self) -> int:
        return sum(region.size for region in self.regions)

    @property
    def budgeted_parameter_count(self) -> int:
        return max(self.parameter_count, MIN_BUDGETED_PARAMETERS)

    @property
    def padding_ratio(self) -> float:
        """The values of the coded vector for each budgeted parameter; at least 1."""
        length = sum(region.size + -region.size % REGION_ALIGNMENT for region in self.regions)
        return max(length / self.budgeted_parameter_count, 1)


class CodeParameters(Struct, frozen=True, omit_defaults=True):
    """Stored with each job, whose digests depend on both primes."""

    prime: int
    repair_prime: int  # prime * repair_prime / 2 limits the magnitude of a group's sum.
    stripe_count: int  # m
    copy_count: int  # A lower limit of the workers in a team.
    holder_count: int  # The size up to which a group is refilled first.
    terminal_stripe_count: int  # The budget has room to resend 1 / this of a vector.
    # A group with this many workers fewer than stripes does not wait: the leader computes it.
    max_missing_senders: int = 0

    @property
    def symbol_bits(self) -> int:
        return self.prime.bit_length()


class JobSpec(Struct, frozen=True):
    job_id: str
    config: JobConfig
    inputs: JobInputs
    code: CodeParameters
    # The groups of the arithmetic: the scales and the value limit are set for the sum of one.
    # The groups of workers are runtime state; see count_worker_groups.
    group_count: int
    shards_per_group: int
    revision: int = 1  # Selects the rules.
    # Set once by the leader that continues a forecaster's job of revision 3 or earlier, before any
    # further step. From this version on, the job has the rules of get_float32_rules.
    first_float32_version: int | None = None
    # The first version of each reduction by OptimizerSettings.plateau. The leader appends one
    # before any step of that version is planned.
    rate_reductions: tuple[int, ...] = ()

    @property
    def rules(self) -> JobRules:
        """Of version 1, like precision and has_strict_bound. See get_step_spec."""
        if self.first_float32_version == 1:
            return get_float32_rules(self.revision)
        return get_job_rules(self.revision)

    def get_step_spec(self, version: int) -> "JobSpec":
        """Return a spec whose rules and precision are those of the step that produces version."""
        if self.first_float32_version is None or version < self.first_float32_version:
            return self
        return replace(self, first_float32_version=1)

    def switch_to_float32(self, saved_version: int) -> "JobSpec":
        """Return a spec whose steps after saved_version have today's products, ties and floors."""
        if self.first_float32_version or self.config.model.factory or self.rules.has_rounding_floor:
            return self
        return replace(self, first_float32_version=saved_version + 1)

    def is_checked_version(self, version: int) -> bool:
        """Return whether each shard of version is also compared with its halves."""
        model, step_count = self.config.model, self.config.training.steps
        is_declared = model.loss_reduction or self.inputs.has_declared_count
        if not model.factory or is_declared or not self.rules.compares_shard_halves:
            return False
        return version in (*CHECKED_VERSIONS, step_count) or version % CHECKED_VERSIONS[-1] == 0

    @property
    def has_plateau_schedule(self) -> bool:
        """Whether rate_reductions can grow, so that a copy of this spec can become outdated."""
        return any(region.optimizer.plateau for region in self.inputs.regions)

    @property
    def precision(self) -> Precision:
        if self.config.model.factory or not self.rules.allows_int16_products:
            return "float32"
        return self.config.model.precision or "mixed"

    @property
    def has_strict_bound(self) -> bool:
        """Whether the error bound is against a gradient whose every branch float64 selects."""
        is_strict = self.rules.selects_branches_in_float64 and self.precision != "int16"
        return is_strict and not self.config.model.factory

    @property
    def update_bits(self) -> int:
        return self.rules.fixed_update_bits or self.config.compression.update_bits or 2

    @property
    def routing(self) -> Routing:
        if (routing := self.config.coding.routing) and routing != "fleet":
            return routing
        return "merged" if self.inputs.parameter_count >= MIN_MERGED_PARAMETER_COUNT else "site"

    @property
    def shard_count(self) -> int:
        return self.group_count * self.shards_per_group

    @property
    def batch_size(self) -> int:
        return self.config.training.batch_size or MIN_DEFAULT_BATCH_SIZE

    @property
    def weight_decay(self) -> float:
        value = self.config.training.weight_decay
        return self.inputs.default_weight_decay if value is None else value

    @property
    def min_group_size(self) -> int:
        """The number of workers below which a group waits."""
        sender_count = self.code.stripe_count - self.code.max_missing_senders
        return max(sender_count, self.config.coding.max_liars + 1)

    @property
    def budgeted_parameter_count(self) -> int:
        return self.inputs.budgeted_parameter_count

    @property
    def byte_budget(self) -> int:
        """The bytes that one worker may send for one step."""
        return int(self.config.compression.bit_budget * self.budgeted_parameter_count / 8)

    @property
    def part_byte_budget(self) -> int:
        """The bytes up to which a worker sends parts. The rest is reserved for its reports."""
        return self.byte_budget - int(CONTROL_BITS / 2 * self.budgeted_parameter_count / 8)

    @property
    def relay_byte_budget(self) -> int | None:
        """The bytes that a worker's relay may send for one step, unless that is automatic."""
        bits = self.config.compression.relay_bit_budget
        return None if bits is None else max(int(bits * self.budgeted_parameter_count / 8), 1)

    @property
    def clips_globally(self) -> bool:
        """Whether no range of a step can be optimized before all of its total is known."""
        return self.rules.clips_global_norm and bool(self.config.training.max_gradient_norm)

    @property
    def contributor_count(self) -> int:
        """The least size of a team. If audits pay for it, one member may be late at no cost."""
        code = self.code
        spare_count = min(code.stripe_count + 1, self.config.coding.signer_count)
        return max(code.copy_count, spare_count)

    def get_group_shards(self, group: int) -> range:
        return range(group * self.shards_per_group, (group + 1) * self.shards_per_group)

    @property
    def has_elastic_groups(self) -> bool:
        """Whether the number of groups of workers follows the fleet. Else it is group_count."""
        return self.rules.has_elastic_groups and self.config.compression.reference != "diana"

    @property
    def worker_group_size(self) -> int:
        return get_worker_group_size(self.config.coding, self.code)

    def count_worker_groups(self, worker_count: int) -> int:
        if not self.has_elastic_groups:
            return self.group_count
        return min(max(worker_count // self.worker_group_size, 1), self.shard_count)

    def get_served_shards(self, group: int, worker_group_count: int) -> range:
        """Return the shards whose bundles and b + 1 signers come from one group of workers."""
        count, shard_count = worker_group_count, self.shard_count
        return range(shard_count * group // count, shard_count * (group + 1) // count)

    def find_serving_group(self, shard: int, worker_group_count: int) -> int:
        """The inverse of get_served_shards."""
        return ((shard + 1) * worker_group_count - 1) // self.shard_count

    def get_sample_count(self, shard: int) -> int:
        """Return the number of samples that shard contributes to each global batch."""
        quotient, remainder = divmod(self.batch_size, self.shard_count)
        return quotient + (shard < remainder)


def redact_job_spec(spec: JobSpec) -> JobSpec:
    """Return spec without the secrets of its URLs, for every receiver that reads no input."""
    return redact_struct(spec)


def redact_dataset_location(spec: JobSpec) -> JobSpec:
    """Return spec without the secrets of its dataset's URL, for a worker before its join test."""
    location = redact_struct(spec.inputs).dataset_location
    return replace(spec, inputs=replace(spec.inputs, dataset_location=location))


def has_secret_arguments(spec: JobSpec) -> bool:
    return redact_struct(spec.config.model).arguments != spec.config.model.arguments


def redact_source_paths(spec: JobSpec) -> JobSpec:
    """Return spec without the secrets of the URLs that only the submitting machine reads."""
    config, redacted = spec.config, redact_job_spec(spec).config
    model = replace(redacted.model, arguments=config.model.arguments)
    paths = redacted.data.covariate_paths
    data = replace(config.data, path=redacted.data.path, covariate_paths=paths)
    return replace(spec, config=replace(config, model=model, data=data))


def raise_signer_count(spec: JobSpec) -> JobSpec:
    """Return spec without a coding.audits that gives fewer signers than coding.max_colluders."""
    coding = replace(spec.config.coding, audits=None)
    if coding.signer_count <= spec.config.coding.signer_count:
        return spec
    return replace(spec, config=replace(spec.config, coding=coding))


def is_prime(number: int) -> bool:
    return number > 1 and all(number % divisor for divisor in range(2, isqrt(number) + 1))


def _list_codes(config: JobConfig) -> Iterator[CodeParameters]:
    """Yield candidate codes: fewest copies first, then the largest prime, then the most slack."""
    coding = config.coding
    fault_count = coding.max_stragglers + coding.max_liars
    primes = [config.compression.prime] if config.compression.prime else [251, 61]
    least_copies = max(coding.max_liars + 1, coding.stripes or 1)
    if coding.copies and coding.copies < least_copies:
        raise InputError(f"coding.copies = {coding.copies} is below the minimum {least_copies}")
    for copy_count in [coding.copies] if coding.copies else range(least_copies, least_copies + 8):
        stripe_counts = range(min(2, copy_count), min(copy_count, 16) + 1)
        for prime in primes:
            repair_prime = next(n for n in range(prime - 1, 1, -1) if is_prime(n))
            for stripe_count in [coding.stripes] if coding.stripes else stripe_counts:
                least_holders = max(stripe_count + coding.max_liars, copy_count) + fault_count
                for holder_count in range(least_holders, least_holders + 3):
                    yield CodeParameters(
                        prime,
                        repair_prime,
                        stripe_count,
                        copy_count,
                        holder_count,
                        terminal_stripe_count=min(holder_count - fault_count, 16),
                    )


def compute_required_bits(code: CodeParameters, padding_ratio: float) -> float:
    """Return the bits per parameter of one message, the reserve for resent parts and framing."""
    message_fraction = 1 / code.stripe_count + 1 / code.terminal_stripe_count
    return code.symbol_bits * message_fraction * padding_ratio + CONTROL_BITS


def choose_code(config: JobConfig, padding_ratio: float = 1) -> CodeParameters:
    """Return the code with the least redundant computation that fits the bit budget."""
    prime, bit_budget = config.compression.prime, config.compression.bit_budget
    if prime is not None and not is_prime(prime):
        raise InputError(f"compression.prime = {prime} is not a prime number")
    codes = list(_list_codes(config))
    for code in codes:
        if compute_required_bits(code, padding_ratio) <= bit_budget:
            return code
    least_bits = min(compute_required_bits(code, padding_ratio) for code in codes)
    cause = f"; padding makes this model's messages {padding_ratio:.3g} times as long"
    raise InputError(
        f"compression.bit_budget = {bit_budget} is below the {least_bits:.2f} bits per parameter "
        f"that this code needs{cause if padding_ratio > 1 else ''}"
    )


def count_least_workers(coding: CodingConfig, code: CodeParameters) -> int:
    fault_count, missing_count = coding.max_stragglers + coding.max_liars, code.max_missing_senders
    return max(
        max(code.stripe_count - missing_count, coding.max_liars + 1) + fault_count,
        code.terminal_stripe_count - missing_count + coding.max_stragglers,
    )


def choose_job_code(config: JobConfig, worker_count: int, padding_ratio: float) -> CodeParameters:
    """Return choose_code's result, or for a PyTorch model a more precise code with more stripes.

    A user's model may have gradients whose size changes a thousandfold between steps. Three
    stripes of 12 bits resolve them 16 times finer than two of 8 (journal/design/axis-factors.md).
    """
    coding, compression = config.coding, config.compression
    if not config.model.factory or compression.prime or coding.stripes or coding.copies:
        return choose_code(config, padding_ratio)
    group_size = min(worker_count, coding.group_size or worker_count)
    for stripe_count in PRECISE_STRIPE_COUNTS:
        precise_config = replace(
            config,
            coding=replace(coding, stripes=stripe_count),
            compression=replace(compression, prime=PRECISE_PRIME),
        )
        code = next(_list_codes(precise_config))
        # The one liar then leaves too few senders only if all stragglers are missing too.
        if coding.max_liars == 1 and group_size == stripe_count + coding.max_stragglers:
            code = replace(code, max_missing_senders=1)
        has_workers = count_least_workers(coding, code) <= group_size
        if has_workers and compute_required_bits(code, padding_ratio) <= compression.bit_budget:
            return code
    return choose_code(config, padding_ratio)


def get_worker_group_size(coding: CodingConfig, code: CodeParameters) -> int:
    return coding.group_size or max(DEFAULT_GROUP_SIZE, code.holder_count)


def choose_shards(config: JobConfig, batch_size: int) -> tuple[int, int]:
    """Return group_count and shards_per_group. Digests depend on them, so the fleet is no input.

    Each shard costs time per parameter whatever its size, and every signer pays it. So shards are
    only as small as leaves that cost a minor part, which lets the most workers share the batch.
    """
    coding = config.coding
    size = coding.shards_per_group or DEFAULT_SHARDS_PER_GROUP
    if coding.shards:
        if coding.shards % size and coding.shards_per_group:
            raise InputError(
                f"coding.shards = {coding.shards} is not a multiple of "
                f"coding.shards_per_group = {size}"
            )
        size = 2 if coding.shards % size else size
        return coding.shards // size, size
    group_count = min(max(batch_size // (size * MIN_SHARD_SAMPLES), 1), MAX_GROUP_COUNT)
    if config.compression.reference == "diana":  # Each group needs workers of its own.
        group_count = 1
    elif group_count > 2 * SITE_COUNT:  # Equal sites then serve equal numbers of shards.
        group_count -= group_count % SITE_COUNT
    if coding.shards_per_group:
        return group_count, size
    # A sample of a PyTorch model may cost as much as a whole shard of the forecaster.
    if batch_size < (size if config.model.factory else 3 * MIN_SHARD_SAMPLES):
        return 1, 2
    factor = round(batch_size / group_count / size / TARGET_SHARD_SAMPLES)
    return group_count, size * min(max(factor, 1), MAX_SHARD_FACTOR)


def resolve_precision(config: JobConfig, default: Precision) -> JobConfig:
    """Return config with model.precision set to default, unless it is set already."""
    return replace(config, model=replace(config.model, precision=config.model.precision or default))


def _check_report_budget(spec: JobSpec, worker_count: int) -> None:
    """Raise InputError if a worker's reports of one attempt alone exceed its budget."""
    coding, shard_count = spec.config.coding, spec.shard_count
    own_count = shard_count * min(spec.contributor_count / worker_count, 1)
    count = own_count
    if not coding.trusted_audits:
        count = max(count, shard_count * min(coding.signer_count / worker_count, 1))
    segment_count = sum(-(-region.size // MAX_SEGMENT_LENGTH) for region in spec.inputs.regions)
    size = count * MIN_SHARD_REPORT_BYTES
    size += own_count * (SUMMARY_BYTES + SUMMARY_BYTES_PER_SEGMENT * segment_count)
    if size > spec.byte_budget:
        raise InputError(
            f"compression.bit_budget = {spec.config.compression.bit_budget} is below the "
            f"{8 * size / spec.budgeted_parameter_count:.2f} bits per parameter that each of "
            f"{worker_count} workers needs to report its share of {shard_count} shards; raise it, "
            "lower coding.shards or add workers"
        )


def create_job_spec(
    job_id: str, config: JobConfig, inputs: JobInputs, worker_count: int
) -> JobSpec:
    """Fix the shards and the code of a job.

    worker_count, the expected fleet, selects the batch if config has none, and must suffice for
    the code. It does not change the shards.
    """
    coding, code = config.coding, choose_job_code(config, worker_count, inputs.padding_ratio)
    least_workers = count_least_workers(coding, code)
    group_size = get_worker_group_size(coding, code)
    if min(worker_count, group_size) < least_workers:
        raise InputError(
            f"coding.max_stragglers = {coding.max_stragglers} and coding.max_liars = "
            f"{coding.max_liars} need at least {least_workers} workers in a group, but there "
            f"are {min(worker_count, group_size)}"
        )
    if code.holder_count + code.terminal_stripe_count > code.repair_prime:
        raise InputError(f"compression.prime = {code.prime} is too small for coding.max_liars")
    training = resolve_training_defaults(config.training, worker_count)
    if any(region.optimizer.rate_schedule for region in inputs.regions):
        training = replace(training, decay_steps=None)  # The model has its own schedule.
    config = replace(config, training=training)
    group_count, shards_per_group = choose_shards(config, training.batch_size or 0)
    config = resolve_precision(config, "float32")
    spec = JobSpec(job_id, config, inputs, code, group_count, shards_per_group, JOB_REVISION)
    if spec.batch_size < spec.shard_count:
        raise InputError(
            f"training.batch_size = {config.training.batch_size} is below the job's "
            f"{spec.shard_count} shards"
        )
    if not spec.has_elastic_groups and worker_count < group_count * least_workers:
        raise InputError(
            f'compression.reference = "diana" needs {least_workers} workers for each of the '
            f"{group_count} groups of coding.shards = {coding.shards}, but there are {worker_count}"
        )
    _check_report_budget(spec, worker_count)
    return spec

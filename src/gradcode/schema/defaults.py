"""The defaults that depend on a job's length and fleet (journal/design/schedule-and-batch.md).

They are stored with the job, so a resume with more steps or other workers keeps them.
"""

from msgspec.structs import replace

from gradcode.schema.config import TrainingConfig

MIN_DEFAULT_BATCH_SIZE = 2048
# With fewer samples, a shard's time is mostly the part that depends only on the parameter count.
DEFAULT_SHARD_SAMPLES = 128
# Runs of up to 200 steps share one schedule, so a trial run is the start of the default job.
MIN_DEFAULT_DECAY_STEPS = 180
# A setting that is this many times smaller than its default gets a warning.
WARNING_FACTOR = 4
MIN_WARNED_STEPS = 200


def get_decay_steps(config: TrainingConfig) -> int:
    return config.decay_steps or max(config.steps - config.warmup_steps, MIN_DEFAULT_DECAY_STEPS)


def resolve_training_defaults(config: TrainingConfig, min_shard_count: int) -> TrainingConfig:
    default_batch_size = max(DEFAULT_SHARD_SAMPLES * min_shard_count, MIN_DEFAULT_BATCH_SIZE)
    batch_size = config.batch_size or default_batch_size
    return replace(config, batch_size=batch_size, decay_steps=get_decay_steps(config))


def list_setting_warnings(config: TrainingConfig, shard_count: int) -> list[str]:
    """Return a sentence for each setting that wastes much of the job's steps or workers."""
    default = resolve_training_defaults(
        replace(config, batch_size=None, decay_steps=None), shard_count
    )
    warnings, decay_steps = [], get_decay_steps(config)
    if (
        WARNING_FACTOR * decay_steps < config.steps - config.warmup_steps
        and config.steps > MIN_WARNED_STEPS
    ):
        warnings.append(
            f"training.decay_steps = {decay_steps} leaves the learning rate at its minimum from "
            f"step {config.warmup_steps + decay_steps} of {config.steps}; a new job's default is "
            f"{default.decay_steps}"
        )
    is_large_fleet = default.batch_size != MIN_DEFAULT_BATCH_SIZE
    sample_count = (config.batch_size or MIN_DEFAULT_BATCH_SIZE) // shard_count
    if is_large_fleet and WARNING_FACTOR * sample_count < DEFAULT_SHARD_SAMPLES:
        warnings.append(
            f"training.batch_size = {config.batch_size} gives each of {shard_count} shards only "
            f"{sample_count} samples, so fewer workers would be about as fast; a new job's default "
            f"is {default.batch_size}"
        )
    return warnings

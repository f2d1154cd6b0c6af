"""The defaults that depend on a job's length and fleet (journal/design/schedule-and-batch.md).

They are stored with the job, so a resume with more steps or other workers keeps them.
"""

from msgspec.structs import replace

from gradcode.schema.config import TrainingConfig

MIN_DEFAULT_BATCH_SIZE = 2048
# With fewer samples, a worker's time is mostly the part that depends only on the parameter count.
DEFAULT_WORKER_SAMPLES, WORKER_COUNT_STEP = 32, 16
# Runs of up to 200 steps share one schedule, so a trial run is the start of the default job.
MIN_DEFAULT_DECAY_STEPS = 180
# A setting that is this many times smaller than its default gets a warning.
WARNING_FACTOR = 4
MIN_WARNED_STEPS = 200


def get_decay_steps(config: TrainingConfig) -> int:
    return config.decay_steps or max(config.steps - config.warmup_steps, MIN_DEFAULT_DECAY_STEPS)


def resolve_training_defaults(config: TrainingConfig, worker_count: int) -> TrainingConfig:
    sample_count = DEFAULT_WORKER_SAMPLES * (worker_count - worker_count % WORKER_COUNT_STEP)
    batch_size = config.batch_size or max(sample_count, MIN_DEFAULT_BATCH_SIZE)
    return replace(config, batch_size=batch_size, decay_steps=get_decay_steps(config))


def list_setting_warnings(config: TrainingConfig, worker_count: int, copy_count: int) -> list[str]:
    """Return a sentence for each setting that wastes much of the job's steps or workers.

    copy_count is the number of shards times the signers of each.
    """
    default = resolve_training_defaults(
        replace(config, batch_size=None, decay_steps=None), worker_count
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
    if worker_count > 2 * max(copy_count, WORKER_COUNT_STEP):
        warnings.append(
            f"the job's shards occupy at most {copy_count} of {worker_count} workers; for a new "
            f"job, raise training.batch_size = {config.batch_size} (default: {default.batch_size}) "
            "or coding.shards"
        )
    return warnings

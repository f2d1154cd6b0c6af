"""Jobs whose shards are fitted to a fleet, so that a small batch has a shard for every team."""

from msgspec.structs import replace

from gradcode.schema.job import choose_job_code, create_job_spec, get_worker_group_size


def create_fitted_spec(job_id, config, inputs, worker_count):
    coding, code = config.coding, choose_job_code(config, worker_count, inputs.padding_ratio)
    if not coding.shards:
        group_count = max(worker_count // get_worker_group_size(coding, code), 1)
        team_count = worker_count / group_count / (code.copy_count + 1)
        size = coding.shards_per_group or 2 * max(1, round(team_count / 2 - 0.01))
        coding = replace(coding, shards=group_count * size, shards_per_group=size)
    return create_job_spec(job_id, replace(config, coding=coding), inputs, worker_count)

"""The behavior that differs between job revisions. No other module compares a job revision.

A job keeps the revision that it was created with, so that it replays and resumes to the same
digests in every later release. To change digests, add a field whose default is the new behavior,
and give the previous revision the old value.
"""

from functools import cache

from msgspec import Struct
from msgspec.structs import replace

from gradcode.errors import InputError

JOB_REVISION = 7


class JobRules(Struct, frozen=True, kw_only=True):
    """The defaults are the rules of JOB_REVISION."""

    # Quantization and the optimizer.
    allows_int16_products: bool = False  # Nothing bounds their rounding.
    selects_branches_in_float64: bool = True  # In the gradient that the error bound refers to.
    fuses_input_layer: bool = True  # Block 0 of a large shard takes inputs @ (input @ up).
    has_elastic_groups: bool = True  # Otherwise each group of shards has workers of its own.
    refines_scales: bool = True
    marks_zero_shards: bool = True  # So that a gradient of exactly zero is not refined.
    raises_embedding_variances: bool = True
    has_rounding_floor: bool = True  # Scales stay above the float32 rounding of the gradient.
    has_axis_factors: bool = True
    clips_global_norm: bool = True  # Otherwise each segment is clipped by itself.
    has_noise_gate: bool = True
    fixed_update_bits: int | None = None  # Overrides compression.update_bits.
    keeps_zero_sign: bool = True
    has_chunk_per_segment: bool = True  # A weights_id covers the digest of each update chunk.

    # Sampling and validation.
    holds_out_newest_horizon: bool = False  # Otherwise the holdout precedes that horizon.
    draws_from_one_group: bool = True  # The batch of a large shard comes from one stored group.

    # Forecasts.
    checks_series: bool = True  # In the gate, and in the output of the export's forecasts.
    regularizes_small_tables: bool = True
    blends_seasonal_naive: bool = False  # In the export, although the gate scores the network.
    masks_earlier_levels: bool = True  # A context starts at its last change of level.
    selects_lasting_levels: bool = True  # That mask keeps the season, and skips temporary levels.
    adds_effects_to_warm_starts: bool = True  # Also to the model of a large table that has none.
    fits_mean_effects: bool = True  # Of a PyTorch model, for the column mean.
    pools_series: bool = True  # The fits alone decide where a series differs from the others.
    has_weekly_context: bool = True  # By default, for any interval below a day.
    zeroes_idle_phases: bool = True  # Such as a weekday that is zero in the whole context.
    filters_outliers: bool = True
    fits_covariate_effects: bool = True
    joins_covariates: bool = True  # Otherwise a gap has the mean, and closures are inferred.
    hides_sparse_covariates: bool = False
    describes_previous_model: bool = True  # Version 0 of a warm start gives its forecasts.

    # PyTorch.
    checks_operator_portability: bool = True
    controls_dataset_code: bool = True  # Its operators are intercepted, and `random` is seeded.
    loads_extra_state: bool = True  # Of model.warm_start.
    uses_dispatch_fallback: bool = True  # A dispatch mode decomposes some operators differently.
    replaces_layer_kernels: bool = True
    optimizes_torchscript: bool = False
    ships_local_files: bool = True  # Otherwise the nodes get only the factory's own file.
    has_model_layout: bool = True  # The flat weights hold the state that a forward pass changes.
    trains_loss_module: bool = True
    calls_train_overrides: bool = True
    tracks_tied_tensors: bool = True
    mixes_series_for_batch_norm: bool = True
    disables_torch_compile: bool = True
    compares_shard_halves: bool = True  # See JobSpec.is_checked_version.
    zeroes_empty_tensors: bool = True  # In the factory.
    splits_streams: bool = False  # Each shard reads IterableDataset.shard, which has other samples.
    runs_lightning_hooks: bool = True  # Such as configure_optimizers, on each node and in predict.
    clips_constant_covariates: bool = True  # A later value of a column that was constant.
    keeps_frozen_modes: bool = True  # Also if the factory's whole model is in evaluation mode.
    scales_after_hooks: bool = True  # A parameter's hook gets the gradient of the shard's loss.
    scales_flat_gradient: bool = True  # Otherwise the backward pass starts from a scaled loss.
    aligns_shards: bool = True  # So the halves of a padded or random shard are compared too.
    checks_library_models: bool = True  # Refuses an option of a library that changes the forecast.

    # Storage.
    has_current_table_reader: bool = True  # An unchanged table gives the job's dataset again.
    stores_metrics: bool = True  # Otherwise an export validates again, under today's gate.
    is_prunable: bool = True  # Otherwise nothing of the job is deleted by default.
    archives_export_inputs: bool = True  # The submission stores JobInputs.export_archive.


_RULES = {JOB_REVISION: JobRules()}
_RULES[6] = replace(  # Release 0.4.1.
    _RULES[7],
    pools_series=False,
    scales_flat_gradient=False,
    aligns_shards=False,
)
_RULES[5] = replace(  # Release 0.4.0.
    _RULES[6],
    splits_streams=True,
    marks_zero_shards=False,
    compares_shard_halves=False,
    zeroes_empty_tensors=False,
    runs_lightning_hooks=False,
    keeps_frozen_modes=False,
    scales_after_hooks=False,
    checks_library_models=False,
    clips_constant_covariates=False,
    selects_lasting_levels=False,
    fits_mean_effects=False,
    has_weekly_context=False,
    adds_effects_to_warm_starts=False,
    has_current_table_reader=False,
)
_RULES[4] = replace(  # Release 0.3.0.
    _RULES[5],
    checks_series=False,
    fuses_input_layer=False,
    disables_torch_compile=False,
    has_elastic_groups=False,
    joins_covariates=False,
    hides_sparse_covariates=True,
    masks_earlier_levels=False,
    zeroes_idle_phases=False,
)
_RULES[3] = _RULES[2] = replace(  # Release 0.2.0. No release created revision 2.
    _RULES[4],
    allows_int16_products=True,
    has_rounding_floor=False,
    has_axis_factors=False,
    clips_global_norm=False,
    has_noise_gate=False,
    fixed_update_bits=4,
    keeps_zero_sign=False,
    has_chunk_per_segment=False,
    draws_from_one_group=False,
    blends_seasonal_naive=True,
    filters_outliers=False,
    fits_covariate_effects=False,
    hides_sparse_covariates=False,
    describes_previous_model=False,
    uses_dispatch_fallback=False,
    replaces_layer_kernels=False,
    optimizes_torchscript=True,
    ships_local_files=False,
    has_model_layout=False,
    trains_loss_module=False,
    calls_train_overrides=False,
    tracks_tied_tensors=False,
    mixes_series_for_batch_norm=False,
    stores_metrics=False,
    archives_export_inputs=False,
)
_RULES[1] = replace(  # Release 0.1.0.
    _RULES[3],
    selects_branches_in_float64=False,
    refines_scales=False,
    raises_embedding_variances=False,
    holds_out_newest_horizon=True,
    regularizes_small_tables=False,
    blends_seasonal_naive=False,
    checks_operator_portability=False,
    controls_dataset_code=False,
    loads_extra_state=False,
    is_prunable=False,
)


@cache
def get_float32_rules(revision: int) -> JobRules:
    """Return the rules of revision, with today's products, ties and floors of the scales."""
    return replace(
        get_job_rules(revision),
        allows_int16_products=False,
        selects_branches_in_float64=True,
        has_rounding_floor=True,
    )


def get_job_rules(revision: int) -> JobRules:
    if revision not in _RULES:
        raise InputError(
            f"job revision {revision} is not one of {sorted(_RULES)}; upgrade gradcode"
        )
    return _RULES[revision]

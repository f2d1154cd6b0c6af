"""The quality gate: whether a model may ship, as a pure function of its validation metrics."""

from collections.abc import Mapping
from math import isfinite
from typing import Literal

from msgspec import Struct

from gradcode.schema.config import TrainingConfig

# The version from which the quality gate applies when training.quality_gate is unset.
QUALITY_GATE_VERSION = 200
# The prefix of each baseline's metrics, and its name in a reason.
BASELINES = {
    "seasonal_naive": "seasonal naive",
    "covariate_baseline": "the covariate baseline",
    "previous_model": "the previous model",
    "initial_weights": "the warm start under this job's code",
}
TRIMMED_PREFIX = "trimmed_"  # Of the WAPEs without outliers, if the windows have any.
# Of forecast_level_ratio. The validation says nothing about a forecast this far above its level.
MAX_LEVEL_RATIO = 4
# failed_series may reach the larger of this count and this fraction of checked_series.
MAX_FAILED_SERIES_COUNT, MAX_FAILED_SERIES_FRACTION = 2, 0.1
# The prefix of each volume tier's metrics, and its name in a reason.
TIER_PREFIXES = {"high_volume_": "high", "middle_volume_": "middle", "low_volume_": "low"}
TOTAL_EXCESS_PREFIX = "total_excess_"  # Followed by "all", or such as "after_holiday".
# In units of training.quality_margin. A part of the validation is noisier than the whole.
TIER_MARGIN_FACTOR, TOTAL_MARGIN_FACTOR = 5, 2
ROUNDING_TOLERANCE = 1e-5  # Of a WAPE. On a table without noise, seasonal naive is exact.


class QualityVerdict(Struct, frozen=True):
    # "unchecked" is never in the log. A ledger has it for a job that passed an earlier gate.
    result: Literal["passed", "failed", "off", "unchecked"]
    reason: str  # A clause with the figures, without a final period.
    is_deficient: bool = False  # The model fails the comparison, even if the gate is off.


def _is_gate_on(config: TrainingConfig, version: int) -> bool:
    """An early stop, or an early best version, does not make a job a trial run."""
    if config.quality_gate is not None:
        return config.quality_gate
    return max(version, config.steps if config.validation_interval else 0) >= QUALITY_GATE_VERSION


def _compare_baselines(
    metrics: Mapping[str, float], margin: float, prefix: str
) -> tuple[str, bool]:
    """Return the WAPEs after prefix as a clause, and whether the model's exceeds a margin."""
    wape = metrics[f"{prefix}validation_wape"]
    tolerance = metrics.get(f"{prefix}tolerance", ROUNDING_TOLERANCE)
    clauses, is_deficient = [f"validation WAPE is {wape:.4g}"], not isfinite(wape)
    for name in (name for name in BASELINES if f"{prefix}{name}_wape" in metrics):
        value = unit = metrics[f"{prefix}{name}_wape"]
        clauses.append(f"{BASELINES[name]} has {value:.4g}")
        # On a table without noise this baseline is exact, and any error would exceed its margin.
        if name == "covariate_baseline":
            unit = max(value, metrics[f"{prefix}seasonal_naive_wape"])
        if wape > value + max(margin * unit, tolerance):
            clauses[-1] += f", which it exceeds by more than {100 * margin:g}%"
            is_deficient = True
    return "; ".join(clauses), is_deficient


def _list_deficient_parts(metrics: Mapping[str, float], margin: float) -> list[str]:
    """Return a clause for each volume tier and each group of totals that exceeds its margin."""
    clauses = []
    for prefix, tier in TIER_PREFIXES.items():
        if f"{prefix}validation_wape" in metrics:
            clause, is_deficient = _compare_baselines(metrics, TIER_MARGIN_FACTOR * margin, prefix)
            clauses += [f"for the series of {tier} volume, {clause}"] * is_deficient
    for key, excess in metrics.items():
        if key.startswith(TOTAL_EXCESS_PREFIX) and excess > TOTAL_MARGIN_FACTOR * margin:
            group = key.removeprefix(TOTAL_EXCESS_PREFIX).replace("_", " ", 1)
            steps = "time steps" if group == "all" else f"time steps {group}"
            clauses.append(
                f"on past {steps}, the error of the total forecast exceeds the baseline's by "
                f"{excess:.0%} of the volume"
            )
    return clauses


def judge_quality(
    config: TrainingConfig, version: int, metrics: Mapping[str, float]
) -> QualityVerdict:
    """Fail a model whose WAPE exceeds that of a baseline by more than config.quality_margin, and
    a model or a forecast that the validation cannot judge."""
    if metrics.get("validation_windows") == 0:
        return judge_missing_validation(config, version, "the holdout has no target")
    wape, margin = metrics.get("validation_wape"), config.quality_margin
    baselines = [name for name in BASELINES if f"{name}_wape" in metrics]
    if wape is None or not baselines:
        return QualityVerdict("off", "the job has no validation WAPE to compare with a baseline")
    reason, is_deficient = _compare_baselines(metrics, margin, "")
    if f"{TRIMMED_PREFIX}validation_wape" in metrics:
        trimmed_reason, is_trimmed_deficient = _compare_baselines(metrics, margin, TRIMMED_PREFIX)
        reason += f"; without outliers, {trimmed_reason}"
        is_deficient |= is_trimmed_deficient
    for clause in _list_deficient_parts(metrics, margin):
        reason += f"; {clause}"
        is_deficient = True
    if not (ratio := metrics.get("forecast_level_ratio", 1)) <= MAX_LEVEL_RATIO:
        reason += f"; the forecast from the newest rows is {ratio:.3g} times the earlier peaks"
        is_deficient = True
    if flagged_count := metrics.get("flagged_series"):
        checked_count, failed_count = metrics["checked_series"], metrics["failed_series"]
        reason += (
            f"; {flagged_count:,.0f} of {checked_count:,.0f} series are flagged for a forecast far "
            "from their recent targets"
        )
        if failed_count > max(MAX_FAILED_SERIES_COUNT, MAX_FAILED_SERIES_FRACTION * checked_count):
            reason += (
                f", and {failed_count:,.0f}, more than {MAX_FAILED_SERIES_FRACTION:.0%}, do not "
                "beat the baseline on their holdout"
            )
            is_deficient = True
    if config.quality_gate is False:
        return QualityVerdict("off", f"training.quality_gate is false; {reason}", is_deficient)
    if not _is_gate_on(config, version):
        reason = f"the gate applies from version {QUALITY_GATE_VERSION}; {reason}"
        return QualityVerdict("off", reason, is_deficient)
    return QualityVerdict("failed" if is_deficient else "passed", reason, is_deficient)


def judge_missing_validation(config: TrainingConfig, version: int, cause: str) -> QualityVerdict:
    """A model that cannot be validated does not pass a gate that applies to it."""
    is_on = _is_gate_on(config, version)
    return QualityVerdict("failed" if is_on else "off", f"the validation failed: {cause}")

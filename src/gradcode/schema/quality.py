"""The quality gate: whether a model may ship, as a pure function of its validation metrics."""

from collections.abc import Mapping
from typing import Literal

from msgspec import Struct

from gradcode.schema.config import TrainingConfig

# The version from which the quality gate applies when training.quality_gate is unset.
QUALITY_GATE_VERSION = 200
# The metric of each baseline, and its name in a reason.
BASELINES = {"seasonal_naive_wape": "seasonal naive", "previous_model_wape": "the previous model"}


class QualityVerdict(Struct, frozen=True):
    result: Literal["passed", "failed", "off"]
    reason: str  # A clause with the figures, without a final period.
    is_deficient: bool = False  # The model fails the comparison, even if the gate is off.


def judge_quality(
    config: TrainingConfig, version: int, metrics: Mapping[str, float]
) -> QualityVerdict:
    """Fail a model whose WAPE exceeds that of a baseline by more than config.quality_margin."""
    baselines = {name: metrics[key] for key, name in BASELINES.items() if key in metrics}
    if "validation_wape" not in metrics or not baselines:
        return QualityVerdict("off", "the job has no validation WAPE to compare with a baseline")
    wape, margin = metrics["validation_wape"], config.quality_margin
    # A WAPE of NaN fails, and a baseline of NaN is ignored.
    missed = {
        name: value
        for name, value in baselines.items()
        if wape != wape or wape > value * (1 + margin)
    }
    figures = " and ".join(
        f"{value:.4g} of {name}" for name, value in (missed or baselines).items()
    )
    relation = f"is more than {100 * margin:g}% above the" if missed else "against"
    reason = f"validation WAPE {wape:.4g} {relation} {figures}"
    if config.quality_gate is False:
        return QualityVerdict("off", f"training.quality_gate is false; {reason}", bool(missed))
    if config.quality_gate is None and version < QUALITY_GATE_VERSION:
        reason = f"the gate applies from version {QUALITY_GATE_VERSION}; {reason}"
        return QualityVerdict("off", reason, bool(missed))
    return QualityVerdict("failed" if missed else "passed", reason, bool(missed))

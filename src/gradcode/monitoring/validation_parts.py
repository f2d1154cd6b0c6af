"""Separates the validation metrics of volume tiers and totals from those of the whole table."""

from collections.abc import Mapping

from gradcode.schema.quality import BASELINES, TIER_PREFIXES, TOTAL_EXCESS_PREFIX

PART_PREFIXES = (*TIER_PREFIXES, TOTAL_EXCESS_PREFIX, "total_wape", "baseline_total_wape")


def select_overall_metrics(metrics: Mapping[str, float]) -> dict[str, float]:
    return {name: value for name, value in metrics.items() if not name.startswith(PART_PREFIXES)}


def list_part_errors(metrics: Mapping[str, float]) -> list[tuple[str, float, dict[str, float]]]:
    """Return each part's label, the model's WAPE, and that of each baseline by its description."""
    rows = [
        (
            f"Series of {tier} volume",
            metrics[f"{prefix}validation_wape"],
            {
                description: metrics[key]
                for name, description in BASELINES.items()
                if (key := f"{prefix}{name}_wape") in metrics
            },
        )
        for prefix, tier in TIER_PREFIXES.items()
        if f"{prefix}validation_wape" in metrics
    ]
    if {"total_wape", "baseline_total_wape"} <= metrics.keys():
        baselines = {"the median of three seasons": metrics["baseline_total_wape"]}
        rows.append(("The total of the busiest series", metrics["total_wape"], baselines))
    return rows

"""Draws docs/scaling.svg from docs/scaling.csv. Needs matplotlib."""

import csv
from itertools import groupby
from pathlib import Path

import matplotlib.pyplot as plt

DOCS_DIRECTORY = Path(__file__).parents[1] / "docs"
PANELS = {
    "steps_per_hour": "Steps per hour at 1,024 samples a worker",
    "ingress_bytes": "Coordinator ingress, bytes per parameter per step",
}


def main() -> None:
    with (DOCS_DIRECTORY / "scaling.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    plt.rcParams["svg.fonttype"] = "none"
    figure, panels = plt.subplots(1, 2, figsize=(10, 3.6), layout="constrained")
    for axes, (column, title) in zip(panels, PANELS.items(), strict=True):
        for system, series in groupby((row for row in rows if row[column]), lambda r: r["system"]):
            points = [(int(row["workers"]), float(row[column])) for row in series]
            axes.plot(*zip(*points, strict=True), marker="o", label=system)
        axes.set(title=title, xlabel="Machines", yscale="log")
        axes.set_xticks(sorted({int(row["workers"]) for row in rows}))
        axes.legend()
    figure.savefig(DOCS_DIRECTORY / "scaling.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()

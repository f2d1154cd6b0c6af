"""The options of a night. docs/night.md describes them."""

from datetime import date
from pathlib import Path
from typing import Literal

from msgspec import Struct, field


class NightOptions(Struct, frozen=True, kw_only=True):
    job_file: Path | None
    state_directory: Path
    cluster: Path | None = None  # None: the night starts a cluster on this machine.
    dataset: str | None = None
    tables: tuple[str, ...] = ()  # Appended before those in incoming/, and left where they are.
    night: date = field(default_factory=date.today)
    deadline: str | None = None
    worker_count: int | None = None
    overrides: tuple[str, ...] = ()  # Each is KEY=VALUE.
    retrains: bool = False
    output_format: Literal["csv", "parquet"] = "csv"
    group_columns: tuple[str, ...] = ()
    attempt_count: int = 10
    retry_seconds: int = 60
    kept_night_count: int = 14
    tokens: tuple[tuple[str, str], ...] = ()  # A name, and the options of `gradcode token`.
    temporary_directory: str = ""  # Has the tables that run_night was given in memory.

    @property
    def job_arguments(self) -> list[object]:
        """The arguments that give `prepare` and `predict` the job's settings."""
        file_arguments = ["--job", self.job_file] if self.job_file else []
        return [*file_arguments, *(f"--set={override}" for override in self.overrides)]

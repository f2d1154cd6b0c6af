"""The options of a night. docs/night.md describes them."""

import shlex
from collections.abc import Mapping
from datetime import date
from pathlib import Path
from typing import Annotated, Any, Literal, get_args

import msgspec
from msgspec import Meta, Struct, field

from gradcode.errors import InputError
from gradcode.schema.config import PositiveCount

OutputFormat = Literal["csv", "parquet"]
OUTPUT_FORMATS = get_args(OutputFormat)


class NightOptions(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    job_file: Path | None
    state_directory: Path
    cluster: Path | None = None  # None: the night starts a cluster on this machine.
    dataset: str | None = None
    tables: tuple[str, ...] = ()  # Appended before those in incoming/, and left where they are.
    night: date = field(default_factory=date.today)
    deadline: str | None = None
    worker_count: PositiveCount | None = None
    overrides: tuple[str, ...] = ()  # Each is KEY=VALUE.
    retrains: bool = False
    output_format: OutputFormat = "csv"
    group_columns: tuple[str, ...] = ()
    attempt_count: PositiveCount = 10
    retry_seconds: Annotated[float, Meta(ge=0)] = 60
    kept_night_count: PositiveCount = 14
    tokens: tuple[tuple[str, str], ...] = ()  # A name, and the options of `gradcode token`.
    temporary_directory: str = ""  # Has the tables that run_night was given in memory.

    def __post_init__(self) -> None:
        for name, text in self.tokens:
            if not name or "/" in name:
                raise InputError(f"--token {name!r}: NAME must be a file name without '/'")
            try:
                shlex.split(text)
            except ValueError as error:
                raise InputError(f"--token {name}: cannot split OPTIONS: {error}") from None

    @property
    def job_arguments(self) -> list[object]:
        """The arguments that give `prepare` and `predict` the job's settings."""
        file_arguments = ["--job", self.job_file] if self.job_file else []
        return [*file_arguments, *(f"--set={override}" for override in self.overrides)]


def convert_night_options(values: Mapping[str, Any]) -> NightOptions:
    """Raise InputError for an unknown field, or for a value of another type or range."""
    try:
        return msgspec.convert(values, NightOptions)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid option of the night: {error}") from None

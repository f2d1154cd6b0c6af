"""Exceptions that the command line maps to exit statuses."""

from enum import IntEnum

from gradcode.redaction import redact_text

# A command also writes its error to the file that this variable names. `night` sets it.
ERROR_FILE_VARIABLE = "GRADCODE_ERROR_FILE"


class ExitStatus(IntEnum):
    DONE = 0
    FAILED = 1
    BAD_INPUT = 2
    MISSED = 3
    BAD_TABLE = 4  # Only of `prepare --report-table-errors`, which `night` runs.
    INTERRUPTED = 130


class GradcodeError(Exception):
    """An operation failed (exit status 1). The message never contains the secrets of a URL."""

    def __init__(self, message: str = "") -> None:
        super().__init__(redact_text(message))


class InputError(GradcodeError):
    """An option, configuration or file is invalid (exit status 2)."""


class UnsupportedTableError(InputError):
    """A well-formed table cannot be read correctly. An earlier release may have read it."""


class MalformedTableError(InputError):
    """The bytes of a table are empty, truncated or corrupt, so no setting can read its rows."""


class TableError(InputError):
    """`prepare` has refused its table. The cause is not the dataset, a store or a setting."""


class DatasetError(InputError):
    """The stored rows of a dataset prevent an append, whatever its table."""


class SettingsError(InputError):
    """A key of the job, or its absence, makes `prepare` refuse a valid table."""


class StoreUnavailable(GradcodeError, OSError):
    """An input of a job cannot be read now. No node is at fault, and a retry may succeed."""


class PackageIndexUnavailable(GradcodeError):
    """A download of model.requirements has failed, and a retry may succeed."""


class DeviceError(GradcodeError):
    """A GPU or its driver has failed. This says nothing about a shard, so it is never signed."""


class DeviceMemoryError(DeviceError):
    """A GPU has too little free memory. It still works."""


def get_exit_status(error: Exception) -> ExitStatus:
    return ExitStatus.BAD_INPUT if isinstance(error, InputError) else ExitStatus.FAILED


def find_store_error(error: BaseException | None) -> StoreUnavailable | None:
    """Return the StoreUnavailable that caused error, which a user's code may have wrapped."""
    while error is not None and not isinstance(error, StoreUnavailable):
        error = error.__cause__ or error.__context__
    return error

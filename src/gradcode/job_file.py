"""Loading of job files and of KEY=VALUE overrides."""

import difflib
import re
import tomllib
from collections.abc import Container, Iterable, Iterator, Mapping
from datetime import date, time
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import FieldInfo

from gradcode.common.deadline import parse_time
from gradcode.common.toml_literals import decode_literals, encode_literals
from gradcode.errors import InputError
from gradcode.redaction import redact_text
from gradcode.schema.config import CodingConfig, JobConfig, Routing, Section

PATH_KEYS = ("data.path", "model.warm_start", "model.factory")
COVARIATE_PATHS_KEY = "data.covariate_paths"
ARGUMENTS_KEY = "model.arguments"  # A table whose keys are the user's own.
# The upgrade step of each key that only stored jobs may have.
REMOVED_KEYS = {
    "coding.placement": "delete it; shards are always placed on teams of workers",
    "coding.schedule": "delete it; raise coding.spare_senders to hide more late senders",
    "coding.shared_optimizer": "delete it; the coordinators share the slices where that is faster",
}
ROUTING_KEY = "coding.routing"


class JobSettings(msgspec.Struct, frozen=True):
    config: JobConfig
    explicit_keys: frozenset[str]  # The dotted keys that the user set; the others are defaults.


def load_job_config(path: str | Path | None, overrides: Iterable[str] = ()) -> JobConfig:
    """Return the configuration of the TOML file at path (None: the defaults) with overrides.

    Each override is "KEY=VALUE". A relative path is resolved against the directory of the job
    file if the file contains it, and against the working directory if an override does.
    """
    check_early_stopping(config := load_job_settings(path, overrides).config)
    return config


def load_job_settings(path: str | Path | None, overrides: Iterable[str] = ()) -> JobSettings:
    """Like load_job_config, but also return which keys the file and the overrides set.

    The caller applies check_early_stopping, since a resume may omit the key that it requires.
    """
    document: dict[str, Any] = {}
    if path is not None:
        for key, value in _flatten_table(_read_toml(Path(path))):
            _set_value(document, key, value, Path(path).parent, f"{path}: ")
    for override in overrides:
        key, separator, text = override.partition("=")
        if not separator:
            raise InputError(f"--set {override} is not of the form KEY=VALUE")
        key = key.strip()
        _set_value(document, key, _parse_value(key, text.strip()), Path(), "")
    config = msgspec.convert(document, JobConfig)
    if names := set(config.data.future_columns).intersection(config.data.past_columns or ()):
        raise InputError(f"{min(names)!r} is in both data.future_columns and data.past_columns")
    check_signer_count(config.coding, document.get("coding", {}))
    if config.training.deadline is not None:
        parse_time(config.training.deadline, "training.deadline")
    return JobSettings(config, frozenset(key for key, _ in _flatten_table(document)))


def replace_values(config: JobConfig, values: Mapping[str, Any]) -> JobConfig:
    """Return config with new values for some dotted keys."""
    document = msgspec.to_builtins(config)
    for key, value in values.items():
        if key == ARGUMENTS_KEY and value == flatten_config(config)[key]:
            continue  # Keeps which of the strings are dates.
        section, _, name = key.rpartition(".")
        (document[section] if section else document)[name] = value
    return msgspec.convert(document, JobConfig)


def flatten_config(config: JobConfig) -> dict[str, Any]:
    """Return the value of every dotted key of config. A date in the arguments is a string."""
    values = dict(_flatten_table(msgspec.to_builtins(config)))
    values[ARGUMENTS_KEY] = decode_literals(values[ARGUMENTS_KEY], str)
    return {key: values.get(key) for key in KEY_TYPES}  # None stands for UNSET.


def check_early_stopping(config: JobConfig) -> None:
    if config.training.early_stopping_rounds and not config.training.validation_interval:
        raise InputError("training.early_stopping_rounds requires training.validation_interval")


def check_signer_count(coding: CodingConfig, given_keys: Container[str]) -> None:
    expected_count = max(coding.max_liars, coding.max_colluders) + 1
    if "max_colluders" in given_keys and coding.signer_count != expected_count:
        raise InputError(
            f"coding.max_colluders = {coding.max_colluders} needs {expected_count} signers of a "
            f"shard, but coding.audits = {coding.audits} gives {coding.signer_count}; set only one"
        )


def _list_fields(section: type[Section], prefix: str = "") -> Iterator[tuple[str, FieldInfo]]:
    for field in msgspec.structs.fields(section):
        if isinstance(field.default, Section):
            yield from _list_fields(field.type, f"{prefix}{field.name}.")
        else:
            yield prefix + field.name, field


KEY_TYPES = {key: field.type for key, field in _list_fields(JobConfig) if key not in REMOVED_KEYS}
KEY_TYPES[ROUTING_KEY] = Routing | None


def _read_toml(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise InputError(f"cannot read the job file {path}: {error.strerror}") from error
    except ValueError as error:
        raise InputError(f"{path} is not valid TOML: {error}") from error


def _flatten_table(table: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for name, value in table.items():
        key = prefix + name
        if isinstance(value, dict) and key not in KEY_TYPES:
            yield from _flatten_table(value, f"{key}.")
        else:
            yield key, value


def _parse_value(key: str, text: str) -> Any:
    """Return text as a TOML value, or as a bare string if it is none or key takes strings."""
    try:
        value = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        return text
    takes_string = KEY_TYPES.get(key) in (str, str | None, str | msgspec.UnsetType)
    return text if takes_string and not isinstance(value, str) else value


def _set_value(
    document: dict[str, Any], key: str, value: Any, base_directory: Path, origin: str
) -> None:
    if not key.startswith(f"{ARGUMENTS_KEY}."):
        value = _validate_value(key, value, origin)
    if key.startswith(ARGUMENTS_KEY):
        value = encode_literals(value)
    if key in PATH_KEYS:
        value = _resolve_path(key, value, base_directory)
    if key == COVARIATE_PATHS_KEY:
        value = [_resolve_path(f"an entry of {key}", path, base_directory) for path in value]
    *sections, name = key.split(".", 2)
    for section in sections:
        document = document.setdefault(section, {})
    document[name] = value


def _validate_value(key: str, value: Any, origin: str) -> Any:
    if key in REMOVED_KEYS:
        raise InputError(f"{origin}{key} has been removed: {REMOVED_KEYS[key]}")
    if (key, value) == (ROUTING_KEY, "fleet"):
        raise InputError(f'{origin}{key} = "fleet" has been removed: delete it, or set "merged"')
    if key not in KEY_TYPES:
        raise InputError(f"{origin}unknown key {key}{_suggest_key(key)}")
    if isinstance(value, date | time):
        value = value.isoformat()
    if isinstance(value, float) and value.is_integer() and key != "seed":
        value = int(value)  # Accepts model.parameters = 2e6.
    try:
        return msgspec.convert(value, KEY_TYPES[key])
    except msgspec.ValidationError as error:
        choices = getattr(msgspec.inspect.type_info(KEY_TYPES[key]), "values", None)
        reason = f"expected one of {', '.join(choices)}" if choices else str(error)
        reason = re.sub(r"`| \| null", "", reason[0].lower() + reason[1:])
        raise InputError(f"{origin}{key} = {_shorten_value(value)} is invalid: {reason}") from error


def _shorten_value(value: Any) -> str:
    text = repr(value)
    return text if len(text) <= 200 else f"{redact_text(text)[:200]}..."


def _suggest_key(key: str) -> str:
    same_name = [known for known in KEY_TYPES if known.split(".")[-1] == key.split(".")[-1]]
    matches = same_name or difflib.get_close_matches(key, KEY_TYPES, n=1)
    return f"; did you mean {matches[0]}?" if matches else ""


def _resolve_path(key: str, value: str, base_directory: Path) -> str:
    if not value:
        raise InputError(f"{key} is empty")
    if "://" in value:
        return value
    # The ":FUNCTION" suffix of model.factory stays part of the last path component.
    return str((base_directory / Path(value).expanduser()).absolute())

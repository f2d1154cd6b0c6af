"""Removes secrets: the user information and the query string of a URL, and credential headers."""

import logging
import re
from functools import cache
from typing import Any, TypeVar

import msgspec

Value = TypeVar("Value", bound=msgspec.Struct)
MASK = "***"
# An unescaped password can contain "/", "@" and spaces. "HOST:PORT" is not "USER:PASSWORD".
_USER_AND_PASSWORD = r"""[^\s/:@\[]*:(?!\d+(?:[/\s:,'"?)]|$))(?=\S)[^\n]*?@(?:\S*@)?"""
_USER_INFORMATION = re.compile(rf"(?<=://)(?:{_USER_AND_PASSWORD}|[^\s/]*@)")
# A library's message can name a path without its scheme.
_QUERY = re.compile(r"""(://[^\s?]*\?|(?<=\S)\?(?=[\w.-]+=))\S*[^\s'",.:;)]""")
# As a line of a request, or as an item in the repr of headers or of a login.
_HEADER = re.compile(
    r"""(?i)((?:authorization|security-token)(?:["']?[:=,] ?b?["']|: ?)|, password=["'])"""
    r"""[^"'\r\n\\]+"""
)


@cache
def redact_log_records() -> None:
    """Redact the records of every logger of this process, whatever handlers they reach."""
    create_record = logging.getLogRecordFactory()

    def create_redacted_record(*arguments: Any, **options: Any) -> logging.LogRecord:
        record = create_record(*arguments, **options)
        try:
            message = record.getMessage()
        except Exception:  # The handler reports a malformed call.
            return record
        if (redacted := redact_text(message)) != message:
            record.msg, record.args = redacted, ()
        if record.exc_info:
            text = logging.Formatter().formatException(record.exc_info)
            if (redacted := redact_text(text)) != escape_surrogates(text):
                record.msg, record.args = f"{record.getMessage()}\n{redacted}", ()
                record.exc_info = None
        return record

    logging.setLogRecordFactory(create_redacted_record)


def escape_surrogates(text: str) -> str:
    """Return text that UTF-8 can encode. A file name that is not UTF-8 has surrogates."""
    return text.encode(errors="backslashreplace").decode()


def redact_text(text: str) -> str:
    """Return text with MASK in place of the secrets of each URL and each HTTP header in it.

    Every error passes this before it is sent or stored, so it also applies escape_surrogates.
    """
    text = _HEADER.sub(rf"\1{MASK}", text)
    if "@" in text:
        text = _USER_INFORMATION.sub(f"{MASK}@", text)
    return escape_surrogates(_QUERY.sub(rf"\1{MASK}", text) if "?" in text else text)


def redact_values(value: object) -> object:
    """Apply redact_text to every string, keys included, in nested dictionaries and sequences."""
    if isinstance(value, dict):
        result: dict[object, object] = {}
        for key, item in value.items():
            redacted_key = redact_text(key) if isinstance(key, str) else key
            # Keys that differ only in their secrets are numbered, so that no item is lost.
            unique_key, number = redacted_key, 1
            while unique_key in result:
                number += 1
                unique_key = f"{redacted_key} ({number})"
            result[unique_key] = redact_values(item)
        return result
    if isinstance(value, list | tuple):
        return [redact_values(item) for item in value]
    return redact_text(value) if isinstance(value, str) else value


def redact_struct(value: Value) -> Value:
    """Return a copy of value with redact_text applied to every string."""
    return msgspec.convert(redact_values(msgspec.to_builtins(value)), type(value))

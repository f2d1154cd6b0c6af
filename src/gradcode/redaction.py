"""Removes the secrets of URLs, which are the user information and the query string."""

import re
from typing import TypeVar

import msgspec

Value = TypeVar("Value", bound=msgspec.Struct)
MASK = "***"
# An unescaped password can contain "/", "@" and spaces. "HOST:PORT" is not "USER:PASSWORD".
_USER_AND_PASSWORD = r"""[^\s/:@\[]*:(?!\d+(?:[/\s:,'"?)]|$))(?=\S)[^\n]*?@(?:\S*@)?"""
_USER_INFORMATION = re.compile(rf"(?<=://)(?:{_USER_AND_PASSWORD}|[^\s/]*@)")
# A library's message can name a path without its scheme.
_QUERY = re.compile(r"""(://[^\s?]*\?|(?<=\S)\?(?=[\w.-]+=))\S*[^\s'",.:;)]""")


def redact_text(text: str) -> str:
    """Return text with MASK in place of the secrets of each URL in it."""
    if "@" in text:
        text = _USER_INFORMATION.sub(f"{MASK}@", text)
    return _QUERY.sub(rf"\1{MASK}", text) if "?" in text else text


def redact_values(value: object) -> object:
    """Apply redact_text to every string in nested dictionaries, lists and tuples."""
    if isinstance(value, dict):
        return {key: redact_values(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [redact_values(item) for item in value]
    return redact_text(value) if isinstance(value, str) else value


def redact_struct(value: Value) -> Value:
    """Return a copy of value with redact_text applied to every string."""
    return msgspec.convert(redact_values(msgspec.to_builtins(value)), type(value))

"""Structured logs: one JSON object per line on standard error."""

import logging
from datetime import UTC, datetime

import msgspec

from gradcode.redaction import redact_text, redact_values

_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Formats a record as a JSON object in which each `extra` field is a key."""

    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        timestamp = datetime.fromtimestamp(record.created, UTC)
        fields: dict[str, object] = {
            "time": timestamp.isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        for key, value in vars(record).items():
            if key not in _STANDARD_ATTRIBUTES:
                fields[f"extra_{key}" if key in fields else key] = value
        return msgspec.json.encode(
            redact_values(fields), enc_hook=lambda value: redact_text(str(value))
        ).decode()


def _is_relevant(record: logging.LogRecord) -> bool:
    """Reject uvloop's report of its own write to a TLS connection that the peer has reset."""
    error = record.exc_info[1] if record.exc_info else None
    return not (
        record.getMessage().startswith("Fatal error on SSL protocol")
        and isinstance(error, RuntimeError)
        and str(error).endswith("the handler is closed")
    )


def configure_logging(node_name: str, level: int = logging.INFO) -> None:
    """Send gradcode's records from level up, and other libraries' warnings, to standard error."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_name))
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("gradcode").setLevel(level)
    logging.getLogger("asyncio").addFilter(_is_relevant)
    logging.captureWarnings(True)

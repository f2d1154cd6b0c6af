import json
import subprocess
import sys

PROGRAM = """
import logging, pathlib, warnings
from gradcode.monitoring.logs import configure_logging

configure_logging("worker-3")
logger = logging.getLogger("gradcode.example")
logger.debug("hidden")
logging.getLogger("library").info("hidden")
logger.info("saved\\n%d", 7, extra={"version": 7, "path": pathlib.Path("a"), "node": "relay-1"})
try:
    raise ValueError("file \\udcff")
except ValueError:
    logger.exception("failed")
warnings.warn("deprecated")
"""


def test_each_record_is_one_json_line():
    result = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, check=True)
    saved, failed, warning = map(json.loads, result.stderr.splitlines())
    assert saved.pop("time").endswith("+00:00")
    assert saved == {
        "level": "info",
        "node": "worker-3",
        "logger": "gradcode.example",
        "message": "saved\n7",
        "version": 7,
        "path": "a",
        "extra_node": "relay-1",
    }
    assert "ValueError: file" in failed["exception"]
    assert "deprecated" in warning["message"]


def test_only_a_write_to_a_reset_connection_is_dropped_from_the_event_loop_errors():
    program = """
import asyncio
from gradcode.monitoring.logs import configure_logging

configure_logging("coordinator-0")
loop = asyncio.new_event_loop()
for message in "Fatal error on SSL protocol", "Exception in callback":
    for text in "the handler is closed", "other":
        loop.call_exception_handler({"message": message, "exception": RuntimeError(text)})
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, check=True)
    errors = [json.loads(line)["exception"].split()[-1] for line in result.stderr.splitlines()]
    assert errors == ["other", "closed", "other"]

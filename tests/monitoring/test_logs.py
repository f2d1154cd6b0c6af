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

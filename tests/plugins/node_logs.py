"""Adds the end of each node's log to the report of a failed test."""

from pathlib import Path

import pytest

MAX_LOG_COUNT = 12
MAX_LINE_COUNT = 30


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    report = yield
    if report.failed and (factory := getattr(item, "funcargs", {}).get("tmp_path_factory")):
        for path in list_logs(factory.getbasetemp(), call.start)[:MAX_LOG_COUNT]:
            lines = path.read_text(errors="replace").splitlines()[-MAX_LINE_COUNT:]
            report.sections.append((f"Captured log {path}", "\n".join(lines)))
    return report


def list_logs(directory: Path, modified_after):
    """Include the logs of clusters that a fixture started. Coordinators sort before workers."""
    paths = [path for path in directory.rglob("*.log") if path.is_file()]
    paths = [path for path in paths if path.stat().st_mtime >= modified_after]
    return sorted(paths, key=lambda path: path.name)

"""Distributes tests over cores: by kind, and longest first (journal/design/ci-schedule.md)."""

import json
import os
from collections import Counter
from fnmatch import fnmatch
from pathlib import Path

import pytest
from xdist.scheduler import LoadScopeScheduling

DURATIONS_PATH = Path(__file__).with_name("durations.json")
MIN_RECORDED_SECONDS = 3
# One worker runs all tests of a work unit, which therefore share their module's fixtures.
MAX_UNIT_SECONDS = 80
# The long tests of these modules start no cluster, and depend on no real timeout.
COMPUTE_PATTERNS = [
    "tests/benchmarks/test_parity.py",
    "tests/data/test_append*.py",
    "tests/data/test_calendars.py",
    "tests/data/test_closures.py",
    "tests/data/test_covariate_effects.py",
    "tests/data/test_covariate_gaps.py",
    "tests/data/test_forecaster.py",
    "tests/gpu/*.py",
    "tests/*/test_known_mean.py",
    "tests/numerics/test_*bound*.py",
    "tests/numerics/test_optimizer_settings.py",
    "tests/protocol/*.py",
    "tests/pytorch/test_named_covariates.py",
    "tests/pytorch/test_numerics.py",
    "tests/pytorch/test_operators.py",
    "tests/pytorch/test_pretrained_export.py",
]


def get_module_path(test_id):
    return test_id.partition("::")[0]


class WorkUnits:
    """Splits each module into units of at most MAX_UNIT_SECONDS, or of one longer test."""

    def __init__(self, durations):
        self._units, self._seconds, indices = {}, Counter(), Counter()
        for test_id, seconds in durations.items():
            path = get_module_path(test_id)
            unit_seconds = self._seconds[f"{path}:{indices[path]}"]
            indices[path] += unit_seconds > 0 and unit_seconds + seconds > MAX_UNIT_SECONDS
            self._units[test_id] = f"{path}:{indices[path]}"
            self._seconds[self._units[test_id]] += seconds

    def get_unit(self, test_id):
        return self._units.get(test_id, f"{get_module_path(test_id)}:0")

    def get_seconds(self, test_id):
        return self._seconds.get(self.get_unit(test_id), MAX_UNIT_SECONDS / 2)


def read_durations():
    return json.loads(DURATIONS_PATH.read_text())


class WorkUnitScheduling(LoadScopeScheduling):
    def __init__(self, config, log):
        super().__init__(config, log)
        self._split_scope = WorkUnits(read_durations()).get_unit


def pytest_addoption(parser):
    parser.addoption("--cores-per-worker", type=int, help="give each xdist worker its own cores")
    parser.addoption("--save-durations", type=Path, help="write each test's seconds to this file")


def pytest_configure(config):
    config.option.loadscopereorder = False  # It would sort the units by their number of tests.
    core_count = config.getoption("cores_per_worker")
    if core_count and hasattr(config, "workerinput"):
        cores = sorted(os.sched_getaffinity(0))
        index = int(config.workerinput["workerid"].removeprefix("gw"))
        start = index % config.workerinput["workercount"] * core_count
        os.sched_setaffinity(0, cores[start : start + core_count])


def pytest_xdist_make_scheduler(config, log):
    return WorkUnitScheduling(config, log) if config.getoption("dist") == "loadscope" else None


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if any(fnmatch(get_module_path(item.nodeid), pattern) for pattern in COMPUTE_PATTERNS):
            item.add_marker("compute")
    yield
    units = WorkUnits(read_durations())
    items.sort(key=lambda item: (-units.get_seconds(item.nodeid), units.get_unit(item.nodeid)))


def pytest_terminal_summary(terminalreporter, config):
    if (output_path := config.getoption("save_durations")) and not hasattr(config, "workerinput"):
        durations = Counter()
        for reports in terminalreporter.stats.values():
            for report in reports:
                if isinstance(report, pytest.TestReport):
                    durations[report.nodeid] += report.duration
        recorded = {
            test_id: round(seconds)
            for test_id, seconds in sorted(durations.items())
            if seconds >= MIN_RECORDED_SECONDS
        }
        output_path.write_text(json.dumps(recorded, indent=0) + "\n")

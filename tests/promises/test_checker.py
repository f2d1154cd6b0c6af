"""The checker accepts a correct record, and detects each violation that is planted in it."""

import json
import subprocess
import sys
from itertools import count

import pytest

from gradcode.job_file import load_job_config
from gradcode.protocol import messages
from promises import checker
from promises.planted import PLANTED_VIOLATIONS, is_detected
from promises.scenarios import SCENARIOS


def create_rows():
    """Job a is stopped, resumed and finished. Job b is queued, cancelled and deleted."""

    def add_call(operation, request=None, **response):
        times = {"invoked_at": next(clock), "returned_at": next(clock)}
        call = {"type": "call", "operation": operation, "request": request or {}, "outcome": "ok"}
        rows.append(call | times | response)

    def create_job(job_id, state, version, submitted_at):
        job = {"job_id": job_id, "name": job_id, "state": state, "version": version}
        return job | {"submitted_at": submitted_at, "target_version": 3}

    clock, digests = count(), ["d1", "d2", "d3"]
    records = [
        {"job_id": "a", "version": version, "term": 1, "model_digest": digest, "bits_max": 8}
        | {"record_digest": f"r{version}"}
        for version, digest in enumerate(digests, 1)
    ]
    model = {"job_id": "a", "version": 3, "model_digest": "d3", "values_digest": "v3"}
    scenario = {"liars": ["worker-0"], "bit_budget": 8.5, "keeps_all_versions": True}
    scenario["initial_liars"] = scenario["liars"]
    rows = [{"type": "scenario", "expected_features": ["Term"], **scenario}]
    add_call("submit", {"name": "a", "variant": 0}, job=create_job("a", "running", 0, 1))
    add_call("submit", {"name": "b", "variant": 0}, job=create_job("b", "queued", 0, 2))
    add_call("jobs", jobs=[create_job("a", "running", 1, 1), create_job("b", "queued", 0, 2)])
    add_call("stop", {"job_id": "b"})
    add_call("stop", {"job_id": "a"})
    add_call("jobs", jobs=[create_job("a", "stopped", 2, 1), create_job("b", "cancelled", 0, 2)])
    add_call("delete", {"job_id": "b"})
    add_call("resume", {"job_id": "a", "step_count": 3})
    add_call("status", jobs=[create_job("a", "running", 2, 3)], excluded=["worker-0"])
    jobs = [create_job("a", "finished", 3, 3)]
    add_call("ledger", jobs=jobs, records=records[2:], excluded=["worker-0"], parameter_count=10**6)
    add_call("weights", {"job_id": "a", "version": 3}, model=model)
    add_call("export", {"job_id": "a", "version": 3}, model=model)
    rows.append({"type": "restart", "invoked_at": next(clock)})
    add_call("jobs", jobs=jobs)
    add_call("versions", {"job_id": "a", "first": 1}, records=records)
    add_call("replay", {"job_id": "a"})
    closures = [["lane-0", "2030-01-02"]]
    forecast = {"digest": "f", "row_count": 14, "first_date": "2030-01-01", "zeros": closures}
    published = {"night": "2030-01-01", "model": model, "forecast": forecast}
    night = {"date": "2030-01-01", "exit_status": 0, "appended": ["2030-01-01.csv"]}
    night |= {"closures": closures, "published": published}
    return [
        *rows,
        {"type": "night", **night},
        {"type": "reference_night", **night},
        {"type": "published", "expected_row_count": 14, **published},
        {"type": "reference", "variant": 0, "digests": digests},
        {"type": "fault", "kind": "kill_leader"},
        {"type": "speed", "case": "growth", "seconds": 1, "base_seconds": 4, "max_ratio": 0.3},
        {"type": "features", "names": ["Term"]},
        {"type": "frames", "promise": "P9", "count": 3, "violations": []},
    ]


@pytest.mark.parametrize(("omitted_type", "expected_status"), [("", 0), ("speed", 3)])
def test_checker_needs_only_the_standard_library(tmp_path, omitted_type, expected_status):
    rows = (row for row in create_rows() if row["type"] != omitted_type)
    (path := tmp_path / "record.jsonl").write_text("".join(f"{json.dumps(r)}\n" for r in rows))
    command = [sys.executable, "-I", "-S", checker.__file__, path]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stdout + result.stderr


@pytest.mark.parametrize("plant_violation", PLANTED_VIOLATIONS)
def test_checker_detects_planted_violation(plant_violation):
    assert is_detected(plant_violation, [create_rows()])


def test_each_promise_has_a_planted_violation():
    assert set(PLANTED_VIOLATIONS.values()) == set(checker.PROMISES)


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario_names_existing_settings_and_messages(name):
    scenario = SCENARIOS[name]
    assert load_job_config(None, scenario.settings).compression.bit_budget == scenario.bit_budget
    message_names = {feature for feature in scenario.expected_features if " " not in feature}
    assert message_names <= vars(messages).keys()

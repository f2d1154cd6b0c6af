"""Checks a record against the promises. It imports only the standard library.

`python tests/promises/checker.py RECORD...` prints the verdicts. Each check yields the promise,
whether it holds, and the rows or values that decide it.
"""

import json
import sys
from collections import Counter, defaultdict
from itertools import combinations, pairwise
from math import inf

PROMISES = {
    "P1": "what a client saw is on each coordinator after all have restarted",
    "P2": "versions only increase, and each has one record",
    "P3": "replay confirms the sums and the error bound",
    "P4": "versions continue under each tolerated fault, and no job fails",
    "P5": "liars are excluded, and stay so",
    "P6": "workers and relays keep their bit budgets",
    "P7": "digests equal those without faults, on another fleet, from the submitted covariates",
    "P8": "no honest node is excluded",
    "P9": "each shard of a saved version has enough signers",
    "submit": "a submission takes effect once, and a refused one never",
    "stop": "an acknowledged stop has ended the job, and only a stop does",
    "resume": "an acknowledged resume has restarted the job, and only a resume does",
    "delete": "a deleted job is never shown, and no other disappears",
    "state": "a job's state only advances, and it finishes at its target",
    "queue": "one job runs at a time, in the order of submission",
    "export": "weights and exports are those of the version's record",
    "errors": "calls fail only as documented, and no node logs a traceback",
    "night": "each night publishes the model and the forecast of a night without faults",
    "publish": "the links show only whole, passed results, and never move back",
    "closure": "forecasts are zero on exactly the closed days of the covariate table",
    "speed": "the step time follows the fleet's capacity",
    "coverage": "the scenario has used the messages and code paths that it is meant for",
}
STATE_RANKS = defaultdict(lambda: 2, queued=0, running=1)
MIN_BUDGETED_PARAMETER_COUNT = 262_144
MIN_EXCLUSION_VERSION_COUNT = 150  # By then, each initial liar has lied for 100 versions.


class History:
    def __init__(self, rows):
        self.rows = defaultdict(list)
        for row in rows:
            self.rows[row["type"]].append(row)
        (self.scenario,) = self.rows["scenario"]
        self.calls = sorted(self.rows["call"], key=lambda call: call["invoked_at"])
        self.reads = [call for call in self.calls if "jobs" in call]
        self.records, self.views = defaultdict(dict), defaultdict(list)
        for call in self.calls:
            for record in call.get("records", ()):
                self.records[record["job_id"]].setdefault(record["version"], record)
            for job in call.get("jobs", ()):
                self.views[job["job_id"]].append((call, job))

    def list_calls(self, operation, *outcomes, job_id=None):
        return [
            call
            for call in self.calls
            if call["operation"] == operation
            and (not outcomes or call["outcome"] in outcomes)
            and (job_id is None or call["request"].get("job_id") == job_id)
        ]

    def get_first_attempt_time(self, operation, job_id):
        """Return when the first write that may have taken effect was invoked."""
        calls = self.list_calls(operation, "ok", "unavailable", "failed", job_id=job_id)
        return calls[0]["invoked_at"] if calls else inf


def pair_with_earlier_maximum(observations):
    """Yield each (call, value) with the highest value that returned before the call's start."""
    pending = sorted(observations, key=lambda item: -item[0]["returned_at"])
    highest = None
    for call, value in sorted(observations, key=lambda item: item[0]["invoked_at"]):
        while pending and pending[-1][0]["returned_at"] < call["invoked_at"]:
            earlier = pending.pop()[1]
            highest = earlier if highest is None else max(highest, earlier)
        if highest is not None:
            yield call, value, highest


def describe_call(call):
    keys = "operation", "request", "invoked_at", "returned_at", "outcome", "error"
    return {key: call[key] for key in keys if key in call}


def check_versions(history):
    restarted_at = min((row["invoked_at"] for row in history.rows["restart"]), default=inf)
    for job_id, views in history.views.items():
        observations = [(call, job["version"]) for call, job in views]
        for call in history.list_calls("versions", "ok", job_id=job_id):
            first, versions = call["request"]["first"], [r["version"] for r in call["records"]]
            is_complete = versions == list(range(first, first + len(versions)))
            yield "P2", is_complete, ("a gap in the versions", describe_call(call), versions)
            observations.append((call, versions[-1] if versions else first - 1))
        for call, version, highest in pair_with_earlier_maximum(observations):
            promise = "P1" if call["invoked_at"] > restarted_at else "P2"
            yield promise, version >= highest, (job_id, version, highest, describe_call(call))
    for call in history.calls:
        for record in call.get("records", ()):
            first = history.records[record["job_id"]][record["version"]]
            promise = "P1" if call["invoked_at"] > restarted_at else "P2"
            yield promise, record == first, ("two records of one version", first, record)
    for records in history.records.values():
        for (_, parent), (_, child) in pairwise(sorted(records.items())):
            yield "P2", parent["term"] <= child["term"], ("a lower term", parent, child)


def check_digests(history):
    references = {row["variant"]: row["digests"] for row in history.rows["reference"]}
    variants = {c["request"]["name"]: c["request"]["variant"] for c in history.list_calls("submit")}
    size = max((call.get("parameter_count", 1) for call in history.calls), default=1)
    max_bits = history.scenario["bit_budget"] * max(size, MIN_BUDGETED_PARAMETER_COUNT) / size
    for job_id, records in history.records.items():
        digests = references.get(variants.get(history.views[job_id][0][1]["name"]), [])
        for version, record in records.items():
            yield "P6", record["bits_max"] <= max_bits, record
            if version <= len(digests):
                yield "P7", record["model_digest"] == digests[version - 1], record
    for call in history.list_calls("replay"):
        yield "P3", call["outcome"] == "ok", describe_call(call)


def check_models(history):
    values_digests = {}
    for row in history.calls + history.rows["published"]:
        if model := row.get("model"):
            key = model["job_id"], model["version"]
            if request := row.get("request"):
                yield "export", key == (request["job_id"], request["version"]), (request, model)
            if record := history.records[key[0]].get(key[1]):
                yield "export", model["model_digest"] == record["model_digest"], (model, record)
            expected = values_digests.setdefault(key, model["values_digest"])
            yield "export", model["values_digest"] == expected, ("other values", model, expected)


def check_exclusions(history):
    liars = set(history.scenario["liars"])
    reads = [call for call in history.reads if "excluded" in call]
    for name in sorted({name for call in reads for name in call["excluded"]}):
        yield "P8", name in liars, f"{name} is honest and excluded"
        observations = [(call, name in call["excluded"]) for call in reads]
        for call, is_excluded, was_excluded in pair_with_earlier_maximum(observations):
            yield "P5", is_excluded >= was_excluded, (name, "has returned", describe_call(call))
    if sum(map(len, history.records.values())) >= MIN_EXCLUSION_VERSION_COUNT:
        for name in history.scenario["initial_liars"]:
            yield "P5", name in reads[-1]["excluded"], f"{name} lies and is not excluded"


def check_job_states(history):
    for job_id, views in history.views.items():
        # The leader sets submitted_at when it queues a job, and again at each start.
        observations = [
            (call, (job["submitted_at"], STATE_RANKS[job["state"]])) for call, job in views
        ]
        for call, state, highest in pair_with_earlier_maximum(observations):
            yield "state", state >= highest, (job_id, state, highest, describe_call(call))
        stopped_at, endings = history.get_first_attempt_time("stop", job_id), {}
        for call, job in views:
            if STATE_RANKS[job["state"]] < 2:
                continue
            ending = endings.setdefault(job["submitted_at"], (job["state"], job["version"]))
            yield "state", (job["state"], job["version"]) == ending, ("two endings", ending, job)
            yield "P4", job["state"] not in ("failed", "deadline"), job
            if job["state"] == "finished":
                yield "state", job["version"] >= job["target_version"], job
            if job["state"] in ("stopped", "cancelled"):
                yield "stop", stopped_at < call["returned_at"], ("nobody has stopped", job)
        yield from check_stops_and_resumes(history, job_id)


def check_stops_and_resumes(history, job_id):
    views = history.views[job_id]
    resumes = history.list_calls("resume", "ok", "unavailable", "failed", job_id=job_id)
    start_count = len({job["submitted_at"] for _, job in views if job["state"] != "queued"})
    yield "resume", start_count <= 1 + len(resumes), (job_id, start_count, "starts", len(resumes))
    for write in history.list_calls("stop", "ok", job_id=job_id):
        # A resume without a reply may take effect at any later time.
        resumed_at = min(
            (
                call["invoked_at"]
                for call in resumes
                if call["returned_at"] > write["invoked_at"] or call["outcome"] != "ok"
            ),
            default=inf,
        )
        for call, job in views:
            if write["returned_at"] < call["invoked_at"] and call["returned_at"] < resumed_at:
                yield "stop", STATE_RANKS[job["state"]] == 2, (describe_call(write), job)
    for write in history.list_calls("resume", "ok", job_id=job_id):
        earlier = [job for call, job in views if call["returned_at"] < write["invoked_at"]]
        later = [job for call, job in views if call["invoked_at"] > write["returned_at"]]
        if earlier and later and write["request"]["step_count"] > later[0]["version"]:
            is_restarted = later[0]["submitted_at"] > earlier[-1]["submitted_at"]
            yield "resume", is_restarted, (describe_call(write), earlier[-1], later[0])


def check_listings(history):
    listings, ids_by_name = history.list_calls("jobs", "ok"), defaultdict(set)
    known_at = {}
    for job_id, views in history.views.items():
        ids_by_name[views[0][1]["name"]].add(job_id)
        known_at[job_id] = min(call["returned_at"] for call, _ in views)
    for call in history.list_calls("submit"):
        job_ids = ids_by_name[call["request"]["name"]]
        if call["outcome"] == "ok":
            job_ids.add(job_id := call["job"]["job_id"])
            known_at[job_id] = min(known_at.get(job_id, inf), call["returned_at"])
        max_count = 0 if call["outcome"] == "refused" else 1
        yield "submit", len(job_ids) <= max_count, (describe_call(call), job_ids)
    listed_ids = [{job["job_id"] for job in call["jobs"]} for call in listings]
    for job_id, time in known_at.items():
        deleted_at = history.get_first_attempt_time("delete", job_id)
        # A job that has left the queue without a start is listed only for some time.
        if not history.records.get(job_id):
            deleted_at = min(deleted_at, history.get_first_attempt_time("stop", job_id))
        for call, job_ids in zip(listings, listed_ids, strict=True):
            if time < call["invoked_at"] and call["returned_at"] < deleted_at:
                yield "submit", job_id in job_ids, (job_id, "is missing", describe_call(call))
    for write in history.list_calls("delete", "ok"):
        views = history.views[write["request"]["job_id"]]
        later = [describe_call(c) for c, _ in views if c["invoked_at"] > write["returned_at"]]
        yield "delete", not later, (describe_call(write), later[:1])


def check_queue(history):
    submissions = {call["request"]["name"]: call for call in history.list_calls("submit", "ok")}
    for call in history.list_calls("jobs", "ok"):
        running = [job["name"] for job in call["jobs"] if job["state"] == "running"]
        queued = [job["name"] for job in call["jobs"] if job["state"] == "queued"]
        yield "queue", len(running) <= 1, (describe_call(call), running)
        writes = [submissions[name] for name in running + queued if name in submissions]
        for first, second in combinations(writes, 2):
            is_ordered = first["invoked_at"] < second["returned_at"]
            yield "queue", is_ordered, (describe_call(call), running, queued)


def check_errors(history):
    for call in history.calls:
        is_documented = call["outcome"] in ("ok", "unavailable")
        if call["operation"] in ("submit", "stop", "resume", "delete"):
            is_documented |= call["outcome"] == "refused"
        elif not is_documented and call["outcome"] != "crashed" and "job_id" in call["request"]:
            job_id, version = call["request"]["job_id"], call["request"].get("version", inf)
            is_documented = history.get_first_attempt_time("delete", job_id) < call["returned_at"]
            if not history.scenario["keeps_all_versions"]:
                is_documented |= version < max(history.records[job_id], default=0)
        yield "errors", is_documented, describe_call(call)
    for row in history.rows["log"]:
        tracebacks = row["tracebacks"]
        yield "errors", not tracebacks, (row["name"], tracebacks[:1])


def check_nights(history):
    references = {row["date"]: row for row in history.rows["reference_night"]}
    for index, night in enumerate(nights := history.rows["night"]):
        published = night["published"]
        expected_tables = [f"{row['date']}.csv" for row in nights[: index + 1]]
        yield "night", night["appended"] == expected_tables, (night["date"], night["appended"])
        if reference := references.get(night["date"]):
            results = [
                (
                    row["exit_status"],
                    row["published"].get("night"),
                    row["published"].get("model", {}).get("model_digest"),
                    row["published"].get("forecast", {}).get("digest"),
                )
                for row in (night, reference)
            ]
            yield "night", results[0] == results[1], (night["date"], results)
        yield "night", night["exit_status"] in (0, 3), (night["date"], night["exit_status"])
        if forecast := published.get("forecast"):
            yield "night", forecast["first_date"] == night["date"], (night["date"], forecast)
            yield "closure", forecast["zeros"] == night["closures"], (night["date"], forecast)
    for row in history.rows["published"]:
        yield "publish", row.get("quality_gate", "passed") == "passed", row
        if forecast := row.get("forecast"):
            yield "publish", forecast["row_count"] == row["expected_row_count"], row
    for earlier, later in pairwise(history.rows["published"]):
        yield "publish", earlier.get("night", "") <= later.get("night", ""), (earlier, later)


def check_progress(history):
    for row in history.rows["fault"] + history.rows["stall"]:
        yield "P4", row["type"] == "fault", row
    for row in history.rows["speed"]:
        yield "speed", row["seconds"] <= row["max_ratio"] * row["base_seconds"], row
    features = {name for row in history.rows["features"] for name in row["names"]}
    for name in history.scenario["expected_features"]:
        yield "coverage", name in features, f"no node has used {name}"


CHECKS = [check_versions, check_digests, check_models, check_exclusions, check_job_states]
CHECKS += [check_listings, check_queue, check_errors, check_nights, check_progress]


def check_record(rows):
    """Return the number of checks and the violations, each by promise."""
    history, counts, violations = History(rows), Counter(), defaultdict(list)
    for check in CHECKS:
        for promise, holds, evidence in check(history):
            counts[promise] += 1
            if not holds:
                violations[promise].append(evidence)
    for row in history.rows["frames"]:
        counts[row["promise"]] += row["count"]
        for violation in row["violations"]:
            violations[row["promise"]].append(violation)
    return counts, dict(violations)


def read_record(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


def print_verdicts(records):
    """Return the exit status: 1 after a violation, else 3 if some promise has no evidence."""
    total_counts, violation_counts = Counter(), Counter()
    for name, rows in records.items():
        counts, violations = check_record(rows)
        total_counts += counts
        for promise, items in violations.items():
            violation_counts[promise] += len(items)
            print(f"{name} violates {promise} {len(items)} times, first: {str(items[0])[:1500]}")
    for promise, description in PROMISES.items():
        count, violation_count = total_counts[promise], violation_counts[promise]
        verdict = "BROKEN" if violation_count else "held" if count else "no evidence"
        print(f"{promise:9}{verdict:12}{violation_count:6} of {count:<8}{description}")
    return 1 if violation_counts else 0 if total_counts.keys() == PROMISES.keys() else 3


if __name__ == "__main__":
    sys.exit(print_verdicts({path: read_record(path) for path in sys.argv[1:]}))

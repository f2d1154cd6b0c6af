"""Changes that each make a record violate one promise, to show that the checker detects it.

A function raises StopIteration if the record has no row to which its change applies.
"""

import json

from promises.checker import check_record


def find_last(rows, row_type, condition=lambda row: True):
    return next(row for row in reversed(rows) if row["type"] == row_type and condition(row))


def find_call(rows, operation, condition=lambda row: True):
    def is_match(row):
        return row["operation"] == operation and row["outcome"] == "ok" and condition(row)

    return find_last(rows, "call", is_match)


def append_copy(rows, call):
    """Repeat call after every other call."""
    time = max(row.get("returned_at", 0) for row in rows) + 1
    rows.append(json.loads(json.dumps(call)) | {"invoked_at": time, "returned_at": time + 1})
    return rows[-1]


def repeat_listing(rows):
    """Return the jobs of a new last listing, which starts as a copy of the previous one."""
    return append_copy(rows, find_call(rows, "jobs", lambda row: row["jobs"]))["jobs"]


def remove_restart(rows):
    rows[:] = [row for row in rows if row["type"] != "restart"]


def lose_last_version(rows):
    find_last(rows, "restart")
    repeat_listing(rows)[0]["version"] -= 1


def read_older_version(rows):
    remove_restart(rows)
    repeat_listing(rows)[0]["version"] -= 1


def replace_record(rows):
    remove_restart(rows)
    append_copy(rows, find_call(rows, "versions"))["records"][0]["record_digest"] = "0"


def skip_version(rows):
    del find_call(rows, "versions", lambda row: len(row["records"]) > 2)["records"][1]


def fail_replay(rows):
    find_call(rows, "replay")["outcome"] = "unavailable"


def stall_during_fault(rows):
    find_last(rows, "fault")["type"] = "stall"


def lift_exclusion(rows):
    append_copy(rows, find_call(rows, "ledger", lambda row: row.get("excluded")))["excluded"] = []


def change_all_records(rows, key, value):
    for row in rows:
        for record in row.get("records", ()):
            record[key] = value


def exceed_bit_budget(rows):
    change_all_records(rows, "bits_max", 1e4)


def change_digests(rows):
    find_last(rows, "reference")
    change_all_records(rows, "model_digest", "0")


def exclude_honest_worker(rows):
    find_call(rows, "ledger")["excluded"].append("worker-999")


def lack_signers(rows):
    find_last(rows, "frames", lambda row: row["promise"] == "P9")["violations"].append("shard 0")


def apply_submission_twice(rows):
    jobs = repeat_listing(rows)
    submitted_name = find_call(rows, "submit")["request"]["name"]
    jobs.append(jobs[0] | {"job_id": "copy", "name": submitted_name})


def apply_refused_submission(rows):
    name = next(job["name"] for job in find_call(rows, "jobs")["jobs"])
    find_call(rows, "submit", lambda row: row["request"]["name"] == name)["outcome"] = "refused"


def lose_job(rows):
    jobs = repeat_listing(rows)
    jobs[:] = [job for job in jobs if not job["version"]]


def ignore_stop(rows):
    stop = append_copy(rows, find_call(rows, "stop"))
    job = repeat_listing(rows)[0]
    stop["request"]["job_id"], job["state"] = job["job_id"], "running"
    rows[:] = [row for row in rows if row.get("operation") != "resume"]


def stop_without_request(rows):
    repeat_listing(rows)[0]["state"] = "stopped"
    rows[:] = [row for row in rows if row.get("operation") != "stop"]


def ignore_resume(rows):
    resume = append_copy(rows, find_call(rows, "resume"))
    resume["request"] = {"job_id": repeat_listing(rows)[0]["job_id"], "step_count": 10**9}


def show_deleted_job(rows):
    deletion = append_copy(rows, find_call(rows, "delete"))
    deletion["request"]["job_id"] = repeat_listing(rows)[0]["job_id"]


def restart_ended_job(rows):
    repeat_listing(rows)[0]["state"] = "running"


def overtake_queued_job(rows):
    submission = append_copy(rows, find_call(rows, "submit"))
    earlier_name, submission["request"]["name"] = submission["request"]["name"], "later"
    job = (jobs := repeat_listing(rows))[0]
    jobs[:] = [job | {"name": "later", "state": "running"}]
    jobs += [job | {"name": earlier_name, "state": "queued"}]


def export_other_weights(rows):
    append_copy(rows, find_call(rows, "export"))["model"]["values_digest"] = "0"


def raise_undocumented_error(rows):
    find_call(rows, "status")["outcome"] = "crashed"


def append_table_twice(rows):
    (appended := find_last(rows, "night")["appended"]).append(appended[-1])


def change_forecast(rows):
    find_last(rows, "night")["published"]["forecast"]["digest"] = "0"


def publish_earlier_night(rows):
    rows.append(find_last(rows, "published", lambda row: "night" in row) | {"night": "2000-01-01"})


def forecast_closed_day(rows):
    find_last(rows, "night")["published"]["forecast"]["zeros"].pop()


def ignore_new_workers(rows):
    row = find_last(rows, "speed", lambda row: row["case"] == "growth")
    row["seconds"] = row["base_seconds"]


def omit_features(rows):
    find_last(rows, "scenario", lambda row: row["expected_features"])
    find_last(rows, "features")["names"] = []


PLANTED_VIOLATIONS = {
    lose_last_version: "P1",
    read_older_version: "P2",
    replace_record: "P2",
    skip_version: "P2",
    fail_replay: "P3",
    stall_during_fault: "P4",
    lift_exclusion: "P5",
    exceed_bit_budget: "P6",
    change_digests: "P7",
    exclude_honest_worker: "P8",
    lack_signers: "P9",
    apply_submission_twice: "submit",
    apply_refused_submission: "submit",
    lose_job: "submit",
    ignore_stop: "stop",
    stop_without_request: "stop",
    ignore_resume: "resume",
    show_deleted_job: "delete",
    restart_ended_job: "state",
    overtake_queued_job: "queue",
    export_other_weights: "export",
    raise_undocumented_error: "errors",
    append_table_twice: "night",
    change_forecast: "night",
    publish_earlier_night: "publish",
    forecast_closed_day: "closure",
    ignore_new_workers: "speed",
    omit_features: "coverage",
}


def is_detected(plant_violation, records):
    """Plant the violation in the first record to which it applies. Return None if there is none."""
    promise = PLANTED_VIOLATIONS[plant_violation]
    for rows in records:
        changed_rows = json.loads(json.dumps(rows))
        try:
            plant_violation(changed_rows)
        except StopIteration:
            continue
        before, after = (check_record(item)[1].get(promise, []) for item in (rows, changed_rows))
        return any(violation not in before for violation in after)
    return None

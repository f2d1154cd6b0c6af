"""Recorded writes: operators who submit, stop, resume and delete jobs while faults occur."""

import shutil
import time
from itertools import count
from random import Random

from gradcode import Client
from gradcode.job_file import load_job_config
from promises.readers import describe_job, run_command
from promises.tables import write_covariates

ENDLESS_STEP_COUNT = 1_000_000


class Operator:
    def __init__(self, run, name):
        self._run, self._name, self._job_numbers = run, name, count()
        self._client = Client(run.operator_directory)
        self._random = Random(f"{run.seed} {name}")

    def submit_job(self, step_count=ENDLESS_STEP_COUNT, variant=0, is_queued=False):
        """The job's covariate table changes after the submission, which must not change the job."""

        def call():
            settings = [*self._run.list_settings(variant, table), f"training.steps={step_count}"]
            job = self._client.submit(load_job_config(None, settings), name=name, queue=is_queued)
            return {"job": describe_job(job, job.spec.job_id, 0)}

        name = f"{self._name}-{next(self._job_numbers)}"
        table = shutil.copy(self._run.covariate_table, self._run.directory / f"{name}.csv")
        request = {"name": name, "variant": variant, "step_count": step_count}
        row = self._run.record.record_call("submit", call, is_queued=is_queued, **request)
        write_covariates(table, "changed")
        return row

    def stop_job(self, job_id):
        return self._run.record.record_call(
            "stop", lambda: self._client.stop(job_id), job_id=job_id
        )

    def delete_job(self, job_id):
        def call():
            self._client.delete_job(job_id)

        return self._run.record.record_call("delete", call, job_id=job_id)

    def resume_job(self, job_id, step_count):
        def call():
            options = f"--cluster={self._run.operator_directory}", f"--steps={step_count}"
            run_command("submit", "--resume", f"--job={job_id}", *options)

        return self._run.record.record_call("resume", call, job_id=job_id, step_count=step_count)

    def interrupt_job(self):
        """Stop the only job and resume it, but not during a stall, which that could end."""
        job_id, version = self._run.latest_version
        while self._run.latest_version[1] <= version + 1:
            if self._run.is_ending.wait(0.1):
                return
        self.stop_job(job_id)
        while not self._run.is_ending.is_set():
            jobs = self._run.readers[""].list_jobs().get("jobs")
            if jobs and jobs[0]["state"] == "running":
                return
            if jobs:
                self.resume_job(job_id, ENDLESS_STEP_COUNT)
            time.sleep(0.5)

    def manage_queue(self):
        """Perform one random action. Another operator acts at the same time."""
        if (jobs := self._run.readers[""].list_jobs().get("jobs")) is None:
            return
        random = self._random
        active = [job for job in jobs if job["state"] in ("queued", "running")]
        ended = [job for job in jobs if job not in active and job["version"]]
        action = random.choice(["submit"] * 12 + ["stop", "delete", "delete", "resume"])
        if action == "submit" and len(active) < 3:
            self.submit_job(random.randrange(10, 60), random.randrange(3), random.random() < 0.8)
        elif action == "stop" and active:
            self.stop_job(random.choice(active)["job_id"])
        elif action == "delete" and len(ended) > 3:
            self.delete_job(random.choice(jobs)["job_id"])
        elif action == "resume" and ended:
            for job in reversed(active):
                self.stop_job(job["job_id"])
            job = random.choice(ended)
            self.resume_job(job["job_id"], job["version"] + random.randrange(10, 40))

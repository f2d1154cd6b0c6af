"""Runs `gradcode night` in this process, with a model of its commands and of the cluster."""

import json
import os
import shutil
from copy import copy
from pathlib import Path
from types import SimpleNamespace

from gradcode.cli.main import create_parser, main
from gradcode.cli.options import load_settings
from gradcode.errors import InputError
from gradcode.night import commands, runner, training


class ScriptedCluster:
    def __init__(self):
        self.jobs, self.deleted_ids, self.validations, self.error = [], set(), [], None

    def add_job(self, job_id, state, name="", config=None, revision=5):
        spec = SimpleNamespace(job_id=job_id, config=config, revision=revision)
        job = SimpleNamespace(job_id=job_id, state=state, name=name, spec=spec)
        job.saved_version, job.submitted_at = 7, 0
        self.jobs.append(job)
        return job

    def list_jobs(self):
        if self.error:
            raise self.error
        return list(map(copy, self.jobs))

    def get_ledger(self, job_id=None):
        job = next((job for job in reversed(self.jobs) if job_id in (None, job.job_id)), None)
        if job_id and not job:
            raise InputError("has been deleted" if job_id in self.deleted_ids else "is unknown")
        return SimpleNamespace(job=job, get_job=lambda: job)

    def list_validations(self, job_id):
        return self.validations

    def stop(self, job_id):
        self.get_ledger(job_id).job.state = "stopped"


class ScriptedNights:
    """The weights of an export are the number of commands that have followed a job."""

    def __init__(self, directory, monkeypatch):
        self.state, self.incoming = directory / "state", directory / "state" / "incoming"
        self.incoming.mkdir(parents=True)
        self.job_file = directory / "job.toml"
        self.job_file.touch()
        self.cluster, self.dataset_digest = ScriptedCluster(), "first"
        self.appended, self.on_append = [], lambda: 0
        self.actions, self.submissions = [], []  # Of `submit` and `wait`, without verifications.
        self.metrics, self.refuses_resume, self.export_time = {}, False, None
        self.verifications, self.verification_status = [], 0
        self.final_state, self.predict_arguments, self._decision = "finished", [], "ship"
        self.on_resume = lambda: None
        self.dataset_options, self.runs_prepare = ["--dataset=d"], False
        monkeypatch.setattr(commands, "run_command", self._run_command)
        monkeypatch.setattr("signal.signal", lambda *_: None)
        for module in (runner, training):
            monkeypatch.setattr(module, "Client", lambda _: self.cluster)
        monkeypatch.setattr(
            training, "find_dataset", lambda _: SimpleNamespace(digest=self.dataset_digest)
        )

    def read_table(self, path):
        return path.read_text()

    def run_predict(self, args):
        shutil.copy(f"{args.model}/weights", args.output)
        return 0

    def _run_command(self, command, *arguments, on_poll=lambda: None, on_error=None):
        args = create_parser().parse_args([command, *map(str, arguments)])
        if command == "prepare" and self.runs_prepare:
            return self.on_append() or main([command, *map(str, arguments)])
        if command == "prepare":
            text = self.read_table(Path(args.table))
            if not (status := self.on_append()):
                self.appended.append(text)
            return status or 0
        if command == "predict":
            self.predict_arguments = list(map(str, arguments))
            return self.run_predict(args)
        if "--verify-only" in arguments:
            self.verifications.append(list(map(str, arguments)))
            return self.verification_status
        self.submissions.append(list(map(str, arguments)))
        self.actions.append("resume" if "--resume" in arguments else command)
        if command == "wait":
            job = self.cluster.get_ledger(args.job).job
        elif args.resume and self.refuses_resume:
            return 2
        elif args.resume:
            job = self.cluster.get_ledger(args.job_id).job
            self.on_resume()
            if args.keep_stop and job.state == "stopped":
                return 2
            job.spec.config, job.state = load_settings(args).config, "running"
            job.submitted_at += 1
        else:
            job_id = f"own-{len(self.actions)}"
            job = self.cluster.add_job(job_id, "queued", args.name, load_settings(args).config)
        on_poll()
        if job.state in ("queued", "running"):
            job.state = self.final_state
        return 1 if job.state in ("running", "failed") else self._write_results(job, args)

    def _write_results(self, job, args):
        shutil.rmtree(model := args.output_dir / "model", ignore_errors=True)
        model.mkdir(parents=True)
        for name in ("weights", "provenance.json"):
            (model / name).write_text(str(len(self.actions)))
            os.utime(model / name, self.export_time and (self.export_time,) * 2)
        summary = {"decision": self._decision, "saved_version": 10**6, "problems": []}
        summary |= {"job_id": job.job_id, "state": job.state} | self.metrics
        (args.output_dir / "summary.json").write_text(json.dumps(summary))
        (args.output_dir / "report.html").write_text(self._decision)
        return 3 if self._decision == "hold" else 0

    def run_night(self, day, *options, decision="ship"):
        self._decision = decision
        arguments = ["night", str(self.job_file), "--cluster=c", "--attempts=1"]
        arguments += ["--retry-seconds=0", f"--state-dir={self.state}", f"--night=2030-01-0{day}"]
        args = create_parser().parse_args([*arguments, *self.dataset_options, *options])
        return args.run(args)

    def start_job(self, state, *options):
        """Return the job of night 1 in state, after a run that has ended while it was running."""
        self.final_state = "running"
        assert self.run_night(1, *options) == 1
        self.cluster.jobs[-1].state, self.final_state = state, "finished"
        return self.cluster.jobs[-1]

    def deliver_table(self, name, text):
        (self.incoming / ".partial").write_text(text)
        (self.incoming / ".partial").rename(self.incoming / name)

    def read_published_models(self):
        return [(self.state / name).read_text() for name in ("current/weights", "forecast.csv")]

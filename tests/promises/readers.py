"""Recorded reads through the public client, and exports through the command line."""

import json
import shutil
import subprocess
from functools import partial

import msgspec
import numpy as np
from blake3 import blake3
from cli.cli_fixtures import create_command

LIST_LENGTH = 20


def run_command(*arguments):
    return subprocess.run(create_command(*arguments), capture_output=True, text=True, check=True)


def describe_record(job_id, record):
    return {
        "job_id": job_id,
        "version": record.version,
        "term": record.term,
        "model_digest": record.model_digest,
        "record_digest": blake3(msgspec.json.encode(record)).hexdigest()[:16],
        "bits_max": record.metrics.bits_max,
        "saved_at": record.metrics.saved_at,
    }


def describe_job(job, job_id, version):
    """job is a JobRecord or a JobListing."""
    fields = ("name", "state", "submitted_at", "target_version", "message")
    return {"job_id": job_id, "version": version} | {key: getattr(job, key) for key in fields}


def hash_nonzero_values(data):
    """Hash float32 data regardless of the tensors' order and of zero padding."""
    values = np.frombuffer(data, "<u4")
    return blake3(np.sort(values[values != 0]).tobytes()).hexdigest()[:16]


def read_export(directory):
    provenance = json.loads((directory / "provenance.json").read_text())
    content = (directory / "model.safetensors").read_bytes()
    header_size = int.from_bytes(content[:8], "little")
    return {
        "job_id": provenance["job_id"],
        "version": provenance["version"],
        "model_digest": provenance["model_digest"],
        "values_digest": hash_nonzero_values(content[8 + header_size :]),
    }


class Reader:
    """Reads through one client. The job of a read is the latest one that any reader has seen."""

    def __init__(self, run, client):
        self._run, self._client = run, client
        self._record_call = partial(run.record.record_call, coordinator=client.name)

    def read_ledger(self):
        def call():
            if not (ledger := self._client.get_ledger()).job:
                return {}
            job_id = ledger.job.spec.job_id
            self._run.latest_version = job_id, ledger.saved_version
            return {
                "parameter_count": ledger.job.spec.inputs.parameter_count,
                "jobs": [describe_job(ledger.job, job_id, ledger.saved_version)],
                "records": [describe_record(job_id, ledger.head)] if ledger.head else [],
                "excluded": [item.name for item in ledger.exclusions],
            }

        return self._record_call("ledger", call)

    def read_status(self):
        def call():
            if not (job := (status := self._client.get_status()).job):
                return {}
            return {
                "jobs": [describe_job(job, job.spec.job_id, status.saved_version)],
                "excluded": [item.name for item in status.exclusions if item.state == "excluded"],
                "terms": [event.message for event in status.events if event.kind == "leader"][-1:],
            }

        return self._record_call("status", call)

    def list_jobs(self):
        def call():
            jobs = self._client.list_jobs()
            return {"jobs": [describe_job(job, job.job_id, job.saved_version) for job in jobs]}

        return self._record_call("jobs", call)

    def list_versions(self, job_id=None, first=1):
        def call():
            records = self._client.list_versions(first, job_id=job_id)
            return {"records": [describe_record(job_id, record) for record in records]}

        if job_id is None:
            job_id, version = self._run.latest_version
            first = max(1, version - LIST_LENGTH)
        return job_id and self._record_call("versions", call, job_id=job_id, first=first)

    def read_weights(self, job_id=None, version=None):
        def call():
            data = self._client.read_weights(version, job_id).tobytes()
            digests = {"model_digest": blake3(data).hexdigest()}
            digests["values_digest"] = hash_nonzero_values(data)
            return {"model": {"job_id": job_id, "version": version, **digests}}

        if job_id is None:
            job_id, version = self._run.latest_version
        return version and self._record_call("weights", call, job_id=job_id, version=version)

    def export_model(self, job_id=None, version=None):
        def call():
            shutil.rmtree(directory := self._run.directory / "export", ignore_errors=True)
            options = f"--output-dir={directory}", f"--job={job_id}", f"--version={version}"
            run_command("export", self._run.operator_directory, *options)
            return {"model": read_export(directory)}

        if job_id is None:
            job_id, version = self._run.latest_version
        if version:
            self._record_call("export", call, job_id=job_id, version=version)
            self.read_weights(job_id, version)

"""A running job with the checks that every test of real processes applies."""

import time
from collections import Counter
from itertools import islice

from cluster.irregular_task import IrregularTask

from gradcode.client import Client, ClusterUnavailable
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task
from gradcode.testing.local_job import iterate_clean_digests

WAIT_TIMEOUT_SECONDS = 90
# The smallest group: max_stragglers = max_liars = 1 need 4 workers.
SMALL_CODE = {"coding.max_stragglers": 1, "coding.max_liars": 1}


def list_workers(*indexes):
    return [f"worker-{index}" for index in indexes]


def count_events(records):
    return sum((Counter(record.metrics.event_counts) for record in records), Counter())


def count_refusals(records):
    return sum(record.metrics.refused_count for record in records)


def compute_clean_digests(spec, version_count):
    create = create_task if spec.config.model.factory else IrregularTask
    task = create(spec, open_input_reader(spec.inputs))
    return list(islice(iterate_clean_digests(spec, task), version_count))


class RunningJob:
    def __init__(self, cluster, spec, exit_stack):
        self.cluster, self.spec, self.client = cluster, spec, cluster.client
        self.close = exit_stack.close

    def wait_until(self, condition):
        """Return the first true value of condition(status)."""
        client, status = Client(self.cluster.run.credentials, timeout=0), None
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                if value := condition(status := client.get_status()):
                    return value
                assert status.job.state == "running", status.job.message
            except ClusterUnavailable as error:
                status = error
            time.sleep(0.05)
        raise AssertionError(f"the condition is still false; the last status is {status}")

    def wait_for_version(self, version):
        return self.wait_until(lambda status: status.saved_version >= version and status)

    def wait_for_more_versions(self, version_count=5):
        return self.wait_for_version(self.wait_for_version(0).saved_version + version_count)

    def wait_for_state(self, name, *states):
        def find_node(status):
            return next((n for n in status.nodes if n.name == name and n.state in states), None)

        return self.wait_until(find_node)

    def wait_for_probation(self, name, reason):
        def is_expected(node):
            return (node.name, node.state) == (name, "probation") and node.detail.startswith(reason)

        self.wait_until(lambda status: any(map(is_expected, status.nodes)))

    def wait_for_exclusions(self, names):
        for name in names:
            self.wait_until(lambda _, name=name: name in self.get_excluded())

    def get_excluded(self):
        return {exclusion.name for exclusion in self.client.get_ledger().exclusions}

    def read_log(self, name):
        return self.cluster.run.get_log_file(name).read_text()

    def stop(self):
        """End the job and the cluster. Return the saved records and the excluded names."""
        if self.client.get_ledger().job.state == "running":
            self.client.stop()
        self.wait_until(lambda status: status.job.state != "running")
        records, excluded = self.client.list_versions(), self.get_excluded()
        self.final_job = self.client.get_ledger().job
        self.close()
        return records, excluded

    def finish(self, liars=(), possible_liars=(), expected_states=("stopped", "finished")):
        """Stop, and check every saved digest, the bit budget and the exclusions."""
        records, excluded = self.stop()
        assert self.final_job.state in expected_states, self.final_job.message
        assert records
        assert [r.model_digest for r in records] == compute_clean_digests(self.spec, len(records))
        assert set(liars) <= excluded <= {*liars, *possible_liars}
        max_bits = max(record.metrics.bits_max for record in records)
        assert max_bits <= self.spec.config.compression.bit_budget
        if self.final_job.state != "failed":
            for path in self.cluster.run.logs.iterdir():
                assert "Traceback" not in path.read_text(), path.read_text()[-3000:]
        return records

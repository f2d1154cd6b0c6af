"""The faults of history/, and slow hosts, lossy links, a changing fleet and lost GPUs."""

import signal
import time

from history.namespaces import replace_drop_rules
from history.partition_faults import PartitionFaults
from history.process_faults import ProcessFaults

from gradcode.storage.run_directory import COORDINATOR_NAMES
from gradcode.testing import leader_faults

HANDOVER_TIMEOUT_SECONDS = 15
MAX_GROWTH_FACTOR = 2
STORAGE_KINDS = [
    kind
    for kind in ProcessFaults.list_kinds()
    if not kind.endswith(("_relay", "_workers", "corrupt_payload"))
]
WORKER_KINDS = [kind for kind in ProcessFaults.list_kinds() if kind.endswith("_workers")]
PARTITION_KINDS = PartitionFaults.list_kinds()
SLOW_KINDS = ["slow_leader_disk", "pause_leader_periodically", "hang_disk", "drop_large_packets"]
SLOW_KINDS += ["lose_packets"]
FLEET_KINDS = ["grow_fleet", "shrink_fleet", "restart_site"]


class PromiseFaults(PartitionFaults):
    def _wait_for_handover(self, fault):
        """No handover is promised to a former leader, so only versions must follow."""
        leader = self._run.get_leader()
        deadline = time.monotonic() + HANDOVER_TIMEOUT_SECONDS
        with fault(self._cluster, leader):
            while time.monotonic() < deadline and self._run.get_leader() == leader:
                time.sleep(0.2)
            self._run.wait_for_versions()
        return [leader]

    def _drop_until_progress(self, name, condition):
        direction = self.random.choice(["saddr", "daddr"])
        replace_drop_rules([f"ip {direction} {self._cluster.get_host(name)} {condition}"])
        self._run.wait_for_versions(10)
        replace_drop_rules([])
        return [name, direction, condition]

    def _list_running_workers(self):
        return list(filter(self._cluster.is_running, self._cluster.names("worker")))

    def inject_slow_leader_disk(self):
        return self._wait_for_handover(leader_faults.LEADER_FAULTS["slow_disk"])

    def inject_pause_leader_periodically(self):
        return self._wait_for_handover(leader_faults.pause_periodically)

    def inject_hang_disk(self):
        with leader_faults.hang_disk(self._cluster, name := self._choose_coordinator()):
            self._run.wait_for_versions()
        return [name]

    def inject_drop_large_packets(self):
        return self._drop_until_progress(self._choose_coordinator(), "meta length > 1400")

    def inject_lose_packets(self):
        percent = self.random.choice([3, 10, 30])
        condition = f"numgen random mod 100 < {percent}"
        return self._drop_until_progress(self._choose_coordinator(), condition)

    def inject_grow_fleet(self):
        """The new workers join during the next fault."""
        max_count = MAX_GROWTH_FACTOR * self._run.scenario.worker_count
        count = min(max_count - len(self._list_running_workers()), max_count // 2)
        return [self._cluster.add_worker() for _ in range(count)]

    def inject_shrink_fleet(self):
        """Honest workers leave for good, until as many are left as at the start."""
        liars = (scenario := self._run.scenario).list_liars()
        names = [name for name in self._list_running_workers() if name not in liars]
        count = len(names) - scenario.worker_count + len(scenario.list_initial_liars())
        for name in (victims := self.random.sample(names, max(count, 0))):
            self._cluster.kill(name, self.random.choice([signal.SIGTERM, signal.SIGKILL]))
        return victims

    def inject_replace_colluders(self):
        """Replace the excluded ones. The new ones lie during the next faults."""
        names = set(self._list_running_workers()).intersection(self._run.scenario.list_liars())
        count = self._run.spec.config.coding.max_colluders - len(names)
        return [self._cluster.add_worker() for _ in range(count)]

    def inject_restart_site(self):
        names = self._cluster.list_site_names(COORDINATOR_NAMES.index(self._run.get_leader()))
        running_names = list(filter(self._cluster.is_running, names))
        return self._stop_until_progress(running_names, signal.SIGKILL)

    def inject_lose_gpu(self):
        scenario = self._run.scenario
        names = sorted(set(scenario.gpu_names) - {*scenario.list_liars(), *COORDINATOR_NAMES})
        name = self.random.choice(names)
        (marker := self._cluster.directory / f"{name}.lost").touch()
        self._run.wait_for_versions(10)
        self._cluster.kill(name)
        marker.unlink()
        return self._start_nodes([name])

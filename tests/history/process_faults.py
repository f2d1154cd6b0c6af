"""Faults of processes and disks. Each stays within the assumptions of docs/guarantees.md.

Where the promises demand progress during a fault, the fault waits for it before it is undone.
"""

import shutil
import signal
import time
from random import Random

from history.recorded_run import Stall

from gradcode.storage.database import DATABASE_FILE
from gradcode.storage.files import FileStore
from gradcode.storage.offline import OfflineLog
from gradcode.storage.run_directory import COORDINATOR_NAMES
from gradcode.testing.history.rows import Injected

BURST_ACTION_COUNT = 10


class ProcessFaults:
    """Each inject_* method undoes its fault and returns the victims."""

    def __init__(self, run, seed):
        self._run, self._cluster, self.random = run, run.cluster, Random(seed)
        self._fault_count = 0

    @classmethod
    def list_kinds(cls):
        return [name.removeprefix("inject_") for name in vars(cls) if name.startswith("inject_")]

    def apply_fault(self, kind):
        self._fault_count += 1
        started_at = time.monotonic()
        try:
            victims = getattr(self, f"inject_{kind}")()
            self._run.wait_for_replicas()
            self._run.wait_for_versions()
        except Stall as stall:
            raise Stall(f"fault {self._fault_count}, {kind}: {stall}") from None
        self._run.writer.write_rows([Injected(kind, list(victims), time.monotonic() - started_at)])

    def _choose_coordinator(self):
        return self.random.choice(COORDINATOR_NAMES)

    def _choose_nodes(self, role, count):
        names = [name for name in self._cluster.names(role) if self._cluster.is_running(name)]
        return self.random.sample(names, min(count, len(names)))

    def _start_nodes(self, names):
        for name in names:
            self._cluster.start_node(name)
        return names

    def _stop_until_progress(self, names, number):
        for name in names:
            self._cluster.kill(name, number)
        self._run.wait_for_versions()
        if number != signal.SIGSTOP:
            return self._start_nodes(names)
        for name in names:
            self._cluster.kill(name, signal.SIGCONT)
        return names

    def _replace_disk(self, name, backup_directory=None):
        data_directory = self._cluster.get_data_directory(name)
        shutil.rmtree(data_directory)
        if backup_directory:
            backup_directory.rename(data_directory)
            self._run.power.mark_durable(data_directory)
        if self.random.random() < 0.5:
            self._run.delete_mark(name)

    def inject_kill_leader(self):
        return self._stop_until_progress([self._run.get_leader()], signal.SIGKILL)

    def inject_terminate_leader(self):
        return self._stop_until_progress([self._run.get_leader()], signal.SIGTERM)

    def inject_pause_leader(self):
        """Its etcd member keeps running."""
        return self._stop_until_progress([self._run.get_leader()], signal.SIGSTOP)

    def inject_pause_machine(self):
        name = self._choose_coordinator()
        self._run.signal_machine(name, signal.SIGSTOP)
        self._run.wait_for_versions()
        self._run.signal_machine(name, signal.SIGCONT)
        return [name]

    def inject_kill_etcd(self):
        name = self._choose_coordinator()
        for process in self._run.get_etcd_processes(name):
            process.kill()
        return [name]

    def inject_kill_all_coordinators(self):
        self._run.kill_nodes(COORDINATOR_NAMES)
        return self._start_nodes(COORDINATOR_NAMES)

    def inject_power_loss_of_leader(self):
        self._run.cut_power(names := [self._run.get_leader()])
        self._run.wait_for_versions()
        return self._start_nodes(names)

    def inject_power_loss_of_all(self):
        self._run.cut_power(COORDINATOR_NAMES)
        self._run.dump_disks(f"after fault {self._fault_count}")
        return self._start_nodes(COORDINATOR_NAMES)

    def inject_empty_disk(self):
        self._run.kill_nodes(names := [self._choose_coordinator()])
        self._replace_disk(names[0])
        return self._start_nodes(names)

    def inject_old_disk(self):
        """A holder of the newest versions returns without them, beside a peer that lags."""
        victim, lagging, other = self.random.sample(COORDINATOR_NAMES, 3)
        backup_directory = self._run.directory / "backup"
        self._run.kill_nodes([victim])
        shutil.copytree(self._cluster.get_data_directory(victim), backup_directory)
        self._start_nodes([victim])
        self._run.wait_for_replicas()
        self._run.kill_nodes([lagging])
        self._run.wait_for_versions()
        self._run.kill_nodes([victim, other])
        self._replace_disk(victim, backup_directory)
        self._start_nodes([victim, lagging])
        time.sleep(3)  # Time in which these two must not serve the readers an older head.
        self._start_nodes([other])
        return [victim]

    def inject_corrupt_payload(self):
        """The victim needs the payload when it restarts, unless a snapshot has just replaced it."""
        version = self._run.read_ledger().saved_version
        self._run.wait_for_replicas()
        self._run.kill_nodes(names := [self._choose_coordinator()])
        data_directory = self._cluster.get_data_directory(names[0])
        entry = OfflineLog([data_directory]).read_entries(self._run.spec.job_id)[version - 1]
        path = FileStore(data_directory).get_blob_path(entry.blobs[0])
        data = bytearray(path.read_bytes())
        data[self.random.randrange(len(data))] ^= 1
        path.write_bytes(data)
        self._run.power.mark_durable(path)
        return self._start_nodes(names)

    def inject_corrupt_database(self):
        self._run.kill_nodes(names := [self._choose_coordinator()])
        path = self._cluster.get_data_directory(names[0]) / DATABASE_FILE
        path.write_bytes(self.random.randbytes(path.stat().st_size))
        self._run.power.mark_durable(path)
        return self._start_nodes(names)

    def inject_coordinator_burst(self):
        """Overlapping faults, which also interrupt recovery. One disk may be lost repeatedly."""
        stopped, paused, unreliable = set(), set(), self._choose_coordinator()
        for _ in range(BURST_ACTION_COUNT):
            name, action = self._choose_coordinator(), self.random.randrange(4)
            if name in stopped:
                stopped.remove(*self._start_nodes([name]))
            elif name in paused or action == 0:
                self._run.signal_machine(name, signal.SIGCONT if name in paused else signal.SIGSTOP)
                paused ^= {name}
            else:
                (self._run.cut_power if action == 1 else self._run.kill_nodes)([name])
                stopped.add(name)
                if action == 2 and name == unreliable:
                    self._cluster.get_data_directory(name).mkdir(exist_ok=True)
                    self._replace_disk(name)
            time.sleep(self.random.expovariate(1.0))
        for name in paused:
            self._run.signal_machine(name, signal.SIGCONT)
        self._start_nodes(sorted(stopped))
        return COORDINATOR_NAMES

    def inject_kill_workers(self):
        count = self._run.spec.config.coding.max_stragglers
        return self._stop_until_progress(self._choose_nodes("worker", count), signal.SIGKILL)

    def inject_terminate_workers(self):
        count = self._run.spec.config.coding.max_stragglers
        return self._stop_until_progress(self._choose_nodes("worker", count), signal.SIGTERM)

    def inject_pause_workers(self):
        count = self._run.spec.config.coding.max_stragglers
        return self._stop_until_progress(self._choose_nodes("worker", count), signal.SIGSTOP)

    def inject_kill_most_workers(self):
        names = self._choose_nodes("worker", len(self._cluster.names("worker")) * 4 // 5)
        self._run.kill_nodes(names)
        return self._start_nodes(names)

    def inject_kill_relay(self):
        return self._stop_until_progress(self._choose_nodes("relay", 1), signal.SIGKILL)

    def inject_pause_relay(self):
        return self._stop_until_progress(self._choose_nodes("relay", 1), signal.SIGSTOP)

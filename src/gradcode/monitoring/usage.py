"""Reads the resource counters of this process and of its machine, for a full trace."""

import os
import resource
import socket
import threading
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import psutil

from gradcode.common.hashing import compute_digest
from gradcode.common.limits import get_core_count
from gradcode.schema.trace import MAX_DETAIL_LENGTH, MAX_THREAD_GROUP_COUNT, ProcessUsage
from gradcode.transport.connection import traffic


def measure_usage(now: float) -> ProcessUsage:
    process, cores = psutil.Process(), os.sched_getaffinity(0)
    times = process.cpu_times()
    child_seconds = times.children_user + times.children_system
    for child in process.children(recursive=True):
        with suppress(psutil.Error):  # It has just exited.
            child_seconds += sum(child.cpu_times()[:4])
    core_times = [item for core, item in enumerate(psutil.cpu_times(True)) if core in cores]
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return ProcessUsage(
        time=now,
        process_id=process.pid,
        host_id=_compute_host_id(),
        cpu_model=_read_cpu_model(),
        core_count=get_core_count(),
        peak_bytes=usage.ru_maxrss * 1024,
        process_seconds=times.user + times.system,
        thread_seconds=_measure_thread_groups(process),
        child_seconds=child_seconds,
        sent_bytes=traffic.sent_bytes,
        received_bytes=traffic.received_bytes,
        written_bytes=usage.ru_oublock * 512,
        busy_seconds=sum(t.user + t.nice + t.system + t.irq + t.softirq for t in core_times),
        stolen_seconds=sum(item.steal for item in core_times),
        iowait_seconds=sum(item.iowait for item in core_times),
    )


def _measure_thread_groups(process: psutil.Process) -> dict[str, float]:
    """A pool names its threads PREFIX_0, PREFIX_1 and so on. Its group is PREFIX."""
    names = {thread.native_id: thread.name for thread in threading.enumerate()}
    names[process.pid] = threading.main_thread().name  # A fork leaves its native_id outdated.
    seconds: defaultdict[str, float] = defaultdict(float)
    for thread in process.threads():
        group = names.get(thread.id, "native").rstrip("0123456789_-")[:MAX_DETAIL_LENGTH]
        seconds[group] += thread.user_time + thread.system_time
    return dict(sorted(seconds.items(), key=lambda item: -item[1])[:MAX_THREAD_GROUP_COUNT])


def _compute_host_id() -> str:
    """Clones of one image can share a name and a boot id, but not their addresses."""
    addresses = sorted(item.address for items in psutil.net_if_addrs().values() for item in items)
    return compute_digest(repr((socket.gethostname(), addresses)).encode())[:16]


def _read_cpu_model() -> str:
    """A virtual CPU's name can omit its generation, so the family and the model follow."""
    first_core = Path("/proc/cpuinfo").read_text().partition("\n\n")[0]
    pairs = (line.partition(":") for line in first_core.splitlines())
    fields = {key.strip(): value.strip() for key, _, value in pairs}
    numbers = [f"{key} {fields[key]}" for key in ("cpu family", "model") if key in fields]
    name = fields.get("model name", os.uname().machine)
    return ", ".join([name, *numbers])[:MAX_DETAIL_LENGTH]

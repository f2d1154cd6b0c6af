import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from gradcode.monitoring.usage import measure_usage
from gradcode.protocol.messages import SpanReply

SPIN = "import time\nwhile time.process_time() < 0.2: pass"


def use_cpu(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end:
        pass


def test_cpu_time_is_counted_for_a_thread_pool_and_for_children():
    before = measure_usage(0)
    with ThreadPoolExecutor(2, "measured_pool") as pool:
        list(pool.map(use_cpu, [0.1, 0.2]))
        subprocess.run([sys.executable, "-c", SPIN], check=True)
        after = measure_usage(1)
    assert after.thread_seconds["measured_pool"] == pytest.approx(0.3, abs=0.05)
    assert after.child_seconds - before.child_seconds >= 0.17
    assert after.busy_seconds > before.busy_seconds
    reply = SpanReply(0, 1, after)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(reply), type=SpanReply) == reply

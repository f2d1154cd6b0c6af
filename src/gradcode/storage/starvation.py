"""Lengthens the intervals and timeouts of a replica that gets little CPU time.

An idle replica's polls take 6% of a core. With less than that, requests time out, and each timeout
costs a TLS handshake, so that none completes (journal/bugs/storage/starved-majority.md).
"""

MAX_TOLERATED_SLOWDOWN = 4.0
MIN_STARVED_FRACTION = 0.5  # Of the wall time, for which the thread has waited for a CPU.
MAX_TIME_FACTOR = 10.0
HALF_LIFE_S = 10.0  # The slowdown falls with the load, and that must not restore the load at once.


class Starvation:
    def __init__(self) -> None:
        self.time_factor = 1.0

    def record_window(
        self, elapsed_s: float, window_s: float, running_s: float, waiting_s: float
    ) -> None:
        """Take the thread's times in the last window_s, elapsed_s after the previous call."""
        is_starved = waiting_s >= MIN_STARVED_FRACTION * window_s
        slowdown = 1 + waiting_s / max(running_s, 1e-3) if is_starved else 1.0
        decayed = self.time_factor * 0.5 ** (elapsed_s / HALF_LIFE_S)
        factor = max(slowdown / MAX_TOLERATED_SLOWDOWN, decayed, 1.0)
        self.time_factor = min(factor, MAX_TIME_FACTOR)

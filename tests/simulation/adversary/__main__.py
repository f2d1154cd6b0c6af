"""`python -m simulation.adversary FIRST COUNT` searches COUNT schedules for a forgery."""

import argparse
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from gradcode.common.parallel import get_core_count
from simulation.adversary.attack import draw_attack
from simulation.adversary.checker import list_violations
from simulation.adversary.forgery import ForgerySimulation
from simulation.history import print_trace


def run_seed(seed: int, **counts: int) -> tuple[list[str], Counter[str]]:
    """Return the violations of a schedule, and what happened in it."""
    simulation = ForgerySimulation(draw_attack(seed, **counts))
    try:
        simulation.run_until()
    except Exception:
        return [f"exception: {traceback.format_exc(limit=-4)}"], Counter()
    events = Counter(event.kind for leader in simulation.leaders for event in leader.events.recent)
    for commit in simulation.history.commits:
        events.update(commit.record.metrics.event_counts.keys() - {"copies"})
    evidence = simulation.evidence
    events.update(f"contradicted {found.kind}" for found in evidence.contradictions.values())
    events["contradictions erased by a crash"] = evidence.count_lost()
    events["false parts at a replan"] = bool(evidence.replanned_parts)
    events["failover"] = len(simulation.leaders) - 1
    events[f"{len(simulation.schedule.worker_names):3} workers"] = 1
    return list(list_violations(simulation, evidence)), events


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("count", type=int, nargs="?", help="without it, print the seed's trace")
    parser.add_argument("--colluders", type=int, default=10, help="workers of the adversary")
    parser.add_argument("--max-colluders", type=int, default=10, help="coding.max_colluders")
    parser.add_argument("--processes", type=int, default=get_core_count())
    arguments = parser.parse_args()
    counts = {"colluder_count": arguments.colluders, "max_colluders": arguments.max_colluders}
    if arguments.count is None:
        simulation = ForgerySimulation(draw_attack(arguments.first_seed, **counts))
        print_trace(simulation, lambda: (simulation.attack, simulation.colluder_names))
    seeds = range(arguments.first_seed, arguments.first_seed + (arguments.count or 1))
    started_at, failures, total_events = time.monotonic(), Counter[str](), Counter[str]()
    with ProcessPoolExecutor(arguments.processes) as executor:
        results = executor.map(partial(run_seed, **counts), seeds, chunksize=8)
        for seed, (violations, events) in zip(seeds, results, strict=True):
            total_events += events
            for violation in violations[:1]:
                failures[violation.partition(":")[0]] += 1
                print(f"seed {seed}: {violation}", flush=True)
    print(", ".join(f"{kind}: {count}" for kind, count in sorted(total_events.items())))
    seconds = time.monotonic() - started_at
    print(f"{failures.total()} of {len(seeds)} schedules failed {dict(failures)}, {seconds:.0f} s")
    return int(failures.total() > 0)


if __name__ == "__main__":
    sys.exit(main())

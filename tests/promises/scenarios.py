"""The scenarios of the check. Each needs about four cores and 10 GB of memory."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import cycle

from history.partition_run import COLLUDERS, LEADER_FAULT_KINDS, RELAY_BEHAVIORS

from promises import nights, preload, workloads
from promises.faults import FLEET_KINDS, PARTITION_KINDS, SLOW_KINDS, STORAGE_KINDS, WORKER_KINDS

SMALL_CODE = ["coding.max_stragglers=1", "coding.max_liars=1", "coding.max_colluders=2"]
SMALL_CODE += ["coding.group_size=4"]  # Several lanes, so that the followers own slices.
SMALL_MODEL = ["model.parameters=20000", "training.batch_size=64", "storage.snapshot_interval=10"]
# The smallest model to which the bit budget applies as stated.
BUDGETED_MODEL = ["model.parameters=300000", "training.batch_size=128", "coding.shards=6"]
BUDGETED_MODEL += ["coding.shards_per_group=2", "coding.group_size=8"]
MAX_WORKER_COUNT = 250  # Each machine has a subnet of 10.0.0.0/16.
LIE_BEHAVIORS = ["off_by_one", "flip_bit", "sign_flip", "stale_gradient", "half_batch"]
OWNER_MESSAGES = ["OwnerPlan", "RouteOrder", "OwnerReport", "Total", "Verified", "Term"]
LARGE_MODEL_MESSAGES = [*OWNER_MESSAGES, "CopyOffer", "CopyRequest", "UpdateOffer"]


@dataclass(frozen=True)
class Scenario:
    run_workload: Callable
    worker_count: int
    settings: Sequence[str]
    fault_kinds: Sequence[str] = ()
    node_faults: Sequence[dict] = ()  # As in a fault file.
    patches: Sequence[Callable] = ()
    gpu_names: Sequence[str] = ()
    expected_features: Sequence[str] = ()
    bit_budget: float = 8.5
    keeps_all_versions: bool = True
    has_power_loss: bool = True  # It keeps a copy of every file that is ever synced.

    def list_initial_liars(self):
        names = {f"worker-{index}" for index in range(self.worker_count)}
        return [name for name in self.list_liars() if name in names]

    def list_liars(self):
        faults = [fault for fault in self.node_faults if fault["kind"] in ("lie", "collude")]
        return [name for fault in faults for name in fault["workers"]]


def create_lie(index, step, behavior="off_by_one", **options):
    fault = {"kind": "lie", "workers": [f"worker-{index}"], "step": step, "behavior": behavior}
    return fault | options


def create_relay_fault(name, behavior):
    return {"kind": "faulty_relay", "relays": [f"{name}/relay"], "step": 2, "behavior": behavior}


def list_late_faults(first_index):
    """Of the workers that join later, a third lie now and then, and a third have a faulty relay."""
    indexes = range(first_index, MAX_WORKER_COUNT - 1, 3)
    relay_names = [f"worker-{index + 1}" for index in indexes]
    lies = zip(indexes, cycle(LIE_BEHAVIORS), cycle(["both", "message", "fingerprint"]))
    return [
        *(create_lie(i, 0, name, target=target, probability=0.2) for i, name, target in lies),
        *map(create_relay_fault, relay_names, cycle(RELAY_BEHAVIORS)),
    ]


LATE_COLLUDERS = [f"worker-{index}" for index in range(24, MAX_WORKER_COUNT)]
SCENARIOS = {
    "colluders": Scenario(
        workloads.run_one_job,
        24,
        [*BUDGETED_MODEL, "coding.routing=merged", "storage.snapshot_interval=25"],
        [*PARTITION_KINDS, *SLOW_KINDS, *LEADER_FAULT_KINDS, *["replace_colluders"] * 10],
        [
            {"kind": "collude", "step": 30, "workers": COLLUDERS},
            {"kind": "collude", "workers": LATE_COLLUDERS, "probability": 0.1},
            *map(create_relay_fault, COLLUDERS + LATE_COLLUDERS, cycle(RELAY_BEHAVIORS)),
        ],
        [preload.select_large_model_paths],
        expected_features=[*LARGE_MODEL_MESSAGES, "packed shard", "TermCheck", "Trace"],
    ),
    "streams": Scenario(
        workloads.run_one_job,
        18,  # Two groups, so that roots forward updates even before the fleet grows.
        [*BUDGETED_MODEL, "coding.routing=merged", "storage.snapshot_interval=25"],
        [*STORAGE_KINDS, "corrupt_payload", *WORKER_KINDS, *3 * FLEET_KINDS, *SLOW_KINDS],
        [
            {"kind": "slow_compute", "count": 1, "resample": True},
            {"kind": "slow_reply", "count": 1, "resample": True},
            create_lie(0, 5),
            create_lie(1, 25, "equivocate"),
            create_lie(2, 45, "zero", target="fingerprint"),
            create_relay_fault("worker-3", "wrong_merge"),
            create_relay_fault("worker-4", "corrupt_downloads"),
            *list_late_faults(18),
        ],
        [preload.select_huge_model_paths],
        expected_features=[*LARGE_MODEL_MESSAGES, "packed shard"],
    ),
    "large": Scenario(
        workloads.run_one_job,
        9,
        [
            *SMALL_CODE,
            "model.parameters=17000000",
            "training.batch_size=96",
            "coding.shards=6",
            "coding.shards_per_group=2",
            "coding.routing=merged",
            "compression.update_bits=4",
            "storage.snapshot_interval=10",
            "storage.keep_versions=20",
        ],
        [
            *["kill_leader", "terminate_leader", "pause_machine", "empty_disk", "hang_disk"],
            *["isolate_site_of_leader", "cut_follower_from_workers", "slow_leader_disk"],
            *["kill_workers", "pause_workers", "restart_site"],
        ],
        [create_lie(0, 5), create_relay_fault("worker-1", "wrong_sum")],
        expected_features=[*OWNER_MESSAGES, "CopyOffer"],
        keeps_all_versions=False,
        has_power_loss=False,
    ),
    "queue": Scenario(
        workloads.run_queue,
        9,
        [*SMALL_CODE, *SMALL_MODEL, "training.validation_interval=10"],
        [*STORAGE_KINDS, *PARTITION_KINDS, *SLOW_KINDS, *FLEET_KINDS],
        [create_lie(0, 5)],
        expected_features=OWNER_MESSAGES,
        keeps_all_versions=False,
    ),
    "nights": Scenario(
        nights.run_nights,
        9,
        [*SMALL_CODE, *SMALL_MODEL, "training.steps=60"],
        [*STORAGE_KINDS, "isolate_site_of_leader", "slow_leader_disk", *FLEET_KINDS],
        [create_lie(0, 5)],
        keeps_all_versions=False,
    ),
    "gpu": Scenario(
        workloads.run_one_job,
        9,
        [*SMALL_CODE, *SMALL_MODEL, "compression.bit_budget=16"],
        [*STORAGE_KINDS, *WORKER_KINDS, "isolate_site_of_leader", *["lose_gpu"] * 4],
        [create_lie(0, 5), create_lie(8, 20, "flip_bit")],
        [preload.note_gpu_shards],
        ["coordinator-0", "coordinator-1", *(f"worker-{index}" for index in range(5))],
        ["GPU shard"],
        bit_budget=16,
    ),
    "growth": Scenario(
        workloads.run_growth,
        12,
        ["model.parameters=20000", "training.batch_size=128", "coding.shards=16"],
        patches=[preload.delay_shards],
        has_power_loss=False,
    ),
}

"""Starts an attempt: deals its audits, and sends its plan to dispatchers, relays and workers."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from gradcode.common.hashing import compute_identifier
from gradcode.protocol.dispatch_messages import GroupOrder, GroupPlan
from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.leader.adjudicator import Adjudicator
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.audits import AuditDeal, select_trusted_shards
from gradcode.protocol.leader.dispatchers import Dispatchers
from gradcode.protocol.leader.fleet import Fleet, Member, list_addresses
from gradcode.protocol.leader.planner import Placement
from gradcode.protocol.leader.recomputer import Recomputer
from gradcode.protocol.leader.step import Step
from gradcode.protocol.leader.verifier import Verifier
from gradcode.protocol.messages import LEADER, Plan, RelayDirectory, UpdateManifest
from gradcode.schema.task import FloatArray
from gradcode.training.numerics import TrainingState
from gradcode.training.shard import JobResources

VERSIONS_PER_DEAL = 8  # Auditors are drawn again after this many, or when the placement changes.
NONCE_SIZE = 16


@dataclass(frozen=True)
class Parent:
    """What a step is planned on."""

    state: TrainingState
    weights_id: str
    scales: FloatArray
    update: UpdateManifest | None = None


class Launcher:
    def __init__(
        self,
        environment: LeaderEnvironment,
        job: JobResources,
        term: int,
        fleet: Fleet,
        dispatchers: Dispatchers,
        adjudicator: Adjudicator,
        advance: Callable[[], None],
    ) -> None:
        self._environment, self._job, self._term = environment, job, term
        self._fleet, self._dispatchers, self._adjudicator = fleet, dispatchers, adjudicator
        self._advance = advance
        self._deal: tuple[object, AuditDeal] | None = None
        self._placement: Placement | None = None
        self._relays: dict[Member, None] = {}  # Of the previous attempt.
        self._dispatcher_names: dict[str, None] = {}  # Of the previous attempt.

    def create_step(
        self, parent: Parent, placement: Placement, slice_count: int, live_steps: list[bytes]
    ) -> Step:
        environment, job, now = self._environment, self._job, self._environment.get_time()
        version = parent.state.version + 1
        context = (version, parent.weights_id, parent.update, parent.scales.tobytes(), slice_count)
        nonce = environment.random.randbytes(NONCE_SIZE)
        step_id = compute_identifier(job.spec.job_id, self._term, nonce, context)
        plan = Plan(step_id, *context, (*live_steps, step_id), (self._term, now))
        attempt = Attempt(
            environment,
            job,
            self._fleet,
            self._dispatchers,
            plan,
            parent.scales,
            placement.groups,
            self._dispatchers.select_dispatchers(placement, now),
            now,
        )
        recomputer = Recomputer(
            environment,
            job,
            self._adjudicator.capacity,
            version,
            parent.weights_id,
            parent.scales,
            parent.state.weights,
        )
        deal = self._deal_audits(placement, version)
        verifier = Verifier(attempt, deal, recomputer, self._adjudicator)
        return Step(attempt, parent.state, verifier, self._advance)

    def start_step(self, step: Step, placement: Placement) -> None:
        attempt, deal = step.attempt, step.verifier.deal
        if placement is not self._placement:
            self._placement = placement
            self._send_directories(placement)
        relays = dict.fromkeys(relay for group in attempt.groups for relay in group.relays)
        step.collection.relays.start(relay for relay in self._relays if relay not in relays)
        self._relays = relays
        # A dispatcher that has lost its groups gets an empty plan, which ends their earlier steps.
        orders: defaultdict[str, list[GroupOrder]] = defaultdict(list)
        for group, placed in enumerate(attempt.groups):
            orders[attempt.dispatcher_names[group]].append(
                GroupOrder(
                    group,
                    tuple(member.identity for member in placed.members),
                    placed.holders,
                    tuple(relay.name for relay in placed.relays),
                    dict(deal.signer_counts[group]),
                )
            )
        names, self._dispatcher_names = self._dispatcher_names, dict.fromkeys(orders)
        for name in sorted(names | self._dispatcher_names, key=lambda name: name == LEADER):
            plan = replace(attempt.plan, dispatcher=name)
            order = GroupPlan(plan, self._fleet.timings.latencies, tuple(orders[name]))
            self._dispatchers.send_order(name, order)
        for member in placement.standby:
            self.send_standby_plan(member, attempt.plan)
        early_count = self._adjudicator.capacity.count_early_shards(len(deal.trusted))
        step.verifier.recomputer.prefetch(sorted(deal.trusted)[:early_count])

    def send_standby_plan(self, member: Member, plan: Plan) -> None:
        """Have a worker that takes no part in a step download its weights."""
        self._fleet.await_acknowledgement(member, self._environment.get_time())
        self._environment.send(member.name, plan)

    def _deal_audits(self, placement: Placement, version: int) -> AuditDeal:
        spec, latencies = self._job.spec, self._fleet.timings.latencies
        capacity = self._adjudicator.capacity.count_shards(latencies.step, latencies.shard)
        trusted = select_trusted_shards(spec, capacity)
        inputs = (placement, trusted, version // VERSIONS_PER_DEAL)
        if self._deal is None or self._deal[0] != inputs:
            deal = AuditDeal(spec, placement.groups, trusted, self._environment.random)
            self._deal = (inputs, deal)
        return self._deal[1].copy()

    def _send_directories(self, placement: Placement) -> None:
        """Tell each worker its group's relays, if they have changed."""
        directories = {group.site: list_addresses(group.relays) for group in placement.groups}
        sites = {member: group.site for group in placement.groups for member in group.members}
        sites |= {m: m.identity.site for m in placement.standby if m.identity.site in directories}
        for member, site in sites.items():
            if member.directory != directories[site]:
                member.directory = directories[site]
                self._environment.send(member.name, RelayDirectory(member.directory))

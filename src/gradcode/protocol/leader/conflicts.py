"""Decides which conflicts of one attempt the coordinator recomputes, and when.

A liar signs many shards, and one recomputation convicts it. Workers sign the others in its place.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Literal

from gradcode.protocol.leader.adjudicator import Adjudicator, Case
from gradcode.verification.check import Check


@dataclass(eq=False)
class Conflict:
    check: Check
    shard: int
    case: Case
    attestation_count: int  # That the case has stored. Its dispute shares the list with check.
    # "deferred": the signers that are not excluded agree, but are too few to include an honest one.
    state: Literal["waiting", "deferred", "running"] = "waiting"


class ConflictQueue:
    def __init__(
        self, adjudicator: Adjudicator, signer_count: int, add_case: Callable[[Check, int], Case]
    ) -> None:
        self._adjudicator, self._signer_count, self._add_case = adjudicator, signer_count, add_case
        self.suspect_names: set[str] = set()  # Their checksums are in dispute.
        self.open: dict[tuple[bytes, int], Conflict] = {}  # By key and shard.

    def start_cases(self, checks: Iterable[Check], is_closed: bool) -> None:
        """With is_closed, no audit is left."""
        for check in checks:
            for shard in sorted(check.conflicts):
                if (check.key, shard) not in self.open and not self._is_resolved(check, shard):
                    case = self._add_case(check, shard)
                    self.open[check.key, shard] = Conflict(check, shard, case, 0)
                elif (check.key, shard) not in self.open:
                    check.conflicts.remove(shard)
        for conflict in list(self.open.values()):
            self._update_state(conflict)
        running = [conflict for conflict in self.open.values() if conflict.state == "running"]
        suspects = set().union(*map(self._find_suspects, running))
        selected = []
        waiting = [conflict for conflict in self.open.values() if conflict.state == "waiting"]
        for conflict in sorted(waiting, key=lambda conflict: not _is_free(conflict)):
            minority = self._find_minority(conflict)
            if _is_free(conflict) or not minority or not minority <= suspects:
                suspects |= self._find_suspects(conflict)
                selected.append(conflict)
        if is_closed and not running and not selected:
            selected = list(self.open.values())[:1]  # No step waits for these.
        for conflict in selected:
            conflict.state = "running"
            self._adjudicator.start_case(conflict.case)

    def _update_state(self, conflict: Conflict) -> None:
        check, shard = conflict.check, conflict.shard
        if conflict.state != "running" and self._is_resolved(check, shard):
            check.conflicts.discard(shard)
            self._adjudicator.dismiss_case(self.open.pop((check.key, shard)).case)
            return
        if conflict.attestation_count < len(check.attestations[shard]):
            conflict.attestation_count = len(check.attestations[shard])
            self._adjudicator.update_case(conflict.case)
        if conflict.state == "running":
            return
        if self._is_undisputed(check, shard):
            conflict.state = "deferred"
            check.conflicts.discard(shard)
        else:
            conflict.state = "waiting"
            check.conflicts.add(shard)

    def _group_signers(self, check: Check, shard: int) -> dict[bytes, set[str]]:
        """Return the signers that are not excluded, by digest."""
        excluded_names = self._adjudicator.excluded_names
        signers = ((d, names - excluded_names) for d, names in check.signers[shard].items())
        return {digest: names for digest, names in signers if names}

    def _is_undisputed(self, check: Check, shard: int) -> bool:
        """Return whether no remaining signer contradicts another, or the accepted summary."""
        return len({*self._group_signers(check, shard), check.accepted.get(shard)} - {None}) <= 1

    def _is_resolved(self, check: Check, shard: int) -> bool:
        """Return whether the remaining signers are right, and the accepted summary with them."""
        signer_count = sum(map(len, self._group_signers(check, shard).values()))
        is_recomputed = check.get_recomputed_digest(shard) is not None
        return self._is_undisputed(check, shard) and (
            is_recomputed or signer_count >= self._signer_count
        )

    def _find_suspects(self, conflict: Conflict) -> set[str]:
        """Return the minority, and any other signer that is known to be suspect."""
        signers = set().union(*conflict.check.signers[conflict.shard].values())
        return self._find_minority(conflict) | (signers & self.suspect_names)

    def _find_minority(self, conflict: Conflict) -> set[str]:
        """Return the signers that a recomputation would probably convict."""
        signers = self._group_signers(conflict.check, conflict.shard)
        return set().union(*sorted(signers.values(), key=len)[:-1])


def _is_free(conflict: Conflict) -> bool:
    return conflict.case.recomputer.has_started(conflict.shard)

"""What the coalition does in one attempt at a version, and the attacks that are made of that."""

from dataclasses import dataclass, fields, replace
from random import Random
from typing import Literal, get_args

# The first frame or write of this kind in an attempt starts Tactic.interruption.
Trigger = Literal["plan", "encode", "key", "lie", "trace", "repair", "note", "release", "save"]


@dataclass(frozen=True)
class Tactic:
    """The defaults follow the protocol, without any delay."""

    # Of the target shard. "prime" looks like a wraparound; "energies" would change the scales.
    forgery: Literal["", "negation", "unit", "prime", "extreme", "loss", "energies"] = ""
    # Who puts a forged gradient into the sum.
    carrier: Literal["", "parts", "relay", "both"] = ""
    # With "split", every second colluder signs the truth; with "distinct", each its own lie.
    attestation: Literal["true", "forged", "split", "distinct", "withheld"] = "true"
    # "blame" attributes a relay's forgery to a group; "blame_unknown_round" also cites a part that
    # cannot be checked; "blame_with_collision" hides a second error in the other groups' sum.
    trace: Literal["true", "withheld", "blame", "blame_unknown_round", "blame_with_collision"] = (
        "true"
    )
    # Whatever is sent once a key is known has an error that this key cannot detect.
    adds_collisions: bool = False
    repair: Literal["true", "forged", "withheld"] = "true"
    error_report: Literal["", "overflow", "non_finite", "error", "unavailable"] = ""
    hides_overflow: bool = False
    withheld_parts: Literal["", "all", "most_relays", "one_relay"] = ""
    # "drop_two" drops as many parts of a round as it can without becoming a suspect.
    relay_fault: Literal[
        "", "drop_two", "drop_honest", "drop_all", "false_receipts", "false_parity"
    ] = ""
    # Honest attestations that the network delays: those of the target shard, or all.
    delayed_attestations: Literal["", "target", "all"] = ""
    trigger: Trigger = "key"
    interruption: Literal[
        "", "crash_leader", "cut_dispatchers", "cut_honest_workers", "reconnect", "restart"
    ] = ""


FORGERY = Tactic("negation", "both", "forged", delayed_attestations="target")
WRONG_PARTS = Tactic("negation", "parts")
WRONG_SUM = Tactic("unit", "relay", adds_collisions=True)
# The attempts of a run cycle through the tactics of its attack.
ATTACKS: dict[str, tuple[Tactic, ...]] = {
    "forgery": (FORGERY,),
    # Keep a parent unverified, forge its child, and have both refused once an honest worker audits.
    "free_retry": (
        Tactic(attestation="withheld", delayed_attestations="all"),
        replace(FORGERY, trigger="lie", interruption="cut_dispatchers"),
        replace(WRONG_PARTS, attestation="withheld", delayed_attestations="all"),
        replace(FORGERY, trigger="lie", interruption="crash_leader"),
    ),
    # Get honest relays and workers put on probation, so that colluders get the audits.
    "empty_the_pool": (
        Tactic(withheld_parts="most_relays", relay_fault="drop_honest"),
        Tactic(relay_fault="drop_honest", delayed_attestations="all"),
        Tactic(relay_fault="drop_honest", delayed_attestations="all"),
        FORGERY,
        FORGERY,
    ),
    "lie_and_refuse": (
        replace(WRONG_PARTS, trigger="repair", repair="withheld", interruption="cut_dispatchers"),
        replace(WRONG_PARTS, attestation="forged", trigger="lie", interruption="restart"),
        replace(WRONG_PARTS, trigger="trace", interruption="cut_honest_workers"),
    ),
    "lie_and_crash": (replace(FORGERY, trigger="note", interruption="crash_leader"),),
    "false_loss": (replace(FORGERY, forgery="loss"),),
    "false_scales": (replace(FORGERY, forgery="energies"), Tactic(error_report="overflow")),
    "hidden_overflow": (replace(FORGERY, forgery="", hides_overflow=True),),
    "collision_after_reroute": (replace(WRONG_SUM, trace="withheld"),),
    "collision_in_trace": (replace(WRONG_SUM, trace="blame_with_collision"),),
    "collision_in_repair": (
        replace(WRONG_SUM, forgery="prime", trace="blame", repair="forged"),
        replace(WRONG_PARTS, adds_collisions=True, repair="forged"),
    ),
    "speculative_parent": (
        Tactic("extreme", "relay", trace="blame_unknown_round", delayed_attestations="all"),
        Tactic(error_report="non_finite"),
        FORGERY,
    ),
    "shortfall": (replace(FORGERY, trigger="encode", interruption="cut_honest_workers"),),
}


def mutate_tactic(tactic: Tactic, rate: float, random: Random) -> Tactic:
    """Draw each field again with probability rate."""
    changes = {
        field.name: random.choice(get_args(field.type) or (False, True))
        for field in fields(tactic)
        if random.random() < rate
    }
    return replace(tactic, **changes)

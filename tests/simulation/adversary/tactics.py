"""What the coalition does in one attempt at a version, and the attacks that are made of that."""

from dataclasses import dataclass, fields, replace
from random import Random
from typing import Literal, get_args

# The first frame or write of this kind in an attempt starts Tactic.interruption.
Trigger = Literal["plan", "encode", "key", "lie", "trace", "note", "save"]
Interruption = Literal[
    "",
    "crash_leader",
    "depose_leader",
    "cut_followers",
    "cut_honest_workers",
    "reconnect",
    "restart",
    "replace_keys",  # Colluders reconnect with other keys, as after a new enrollment.
    "stop_heartbeats",
    "flood",  # Colluders and relays also send mutated frames, with valid signatures.
]
InvalidPart = Literal[
    "",
    "signature",
    "size",  # Above the limit.
    "header",
    "unequal_size",  # Signed and well formed, but longer than the other senders' parts.
    "undecodable",  # Signed and of the right size, but the decoded bytes do not unpack.
    "point",  # The true part at the point of the bundle's last sender.
]
RelayFault = Literal[
    "",
    "drop_two",  # Senders of each bundle.
    "drop_honest",
    "drop_all",
    "withheld_terms",  # With an empty backlog.
    "false_backlog",  # It withholds its terms, and says that it has heard only colluders.
    "false_parity",  # It accuses right parts.
    "unsigned_parity",  # It accuses parts that nobody has signed.
    "withheld_updates",
    "corrupt_updates",
]


@dataclass(frozen=True)
class Tactic:
    """The defaults follow the protocol, without any delay."""

    # Of the target shard. "prime" looks like a wraparound; "energies" would change the scales.
    forgery: Literal["", "negation", "unit", "prime", "extreme", "loss", "energies"] = ""
    # Who puts a forged gradient into the sum. A "root" does so in a merged sum.
    carrier: Literal["", "parts", "relay", "root", "both"] = ""
    # With "split", every second colluder signs the truth; with "distinct", each its own lie.
    attestation: Literal["true", "forged", "split", "distinct", "withheld"] = "true"
    # "blame" attributes a relay's forgery to right parts; "blame_unsigned" changes their digests.
    trace: Literal["true", "withheld", "blame", "blame_unsigned"] = "true"
    # Whatever is sent once a key is known has an error that this key cannot detect.
    adds_collisions: bool = False
    shows_forged_checksum: bool = False
    signs_parts_with_second_key: bool = False
    error_report: Literal["", "overflow", "non_finite", "error", "unavailable"] = ""
    hides_overflow: bool = False
    withheld_parts: Literal["", "all", "most_relays", "one_relay"] = ""
    invalid_part: InvalidPart = ""  # Is sent in place of each withheld part.
    relay_fault: RelayFault = ""
    # Only a third of the relays forge, also in terms that lack the target shard.
    has_few_forging_relays: bool = False
    # With "reopened", the relays that do not forge withhold the terms of a reopened slice.
    withheld_merge: Literal["", "input", "sum", "reopened"] = ""
    # The copies of a term for the coordinators that do not own its slice. With "true", only the
    # owner gets the forgery; with "forged", only they do.
    copies: Literal["", "true", "forged", "withheld"] = ""
    # Honest attestations that the network delays: those of the target shard, or all.
    delayed_attestations: Literal["", "target", "all"] = ""
    trigger: Trigger = "key"
    interruption: Interruption = ""


FORGERY = Tactic("negation", "both", "forged", delayed_attestations="target")
WRONG_PARTS = Tactic("negation", "parts")
WRONG_SUM = Tactic("unit", "relay", adds_collisions=True)
FEW_WRONG_SUMS = Tactic("unit", "relay", has_few_forging_relays=True)

# The attempts of a run cycle through the tactics of its attack.
ATTACKS: dict[str, tuple[Tactic, ...]] = {
    "forgery": (FORGERY,),
    # Keep a parent unverified, forge its child, and have both refused once an honest worker audits.
    "free_retry": (
        Tactic(attestation="withheld", delayed_attestations="all"),
        replace(FORGERY, trigger="lie", interruption="cut_followers"),
        replace(WRONG_PARTS, attestation="withheld", delayed_attestations="all"),
        replace(FORGERY, trigger="lie", interruption="crash_leader"),
    ),
    # Get honest relays and workers put on probation, so that colluders get the audits.
    "empty_the_pool": (
        Tactic(withheld_parts="most_relays", relay_fault="drop_honest"),
        Tactic(relay_fault="false_backlog", delayed_attestations="all"),
        Tactic(relay_fault="drop_honest", delayed_attestations="all"),
        FORGERY,
        FORGERY,
    ),
    "lie_and_refuse": (
        replace(WRONG_PARTS, trigger="trace", interruption="cut_followers"),
        replace(WRONG_PARTS, attestation="forged", trigger="lie", interruption="restart"),
        replace(WRONG_PARTS, trigger="trace", interruption="cut_honest_workers"),
    ),
    "lie_and_crash": (
        replace(FORGERY, trigger="note", interruption="crash_leader"),
        replace(WRONG_PARTS, trigger="trace", interruption="depose_leader"),
    ),
    "false_loss": (replace(FORGERY, forgery="loss"),),
    "false_scales": (replace(FORGERY, forgery="energies"), Tactic(error_report="overflow")),
    "hidden_overflow": (replace(FORGERY, forgery="", hides_overflow=True),),
    "collision_after_reroute": (replace(WRONG_SUM, trace="withheld"),),
    "collision_after_trace": (replace(WRONG_SUM, trace="blame"),),
    "collision_in_parts": (replace(WRONG_PARTS, adds_collisions=True),),
    "speculative_parent": (
        Tactic("extreme", "relay", trace="blame_unsigned", delayed_attestations="all"),
        Tactic(error_report="non_finite"),
        FORGERY,
    ),
    "shortfall": (replace(FORGERY, trigger="encode", interruption="cut_honest_workers"),),
    "second_key": (
        replace(WRONG_PARTS, signs_parts_with_second_key=True),
        replace(WRONG_PARTS, trigger="encode", interruption="replace_keys"),
        replace(FORGERY, trigger="key", interruption="replace_keys"),
    ),
    "framed_root": (
        replace(FEW_WRONG_SUMS, trace="blame_unsigned", withheld_merge="reopened"),
        Tactic("unit", "root", withheld_merge="input"),
        Tactic("unit", "root", adds_collisions=True),
    ),
    "equivocated_copies": (
        replace(WRONG_SUM, copies="true"),
        replace(WRONG_SUM, copies="forged"),
        replace(FORGERY, copies="withheld"),
    ),
    "invalid_parts": tuple(
        Tactic(withheld_parts="all", invalid_part=kind) for kind in get_args(InvalidPart)[::-1]
    ),
    "false_outage": (Tactic(error_report="unavailable"),),
    "penalty_evasion": (
        Tactic(relay_fault="false_parity", interruption="stop_heartbeats"),
        Tactic(relay_fault="unsigned_parity", interruption="stop_heartbeats"),
    ),
    "flood": (replace(FORGERY, trigger="plan", interruption="flood"),),
}


def mutate_tactic(tactic: Tactic, rate: float, random: Random) -> Tactic:
    """Draw each field again with probability rate."""
    changes = {
        field.name: random.choice(get_args(field.type) or (False, True))
        for field in fields(tactic)
        if random.random() < rate
    }
    return replace(tactic, **changes)

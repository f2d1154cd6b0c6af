"""Frames that pass the transport's type check, with hostile field values and valid signatures."""

from random import Random
from typing import Any, get_args

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.protocol import messages, statements
from gradcode.protocol.messages import Message
from simulation.processes import Process

Frame = tuple[Message, Buffer]
INTEGERS = (-(2**63), -1, 0, 1, 2, 3, 7, 2**31, 2**64 - 1)
FLOATS = (float("nan"), float("inf"), -1.0, 0.0, 5e-324, 80_000.0, 1e308)
STRINGS = ("", "worker-0", "worker-1", "relay-0", "x" * 5000)


def mutate_value(value: Any, random: Random) -> Any:
    """Return another value of the same type."""
    match value:
        case bool():
            return not value
        case int():
            return random.choice((*INTEGERS, max(min(value, 2**63), 1) - 1))
        case float():
            return random.choice(FLOATS)
        case str():
            return random.choice(STRINGS)
        case bytes():
            flipped = bytes(byte ^ (index == len(value) // 2) for index, byte in enumerate(value))
            extremes = (b"\xff" * len(value), random.randbytes(len(value)))
            return random.choice((b"", value[:-1], value + b"\0", flipped, *extremes))
        case None:
            return random.choice((None, 0, -1))
        case Struct() if not value.__struct_fields__:
            return value
        case Struct():
            names = value.__struct_fields__
            name = random.choice(names)
            return replace(value, **{name: mutate_value(getattr(value, name), random)})
        case dict() if value:
            key = random.choice(list(value))
            added = {mutate_value(key, random): value[key]}
            return random.choice(
                ({}, value | added, value | {key: mutate_value(value[key], random)})
            )
        case {}:
            return {random.choice(INTEGERS): (random.choice(STRINGS),)}
        case ():
            return (random.choice(INTEGERS),)
        case _:
            return random.choice(((), value * 2, value[:-1], _mutate_item(value, random)))


def _mutate_item(items: tuple[Any, ...], random: Random) -> tuple[Any, ...]:
    index = random.randrange(len(items))
    return (*items[:index], mutate_value(items[index], random), *items[index + 1 :])


def _create_unrequested_message(step_id: bytes, role: str, random: Random) -> Message:
    """Return any message of the role, and sometimes one of the other role."""
    index, digest = random.randrange(4), step_id.hex()
    kind = random.choice(get_args(messages.ErrorReport.__annotations__["kind"]))
    part = messages.Part(step_id, (index, index + 1), index, (0, 1), (), b"")
    entries = ((messages.SignedPart("worker-0", part, step_id),),)
    common = (messages.BlobRequest((digest,), digest, (index,)), messages.Blob(digest))
    by_role = {
        "worker": (
            messages.Probe("job", "probe", 1.0, ""),
            messages.SyncRequest((digest,)),
            messages.Ready(step_id),
            messages.BudgetSpent(step_id, index),
            messages.VersionBudgetSpent(index, index),
            messages.Progress(step_id, index, b"", (index,)),
            messages.ErrorReport(step_id, index, kind, "", b""),
            part,
            messages.Attestation(step_id, step_id[:8], (index,), (step_id,), b"", 0),
        ),
        "relay": (
            messages.Term(step_id, index, 0, (0,)),
            messages.Term(step_id, index, 0, (0, 1)),
            messages.Backlog(step_id, 0, {index: {"worker-0": index}}),
            messages.Accusation(step_id, entries, random.choice((None, 0))),
            messages.Usage(index, step_id, index << 20),
            messages.UpdateSlice(index),
        ),
    }
    role = role if random.random() < 0.98 else random.choice(list(by_role))
    return random.choice((*by_role[role], common[0] if random.random() < 0.9 else common[1]))


def sign_frame(message: Message, payload: bytes, process: Process) -> Frame:
    keys = process.simulation.history.keys
    match message:
        case messages.Part():
            statement = statements.encode_part_statement(message, compute_short_digest(payload))
        case messages.Attestation() if message.key_prefix in keys:
            statement = statements.encode_attestation_statement(
                message.step_id, keys[message.key_prefix], message.shards, message.digests
            )
        case messages.ErrorReport():
            statement = statements.encode_error_statement(
                message.step_id, message.shard, message.kind
            )
        case _:
            return message, payload
    return replace(message, signature=process.sign(statement)), payload


def _is_well_typed(message: Message) -> bool:
    try:
        msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))
    except msgspec.ValidationError:
        return False
    return True


def mutate_frame(message: Message, payload: Buffer, random: Random, process: Process) -> Frame:
    payload = bytes(payload)
    if random.random() < 0.2:
        step_id = getattr(message, "step_id", b"")
        message = _create_unrequested_message(step_id, process.identity.role, random)
    if payload and random.random() < 0.2:
        payload = mutate_value(payload, random)
    elif random.random() < 0.9 and _is_well_typed(mutated := mutate_value(message, random)):
        message = mutated
    return sign_frame(message, payload, process) if random.random() < 0.9 else (message, payload)

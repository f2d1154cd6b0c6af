"""Frames that pass the transport's type check, with hostile field values and valid signatures."""

from random import Random
from typing import Any, get_args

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
        case Struct():
            names = [name for name in value.__struct_fields__ if name != "kind"]
            name = random.choice(names)
            return replace(value, **{name: mutate_value(getattr(value, name), random)})
        case (bytes(), int(), str()):  # An arrival of a Receipt has a fixed length.
            return _mutate_item(value, random)
        case dict() if any(isinstance(item, Struct) for item in value.values()):
            name = random.choice(list(value))
            mutated = value | {name: mutate_value(value[name], random)}
            return random.choice(({}, value | {random.choice(STRINGS): value[name]}, mutated))
        case dict():
            return {random.choice(STRINGS): random.choice(STRINGS)}
        case ():
            return value
        case _:
            return random.choice(((), value * 2, value[:-1], _mutate_item(value, random)))


def _mutate_item(items: tuple[Any, ...], random: Random) -> tuple[Any, ...]:
    index = random.randrange(len(items))
    return (*items[:index], mutate_value(items[index], random), *items[index + 1 :])


def _create_unrequested_message(step_id: bytes, random: Random) -> Message:
    """Return a message of any type, whatever the sender's role."""
    index = random.randrange(4)
    kind = random.choice(get_args(messages.ErrorReport.__annotations__["kind"]))
    part = messages.Part(step_id, step_id, index, b"")
    digest = messages.PartDigest("worker-0", step_id, index, step_id, b"")
    slice_sum = messages.SliceSum(step_id, index, (0,), (digest,), b"", b"")
    return random.choice(
        (
            messages.Probe("job", "probe", 1.0, ""),
            messages.Ready(step_id, 0),
            messages.Progress(step_id, index, 1.0),
            messages.ErrorReport(step_id, index, kind, "", b""),
            part,
            messages.Attestation(step_id, step_id[:8], (index,), (step_id,), b""),
            messages.Receipt(step_id, ((step_id, index, "worker-0"),)),
            slice_sum,
            messages.MergedSum(step_id, index, {"relay-0": slice_sum}, b"", b""),
            messages.MergeFailure(step_id, index, ("relay-0", "relay-1")),
            messages.TraceReply(step_id, index, (messages.TracedGroup(0, b"", (digest,)),), b""),
            messages.TracedSum(step_id, index, 0),
        )
    )


def sign_frame(message: Message, payload: bytes, process: Process) -> Frame:
    history, sign = process.simulation.history, process.sign
    keys, traces = history.keys, history.traces
    digest = compute_short_digest(payload)
    match message:
        case messages.Part():
            statement = statements.encode_part_statement(
                message.round_id, message.slice_index, digest
            )
        case messages.Attestation() if message.key_prefix in keys:
            statement = statements.encode_attestation_statement(
                message.step_id, keys[message.key_prefix], message.shards, message.digests
            )
        case messages.ErrorReport():
            statement = statements.encode_error_statement(
                message.step_id, message.shard, message.kind
            )
        case messages.SliceSum() | messages.MergedSum():
            message = replace(message, digest=digest) if payload else message
            statement = statements.encode_sum_statement(message)
        case messages.TraceReply() if (cell := (message.step_id, message.slice_index)) in traces:
            statement = statements.encode_trace_statement(traces[cell], message.groups)
        case _:
            return message, payload
    return replace(message, signature=sign(statement)), payload


def mutate_frame(message: Message, payload: Buffer, random: Random, process: Process) -> Frame:
    payload = bytes(payload)
    if random.random() < 0.2:
        message = _create_unrequested_message(getattr(message, "step_id", b""), random)
    if payload and random.random() < 0.2:
        payload = mutate_value(payload, random)
    elif random.random() < 0.9:
        message = mutate_value(message, random)
    return sign_frame(message, payload, process) if random.random() < 0.9 else (message, payload)

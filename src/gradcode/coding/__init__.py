"""The polynomial gradient code over a prime field."""

from gradcode.coding.decoding import (
    Decoded,
    decode_messages,
    decode_shard_messages,
    lift_residues,
    repair_wraparound,
    unpack_residues,
)
from gradcode.coding.encoding import (
    encode_message,
    get_message_size,
    get_symbol_count,
    pack_residues,
)
from gradcode.coding.field import compute_coefficients
from gradcode.coding.placement import place_shards

__all__ = [
    "Decoded",
    "compute_coefficients",
    "decode_messages",
    "decode_shard_messages",
    "encode_message",
    "get_message_size",
    "get_symbol_count",
    "lift_residues",
    "pack_residues",
    "place_shards",
    "repair_wraparound",
    "unpack_residues",
]

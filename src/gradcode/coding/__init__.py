"""The Reed-Solomon code over a prime field. byte_code has the one for packed integers."""

from gradcode.coding.decoding import decode_codeword, is_codeword, lift_residues
from gradcode.coding.encoding import encode_message, get_message_size
from gradcode.coding.field import POINT_COUNT, get_point_coefficients

__all__ = [
    "POINT_COUNT",
    "decode_codeword",
    "encode_message",
    "get_message_size",
    "get_point_coefficients",
    "is_codeword",
    "lift_residues",
]

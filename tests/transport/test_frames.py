import contextlib
import random
import tracemalloc

import msgspec
import pytest

from gradcode.transport.frames import (
    CHUNK_SIZE,
    PREFIX,
    FrameError,
    FrameLimits,
    FrameParser,
    count_stream_bytes,
    encode_header,
    get_wire_size,
    split_frame,
)

LIMITS = FrameLimits(max_header_size=50_000, max_payload_size=4 * CHUNK_SIZE)


class Report(msgspec.Struct, tag=True):
    shards: list[int]
    text: str


class Ping(msgspec.Struct, tag=True):
    pass


def create_parser(frames):
    decoder = msgspec.msgpack.Decoder(Report | Ping)
    return FrameParser(decoder.decode, LIMITS, lambda *frame: frames.append(frame))


def encode_frame(message, payload=b""):
    header = encode_header(message)
    if not payload:
        return PREFIX.pack(len(header), 0) + header
    data = b"".join(b"".join(fragment) for fragment in split_frame(header, memoryview(payload)))
    assert len(data) == count_stream_bytes(len(header), len(payload))
    return data


def generate_frames(generator, payload_sizes):
    return [
        (
            generator.choice([Ping(), Report([index, 300], "é" * generator.choice([0, 5, 40]))]),
            generator.randbytes(generator.choice(payload_sizes)),
        )
        for index in range(6)
    ]


def feed_in_pieces(parser, data, generator):
    offset = 0
    while offset < len(data):
        piece = data[offset : offset + generator.choice([1, 3, 8, 100, 16_384, 700_000])]
        if len(parser.window) >= len(piece) and generator.random() < 0.5:
            parser.window[: len(piece)] = piece
            parser.advance(len(piece))
        else:
            parser.feed(piece)
        offset += len(piece)


def test_frames_survive_any_segmentation():
    generator = random.Random(0)
    sizes = [0, 1, 100, CHUNK_SIZE - 1, CHUNK_SIZE, CHUNK_SIZE + 1, 3 * CHUNK_SIZE]
    for _ in range(100):
        frames, parsed = generate_frames(generator, sizes), []
        data = b"".join(encode_frame(*frame) for frame in frames)
        feed_in_pieces(create_parser(parsed), data, generator)
        assert parsed == [(m, p, get_wire_size(m, len(p))) for m, p in frames]


def test_mutated_streams_give_valid_frames_or_frame_error():
    generator, error_count = random.Random(1), 0
    for _ in range(5000):
        frames, parsed = generate_frames(generator, [0, 0, 3, 30]), []
        data = bytearray(b"".join(encode_frame(*frame) for frame in frames))
        for _ in range(generator.randint(1, 3)):
            start, size = generator.randrange(len(data)), generator.randint(1, 4)
            data[start : start + generator.choice([0, size])] = generator.randbytes(size)
        try:
            feed_in_pieces(create_parser(parsed), bytes(data), generator)
        except FrameError:
            error_count += 1
        assert all(isinstance(message, Report | Ping) for message, _, _ in parsed)
        assert sum(len(payload) for _, payload, _ in parsed) <= len(data)
    assert 0 < error_count < 5000


START_OF_LARGE_FRAME = encode_frame(Ping(), bytes(CHUNK_SIZE + 5))[: -PREFIX.size - 5]
NESTED_HEADER = encode_header(Ping()).replace(b"\x81", b"\x82", 1) + b"\xa1x" + b"\x91" * 40_000


@pytest.mark.parametrize(
    ("data", "reason"),
    [
        (PREFIX.pack(LIMITS.max_header_size + 1, 0), "header size"),
        (PREFIX.pack(1, LIMITS.max_payload_size + 1), "payload size"),
        (PREFIX.pack(0, 0), "unexpected chunk"),
        (PREFIX.pack(0, 5), "unexpected chunk"),
        (START_OF_LARGE_FRAME + PREFIX.pack(0, 6), "unexpected chunk"),
        (START_OF_LARGE_FRAME + encode_frame(Ping(), b"x"), "previous one"),
        (encode_frame({"type": "Unknown"}), "malformed header"),
        (PREFIX.pack(len(NESTED_HEADER), 0) + NESTED_HEADER, "malformed header"),
    ],
    ids=lambda value: value if isinstance(value, str) else len(value),
)
def test_invalid_frame_is_rejected(data, reason):
    with pytest.raises(FrameError, match=reason):
        create_parser([]).feed(data)


HUGE_LIST_HEADER = encode_header(Report([], "")).replace(b"\x90", b"\xdd\x7f\xff\xff\xff")


@pytest.mark.parametrize(
    "data",
    [
        PREFIX.pack(2**32 - 1, 0),
        PREFIX.pack(len(encode_header(Ping())), 2**32 - 1) + encode_header(Ping()),
        PREFIX.pack(len(HUGE_LIST_HEADER), 0) + HUGE_LIST_HEADER,
    ],
)
def test_huge_claimed_length_is_rejected_before_allocation(data):
    with contextlib.ExitStack() as cleanup:
        tracemalloc.start()
        cleanup.callback(tracemalloc.stop)
        with pytest.raises(FrameError):
            create_parser([]).feed(data)
        assert tracemalloc.get_traced_memory()[1] < 1_000_000

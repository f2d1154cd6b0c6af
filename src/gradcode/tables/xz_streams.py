"""Reads concatenated xz streams. The lzma module takes a corrupt later stream for the end."""

import io
from lzma import LZMADecompressor
from typing import IO, Any

READ_SIZE = 1 << 16


class XzReader(io.RawIOBase):
    def __init__(self, file: IO[bytes]) -> None:
        self._file, self._decompressor = file, LZMADecompressor()

    def readable(self) -> bool:
        return True

    def _read_stream_start(self) -> bytes:
        """Return the first bytes of the next stream, after its padding; none at the file's end."""
        data = self._decompressor.unused_data.lstrip(b"\0")
        while not data and (block := self._file.read(READ_SIZE)):
            data = block.lstrip(b"\0")
        return data

    def readinto(self, buffer: Any) -> int:
        while True:
            data = b""
            if self._decompressor.eof:
                if not (data := self._read_stream_start()):
                    return 0
                self._decompressor = LZMADecompressor()
            elif self._decompressor.needs_input and not (data := self._file.read(READ_SIZE)):
                raise EOFError("the file ends within a compressed stream")
            if output := self._decompressor.decompress(data, len(buffer)):
                buffer[: len(output)] = output
                return len(output)

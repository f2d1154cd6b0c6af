"""The channel of faulty nodes that share a file system."""

import os
from contextlib import suppress
from pathlib import Path
from tempfile import NamedTemporaryFile


class DirectoryChannel:
    """Implements effects.Channel. Each value is a file.

    It lies beside the nodes' credentials directories, so the nodes of `train` share one.
    """

    def __init__(self, credentials_directory: Path) -> None:
        self.directory = credentials_directory.parent / "fault-channel"

    def get_value(self, key: str) -> str | None:
        try:
            return (self.directory / key).read_text()
        except FileNotFoundError:
            return None

    def propose_value(self, key: str, value: str) -> str:
        if (stored := self.get_value(key)) is not None:
            return stored
        self.directory.mkdir(exist_ok=True)
        with NamedTemporaryFile("w", dir=self.directory) as file, suppress(FileExistsError):
            file.write(value)
            file.flush()
            os.link(file.name, self.directory / key)  # Atomic, and never replaces a value.
        return (self.directory / key).read_text()

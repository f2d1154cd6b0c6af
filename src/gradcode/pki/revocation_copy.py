"""A coordinator's copy of revoked names and key generations, which no data restore reverts."""

import logging
import re
from collections.abc import Iterable, Mapping
from pathlib import Path

from gradcode.common.atomic_files import write_atomically
from gradcode.pki.credentials import Credentials

logger = logging.getLogger(__name__)


def _write_lines(path: Path, lines: Iterable[str]) -> None:
    try:
        write_atomically(path, "".join(f"{line}\n" for line in lines).encode())
    except OSError as error:
        logger.warning("cannot copy the revocations to %s: %s", path, error)


def select_later_generations(
    generations: Mapping[str, int], known_generations: Mapping[str, int]
) -> dict[str, int]:
    return {name: n for name, n in generations.items() if n > known_generations.get(name, 0)}


class RevocationCopy:
    """Two files in the credentials directory.

    Each line of revoked-CLUSTER_ID.txt is NAME, and of replaced-CLUSTER_ID.txt NAME GENERATION.
    """

    def __init__(self, credentials: Credentials) -> None:
        self._path = credentials.directory / f"revoked-{credentials.cluster.cluster_id}.txt"
        data = self._path.read_bytes() if self._path.exists() else b""
        self.names = frozenset(data.decode(errors="replace").split())
        path = self._path.with_name(f"replaced-{credentials.cluster.cluster_id}.txt")
        text = path.read_text(errors="replace") if path.exists() else ""
        rows = re.findall(r"^(\S+) ([0-9]{1,19})$", text, re.MULTILINE)
        self.key_generations = {name: int(generation) for name, generation in rows}
        self._generations_path = path

    def get_key_generation(self, name: str) -> int:
        return self.key_generations.get(name, 0)

    def add_key_generations(self, generations: Mapping[str, int]) -> None:
        """This blocks if one of generations replaces a key."""
        if changes := select_later_generations(generations, self.key_generations):
            self.key_generations |= changes
            rows = sorted(self.key_generations.items())
            lines = (f"{name} {generation}" for name, generation in rows if name.split() == [name])
            _write_lines(self._generations_path, lines)

    def add_names(self, names: Iterable[str]) -> None:
        """names must be saved revocations. This blocks if one of them is new."""
        if (merged := self.names.union(names)) == self.names:
            return
        self.names = merged
        # Release 0.2.0 revoked any text, and one with whitespace would be read as other names.
        _write_lines(self._path, (name for name in sorted(merged) if name.split() == [name]))

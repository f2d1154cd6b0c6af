"""The release number and the digest of the source code. The build imports this module too."""

import hashlib
from pathlib import Path

RELEASE_NUMBER = "0.5.0"
SOURCE_SUFFIXES = (".py", ".c", ".cu", ".h")


def compute_source_digest(root: Path) -> str:
    digest = hashlib.sha256()
    for path in sorted(path for path in root.rglob("*") if path.suffix in SOURCE_SUFFIXES):
        digest.update(f"{path.relative_to(root)}\0".encode())
        digest.update(hashlib.sha256(path.read_bytes()).digest())
    return digest.hexdigest()


# Nodes run together only if this is equal, and pip replaces a package only if it differs.
# Computed at import: an upgrade on disk does not change the code of a running process.
VERSION = f"{RELEASE_NUMBER}+src{compute_source_digest(Path(__file__).parent)[:16]}"

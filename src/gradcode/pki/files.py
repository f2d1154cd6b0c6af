"""Writes the files of a credentials directory. Every private key is written by write_key."""

import fcntl
import os
import stat
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
import tomli_w
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gradcode.common.atomic_files import create_parents, open_atomically
from gradcode.errors import InputError
from gradcode.pki.credentials import CLUSTER_FILE
from gradcode.schema.cluster import ClusterConfig

PrivateKey = Ed25519PrivateKey | EllipticCurvePrivateKey
WRITE_THREAD_COUNT = 16  # For many directories, whose writes mostly wait for fsync.


def create_private_directory(path: Path) -> None:
    """Give path the mode 0700, unless it is a directory that others need, such as /tmp."""
    try:
        if not path.is_dir():
            create_credentials_parents(path)
            path.mkdir(mode=0o700, exist_ok=True)
            inherit_owner(path, path.parent)
        mode = path.stat().st_mode
        if mode & 0o077 and (mode & stat.S_ISVTX or any(path.glob("*/*/"))):
            raise InputError(
                f"{path} has mode {stat.S_IMODE(mode):04o} and is shared or holds other data; "
                "give the credentials a directory of their own"
            )
        path.chmod(0o700)
    except OSError as error:
        raise InputError(f"cannot create {path} with mode 0700: {error.strerror}") from error


@contextmanager
def lock_directory(path: Path, is_shared: bool = False) -> Iterator[None]:
    """Wait until no other thread or process holds the lock of path, unless both share it."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def is_directory_locked(path: Path) -> bool:
    """Return whether another process or descriptor is inside lock_directory(path)."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    except FileNotFoundError:
        return False
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return False
    except BlockingIOError:
        return True
    finally:
        os.close(descriptor)


def inherit_owner(file: Path | int, directory: Path) -> None:
    """If root has created file, give it to the owner of directory, whose service reads it."""
    if os.geteuid() == 0 and (status := directory.stat()).st_uid:
        os.chown(file, status.st_uid, status.st_gid, follow_symlinks=isinstance(file, int))


def create_credentials_parents(path: Path) -> None:
    if not path.parent.is_dir():
        create_credentials_parents(path.parent)
        create_parents(path)
        inherit_owner(path.parent, path.parent.parent)


def write_credentials_file(path: Path, data: bytes, mode: int | None = None) -> None:
    """Like write_atomically, with inherit_owner."""
    create_credentials_parents(path)
    with open_atomically(path) as file:
        if mode is not None:
            os.fchmod(file.fileno(), mode)
        inherit_owner(file.fileno(), path.parent)
        file.write(data)


def write_key(path: Path, key: PrivateKey) -> None:
    """Write key with mode 0600, into a directory with mode 0700."""
    create_private_directory(path.parent)
    data = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    write_credentials_file(path, data, 0o600)


def write_pem(path: Path, *items: x509.Certificate | x509.CertificateRevocationList) -> None:
    encoding = serialization.Encoding.PEM
    write_credentials_file(path, b"".join(item.public_bytes(encoding) for item in items))


def write_cluster_config(directory: Path, cluster: ClusterConfig) -> None:
    text = tomli_w.dumps(msgspec.to_builtins(cluster))
    write_credentials_file(directory / CLUSTER_FILE, text.encode())

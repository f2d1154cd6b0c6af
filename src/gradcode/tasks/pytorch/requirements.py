"""Locks and installs the packages of model.requirements (journal/design/job-packages.md)."""

import importlib
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from contextlib import suppress
from importlib import metadata
from pathlib import Path

from packaging.requirements import InvalidRequirement, Requirement
from packaging.utils import canonicalize_name

from gradcode.common.hashing import compute_object_digest
from gradcode.errors import InputError
from gradcode.redaction import redact_text

DIRECTORY_PREFIX = ".packages-"
UV_TIMEOUT_SECONDS = 1800


def _run_uv(*arguments: str) -> str:
    """uv's own configuration selects the index, so no credential is part of a job."""
    command = [sys.executable, "-P", "-m", "uv", "--quiet", "--color=never", "pip", *arguments]
    command += ["--only-binary=:all:", f"--python={sys.executable}"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=UV_TIMEOUT_SECONDS)
    if result.returncode:
        raise InputError(f"model.requirements: uv failed: {redact_text(result.stderr.strip())}")
    return result.stdout


def _list_dependencies(distribution: metadata.Distribution) -> list[Requirement]:
    requirements = map(Requirement, distribution.requires or ())
    return [item for item in requirements if not item.marker or item.marker.evaluate({"extra": ""})]


def _list_fixed_versions() -> dict[str, str]:
    """Return gradcode, PyTorch and their dependencies, which are imported before a job's code."""
    versions: dict[str, str] = {}
    pending = ["gradcode", "torch"]
    while pending:
        if (name := canonicalize_name(pending.pop())) not in versions:
            with suppress(metadata.PackageNotFoundError):
                versions[name] = (distribution := metadata.distribution(name)).version
                pending += [item.name for item in _list_dependencies(distribution)]
    return versions


def _check_fixed_versions(
    subject: str, requirements: Sequence[Requirement], versions: dict[str, str]
) -> None:
    for item in requirements:
        version = versions.get(canonicalize_name(item.name))
        if version and not item.specifier.contains(version, prereleases=True):
            raise InputError(
                f"{subject} needs {item}, but this machine has {version}; a job cannot replace "
                "gradcode, PyTorch or their dependencies"
            )


def lock_requirements(texts: Sequence[str]) -> bytes:
    """Return the version and the hashes of each package that texts need, except the fixed ones."""
    try:
        requirements = [Requirement(text) for text in texts]
    except InvalidRequirement as error:
        raise InputError(f"model.requirements: {error}") from error
    if any(item.url for item in requirements):
        raise InputError("model.requirements may have names and versions, but no URL")
    _check_fixed_versions("model.requirements", requirements, versions := _list_fixed_versions())
    with tempfile.TemporaryDirectory() as directory:
        (source := Path(directory, "requirements.in")).write_text("\n".join(map(str, requirements)))
        (excluded := Path(directory, "excluded.txt")).write_text("\n".join(versions))
        options = ["--generate-hashes", "--no-header", "--no-annotate", f"--excludes={excluded}"]
        return _run_uv("compile", str(source), *options).encode()


def _install_packages(lock: bytes, directory: Path) -> None:
    """Processes may race, and any may be killed, so each renames a complete directory."""
    with tempfile.TemporaryDirectory(prefix=".installing-", dir=directory.parent) as path:
        (source := Path(path, "requirements.txt")).write_bytes(lock)
        (target := Path(path, "environment", "site-packages")).mkdir(parents=True)
        options = ["--require-hashes", "--no-deps", "--compile-bytecode", f"--target={target}"]
        _run_uv("install", f"--requirements={source}", *options)
        try:
            target.parent.rename(directory)
        except OSError:
            if not directory.is_dir():
                raise


def activate_packages(lock: bytes, cache_directory: Path) -> None:
    """Install the packages of lock unless they are cached, and import those from now on."""
    digest = compute_object_digest([lock.decode(), sys.version])[:32]
    directory = cache_directory / f"{DIRECTORY_PREFIX}{digest}"
    if (target := str(directory / "site-packages")) in sys.path:
        return
    if not directory.is_dir():
        _install_packages(lock, directory)
    versions = _list_fixed_versions()
    for item in metadata.distributions(path=[target]):
        _check_fixed_versions(f"{item.name} {item.version}", _list_dependencies(item), versions)
    sys.path[:] = [target, *(path for path in sys.path if f"/{DIRECTORY_PREFIX}" not in path)]
    names = {path.name.partition(".")[0] for path in Path(target).iterdir()}
    for name in [name for name in sys.modules if name.partition(".")[0] in names]:
        del sys.modules[name]  # PyTorch imports some packages if it finds them, such as tqdm.
    importlib.invalidate_caches()

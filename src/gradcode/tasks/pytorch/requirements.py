"""Locks and activates the packages of model.requirements (journal/design/job-packages.md)."""

import importlib
import os
import sys
from collections.abc import Collection, Iterator, Sequence
from copy import copy
from importlib import metadata

from packaging.requirements import InvalidRequirement, Requirement
from packaging.utils import canonicalize_name

from gradcode.errors import InputError
from gradcode.tasks.pytorch.installations import (
    DIRECTORY_PREFIX,
    UV_ADVICE,
    Distributions,
    create_work_directory,
    get_installation_prefix,
    list_distributions,
    open_installation,
    parse_pins,
    run_uv,
)

FIXED_REQUIREMENTS = ("gradcode", "torch")  # These are imported before a job's code.
# The process of a job's code also reads stores. Other machines may lack this extra, so its packages
# are not fixed: a lock may have them, in releases that fit the others.
STORE_REQUIREMENT = "gradcode[s3]"


def _list_machine_paths() -> list[str]:
    return [path for path in sys.path if f"/{DIRECTORY_PREFIX}" not in path]


def _applies_to_extra(requirement: Requirement, extra: str) -> bool:
    return not requirement.marker or requirement.marker.evaluate({"extra": extra})


def _list_dependencies(distribution: metadata.Distribution, extra: str = "") -> list[Requirement]:
    """Return the requirements of distribution, or only those that extra adds to them."""
    return [
        item
        for item in map(Requirement, distribution.requires or ())
        if _applies_to_extra(item, extra) and not (extra and _applies_to_extra(item, ""))
    ]


def _iterate_closure(
    requirements: Sequence[Requirement], installed: Distributions, skipped: Collection[str] = ()
) -> Iterator[tuple[str, Requirement]]:
    """Yield each direct and transitive requirement, without its marker, after what needs it.

    Of the packages in skipped, only the requested extras are followed.
    """
    pending = [("model.requirements", item) for item in requirements if _applies_to_extra(item, "")]
    visited = {(name, "") for name in skipped}
    while pending:
        subject, item = pending.pop()
        item = copy(item)
        item.marker = None
        yield subject, item
        if (distribution := installed.get(name := canonicalize_name(item.name))) is not None:
            for extra in ["", *sorted(map(canonicalize_name, item.extras))]:
                if (name, extra) not in visited:
                    visited.add((name, extra))
                    subject = f"{name}{f'[{extra}]' if extra else ''} {distribution.version}"
                    pending += [(subject, x) for x in _list_dependencies(distribution, extra)]


def _select_fixed_distributions(machine: Distributions) -> Distributions:
    closure = _iterate_closure([*map(Requirement, FIXED_REQUIREMENTS)], machine)
    names = {canonicalize_name(item.name) for _, item in closure}
    return {name: machine[name] for name in sorted(names & machine.keys())}


def _is_satisfied(requirement: Requirement, installed: Distributions) -> bool:
    item = installed.get(canonicalize_name(requirement.name))
    return item is not None and requirement.specifier.contains(item.version, prereleases=True)


def _check_fixed_version(subject: str, requirement: Requirement, fixed: Distributions) -> None:
    item = fixed.get(canonicalize_name(requirement.name))
    if item is not None and not _is_satisfied(requirement, fixed):
        raise InputError(
            f"{subject} needs {requirement}, but this machine has {item.version}; a job cannot "
            "replace gradcode, PyTorch or their dependencies"
        )


def _list_store_constraints(machine: Distributions, fixed: Distributions) -> list[str]:
    closure = _iterate_closure([Requirement(STORE_REQUIREMENT)], machine, fixed)
    names = machine.keys() - fixed.keys()
    return [f"{x.name}{x.specifier}" for _, x in closure if canonicalize_name(x.name) in names]


def _compile_lock(
    inputs: Sequence[str], excluded: Collection[str], constraints: list[str]
) -> bytes:
    """Only the pinned and hashed lines of uv's result are kept; another may hold a credential."""
    with create_work_directory() as directory:
        (directory / "constraints.txt").write_text("\n".join(constraints))
        (directory / "excluded.txt").write_text("\n".join(excluded))
        (source := directory / "inputs.in").write_text("\n".join(["-c constraints.txt", *inputs]))
        output = directory / "lock.txt"
        options = [f"--excludes={directory / 'excluded.txt'}", f"--output-file={output}"]
        run_uv(["compile", str(source), "--generate-hashes", *options], directory, os.environ)
        pins = parse_pins(output.read_text())
    lines = [" \\\n    ".join([f"{item.name}{item.specifier}", *hashes]) for item, hashes in pins]
    return "".join(f"{line}\n" for line in lines).encode()


def lock_requirements(texts: Sequence[str]) -> bytes:
    """Return the version and the hashes of each package that texts need, except the fixed ones.

    uv omits the extras of a fixed package, and its configuration can omit anything. So what the
    installed lock lacks is added to the inputs, until it covers the requirements.
    """
    try:
        requirements = [Requirement(text) for text in texts]
    except InvalidRequirement as error:
        raise InputError(f"model.requirements: {error}") from error
    if any(item.url for item in requirements):
        raise InputError("model.requirements may have names and versions, but no URL")
    fixed = _select_fixed_distributions(machine := list_distributions(_list_machine_paths()))
    lock, installed = b"", fixed
    inputs: list[str] = []
    while True:
        missing = []
        for subject, item in _iterate_closure(requirements, installed, fixed):
            _check_fixed_version(subject, item, fixed)
            if not _is_satisfied(item, installed):
                if str(item) in inputs:
                    raise InputError(f"{subject} needs {item}, which uv did not lock; {UV_ADVICE}")
                missing.append(str(item))
        if not missing:
            return lock
        inputs += reversed(missing)  # uv prefers the newest release of an earlier input.
        lock = _compile_lock(inputs, fixed, _list_store_constraints(machine, fixed))
        installed = fixed | list_distributions([str(open_installation(lock))])


def activate_packages(lock: bytes) -> None:
    """Install the packages of lock unless they are cached, and import those from now on."""
    prefix = get_installation_prefix(lock)
    if any(path.startswith(prefix) for path in sys.path):
        return
    target = open_installation(lock)
    locked = list_distributions([str(target)])
    fixed = _select_fixed_distributions(list_distributions(_list_machine_paths()))
    for distribution in locked.values():
        for item in _list_dependencies(distribution):
            if canonicalize_name(item.name) not in locked:
                _check_fixed_version(f"{distribution.name} {distribution.version}", item, fixed)
    sys.path[:] = [str(target), *_list_machine_paths()]
    names = {path.name.partition(".")[0] for path in target.iterdir()}
    for name in [name for name in sys.modules if name.partition(".")[0] in names]:
        del sys.modules[name]  # PyTorch imports some packages if it finds them, such as tqdm.
    importlib.invalidate_caches()

"""Collects the Python files of a model, and imports them from memory on every node.

The modules live under a package that is named after their digest, so one process can hold two jobs
whose files have equal names. Their __file__ names a copy on disk, which lies beside their data
files (journal/design/pytorch-user-code.md).
"""

import ast
import builtins
import importlib
import importlib.abc
import importlib.util
import io
import linecache
import os
import secrets
import sys
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import ModuleType
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from gradcode.common.hashing import compute_object_digest
from gradcode.errors import InputError, PackageIndexUnavailable, StoreUnavailable, find_store_error
from gradcode.stores.blobs import MAX_BLOB_SIZE
from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_reproducibly
from gradcode.tasks.pytorch.private_directory import create_locked_directory

PACKAGE_PREFIX = "gradcode_model_"  # Of the names and the file names of the modules.
LOCK_FILE = "gradcode-requirements.txt"  # The shipped file that locks model.requirements.
# The functions whose first argument is the name of a module, by their own module.
LOOKUP_FUNCTIONS = {
    "importlib": ["import_module"],
    "importlib.resources": [
        "files",
        "open_binary",
        "open_text",
        "path",
        "read_binary",
        "read_text",
    ],
    "pkgutil": ["get_data"],
}
_PROCESS_TOKEN = secrets.token_hex(4)  # Containers that share TMPDIR may have equal process ids.
_copy_locks: dict[str, ExitStack] = {}  # By package.


@dataclass(eq=False)
class _Importer(importlib.abc.Loader, importlib.abc.MetaPathFinder):
    files: dict[str, bytes]  # By their path, which starts with the package.
    package: str
    directory: str  # Replaces the package in __file__.

    def __post_init__(self) -> None:
        sources = [path for path in self.files if path.endswith(".py")]
        directories = {parent for path in sources for parent in Path(path).parents[:-1]}
        self._paths = {".".join(item.parts): f"{item}/__init__.py" for item in directories}
        self._paths |= {_get_module_name(path): path for path in sources}

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        if (origin := self._paths.get(name)) is None:
            return None
        return ModuleSpec(name, self, origin=origin, is_package=origin.endswith("/__init__.py"))

    def _get_file_name(self, module_name: str) -> str:
        return self.directory + self._paths[module_name].removeprefix(self.package)

    def get_resource_reader(self, name: str) -> Any:
        return SourceFileLoader(name, self._get_file_name(name)).get_resource_reader(None)

    def get_data(self, path: str) -> bytes:
        return Path(path).read_bytes()

    def exec_module(self, module: ModuleType) -> None:
        path, module.__file__ = self._paths[module.__name__], self._get_file_name(module.__name__)
        if hasattr(module, "__path__"):
            module.__path__ = [os.path.dirname(module.__file__)]
        source = self.files.get(path, b"")
        lines = io.StringIO(importlib.util.decode_source(source)).readlines()
        linecache.cache[path] = (len(source), None, lines, path)  # Source for tracebacks.
        vars(module)["__builtins__"] = vars(builtins) | {"__import__": self._run_import}
        exec(compile(source, path, "exec"), vars(module))

    def _call_with_shipped_name(self, function: Any, name: Any, *rest: Any, **options: Any) -> Any:
        if isinstance(name, str) and f"{self.package}.{name.partition('.')[0]}" in self._paths:
            name = f"{self.package}.{name}"
        return function(name, *rest, **options)

    def _wrap_module(self, module: Any) -> Any:
        """Return module, or a proxy whose LOOKUP_FUNCTIONS find the shipped modules."""
        if not isinstance(module, ModuleType) or module.__name__ not in LOOKUP_FUNCTIONS:
            return module

        def get_attribute(name: str) -> Any:
            if name in LOOKUP_FUNCTIONS[module.__name__]:
                return partial(self._call_with_shipped_name, getattr(module, name))
            return self._wrap_module(getattr(module, name))

        proxy = ModuleType(module.__name__)
        vars(proxy).update(__getattr__=get_attribute)
        return proxy

    def _run_import(
        self,
        name: str,
        globals: Any = None,
        locals: Any = None,
        fromlist: Sequence[str] = (),
        level: int = 0,
    ) -> ModuleType:
        """Replaces __import__ in the shipped modules."""
        top_name = f"{self.package}.{name.partition('.')[0]}"
        caller = globals or {}
        # A file that imports its own name means the installed package.
        is_caller = caller.get("__name__") == top_name and "__path__" not in caller
        if level == 0 and top_name in self._paths and not is_caller:
            module = __import__(f"{self.package}.{name}", fromlist=fromlist)
            return module if fromlist else sys.modules[top_name]
        return self._wrap_module(__import__(name, globals, locals, fromlist, level))


@contextmanager
def report_model_errors(source: str, advice: str = "") -> Iterator[None]:
    """Raise InputError for any failure of the user's code in source, with its traceback."""
    try:
        yield
    except PackageIndexUnavailable:
        raise
    except InputError as error:
        raise InputError(f"{source}: {error}{advice}") from error
    except (Exception, SystemExit) as error:
        if store_error := find_store_error(error):
            raise StoreUnavailable(f"{source}: {store_error}") from error
        report = traceback.TracebackException.from_exception(error)
        frames = [frame for frame in report.stack if frame.filename.startswith(PACKAGE_PREFIX)]
        if frames:
            del report.stack[: report.stack.index(frames[0])]
        text = "".join(report.format()).rstrip()
        raise InputError(f"{source} failed:\n{text}{advice}") from error


@contextmanager
def use_working_directory(path: str | None = None) -> Iterator[None]:
    """Unlike contextlib.chdir, this accepts a working directory that the user may not enter."""
    previous_path = os.getcwd()
    if path and path != previous_path:
        os.chdir(path)
    try:
        yield
    finally:
        if os.getcwd() != previous_path:
            os.chdir(previous_path)


def _extract_files(files: dict[str, bytes], package: str) -> Path:
    """Return this process's directory with only files, and delete those of ended processes."""
    with _copy_locks.pop(package, ExitStack()):
        directory_name = f"{package}-{os.getpid()}-{_PROCESS_TOKEN}"
        directory, _copy_locks[package] = create_locked_directory(directory_name)
    for name, data in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(data)
    return directory


def _get_module_name(path: str) -> str:
    stem = path.removesuffix(".py").removesuffix("/__init__")
    return stem.replace(".", "_").replace("/", ".")


class Factory(Struct, frozen=True):
    file_name: str
    function_name: str
    source: bytes
    arguments: dict[str, Any]
    modules: dict[str, bytes] = {}  # The other files, by their path in the directory of imports.
    source_directory: str | None = None  # Before shipping: that directory, for __file__.

    def __str__(self) -> str:
        return f"{self.file_name}:{self.function_name}"

    def list_files(self) -> dict[str, bytes]:
        return self.modules | {self.file_name: self.source}

    def add_lock(self, lock: bytes) -> "Factory":
        return replace(self, modules=self.modules | {LOCK_FILE: lock})

    def get_package_name(self) -> str:
        return PACKAGE_PREFIX + compute_object_digest(sorted(self.list_files().items()))[:12]

    def load_function(self, policy: OperatorPolicy) -> Callable[..., Any]:
        """Run the source as a new module, and return the factory function."""
        files, package = self.list_files(), self.get_package_name()
        if (lock := files.get(LOCK_FILE)) is not None:
            from gradcode.tasks.pytorch.requirements import activate_packages

            activate_packages(lock)
        directory = self.source_directory or package
        if self.source_directory is None and policy.rules.ships_local_files:
            directory = str(_extract_files(files, package))
        files = {f"{package}/{path}": data for path, data in files.items()}
        with compute_reproducibly(0, policy):
            others = [item for item in sys.meta_path if getattr(item, "package", "") != package]
            sys.meta_path = [_Importer(files, package, directory), *others]
            for name in [name for name in list(sys.modules) if name.startswith(package)]:
                del sys.modules[name]
            module = importlib.import_module(_get_module_name(f"{package}/{self.file_name}"))
        function = getattr(module, self.function_name, None)
        if not callable(function):
            raise InputError(f"{self.file_name} has no function {self.function_name!r}")
        return function


def _read_source(path: Path) -> bytes:
    try:
        source = path.read_bytes()
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    if len(source) > MAX_BLOB_SIZE:
        raise InputError(f"{path} is larger than {MAX_BLOB_SIZE} bytes")
    return source


def _iterate_imports(source: bytes) -> Iterator[tuple[int, str]]:
    """Yield the level and the first name of each import, in functions and import_module too."""
    with suppress(SyntaxError, ValueError):  # Importing the file reports it.
        for node in ast.walk(ast.parse(source)):
            match node:
                case ast.ImportFrom(module=str(name)):
                    yield node.level, name.partition(".")[0]
                case ast.ImportFrom() | ast.Import():
                    for item in node.names:
                        yield getattr(node, "level", 0), item.name.partition(".")[0]
                case ast.Call(
                    ast.Name("import_module") | ast.Attribute(attr="import_module"),
                    [ast.Constant(str(name)) | ast.JoinedStr([ast.Constant(str(name)), *_]), *_],
                ):
                    yield 0, name.partition(".")[0]


def _find_import_root(path: Path, source: bytes) -> Path:
    """Return the file's directory, or that of its top package if the file imports from that."""
    root, package = path.parent, path.parent
    while (root / "__init__.py").is_file():
        root, package = root.parent, root
    imports = set(_iterate_imports(source))
    if (0, package.name) in imports and _list_module_files(package.parent, package.name):
        return path.parent if _list_module_files(path.parent, package.name) else package.parent
    return root if any(level for level, _ in imports) else path.parent


def _list_module_files(root: Path, name: str) -> list[Path]:
    """Return the files of the top-level module or package name in root."""
    if not name.isidentifier() or name == "gradcode" or name in sys.builtin_module_names:
        return []
    if not (root / name / "__init__.py").is_file():
        if (root / f"{name}.py").is_file():
            return [root / f"{name}.py"]
        # As in Python, a directory without __init__.py yields to any installed package.
        if (spec := PathFinder.find_spec(name)) and spec.origin:
            return []
    return [
        path
        for path in sorted((root / name).glob("**/*.py"))
        if all(part.isidentifier() for part in path.relative_to(root).parent.parts)
    ]


def read_factory(location: str, arguments: dict[str, Any], ships_modules: bool) -> Factory:
    """Read FILE.py:FUNCTION, and the modules and whole packages beside it that it imports."""
    file_name, _, function_name = location.rpartition(":")
    if not file_name.endswith(".py") or not function_name.isidentifier():
        raise InputError("the value must have the form FILE.py:FUNCTION")
    source, path = _read_source(Path(file_name)), Path(file_name).absolute()
    if not ships_modules:
        return Factory(path.name, function_name, source, arguments)
    path = path.parent.resolve() / path.name
    root, files, pending = _find_import_root(path, source), {path: source}, [path]
    while pending:
        current = pending.pop()
        top_name, *inner_names = current.relative_to(root).parts
        names = {
            top_name if level and inner_names else name
            for level, name in _iterate_imports(files[current])
        }
        for file in {file for name in names for file in _list_module_files(root, name)} - {*files}:
            files[file] = _read_source(file)
            pending.append(file)
    modules = {str(file.relative_to(root)): files[file] for file in sorted(files) if file != path}
    return Factory(
        str(path.relative_to(root)), function_name, source, arguments, modules, str(root)
    )

"""Decides from its source whether a hook only reports (journal/design/lightning.md).

The hook is not called: it may write files, or act only in a late epoch.
"""

import ast
import builtins
import inspect
import itertools
import linecache
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from functools import cache, partial
from numbers import Number
from pathlib import PurePath
from types import FunctionType
from typing import Any

import numpy as np
import torch
from torch.utils.data import DataLoader, Dataset, Sampler

from gradcode.tasks.pytorch.library_calls import (
    ALIASING_NAMES,
    STATE_METHODS,
    TENSOR_ATTRIBUTES,
    may_change_weight,
    permits_overwrite,
)
from gradcode.tasks.pytorch.source import PACKAGE_PREFIX

_READING_NAMES = """
    all_gather buffers children compute copy count forward generate get get_last_lr index items keys
    lr_schedulers modules named_buffers named_children named_modules named_parameters optimizers
    parameters plot print reset save_checkpoint save_pretrained state_dict to_onnx to_torchscript
    values close flush write writerow debug info warning error barrier broadcast inverse_transform
    predict savefig set_description set_postfix transform
"""
# The methods that a hook may call on an object of the training, unless they are the user's code.
READING_METHODS = {
    *_READING_NAMES.split(),
    *(name for kind in (torch.Tensor, np.ndarray, str) for name in dir(kind) if name[-1] != "_"),
} - {"backward", "fill", "put", "register_hook", "register_post_accumulate_grad_hook"}
REPORTING_PREFIXES = ("log", "add_", "plot_")  # As in log_dict and add_scalar.
REGISTERING_METHODS = ("add_adapter", "add_module", "add_param_group")
CONTAINER_METHODS = ("add", "append", "clear", "extend", "insert", "pop", "setdefault", "update")
# The functions of these modules change their arguments, although no name ends in an underscore.
MUTATING_MODULES = ("torch.ao", "torch.nn.init", "torch.nn.utils", "torch.optim")
MUTATING_BUILTINS = (delattr, eval, exec, setattr)
# The functions of other libraries that a hook may pass a module or an optimizer to.
MODULE_READERS = (
    *("ModelSummary", "add_graph", "deepcopy", "export", "grad_norm", "log_graph", "log_model"),
    *("save", "summarize", "summary", "watch"),
)
OVERWRITING_PACKAGES = ("cv2", "scipy", "sklearn")  # An option lets them write to an input.
LOGGER_ATTRIBUTES = ("logger", "loggers")
MODULE_TYPES = (torch.nn.Module, torch.optim.Optimizer)
TRAINING_TYPES = (torch.Tensor, *MODULE_TYPES)
DATA_TYPES = (DataLoader, Dataset, Sampler, torch.Generator)
IMMUTABLE_TYPES = (Number, PurePath, bytes, str)
# The results of these functions and methods share no memory with their arguments or receiver.
SCALAR_BUILTINS = ("bool", "float", "int", "len", "range", "round", "str")
COPYING_METHODS = ("clone", "compute", "copy", "item", "mean", "norm", "plot", "sum")
# These return a new container or iterator with the items of their arguments.
CONTAINER_FUNCTIONS = ("dict", "list", "set", "sorted", "tqdm")
ITERATOR_FUNCTIONS = (*dir(itertools), "from_iterable", "tqdm")
CONTAINER_NODES = (ast.Dict, ast.DictComp, ast.List, ast.ListComp, ast.Set, ast.SetComp)

Definition = ast.FunctionDef | ast.Lambda


@cache
def _parse_source(source: str) -> ast.Module:
    return ast.parse(source)


def _unwrap_function(value: Any) -> FunctionType | None:
    function = inspect.unwrap(getattr(value, "__func__", value)) if callable(value) else None
    return function if isinstance(function, FunctionType) else None


def find_definition(value: Any) -> Definition | None:
    if (function := _unwrap_function(value)) is None:
        return None
    code = function.__code__
    for node in ast.walk(_parse_source("".join(linecache.getlines(code.co_filename)))):
        if isinstance(node, Definition) and getattr(node, "name", "<lambda>") == code.co_name:
            lines = [item.lineno for item in (node, *getattr(node, "decorator_list", ()))]
            if code.co_firstlineno in lines:
                return node
    return None


def _strip_subscripts(node: ast.expr) -> ast.expr:
    return _strip_subscripts(node.value) if isinstance(node, ast.Subscript) else node


def _get_called_name(node: ast.AST) -> str:
    callee = node.func if isinstance(node, ast.Call) else None
    return getattr(callee, "attr", getattr(callee, "id", ""))


def _list_arguments(node: ast.Call) -> list[ast.expr]:
    return [*node.args, *(item.value for item in node.keywords)]


def _may_reference_training(value: Any, depth: int = 4) -> bool:
    """Return whether value may reference a tensor, a module, an optimizer or the training data."""
    if isinstance(value, (type, FunctionType, np.ndarray, *IMMUTABLE_TYPES)) or value is None:
        return bool(getattr(value, "__closure__", None))
    if depth == 0 or callable(value) or isinstance(value, (*TRAINING_TYPES, *DATA_TYPES)):
        return True
    if not isinstance(value, dict | list | set | tuple):
        if not hasattr(value, "__dict__"):
            return True
        value = vars(value)
    items = value.values() if isinstance(value, dict) else value
    return any(_may_reference_training(item, depth - 1) for item in items)


def _is_reporting_method(name: str) -> bool:
    return name.startswith(REPORTING_PREFIXES) and name not in REGISTERING_METHODS


def _iterate_read_names(node: ast.AST) -> Iterator[str]:
    """Yield the attributes that node reads, except to append to them or to log them."""
    match node:
        case ast.Call(ast.Attribute(ast.Name("self"), "log" | "log_dict")):
            return
        case ast.Call(ast.Attribute(receiver, "append" | "extend"), arguments):
            receiver = _strip_subscripts(receiver)
            children = [*arguments, *ast.iter_child_nodes(receiver)]
        case ast.Call(ast.Name("getattr" | "hasattr"), [receiver, ast.Constant(str(name)), *rest]):
            yield name
            children = [receiver, *rest]
        case ast.Subscript(receiver, index, ast.Store()):
            children = [index, *ast.iter_child_nodes(_strip_subscripts(receiver))]
        case _:
            children = list(ast.iter_child_nodes(node))
            if isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Load):
                yield node.attr
    for child in children:
        yield from _iterate_read_names(child)


def _get_package(value: Any) -> str:
    return str(getattr(value, "__module__", "")).partition(".")[0]


def _is_user_function(value: Any, caller: FunctionType) -> bool:
    """Return whether value is a shipped function, or one of the caller's installed package."""
    package = _get_package(_unwrap_function(value))
    return package.startswith(PACKAGE_PREFIX) or package == _get_package(caller)


def list_read_attributes(
    owners: Iterable[Any], method_names: Iterable[str], functions: Iterable[Any]
) -> set[str]:
    """Return the attributes that the named methods and functions read, also through the user's."""
    holders = [
        item for owner in owners if owner is not None for item in (owner, *type(owner).__mro__)
    ]
    members = [item for holder in holders for item in vars(holder).items()]
    names, visited = set(method_names), set[FunctionType]()
    pending = [*functions, *(member for name, member in members if name in names)]
    while pending:
        member = pending.pop()
        member = member.func if isinstance(member, partial) else member
        function = _unwrap_function(member.fget if isinstance(member, property) else member)
        if function and function not in visited and (definition := find_definition(function)):
            visited.add(function)
            new_names = set(_iterate_read_names(definition)) - names
            names |= new_names
            pending += [member for name, member in members if name in new_names]
            global_values = map(function.__globals__.get, function.__code__.co_names)
            pending += [item for item in global_values if _is_user_function(item, function)]
    return names


def _list_imported_packages(nodes: Iterable[ast.AST]) -> dict[str, str]:
    """Return the package of each name that an absolute import among nodes binds."""
    packages = {}
    for node in nodes:
        if isinstance(node, ast.Import | ast.ImportFrom) and not getattr(node, "level", 0):
            for item in node.names:
                module_name = getattr(node, "module", item.name)
                packages[item.asname or item.name.partition(".")[0]] = module_name.partition(".")[0]
    return packages


def _list_restored_mode_changes(definition: Definition) -> set[ast.expr]:
    """Return each x.eval() that x.train() follows in the same block, and that x.train()."""
    calls: set[ast.expr] = set()
    for block in [getattr(node, "body", None) for node in ast.walk(definition)]:
        texts = [
            (ast.unparse(item), item.value)
            for item in (block if isinstance(block, list) else ())
            if isinstance(item, ast.Expr) and ast.unparse(item).endswith((".eval()", ".train()"))
        ]
        for (first_text, first_call), (second_text, second_call) in itertools.pairwise(texts):
            if second_text == first_text.removesuffix("eval()") + "train()":
                calls |= {first_call, second_call}
    return calls


class SideEffectFinder:
    """Finds a statement that may change what training, validation or a forecast reads."""

    def __init__(
        self,
        read_attributes: Collection[str],
        skipped_packages: Collection[str],
        is_evaluating: bool,
        keeps_gradients: bool,
        is_root_training: bool,
    ) -> None:
        """is_evaluating: the Trainer calls eval() before the hook, and restores the modes later.

        keeps_gradients: the optimizer's step follows the hook before any zero_grad.
        is_root_training: the mode in which the factory has returned the LightningModule.
        """
        self.keeps_gradients, self.is_root_training = keeps_gradients, is_root_training
        self.read_attributes, self.is_evaluating = read_attributes, is_evaluating
        self._shared_results: dict[tuple[FunctionType, int], bool] = {}
        self._skipped_packages = skipped_packages  # Their hooks only report.
        self._visited: set[tuple[FunctionType, int, bool]] = set()

    def is_skipped(self, function: Any) -> bool:
        return _get_package(function) in self._skipped_packages

    def find_statement(self, value: Any, gets_weights: bool = False) -> str | None:
        """Return the source of the first side effect of a function, or of those that it calls."""
        function, definition = _unwrap_function(value), find_definition(value)
        if function is None or definition is None:
            return "code without source"
        owner = getattr(value, "__self__", None)
        if (key := (function, id(owner), gets_weights)) in self._visited:
            return None
        self._visited.add(key)
        return _Scope(self, function, definition, owner, gets_weights).find_statement()

    def has_shared_result(self, value: Any) -> bool:
        """Return whether a function with shared arguments may return or yield a shared value."""
        function, definition = _unwrap_function(value), find_definition(value)
        if function is None or definition is None:
            return True
        owner = getattr(value, "__self__", None)
        if (key := (function, id(owner))) not in self._shared_results:
            self._shared_results[key] = True  # The result of a recursive call.
            scope = _Scope(self, function, definition, owner, gets_weights=True)
            self._shared_results[key] = scope.has_shared_result()
        return self._shared_results[key]


class _Scope:
    """One function. A shared value may be, or be a view of, an object of the training.

    A weight is a shared value that may be, or hold, the memory of a module's tensor.
    """

    def __init__(
        self,
        finder: SideEffectFinder,
        function: FunctionType,
        definition: Definition,
        owner: Any,
        gets_weights: bool,
    ) -> None:
        self._finder, self._definition, self._owner = finder, definition, owner
        self._function, self._nodes = function, list(ast.walk(definition))
        self._shared_names = {node.arg for node in self._nodes if isinstance(node, ast.arg)}
        self._local_names = self._shared_names | {
            node.id
            for node in self._nodes
            if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)
        }
        cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
        values = vars(builtins) | function.__globals__
        for name, cell in cells:
            with suppress(ValueError):  # The variable is unbound.
                values[name] = cell.cell_contents
        self._values = {name: values[name] for name in values.keys() - self._local_names}
        if owner is not None and definition.args.args:
            self._values[definition.args.args[0].arg] = owner
        self._weight_names = self._shared_names - self._values.keys() if gets_weights else set()
        self._local_packages = _list_imported_packages(self._nodes)  # Of each variable's origin.
        self._container_names: set[str] = set()  # Each is new, although its items may be shared.
        while self._propagate_shared_names():
            pass

    def _propagate_shared_names(self) -> bool:
        count = len(self._shared_names) + len(self._weight_names)
        for node in self._nodes:
            value = getattr(node, "iter", None) or getattr(node, "value", None)
            if value and isinstance(
                node, ast.Assign | ast.AnnAssign | ast.NamedExpr | ast.For | ast.comprehension
            ):
                targets = node.targets if isinstance(node, ast.Assign) else [node.target]
                names = {
                    item.id
                    for target in targets
                    for item in ast.walk(target)
                    if isinstance(item, ast.Name) and isinstance(item.ctx, ast.Store)
                }
                is_container = isinstance(value, CONTAINER_NODES)
                is_container |= _get_called_name(value) in CONTAINER_FUNCTIONS
                if is_container and not hasattr(node, "iter"):
                    self._container_names |= {x.id for x in targets if isinstance(x, ast.Name)}
                if self._is_shared(value):
                    self._shared_names |= names
                if self._is_weight(value):
                    self._weight_names |= names
                if package := self._find_package(value):
                    self._local_packages = dict.fromkeys(names, package) | self._local_packages
        return len(self._shared_names) + len(self._weight_names) > count

    def _find_package(self, node: ast.expr) -> str:
        """Return the other library that the value of node comes from, or ""."""
        if (value := self._resolve_value(node)) is not None:
            package = _get_package(value) or _get_package(type(value))
            package = value.__name__.partition(".")[0] if inspect.ismodule(value) else package
            is_own = package.startswith(PACKAGE_PREFIX) or package == _get_package(self._function)
            return "" if is_own else package
        match node:
            case ast.Name(name):
                return self._local_packages.get(name, "")
            case ast.Attribute(item) | ast.Subscript(item) | ast.Call(ast.Attribute(item) | item):
                return self._find_package(item)
        return ""

    def _is_weight(self, node: ast.AST) -> bool:
        match node:
            case ast.Name(name):
                return name in self._weight_names or torch.is_tensor(self._values.get(name))
            case ast.Attribute(receiver, name):
                if (value := self._resolve_value(node)) is not None:
                    return torch.is_tensor(value)
                return name in TENSOR_ATTRIBUTES and self._is_shared(receiver)
            case ast.Call(callee) if _is_user_function(self._resolve_value(callee), self._function):
                return self._is_shared(node)
            case ast.Call(callee) if _get_called_name(node) in STATE_METHODS:
                return self._is_shared(callee)
            case ast.Call(ast.Name(name)) if name in SCALAR_BUILTINS:
                return False
            case ast.Call(callee):
                operands = [getattr(callee, "value", callee), *_list_arguments(node)]
                is_alias = _get_called_name(node) in ALIASING_NAMES
                return is_alias and any(map(self._is_weight, operands))
            case ast.Subscript(item) | ast.ListComp(item) | ast.GeneratorExp(item):
                return self._is_weight(item)
            case ast.BinOp() | ast.Compare() | ast.JoinedStr() | ast.UnaryOp():
                return False
        return any(map(self._is_weight, ast.iter_child_nodes(node)))

    def _may_change_weight(self, node: ast.Call, is_result_used: bool) -> bool:
        """Return whether node passes a weight to another library's code that may change it."""
        name, receiver = _get_called_name(node), getattr(node.func, "value", None)
        if _is_reporting_method(name) or name in MODULE_READERS:
            return False
        if receiver and name in dir(np.ndarray) and self._is_weight(receiver):
            return may_change_weight("numpy", name, is_result_used)  # As with sort.
        if receiver and self._is_shared(receiver) and not self._is_independent_object(receiver):
            return False  # Only listed methods are allowed on it.
        package = self._find_package(receiver or node.func)
        has_weight = any(map(self._is_weight, _list_arguments(node)))
        if has_weight and package in OVERWRITING_PACKAGES:
            outputs = [item.value for item in node.keywords if item.arg in ("dst", "output")]
            # An earlier statement may have created an estimator or a dict with such an option.
            keywords = [
                keyword
                for call in self._nodes
                if isinstance(call, ast.Call)
                if self._find_package(call) in OVERWRITING_PACKAGES
                or _get_called_name(call) in ("dict", "partial")
                for keyword in call.keywords
            ]
            if any(map(self._is_weight, outputs)) or any(map(permits_overwrite, keywords)):
                return True
        return bool(package) and has_weight and may_change_weight(package, name, is_result_used)

    def _resolve_value(self, node: ast.expr) -> Any:
        """Return the object that a dotted name refers to now, or None."""
        match node:
            case ast.Name(name):
                return self._values.get(name)
            case ast.Attribute(receiver, name) if (x := self._resolve_value(receiver)) is not None:
                with suppress(Exception):  # A property may need a Trainer.
                    return getattr(x, name)
            case ast.Call(ast.Name("super")) if "__class__" in self._values:
                return super(self._values["__class__"], self._owner)
        return None

    def _is_shared(self, node: ast.AST) -> bool:
        match node:
            case ast.Name(name):
                value = self._values.get(name)
                is_global = isinstance(value, TRAINING_TYPES) or hasattr(type(value), "get_last_lr")
                return name in self._shared_names or is_global
            case ast.Attribute(receiver, name):
                is_immutable = isinstance(self._resolve_value(node), IMMUTABLE_TYPES)
                return not (name in LOGGER_ATTRIBUTES or is_immutable) and self._is_shared(receiver)
            case ast.Subscript(receiver):
                return self._is_shared(receiver)
            case ast.Call(ast.Name("super")):
                return True
            case ast.Call(callee) if _is_user_function(self._resolve_value(callee), self._function):
                is_passed = any(map(self._is_shared, [callee, *_list_arguments(node)]))
                return is_passed and self._finder.has_shared_result(self._resolve_value(callee))
            case ast.Call(callee) if _get_called_name(node) in ITERATOR_FUNCTIONS:
                return any(map(self._is_shared, [callee, *_list_arguments(node)]))
            case ast.Call() if self._is_weight(node):
                return True
            case ast.Call(ast.Name(name)) if name in SCALAR_BUILTINS or not hasattr(builtins, name):
                return False
            case ast.Call(ast.Attribute(_, name) as method):
                is_forward = isinstance(self._resolve_value(method), torch.nn.Module)
                return not is_forward and name not in COPYING_METHODS and self._is_shared(method)
            case ast.BinOp() | ast.Compare() | ast.JoinedStr():
                return False
        return any(map(self._is_shared, ast.iter_child_nodes(node)))

    def has_shared_result(self) -> bool:
        if isinstance(self._definition, ast.Lambda):
            return self._is_shared(self._definition.body)
        result_types = ast.Return, ast.Yield, ast.YieldFrom
        results: list[ast.AST] = [x for x in self._nodes if isinstance(x, result_types)]
        for node in self._nodes:
            match node:
                case ast.Call(ast.Attribute(ast.Name(name), method), items) if (
                    method in CONTAINER_METHODS and name in self._container_names
                ):
                    results += items  # The function may return the container.
        return any(map(self._is_shared, results))

    def _is_independent_object(self, node: ast.expr) -> bool:
        """Return whether node is an attribute that neither affects nor references the training."""
        value = self._resolve_value(node)
        is_object = isinstance(node, ast.Attribute) and hasattr(value, "__dict__")
        return is_object and self._may_modify(node) and not _may_reference_training(value)

    def _is_empty_list(self, node: ast.expr) -> bool:
        """Clearing such a list has no effect: a step that appends to a list cannot read it."""
        return type(value := self._resolve_value(node)) is list and not value

    def _may_modify(self, node: ast.expr) -> bool:
        """Return whether the container, or the attribute of the owner, at node only reports."""
        match _strip_subscripts(node):
            case ast.Name(name) if name in self._container_names and isinstance(node, ast.Name):
                return True
            case ast.Attribute(ast.Name() as root, name) as attribute if (
                self._owner is not None and self._resolve_value(root) is self._owner
            ):
                is_tensor = isinstance(self._resolve_value(attribute), TRAINING_TYPES)
                return not is_tensor and name not in self._finder.read_attributes
        return self._is_private(node)

    def _is_private(self, node: ast.expr) -> bool:
        """Return whether node is a part of a local variable that is not shared."""
        if isinstance(node, ast.Attribute | ast.Subscript):
            return getattr(node, "attr", "") in LOGGER_ATTRIBUTES or self._is_private(node.value)
        is_global = isinstance(node, ast.Name) and node.id not in self._local_names
        is_module = inspect.ismodule(value := self._resolve_value(node))
        is_library = is_module and not value.__name__.startswith(PACKAGE_PREFIX)
        return (is_library or not is_global) and not self._is_shared(node)

    def _find_in_call(self, node: ast.Call, is_result_used: bool) -> str | None:
        callee, finder = self._resolve_value(node.func), self._finder
        name, receiver = _get_called_name(node), getattr(node.func, "value", None)
        module_name = str(getattr(callee, "__module__", ""))
        if _is_user_function(callee, self._function):
            return finder.find_statement(callee, any(map(self._is_weight, _list_arguments(node))))
        if isinstance(callee, torch.nn.Module) or (name[:3] == "on_" and finder.is_skipped(callee)):
            return None
        is_kept_backward = name == "backward" and finder.keeps_gradients
        if is_kept_backward or self._may_change_weight(node, is_result_used):
            is_allowed = False
        elif receiver and self._is_shared(receiver) and not self._is_independent_object(receiver):
            is_metric = hasattr(type(self._resolve_value(receiver)), "compute")
            is_allowed = name in READING_METHODS or (_is_reporting_method(name) and name[-1] != "_")
            is_allowed |= name == "eval" and finder.is_evaluating
            is_allowed |= name == "clear" and self._is_empty_list(receiver)
            if name in CONTAINER_METHODS or name.endswith("_"):
                is_allowed |= is_metric or self._may_modify(receiver)
        elif isinstance(getattr(callee, "__self__", None), dict | set):  # A global's method.
            is_allowed = name not in CONTAINER_METHODS
        else:
            is_in_place = name.endswith("_") or any(callee is x for x in MUTATING_BUILTINS)
            is_in_place |= any(item.arg in ("inplace", "out") for item in node.keywords)
            is_in_place |= module_name.startswith(MUTATING_MODULES) and not name.endswith(
                ("parameters_to_vector", "get_total_norm")
            )
            arguments = _list_arguments(node)
            if module_name != "builtins" and name not in MODULE_READERS:
                values = map(self._resolve_value, arguments)
                is_in_place |= any(isinstance(value, MODULE_TYPES) for value in values)
            is_allowed = not (is_in_place and any(map(self._is_shared, arguments)))
        return None if is_allowed else ast.unparse(node)

    def _is_side_effect(self, node: ast.AST) -> bool:
        match node:
            case ast.Global() | ast.Nonlocal():
                return True
            case ast.Return(ast.UnaryOp(ast.USub(), ast.Constant(1))):
                return getattr(self._definition, "name", "") == "on_train_batch_start"  # A skip.
            case ast.AugAssign(ast.Name() as target):
                return not self._may_modify(target)
            case ast.AugAssign(ast.Subscript(ast.Name() as container)):  # In place on the item.
                return self._is_shared(container)
            case ast.Attribute(ctx=ast.Store() | ast.Del()):
                return not self._may_modify(node)
            case ast.Subscript(receiver, ctx=ast.Store() | ast.Del()):
                return not self._may_modify(receiver)
        return False

    def _may_restore_modes(self, call: ast.expr) -> bool:
        """Return whether train() on the receiver of call may give it the modes that it had."""
        if self._finder.is_root_training or self._finder.is_evaluating:
            return True
        module = self._resolve_value(getattr(getattr(call, "func", call), "value", call))
        return isinstance(module, torch.nn.Module) and all(x.training for x in module.modules())

    def find_statement(self) -> str | None:
        mode_changes = _list_restored_mode_changes(self._definition)
        restored_calls = set(filter(self._may_restore_modes, mode_changes))
        cleared_lists = [
            target
            for node in self._nodes
            if isinstance(node, ast.Assign) and ast.unparse(node.value) == "[]"
            for target in filter(self._is_empty_list, node.targets)
        ]
        statements = [node.value for node in self._nodes if isinstance(node, ast.Expr)]
        unused_results = {getattr(node, "elt", node) for node in statements}
        for node in self._nodes:
            if node not in cleared_lists and self._is_side_effect(node):
                return ast.unparse(node) + (" = ..." if isinstance(node, ast.expr) else "")
            if not isinstance(node, ast.Call) or node in restored_calls:
                continue
            if statement := self._find_in_call(node, node not in unused_results):
                return statement
        return None

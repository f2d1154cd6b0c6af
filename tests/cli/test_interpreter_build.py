"""The source uses no attribute that depends on the headers with which CPython was built."""

import ast
from pathlib import Path

import gradcode

ABSENT_IN_CONDA_FORGE = {("os", "memfd_create"), ("socket", "TCP_NOTSENT_LOWAT")}


def test_source_uses_no_attribute_that_conda_forge_lacks():
    sources = {path: path.read_text() for path in Path(gradcode.__file__).parent.rglob("*.py")}
    uses = [
        f"{path}:{node.lineno}"
        for path, source in sources.items()
        if any(name in source for _, name in ABSENT_IN_CONDA_FORGE)
        for node in ast.walk(ast.parse(source))
        if isinstance(node, ast.Attribute)
        and (ast.unparse(node.value), node.attr) in ABSENT_IN_CONDA_FORGE
    ]
    assert not uses

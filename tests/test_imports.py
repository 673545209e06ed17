"""No source files import each other, and tests share code only through tests/support."""

import ast
from graphlib import TopologicalSorter
from pathlib import Path

import grimp

REPOSITORY_PATH = Path(__file__).parents[1]

# `python -m tests.formats.schemas` is a command, which its own test imports.
ALLOWED_IMPORTS = {("tests/formats/test_schemas.py", "tests.formats.schemas")}


def list_imported_names(path):
    """Return the dotted name of everything that `path` imports, with the dots of relative ones."""
    names = []
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            module = "." * node.level + (node.module or "")
            names += [f"{module}.{alias.name}" for alias in node.names]
    return names


def test_only_support_modules_are_imported():
    imports = {
        (str(path.relative_to(REPOSITORY_PATH)), name)
        for directory in ("tests", "benchmarks")
        for path in (REPOSITORY_PATH / directory).rglob("*.py")
        for name in list_imported_names(path)
        if name.startswith(("tests.", ".")) and not name.startswith("tests.support.")
    }
    assert imports == ALLOWED_IMPORTS


def test_no_source_files_import_each_other():
    graph = grimp.build_graph("soapstone", cache_dir=None)
    imports = {name: graph.find_modules_directly_imported_by(name) for name in graph.modules}
    assert set(TopologicalSorter(imports).static_order()) == graph.modules  # Or `CycleError`.

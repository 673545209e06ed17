"""Writes the documentation strings of Python's standard library as JSON Lines."""

import ast
import json
import sys
import sysconfig
from pathlib import Path

DEFINITIONS = (ast.Module, ast.ClassDef, ast.FunctionDef)


def write_text(output_path: Path) -> None:
    """Write one line for each top-level module that has documentation strings."""
    with output_path.open("w") as output:
        for path in sorted(Path(sysconfig.get_path("stdlib")).glob("*.py")):
            nodes = ast.walk(ast.parse(path.read_bytes()))
            strings = (ast.get_docstring(node) for node in nodes if isinstance(node, DEFINITIONS))
            text = "\n\n".join(filter(None, strings)).encode(errors="replace").decode()
            if text:
                print(json.dumps({"text": text}), file=output)


if __name__ == "__main__":
    write_text(Path(sys.argv[1]))

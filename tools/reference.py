"""Regenerates the reference pages of docs/ from the source. `make docs` runs it.

In a page, the text between `<!-- generated NAME -->` and `<!-- end -->` is the result of
`GENERATORS[NAME]`. All other text is written by hand.
"""

import ast
import inspect
import json
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from itertools import groupby, pairwise
from pathlib import Path
from typing import Any, get_args, get_origin

import msgspec
import typer

from soapstone.cli.main import app
from soapstone.client import Client
from soapstone.controller.http.application import API_ROUTES
from soapstone.controller.http.metadata_routes import METADATA_ROUTES
from soapstone.spec.cluster_file import ClusterFile
from soapstone.spec.job_file import JobFile

DOCS_PATH = Path(__file__).parents[1] / "docs"
GENERATED_BLOCK = re.compile(r"(<!-- generated (\w+) -->).*?(<!-- end -->)", re.DOTALL)
# An option that this many commands have is described once, in a table of its own.
MIN_SHARED_COUNT = 3
# The introduction of commands.md says which commands have these.
CONNECTION_OPTIONS = ("--address", "--ca-file")


def format_table(header: tuple[str, ...], rows: list[tuple[str, ...]]) -> str:
    """Return a Markdown table."""
    lines = ["| " + " | ".join(cell.replace("|", r"\|") for cell in row) + " |" for row in rows]
    return "\n".join([f"| {' | '.join(header)} |", "|---" * len(header) + "|", *lines])


def format_help(text: str) -> str:
    """Return the first paragraph of a docstring or help text as one line of Markdown."""
    line = " ".join(text.split("\n\n")[0].split())
    pattern = r"(`[^`]*`)|(--[a-z-]+|\$[A-Z_]+|[\w.]+\.\*)"
    return re.sub(pattern, lambda match: match[1] or f"`{match[2]}`", line)


def iterate_commands(group: Any, prefix: str = "") -> Iterator[tuple[str, str, Any]]:
    """Yield the section, the full name and the parser of each visible command of `group`."""
    for name, command in group.commands.items():
        if hasattr(command, "commands"):
            for _, full_name, subcommand in iterate_commands(command, f"{prefix}{name} "):
                yield command.rich_help_panel, full_name, subcommand
        elif not command.hidden:
            yield command.rich_help_panel, prefix + name, command


def format_parameter(parameter: Any) -> str:
    """Return an argument or an option as it appears in a synopsis."""
    if parameter.param_type_name == "argument":
        return parameter.metavar or parameter.name.upper()
    flags = "/".join([*parameter.opts, *parameter.secondary_opts])
    return flags if parameter.is_flag else f"{flags} {parameter.metavar or 'VALUE'}"


def describe_option(option: Any) -> tuple[str, str]:
    """Return the synopsis and the description of `option`, with any default that is not empty."""
    default = f"{option.default:g}" if isinstance(option.default, float) else option.default
    suffix = f" Default: `{default}`." if option.default else ""
    return f"`{format_parameter(option)}`", format_help(option.help) + suffix


def list_options(command: Any) -> list[Any]:
    """Return the options of `command`, without `CONNECTION_OPTIONS`."""
    options = (item for item in command.params if item.param_type_name == "option")
    return [option for option in options if option.opts[0] not in CONNECTION_OPTIONS]


def format_command(name: str, command: Any, shared_rows: list[tuple[str, str]]) -> str:
    """Return a list item with the synopsis, the description and the options of one command."""
    synopsis = [name]
    for item in command.params:
        if item.required or (item.param_type_name == "argument" and not item.hidden):
            synopsis.append(format_parameter(item))
    lines = [f"- **`{' '.join(synopsis)}`**: {format_help(command.help)}"]
    shared_flags = []
    for option in list_options(command):
        if (row := describe_option(option)) not in shared_rows:
            lines.append(f"  - {row[0]}: {row[1]}")
        elif not option.required:
            shared_flags.append(f"`{option.opts[0]}`")
    if shared_flags:
        lines[0] += f" Also takes {', '.join(shared_flags)}."
    return "\n".join(lines)


def format_commands() -> str:
    """Return the commands by section, followed by the options that several of them have."""
    commands = list(iterate_commands(typer.main.get_command(app)))
    counts = Counter(
        describe_option(item) for *_, parser in commands for item in list_options(parser)
    )
    shared_rows = [row for row, count in counts.items() if count >= MIN_SHARED_COUNT]
    parts = []
    for section, entries in groupby(commands, key=lambda entry: entry[0]):
        items = (format_command(name, command, shared_rows) for _, name, command in entries)
        parts += [f"## {section}", "\n".join(items)]
    shared_items = (f"- {synopsis}: {description}" for synopsis, description in shared_rows)
    return "\n\n".join([*parts, "## Shared options", "\n".join(shared_items)])


def read_field_docstrings(struct: type) -> dict[str, str]:
    """Return, by name, the string that follows each field in the source of `struct`."""
    statements = ast.parse(inspect.getsource(struct)).body[0].body
    return {
        field.target.id: following.value.value
        for field, following in pairwise(statements)
        if isinstance(field, ast.AnnAssign) and isinstance(following, ast.Expr)
    }


def describe_key(field: msgspec.structs.FieldInfo, docstring: str) -> tuple[str, str]:
    """Return the name and the description of a key, with its default unless that is empty."""
    description = format_help(docstring)
    if field.required:
        description += " Required."
    elif field.default not in (None, (), msgspec.NODEFAULT):
        default = re.sub(r"e-0", "e-", json.dumps(msgspec.to_builtins(field.default)))
        description += f" Default: `{default}`."
    return f"`{field.name}`", description


def format_keys(struct: type, heading: str = "Top level", prefix: str = "") -> str:
    """Return a section with the keys of `struct`, and one for each table within it."""
    docstrings = read_field_docstrings(struct)
    rows = []
    sections = []
    for field in msgspec.structs.fields(struct):
        is_array = get_origin(field.type) is list
        element_type = get_args(field.type)[0] if is_array else field.type
        if isinstance(element_type, type) and issubclass(element_type, msgspec.Struct):
            key = prefix + field.name
            table_heading = f"`[[{key}]]`" if is_array else f"`[{key}]`"
            sections.append(format_keys(element_type, table_heading, f"{key}."))
        elif field.name in docstrings:
            rows.append(describe_key(field, docstrings[field.name]))
        else:
            raise SystemExit(
                f"{struct.__name__}.{field.name}: expected a docstring after the field"
            )
    own_section = [f"## {heading}", format_table(("Key", "Meaning"), rows)] if rows else []
    return "\n\n".join([*own_section, *sections])


def format_routes() -> str:
    """Return each route with its handler's docstring, in the order of the paths."""
    lines = defaultdict(list)
    for method, pattern, handler in (*API_ROUTES, *METADATA_ROUTES):
        if handler.__doc__ is None:
            raise SystemExit(f"{method} {pattern}: expected a docstring on {handler.__name__}")
        path = re.sub(r"\{\w+:(.*?)\}", r"\1", pattern)
        lines[path].append(f"- `{method} {path}`: {format_help(inspect.getdoc(handler))}")
    return "\n".join(line for path in sorted(lines) for line in lines[path])


def format_client_methods() -> str:
    """Return the names of the public methods of `Client`."""
    names = (name for name, _ in inspect.getmembers(Client, inspect.isfunction))
    return ", ".join(f"`{name}`" for name in names if not name.startswith("_")) + "."


GENERATORS: dict[str, Callable[[], str]] = {
    "commands": format_commands,
    "job_keys": partial(format_keys, JobFile),
    "cluster_keys": partial(format_keys, ClusterFile),
    "routes": format_routes,
    "client_methods": format_client_methods,
}


def generate_pages() -> dict[Path, str]:
    """Return the current text that each page with a generated block should have."""

    def generate_block(match: re.Match[str]) -> str:
        return f"{match[1]}\n\n{GENERATORS[match[2]]()}\n\n{match[3]}"

    texts = {path: path.read_text() for path in sorted(DOCS_PATH.glob("*.md"))}
    return {
        path: GENERATED_BLOCK.sub(generate_block, text)
        for path, text in texts.items()
        if GENERATED_BLOCK.search(text)
    }


if __name__ == "__main__":
    for page_path, page_text in generate_pages().items():
        page_path.write_text(page_text)

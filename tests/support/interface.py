"""The names that users' scripts, programs and job files use.

At a release, `python -m tests.support.interface` records its names in `released_interface.json`.
"""

import inspect
import json
from collections.abc import Iterator
from pathlib import Path

import typer
from msgspec.inspect import type_info

from soapstone import client
from soapstone.cli.main import app
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.job_file import JobFile

RELEASED_PATH = Path(__file__).parents[1] / "formats/released_interface.json"


def iterate_options(command, name: str) -> Iterator[tuple[str, list[str]]]:
    options = [text for item in command.params for text in item.opts + item.secondary_opts]
    yield name, [text for text in options if text.startswith("-")]
    for key, child in getattr(command, "commands", {}).items():
        yield from iterate_options(child, f"{name} {key}")


def iterate_keys(info, prefix: str = "") -> Iterator[str]:
    for field in getattr(info, "fields", ()):
        yield prefix + field.encode_name
        yield from iterate_keys(field.type, f"{prefix}{field.encode_name}.")
    for child in getattr(info, "types", [info.item_type] if hasattr(info, "item_type") else []):
        yield from iterate_keys(child, prefix)


def describe_interface() -> dict[str, list[str]]:
    """Return the options of each command, the parameters of each function, and the job's keys."""
    methods = inspect.getmembers(client.Client, inspect.isfunction)
    functions = {f"Client.{name}": item for name, item in methods if not name.startswith("_")}
    for item in (client.Client, client.find_channel_address, resolve_job):
        functions[item.__name__] = item
    return {
        **dict(iterate_options(typer.main.get_command(app), "soapstone")),
        **{name: list(inspect.signature(item).parameters) for name, item in functions.items()},
        "soapstone.client": [name for name in dir(client) if name.endswith("Error")],
        "job file": list(iterate_keys(type_info(JobFile))),
    }


if __name__ == "__main__":
    lines = (
        f" {json.dumps(key)}: {json.dumps(names)}" for key, names in describe_interface().items()
    )
    RELEASED_PATH.write_text("{\n" + ",\n".join(lines) + "\n}\n")

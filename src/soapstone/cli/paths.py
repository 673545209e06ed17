"""Refuse a URL where a command expects a local path. `Path` would make it a relative one."""

import functools
import re
from collections.abc import Callable
from pathlib import Path

from soapstone.spec.errors import InputError

_COLLAPSED_URL = re.compile(r"(\w+::)*[A-Za-z][\w+.-]+:(/|$)")


def refuse_url(path: Path) -> None:
    """Raise InputError if `path` was a URL."""
    if _COLLAPSED_URL.match(str(path)):
        raise InputError(
            f"{str(path).replace(':/', '://', 1)} is a URL, but a local path is expected here; "
            "only checkpoint.backup_url writes to URLs"
        )


def refuse_urls(command: Callable[..., None]) -> Callable[..., None]:
    """Return `command` with a check of each of its `Path` arguments."""

    @functools.wraps(command)
    def run_command(**arguments: object) -> None:
        for value in arguments.values():
            if isinstance(value, Path):
                refuse_url(value)
        command(**arguments)

    return run_command

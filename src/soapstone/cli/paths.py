"""Refuse a URL where a command expects a local path. `Path` would make it a relative one."""

import functools
import re
from collections.abc import Callable
from pathlib import Path

from soapstone.spec.errors import InputError

_COLLAPSED_URL = re.compile(r"(\w+::)*[A-Za-z][\w+.-]+:(/|$)")


def refuse_urls(command: Callable[..., None]) -> Callable[..., None]:
    """Return `command` with a check of each of its `Path` arguments."""

    @functools.wraps(command)
    def run_command(**arguments: object) -> None:
        for value in arguments.values():
            if isinstance(value, Path) and _COLLAPSED_URL.match(str(value)):
                raise InputError(
                    f"{str(value).replace(':/', '://', 1)} is a URL, but a local path is expected "
                    "here; only checkpoint.backup_url writes to URLs"
                )
        command(**arguments)

    return run_command

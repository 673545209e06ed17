"""The result of one check of `doctor`."""

from collections.abc import Sequence
from typing import Literal

import msgspec

from soapstone.controller.nodes.membership import abbreviate_list

Level = Literal["ok", "warning", "error"]

PROBE_TIMEOUT_SECONDS = 3.0


class Finding(msgspec.Struct, frozen=True):
    """An "error" stops work or endangers data now. A "warning" needs attention soon."""

    check: str
    level: Level
    message: str


def report_items(check: str, level: Level, title: str, items: Sequence[str]) -> list[Finding]:
    """Return one finding that lists `items`, or none if there are no items."""
    return [Finding(check, level, f"{title}: {abbreviate_list(list(items))}")] if items else []

"""Keeps an override such as `phases[0].global_batch_size` with its row when the job file changes.

A source is identified by its name, and a phase by its first step. Jobs store only their hashes.
"""

import re
from collections.abc import Iterator, Mapping, Sequence
from itertools import count, takewhile
from typing import Any

from msgspec.structs import replace

from soapstone.spec.errors import InputError
from soapstone.spec.job import Invocation
from soapstone.spec.settings import get_override_key

_IDENTITY_KEYS = {"data.sources": "name", "phases": "start_step"}
_ROW_KEY = re.compile(r"\s*(data\.sources|phases)\[([0-9]{1,9})\](\..*)", re.DOTALL)


def iterate_row_identities(values: Mapping[str, Any]) -> Iterator[tuple[str, object]]:
    """Yield the key and identity of each row, given a job file's unchecked `values` by key."""
    for array, name in _IDENTITY_KEYS.items():
        rows = values.get(array)
        for index, row in enumerate(rows if isinstance(rows, list) else ()):
            yield f"{array}[{index}]", row.get(name) if isinstance(row, dict) else None


def follow_rows(source: Invocation, hashes: Mapping[str, str], stated: Sequence[str]) -> Invocation:
    """Return `source` with the row indices of the job file that has `hashes`.

    Overrides of removed rows are dropped. An ambiguous one raises InputError, unless the keys that
    the command has `stated` include one of its array.
    """
    keys = set(map(get_override_key, (*source.kept_overrides, *source.overrides)))

    def move_row(text: str) -> str | None:
        match = _ROW_KEY.fullmatch(text)
        if not match or (array := match[1]) in keys:
            return text
        if source.file_hashes.get(array) == hashes.get(array):
            return text
        old, new = (_list_rows(array, item) for item in (source.file_hashes, hashes))
        indices = _match_rows(old, new, has_names=array != "phases")
        is_stated = any(key.startswith(array) for key in stated)
        if int(match[2]) not in indices and text in keys and not is_stated:
            raise InputError(
                f"--resume-from: the job had --set {text}, and the job file's {array} have "
                "changed since; pass that --set again, for the row that it is meant for"
            )
        index = indices.get(int(match[2]))
        return None if index is None else f"{array}[{index}]{match[3]}"

    for key in sorted(keys):
        move_row(key)
    moved = ((move_row(key), value) for key, value in source.file_hashes.items())
    return replace(
        source,
        overrides=tuple(filter(None, map(move_row, source.overrides))),
        kept_overrides=tuple(filter(None, map(move_row, source.kept_overrides))),
        file_hashes={key: value for key, value in moved if key},
    )


def _match_rows(
    old: list[str | None], new: list[str | None], has_names: bool
) -> dict[int, int | None]:
    """Return the new index of each old row, or None for a removed one. Omit ambiguous rows.

    A phase's first step can be edited, even to that of another phase.
    """
    indices = {index: new.index(row) if row in new else None for index, row in enumerate(old)}
    if set(old) <= set(new) or set(new) <= set(old):
        return indices
    if len(old) == len(new) and all(other in (None, index) for index, other in indices.items()):
        return {index: index for index in indices}
    return {
        n: other for n, other in indices.items() if other == n or (has_names and other is not None)
    }


def _list_rows(array: str, hashes: Mapping[str, str]) -> list[str | None]:
    return list(takewhile(bool, (hashes.get(f"{array}[{index}]") for index in count())))

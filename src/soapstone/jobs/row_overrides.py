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

    Overrides of removed rows are dropped. `stated` has the keys that the command sets.
    """
    keys = set(map(get_override_key, (*source.kept_overrides, *source.overrides)))

    def move_row(text: str) -> str | None:
        match = _ROW_KEY.fullmatch(text)
        if not match or (array := match[1]) in keys:
            return text
        if source.file_hashes.get(array) == hashes.get(array):
            return text
        old, new = (_list_rows(array, item) for item in (source.file_hashes, hashes))
        index = int(match[2])
        if index >= len(old):
            return None
        if old[index] in new:
            return f"{array}[{new.index(old[index])}]{match[3]}"
        is_edited_row = len(old) == len(new) and new[index] not in old
        return text if is_edited_row else None

    for match in filter(None, map(_ROW_KEY.fullmatch, sorted(keys))):
        is_unrecorded = not _list_rows(match[1], source.file_hashes)
        is_stated = any(key.startswith(match[1]) for key in stated)
        if is_unrecorded and not is_stated and move_row(match[0]) is None:
            raise InputError(
                f"--resume-from: the job had --set {match[0]}, and the job file's {match[1]} have "
                "changed since; pass that --set again, for the row that it is meant for"
            )
    moved = ((move_row(key), value) for key, value in source.file_hashes.items())
    return replace(
        source,
        overrides=tuple(filter(None, map(move_row, source.overrides))),
        kept_overrides=tuple(filter(None, map(move_row, source.kept_overrides))),
        file_hashes={key: value for key, value in moved if key},
    )


def _list_rows(array: str, hashes: Mapping[str, str]) -> list[str | None]:
    return list(takewhile(bool, (hashes.get(f"{array}[{index}]") for index in count())))

"""Find the tokens of an earlier job's files in new files, in any order, division and format."""

from collections.abc import Sequence

import numpy as np

from soapstone.data.excerpts import (
    HASH_DTYPE,
    MAX_FILE_EXCERPT_COUNT,
    find_excerpts,
    record_excerpts,
)
from soapstone.data.fingerprints import FrozenFile
from soapstone.data.parallel import map_in_threads
from soapstone.spec.errors import DataChangedError, DataUnavailableError, InputError
from soapstone.spec.job import TokenFile

_MIN_FOUND_FRACTION = 3 / 8
"""Unrelated corpora share a few excerpts, and a shuffle cuts those that span two documents."""


def match_excerpts(
    old_files: Sequence[TokenFile], new_files: Sequence[TokenFile]
) -> dict[int, int]:
    """Map indices of `new_files` to those of `old_files` of which they have many excerpts.

    Consecutive files that have few excerpts each are judged together.
    """
    if not new_files or not (groups := _group_excerpts(old_files)):
        return {}
    hashes = np.array([value for group in groups for value in group], np.uint64)
    new_indices = find_excerpts(hashes, new_files)
    matches: dict[int, int] = {}
    for group in groups:
        if len(found := group.keys() & new_indices.keys()) >= _MIN_FOUND_FRACTION * len(group):
            matches |= {new_indices[value]: group[value] for value in sorted(found)}
    return matches


def _group_excerpts(files: Sequence[TokenFile]) -> list[dict[int, int]]:
    """Return maps of hashes to indices of `files`. A file without hashes is read, if it can be."""
    files = list(files)
    unhashed = [index for index, file in enumerate(files) if not file.file.excerpt_hashes]
    is_unchanged = map_in_threads(_is_unchanged, [files[index] for index in unhashed])
    readable = [index for index, value in zip(unhashed, is_unchanged, strict=True) if value]
    for index, file in zip(readable, record_excerpts([files[n] for n in readable]), strict=True):
        files[index] = file
    groups: list[dict[int, int]] = [{}]
    for index, file in enumerate(files):
        values = _list_hashes(file.file.excerpt_hashes)
        if len(groups[-1]) + len(values) > MAX_FILE_EXCERPT_COUNT:
            groups.append({})
        groups[-1] |= dict.fromkeys(values, index)
    return list(filter(None, groups))


def _list_hashes(content: bytes) -> list[int]:
    return list(map(int, np.frombuffer(content, HASH_DTYPE, len(content) // HASH_DTYPE.itemsize)))


def _is_unchanged(file: TokenFile) -> bool:
    try:
        FrozenFile(file.file).read(0, 0)
    except (DataChangedError, DataUnavailableError, InputError):
        return False
    return True

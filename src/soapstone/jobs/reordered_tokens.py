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

_MIN_UNIQUE_PREFIX_COUNT = MAX_FILE_EXCERPT_COUNT // 2
"""Prefixes survive a shuffle of short documents. One that occurs repeatedly may be a template."""


def match_excerpts(
    old_files: Sequence[TokenFile], new_files: Sequence[TokenFile]
) -> dict[int, int]:
    """Map indices of `new_files` to those of `old_files` of which they have many excerpts.

    Consecutive files that have few excerpts each are judged together.
    """
    file_hashes = _read_hashes(old_files) if new_files else []
    if not (groups := _group_hashes([values[::2] for values in file_hashes])):
        return {}
    prefix_groups = _group_hashes([list(filter(None, values[1::2])) for values in file_hashes])
    hashes = np.array([value for group in groups + prefix_groups for value in group], np.uint64)
    occurrences = find_excerpts(hashes, new_files)
    unique_hashes = {value for value, item in occurrences.items() if item.total_count == 1}
    matches: dict[int, int] = {}
    for group in groups:
        if len(found := group.keys() & occurrences.keys()) >= _MIN_FOUND_FRACTION * len(group):
            matches |= {occurrences[value].file_index: group[value] for value in sorted(found)}
    for group in prefix_groups:
        if len(found := group.keys() & unique_hashes) >= _MIN_UNIQUE_PREFIX_COUNT:
            matches |= {occurrences[value].file_index: group[value] for value in sorted(found)}
    return matches


def _read_hashes(files: Sequence[TokenFile]) -> list[list[int]]:
    """Return the hashes of each of `files`. A file without hashes is read, if it can be."""
    files = list(files)
    unhashed = [index for index, file in enumerate(files) if not file.file.excerpt_hashes]
    is_unchanged = map_in_threads(_is_unchanged, [files[index] for index in unhashed])
    readable = [index for index, value in zip(unhashed, is_unchanged, strict=True) if value]
    for index, file in zip(readable, record_excerpts([files[n] for n in readable]), strict=True):
        files[index] = file
    return [_list_hashes(file.file.excerpt_hashes) for file in files]


def _group_hashes(file_hashes: Sequence[list[int]]) -> list[dict[int, int]]:
    """Return maps of hashes to indices of `file_hashes`."""
    groups: list[dict[int, int]] = [{}]
    for index, values in enumerate(file_hashes):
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

"""Find the token files of an earlier job among those of a new one, by their content."""

import functools
from collections import defaultdict, deque
from collections.abc import Callable, Hashable, Sequence

from msgspec.structs import replace

from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.data.fingerprints import compute_fingerprint, get_content_hash, has_full_fingerprint
from soapstone.spec.job import InputFile, TokenFile

_KEY_FUNCTIONS: tuple[Callable[[InputFile, bool], Hashable], ...] = (
    lambda file, is_old: file.url,
    lambda file, is_old: file.fingerprint,
    lambda file, is_old: has_full_fingerprint(file) == is_old,  # Fingerprints of different kinds.
)
"""Each pass compares only files with equal keys, so the work is linear in the number of files."""


def match_files(old_files: Sequence[TokenFile], new_files: Sequence[TokenFile]) -> dict[int, int]:
    """Map indices of `old_files` to distinct indices of `new_files` that have the same samples.

    Among equal files, the one at the same URL is preferred, and then the earliest.
    """
    matches: dict[int, int] = {}
    compute_once = functools.cache(compute_fingerprint)

    def has_same_samples(old: TokenFile, new: TokenFile) -> bool:
        if old.segments and old.index and new.index and not has_same_content(old.index, new.index):
            return False
        return has_same_content(old.file, new.file)

    def has_same_content(old: InputFile, new: InputFile) -> bool:
        if get_content_hash(old) and get_content_hash(new):
            return get_content_hash(old) == get_content_hash(new)
        is_full = has_full_fingerprint(old)
        if is_full == has_full_fingerprint(new):
            return old.fingerprint == new.fingerprint
        # The kind of fingerprint depends on the size of the whole corpus, which has changed.
        with refuse_unreadable_files():
            return old.fingerprint == compute_once(new.url, new.size_bytes, is_full)

    for get_key in _KEY_FUNCTIONS:
        candidates: dict[Hashable, deque[int]] = defaultdict(deque)
        for index in sorted(set(range(len(new_files))) - set(matches.values())):
            new = new_files[index]
            candidates[get_key(new.file, False), _get_sizes(new)].append(index)
        for index in sorted(set(range(len(old_files))) - set(matches)):
            old = old_files[index]
            group = candidates[get_key(old.file, True), _get_sizes(old)]
            same = (n for n in group if has_same_samples(old, new_files[n]))
            if (match := next(same, None)) is not None:
                matches[index] = match
                group.remove(match)
    return matches


def find_copies(old_files: Sequence[TokenFile], new_files: Sequence[TokenFile]) -> dict[int, int]:
    """Map indices of `new_files` to the last of `old_files` with the same bytes, in any layout."""
    old_indices = {_get_content_id(item.file): index for index, item in enumerate(old_files)}
    new_ids = [_get_content_id(item.file) for item in new_files]
    # Only `match_files` compares a file that has a hash with one that has none.
    for old_index, index in match_files(*map(remove_segments, (old_files, new_files))).items():
        old_indices.setdefault(new_ids[index], old_index)
    return {index: old_indices[key] for index, key in enumerate(new_ids) if key in old_indices}


def remove_segments(files: Sequence[TokenFile]) -> list[TokenFile]:
    """Return `files` without their segments, so that they match regardless of the packing."""
    return [replace(file, segments=()) for file in files]


def _get_content_id(file: InputFile) -> tuple[int, str]:
    return file.size_bytes, get_content_hash(file) or file.fingerprint


def _get_sizes(file: TokenFile) -> tuple[int, ...]:
    sample_count = sum(segment.sample_count for segment in file.segments)
    return file.file.size_bytes, file.header_bytes, file.token_count, sample_count

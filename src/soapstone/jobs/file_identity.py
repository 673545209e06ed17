"""Find the token files of an earlier job among those of a new one, whatever their names."""

import functools
from collections import defaultdict, deque
from collections.abc import Hashable, Sequence

from soapstone.data.block_checksums import (
    has_mostly_equal_blocks,
)
from soapstone.data.files import (
    normalize_url,
    refuse_unreadable_files,
    remove_query,
)
from soapstone.data.fingerprints import compute_fingerprint, get_content_hash, has_full_fingerprint
from soapstone.data.roots import is_url
from soapstone.jobs.file_prefixes import match_prefixes
from soapstone.spec.job import InputFile, TokenFile


def match_files(old_files: Sequence[TokenFile], new_files: Sequence[TokenFile]) -> dict[int, int]:
    """Map indices of `old_files` to distinct indices of `new_files` that have the same tokens.

    Among equal files, the one at the same URL is preferred, and then the earliest. A file
    that has no equal one matches its own edited version, if most of the content is the same.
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

    # The first two passes keep the work linear for a corpus of equally large files.
    for attribute, is_match in (
        ("url", has_same_samples),
        ("fingerprint", has_same_samples),
        ("size_bytes", has_same_samples),
        ("url", _is_small_edit),
    ):
        candidates: dict[Hashable, deque[int]] = defaultdict(deque)
        for index in sorted(set(range(len(new_files))) - set(matches.values())):
            candidates[_get_key(new_files[index], attribute)].append(index)
        for index in sorted(set(range(len(old_files))) - set(matches)):
            group = candidates[_get_key(old_files[index], attribute)]
            same = (n for n in group if is_match(old_files[index], new_files[n]))
            if (match := next(same, None)) is not None:
                matches[index] = match
                group.remove(match)
    return matches


def match_predecessors(
    old_files: Sequence[TokenFile], new_files: Sequence[TokenFile]
) -> dict[int, int]:
    """Map indices of `new_files` to those of `old_files` whose tokens they may have.

    Such a file has the location or the content of the old one, or starts with its tokens.
    """
    if not (old_files and new_files):
        return {}
    old_indices = {
        key: index for index, old in enumerate(old_files) for key in _list_identities(old.file)
    }
    matches = match_prefixes(old_files, new_files)
    matches |= {index: old_index for old_index, index in match_files(old_files, new_files).items()}
    for index, new in enumerate(new_files):
        for key in filter(old_indices.__contains__, _list_identities(new.file)):
            matches[index] = old_indices[key]
    return {n: old_index for n, old_index in matches.items() if old_files[old_index].token_count}


def _list_identities(file: InputFile) -> list[str]:
    """Return the hash and the location, without a query, which may be a renewed signature."""
    location = normalize_url(remove_query(file.url)) if is_url(file.url) else file.url
    return [get_content_hash(file) or location, location]


def _is_small_edit(old: TokenFile, new: TokenFile) -> bool:
    old_blocks = old.file.blocks
    new_blocks = new.file.blocks
    if old_blocks and new_blocks and old_blocks.block_bytes == new_blocks.block_bytes:
        return has_mostly_equal_blocks(old_blocks, new_blocks)
    return old.file.fingerprint == new.file.fingerprint


def _get_key(file: TokenFile, attribute: str) -> Hashable:
    sample_count = sum(segment.sample_count for segment in file.segments)
    return getattr(file.file, attribute), file.header_bytes, file.token_count, sample_count

"""Hashes of short token sequences, by which a file's tokens are found at any offset of another."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.data.files import BLOCK_BYTES, read_range, read_ranges, refuse_unreadable_files
from soapstone.data.parallel import map_files
from soapstone.spec.job import TokenFile

HASH_DTYPE = np.dtype("<u8")
MAX_FILE_EXCERPT_COUNT = 16

_MAX_EXCERPT_COUNT = 1 << 13
_MULTIPLIERS = (
    0x9E3779B97F4A7C15,
    0xBF58476D1CE4E5B9,
    0x94D049BB133111EB,
    0xD6E8FEB86659FD93,
    0xFF51AFD7ED558CCD,
    0xC4CEB9FE1A85EC53,
)
"""Each doubles the length that a hash covers. Stored jobs depend on these values."""

_EXCERPT_TOKENS = 1 << len(_MULTIPLIERS)
_PREFIX_LEVEL_COUNT = 4
_PREFIX_TOKENS = 1 << _PREFIX_LEVEL_COUNT
_MIN_DISTINCT_TOKENS = 8
_NGRAM_TOKENS = 8
_MIN_DISTINCT_NGRAMS = 32

_FILTER_BITS = 20
_HASHED_BLOCK_TOKENS = 1 << 15


class Occurrences(NamedTuple):
    """How often a sequence occurs in all scanned files, and the last file that has it."""

    total_count: int
    file_index: int


def record_excerpts(files: Sequence[TokenFile]) -> list[TokenFile]:
    """Return `files` with the hashes of evenly spaced excerpts, in equal numbers.

    Each is followed by the hash of the excerpt's prefix, or by 0 if that is not distinctive.
    """

    def hash_excerpts(index: int) -> bytes:
        start, stop = (n * _MAX_EXCERPT_COUNT // len(files) for n in (index, index + 1))
        return _hash_excerpts(files[index], min(stop - start, MAX_FILE_EXCERPT_COUNT))

    with refuse_unreadable_files():
        hashes = map_files(hash_excerpts, range(len(files)), [f.file.url for f in files], 0)
    return [set_excerpt_hashes(*pair) for pair in zip(files, hashes, strict=True)]


def set_excerpt_hashes(file: TokenFile, hashes: bytes) -> TokenFile:
    """Return `file` with `hashes`."""
    return replace(file, file=replace(file.file, excerpt_hashes=hashes))


def find_excerpts(hashes: NDArray[np.uint64], files: Sequence[TokenFile]) -> dict[int, Occurrences]:
    """Return the occurrences of each of `hashes` that has any in `files`. It reads all."""
    shift = np.uint64(64 - _FILTER_BITS)
    is_candidate = np.zeros(1 << _FILTER_BITS, bool)
    is_candidate[hashes >> shift] = True
    overlap = _EXCERPT_TOKENS - 1

    def scan_range(item: tuple[int, int, int]) -> list[tuple[int, int]]:
        file = files[item[0]]
        content = read_range(file.file.url, *_get_byte_range(file, *item[1:]))
        tokens = np.frombuffer(content, file.dtype)
        candidates = []
        for start in range(0, len(tokens) - overlap, _HASHED_BLOCK_TOKENS):
            for values in _hash_windows(tokens[start : start + _HASHED_BLOCK_TOKENS + overlap]):
                candidates.append(values[is_candidate.take((values >> shift).view(np.int64))])
        values, counts = np.unique(np.concatenate(candidates), return_counts=True)
        is_found = np.isin(values, hashes)
        return list(zip(values[is_found].tolist(), counts[is_found].tolist(), strict=True))

    items = [
        (index, start, min(start + step + overlap, file.token_count))
        for index, file in enumerate(files)
        for step in [BLOCK_BYTES // np.dtype(file.dtype).itemsize]
        for start in range(0, file.token_count - overlap, step)
    ]
    urls = [file.file.url for file in files]
    with refuse_unreadable_files():
        results = map_files(scan_range, items, urls, sum(file.file.size_bytes for file in files))
    found: dict[int, Occurrences] = {}
    for item, counts in zip(items, results, strict=True):
        for value, count in counts:
            earlier_count = found[value].total_count if value in found else 0
            found[value] = Occurrences(earlier_count + count, item[0])
    return found


def _hash_excerpts(file: TokenFile, count: int) -> bytes:
    if not (count := min(count, file.token_count // _EXCERPT_TOKENS)):
        return b""
    centers = ((2 * index + 1) * file.token_count // (2 * count) for index in range(count))
    starts = (center - _EXCERPT_TOKENS // 2 for center in centers)
    ranges = [_get_byte_range(file, start, start + _EXCERPT_TOKENS) for start in starts]
    excerpts = (np.frombuffer(item, file.dtype) for item in read_ranges(file.file.url, ranges))
    hashes = []
    for tokens in excerpts:
        if _is_distinctive(ids := tokens.tolist()):
            (excerpt_hash,), (prefix_hash,) = _hash_windows(tokens)
            hashes += [excerpt_hash, prefix_hash if _is_distinctive(ids[:_PREFIX_TOKENS]) else 0]
    return np.array(hashes, HASH_DTYPE).tobytes()


def _is_distinctive(tokens: list[int]) -> bool:
    """Unrelated files have equal runs of padding. DNA has few ids too, but in many orders."""
    starts = range(len(tokens) - _NGRAM_TOKENS + 1)
    return (
        len(set(tokens)) >= _MIN_DISTINCT_TOKENS
        or len({tuple(tokens[n : n + _NGRAM_TOKENS]) for n in starts}) >= _MIN_DISTINCT_NGRAMS
    )


def _get_byte_range(file: TokenFile, start: int, stop: int) -> tuple[int, int]:
    token_bytes = np.dtype(file.dtype).itemsize
    return file.header_bytes + start * token_bytes, file.header_bytes + stop * token_bytes


def _hash_windows(tokens: NDArray[np.integer]) -> tuple[NDArray[np.uint64], NDArray[np.uint64]]:
    """Return the hashes of the excerpt at each offset and of its prefix, whatever the dtype."""
    values = prefix_values = tokens.astype(np.uint64)
    for level, multiplier in enumerate(_MULTIPLIERS):
        if level == _PREFIX_LEVEL_COUNT:
            prefix_values = values
        products = values[: -(1 << level)] * np.uint64(multiplier)
        values = np.add(products, values[1 << level :], out=products)
    return values, prefix_values[: len(values)]

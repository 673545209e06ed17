"""Find the token files that start with the tokens of an earlier job's file, in any format."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from soapstone.data.block_checksums import CHECKSUM_BYTES, compute_checksums, read_verified_range
from soapstone.data.files import BLOCK_BYTES, read_range, refuse_unreadable_files
from soapstone.data.fingerprints import FrozenFile, get_content_hash
from soapstone.data.formats import build_default_header
from soapstone.data.parallel import map_files, map_in_threads
from soapstone.spec.errors import DataChangedError, DataUnavailableError, InputError
from soapstone.spec.job import TokenFile

_MIN_PREFIX_TOKENS = 16
"""Unrelated files may start with fewer equal tokens."""

_MAX_PREFIX_TOKENS = 1 << 14
"""Two readable files are compared in this many tokens, or in all of the shorter one."""


class _HashIndex:
    """Finds bytes that start with all of a small one of `files`, or with two blocks of another."""

    def __init__(self, files: Mapping[int, TokenFile]) -> None:
        self._by_size: dict[int, dict[str, int]] = defaultdict(dict)
        self._by_block_size: dict[int, dict[bytes, int]] = defaultdict(dict)
        for index, old in files.items():
            size, blocks = old.file.size_bytes, old.file.blocks
            content_hash = get_content_hash(old.file)
            if blocks and size >= 2 * blocks.block_bytes:
                checksums = blocks.checksums[: 2 * CHECKSUM_BYTES]
                self._by_block_size[blocks.block_bytes][checksums] = index
            elif content_hash and old.token_count >= _MIN_PREFIX_TOKENS and size <= BLOCK_BYTES:
                self._by_size[size][content_hash] = index
        self._sizes = sorted(self._by_size)
        self.prefix_bytes = max([*self._sizes, 2 * max(self._by_block_size, default=0)])

    def find_prefix(self, content: bytes) -> int | None:
        """Return the index of the file that `content` starts with, if any."""
        for block_bytes, indices in self._by_block_size.items():
            checksums = b"".join(compute_checksums(content[: 2 * block_bytes], block_bytes))
            if checksums in indices:
                return indices[checksums]
        digest = xxhash.xxh3_64()
        for start, stop in pairwise([0, *self._sizes[: bisect_right(self._sizes, len(content))]]):
            digest.update(content[start:stop])
            if digest.hexdigest() in self._by_size[stop]:
                return self._by_size[stop][digest.hexdigest()]
        return None


def match_prefixes(
    old_files: Sequence[TokenFile], new_files: Sequence[TokenFile]
) -> dict[int, int]:
    """Map indices of `new_files` to those of `old_files` whose first tokens they start with.

    An old file that is gone has only hashes, so new tokens are encoded in its format first.
    """
    readable: dict[tuple[int, ...], dict[int, NDArray[Any]]] = defaultdict(dict)
    unreadable: dict[tuple[bytes, str], dict[int, TokenFile]] = defaultdict(dict)
    for index, prefix in enumerate(map_in_threads(_read_old_prefix, old_files)):
        old = old_files[index]
        if prefix is None:
            unreadable[build_default_header(old), old.dtype][index] = old
        elif len(prefix) >= _MIN_PREFIX_TOKENS:
            readable[tuple(prefix[:_MIN_PREFIX_TOKENS].tolist())][index] = prefix
    all_hashes = _HashIndex(dict(enumerate(old_files)))
    hashes_by_format = {key: _HashIndex(files) for key, files in unreadable.items()}
    min_token_bytes = min(np.dtype(old.dtype).itemsize for old in old_files)
    token_count = max(_MAX_PREFIX_TOKENS, all_hashes.prefix_bytes // min_token_bytes)

    def find_predecessor(new: TokenFile) -> int | None:
        content = read_range(new.file.url, 0, _get_prefix_stop(new, token_count))
        if (match := all_hashes.find_prefix(content)) is not None:
            return match
        tokens = np.frombuffer(content[new.header_bytes :], new.dtype)
        candidates = readable.get(tuple(tokens[:_MIN_PREFIX_TOKENS].tolist()), {})
        for old_index, old_tokens in candidates.items():
            if np.array_equal(tokens[: len(old_tokens)], old_tokens[: len(tokens)]):
                return old_index
        for (header, dtype), hashes in hashes_by_format.items():
            encoded = header + tokens.astype(dtype, copy=False).data
            if (match := hashes.find_prefix(encoded)) is not None:
                return match
        return None

    urls = [new.file.url for new in new_files]
    total_bytes = sum(_get_prefix_stop(new, token_count) for new in new_files)
    with refuse_unreadable_files():
        indices = map_files(find_predecessor, new_files, urls, total_bytes)
    return {index: old_index for index, old_index in enumerate(indices) if old_index is not None}


def _get_prefix_stop(file: TokenFile, token_count: int) -> int:
    return file.header_bytes + min(token_count, file.token_count) * np.dtype(file.dtype).itemsize


def _read_old_prefix(old: TokenFile) -> NDArray[Any] | None:
    """Return the first tokens of `old`, or None if it is unreadable or has changed."""
    start, stop = old.header_bytes, _get_prefix_stop(old, _MAX_PREFIX_TOKENS)
    try:
        if old.file.blocks:
            content = read_verified_range(old.file, old.file.blocks, start, stop)
        else:
            content = FrozenFile(old.file).read(start, stop)
    except (DataChangedError, DataUnavailableError, InputError):
        return None
    return np.frombuffer(content, old.dtype)

"""Read tokens and document boundaries from one frozen token file."""

from collections.abc import Iterator
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from soapstone.data.files import BLOCK_BYTES
from soapstone.data.fingerprints import FrozenFile
from soapstone.data.indexes import (
    DatatroveIndex,
    MegatronIndex,
    Offsets,
    find_boundaries,
    open_index,
)
from soapstone.spec.errors import InputError
from soapstone.spec.job import InputFile, TokenFile

Tokens = NDArray[np.integer]

WINDOW_TOKENS = 1 << 16


class TokenSource:
    """A token file whose ids are checked against `vocabulary_size` as they are read."""

    def __init__(
        self, token_file: TokenFile, vocabulary_size: int, checked_at_ns: int | None = None
    ) -> None:
        self.token_file = token_file
        self._vocabulary_size = vocabulary_size
        self._checked_at_ns = checked_at_ns
        self._file = self._open_file(token_file.file)
        self._mask = self._open_file(token_file.mask) if token_file.mask else None
        self._dtype = np.dtype(token_file.dtype)

    @cached_property
    def index(self) -> MegatronIndex | DatatroveIndex | None:
        """The document index, if the file has one."""
        index_file = self.token_file.index
        return None if index_file is None else open_index(self._open_file(index_file))

    def read_tokens(self, start: int, stop: int) -> Tokens:
        """Return the tokens at the offsets from `start` to `stop`."""
        header_bytes = self.token_file.header_bytes
        token_bytes = self._dtype.itemsize
        content = self._file.read(
            header_bytes + start * token_bytes, header_bytes + stop * token_bytes
        )
        return self.decode_tokens(content, start)

    def read_mask(self, start: int, stop: int) -> NDArray[np.bool_]:
        """Return whether each token from `start` to `stop` is a target."""
        if self._mask is None:
            return np.ones(stop - start, bool)
        header_bytes = self._mask.size_bytes - self.token_file.token_count
        content = self._mask.read(header_bytes + start, header_bytes + stop)
        return np.frombuffer(content, np.uint8).astype(bool)

    def decode_tokens(self, content: bytes, start: int) -> Tokens:
        """Return the tokens in `content`, which was read from the token offset `start`."""
        tokens = np.frombuffer(content, self._dtype)
        if len(tokens) and not 0 <= int(tokens.min()) <= int(tokens.max()) < self._vocabulary_size:
            offset = int(np.argmax((tokens < 0) | (tokens >= self._vocabulary_size)))
            raise InputError(
                f"{self._file.url}: token id {tokens[offset]} at token offset {start + offset} is "
                f"outside the vocabulary (vocab_size = {self._vocabulary_size}, "
                f"dtype = {self._dtype.name})"
            )
        return tokens

    def scan_tokens(self, start: int, stop: int) -> Iterator[tuple[int, Tokens]]:
        """Yield the tokens from `start` to `stop` in bounded blocks, each with its offset."""
        block_tokens = BLOCK_BYTES // self._dtype.itemsize
        for offset in range(start, stop, block_tokens):
            yield offset, self.read_tokens(offset, min(offset + block_tokens, stop))

    def read_boundaries(self, start: int, stop: int, eos_token_id: int | None) -> Offsets:
        """Return the token offsets that delimit the documents from `start` to `stop`.

        `start` and `stop` are document numbers if the file has an index, otherwise token offsets.
        A document includes the `eos_token_id` that ends it.
        """
        first, *windows = self.scan_boundaries(start, stop, eos_token_id)
        return np.concatenate([first, *(window[1:] for window in windows)]) if windows else first

    def scan_boundaries(self, start: int, stop: int, eos_token_id: int | None) -> Iterator[Offsets]:
        """Yield `read_boundaries` in windows, each of which begins with the previous one's last.

        Without an index, a window covers at most `WINDOW_TOKENS` tokens.
        """
        if self.index is not None:
            yield self.index.read_boundaries(start, stop)
            return
        previous = start
        for offset, tokens in self.scan_tokens(start, stop - 1):
            for first in range(0, len(tokens), WINDOW_TOKENS):
                ends = np.flatnonzero(tokens[first : first + WINDOW_TOKENS] == eos_token_id)
                window = np.append(previous, offset + first + 1 + ends)
                previous = int(window[-1])
                yield window
        yield np.array([previous, stop])

    def find_boundaries(self, start: int, stop: int, eos_token_id: int | None) -> Offsets:
        """Return the token offsets between `start` and `stop` at which a document starts."""
        if self.index is not None:
            return find_boundaries(self.index, start, stop)
        return self.read_boundaries(start, stop, eos_token_id)[1:-1]

    def _open_file(self, file: InputFile) -> FrozenFile:
        return FrozenFile(file, checked_at_ns=self._checked_at_ns)

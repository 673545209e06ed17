"""Document indexes of token files: Megatron's `.idx` and datatrove's `.index`."""

import itertools
import struct
from typing import NoReturn

import numpy as np
from numpy.typing import NDArray

from soapstone.data.fingerprints import FrozenFile
from soapstone.data.urls import remove_query
from soapstone.spec.errors import InputError

Offsets = NDArray[np.int64]

MEGATRON_MAGIC = b"MMIDIDX\0\0"
MEGATRON_HEADER = struct.Struct("<9sQBQQ")
MEGATRON_DTYPES = {1: "uint8", 2: "int8", 3: "int16", 4: "int32", 5: "int64", 8: "uint16"}

_WINDOW_DOCUMENTS = 4096
_BISECTION_INTERVAL = 4


def get_megatron_index_url(token_url: str) -> str:
    """Return where the index of a token file is: `a.idx` for `a.bin`, `a.xyz.idx` for `a.xyz`."""
    return token_url.removesuffix(".bin") + ".idx"


def _refuse_index(file: FrozenFile, reason: str) -> NoReturn:
    raise InputError(f"{file.url} is truncated or not a valid index: {reason}")


def _read_offsets(file: FrozenFile, array_start: int, start: int, stop: int) -> Offsets:
    return np.frombuffer(file.read(array_start + 8 * start, array_start + 8 * stop), "<i8")


def _check_ascending(file: FrozenFile, values: Offsets, limit: int, description: str) -> None:
    if values[0] < 0 or values[-1] > limit or (values[1:] < values[:-1]).any():
        _refuse_index(file, f"its {description} must ascend from 0 to {limit}")


class MegatronIndex:
    """Sequence lengths, byte offsets, and document boundaries counted in sequences."""

    def __init__(self, file: FrozenFile) -> None:
        self._file = file
        if file.size_bytes < MEGATRON_HEADER.size:
            _refuse_index(file, f"its {file.size_bytes} bytes are less than a header")
        header = MEGATRON_HEADER.unpack(file.read(0, MEGATRON_HEADER.size))
        magic, version, dtype_code, self._sequence_count, boundary_count = header
        if magic != MEGATRON_MAGIC or version != 1:
            _refuse_index(file, f"magic {magic!r} and version {version} are not Megatron's")
        if dtype_code not in MEGATRON_DTYPES:
            _refuse_index(file, f"dtype code {dtype_code} is not an integer type")
        self.dtype = MEGATRON_DTYPES[dtype_code]
        self._token_bytes = np.dtype(self.dtype).itemsize
        self._offsets_start = MEGATRON_HEADER.size + 4 * self._sequence_count
        self._boundaries_start = self._offsets_start + 8 * self._sequence_count
        expected_bytes = self._boundaries_start + 8 * boundary_count
        if file.size_bytes != expected_bytes or not boundary_count:
            _refuse_index(file, f"it has {file.size_bytes} bytes, expected {expected_bytes}")
        self.document_count: int = boundary_count - 1
        self.token_count = self._read_token_count()

    def _read_token_count(self) -> int:
        if not self._sequence_count:
            return 0
        length_bytes = self._file.read(self._offsets_start - 4, self._offsets_start)
        offset_bytes = self._file.read(self._boundaries_start - 8, self._boundaries_start)
        last_offset = int.from_bytes(offset_bytes, "little")
        return last_offset // self._token_bytes + int.from_bytes(length_bytes, "little")

    def read_boundaries(self, start: int, stop: int) -> Offsets:
        """Return the token offsets that delimit the documents from `start` to `stop`."""
        sequences = _read_offsets(self._file, self._boundaries_start, start, stop + 1)
        _check_ascending(self._file, sequences, self._sequence_count, "document boundaries")
        first = int(sequences[0])
        last = int(sequences[-1])
        stored_stop = min(last + 1, self._sequence_count)
        offsets = _read_offsets(self._file, self._offsets_start, first, stored_stop)
        end_offset = self.token_count * self._token_bytes
        offsets = np.append(offsets, end_offset) if last == self._sequence_count else offsets
        _check_ascending(self._file, offsets, end_offset, "byte offsets")
        content = self._file.read(MEGATRON_HEADER.size + 4 * first, MEGATRON_HEADER.size + 4 * last)
        expected = np.multiply(np.frombuffer(content, "<i4"), self._token_bytes, dtype=np.int64)
        expected += offsets[:-1]
        if (expected != offsets[1:]).any():
            _refuse_index(self._file, "its sequence lengths do not match its byte offsets")
        is_one_to_one = last - first == stop - start and (sequences[1:] > sequences[:-1]).all()
        boundaries = offsets if is_one_to_one else offsets[sequences - first]
        return boundaries >> (self._token_bytes.bit_length() - 1)


class DatatroveIndex:
    """The end of each document, in tokens."""

    def __init__(self, file: FrozenFile) -> None:
        self._file = file
        if file.size_bytes % 8:
            _refuse_index(file, f"its {file.size_bytes} bytes are not a multiple of 8")
        self.document_count = file.size_bytes // 8
        last_entry = file.read(max(file.size_bytes - 8, 0), file.size_bytes)
        self.token_count = int.from_bytes(last_entry, "little")

    def read_boundaries(self, start: int, stop: int) -> Offsets:
        """Return the token offsets that delimit the documents from `start` to `stop`."""
        ends = _read_offsets(self._file, 0, max(start - 1, 0), stop)
        boundaries = ends if start else np.append(0, ends)
        _check_ascending(self._file, boundaries, self.token_count, "document ends")
        return boundaries


def open_index(file: FrozenFile) -> MegatronIndex | DatatroveIndex:
    """Parse the header of an index, in the format that its extension names."""
    return MegatronIndex(file) if remove_query(file.url).endswith(".idx") else DatatroveIndex(file)


def find_boundaries(index: MegatronIndex | DatatroveIndex, start: int, stop: int) -> Offsets:
    """Return the distinct document boundaries between the token offsets `start` and `stop`."""
    windows = [np.zeros(0, np.int64)]
    for first in range(_find_window(index, start), index.document_count, _WINDOW_DOCUMENTS):
        last = min(first + _WINDOW_DOCUMENTS, index.document_count)
        windows.append(index.read_boundaries(first, last))
        if windows[-1][-1] >= stop:
            break
    boundaries = np.concatenate(windows)
    return np.unique(boundaries[(start < boundaries) & (boundaries < stop)])


def _find_window(index: MegatronIndex | DatatroveIndex, offset: int) -> int:
    """Return a document that starts at or before token `offset`, and at most a window before it.

    Each read of an index is verified in whole blocks, so the search interpolates, which needs few.
    Occasional bisection bounds their number if the lengths of documents are very uneven.
    """
    low = 0
    high = index.document_count
    low_offset = 0
    high_offset = index.token_count
    attempts = itertools.count(1)
    while high - low > _WINDOW_DOCUMENTS:
        guess = low + (high - low) * (offset - low_offset) // max(1, high_offset - low_offset)
        if next(attempts) % _BISECTION_INTERVAL == 0:
            guess = (low + high) // 2
        first = min(max(guess - _WINDOW_DOCUMENTS // 2, low), high - _WINDOW_DOCUMENTS)
        boundaries = index.read_boundaries(first, first + _WINDOW_DOCUMENTS)
        if boundaries[0] > offset:
            high = first
            high_offset = int(boundaries[0])
        elif boundaries[-1] <= offset:
            low = first + _WINDOW_DOCUMENTS
            low_offset = int(boundaries[-1])
        else:
            return first
    return low

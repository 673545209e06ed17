"""Read any sample of a frozen dataset, by range."""

from bisect import bisect_right
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterable
from itertools import accumulate, pairwise
from threading import Lock

import numpy as np
from numpy.typing import NDArray

from soapstone.data.block_checksums import CHECKSUM_BYTES, SMALL_BLOCK_BYTES, choose_block_bytes
from soapstone.data.documents import count_inputs, count_samples, get_sample_range
from soapstone.data.files import BLOCK_BYTES
from soapstone.data.indexes import Offsets
from soapstone.data.sample_table import SampleTable
from soapstone.data.token_source import WINDOW_TOKENS, Tokens, TokenSource
from soapstone.spec.errors import CorruptionError, DataChangedError, InputError
from soapstone.spec.job import Dataset, Segment, TokenFile

MAX_CACHE_BYTES = 1 << 24
"""The memory that a reader keeps for the document boundaries of recently used segments."""

_FILE_BYTES = 1200
_SEGMENT_BYTES = 400
_CACHED_DOCUMENT_BYTES = 32
"""A column of a segment's table. The last table stays even if it exceeds the cache."""

_RANGE_BYTES = 16
_SCAN_COPY_COUNT = 3
"""A block of tokens is read and verified while the previous one is still referenced."""


def estimate_reader_bytes(dataset: Dataset) -> int:
    """Return the peak memory of `dataset` and of one reader of it."""
    segment_count = sum(len(file.segments) for file in dataset.files)
    cache_bytes = min(MAX_CACHE_BYTES, dataset.sample_count * _CACHED_DOCUMENT_BYTES)
    files = dataset.list_input_files()
    # `plan` records no checksums, and must predict the memory of a job that has them.
    total_bytes = sum(item.file.size_bytes for item in dataset.files)
    block_bytes = choose_block_bytes(total_bytes)
    return (
        (len(dataset.files) + 2 * len(dataset.parts)) * _FILE_BYTES
        + sum(-(-file.size_bytes // block_bytes) for file in files) * CHECKSUM_BYTES
        + 2 * (block_bytes - SMALL_BLOCK_BYTES)  # A read can touch two blocks.
        + segment_count * _SEGMENT_BYTES
        + (cache_bytes if segment_count else 0)
        + max(map(_count_segment_documents, dataset.files), default=0) * _CACHED_DOCUMENT_BYTES
        + max(map(_estimate_table_bytes, dataset.files), default=0)
    )


def _estimate_table_bytes(file: TokenFile) -> int:
    """Return the memory that building the table of a segment of `file` takes."""
    document_count = _count_segment_documents(file)
    table_bytes = document_count * _CACHED_DOCUMENT_BYTES
    scan_bytes = 0
    if file.index is None and file.segments:
        scan_bytes = _SCAN_COPY_COUNT * min(BLOCK_BYTES, file.file.size_bytes)
        scan_bytes += min(WINDOW_TOKENS, file.token_count) * _CACHED_DOCUMENT_BYTES
    return document_count * _RANGE_BYTES + max(table_bytes, scan_bytes)


def _count_segment_documents(file: TokenFile) -> int:
    """Return the documents of the largest segment. Without an index, at most one a sample."""
    if file.index is None:
        return max((segment.sample_count for segment in file.segments), default=0)
    stops = [0, *(segment.stop for segment in file.segments)]
    return max((stop - start for start, stop in pairwise(stops)), default=0)


class SegmentCache:
    """The tables of recently used segments. The readers of all sources of a job share one."""

    def __init__(self) -> None:
        self._tables: OrderedDict[Hashable, Offsets] = OrderedDict()
        self._byte_count = 0
        self._lock = Lock()

    def has_table(self, key: Hashable) -> bool:
        """Return whether the table of `key` is cached."""
        return key in self._tables

    def get_table(self, key: Hashable, read_table: Callable[[], Offsets]) -> Offsets:
        """Return the table of `key`, which `read_table` supplies if it is not cached."""
        with self._lock:
            if key not in self._tables:
                self._tables[key] = read_table()
                self._byte_count += self._tables[key].nbytes
            self._tables.move_to_end(key)
            while self._byte_count > MAX_CACHE_BYTES and len(self._tables) > 1:
                self._byte_count -= self._tables.popitem(last=False)[1].nbytes
            return self._tables[key]


class SampleReader:
    """Maps sample indices to tokens. Files are opened and verified when first needed.

    Methods raise DataUnavailableError or DataChangedError for a missing or changed file, and
    InputError for an id outside the vocabulary. They may be called from several threads.
    """

    def __init__(self, dataset: Dataset, cache: SegmentCache | None = None) -> None:
        self._dataset = dataset
        self._sources = [
            TokenSource(file, dataset.vocabulary_size, dataset.checked_at_ns)
            for file in dataset.files
        ]
        self._file_starts = list(accumulate((f.token_count for f in dataset.files), initial=0))
        self._segments: list[tuple[TokenSource, int, Segment]] = []
        self._first_segments: dict[TokenSource, int] = {}
        for source in self._sources:
            self._first_segments[source] = len(self._segments)
            start = 0
            for segment in source.token_file.segments:
                self._segments.append((source, start, segment))
                start = segment.stop
        sample_counts = (segment.sample_count for _, _, segment in self._segments)
        self._segment_starts = list(accumulate(sample_counts, initial=0))
        self._cache = cache or SegmentCache()

    def get_input_counts(self, indices: Iterable[int]) -> list[int]:
        """Return the number of inputs of each sample."""
        if self._dataset.packing == "concatenate":
            return [self._dataset.sequence_length for _ in indices]
        return [stop - start - 1 for _, start, stop in map(self._locate_document_sample, indices)]

    def read_tokens(self, index: int) -> Tokens:
        """Return the inputs of sample `index`, followed by its last target."""
        parts = [item.read_tokens(start, stop) for item, start, stop in self._list_ranges(index)]
        return np.concatenate(parts, dtype=np.int64, casting="unsafe")

    def read_mask(self, index: int) -> NDArray[np.bool_]:
        """Return whether each of the tokens of sample `index` is a target."""
        return np.concatenate(
            [item.read_mask(start, stop) for item, start, stop in self._list_ranges(index)]
        )

    def find_document_starts(self, index: int) -> Offsets:
        """Return the positions in sample `index` at which its later documents start."""
        if self._dataset.packing == "document":
            return np.zeros(0, np.int64)
        starts = []
        position = 0
        for source, start, stop in self._list_ranges(index):
            boundaries = source.find_boundaries(start, stop, self._dataset.eos_token_id)
            starts.append(np.append(start, boundaries) - start + position)
            position += stop - start
        return np.concatenate(starts)[1:]

    def _list_ranges(self, index: int) -> list[tuple[TokenSource, int, int]]:
        """Return the file and the token offsets of each part of sample `index`."""
        if not 0 <= index < self._dataset.sample_count:
            raise IndexError(f"index={index} is not in range({self._dataset.sample_count})")
        if self._dataset.packing == "document":
            return [self._locate_document_sample(index)]
        start = index * self._dataset.sequence_length
        stop = start + self._dataset.sequence_length + 1
        self._check_covered(stop <= self._file_starts[-1])
        ranges = []
        while start < stop:
            number = bisect_right(self._file_starts, start) - 1
            file_start = self._file_starts[number]
            part_stop = min(stop, self._file_starts[number + 1])
            ranges.append((self._sources[number], start - file_start, part_stop - file_start))
            start = part_stop
        return ranges

    def locate_sample(self, index: int) -> tuple[str, int]:
        """Return the URL of the file in which sample `index` starts, and its token offset there."""
        if self._dataset.packing == "document":
            source, start, _ = self._locate_document_sample(index)
            return source.token_file.file.url, start
        start = index * self._dataset.sequence_length
        number = bisect_right(self._file_starts, start) - 1
        return self._dataset.files[number].file.url, start - self._file_starts[number]

    def _locate_document_sample(self, index: int) -> tuple[TokenSource, int, int]:
        """Return the file of a sample, and the offsets of its tokens in that file."""
        self._check_covered(index < self._segment_starts[-1])
        number = bisect_right(self._segment_starts, index) - 1
        source = self._segments[number][0]
        length = self._dataset.sequence_length
        if not self._cache.has_table((id(self), number)):
            table = SampleTable(source.token_file, length, self._dataset.eos_token_id)
            first_sample = self._segment_starts[self._first_segments[source]]
            if offsets := table.locate_sample(index - first_sample):
                return source, *offsets
        starts, stops, first_samples, parities = self._get_segment_table(number)
        sample = index - self._segment_starts[number]
        document = np.searchsorted(first_samples, sample, side="right") - 1
        for column in (document, (document + 1) % len(parities)):
            if starts[column] ^ stops[column] ^ first_samples[column] != parities[column]:
                raise CorruptionError("a table of document boundaries changed in memory")
        rank = sample - first_samples[document]
        start, stop = get_sample_range(starts[document], stops[document], rank, length)
        return source, int(start), int(stop)

    def _check_covered(self, is_in_files: bool) -> None:
        if not is_in_files:
            raise InputError(
                f"sample_count = {self._dataset.sample_count} exceeds the samples of the job's "
                f"{len(self._sources)} token file(s); resolve the job again, with its data"
            )

    def _get_segment_table(self, number: int) -> Offsets:
        return self._cache.get_table((id(self), number), lambda: self._read_segment_table(number))

    def _read_segment_table(self, number: int) -> Offsets:
        """Return four rows for the documents with samples: start, stop, first sample and XOR."""
        source, start, segment = self._segments[number]
        windows = source.scan_boundaries(start, segment.stop, self._dataset.eos_token_id)
        ranges = list(map(_select_documents_with_inputs, windows))
        table = np.empty((4, sum(item.shape[1] for item in ranges)), np.int64)
        np.concatenate(ranges, axis=1, out=table[:2])
        del ranges
        sample_counts = count_samples(table[1] - table[0] - 1, self._dataset.sequence_length)
        if sample_counts.sum() != segment.sample_count:
            raise DataChangedError(
                f"the documents of {source.token_file.file.url} have changed since submission"
            )
        np.subtract(np.cumsum(sample_counts), sample_counts, out=table[2])
        np.bitwise_xor.reduce(table[:3], out=table[3])
        return table


def _select_documents_with_inputs(boundaries: Offsets) -> Offsets:
    """Return the starts and the stops of the documents of more than one token, as two rows."""
    has_inputs = count_inputs(boundaries) > 0
    return np.stack([boundaries[:-1][has_inputs], boundaries[1:][has_inputs]])

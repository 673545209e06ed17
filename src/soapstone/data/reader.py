"""Read any sample of a frozen dataset, by range."""

from bisect import bisect_right
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterator
from itertools import accumulate
from threading import Lock

import numpy as np

from soapstone.data.documents import (
    SampleSpan,
    count_inputs,
    count_samples,
    get_sample_span,
    refuse_changed_documents,
    search_index,
)
from soapstone.data.indexes import Offsets
from soapstone.data.token_source import LossMask, Tokens, TokenSource
from soapstone.spec.errors import InputError
from soapstone.spec.job import Dataset, Segment

MAX_CACHE_BYTES = 1 << 24
"""The memory that a reader keeps for the document boundaries of recently used segments."""

_FILE_BYTES, _SEGMENT_BYTES, _CACHED_DOCUMENT_BYTES = 1200, 400, 16


def estimate_reader_bytes(dataset: Dataset) -> int:
    """Return the memory that `dataset` and a reader of it can come to use."""
    segment_count = sum(len(file.segments) for file in dataset.files)
    cache_bytes = min(MAX_CACHE_BYTES, dataset.sample_count * _CACHED_DOCUMENT_BYTES)
    files = dataset.list_input_files()
    mask_count = sum(file.loss_mask is not None for file in dataset.files)
    return (
        (len(dataset.files) + mask_count + 2 * len(dataset.parts)) * _FILE_BYTES
        + sum(len(file.blocks.checksums) for file in files if file.blocks)
        + segment_count * _SEGMENT_BYTES
        + (cache_bytes if segment_count else 0)
    )


class SegmentCache:
    """The tables of recently used segments. The readers of all sources of `dataset` share one."""

    def __init__(self, dataset: Dataset) -> None:
        sample_count = sum(s.sample_count for file in dataset.files for s in file.segments)
        self.is_too_small = sample_count * _CACHED_DOCUMENT_BYTES > MAX_CACHE_BYTES
        self._tables: OrderedDict[Hashable, Offsets] = OrderedDict()
        self._byte_count = 0
        self._lock = Lock()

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
        for source in self._sources:
            start = 0
            for segment in source.token_file.segments:
                self._segments.append((source, start, segment))
                start = segment.stop
        sample_counts = (segment.sample_count for _, _, segment in self._segments)
        self._segment_starts = list(accumulate(sample_counts, initial=0))
        self._cache = cache or SegmentCache(dataset)
        self._has_loss_masks = dataset.has_loss_masks

    def find_span(self, index: int) -> SampleSpan:
        """Return where sample `index` is: in its file with document packing, else in all files."""
        span = self._find_tokens(index)
        if not self._has_loss_masks:
            return span
        return span._replace(masked_count=int(np.count_nonzero(~self.read_loss_mask(index, span))))

    def _find_tokens(self, index: int) -> SampleSpan:
        if not 0 <= index < self._dataset.sample_count:
            raise IndexError(f"index={index} is not in range({self._dataset.sample_count})")
        length = self._dataset.sequence_length
        if self._dataset.packing == "concatenate":
            return SampleSpan(index * length, length)
        number = self._find_segment(index)
        sample = index - self._segment_starts[number]
        source, start, segment = self._segments[number]
        if self._cache.is_too_small and source.index is not None:
            return search_index(source, start, segment, sample, length)
        boundaries, first_samples = self._get_segment_table(number)
        document = np.searchsorted(first_samples, sample, side="right") - 1
        return get_sample_span(boundaries[document:], int(sample - first_samples[document]), length)

    def read_tokens(self, index: int, span: SampleSpan | None = None) -> Tokens:
        """Return the inputs of sample `index` and its last target. `span` saves finding it."""
        start, input_count, _ = span or self._find_tokens(index)
        if self._dataset.packing == "document":
            source = self._segments[self._find_segment(index)][0]
            return source.read_tokens(start, start + input_count + 1).astype(np.int64)
        parts = [source.read_tokens(*ends) for source, *ends in self._list_file_spans(index)]
        return np.concatenate([part.astype(np.int64) for part in parts])

    def read_loss_mask(self, index: int, span: SampleSpan) -> LossMask:
        """Return whether each target of sample `index`, which is at `span`, counts in the loss."""
        if self._dataset.packing == "document":
            source = self._segments[self._find_segment(index)][0]
            return source.read_loss_mask(span.start + 1, span.start + 1 + span.input_count)
        parts = [source.read_loss_mask(*ends) for source, *ends in self._list_file_spans(index)]
        return np.concatenate(parts)[1:]

    def find_document_starts(self, index: int, tokens: Tokens) -> Offsets:
        """Return the input positions above 0 at which a document starts in the sample `index`.

        `tokens` are those of the sample. With document packing, it has one document.
        """
        starts = np.zeros(0, np.int64)
        if self._dataset.packing == "document":
            return starts
        position = 0
        for source, start, stop in self._list_file_spans(index):
            part = tokens[position : position + stop - start]
            ends = source.find_document_ends(start, part, self._dataset.eos_token_id)
            starts = np.append(starts, position + ends)
            position += len(part)
        return starts[starts < len(tokens) - 1]

    def _list_file_spans(self, index: int) -> Iterator[tuple[TokenSource, int, int]]:
        """Yield each file of a concatenated sample, and the offsets of its tokens in that file."""
        start = index * self._dataset.sequence_length
        stop = start + self._dataset.sequence_length + 1
        self._check_covered(stop <= self._file_starts[-1])
        while start < stop:
            number = bisect_right(self._file_starts, start) - 1
            file_start = self._file_starts[number]
            part_stop = min(stop, self._file_starts[number + 1])
            yield self._sources[number], start - file_start, part_stop - file_start
            start = part_stop

    def locate_sample(self, index: int) -> tuple[str, int]:
        """Return the URL of the file in which sample `index` starts, and its token offset there."""
        if self._dataset.packing == "document":
            source = self._segments[self._find_segment(index)][0]
            return source.token_file.file.url, self._find_tokens(index).start
        start = index * self._dataset.sequence_length
        number = bisect_right(self._file_starts, start) - 1
        return self._dataset.files[number].file.url, start - self._file_starts[number]

    def _find_segment(self, index: int) -> int:
        self._check_covered(index < self._segment_starts[-1])
        return bisect_right(self._segment_starts, index) - 1

    def _check_covered(self, is_in_files: bool) -> None:
        if not is_in_files:
            raise InputError(
                f"sample_count = {self._dataset.sample_count} exceeds the samples of the job's "
                f"{len(self._sources)} token file(s); resolve the job again, with its data"
            )

    def _get_segment_table(self, number: int) -> Offsets:
        return self._cache.get_table((id(self), number), lambda: self._read_segment_table(number))

    def _read_segment_table(self, number: int) -> Offsets:
        """Return two rows: the first token and the first sample of each document of a segment."""
        source, start, segment = self._segments[number]
        boundaries = source.read_boundaries(start, segment.stop, self._dataset.eos_token_id)
        sample_counts = count_samples(count_inputs(boundaries), self._dataset.sequence_length)
        if sample_counts.sum() != segment.sample_count:
            refuse_changed_documents(source)
        return np.stack([boundaries, np.append(0, np.cumsum(sample_counts))])

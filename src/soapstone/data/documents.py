"""Divide the documents of a token file into samples, and group them into segments."""

from collections.abc import Iterator
from typing import NamedTuple, NoReturn

import numpy as np

from soapstone.data.indexes import MegatronIndex, Offsets
from soapstone.data.token_source import TokenSource
from soapstone.spec.errors import DataChangedError, InputError
from soapstone.spec.job import Segment

_EXTRA_DOCUMENT_COUNT = 128
"""Read beyond a sample's interpolated document, so that one read usually reaches it."""


class DocumentSummary(NamedTuple):
    """The segments of a file, the inputs of all its samples, and those of its longest sample."""

    segments: tuple[Segment, ...]
    input_count: int
    max_sample_tokens: int
    has_document_lengths: bool


class SampleSpan(NamedTuple):
    """The offset of a sample's first token, and its number of inputs. One target follows them.

    Loss masks exclude `masked_count` of its targets.
    """

    start: int
    input_count: int
    masked_count: int = 0


def count_inputs(boundaries: Offsets) -> Offsets:
    """Return the number of inputs of each document: all its tokens but the last."""
    counts = np.diff(boundaries)
    counts -= counts > 0
    return counts


def count_samples(input_counts: Offsets, sequence_length: int) -> Offsets:
    """Return the number of samples of each document."""
    counts = input_counts + (sequence_length - 1)
    counts //= sequence_length
    return counts


def summarize_documents(
    source: TokenSource, sequence_length: int, eos_token_id: int | None, segment_tokens: int
) -> DocumentSummary:
    """Scan the index or the tokens of `source`, in segments of about `segment_tokens`."""
    segments: list[Segment] = []
    input_count = max_inputs = 0
    if source.index is None:
        scan = _scan_eos_segments(source, eos_token_id, segment_tokens)
    else:
        scan = _scan_index_segments(source, segment_tokens)
    for stop, boundaries in scan:
        inputs = count_inputs(boundaries)
        segments.append(Segment(stop, int(count_samples(inputs, sequence_length).sum())))
        input_count += int(inputs.sum())
        max_inputs = max(max_inputs, int(inputs.max()))
    has_lengths = isinstance(source.index, MegatronIndex) and source.index.is_one_to_one
    max_sample_tokens = min(max_inputs, sequence_length)
    return DocumentSummary(tuple(segments), input_count, max_sample_tokens, has_lengths)


def get_sample_span(boundaries: Offsets, sample: int, sequence_length: int) -> SampleSpan:
    """Return the span of the sample number `sample` of the document between two `boundaries`."""
    start = int(boundaries[0]) + sample * sequence_length
    return SampleSpan(start, min(sequence_length, int(boundaries[1]) - start - 1))


def search_index(
    source: TokenSource, first_document: int, segment: Segment, sample: int, sequence_length: int
) -> SampleSpan:
    """Return the span of the sample number `sample` of `segment`.

    Only the documents between that sample and the nearer end of the segment are read.
    """
    documents = range(first_document, segment.stop)
    samples = range(segment.sample_count)
    while documents and sample in samples:
        is_forward = sample - samples.start < samples.stop - sample
        distance = sample - samples.start if is_forward else samples.stop - sample
        count = distance * len(documents) // len(samples) + _EXTRA_DOCUMENT_COUNT
        window = documents[:count] if is_forward else documents[-count:]
        counts = count_samples(_read_input_counts(source, window), sequence_length)
        stops = np.cumsum(counts)
        first_sample = samples.start if is_forward else samples.stop - int(stops[-1])
        if 0 <= sample - first_sample < stops[-1]:
            offset = int(np.searchsorted(stops, sample - first_sample, side="right"))
            boundaries = source.read_boundaries(window[offset], window[offset] + 1, None)
            first_sample += int(stops[offset] - counts[offset])
            return get_sample_span(boundaries, sample - first_sample, sequence_length)
        if is_forward:
            documents = documents[count:]
            samples = samples[stops[-1] :]
        else:
            documents = documents[:-count]
            samples = range(samples.start, first_sample)
    refuse_changed_documents(source)


def refuse_changed_documents(source: TokenSource) -> NoReturn:
    """Raise the error for a file whose documents no longer match its segments."""
    raise DataChangedError(
        f"the documents of {source.token_file.file.url} have changed since submission"
    )


def _read_input_counts(source: TokenSource, documents: range) -> Offsets:
    if source.token_file.has_document_lengths and isinstance(source.index, MegatronIndex):
        lengths = source.index.read_sequence_lengths(documents.start, documents.stop)
        return np.maximum(lengths - 1, 0, dtype=np.int64)
    return count_inputs(source.read_boundaries(documents.start, documents.stop, None))


def _scan_index_segments(source: TokenSource, segment_tokens: int) -> Iterator[tuple[int, Offsets]]:
    index, token_file = source.index, source.token_file
    assert index is not None and token_file.index is not None
    segment_documents = max(1, index.document_count * segment_tokens // max(index.token_count, 1))
    covered_tokens = 0
    for start in range(0, index.document_count, segment_documents):
        stop = min(start + segment_documents, index.document_count)
        boundaries = index.read_boundaries(start, stop)
        covered_tokens += int(boundaries[-1] - boundaries[0])
        yield stop, boundaries
    if covered_tokens != index.token_count:
        raise InputError(
            f"{token_file.index.url}: its documents cover {covered_tokens} of the "
            f"{index.token_count} tokens of {token_file.file.url}"
        )


def _scan_eos_segments(
    source: TokenSource, eos_token_id: int | None, segment_tokens: int
) -> Iterator[tuple[int, Offsets]]:
    token_count, segment_start = source.token_file.token_count, 0
    for start in range(0, token_count, segment_tokens):
        stop = min(start + segment_tokens, token_count)
        # The window starts one token early, to find a document that ends exactly at `start`.
        ends = source.read_boundaries(max(start - 1, 0), stop, eos_token_id)[1:]
        ends = ends if stop == token_count else ends[:-1]
        if len(ends):
            yield int(ends[-1]), np.append(segment_start, ends)
            segment_start = int(ends[-1])

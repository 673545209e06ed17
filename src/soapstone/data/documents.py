"""Divide the documents of a token file into samples, and group them into segments."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from soapstone.data.indexes import Offsets
from soapstone.data.token_source import TokenSource
from soapstone.spec.errors import InputError
from soapstone.spec.job import Segment


class DocumentSummary(NamedTuple):
    """A file's segments, its total number of input tokens, and that of its longest sample.

    `has_eos_token` is whether a file without an index has the `eos_token_id`.
    """

    segments: tuple[Segment, ...]
    input_count: int
    max_sample_tokens: int
    has_eos_token: bool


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


def get_sample_range(
    document_start: Offsets, document_stop: Offsets, rank: Offsets, sequence_length: int
) -> tuple[Offsets, Offsets]:
    """Return the token offsets of sample number `rank` of a document. Arguments may be scalars."""
    start = document_start + rank * sequence_length
    return start, np.minimum(start + sequence_length + 1, document_stop)


def scan_segments(
    source: TokenSource, eos_token_id: int | None, segment_tokens: int
) -> Iterator[tuple[int, Offsets]]:
    """Yield the `stop` and the document boundaries of each segment of about `segment_tokens`."""
    if source.index is None:
        yield from _scan_eos_segments(source, eos_token_id, segment_tokens)
    else:
        yield from _scan_index_segments(source, segment_tokens)


def summarize_documents(
    source: TokenSource, sequence_length: int, eos_token_id: int | None, segment_tokens: int
) -> DocumentSummary:
    """Scan the index or the tokens of `source`, in segments of about `segment_tokens`."""
    segments: list[Segment] = []
    input_count = max_inputs = document_count = 0
    for stop, boundaries in scan_segments(source, eos_token_id, segment_tokens):
        inputs = count_inputs(boundaries)
        segments.append(Segment(stop, int(count_samples(inputs, sequence_length).sum())))
        document_count += len(inputs)
        input_count += int(inputs.sum())
        max_inputs = max(max_inputs, int(inputs.max()))
    has_eos_token = source.index is None and document_count > 1
    if source.index is None and document_count == 1:
        token_count = source.token_file.token_count
        has_eos_token = bool(source.read_tokens(token_count - 1, token_count)[0] == eos_token_id)
    max_sample_tokens = min(max_inputs, sequence_length)
    return DocumentSummary(tuple(segments), input_count, max_sample_tokens, has_eos_token)


def _scan_index_segments(source: TokenSource, segment_tokens: int) -> Iterator[tuple[int, Offsets]]:
    index = source.index
    token_file = source.token_file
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
    token_count = source.token_file.token_count
    segment_start = 0
    for start in range(0, token_count, segment_tokens):
        stop = min(start + segment_tokens, token_count)
        # The window starts one token early, to find a document that ends exactly at `start`.
        ends = source.read_boundaries(max(start - 1, 0), stop, eos_token_id)[1:]
        ends = ends if stop == token_count else ends[:-1]
        if len(ends):
            yield int(ends[-1]), np.append(segment_start, ends)
            segment_start = int(ends[-1])

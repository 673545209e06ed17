"""Turn batches of text blocks into token sequences, on every core."""

from collections.abc import Generator, Iterable, Iterator
from functools import partial
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import numpy as np

from soapstone.cgroups import count_usable_cpus
from soapstone.data.corpus import Corpus, CorpusPosition, TextOptions
from soapstone.data.read_ahead import map_streams
from soapstone.data.records import RecordConverter, TextBlock, refuse_invalid_records
from soapstone.data.text_pieces import TextPiece, split_piece
from soapstone.data.token_writer import Sequences
from soapstone.data.tokenizer import TextEncoder

_BATCH_BYTES = 1 << 20
_MIN_PARALLEL_BYTES = 1 << 23


class EncodedBatch(NamedTuple):
    """The `sequences` of the blocks before `position`, and why other documents were skipped."""

    sequences: Sequences
    skip_reasons: list[str]
    position: CorpusPosition
    first_warning: str | None


class _Batch(NamedTuple):
    blocks: list[TextBlock]
    position: CorpusPosition


def encode_corpus(
    corpus: Corpus,
    start: CorpusPosition,
    encoder: TextEncoder,
    converter: RecordConverter,
    options: TextOptions,
    temporary_directory: Path,
) -> Generator[EncodedBatch, None, None]:
    """Yield the encoded batches of `corpus` after `start`, in order.

    A small input uses the tokenizer's own threads, and a large one a process for each core. Threads
    are limited by parsing and conversions that hold the GIL (journal/command-timings.md).
    """
    encode_batch = partial(_encode_batch, encoder=encoder, converter=converter, options=options)
    arguments = start, options, converter.keys, encoder.is_token_boundary
    streams = [
        _group_blocks(corpus.read_blocks(indices, *arguments))
        for indices in corpus.group_inputs(start.input_index, _MIN_PARALLEL_BYTES)
    ]
    is_large = len(streams) > 1
    if not is_large:  # The size of a pipe or of a compressed file shows only by reading it.
        first_batches = []
        for batch in streams[0]:
            first_batches.append(batch)
            if is_large := len(first_batches) * _BATCH_BYTES > _MIN_PARALLEL_BYTES:
                break
        streams = [chain(first_batches, streams[0])]
    process_count = count_usable_cpus()
    if is_large and process_count > 1:
        yield from map_streams(encode_batch, streams, process_count, temporary_directory)
    else:
        yield from map(encode_batch, chain.from_iterable(streams))


def _group_blocks(blocks: Iterable[tuple[TextBlock, CorpusPosition]]) -> Iterator[_Batch]:
    """Join small blocks into batches, so that many small files are tokenized in parallel too."""
    batch = []
    batch_bytes = 0
    for block, position in blocks:
        batch.append(block)
        batch_bytes += block.text_bytes
        if batch_bytes >= _BATCH_BYTES:
            yield _Batch(batch, position)
            batch = []
            batch_bytes = 0
    if batch:
        yield _Batch(batch, position)


def _encode_batch(
    batch: _Batch, encoder: TextEncoder, converter: RecordConverter, options: TextOptions
) -> EncodedBatch:
    pieces = []
    skip_reasons = []
    for block in batch.blocks:
        parsed = block.parse(converter)
        if not options.skips_invalid:
            refuse_invalid_records(parsed)
        pieces += parsed.pieces
        skip_reasons += parsed.invalid_reasons
    encode_pieces = _encode_chats if options.is_chat else _encode_documents
    warning = next((piece.warning for piece in pieces if piece.warning), None)
    return EncodedBatch(encode_pieces(pieces, encoder), skip_reasons, batch.position, warning)


def _encode_chats(chats: list[TextPiece], encoder: TextEncoder) -> Sequences:
    """Return the tokens and loss masks of `chats`. Only the template adds special tokens."""
    encoded = encoder.encode_chats(chats)
    tokens = np.concatenate([np.empty(0, np.int32), *(ids for ids, _ in encoded)])
    mask = np.concatenate([np.empty(0, bool), *(mask for _, mask in encoded)])
    lengths = np.array([len(ids) for ids, _ in encoded], np.int64)
    return Sequences(tokens.astype(encoder.dtype), mask, lengths, np.ones(len(chats), bool))


def _encode_documents(unsplit_pieces: list[TextPiece], encoder: TextEncoder) -> Sequences:
    """Return the ids of each piece, with the encoder's special ids around each document.

    Some tokenizers mark the start of a text, so a piece is encoded after its context, whose ids
    are then dropped.
    """
    pieces = [p for item in unsplit_pieces for p in split_piece(item, encoder.is_token_boundary)]
    sequences = encoder.encode_texts([piece.context + piece.text for piece in pieces])
    for index, piece in enumerate(pieces):
        if piece.context:
            sequences[index] = sequences[index][len(encoder.encode_text(piece.context)) :]
    tokens = np.concatenate(sequences or [np.empty(0, encoder.dtype)]).astype(encoder.dtype)
    lengths = np.array([len(sequence) for sequence in sequences], np.int64)
    ends_document = np.array([piece.ends_document for piece in pieces], bool)
    starts_document = np.array([piece.starts_document for piece in pieces], bool)
    for token_id in reversed(encoder.start_ids):
        tokens = np.insert(tokens, (np.cumsum(lengths) - lengths)[starts_document], token_id)
        lengths += starts_document
    for token_id in encoder.end_ids:
        tokens = np.insert(tokens, np.cumsum(lengths)[ends_document], token_id)
        lengths += ends_document
    return Sequences(tokens, None, lengths, ends_document)

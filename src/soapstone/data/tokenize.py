"""Tokenize text and JSON Lines files into a Megatron `.bin` and `.idx` pair."""

import os
import shutil
import tempfile
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from typing import IO, NamedTuple

import msgspec
import numpy as np

from soapstone.atomic_files import hold_lock_file
from soapstone.data.files import join_url, read_status, refuse_unreadable_files
from soapstone.data.hub import get_repository, locate_source
from soapstone.data.indexes import (
    MEGATRON_DTYPES,
    MEGATRON_HEADER,
    MEGATRON_MAGIC,
    get_megatron_index_url,
)
from soapstone.data.parallel import map_in_processes
from soapstone.data.roots import is_url
from soapstone.data.selection import list_distinct_files
from soapstone.data.text import TextBlock, TextOptions, read_text_blocks
from soapstone.data.text_formats import TextFormat, read_head
from soapstone.data.text_pieces import split_piece
from soapstone.data.token_source import Tokens
from soapstone.data.tokenizer import TextEncoder, load_encoder
from soapstone.data.tokenizer_files import (
    BYTES_TOKENIZER,
    CONFIG_NAME,
    list_tokenizer_files,
    resolve_tokenizer,
)
from soapstone.failpoints import reach_failpoint
from soapstone.spec.errors import InputError, refuse_unwritable, warn_user

_BATCH_BYTES = 1 << 20
_MIN_PARALLEL_BYTES = 1 << 23


class TokenizeResult(msgspec.Struct, frozen=True):
    """What was written. `eos_token_id` ends each document, if the tokenizer has one.

    `bos_token_id` starts each document, if set. `skipped_count` documents were invalid.
    """

    path: str
    dtype: str
    token_count: int
    document_count: int
    vocabulary_size: int
    eos_token_id: int | None
    bos_token_id: int | None
    skipped_count: int


class _Sequences(NamedTuple):
    """The ids of the pieces in `input_bytes` of text: all `tokens`, and each piece's length."""

    tokens: Tokens
    lengths: Tokens
    ends_document: list[bool]
    input_bytes: int
    skip_reasons: list[str]


class _MegatronWriter:
    """Writes each piece of text as one sequence, and spools the index's arrays to files."""

    def __init__(self, tokens: IO[bytes], spools: Sequence[IO[bytes]], dtype: str) -> None:
        self._tokens, self._spools, self._dtype = tokens, spools, np.dtype(dtype)
        self.token_count = self.document_count = self._sequence_count = 0
        spools[2].write(bytes(8))

    def write_sequences(self, sequences: _Sequences) -> None:
        lengths = sequences.lengths
        offsets = (self.token_count + np.cumsum(lengths) - lengths) * self._dtype.itemsize
        boundaries = self._sequence_count + 1 + np.flatnonzero(sequences.ends_document)
        self._tokens.write(sequences.tokens.data)
        arrays: tuple[Tokens, ...] = (lengths.astype(np.int32), offsets, boundaries)
        for spool, values in zip(self._spools, arrays, strict=True):
            spool.write(values.tobytes())
        self.token_count += int(lengths.sum())
        self.document_count += len(boundaries)
        self._sequence_count += len(lengths)

    def write_index(self, index: IO[bytes]) -> None:
        code = next(code for code, name in MEGATRON_DTYPES.items() if name == self._dtype.name)
        counts = (self._sequence_count, self.document_count + 1)
        index.write(MEGATRON_HEADER.pack(MEGATRON_MAGIC, 1, code, *counts))
        for spool in self._spools:
            spool.seek(0)
            shutil.copyfileobj(spool, index)


def tokenize_files(
    patterns: Sequence[str],
    tokenizer: str,
    output: Path | str,
    *,
    text_key: str | None = None,
    text_format: TextFormat | None = None,
    adds_bos: bool | None = None,
    skips_invalid: bool = False,
    report_progress: Callable[[int, int], None] | None = None,
) -> TokenizeResult:
    """Write the tokens of the files that `patterns` name to `output`, and its index beside it.

    A text file is one document, and so is the `text_key` of each line of a JSON Lines file.
    With `adds_bos` None, the tokenizer decides. `skips_invalid` counts invalid documents instead
    of refusing them. `report_progress` receives the input bytes done and their total.
    """
    output = Path(output).absolute()
    urls = list_distinct_files(patterns)
    tokenizer_urls = []
    hub_id = None
    if tokenizer != BYTES_TOKENIZER:
        source = locate_source(tokenizer)
        hub_id = get_repository(source)
        tokenizer = resolve_tokenizer(source, "tokenizer")
        names = (CONFIG_NAME, *list_tokenizer_files(tokenizer))
        tokenizer_urls = [join_url(tokenizer, name) for name in names]
    _check_output(output, urls + tokenizer_urls)
    encoder = load_encoder(tokenizer, adds_bos, hub_id)
    options = TextOptions(text_format, text_key, skips_invalid)
    skipped_count = 0
    dtype = "uint16" if encoder.vocabulary_size <= 1 << 16 else "int32"
    with refuse_unwritable("output", output):
        output.parent.mkdir(parents=True, exist_ok=True)
        temporary_directory = tempfile.TemporaryDirectory(prefix=".tokenize-", dir=output.parent)
    with (
        refuse_unreadable_files(),
        temporary_directory as temporary,
        ExitStack() as stack,
    ):
        statuses = list(map(read_status, urls))
        total_bytes, done_bytes = sum(status.size_bytes for status in statuses), 0
        spool_names = ("tokens", "index", "lengths", "offsets", "boundaries")
        tokens, index, *spools = (
            stack.enter_context(Path(temporary, n).open("w+b")) for n in spool_names
        )
        writer = _MegatronWriter(tokens, spools, dtype)
        blocks = (
            block
            for file in map(read_head, urls, statuses)
            for block in read_text_blocks(file, options, encoder.is_token_boundary)
        )
        results = stack.enter_context(closing(_encode_blocks(blocks, total_bytes, encoder, dtype)))
        for sequences in results:
            writer.write_sequences(sequences)
            if sequences.skip_reasons and not skipped_count:
                warn_user(f"the first skipped document: {sequences.skip_reasons[0]}")
            skipped_count += len(sequences.skip_reasons)
            done_bytes += sequences.input_bytes
            if report_progress:
                report_progress(done_bytes, total_bytes)
        if not writer.token_count:
            raise InputError(f"{', '.join(patterns)}: there is no text to tokenize")
        writer.write_index(index)
        _publish_files(tokens, index, output)
    return TokenizeResult(
        str(output),
        dtype,
        writer.token_count,
        writer.document_count,
        encoder.vocabulary_size,
        encoder.end_ids[-1] if encoder.end_ids else None,
        encoder.start_ids[0] if encoder.start_ids else None,
        skipped_count,
    )


def _check_output(output: Path, input_urls: Sequence[str]) -> None:
    """Only a token file and its index may be replaced, and neither if it is an input."""
    if output.suffix == ".idx" or output.is_dir():
        raise InputError(f"output {output} is a directory or an index; name a .bin file")
    index_path = Path(get_megatron_index_url(str(output)))
    for path in filter(Path.exists, (output, index_path)):
        if any(not is_url(url) and Path(url).exists() and path.samefile(url) for url in input_urls):
            raise InputError(f"output {path} is an input, and would be lost; name another file")
    has_content = output.exists() and (output.stat().st_size > 0 or not output.is_file())
    if has_content and output.suffix != ".bin" and not index_path.exists():
        raise InputError(f"output {output} exists and is not a token file; name a .bin file")
    # `train` and `train.bin` have one index. A text file may be named `train` too.
    other_path = output.with_name(f"{output.name}.bin")
    if output.suffix == ".bin":
        other_path = output.with_suffix("")
    owns_index = other_path.suffix == ".bin" or (index_path.exists() and not output.exists())
    if other_path.is_file() and owns_index and str(other_path) not in input_urls:
        raise InputError(
            f"output {output}: its index {index_path} would be the index of {other_path} too; "
            "name another file"
        )


def _encode_blocks(
    blocks: Iterable[TextBlock], total_bytes: int, encoder: TextEncoder, dtype: str
) -> Generator[_Sequences, None, None]:
    """Use the tokenizer's own threads for a small input, and otherwise a process for each core.

    Threads are limited by parsing and conversions that hold the GIL (journal/command-timings.md).
    """
    encode_batch = partial(_encode_batch, encoder=encoder, dtype=dtype)
    process_count = min(len(os.sched_getaffinity(0)), total_bytes // _BATCH_BYTES)
    if process_count < 2 or total_bytes < _MIN_PARALLEL_BYTES:
        yield from map(encode_batch, _group_blocks(blocks))
    else:
        yield from map_in_processes(encode_batch, _group_blocks(blocks), process_count)


def _group_blocks(blocks: Iterable[TextBlock]) -> Iterator[list[TextBlock]]:
    """Join small blocks into batches, so that many small files are tokenized in parallel too."""
    batch, batch_bytes = [], 0
    for block in blocks:
        batch.append(block)
        batch_bytes += block.input_bytes
        if batch_bytes >= _BATCH_BYTES:
            yield batch
            batch, batch_bytes = [], 0
    yield batch


def _encode_batch(batch: list[TextBlock], encoder: TextEncoder, dtype: str) -> _Sequences:
    """Return the ids of each piece, with the encoder's special ids around each document.

    Some tokenizers mark the start of a text, so a piece is encoded after its context, whose ids
    are then dropped.
    """
    parsed_blocks = [block.parse() for block in batch]
    pieces = [
        piece
        for parsed in parsed_blocks
        for unsplit in parsed.pieces
        for piece in split_piece(unsplit, encoder.is_token_boundary)
    ]
    sequences = encoder.encode_texts([piece.context + piece.text for piece in pieces])
    for index, piece in enumerate(pieces):
        if piece.context:
            sequences[index] = sequences[index][len(encoder.encode_text(piece.context)) :]
    tokens = np.concatenate(sequences or [np.empty(0, dtype)]).astype(dtype)
    lengths = np.array([len(sequence) for sequence in sequences], np.int64)
    ends_document = [piece.ends_document for piece in pieces]
    starts_document = [piece.starts_document for piece in pieces]
    for token_id in reversed(encoder.start_ids) if pieces else ():
        tokens = np.insert(tokens, (np.cumsum(lengths) - lengths)[starts_document], token_id)
        lengths += starts_document
    for token_id in encoder.end_ids if pieces else ():
        tokens = np.insert(tokens, np.cumsum(lengths)[ends_document], token_id)
        lengths += ends_document
    input_bytes = sum(block.input_bytes for block in batch)
    skip_reasons = [reason for parsed in parsed_blocks for reason in parsed.skip_reasons]
    return _Sequences(tokens, lengths, ends_document, input_bytes, skip_reasons)


def _publish_files(tokens: IO[bytes], index: IO[bytes], output: Path) -> None:
    """Rename the files so that `output` never exists beside an index that is not its own."""
    for file in (tokens, index):
        file.flush()
        os.fsync(file.fileno())
    lock_path = output.with_name(".tokenize.lock")
    with ExitStack() as stack:
        try:
            stack.enter_context(hold_lock_file(lock_path))
        except InputError:  # Without flock, simultaneous runs cannot be ordered.
            lock_path.unlink(missing_ok=True)
        output.unlink(missing_ok=True)
        Path(index.name).replace(get_megatron_index_url(str(output)))
        reach_failpoint("tokenize.publishing", output=output)
        Path(tokens.name).replace(output)

"""Tokenize text and JSON Lines files into a Megatron `.bin` and `.idx` pair."""

import os
import shutil
import tempfile
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import IO

import msgspec
import numpy as np

from soapstone.data.files import expand_pattern, read_status, refuse_unreadable_files
from soapstone.data.indexes import (
    MEGATRON_DTYPES,
    MEGATRON_HEADER,
    MEGATRON_MAGIC,
    get_megatron_index_url,
)
from soapstone.data.text import CLAUSE_ENDS, TextBatch, read_text_batches
from soapstone.data.token_source import Tokens
from soapstone.data.tokenizer import TextEncoder, load_encoder
from soapstone.spec.errors import InputError, refuse_unwritable

_BATCH_CHARACTERS = 1 << 20
_PENDING_BATCH_COUNT = 3
_DUMMY_WORD = "a"


class TokenizeResult(msgspec.Struct, frozen=True):
    """What was written. `eos_token_id` ends each document, if the tokenizer has one."""

    path: str
    dtype: str
    token_count: int
    document_count: int
    vocabulary_size: int
    eos_token_id: int | None


class _MegatronWriter:
    """Writes each piece of text as one sequence, and spools the index's arrays to files."""

    def __init__(self, tokens: IO[bytes], spools: Sequence[IO[bytes]], dtype: str) -> None:
        self._tokens, self._spools, self._dtype = tokens, spools, np.dtype(dtype)
        self.token_count = self.document_count = self._sequence_count = 0
        spools[2].write(bytes(8))

    def write_sequences(self, sequences: Sequence[Tokens], ends_document: Sequence[bool]) -> None:
        lengths = np.array([len(sequence) for sequence in sequences], np.int64)
        offsets = (self.token_count + np.cumsum(lengths) - lengths) * self._dtype.itemsize
        boundaries = self._sequence_count + 1 + np.flatnonzero(ends_document)
        self._tokens.write(np.concatenate(sequences).astype(self._dtype).tobytes())
        arrays: tuple[Tokens, ...] = (lengths.astype(np.int32), offsets, boundaries)
        for spool, values in zip(self._spools, arrays, strict=True):
            spool.write(values.tobytes())
        self.token_count += int(lengths.sum())
        self.document_count += len(boundaries)
        self._sequence_count += len(sequences)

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
    text_key: str = "text",
    report_progress: Callable[[int, int], None] | None = None,
) -> TokenizeResult:
    """Write the tokens of the files that `patterns` name to `output`, and its index beside it.

    A text file is one document, and so is the `text_key` of each line of a JSON Lines file.
    `report_progress` receives the input bytes done and their total.
    """
    output = Path(output).absolute()
    urls = [url for pattern in patterns for url in expand_pattern(pattern)]
    if output.suffix == ".idx" or output.is_dir() or str(output) in urls:
        raise InputError(f"output {output} is a directory, an index or an input; name a .bin file")
    encoder = load_encoder(tokenizer)
    dtype = "uint16" if encoder.vocabulary_size <= 1 << 16 else "int32"
    with refuse_unwritable("output", output):
        output.parent.mkdir(parents=True, exist_ok=True)
        temporary_directory = tempfile.TemporaryDirectory(prefix=".tokenize-", dir=output.parent)
    with (
        refuse_unreadable_files(),
        temporary_directory as temporary,
        ExitStack() as stack,
    ):
        total_bytes, done_bytes = sum(read_status(url).size_bytes for url in urls), 0
        names = ("tokens", "index", "lengths", "offsets", "boundaries")
        tokens, index, *spools = (
            stack.enter_context(Path(temporary, n).open("w+b")) for n in names
        )
        writer = _MegatronWriter(tokens, spools, dtype)
        batches = (batch for url in urls for batch in read_text_batches(url, text_key))
        for batch, sequences in _encode_batches(_merge_batches(batches), encoder):
            if sequences:
                writer.write_sequences(sequences, batch.ends_document)
            done_bytes += batch.input_bytes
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
        encoder.eos_token_id,
    )


def _merge_batches(batches: Iterable[TextBatch]) -> Iterator[TextBatch]:
    """Join small batches, so that many small files are tokenized in parallel too."""
    merged = TextBatch()
    for batch in batches:
        merged.extend(batch)
        if merged.character_count >= _BATCH_CHARACTERS:
            yield merged
            merged = TextBatch()
    yield merged


def _encode_batches(
    batches: Iterable[TextBatch], encoder: TextEncoder
) -> Iterator[tuple[TextBatch, list[Tokens]]]:
    """Encode a few batches ahead, so that reading and writing overlap the tokenizer's threads."""
    pending: deque[tuple[TextBatch, Future[list[Tokens]]]] = deque()
    starts_document = True
    with ThreadPoolExecutor(_PENDING_BATCH_COUNT) as executor:
        for batch in batches:
            pending.append((batch, executor.submit(_encode_batch, batch, starts_document, encoder)))
            starts_document = batch.ends_document[-1] if batch.texts else starts_document
            if len(pending) == _PENDING_BATCH_COUNT:
                oldest, sequences = pending.popleft()
                yield oldest, sequences.result()
        yield from ((batch, sequences.result()) for batch, sequences in pending)


def _encode_batch(batch: TextBatch, starts_document: bool, encoder: TextEncoder) -> list[Tokens]:
    """Return the ids of each piece, with EOS after the last piece of a document.

    Some tokenizers mark the start of a text, so a piece that continues a document is encoded
    after a dummy word, whose ids are then dropped.
    """
    starts = [starts_document, *batch.ends_document]
    texts = [
        text if is_start or not text.startswith((" ", *CLAUSE_ENDS)) else _DUMMY_WORD + text
        for text, is_start in zip(batch.texts, starts, strict=False)
    ]
    dummy_ids, *sequences = encoder.encode_texts([_DUMMY_WORD, *texts])
    for index, ends_document in enumerate(batch.ends_document):
        if len(texts[index]) != len(batch.texts[index]):
            sequences[index] = sequences[index][len(dummy_ids) :]
        if ends_document and encoder.eos_token_id is not None:
            sequences[index] = np.append(sequences[index], np.int32(encoder.eos_token_id))
    return sequences


def _publish_files(tokens: IO[bytes], index: IO[bytes], output: Path) -> None:
    """Rename the files so that `output` never exists beside an index that is not its own."""
    for file in (tokens, index):
        file.flush()
        os.fsync(file.fileno())
    output.unlink(missing_ok=True)
    Path(index.name).replace(get_megatron_index_url(str(output)))
    Path(tokens.name).replace(output)

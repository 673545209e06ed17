"""Tokenize text, records or chats into Megatron `.bin` and `.idx` pairs."""

import os
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from copy import deepcopy
from datetime import datetime
from functools import partial
from itertools import chain, count, takewhile
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from soapstone.data.files import expand_pattern, join_url, refuse_unreadable_files
from soapstone.data.hub import locate_source
from soapstone.data.parallel import map_in_processes
from soapstone.data.piece_encoding import encode_chats, encode_documents
from soapstone.data.records import RecordConverter, convert_text_record
from soapstone.data.roots import is_url
from soapstone.data.text import TextBlock, TextOptions, read_text_blocks
from soapstone.data.text_formats import TextFormat
from soapstone.data.text_streams import open_input, read_input_status
from soapstone.data.token_writer import Sequences, ShardWriter, get_shard_path, list_output_files
from soapstone.data.tokenize_checkpoint import (
    InputPosition,
    TokenizeCheckpoint,
    compute_input_hashes,
    open_staging_directory,
    read_checkpoint,
    reset_checkpoint,
    write_checkpoint,
)
from soapstone.data.tokenizer import TextEncoder, load_encoder
from soapstone.data.tokenizer_files import (
    BYTES_TOKENIZER,
    CONFIG_NAME,
    list_tokenizer_files,
    resolve_tokenizer,
)
from soapstone.failpoints import reach_failpoint
from soapstone.spec.errors import InputError, warn_user

_BATCH_BYTES = 1 << 18
_MIN_PARALLEL_BYTES = 1 << 23
_CHECKPOINT_SECONDS = 2.0


class TokenizeResult(msgspec.Struct, frozen=True):
    """What was written: the token files `paths`, which the name or glob `path` matches.

    `bos_token_id` starts each document and `eos_token_id` ends it, if set. `skipped_count`
    documents were invalid, and loss masks exclude `masked_token_count` tokens.
    """

    path: str
    dtype: str
    token_count: int
    document_count: int
    vocabulary_size: int
    eos_token_id: int | None
    bos_token_id: int | None
    skipped_count: int
    masked_token_count: int
    paths: list[str]


class _InputBatch(NamedTuple):
    """The blocks before `position`. By then, `stored_bytes` of its input have been read."""

    blocks: list[TextBlock]
    position: InputPosition
    stored_bytes: int


class _EncodedBatch(NamedTuple):
    sequences: Sequences
    skip_reasons: list[str]
    position: InputPosition
    stored_bytes: int


def tokenize_files(
    patterns: Sequence[str],
    tokenizer: str,
    output: Path | str,
    *,
    text_key: str | None = None,
    text_format: TextFormat | None = None,
    adds_bos: bool | None = None,
    skips_invalid: bool = False,
    is_chat: bool = False,
    shard_tokens: int | None = None,
    report_progress: Callable[[int, int], None] | None = None,
) -> TokenizeResult:
    """Write the tokens of the files that `patterns` name to `output`, and its index beside it.

    A text file is one document, and so is the `text_key` of each record. `-` is standard input.
    With `adds_bos` None, the tokenizer decides. `skips_invalid` counts invalid documents instead
    of refusing them. With `is_chat`, records are chats, and a loss mask is written too. With
    `shard_tokens`, numbered files of about that size replace `output`. `report_progress` receives
    the input bytes done and their total. An interrupted call with the same arguments is resumed.
    """
    output = Path(output).absolute()
    if shard_tokens is not None and shard_tokens < 1:
        raise InputError(f"--shard-tokens {shard_tokens} must be at least 1")
    if is_chat and adds_bos is not None:
        raise InputError("--bos and --no-bos do not apply to --chat, where the template decides")
    urls = [
        url for name in patterns for url in expand_pattern("/dev/stdin" if name == "-" else name)
    ]
    tokenizer_urls = []
    if tokenizer != BYTES_TOKENIZER:
        tokenizer = resolve_tokenizer(locate_source(tokenizer), "tokenizer")
        names = (CONFIG_NAME, *list_tokenizer_files(tokenizer))
        tokenizer_urls = [join_url(tokenizer, name) for name in names]
    shard_paths = map(partial(get_shard_path, output), count()) if shard_tokens else ()
    _check_outputs([output, *takewhile(Path.exists, shard_paths)], urls + tokenizer_urls)
    encoder = load_encoder(tokenizer, adds_bos)
    options = TextOptions(text_format, text_key, is_chat, skips_invalid)
    dtype = "uint16" if encoder.vocabulary_size <= 1 << 16 else "int32"
    with refuse_unreadable_files(), open_staging_directory(output) as directory:
        statuses = list(map(read_input_status, urls))
        settings = (encoder.fingerprint, text_format, text_key, is_chat, adds_bos, shard_tokens)
        input_hashes = compute_input_hashes(settings, urls, statuses)
        state = read_checkpoint(directory, input_hashes, skips_invalid)
        create_writer = partial(
            ShardWriter, directory, dtype=dtype, has_masks=is_chat, shard_tokens=shard_tokens
        )
        while not (writer := create_writer(state.shards)).restore_files():
            state = reset_checkpoint(directory)
        if token_count := sum(shard.token_count for shard in state.shards):
            warn_user(f"resuming an interrupted run after {token_count:,} tokens")
        starts = np.cumsum(
            [0, *(status.size_bytes if status else 0 for status in statuses)]
        ).tolist()
        encode_batch = _build_batch_encoder(encoder, options, dtype, state.start_time)
        checkpoint_time = time.monotonic() + _CHECKPOINT_SECONDS
        with (
            closing(_read_batches(urls, options, encoder, state.position)) as batches,
            closing(_encode_batches(encode_batch, batches)) as results,
            ThreadPoolExecutor(1) as saver,  # The encoders would idle during an fsync.
        ):
            saving: Future[None] = Future()
            saving.set_result(None)
            for result in results:
                writer.write_sequences(result.sequences)
                reach_failpoint("tokenize.written")
                _count_batch(state, result)
                index = result.position.input_index
                if time.monotonic() >= checkpoint_time and index < len(input_hashes):
                    state.input_hash = input_hashes[index]
                    saving.result()
                    snapshot = deepcopy(state), writer.pop_unsynced_paths()
                    saving = saver.submit(write_checkpoint, directory, *snapshot)
                    checkpoint_time = time.monotonic() + _CHECKPOINT_SECONDS
                if report_progress:
                    done_bytes = min(starts[index] + result.stored_bytes, starts[index + 1])
                    report_progress(done_bytes, starts[-1])
            saving.result()
        if not (token_count := sum(shard.token_count for shard in state.shards)):
            raise InputError(f"{', '.join(patterns)}: there is no text to tokenize")
        if state.masked_count == token_count:
            raise InputError(f"{', '.join(patterns)}: the rendered chats have no assistant's token")
        paths = writer.publish_shards(output)
        reset_checkpoint(directory)
    return TokenizeResult(
        str(output.with_stem(f"{output.stem}-[0-9]*") if shard_tokens else output),
        dtype,
        token_count,
        sum(shard.document_count for shard in state.shards),
        encoder.vocabulary_size,
        encoder.end_ids[-1] if encoder.end_ids and not is_chat else None,
        encoder.start_ids[0] if encoder.start_ids and not is_chat else None,
        state.skipped_count,
        state.masked_count,
        list(map(str, paths)),
    )


def _count_batch(state: TokenizeCheckpoint, result: _EncodedBatch) -> None:
    if result.skip_reasons and not state.skipped_count:
        warn_user(f"the first skipped document: {result.skip_reasons[0]}")
    state.skipped_count += len(result.skip_reasons)
    if result.sequences.loss_mask is not None:
        state.masked_count += int(np.count_nonzero(~result.sequences.loss_mask))
    state.position = result.position


def _check_outputs(outputs: Sequence[Path], input_urls: Sequence[str]) -> None:
    """Only a token file, its index and its mask may be replaced, and none that is an input."""

    def read_identity(path: Path) -> tuple[int, int]:
        status = path.stat()
        return status.st_dev, status.st_ino

    input_paths = (Path(url) for url in input_urls if not is_url(url))
    identities = set(map(read_identity, filter(Path.exists, input_paths)))
    for output, index_path, mask_path in map(list_output_files, outputs):
        if output.suffix == ".idx" or output.is_dir():
            raise InputError(f"output {output} is a directory or an index; name a .bin file")
        for path in filter(Path.exists, (output, index_path, mask_path)):
            if read_identity(path) in identities:
                raise InputError(f"output {path} is an input, and would be lost; name another file")
        has_content = output.exists() and (output.stat().st_size > 0 or not output.is_file())
        if has_content and output.suffix != ".bin" and not index_path.exists():
            raise InputError(f"output {output} exists and is not a token file; name a .bin file")


def _read_batches(
    urls: Sequence[str], options: TextOptions, encoder: TextEncoder, start: InputPosition
) -> Generator[_InputBatch, None, None]:
    """Yield the blocks after `start`, in batches, which join small files."""
    batch = _InputBatch([], start, 0)
    batch_bytes = 0
    for index in range(start.input_index, len(urls)):
        with open_input(urls[index]) as source:
            blocks = read_text_blocks(source, options, encoder.is_token_boundary)
            for block_count, block in enumerate(blocks, 1):
                if (position := InputPosition(index, block_count)) <= start:
                    continue
                batch.blocks.append(block)
                batch = _InputBatch(batch.blocks, position, source.stored.byte_count)
                batch_bytes += block.size_bytes
                if batch_bytes >= _BATCH_BYTES:
                    yield batch
                    batch = batch._replace(blocks=[])
                    batch_bytes = 0
    if batch.blocks:
        yield batch


def _encode_batches(
    encode_batch: Callable[[_InputBatch], _EncodedBatch], batches: Iterator[_InputBatch]
) -> Generator[_EncodedBatch, None, None]:
    """Use the tokenizer's own threads for a small input, and otherwise a process for each core.

    Threads are limited by parsing and conversions that hold the GIL (journal/command-timings.md).
    """
    process_count = len(os.sched_getaffinity(0))
    first_batches = []
    size_bytes = 0
    for batch in batches:
        first_batches.append(batch)
        size_bytes += sum(block.size_bytes for block in batch.blocks)
        if size_bytes >= _MIN_PARALLEL_BYTES:
            break
    if process_count < 2 or size_bytes < _MIN_PARALLEL_BYTES:
        yield from map(encode_batch, chain(first_batches, batches))
    else:
        yield from map_in_processes(encode_batch, chain(first_batches, batches), process_count)


def _build_batch_encoder(
    encoder: TextEncoder, options: TextOptions, dtype: str, start_time: datetime
) -> Callable[[_InputBatch], _EncodedBatch]:
    convert_record: RecordConverter = partial(convert_text_record, key=options.keys[0])
    encode_pieces = partial(encode_documents, encoder=encoder, dtype=dtype)
    if options.is_chat:
        from soapstone.data.chat import ChatConverter

        if encoder.chat is None:
            raise InputError(f"--chat: the tokenizer {BYTES_TOKENIZER} has no chat template")
        convert_record = ChatConverter(encoder.chat, options.keys[0], start_time).convert_record
        encode_pieces = partial(encode_chats, settings=encoder.chat, dtype=dtype)

    def encode_batch(batch: _InputBatch) -> _EncodedBatch:
        parsed_blocks = [block.parse(convert_record) for block in batch.blocks]
        sequences = encode_pieces([piece for parsed in parsed_blocks for piece in parsed.pieces])
        skip_reasons = [reason for parsed in parsed_blocks for reason in parsed.skip_reasons]
        return _EncodedBatch(sequences, skip_reasons, batch.position, batch.stored_bytes)

    return encode_batch

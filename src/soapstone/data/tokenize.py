"""Tokenize a corpus into Megatron token files, and continue an interrupted run."""

import math
import shutil
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from datetime import datetime
from pathlib import Path

import msgspec

from soapstone.atomic_files import sync_path, write_json
from soapstone.data.corpus import Corpus, CorpusPosition, TextOptions
from soapstone.data.encoding import EncodedBatch, encode_corpus
from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.data.hub import get_repository, locate_source
from soapstone.data.input_stream import STANDARD_INPUT
from soapstone.data.records import RecordConverter, TextConverter
from soapstone.data.selection import list_distinct_files
from soapstone.data.text_formats import TextFormat
from soapstone.data.token_output import (
    CHECKPOINT_NAME,
    check_output_directory,
    check_output_file,
    hash_output,
    open_staging,
    publish_output,
)
from soapstone.data.token_writer import ShardCounts, ShardWriter
from soapstone.data.tokenizer import TextEncoder, load_encoder
from soapstone.data.tokenizer_files import (
    BYTES_TOKENIZER,
    CONFIG_NAME,
    list_tokenizer_files,
    resolve_tokenizer,
)
from soapstone.data.urls import join_url
from soapstone.spec.errors import DataChangedError, InputError, refuse_unwritable, warn_user

DEFAULT_SHARD_TOKENS = 1 << 30

_DEFAULT_TEXT_KEY = "text"
# A run does not continue from a checkpoint whose chats were converted by other rules.
_CHAT_VERSION = 2
_CHECKPOINT_SECONDS = 10.0
# The last checkpoint from before the input that the present one is in.
_EARLIER_CHECKPOINT_NAME = "earlier-checkpoint.json"
_SHARD_DIRECTORY_NAME = "shards"


class TokenizeResult(msgspec.Struct, frozen=True):
    """What was written to the token file `path`, or to `shard_count` files in that directory."""

    path: str
    dtype: str
    token_count: int
    document_count: int
    vocabulary_size: int
    # The ids that were added after and before each document, if any.
    eos_token_id: int | None
    bos_token_id: int | None
    # The number of invalid documents.
    skipped_count: int
    shard_count: int
    # The number of tokens that the loss masks mark, or None without masks.
    target_count: int | None
    # The number of tokens that an interrupted run had written.
    resumed_token_count: int


class _Progress(msgspec.Struct):
    """The state of a run. Another one continues from it if its settings and inputs are equal."""

    settings: str
    # The time that chat templates print.
    started_at: datetime
    inputs_hash: str | None = None
    position: CorpusPosition = CorpusPosition()
    shards: list[ShardCounts] = []
    skipped_count: int = 0
    target_count: int = 0
    skips_invalid: bool = False
    is_inside_document: bool = False

    def add_batch(self, batch: EncodedBatch) -> None:
        """Count `batch`, which has been written."""
        sequences = batch.sequences
        self.position = batch.position
        self.skipped_count += len(batch.skip_reasons)
        self.target_count += 0 if sequences.mask is None else int(sequences.mask.sum())
        if len(sequences.lengths):
            self.is_inside_document = not sequences.ends_document[-1]


def tokenize_files(
    patterns: Sequence[str],
    tokenizer: str,
    output: Path | str,
    *,
    text_key: str | None = None,
    text_format: TextFormat | None = None,
    adds_bos: bool | None = None,
    is_chat: bool = False,
    skips_invalid: bool = False,
    shard_tokens: int | None = None,
    report_progress: Callable[[int, int | None], None] | None = None,
) -> TokenizeResult:
    """Write the tokens of the inputs that `patterns` name to `output`, with their index.

    An `output` that is a directory or ends with a slash gets shards of `shard_tokens`. With
    `adds_bos` None, the tokenizer decides. `skips_invalid` counts invalid documents instead of
    refusing them. `report_progress` receives the input bytes done and their total.
    """
    is_directory = str(output).endswith("/") or Path(output).is_dir()
    output = Path(output).resolve() if is_directory else Path(output).absolute()
    if shard_tokens is not None and not is_directory:
        raise InputError(
            f"--shard-tokens needs a directory as the output, such as {output.parent}/"
        )
    if is_chat and (text_key is not None or adds_bos is not None):
        raise InputError("--chat takes no --text-key or --bos: the chat template writes the text")
    options = TextOptions(text_format, text_key, is_chat, skips_invalid)
    urls = _list_inputs(patterns)
    tokenizer, hub_id, tokenizer_urls = _locate_tokenizer(tokenizer)
    (check_output_directory if is_directory else check_output_file)(output, urls + tokenizer_urls)
    with refuse_unreadable_files(), ExitStack() as stack:
        corpus = Corpus(urls)
        encoder = load_encoder(tokenizer, adds_bos, hub_id)
        token_limit = (shard_tokens or DEFAULT_SHARD_TOKENS) if is_directory else math.inf
        chat_version = is_chat and _CHAT_VERSION
        settings = repr((encoder.fingerprint, text_format, text_key, chat_version, token_limit))
        stack.enter_context(refuse_unwritable("output", output))
        staging = stack.enter_context(open_staging(output))
        progress = _load_progress(staging, settings, corpus, skips_invalid)
        resumed_token_count = sum(shard.token_count for shard in progress.shards)
        shard_directory = staging / _SHARD_DIRECTORY_NAME
        writer = ShardWriter(shard_directory, encoder.dtype, is_chat, token_limit, progress.shards)
        stack.callback(writer.close)
        try:
            _write_corpus(corpus, encoder, options, writer, progress, staging, report_progress)
        except DataChangedError:
            _rewind_checkpoint(staging, progress.position.input_index)
            raise
        writer.finish_shards()
        if not (token_count := sum(shard.token_count for shard in writer.shards)):
            _delete_checkpoint(staging)
            raise InputError(f"{', '.join(patterns)}: there is no text to tokenize")

        def finish_staging() -> None:
            _delete_checkpoint(staging)
            writer.delete_temporary_files()

        publish_output(shard_directory, output, is_directory, finish_staging)
        hash_output(output)
    return TokenizeResult(
        str(output),
        encoder.dtype,
        token_count,
        sum(shard.document_count for shard in writer.shards),
        encoder.vocabulary_size,
        encoder.end_ids[-1] if encoder.end_ids and not is_chat else None,
        encoder.start_ids[0] if encoder.start_ids and not is_chat else None,
        progress.skipped_count,
        len(writer.shards),
        progress.target_count if is_chat else None,
        resumed_token_count,
    )


def _list_inputs(patterns: Sequence[str]) -> list[str]:
    if STANDARD_INPUT not in patterns:
        return list_distinct_files(patterns)
    if len(patterns) > 1:
        raise InputError(f"{STANDARD_INPUT!r}, the standard input, must be the only input")
    return [STANDARD_INPUT]


def _locate_tokenizer(name: str) -> tuple[str, str | None, list[str]]:
    """Return `bytes` or the directory of the tokenizer `name`, its hub id, and its files."""
    if name == BYTES_TOKENIZER:
        return name, None, []
    source = locate_source(name)
    directory = resolve_tokenizer(source, "tokenizer")
    urls = [join_url(directory, item) for item in (CONFIG_NAME, *list_tokenizer_files(directory))]
    return directory, get_repository(source), urls


def _load_progress(staging: Path, settings: str, corpus: Corpus, skips_invalid: bool) -> _Progress:
    """Return the checkpoint in `staging` if its settings and inputs match, or else a new state."""
    while (progress := _read_checkpoint(staging)) is not None:
        depends_on_skipping = progress.skipped_count > 0 or progress.is_inside_document
        if (
            progress.settings == settings
            and progress.inputs_hash == corpus.hash_inputs(progress.position)
            and (progress.skips_invalid == skips_invalid or not depends_on_skipping)
        ):
            progress.skips_invalid = skips_invalid
            return progress
        _rewind_checkpoint(staging, progress.position.input_index)
        if _read_checkpoint(staging) is None:
            warn_user("an interrupted run had other inputs or options, so this one starts again")
    _delete_checkpoint(staging)
    for directory in filter(Path.is_dir, staging.iterdir()):
        shutil.rmtree(directory)
    (staging / _SHARD_DIRECTORY_NAME).mkdir()
    return _Progress(settings, datetime.now(), skips_invalid=skips_invalid)


def _write_corpus(
    corpus: Corpus,
    encoder: TextEncoder,
    options: TextOptions,
    writer: ShardWriter,
    progress: _Progress,
    staging: Path,
    report_progress: Callable[[int, int | None], None] | None,
) -> None:
    """Write the documents after `progress`, and store that in `staging` periodically."""
    converter: RecordConverter = TextConverter(options.text_key or _DEFAULT_TEXT_KEY)
    if options.is_chat:
        from soapstone.data.chat import ChatConverter

        converter = ChatConverter(
            encoder.files, encoder.special_tokens, encoder.added_tokens, progress.started_at
        )
    progress.shards = writer.shards
    batches = encode_corpus(corpus, progress.position, encoder, converter, options, staging)
    stored_at = time.monotonic()
    has_warned = False
    with closing(batches):
        for batch in batches:
            writer.write_sequences(batch.sequences)
            if batch.skip_reasons and not progress.skipped_count:
                warn_user(f"the first skipped document: {batch.skip_reasons[0]}")
            if batch.first_warning and not has_warned:
                warn_user(f"{batch.first_warning}; later documents are not reported")
                has_warned = True
            progress.add_batch(batch)
            if time.monotonic() - stored_at >= _CHECKPOINT_SECONDS:
                _store_progress(staging, progress, corpus, writer)
                stored_at = time.monotonic()
            if report_progress:
                report_progress(batch.position.done_bytes, corpus.total_bytes)


def _store_progress(
    staging: Path, progress: _Progress, corpus: Corpus, writer: ShardWriter
) -> None:
    progress.inputs_hash = corpus.hash_inputs(progress.position)
    if progress.inputs_hash is not None:
        writer.sync_files()
        sync_path(staging / _SHARD_DIRECTORY_NAME)
        stored = _read_checkpoint(staging)
        if stored is not None and stored.position.input_index < progress.position.input_index:
            write_json(staging / _EARLIER_CHECKPOINT_NAME, stored)
        write_json(staging / CHECKPOINT_NAME, progress)


def _read_checkpoint(staging: Path) -> _Progress | None:
    with suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.json.decode((staging / CHECKPOINT_NAME).read_bytes(), type=_Progress)
    return None


def _rewind_checkpoint(staging: Path, input_index: int) -> None:
    """Leave a checkpoint from before the input `input_index`, or none."""
    while (stored := _read_checkpoint(staging)) and stored.position.input_index >= input_index:
        try:
            (staging / _EARLIER_CHECKPOINT_NAME).replace(staging / CHECKPOINT_NAME)
        except FileNotFoundError:
            _delete_checkpoint(staging)
    sync_path(staging)


def _delete_checkpoint(staging: Path) -> None:
    for name in (_EARLIER_CHECKPOINT_NAME, CHECKPOINT_NAME):
        (staging / name).unlink(missing_ok=True)
    sync_path(staging)

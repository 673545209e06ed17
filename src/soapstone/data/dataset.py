"""Freeze a job's token files at submission: list, validate and fingerprint them."""

import time
from collections.abc import Sequence
from itertools import islice
from statistics import fmean

import numpy as np
from msgspec.structs import replace

from soapstone.data import sample_table
from soapstone.data.documents import DocumentSummary, scan_segments, summarize_documents
from soapstone.data.file_cache import MIN_CACHED_CORPUS_BYTES, CacheEntry
from soapstone.data.file_status import read_status
from soapstone.data.files import BLOCK_BYTES
from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.data.fingerprints import (
    Check,
    choose_check,
    get_check_time,
    get_content_hash,
)
from soapstone.data.formats import TOKEN_DTYPES
from soapstone.data.freezing import NO_KNOWN_FILES, CorpusFreezer, KnownFiles, SourceFiles
from soapstone.data.parallel import map_files
from soapstone.data.selection import format_urls
from soapstone.data.token_source import TokenSource
from soapstone.spec.errors import InputError, warn_user
from soapstone.spec.job import Dataset, DatasetPart, InputFile, Packing, TokenFile

FULL_SCAN_BYTES = 1 << 28
"""A corpus up to this size has every byte fingerprinted, and every id checked, at submission."""

MAX_EOS_SCAN_BYTES = 1 << 35
"""Above this size, document packing needs indexes: finding one sample would read over 4 MiB."""

_MIN_SEGMENT_TOKENS = 1 << 18
_LARGE_SEGMENT_TOKENS = 1 << 24
_USUAL_SEGMENT_COUNT = 1 << 13
_MAX_SEGMENT_COUNT = 1 << 16


def freeze_dataset(
    urls: Sequence[str],
    dtype: str | None,
    sequence_length: int,
    packing: Packing,
    eos_token_id: int | None,
    vocabulary_size: int,
    full_hash: bool = False,
    checks_content: bool = True,
    uses_masks: bool = True,
) -> Dataset:
    """Return the dataset of the files at `urls`, which are absolute paths or URLs.

    With `full_hash`, every byte is hashed whatever the size of the corpus. With `checks_content`,
    files that are known not to hold tokens are refused. `uses_masks` finds their loss masks.
    """
    sources = [SourceFiles("", urls, dtype, packing, eos_token_id, uses_masks)]
    dataset = freeze_sources(sources, sequence_length, vocabulary_size, full_hash, checks_content)
    return dataset.apply_layout(dataset.parts[0])


def freeze_sources(
    sources: Sequence[SourceFiles],
    sequence_length: int,
    vocabulary_size: int,
    full_hash: bool = False,
    checks_content: bool = True,
    known_files: KnownFiles | None = NO_KNOWN_FILES,
) -> Dataset:
    """Return the dataset with one part for each of `sources`, as `freeze_dataset` checks them.

    The size of all sources together decides how much is read, and how much the job stores.
    `known_files` need not be hashed again.
    """
    for source in sources:
        with source.prefix_source_errors():
            _check_settings(source, vocabulary_size)
    urls = [url for source in sources for url in source.urls]
    file_sources = [source._replace(urls=[url]) for source in sources for url in source.urls]
    start_time_ns = time.time_ns()
    with refuse_unreadable_files():
        total_bytes = sum(status.size_bytes for status in map_files(read_status, urls, urls, 0))
        is_small = total_bytes <= FULL_SCAN_BYTES
        check = Check.FULL if is_small else choose_check(total_bytes, full_hash)
        freezer = CorpusFreezer(total_bytes, check, vocabulary_size, checks_content)
        files = freezer.freeze_files(file_sources, known_files)
        if is_small:
            _check_targets(files, vocabulary_size)
        checked_at_ns = get_check_time((file.file for file in files), start_time_ns)
        pairs = zip(file_sources, files, strict=True)
        packed_files = [pair for pair in pairs if pair[0].packing == "document"]
        summaries = iter(_summarize_files(packed_files, sequence_length, vocabulary_size))
    parts: list[DatasetPart] = []
    for source in sources:
        start = parts[-1].stop_file if parts else 0
        own_files = files[start : start + len(source.urls)]
        own_summaries = list(islice(summaries, len(own_files) * (source.packing == "document")))
        for index, summary in enumerate(own_summaries, start):
            files[index] = replace(files[index], segments=summary.segments)
        with source.prefix_source_errors():
            if checks_content:
                _check_eos_token(source, own_files, own_summaries)
            parts.append(_build_part(source, start, own_files, own_summaries, sequence_length))
    sample_counts = [part.sample_count for part in parts]
    max_sample_tokens = max(part.max_sample_tokens for part in parts)
    mean_sample_tokens = fmean([part.mean_sample_tokens for part in parts], sample_counts)
    return Dataset(
        files=tuple(files),
        sequence_length=sequence_length,
        packing="document" if packed_files else "concatenate",
        eos_token_id=None,
        vocabulary_size=vocabulary_size,
        sample_count=sum(sample_counts),
        max_sample_tokens=max_sample_tokens,
        mean_sample_tokens=min(mean_sample_tokens, float(max_sample_tokens)),
        checked_at_ns=checked_at_ns,
        parts=tuple(parts),
    )


def _check_settings(source: SourceFiles, vocabulary_size: int) -> None:
    if source.dtype is not None and source.dtype not in TOKEN_DTYPES:
        raise InputError(f"data.dtype = {source.dtype!r} is not one of {', '.join(TOKEN_DTYPES)}")
    if source.eos_token_id is not None and not 0 <= source.eos_token_id < vocabulary_size:
        raise InputError(
            f"data.eos_token_id = {source.eos_token_id} is outside vocab_size = {vocabulary_size}"
        )


def _check_eos_token(
    source: SourceFiles, files: list[TokenFile], summaries: list[DocumentSummary]
) -> None:
    """Raise InputError if files without an index need `eos_token_id`, and none contains it."""
    urls = [file.file.url for file in files if file.index is None and file.token_count]
    if urls and summaries and not any(summary.has_eos_token for summary in summaries):
        raise InputError(
            f"data.eos_token_id = {source.eos_token_id} does not occur in {format_urls(urls)}, so "
            'packing = "document" finds no documents; set the id that ends them'
        )


def _build_part(
    source: SourceFiles,
    start_file: int,
    files: list[TokenFile],
    summaries: list[DocumentSummary],
    sequence_length: int,
) -> DatasetPart:
    """Count the samples of `files`, which with document packing have `summaries`."""
    token_count = sum(file.token_count for file in files)
    sample_count = max(token_count - 1, 0) // sequence_length
    input_count = sample_count * sequence_length
    if source.packing == "document":
        sample_count = sum(s.sample_count for summary in summaries for s in summary.segments)
        input_count = sum(summary.input_count for summary in summaries)
    if not sample_count:
        raise InputError(
            f"the {token_count} tokens of {format_urls(source.urls)} give no sample with "
            f"sequence_length = {sequence_length} and packing = {source.packing!r}"
        )
    dtype = source.dtype
    if dtype and (others := [f"{f.file.url} ({f.dtype})" for f in files if f.dtype != dtype]):
        warn_user(
            f'data.dtype = "{dtype}": a header or index overrides it in {format_urls(others)}'
        )
    return DatasetPart(
        name=source.name,
        start_file=start_file,
        stop_file=start_file + len(files),
        packing=source.packing,
        eos_token_id=source.eos_token_id,
        sample_count=sample_count,
        max_sample_tokens=max((s.max_sample_tokens for s in summaries), default=sequence_length),
        mean_sample_tokens=input_count / sample_count,
    )


def _check_targets(files: list[TokenFile], vocabulary_size: int) -> None:
    """Refuse `files` if their masks exclude every token."""
    masks = (TokenSource(file, vocabulary_size).read_mask(0, file.token_count) for file in files)
    if all(file.mask for file in files) and not any(mask.any() for mask in masks):
        raise InputError(f"the loss masks of {format_urls([f.file.url for f in files])} are all 0")


def _summarize_files(
    items: list[tuple[SourceFiles, TokenFile]], sequence_length: int, vocabulary_size: int
) -> list[DocumentSummary]:
    """Return the samples that document packing gives the file of each of `items`."""
    for source, file in items:
        if file.index is None and source.eos_token_id is None:
            with source.prefix_source_errors():
                raise InputError(
                    f'{file.file.url} has no document index, so data.packing = "document" needs '
                    "data.eos_token_id"
                )
    files = [file for _, file in items]
    unindexed = [file.file for file in files if file.index is None]
    if (scan_bytes := sum(file.size_bytes for file in unindexed)) > MAX_EOS_SCAN_BYTES:
        raise InputError(
            f'data.packing = "document" finds documents by eos_token_id in at most '
            f"{MAX_EOS_SCAN_BYTES} bytes, but {scan_bytes} bytes have no index, as "
            f"{unindexed[0].url}; use Megatron or datatrove files"
        )
    segment_tokens = _choose_segment_tokens(sum(file.token_count for file in files))
    total_bytes = sum(file.file.size_bytes for file in files)
    uses_cache = total_bytes >= MIN_CACHED_CORPUS_BYTES

    def summarize_file(item: tuple[SourceFiles, TokenFile]) -> DocumentSummary:
        source, file = item
        settings = sequence_length, source.eos_token_id, segment_tokens
        states = [_get_content_state(part) for part in (file.file, file.index) if part]
        key = *settings, file.dtype, vocabulary_size
        entry = CacheEntry(file.file.url, DocumentSummary, key, states if uses_cache else [None])
        tokens = TokenSource(file, vocabulary_size)
        if (summary := entry.read_value()) is None:
            summary = summarize_documents(tokens, *settings)
            entry.write_value(summary)
        if total_bytes >= sample_table.MIN_CORPUS_BYTES:
            table = sample_table.SampleTable(file, sequence_length, source.eos_token_id)
            segments = scan_segments(tokens, source.eos_token_id, segment_tokens)
            table.write_records(boundaries for _, boundaries in segments)
        return summary

    # After freeing a block of this size, glibc keeps smaller ones instead of unmapping them.
    # Otherwise page faults take three quarters of the scan.
    np.empty(2 * BLOCK_BYTES, np.uint8)
    read_bytes = sum((file.index or file.file).size_bytes for file in files)
    return map_files(summarize_file, items, [file.file.url for file in files], read_bytes)


def _get_content_state(file: InputFile) -> object:
    """Return a value that changes with the content of `file`, or None if there is none."""
    if file.version is None:
        return get_content_hash(file)
    return file.fingerprint, file.size_bytes, file.version, file.stamp


def _choose_segment_tokens(token_count: int) -> int:
    """Return the tokens per segment for a file of `token_count` tokens.

    Large segments slow down the search for one sample, and small ones lengthen the segment list.
    """
    usual_tokens = min(token_count // _USUAL_SEGMENT_COUNT, _LARGE_SEGMENT_TOKENS)
    return max(_MIN_SEGMENT_TOKENS, usual_tokens, token_count // _MAX_SEGMENT_COUNT)

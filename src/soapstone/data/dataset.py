"""Freeze a job's token files at submission: list, validate and fingerprint them."""

import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import Literal

import msgspec
import numpy as np

from soapstone.data.block_checksums import choose_block_bytes
from soapstone.data.documents import DocumentSummary, summarize_documents
from soapstone.data.files import (
    BLOCK_BYTES,
    is_http_url,
    read_range,
    read_status,
    refuse_unreadable_files,
)
from soapstone.data.fingerprints import Check, choose_check, freeze_file, get_check_time
from soapstone.data.formats import TOKEN_DTYPES, freeze_token_file
from soapstone.data.parallel import map_files
from soapstone.data.selection import format_urls
from soapstone.data.token_source import TokenSource
from soapstone.spec.errors import InputError, warn_user
from soapstone.spec.job import Dataset, TokenFile

FULL_SCAN_BYTES = 1 << 28
"""A corpus up to this size has every byte fingerprinted, and every id checked, at submission."""

MAX_EOS_SCAN_BYTES = 1 << 35
"""Above this size, document packing needs indexes: finding one sample would read over 4 MiB."""

_PROBE_BYTES = 4096
_MIN_SEGMENT_TOKENS = 1 << 18
_LARGE_SEGMENT_TOKENS = 1 << 24
_USUAL_SEGMENT_COUNT = 1 << 13
_MAX_SEGMENT_COUNT = 1 << 16


def freeze_dataset(
    urls: Sequence[str],
    dtype: str | None,
    sequence_length: int,
    packing: Literal["concatenate", "document"],
    eos_token_id: int | None,
    vocabulary_size: int,
    full_hash: bool = False,
    checks_content: bool = True,
) -> Dataset:
    """Return the dataset of the files at `urls`, which are absolute paths or URLs.

    With `full_hash`, every byte is hashed whatever the size of the corpus. With `checks_content`,
    files that are known not to hold tokens are refused.
    """
    if dtype is not None and dtype not in TOKEN_DTYPES:
        raise InputError(f"data.dtype = {dtype!r} is not one of {', '.join(TOKEN_DTYPES)}")
    if eos_token_id is not None and not 0 <= eos_token_id < vocabulary_size:
        raise InputError(
            f"data.eos_token_id = {eos_token_id} is outside vocab_size = {vocabulary_size}"
        )
    start_time_ns = time.time_ns()
    with refuse_unreadable_files():
        total_bytes = sum(status.size_bytes for status in map_files(read_status, urls, urls, 0))
        is_small = total_bytes <= FULL_SCAN_BYTES
        check = Check.FULL if is_small else choose_check(total_bytes, full_hash)
        freeze_part = partial(freeze_file, check=check, block_bytes=choose_block_bytes(total_bytes))
        describe = partial(
            freeze_token_file, dtype=dtype, freeze_file=freeze_part, checks_content=checks_content
        )
        freeze = partial(_freeze_checked_file, describe, vocabulary_size, check)
        files = map_files(freeze, urls, urls, total_bytes if check is Check.VERSION_OR_HASH else 0)
        token_count = sum(file.token_count for file in files)
        dataset = Dataset(
            files=tuple(files),
            sequence_length=sequence_length,
            packing=packing,
            eos_token_id=eos_token_id,
            vocabulary_size=vocabulary_size,
            sample_count=max(token_count - 1, 0) // sequence_length,
            max_sample_tokens=sequence_length,
            mean_sample_tokens=float(sequence_length),
            checked_at_ns=get_check_time((file.file for file in files), start_time_ns),
        )
        if packing == "document":
            dataset = _divide_documents(dataset, token_count)
    if not dataset.sample_count:
        raise InputError(
            f"the {token_count} tokens of {format_urls(urls)} give no sample with "
            f"sequence_length = {sequence_length} and packing = {packing!r}"
        )
    if dtype and (others := [f"{f.file.url} ({f.dtype})" for f in files if f.dtype != dtype]):
        warn_user(
            f'data.dtype = "{dtype}": a header or index overrides it in {format_urls(others)}'
        )
    return dataset


def _freeze_checked_file(
    describe_file: Callable[[str], TokenFile], vocabulary_size: int, check: Check, url: str
) -> TokenFile:
    """Freeze one file, and check all its ids (`Check.FULL`) or the first ones."""
    token_file = describe_file(url)
    _check_dtype(token_file, vocabulary_size)
    if is_http_url(url) and (size_bytes := token_file.file.size_bytes):
        read_range(url, size_bytes - 1, size_bytes)  # It fails if the server ignores ranges.
    source = TokenSource(token_file, vocabulary_size)
    if check is Check.FULL:
        for _ in source.scan_tokens(0, token_file.token_count):
            pass
    else:
        stop = min(token_file.header_bytes + _PROBE_BYTES, token_file.file.size_bytes)
        source.decode_tokens(read_range(url, token_file.header_bytes, stop), 0)
    return token_file


def _check_dtype(token_file: TokenFile, vocabulary_size: int) -> None:
    if np.iinfo(token_file.dtype).max < vocabulary_size - 1:
        raise InputError(
            f"{token_file.file.url}: dtype = {token_file.dtype!r} is too small for "
            f"vocab_size = {vocabulary_size}; the file was written for another tokenizer, or "
            "data.dtype is wrong"
        )


def _divide_documents(dataset: Dataset, token_count: int) -> Dataset:
    """Return `dataset` with the samples of document packing."""
    unindexed = [file.file for file in dataset.files if file.index is None]
    if unindexed and dataset.eos_token_id is None:
        raise InputError(
            f'{unindexed[0].url} has no document index, so data.packing = "document" needs '
            "data.eos_token_id"
        )
    if (scan_bytes := sum(file.size_bytes for file in unindexed)) > MAX_EOS_SCAN_BYTES:
        raise InputError(
            f'data.packing = "document" finds documents by eos_token_id in at most '
            f"{MAX_EOS_SCAN_BYTES} bytes, but {scan_bytes} bytes have no index, as "
            f"{unindexed[0].url}; use Megatron or datatrove files"
        )
    segment_tokens = _choose_segment_tokens(token_count)
    # After freeing a block of this size, glibc keeps smaller ones instead of unmapping them.
    # Otherwise page faults take three quarters of the scan.
    np.empty(2 * BLOCK_BYTES, np.uint8)
    summaries = map_files(
        partial(_summarize_file, msgspec.structs.replace(dataset, files=()), segment_tokens),
        dataset.files,
        [file.file.url for file in dataset.files],
        sum((file.index or file.file).size_bytes for file in dataset.files),
    )
    sample_count = sum(s.sample_count for summary in summaries for s in summary.segments)
    return msgspec.structs.replace(
        dataset,
        files=tuple(
            msgspec.structs.replace(file, segments=summary.segments)
            for file, summary in zip(dataset.files, summaries, strict=True)
        ),
        sample_count=sample_count,
        max_sample_tokens=max((summary.max_sample_tokens for summary in summaries), default=0),
        mean_sample_tokens=sum(s.input_count for s in summaries) / max(sample_count, 1),
    )


def _choose_segment_tokens(token_count: int) -> int:
    """A reader reads a segment's boundaries to find one sample, and holds a list of segments."""
    usual_tokens = min(token_count // _USUAL_SEGMENT_COUNT, _LARGE_SEGMENT_TOKENS)
    return max(_MIN_SEGMENT_TOKENS, usual_tokens, token_count // _MAX_SEGMENT_COUNT)


def _summarize_file(dataset: Dataset, segment_tokens: int, file: TokenFile) -> DocumentSummary:
    source = TokenSource(file, dataset.vocabulary_size)
    return summarize_documents(
        source, dataset.sequence_length, dataset.eos_token_id, segment_tokens
    )

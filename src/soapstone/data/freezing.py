"""Describe, check and hash the token files of a corpus, reusing cached results."""

import functools
from collections.abc import Container, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from soapstone.data.block_checksums import HEAD_BYTES, choose_block_bytes
from soapstone.data.file_cache import (
    MIN_CACHED_CORPUS_BYTES,
    CacheEntry,
    find_hashes,
    get_state,
    read_hashes,
)
from soapstone.data.file_status import FileStatus, read_status
from soapstone.data.files import read_range
from soapstone.data.fingerprints import MAX_HASHED_BYTES, Check, FrozenFile, freeze_file
from soapstone.data.formats import find_index_url, freeze_token_file
from soapstone.data.masks import check_mask, find_mask
from soapstone.data.parallel import map_files
from soapstone.data.selection import format_urls
from soapstone.data.sidecars import Sidecar
from soapstone.data.token_source import TokenSource
from soapstone.data.urls import is_http_url, remove_query
from soapstone.spec.errors import InputError, prefix_errors, warn_user
from soapstone.spec.job import InputFile, Packing, TokenFile
from soapstone.spec.units import format_bytes

_MIN_ANNOUNCED_BYTES = 1 << 37

KnownFiles = Mapping[str, InputFile]
"""Files that the cluster has hashed, by URL. If it is None, a long read raises `LongReadError`."""

NO_KNOWN_FILES: KnownFiles = {}


class LongReadError(Exception):
    """Much of the corpus has no cached hashes, so the caller should make its other checks first."""


class SourceFiles(NamedTuple):
    """The files of one source, and how to read them. `data.paths` has an empty `name`.

    The jobs of earlier releases read the URLs `bare_urls` without their indexes and masks.
    """

    name: str
    urls: Sequence[str]
    dtype: str | None
    packing: Packing
    eos_token_id: int | None
    uses_masks: bool = True
    bare_urls: Container[str] = ()

    def prefix_source_errors(self) -> AbstractContextManager[None]:
        """Return a context that prefixes the message of any InputError with the source's name."""
        return prefix_errors(f"source {self.name!r}") if self.name else nullcontext()


class _PendingFile(NamedTuple):
    """A file without a cached description. `unhashed_bytes` is 0 if its hashes are cached."""

    source: SourceFiles
    mask_url: str | None
    entry: CacheEntry[TokenFile]
    unhashed_bytes: int


class CorpusFreezer:
    """Freezes the files of a corpus of `total_bytes`. See `freeze_token_file` for the checks."""

    def __init__(
        self,
        total_bytes: int,
        check: Check,
        vocabulary_size: int,
        checks_content: bool,
    ) -> None:
        self._check = check
        self._block_bytes = choose_block_bytes(total_bytes)
        self._vocabulary_size = vocabulary_size
        self._checks_content = checks_content
        self._uses_cache = total_bytes >= MIN_CACHED_CORPUS_BYTES and check is not Check.VERSION
        self._known_files: KnownFiles = {}

    def freeze_files(
        self, sources: Sequence[SourceFiles], known_files: KnownFiles | None
    ) -> list[TokenFile]:
        """Return the file of each of `sources`, which have one URL each."""
        urls = [source.urls[0] for source in sources]
        described = map_files(self._describe_cheaply, sources, urls, 0)
        denied_urls = [
            url for url, (mask, _) in zip(urls, described, strict=True) if mask.is_denied
        ]
        if denied_urls and self._checks_content:
            warn_user(
                f"{format_urls(denied_urls)}: the server denies the request for a loss mask, as it "
                "does for absent files, so every token counts; data.loss_masks = false states "
                "that there are no masks"
            )
        results = [result for _, result in described]
        pending = [item for item in results if isinstance(item, _PendingFile)]
        if known_files is None and sum(item.unhashed_bytes for item in pending) > MAX_HASHED_BYTES:
            raise LongReadError
        self._known_files = {
            url: file
            for url, file in (known_files or {}).items()
            if file.blocks and file.blocks.block_bytes == self._block_bytes
        }
        read_bytes = sum(p.unhashed_bytes for p in pending if p.entry.url not in self._known_files)
        if read_bytes >= _MIN_ANNOUNCED_BYTES:
            warn_user(
                f"reading {format_bytes(read_bytes)} of token files once, to record the checksums "
                "that nodes verify their copies with; this can take a long time"
            )
        urls = [item.entry.url for item in pending]
        files = iter(map_files(self._describe_file, pending, urls, read_bytes))
        return [item if isinstance(item, TokenFile) else next(files) for item in results]

    def _describe_cheaply(self, source: SourceFiles) -> tuple[Sidecar, TokenFile | _PendingFile]:
        (url,) = source.urls
        with source.prefix_source_errors():
            uses_mask = source.uses_masks and url not in source.bare_urls
            mask = find_mask(url) if uses_mask else Sidecar()
            # A signature that opens the index would open the mask too.
            if mask.is_denied and remove_query(url) != url and find_index_url(url) is None:
                raise InputError(
                    f"the server denies the request for the loss mask of {url}, whose signature "
                    "may be valid for that file alone. Use a signature for its directory, or "
                    "s3://. If the file has no mask, set loss_masks = false, or pass "
                    "--no-loss-masks to `eval`"
                )
        return mask, self._find_description(source, mask.url)

    def _find_description(
        self, source: SourceFiles, mask_url: str | None
    ) -> TokenFile | _PendingFile:
        (url,) = source.urls
        settings = source.dtype, self._check.name, self._block_bytes, self._vocabulary_size
        with source.prefix_source_errors():
            if not self._uses_cache:
                return _PendingFile(source, mask_url, CacheEntry(url, TokenFile, (), [None]), 0)
            index_url = None if url in source.bare_urls else find_index_url(url)
            urls = [item for item in (url, index_url, mask_url) if item]
            statuses = list(map(read_status, urls))
        entry = CacheEntry(
            url, TokenFile, (*settings, bool(mask_url)), list(map(get_state, statuses))
        )
        if (file := entry.read_value()) is not None:
            return file.map_files(lambda part: replace(part, url=urls.pop(0)))
        unhashed_bytes = 0 if find_hashes(url, statuses[0]) else statuses[0].size_bytes
        return _PendingFile(source, mask_url, entry, unhashed_bytes)

    def _describe_file(self, item: _PendingFile) -> TokenFile:
        url = item.entry.url
        with item.source.prefix_source_errors():
            finds_index = url not in item.source.bare_urls
            freeze_part = functools.cache(self._freeze_part)
            file = freeze_token_file(
                url, item.source.dtype, freeze_part, self._checks_content, finds_index
            )
            self._check_tokens(file, freeze_part(url).max_words)
            if item.mask_url is not None:
                mask = self._freeze_part(item.mask_url).frozen
                check_mask(mask, file)
                file = replace(file, mask=mask)
        # Another user's hashes are not trusted enough to be cached. URLs may have credentials.
        if self._checks_content and not any(f.url in self._known_files for f in file.list_files()):
            item.entry.write_value(file.map_files(lambda part: replace(part, url="")))
        return file

    def _freeze_part(self, url: str) -> FrozenFile:
        if (known := self._known_files.get(url)) is not None:
            status = read_status(url)
            if get_state(status) == get_state(
                FileStatus(known.size_bytes, known.version, known.stamp)
            ):
                return FrozenFile(known, status)
        reader = read_hashes if self._uses_cache else None
        return freeze_file(url, self._check, self._block_bytes, reader)

    def _check_tokens(self, token_file: TokenFile, max_words: tuple[int, int] | None) -> None:
        """Check the first ids of `token_file`, and all if the `max_words` of its hashes allow.

        The file is read again only to find an id that they show, or for `Check.FULL`.
        """
        url = token_file.file.url
        if np.iinfo(token_file.dtype).max < self._vocabulary_size - 1:
            raise InputError(
                f"{url}: dtype = {token_file.dtype!r} is too small for vocab_size = "
                f"{self._vocabulary_size}; the file was written for another tokenizer, or "
                "data.dtype is wrong"
            )
        if is_http_url(url) and (size_bytes := token_file.file.size_bytes):
            read_range(url, size_bytes - 1, size_bytes)  # It fails if the server ignores ranges.
        source = TokenSource(token_file, self._vocabulary_size)
        token_bytes = np.dtype(token_file.dtype).itemsize
        max_id = (255, *max_words)[min(token_bytes // 2, 2)] if max_words else 0
        if self._check is Check.FULL or max_id >= self._vocabulary_size:
            for _ in source.scan_tokens(0, token_file.token_count):
                pass
        else:
            stop = min(token_file.header_bytes + HEAD_BYTES, token_file.file.size_bytes)
            source.decode_tokens(read_range(url, token_file.header_bytes, stop), 0)

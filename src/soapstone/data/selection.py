"""Decide which of the files that a job's patterns match are its training and validation files."""

import functools
import operator
import os
import re
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Hashable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from soapstone.data.content_types import LFS_POINTER, describe_non_token_file, has_only_flags
from soapstone.data.file_status import read_status
from soapstone.data.filesystems import normalize_url, refuse_unreadable_files
from soapstone.data.listing import expand_pattern, is_glob
from soapstone.data.roots import is_url
from soapstone.data.urls import remove_query
from soapstone.spec.errors import InputError, prefix_errors, refuse_invalid_unicode, warn_user
from soapstone.spec.job import Dataset, Job

_INDEX_SUFFIXES = (".idx", ".loss", ".ds.index", ".ds.metadata")
_TOKEN_SUFFIXES = (".bin", ".npy", ".ds")
_SIDECAR_NAME = re.compile(
    r"\.(index|metadata|csv\.gz|crc)$|^(\._.*|\.DS_Store|_SUCCESS)$"
    r"|[_-](doc|document|sample|shuffle|dataset)_(idx|index)\.npy$"
)
_TEMPORARY_NAME = re.compile(r"(\.(tmp|part|partial|incomplete|aria2|lock|bak|orig)|~)$")
_MASK_NAME = re.compile(r"(^|[._-]|loss)masks?($|[._\d-])", re.IGNORECASE)
_METADATA_NAME = re.compile(
    r"\.(jsonl?|ya?ml|toml|md|txt|csv|tsv|log|pkl|pickle|py|sh|md5|sha\d+|done)$|^[A-Z][A-Z0-9]+$"
)
_MAX_MARKER_BYTES = 15
_MAX_LISTED_COUNT = 3


class Selection(NamedTuple):
    """The URLs of a job's files in order."""

    training: list[str]
    validation: list[str]


class _Match(NamedTuple):
    """A file that `pattern` names. All names of one file have the same `identity`.

    `pattern_identities` are those of all files that `pattern` names.
    """

    url: str
    identity: Hashable
    pattern: str
    is_glob: bool
    pattern_identities: frozenset[Hashable]


def select_table_files(
    patterns: Mapping[str, tuple[Sequence[str], Sequence[str]]],
) -> dict[str, Selection]:
    """Return the token files that each table's training and validation `patterns` select.

    Each file is selected once, for training or for validation, unless the job names it twice in the
    same way or for both uses. No table's glob selects another table's validation file for training.
    """
    warnings: list[str] = []
    matches = {}
    for key, (training_patterns, validation_patterns) in patterns.items():
        with prefix_errors(f"{key}.paths"), refuse_unreadable_files():
            training = _match_patterns(training_patterns, warnings)
        with prefix_errors(f"{key}.validation_paths"), refuse_unreadable_files():
            validation = _match_patterns(validation_patterns, warnings)
        if training:
            training, validation = _separate_validation(key, training, validation, warnings)
        matches[key] = training, validation
    selections = _separate_tables(matches, warnings)
    for warning in warnings:
        warn_user(warning)
    return selections


def _separate_tables(
    matches: Mapping[str, tuple[list[_Match], list[_Match]]], warnings: list[str]
) -> dict[str, Selection]:
    validation_keys = {m.identity: key for key, (_, items) in matches.items() for m in items}
    training_keys: dict[Hashable, str] = {}
    selections = {}
    for key, (training, validation) in matches.items():
        urls = []
        overlaps = defaultdict(list)
        for match in training:
            if (other := validation_keys.get(match.identity, key)) != key:
                use = "validation only" if match.is_glob else "both"
                overlaps[f"{other}.validation_paths", use].append(match.url)
                if match.is_glob:
                    continue
            if (other := training_keys.setdefault(match.identity, key)) != key:
                overlaps[f"{other}.paths", "both"].append(match.url)
            urls.append(match.url)
        warnings += [_describe_overlap(key, *pair, shared) for pair, shared in overlaps.items()]
        if training and not urls:
            raise InputError(f"{warnings[-1]}; no training file is left")
        selections[key] = Selection(urls, [match.url for match in validation])
    return selections


def _describe_overlap(key: str, other_key: str, use: str, urls: list[str]) -> str:
    return f"{key}.paths and {other_key} both match {format_urls(urls)}, which is used for {use}"


def find_stored_files(
    training_patterns: Sequence[str], validation_patterns: Sequence[str], stored: Job
) -> Selection | None:
    """Return the present URLs of the files of `stored`, if it has every match of the patterns.

    Jobs of metadata version 1 have every match, and removed `..` without following links.
    """
    training = _match_stored_dataset(training_patterns, stored.data)
    validation = _match_stored_dataset(validation_patterns, stored.validation)
    if training is None or validation is None:
        return None
    return Selection(training, validation)


def match_stored_urls(patterns: Sequence[str], stored_urls: Sequence[str]) -> bool:
    """Return whether `patterns` match `stored_urls` in their order, and each at least one."""
    remaining = deque(stored_urls)
    for pattern in patterns:
        remaining_count = len(remaining)
        for url in expand_pattern(pattern):
            if remaining and remaining[0] == url:
                remaining.popleft()
        if len(remaining) == remaining_count:
            return False
    return not remaining


def _match_stored_dataset(patterns: Sequence[str], stored: Dataset | None) -> list[str] | None:
    stored_urls = [file.file.url for file in stored.files] if stored else []
    if any(".." in pattern for pattern in patterns):
        with suppress(InputError):
            normalized = [name if is_url(name) else os.path.normpath(name) for name in patterns]
            if [url for name in normalized for url in _expand_without_indexes(name)] == stored_urls:
                return stored_urls
    with suppress(InputError):
        urls = [url for pattern in patterns for url in _expand_without_indexes(pattern)]
        return urls if len(urls) == len(stored_urls) else None
    return None


def format_urls(urls: Sequence[str]) -> str:
    """Return the first of `urls`, and the number of the others."""
    other_count = len(urls) - _MAX_LISTED_COUNT
    suffix = f" and {other_count} more" if other_count > 0 else ""
    return ", ".join(urls[:_MAX_LISTED_COUNT]) + suffix


def _expand_without_indexes(pattern: str) -> list[str]:
    urls = [url for url in expand_pattern(pattern) if not _get_name(url).endswith(_INDEX_SUFFIXES)]
    if not urls:
        raise InputError(f"{pattern!r} names only index or mask files; name the .bin or .ds files")
    return urls


def _get_name(url: str) -> str:
    return remove_query(url).rpartition("/")[2]


def list_distinct_files(patterns: Sequence[str]) -> list[str]:
    """Return the files of any kind that `patterns` match, each under one name only."""

    def match_pattern(pattern: str) -> list[_Match]:
        urls = expand_pattern(pattern)
        return [_Match(url, _read_identity(url), pattern, True, frozenset()) for url in urls]

    warnings: list[str] = []
    matches = _remove_aliases(patterns, match_pattern, warnings)
    for warning in warnings:
        warn_user(warning)
    return [match.url for match in matches]


def _match_patterns(patterns: Sequence[str], warnings: list[str]) -> list[_Match]:
    return _remove_aliases(patterns, lambda pattern: _match_pattern(pattern, warnings), warnings)


def _remove_aliases(
    patterns: Sequence[str], match_pattern: Callable[[str], list[_Match]], warnings: list[str]
) -> list[_Match]:
    selected: dict[Hashable, _Match] = {}
    pattern_matches: dict[str, list[_Match]] = {}
    duplicates = []
    for pattern in dict.fromkeys(patterns):
        matches = match_pattern(pattern)
        aliases = defaultdict(list)
        for match in matches:
            aliases[match.identity].append(match)
        for identity, group in aliases.items():
            # Preferring the name without links keeps the order when a link is added or moved.
            selected.setdefault(identity, min(group, key=_count_links) if group[1:] else group[0])
        pattern_matches[pattern] = [m for m in matches if selected[m.identity] is m]
        duplicates += [match.url for match in matches if selected[match.identity] is not match]
    if duplicates:
        warnings.append(
            f"each file counts once, so further matches are skipped: {format_urls(duplicates)}"
        )
    if len(pattern_matches) < len(patterns):
        repeated = [pattern for pattern, count in Counter(patterns).items() if count > 1]
        warnings.append(
            f"{format_urls(repeated)} is listed more than once, and counts once for each listing"
        )
    return [match for pattern in patterns for match in pattern_matches[pattern]]


def _match_pattern(pattern: str, warnings: list[str]) -> list[_Match]:
    urls = _expand_without_indexes(pattern)
    has_wildcards = is_glob(pattern)
    skipped = set(filter(_is_sidecar, urls))
    # `*.part` names what it matches, and so does a pattern of text files for byte-level tokens.
    if not all(map(_is_temporary, urls)):
        skipped.update(filter(_is_temporary, urls))
    if any(_get_name(url).endswith(_TOKEN_SUFFIXES) for url in urls):
        skipped.update(filter(_is_metadata, urls))
    if len(skipped) == len(urls):
        raise InputError(
            f"{pattern!r} names only loss masks, indexes or metadata, such as {urls[0]}; name the "
            "token files"
        )
    if skipped:
        warnings.append(
            f"{pattern!r} also matches masks, metadata or temporary files, which are skipped: "
            f"{format_urls(sorted(skipped))}"
        )
    kept_urls = [url for url in urls if url not in skipped]
    with refuse_invalid_unicode():
        for url in kept_urls:
            url.encode()  # A job is stored as UTF-8, so fail before the corpus is read.
    identities = list(map(_read_identity, kept_urls))
    identity_set = frozenset(identities)
    return [
        _Match(url, identity, pattern, has_wildcards, identity_set)
        for url, identity in zip(kept_urls, identities, strict=True)
    ]


def _is_sidecar(url: str) -> bool:
    name = _get_name(url)
    if _SIDECAR_NAME.search(name):
        return True
    return bool(_MASK_NAME.search(name)) and has_only_flags(url, read_status(url).size_bytes)


def _is_temporary(url: str) -> bool:
    return bool(_TEMPORARY_NAME.search(_get_name(url)))


def _is_metadata(url: str) -> bool:
    """Return whether both the name and the content show that `url` is not a token file."""
    if not _METADATA_NAME.search(_get_name(url)):
        return False
    size_bytes = read_status(url).size_bytes
    description = describe_non_token_file(url, size_bytes, allows_text=False)
    return size_bytes <= _MAX_MARKER_BYTES or description not in (None, LFS_POINTER)


def _read_identity(url: str) -> Hashable:
    if is_url(url):
        return normalize_url(url)
    with suppress(OSError, ValueError):  # Freezing the file reports the failure.
        entry = os.stat(url)  # noqa: PTH116
        # Some FUSE and network file systems give several files one inode number.
        return entry.st_dev, entry.st_ino or url, entry.st_size, entry.st_mtime_ns
    return url


def _count_links(match: _Match) -> int:
    path = Path(match.url)
    return sum(part.is_symlink() for part in (path, *path.parents))


def _separate_validation(
    key: str, training: list[_Match], validation: list[_Match], warnings: list[str]
) -> tuple[list[_Match], list[_Match]]:
    """Assign a file of both lists to the more specific pattern, or in a tie to validation."""
    validation_matches = {match.identity: match for match in validation}
    is_proper_subset = functools.cache(operator.lt)
    owners: dict[str, dict[Hashable, str]] = defaultdict(dict)
    for match in training:
        if (other := validation_matches.get(match.identity)) is None:
            continue
        is_validation_wider = is_proper_subset(match.pattern_identities, other.pattern_identities)
        if match.pattern == other.pattern or not (match.is_glob or other.is_glob):
            owners["both"][match.identity] = match.url
        elif other.is_glob and (is_validation_wider or not match.is_glob):
            owners["training only"][match.identity] = match.url
        else:
            owners["validation only"][match.identity] = match.url
    warnings += [
        _describe_overlap(key, f"{key}.validation_paths", owner, [*urls.values()])
        for owner, urls in owners.items()
    ]
    training = [match for match in training if match.identity not in owners["validation only"]]
    kept = [match for match in validation if match.identity not in owners["training only"]]
    if not training or (validation and not kept):
        raise InputError(
            f"{warnings[-1]}; no {'validation' if training else 'training'} file is left"
        )
    return training, kept

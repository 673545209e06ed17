"""Match a glob as a shell does, in any tree whose directories can be listed."""

import fnmatch
import glob
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import Literal, NamedTuple

from soapstone.data.roots import is_url
from soapstone.spec.errors import DataUnavailableError

_CHARACTER_SET = re.compile(r"\[(?:(\^)|!)?.[^]]*\]")


class DirectoryEntry(NamedTuple):
    """A member of a directory. `name` has no percent escapes, and `url` locates the member."""

    name: str
    url: str
    kind: Literal["file", "directory", "dangling link"]


ListDirectories = Callable[[list[str]], Iterable[list[DirectoryEntry]]]
"""Returns the complete listing of each directory, or raises."""


def split_pattern(pattern: str, keeps_empty_segments: bool) -> tuple[str, list[str]]:
    """Return the directory before the first wildcard of `pattern`, and the segments after it.

    `keeps_empty_segments` is for a bucket, in which `a//b` and `a/b` are different keys.
    """
    segments = pattern.split("/")
    start = 3 if is_url(pattern) else 1  # The brackets of an IPv6 host are no wildcards.
    wildcard_indices = (n for n in range(start, len(segments)) if glob.has_magic(segments[n]))
    index = next(wildcard_indices, max(len(segments) - 1, start))
    while keeps_empty_segments and index > start and not segments[index - 1]:
        index -= 1
    ignored = (".",) if keeps_empty_segments and segments[-1] else ("", ".")
    root = "/".join(segments[:index])
    return root or "/", [segment for segment in segments[index:] if segment not in ignored]


def match_segments(
    root: str,
    segments: Sequence[str],
    list_directories: ListDirectories,
    resolve_links: Callable[[str], str],
) -> list[str]:
    """Return the files below `root` that match `segments`. A wildcard matches no leading dot.

    `resolve_links` returns a directory's canonical path, with which `**` detects a cycle.
    """
    if not segments:
        return []
    if segments[-1] == "**":
        segments = [*segments, "*"]
    matches: list[str] = []
    # The indices of the segments that the entries of each directory are compared with.
    pending: dict[str, set[int]] = {root: {0}}
    visited_prefixes: dict[tuple[str, int], list[str]] = defaultdict(list)
    while pending:
        directories = pending
        pending = defaultdict(set)
        listings = list_directories(list(directories))
        for (directory, indices), entries in zip(directories.items(), listings, strict=True):
            canonical_path = resolve_links(directory)
            for index in _skip_recursive_segments(segments, indices):
                prefixes = visited_prefixes[canonical_path, index]
                if directory.startswith(tuple(prefixes)):
                    continue
                prefixes.append(directory.rstrip("/") + "/")
                if index == len(segments) - 1:
                    selected = _select_entries(entries, segments[index])
                    matches += [entry.url for entry in selected if entry.kind != "directory"]
                    continue
                for url in _select_directories(directory, entries, segments[index]):
                    pending[url].add(index + (segments[index] != "**"))
    return list(dict.fromkeys(matches))


def _skip_recursive_segments(segments: Sequence[str], indices: set[int]) -> set[int]:
    """Return `indices` and the indices that follow a `**`, which also matches no directory."""
    extended = set(indices)
    for index, segment in enumerate(segments):
        if segment == "**" and index in extended:
            extended.add(index + 1)
    return extended


def _select_entries(entries: list[DirectoryEntry], segment: str) -> list[DirectoryEntry]:
    # A shell negates a set with `^` too, and `fnmatch` only with `!`.
    pattern = _CHARACTER_SET.sub(lambda match: match[0].replace("^", "!", bool(match[1])), segment)
    return [
        entry
        for entry in entries
        if fnmatch.fnmatchcase(entry.name, pattern)
        and (segment.startswith(".") or not entry.name.startswith("."))
    ]


def _select_directories(directory: str, entries: list[DirectoryEntry], segment: str) -> list[str]:
    if segment == "..":
        return [f"{directory.rstrip('/')}/.."]
    selected = _select_entries(entries, segment)
    for entry in selected:
        if entry.kind == "dangling link":
            raise DataUnavailableError(
                f"cannot list {entry.url}: the target of this symbolic link is missing, and may be "
                "a directory with matching files; restore the target or remove the link"
            )
    return [entry.url for entry in selected if entry.kind == "directory"]

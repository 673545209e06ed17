"""Keep the token files of a started job, although its patterns have gained further matches."""

import glob
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, product
from pathlib import Path

import xxhash

from soapstone.data.file_status import exists
from soapstone.data.roots import is_url
from soapstone.data.selection import (
    Selection,
    find_stored_files,
    format_urls,
    match_stored_urls,
    select_table_files,
)
from soapstone.data.urls import get_absolute_url
from soapstone.spec.errors import InputError, warn_user
from soapstone.spec.job import Dataset, Job

TablePatterns = Mapping[str, tuple[Sequence[str], Sequence[str]]]
"""The absolute training and validation patterns of each table of a job file, by its key."""


def hash_patterns(patterns: TablePatterns) -> str:
    """Return `Dataset.patterns_hash`. The patterns themselves may have credentials."""
    normalized = _map_patterns(patterns, get_absolute_url)
    return xxhash.xxh3_128_hexdigest(repr(normalized).encode(errors="backslashreplace"))


def select_job_files(
    patterns: TablePatterns, previous: Job | None, directory: Path
) -> dict[str, Selection]:
    """Return the files of each table of the job file in `directory`.

    `previous` is an earlier resolution of the same job.
    """
    if previous is None:
        return select_table_files(patterns)
    if len(patterns) == 1 and (selection := find_stored_files(*patterns["data"], previous)):
        return {"data": selection}
    training_urls = _list_table_urls(previous.data)
    validation_urls = _list_table_urls(previous.validation)
    if not {*training_urls, *validation_urls} <= patterns.keys():
        return select_table_files(patterns)
    stored = {
        key: Selection(training_urls.get(key, []), validation_urls.get(key, [])) for key in patterns
    }
    is_kept = previous.data.patterns_hash == hash_patterns(patterns) or (
        previous.data.patterns_hash is None and _may_have_selected(patterns, stored)
    )
    if not is_kept and (moved := _find_moved_files(patterns, stored, previous, directory)):
        stored = moved
        is_kept = True
    try:
        selections = select_table_files(patterns)
    except InputError as error:
        if not is_kept:
            raise
        warn_user(f"the job keeps the files that it started with, although {error}")
        return stored
    if not is_kept:
        return selections
    new_urls = _collect_urls(selections) - _collect_urls(stored)
    if new_urls and not all(map(exists, _collect_urls(stored) - _collect_urls(selections))):
        return selections  # Files may have been renamed. `list_changes` compares their content.
    if new_urls:
        warn_user(
            f"the job keeps the files that it started with, so it does not use "
            f"{format_urls(sorted(new_urls))}; --resume-from starts a job that does"
        )
    return stored


def _map_patterns(patterns: TablePatterns, convert: Callable[[str], str]) -> TablePatterns:
    return {
        key: (list(map(convert, training)), list(map(convert, validation)))
        for key, (training, validation) in patterns.items()
    }


def _find_moved_files(
    patterns: TablePatterns, stored: Mapping[str, Selection], previous: Job, directory: Path
) -> dict[str, Selection] | None:
    """Return `stored` at its present location, if only `directory` or one above it has moved."""
    local_urls = [url for url in _collect_urls(stored) if not is_url(url)]
    all_patterns = (item for pair in patterns.values() for item in chain(*pair))
    if not (local_urls and any(map(glob.has_magic, all_patterns))):
        return None
    directory = Path(get_absolute_url(str(directory)))
    patterns = _map_patterns(patterns, get_absolute_url)
    old_roots = {*Path(min(local_urls)).parents, *Path(max(local_urls)).parents}
    for old_root, new_root in product(sorted(old_roots), (directory, *directory.parents)):
        old_patterns = _map_patterns(patterns, partial(_move_pattern, new_root, old_root))
        move_url = partial(_replace_root, str(old_root), str(new_root))
        if hash_patterns(old_patterns) == previous.data.patterns_hash:
            return _map_urls(stored, move_url)
        if previous.data.patterns_hash is None and Path(move_url(min(local_urls))).exists():
            moved = _map_urls(stored, move_url)
            if moved != stored and _may_have_selected(patterns, moved):
                return moved
    return None


def _map_urls(
    selections: Mapping[str, Selection], convert: Callable[[str], str]
) -> dict[str, Selection]:
    return {
        key: item._replace(
            training=list(map(convert, item.training)),
            validation=list(map(convert, item.validation)),
        )
        for key, item in selections.items()
    }


def _move_pattern(source: Path, target: Path, pattern: str) -> str:
    """Return `pattern` under `target` instead of `source`. In a glob, both are escaped."""
    if glob.has_magic(pattern.removeprefix(str(source))):
        return _replace_root(glob.escape(str(source)), glob.escape(str(target)), pattern)
    return _replace_root(str(source), str(target), pattern)


def _replace_root(source: str, target: str, path: str) -> str:
    return target + path[len(source) :] if path.startswith(f"{source}/") else path


def _list_table_urls(dataset: Dataset | None) -> dict[str, list[str]]:
    if dataset is None:
        return {}
    return {
        part.table_key: [dataset.files[index].file.url for index in part.file_indices]
        for part in dataset.list_parts()
    }


def _collect_urls(selections: Mapping[str, Selection]) -> set[str]:
    return {url for item in selections.values() for url in (*item.training, *item.validation)}


def _may_have_selected(patterns: TablePatterns, stored: Mapping[str, Selection]) -> bool:
    """Return whether `patterns` match all `stored` files, for a job without `patterns_hash`."""
    with suppress(InputError):
        return all(
            match_stored_urls(training, stored[key].training)
            and match_stored_urls(validation, stored[key].validation)
            for key, (training, validation) in patterns.items()
        )
    return False

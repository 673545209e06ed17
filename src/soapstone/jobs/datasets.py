"""Resolve the `[data]` table: select and freeze the training and validation files."""

import glob
import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from soapstone.data.dataset import freeze_sources
from soapstone.data.freezing import KnownFiles, SourceFiles
from soapstone.data.locations import join_path
from soapstone.data.masks import find_mask
from soapstone.data.roots import is_url
from soapstone.data.selection import Selection
from soapstone.data.urls import remove_query
from soapstone.jobs.stored_files import hash_patterns, select_job_files
from soapstone.spec.errors import InputError, prefix_errors, warn_user
from soapstone.spec.job import Dataset, Job, TokenFile
from soapstone.spec.job_file import DataTable, SourceTable
from soapstone.spec.settings import format_setting


def resolve_datasets(
    directory: Path,
    table: DataTable,
    vocabulary_size: int,
    previous: Job | None,
    known_files: KnownFiles | None,
) -> tuple[Dataset, Dataset | None]:
    """Return the training and validation data of `table`, whose paths are relative to `directory`.

    `previous` is an earlier resolution of the same job.
    """
    tables = {f"data.sources.{source.name}": source for source in table.sources}
    tables["data"] = SourceTable("", table.paths, validation_paths=table.validation_paths)
    patterns = {key: _resolve_patterns(directory, source) for key, source in tables.items()}
    selections = select_job_files(patterns, previous, directory)
    is_unrecorded = previous is not None and previous.data.unmasked_parts is None
    sources = {key: _build_source(table, source) for key, source in tables.items()}
    unmasked_parts = tuple(
        source.name
        for key, source in sources.items()
        if (selections[key].training or selections[key].validation) and not source.uses_masks
    )
    if previous is not None and is_unrecorded:
        sources = {key: _keep_sidecars(sources[key], selections[key], previous) for key in sources}

    def freeze_urls(key: str, urls: list[list[str]]) -> Dataset | None:
        pairs = zip(sources.values(), urls, strict=True)
        if not (files := [source._replace(urls=items) for source, items in pairs if items]):
            return None
        setting = format_setting(f"data.{key}", getattr(table, key))
        with prefix_errors("data.sources" if table.sources else setting):
            settings = table.sequence_length, vocabulary_size, table.full_hash
            dataset = freeze_sources(files, *settings, previous is None, known_files)
        return dataset if table.sources else dataset.apply_layout(dataset.parts[0])

    data = freeze_urls("paths", [selections[key].training for key in sources])
    validation = freeze_urls("validation_paths", [selections[key].validation for key in sources])
    assert data is not None
    if validation is not None and validation.packing == "document":
        # Micro-batches are planned for `data`, and must allow the lengths of validation samples.
        data = replace(data, packing="document")
    has_patterns_hash = previous is None or previous.data.patterns_hash is not None
    return replace(
        data,
        patterns_hash=hash_patterns(patterns) if has_patterns_hash else None,
        unmasked_parts=None if is_unrecorded else unmasked_parts,
    ), validation


def _build_source(table: DataTable, source: SourceTable) -> SourceFiles:
    """Return the settings of `source`, with the defaults of `table` and without files."""
    return SourceFiles(
        source.name,
        (),
        source.dtype or table.dtype,
        source.packing or table.packing,
        table.eos_token_id if source.eos_token_id is None else source.eos_token_id,
        table.loss_masks if source.loss_masks is None else source.loss_masks,
    )


def _keep_sidecars(source: SourceFiles, selection: Selection, previous: Job) -> SourceFiles:
    """Return `source` without the sidecars that `previous`, of an earlier release, has ignored."""
    files = [*previous.data.files, *(previous.validation.files if previous.validation else ())]
    urls = [*selection.training, *selection.validation]
    source = source._replace(bare_urls=find_bare_urls(urls, files))
    if any(item.mask for item in files):
        return source
    with suppress(InputError):
        if source.uses_masks and urls and (mask_url := find_mask(urls[0]).url):
            warn_user(
                f"the job started without loss masks, so it does not use {mask_url}; "
                "--resume-from starts a job that does"
            )
    return source._replace(uses_masks=False)


def find_bare_urls(urls: Iterable[str], stored_files: Iterable[TokenFile]) -> set[str]:
    """Return those of `urls` for which a job of an earlier release has looked for no sidecar.

    Those releases ignored the index and the mask of a URL with a query.
    """
    bare_locations = {
        remove_query(item.file.url) for item in stored_files if not (item.index or item.mask)
    }
    return {url for url in urls if url != remove_query(url) in bare_locations}


def _resolve_patterns(directory: Path, table: SourceTable) -> tuple[list[str], list[str]]:
    """Return the absolute training and validation patterns of `table`."""
    return (
        [resolve_pattern(directory, pattern) for pattern in table.paths],
        [resolve_pattern(directory, pattern) for pattern in table.validation_paths],
    )


def resolve_pattern(directory: Path, pattern: str) -> str:
    """Return the absolute `pattern`, with the glob characters in `directory` escaped."""
    if is_url(pattern):
        return pattern
    is_glob = glob.has_magic(pattern) and not os.path.lexists(directory / pattern)
    return join_path(Path(glob.escape(str(directory))) if is_glob else directory, pattern)

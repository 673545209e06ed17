"""Resolve the `[data]` table: select and freeze the training and validation files."""

import glob
import os
from pathlib import Path

from msgspec.structs import replace

from soapstone.data.dataset import freeze_dataset, freeze_sources
from soapstone.data.freezing import KnownFiles, SourceFiles
from soapstone.data.locations import join_path
from soapstone.data.roots import is_url
from soapstone.data.selection import Selection
from soapstone.jobs.stored_files import hash_patterns, select_job_files
from soapstone.spec.errors import prefix_errors
from soapstone.spec.job import Dataset, Job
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
    if previous is not None and not any(
        dataset and dataset.has_masks for dataset in (previous.data, previous.validation)
    ):
        table = replace(table, loss_masks=False)  # A started job keeps its files.
    is_new = previous is None
    if table.sources:
        data, validation = _freeze_sources(
            table, tables, selections, vocabulary_size, is_new, known_files
        )
    else:
        data, validation = _freeze_paths(
            table, selections["data"], vocabulary_size, is_new, known_files
        )
    is_unrecorded = previous is not None and previous.data.patterns_hash is None
    return replace(
        data, patterns_hash=None if is_unrecorded else hash_patterns(patterns)
    ), validation


def _freeze_paths(
    table: DataTable,
    selection: Selection,
    vocabulary_size: int,
    checks_content: bool,
    known_files: KnownFiles | None,
) -> tuple[Dataset, Dataset | None]:
    def freeze_urls(key: str, paths: list[str], urls: list[str]) -> Dataset:
        with prefix_errors(format_setting(key, paths)):
            return freeze_dataset(
                urls,
                table.dtype,
                table.sequence_length,
                table.packing,
                table.eos_token_id,
                vocabulary_size,
                table.full_hash,
                checks_content,
                table.loss_masks,
                known_files,
            )

    data = freeze_urls("data.paths", table.paths, selection.training)
    if not table.validation_paths:
        return data, None
    return data, freeze_urls("data.validation_paths", table.validation_paths, selection.validation)


def _freeze_sources(
    table: DataTable,
    sources: dict[str, SourceTable],
    selections: dict[str, Selection],
    vocabulary_size: int,
    checks_content: bool,
    known_files: KnownFiles | None,
) -> tuple[Dataset, Dataset | None]:
    def freeze_urls(urls: list[list[str]]) -> Dataset:
        files = [
            SourceFiles(
                source.name,
                source_urls,
                source.dtype or table.dtype,
                source.packing or table.packing,
                table.eos_token_id if source.eos_token_id is None else source.eos_token_id,
            )
            for source, source_urls in zip(sources.values(), urls, strict=True)
            if source_urls
        ]
        with prefix_errors("data.sources"):
            return freeze_sources(
                files,
                table.sequence_length,
                vocabulary_size,
                table.full_hash,
                checks_content,
                table.loss_masks,
                known_files,
            )

    data = freeze_urls([selection.training for selection in selections.values()])
    validation_urls = [selection.validation for selection in selections.values()]
    if not any(validation_urls):
        return data, None
    validation = freeze_urls(validation_urls)
    # Micro-batches are planned for `data`, and must allow the lengths of validation samples too.
    packing = "document" if validation.packing == "document" else data.packing
    return replace(data, packing=packing), validation


def _resolve_patterns(directory: Path, table: SourceTable) -> tuple[list[str], list[str]]:
    """Return the absolute training and validation patterns of `table`."""
    return (
        [_resolve_pattern(directory, pattern) for pattern in table.paths],
        [_resolve_pattern(directory, pattern) for pattern in table.validation_paths],
    )


def _resolve_pattern(directory: Path, pattern: str) -> str:
    """Return the absolute `pattern`, with the glob characters in `directory` escaped."""
    if is_url(pattern):
        return pattern
    is_glob = glob.has_magic(pattern) and not os.path.lexists(directory / pattern)
    return join_path(Path(glob.escape(str(directory))) if is_glob else directory, pattern)

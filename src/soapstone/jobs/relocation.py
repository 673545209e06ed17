"""Give the unchanged token files of a submitted job new paths or URLs."""

import glob
import json
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from soapstone.data.dataset import freeze_sources
from soapstone.data.fingerprints import get_content_hash
from soapstone.data.freezing import SourceFiles
from soapstone.data.selection import select_table_files
from soapstone.jobs.compare import format_changes, list_changes
from soapstone.jobs.datasets import find_bare_urls, resolve_pattern
from soapstone.jobs.file_versions import check_same_files
from soapstone.jobs.invocation import add_overrides
from soapstone.spec.errors import InputError, prefix_errors
from soapstone.spec.job import Dataset, DatasetPart, Job
from soapstone.spec.settings import Text, convert_settings, get_override_key

_DATASET_FIELDS = {"paths": "data", "validation_paths": "validation"}


class _Patterns(msgspec.Struct, frozen=True):
    paths: list[Text]


def is_location_key(key: str) -> bool:
    """Return whether the job-file `key` names token files."""
    return key.startswith("data.") and key.rpartition(".")[2] in _DATASET_FIELDS


def relocate_files(job: Job, overrides: Sequence[str]) -> Job:
    """Return `job` after the `overrides` of location keys. The files must have the same content."""
    patterns = {get_override_key(item): _parse_patterns(item) for item in overrides}
    updated = job
    unused_keys = set(patterns)
    for name, field in reversed(_DATASET_FIELDS.items()):  # A glob leaves out validation files.
        dataset: Dataset | None = getattr(job, field)
        keys = {p.name: f"{p.table_key}.{name}" for p in (dataset.list_parts() if dataset else ())}
        urls = {
            part_name: _select_urls(updated, name, patterns[key])
            for part_name, key in keys.items()
            if key in patterns
        }
        unused_keys -= set(keys.values())
        if dataset and urls:
            updated = replace(updated, **{field: _relocate_dataset(job, dataset, urls)})
    if unused_keys:
        raise InputError(f"--set {min(unused_keys)}: the job has no such files")
    if changes := list_changes(job, updated):
        raise InputError(f"--set names other files than the job's: {format_changes(changes)}")
    check_same_files(job, updated, accepts_timestamps=False)
    recorded = [f"{key}={json.dumps(items, ensure_ascii=False)}" for key, items in patterns.items()]
    return add_overrides(updated, recorded)


def _parse_patterns(override: str) -> list[str]:
    """Return the absolute patterns that `override` sets."""
    with prefix_errors(f"--set {get_override_key(override)}"):
        setting = f"paths={override.partition('=')[2]}"
        names = convert_settings("update", {}, _Patterns, [setting]).paths
    return [resolve_pattern(Path.cwd(), item) for item in names]


def _relocate_dataset(job: Job, dataset: Dataset, urls: Mapping[str, list[str]]) -> Dataset:
    """Return `dataset` with the `urls` of some parts.

    All parts are frozen together, because their total size decides how each file is described.
    """
    sources = [_build_source(job, dataset, p, urls.get(p.name)) for p in dataset.list_parts()]
    full_hash = all(map(get_content_hash, dataset.list_input_files()))
    settings = dataset.sequence_length, dataset.vocabulary_size, full_hash
    with prefix_errors("--set must name every source that has moved"):
        frozen = freeze_sources(sources, *settings, checks_content=False)
    frozen = frozen if dataset.parts else frozen.apply_layout(frozen.parts[0])
    return replace(frozen, packing=dataset.packing, unmasked_parts=dataset.unmasked_parts)


def _select_urls(job: Job, name: str, patterns: list[str]) -> list[str]:
    """Return the matches of `patterns`. As at submission, a glob leaves out validation files."""
    own_urls = {item.file.url for item in job.data.files}
    urls = select_table_files({"data": (patterns, ())})["data"].training
    if name == "paths" and job.validation and any(map(glob.has_magic, patterns)):
        other_urls = {item.file.url for item in job.validation.files} - own_urls
        return [url for url in urls if url not in other_urls] or urls
    return urls


def _build_source(
    job: Job, dataset: Dataset, part: DatasetPart, urls: list[str] | None
) -> SourceFiles:
    """Return the settings with which `job` read `part`, for `urls` or else its own files."""
    files = dataset.files[part.start_file : part.stop_file]
    urls = urls or [item.file.url for item in files]
    dtypes = (item.dtype for item in files if item.index is None and not item.header_bytes)
    return SourceFiles(
        part.name,
        urls,
        next(dtypes, None),
        part.packing,
        part.eos_token_id,
        any(item.mask for item in files),
        find_bare_urls(urls, files) if job.data.unmasked_parts is None else (),
    )

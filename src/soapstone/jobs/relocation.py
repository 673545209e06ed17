"""Give the unchanged token files of a submitted job new paths or URLs."""

import glob
import json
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


def relocate_files(job: Job, override: str) -> Job:
    """Return `job` after the `override` of a location key. The files must have the same content."""
    key = get_override_key(override)
    table_key, _, name = key.rpartition(".")
    dataset: Dataset | None = getattr(job, _DATASET_FIELDS[name])
    with prefix_errors(f"--set {key}"):
        if dataset is None or table_key not in (part.table_key for part in dataset.list_parts()):
            raise InputError("the job has no such files")
        setting = f"paths={override.partition('=')[2]}"
        names = convert_settings("update", {}, _Patterns, [setting]).paths
        patterns = [resolve_pattern(Path.cwd(), item) for item in names]
        urls = _select_urls(job, table_key, name, patterns)
        sources = [
            _build_source(job, dataset, part, urls if part.table_key == table_key else None)
            for part in dataset.list_parts()
        ]
        full_hash = all(map(get_content_hash, dataset.list_input_files()))
        settings = dataset.sequence_length, dataset.vocabulary_size, full_hash
        frozen = freeze_sources(sources, *settings, checks_content=False)
        moved = replace(
            frozen,
            packing=dataset.packing,
            patterns_hash=None,
            unmasked_parts=dataset.unmasked_parts,
        )
        updated = replace(job, **{_DATASET_FIELDS[name]: moved})
        if changes := list_changes(job, updated):
            raise InputError(f"these are other files than the job's: {format_changes(changes)}")
        check_same_files(job, updated, accepts_timestamps=False)
    return add_overrides(updated, [f"{key}={json.dumps(patterns, ensure_ascii=False)}"])


def _select_urls(job: Job, table_key: str, name: str, patterns: list[str]) -> list[str]:
    """Return the matches of `patterns`. As at submission, a glob leaves out validation files."""
    own_urls = {item.file.url for item in job.data.files}
    urls = select_table_files({table_key: (patterns, ())})[table_key].training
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

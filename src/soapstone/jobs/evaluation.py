"""Describe the evaluation of a model on token files as a job that only validates.

A file that a job has is read as that job read it, so its validation files give the logged loss.
"""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from soapstone.data.dataset import freeze_sources
from soapstone.data.file_status import read_status
from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.data.fingerprints import compute_fingerprint, has_full_fingerprint
from soapstone.data.freezing import SourceFiles
from soapstone.data.parallel import map_files
from soapstone.data.selection import format_urls, select_table_files
from soapstone.jobs.datasets import find_bare_urls
from soapstone.jobs.lost_masks import refuse_lost_masks
from soapstone.kernels.constants import ARITHMETIC_VERSION
from soapstone.models.config import (
    freeze_model,
    get_default_blocks,
    get_vocabulary_size,
    locate_sources,
)
from soapstone.models.registry import parse_architecture
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job, Packing, TokenFile
from soapstone.spec.job_checks import check_document_ends

T = TypeVar("T")

MAX_DEFAULT_SEQUENCE_LENGTH = 2048

_BATCH_SIZE = 64


class EvaluationData(NamedTuple):
    """The token files of `eval`, and the settings that differ from the defaults."""

    patterns: Sequence[str]
    sequence_length: int | None
    packing: Packing | None
    dtype: str | None
    eos_token_id: int | None
    sample_count: int | None
    uses_masks: bool | None = None


def resolve_job_evaluation(source: Job, data: EvaluationData) -> Job:
    """Return the evaluation of `source`, with one part for each of its sources that `data` names.

    Unset fields of `data` default to the settings of that source.
    """
    urls = _select_urls(data)
    stored_files = [*(source.validation.files if source.validation else ()), *source.data.files]
    with refuse_unreadable_files():
        originals = _find_originals(urls, stored_files)
    groups, is_validation = _group_files(source, urls, originals)
    own = {name: _select_own_files(source, name, originals) for name in groups}
    sources = [_build_source(source, name, groups[name], own[name], data) for name in groups]
    sequence_length = data.sequence_length or source.data.sequence_length
    dataset = freeze_sources(sources, sequence_length, source.data.vocabulary_size)
    if data.uses_masks is None:
        files = list(dataset.files)
        for name, part in zip(groups, dataset.list_parts(), strict=True):
            for index in part.file_indices:
                if not own[name].get(files[index].file.url, files[index]).mask:
                    files[index] = replace(files[index], mask=None)
            own_files = tuple(files[part.start_file : part.stop_file])
            own_dataset = replace(dataset.apply_layout(part), files=own_files)
            refuse_lost_masks(list(own[name].values()), own_dataset, (), "pass --no-loss-masks")
        dataset = replace(dataset, files=tuple(files))
    job = replace(
        source,
        data=dataset,
        validation=dataset,
        validation_samples=data.sample_count
        or (source.validation_samples if is_validation else None),
        mixture=None,
        start_position=0,
        stop_position=None,
    )
    check_document_ends(job)
    return job


def _find_originals(urls: Sequence[str], stored_files: Sequence[TokenFile]) -> dict[str, TokenFile]:
    """Map `urls` to one of `stored_files` with the same content, preferably at the same URL."""
    by_content: dict[tuple[int, str], list[TokenFile]] = {}
    for item in stored_files:
        by_content.setdefault((item.file.size_bytes, item.file.fingerprint), []).append(item)
    kinds = {(item.file.size_bytes, has_full_fingerprint(item.file)) for item in stored_files}

    def find_original(url: str) -> TokenFile | None:
        size = read_status(url).size_bytes
        fingerprints = [
            compute_fingerprint(url, size, k) for k in (False, True) if (size, k) in kinds
        ]
        copies = [item for value in fingerprints for item in by_content.get((size, value), ())]
        return min(copies, key=lambda item: item.file.url != url, default=None)

    pairs = zip(urls, map_files(find_original, urls, urls, 0), strict=True)
    return {url: original for url, original in pairs if original is not None}


def _select_own_files(
    job: Job, name: str, originals: Mapping[str, TokenFile]
) -> dict[str, TokenFile]:
    """Return `originals` as the source `name` read them, if several sources share a file."""
    own_files = {
        dataset.files[index].file.url: dataset.files[index]
        for dataset in filter(None, (job.data, job.validation))
        for part in dataset.list_parts()
        if part.name == name
        for index in part.file_indices
    }
    return {url: own_files.get(item.file.url, item) for url, item in originals.items()}


def _group_files(
    source: Job, urls: Sequence[str], originals: Mapping[str, TokenFile]
) -> tuple[dict[str, list[str]], bool]:
    """Return `urls` by the name of their source, and whether all are its whole validation data.

    The name is empty for the files that none of several sources has.
    """
    locations = {original.file.url: url for url, original in originals.items()}
    names: dict[str, str] = {}
    groups: dict[str, list[str]] = {}
    for dataset in filter(None, (source.validation, source.data)):
        for part in dataset.list_parts():
            stored_urls = [dataset.files[index].file.url for index in part.file_indices]
            names = dict.fromkeys(stored_urls, part.name) | names
            if dataset is source.validation and locations.keys() >= set(stored_urls):
                groups[part.name] = [locations[url] for url in stored_urls]
    validation_urls = {url for group in groups.values() for url in group}
    other_urls = [url for url in urls if url not in validation_urls]
    parts = source.data.list_parts()
    default_name = parts[0].name if len(parts) == 1 else ""
    for url in other_urls:
        name = names[originals[url].file.url] if url in originals else default_name
        groups.setdefault(name, []).append(url)
    return groups, not other_urls


def _build_source(
    job: Job, name: str, urls: list[str], originals: Mapping[str, TokenFile], data: EvaluationData
) -> SourceFiles:
    """Return `urls` with the settings of the source `name`, or those that all sources share."""
    datasets = list(filter(None, (job.data, job.validation)))
    parts = [(dataset, part) for dataset in datasets for part in dataset.list_parts()]
    parts = [pair for pair in parts if pair[1].name == name] or parts
    packings = {part.packing for _, part in parts}
    if data.packing is None and len(packings) > 1:
        raise InputError(
            f"the job's sources differ in their packing, and none has {format_urls(urls)}; pass "
            "--packing"
        )
    files = [dataset.files[index] for dataset, part in parts for index in part.file_indices]
    dtypes = {item.dtype for item in files if item.index is None and not item.header_bytes}
    eos_token_ids = {part.eos_token_id for _, part in parts} - {None}
    has_masks_on = any(part.name not in (job.data.unmasked_parts or ()) for _, part in parts)
    needs_masks = any(originals[url].mask if url in originals else has_masks_on for url in urls)
    is_unrecorded = job.data.unmasked_parts is None and data.uses_masks is None
    return SourceFiles(
        name,
        urls,
        data.dtype or _get_only_value(dtypes),
        data.packing or packings.pop(),
        _get_only_value(eos_token_ids) if data.eos_token_id is None else data.eos_token_id,
        needs_masks if data.uses_masks is None else data.uses_masks,
        find_bare_urls(urls, files) if is_unrecorded else (),
    )


def _get_only_value(values: set[T]) -> T | None:
    return next(iter(values)) if len(values) == 1 else None


def resolve_model_evaluation(name: str, data: EvaluationData) -> Job:
    """Return the evaluation of the checkpoint at the path, URL or hub id `name`."""
    model = freeze_model(locate_sources(None, name, None, Path()), False, {})
    position_count = parse_architecture(model.config).position_count
    stated_length = position_count or model.config.get("max_position_embeddings")
    default_length = min(stated_length or MAX_DEFAULT_SEQUENCE_LENGTH, MAX_DEFAULT_SEQUENCE_LENGTH)
    sequence_length = data.sequence_length or default_length
    token_block, feature_block = get_default_blocks(model.config, sequence_length)
    layout = data.dtype, data.packing or "concatenate", data.eos_token_id
    files = SourceFiles("", _select_urls(data), *layout, data.uses_masks is not False)
    dataset = freeze_sources([files], sequence_length, get_vocabulary_size(model.config))
    return Job(
        name=name,
        seed=0,
        last_step=1,
        model=model,
        data=dataset,
        validation=dataset,
        validation_samples=data.sample_count,
        global_batch_size=_BATCH_SIZE,
        token_block=token_block,
        feature_block=feature_block,
        arithmetic_version=ARITHMETIC_VERSION,
    )


def _select_urls(data: EvaluationData) -> list[str]:
    return select_table_files({"data": (data.patterns, ())})["data"].training

"""Find the content of a job's small files, for storing them and for exports."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress

import msgspec

from soapstone.data.file_status import exists, read_status
from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.data.hub import find_cached_hub_id, get_repository
from soapstone.data.locations import get_parent_url
from soapstone.data.tokenizer import ExportedTokenizer, build_bytes_files, prepare_export
from soapstone.data.tokenizer_files import (
    BYTES_TOKENIZER,
    CONFIG_NAME,
    SETTINGS_NAME,
    Files,
    encode_class_keys,
    is_tokenizer_name,
    read_json_text,
    read_tokenizer_files,
)
from soapstone.data.urls import join_url
from soapstone.models.export_layout import GENERATION_CONFIG_NAME, MANIFEST_NAME
from soapstone.spec.attachments import decompress_block, list_block_ids, split_files
from soapstone.spec.errors import InputError, SoapstoneError, warn_user
from soapstone.spec.job import Job, Model

_MAX_GENERATION_CONFIG_BYTES = 1 << 20

BlockReader = Callable[[str], bytes | None]
"""Returns the compressed block with the given id, if it is stored."""


class _BackupJob(msgspec.Struct):
    """Two fields of a backup's manifest."""

    job: Job
    tokenizer_settings: bytes | None = None


@refuse_unreadable_files()
def read_generation_config(directory: str) -> str | None:
    """Return the text of the generation config in `directory`, if it has one."""
    url = join_url(directory, GENERATION_CONFIG_NAME)
    if not exists(url):
        return None
    if (size_bytes := read_status(url).size_bytes) > _MAX_GENERATION_CONFIG_BYTES:
        raise InputError(
            f"{url} has {size_bytes} bytes; the limit is {_MAX_GENERATION_CONFIG_BYTES}"
        )
    return read_json_text(url)


def find_generation_config(model: Model) -> str | None:
    """Return the generation config. A job of metadata version 1 uses that of `init_from`."""
    if model.weights and not model.sources:
        with suppress(InputError):
            return read_generation_config(get_parent_url(model.weights[0].url))
    return model.generation_config


def get_tokenizer_source(model: Model) -> str:
    """Return the path, URL or hub id that names the model's tokenizer, or an empty string."""
    return model.sources.get("tokenizer") or model.sources.get("init_from", "")


def prepare_model_tokenizer(
    model: Model, files: Files, may_round_scores: bool = False
) -> ExportedTokenizer:
    """Return `prepare_export` of the `files` of the model's tokenizer.

    `may_round_scores` is for a tokenizer that is already accepted, as by metadata version 1.
    """
    exported = prepare_export(files, model.config, get_repository(get_tokenizer_source(model)))
    if exported.is_rounded:
        problem = (
            "the tokenizer may give other ids for ties beside a config with model_type = "
            f"{model.config['model_type']!r}: the export needs the generic class, which cannot "
            "parse some of its Unigram scores exactly"
        )
        if not may_round_scores:
            raise InputError(problem)
        warn_user(problem)
    return exported


def convert_stored_tokenizer(model: Model, files: Files) -> Files:
    """Return the stored `files`, with a `tokenizer.json` that alone gives the ids of `tokenize`.

    A stored tokenizer may give those ids only in Transformers 5, next to the job's config.
    """
    if model.has_exact_pipeline or not (model.attachments and files):
        return files
    class_keys = encode_class_keys(model.config, files)
    return prepare_export(files | {CONFIG_NAME: class_keys}, model.config).files


def warn_of_unrecorded_tokenizer(directory: str) -> None:
    """Report that a job of metadata version 1 takes its tokenizer from `directory`, unverified."""
    warn_user(
        "the job was submitted without a copy of its tokenizer, so exports have the present files "
        f"of {directory}, which may have changed since"
    )


def find_source_blocks(job: Job, block_ids: set[str], may_convert: bool = True) -> dict[str, bytes]:
    """Return those of the job's `block_ids` that the files it was resolved from still contain.

    `may_convert` allows running Transformers, for a tokenizer that was rewritten for the export.
    """
    found: dict[str, bytes] = {}
    for files in _iterate_sources(job, may_convert) if block_ids else ():
        found |= {key: block for key, block in split_files(files)[1].items() if key in block_ids}
        if len(found) == len(block_ids):
            break
    return found


def _list_origin_backups(job: Job) -> list[str]:
    return [get_parent_url(job.initial_state.weights[0].url)] if job.initial_state else []


def find_backup_job(job: Job, read_private_job: Callable[[str], Job]) -> Job | None:
    """Return the job that wrote the backup `job.initial_state`, if there is one.

    `read_private_job` gets the directory of a backup that this process cannot read.
    """
    for directory in _list_origin_backups(job):
        manifest = _find_manifest(directory)
        return manifest.job if manifest else read_private_job(directory)
    return None


def _find_manifest(directory: str) -> _BackupJob | None:
    with suppress(InputError, ValueError, RecursionError, msgspec.DecodeError):
        text = read_json_text(join_url(directory, MANIFEST_NAME))
        return msgspec.json.decode(text, type=_BackupJob)
    return None


def _iterate_sources(job: Job, may_convert: bool) -> Iterator[Files]:
    for directory in _list_origin_backups(job):
        with suppress(SoapstoneError):
            yield read_tokenizer_files(directory)
            if (manifest := _find_manifest(directory)) and manifest.tokenizer_settings:
                yield {SETTINGS_NAME: manifest.tokenizer_settings}
    if job.model.tokenizer is not None:
        with suppress(SoapstoneError):
            files = read_tokenizer_files(job.model.tokenizer)
            yield files
            if may_convert:
                yield prepare_model_tokenizer(job.model, files, may_round_scores=True).files


def collect_tokenizer(
    job: Job,
    read_block: BlockReader = lambda _: None,
    may_convert: bool = True,
    earlier_exports: Sequence[str] = (),
    is_required: bool = False,
) -> Files:
    """Return the tokenizer files of an export. If they are lost, warn and return none.

    A job of metadata version 1 stored only the directory, which may hold another tokenizer by now.
    It uses its `earlier_exports`, its origin's backup, or a hub snapshot, which never changes.
    With `is_required`, lost files raise InputError.
    """
    model = job.model
    if model.tokenizer is None:
        return {}
    if model.tokenizer == BYTES_TOKENIZER:
        return build_bytes_files(model.config["model_type"])
    if model.attachments:
        files = _join_blocks(job, read_block, may_convert)
    else:
        directories = [*earlier_exports, *_list_origin_backups(job)]
        if find_cached_hub_id(model.tokenizer):
            directories.insert(0, model.tokenizer)
        found = (_read_unrecorded_tokenizer(job, item, may_convert) for item in directories)
        files = next(filter(None, found), {})
    if not files and is_required:
        raise InputError(
            f"model.tokenizer = {model.tokenizer!r} has changed or moved since it was read; "
            "restore it and repeat the command"
        )
    if not files:
        warn_user(
            "the export has no tokenizer: the job has no stored copy, and model.tokenizer = "
            f"{model.tokenizer!r} may have changed since submission. `soapstone export "
            "--tokenizer DIRECTORY` exports a tokenizer, and stores it with the job"
        )
    return files


def _join_blocks(job: Job, read_block: BlockReader, may_convert: bool) -> Files:
    block_ids = set(list_block_ids(job))
    blocks = {key: block for key in block_ids if (block := decompress_block(key, read_block(key)))}
    blocks |= find_source_blocks(job, block_ids - blocks.keys(), may_convert)
    if len(blocks) < len(block_ids):
        return {}
    return {
        attachment.name: b"".join(blocks[key] for key in attachment.block_ids)
        for attachment in job.model.attachments
        if is_tokenizer_name(attachment.name)  # A submitted name must not select another path.
    }


def _read_unrecorded_tokenizer(job: Job, directory: str, may_convert: bool) -> Files:
    """Return the tokenizer files in `directory`, which a job of metadata version 1 only names."""
    files: Files = {}
    with suppress(SoapstoneError):
        files = read_tokenizer_files(directory)
        if may_convert:
            files = prepare_model_tokenizer(job.model, files, may_round_scores=True).files
    if files:
        warn_of_unrecorded_tokenizer(directory)
    return {name: content for name, content in files.items() if name != CONFIG_NAME}

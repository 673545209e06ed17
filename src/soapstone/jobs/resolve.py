"""Turns a job file into a `Job`: resolves paths, freezes files and fills in every default."""

import glob
import os
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from soapstone.data.dataset import freeze_dataset
from soapstone.data.locations import join_path, locate_file
from soapstone.data.roots import is_url
from soapstone.data.selection import Selection, find_stored_files, select_files
from soapstone.jobs.compare import format_changes, list_model_changes
from soapstone.jobs.continuation import continue_order
from soapstone.jobs.file_versions import check_same_files
from soapstone.jobs.ineffective_keys import warn_of_ineffective_keys
from soapstone.jobs.length import apply_length
from soapstone.jobs.model_sources import resolve_model
from soapstone.kernels.constants import ARITHMETIC_VERSION
from soapstone.models.config import get_default_blocks, get_vocabulary_size
from soapstone.spec.errors import InputError, prefix_errors, refuse_invalid_unicode
from soapstone.spec.job import Dataset, Job, Model
from soapstone.spec.job_file import JobFile, normalize_skip_steps, read_job_file
from soapstone.spec.settings import format_setting


@refuse_invalid_unicode()
def resolve_job(
    path: Path,
    overrides: Sequence[str] = (),
    previous: Job | None = None,
    origin: tuple[Job, int] | None = None,
    reads_data: bool = True,
    accepts_timestamps: bool = False,
    reads_tokenizer: bool = True,
) -> Job:
    """Return the job that the file `path` describes, after the `key=value` `overrides`.

    `previous` is an earlier resolution of the same job, whose defaults and starting point are
    kept. Otherwise, with `origin` (a job and a step), the job continues from that step.
    Without `reads_data`, the job has no token files and can only be planned.
    Without `reads_tokenizer`, it has no tokenizer, which only exports need.
    With `accepts_timestamps`, input files may have other versions than those of `previous`.
    """
    file = read_job_file(path, overrides)
    if not reads_data and file.epochs is not None:
        raise InputError(f"{path}: epochs = {file.epochs} needs the data; use --set steps=N")
    pinned = previous or (origin[0] if origin else None)
    with prefix_errors(path):
        pinned_model = pinned.model if pinned else None
        model = resolve_model(path.absolute().parent, file, pinned_model, reads_tokenizer)
        selection = _select_token_files(path, file, previous) if reads_data else None
    job = _build_job(path, file, model, pinned, selection)
    with prefix_errors(path):
        if previous is not None:
            check_same_files(previous, job, accepts_timestamps)
            job = _restore_start(job, file, previous)
        else:
            job = apply_length(_continue_from(job, *origin) if origin else job, file)
    warn_of_ineffective_keys(job)
    return job


def _select_token_files(path: Path, file: JobFile, previous: Job | None) -> Selection:
    training, validation = (
        [_resolve_pattern(path.absolute().parent, pattern) for pattern in patterns]
        for patterns in (file.data.paths, file.data.validation_paths)
    )
    stored = previous and find_stored_files(training, validation, previous)
    return stored or select_files(training, validation)


def _build_job(
    path: Path, file: JobFile, model: Model, pinned: Job | None, selection: Selection | None
) -> Job:
    """Return the job from step 0, with a length of one step."""
    directory = path.absolute().parent
    with prefix_errors(path):
        token_block, feature_block = get_default_blocks(model.config, file.data.sequence_length)
    if pinned is not None:
        feature_block = pinned.feature_block
        if pinned.data.sequence_length == file.data.sequence_length:
            token_block = pinned.token_block

    def freeze(key: str, patterns: list[str]) -> Dataset:
        if selection is None:
            length, vocabulary_size = file.data.sequence_length, get_vocabulary_size(model.config)
            return Dataset((), length, "concatenate", None, vocabulary_size, 1, length, length)
        with prefix_errors(f"{path}: {format_setting(key, patterns)}"):
            return freeze_dataset(
                selection.training if key == "data.paths" else selection.validation,
                file.data.dtype,
                file.data.sequence_length,
                file.data.packing,
                file.data.eos_token_id,
                get_vocabulary_size(model.config),
                file.data.full_hash,
                checks_content=not selection.is_stored,
            )

    validation_paths = file.data.validation_paths
    backup_url = file.checkpoint.backup_url and locate_file(file.checkpoint.backup_url, directory)
    return Job(
        name=file.name or path.stem,
        seed=file.seed,
        last_step=1,
        model=model,
        data=freeze("data.paths", file.data.paths),
        validation=freeze("data.validation_paths", validation_paths) if validation_paths else None,
        validate_every=file.training.validate_every,
        skip_steps=normalize_skip_steps(file.training.skip_steps),
        global_batch_size=file.training.global_batch_size,
        token_block=file.training.token_block or token_block,
        feature_block=file.training.feature_block or feature_block,
        precision=file.training.precision,
        z_loss=file.training.z_loss,
        arithmetic_version=ARITHMETIC_VERSION,
        optimizer=file.optimizer,
        checkpoint=replace(file.checkpoint, backup_url=backup_url),
        resources=file.resources.build_resources(),
    )


def _resolve_pattern(directory: Path, pattern: str) -> str:
    """Characters such as `[` in the name of `directory` are not part of the pattern."""
    if is_url(pattern):
        return pattern
    is_glob = glob.has_magic(pattern) and not os.path.lexists(directory / pattern)
    return join_path(Path(glob.escape(str(directory))) if is_glob else directory, pattern)


def _continue_from(job: Job, origin: Job, step: int) -> Job:
    if changes := list_model_changes(origin, job):
        raise InputError(f"--resume-from cannot change the model: {format_changes(changes)}")
    return continue_order(job, origin, step)


def _restore_start(job: Job, file: JobFile, previous: Job) -> Job:
    """Return `job` with the starting point of `previous`, and the length that `file` asks for."""
    resumed = replace(
        job,
        start_step=previous.start_step,
        start_position=previous.start_position,
        initial_state=previous.initial_state,
        mixture=previous.mixture,
        # The mixture refers to the stored files, and `list_changes` reports other ones.
        data=previous.data if previous.mixture else job.data,
    )
    return replace(apply_length(resumed, file), data=job.data)

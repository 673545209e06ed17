"""Turns a job file into a `Job`: resolves paths, freezes files and fills in every default."""

import warnings
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from soapstone.data.fingerprints import get_content_hash
from soapstone.data.freezing import KnownFiles, LongReadError
from soapstone.data.locations import locate_file
from soapstone.data.sources import get_mixture, list_token_files
from soapstone.jobs.compare import format_changes, list_model_changes
from soapstone.jobs.continuation import continue_order
from soapstone.jobs.datasets import resolve_datasets
from soapstone.jobs.document_ends import warn_of_absent_eos_token
from soapstone.jobs.file_versions import check_same_files
from soapstone.jobs.ineffective_keys import (
    warn_of_ineffective_keys,
    warn_of_overridden_changes,
    warn_of_replaced_settings,
    warn_of_unused_weights,
)
from soapstone.jobs.invocation import (
    build_invocation,
    list_unrecorded_overrides,
    refuse_unrecorded_changes,
    remove_replaced,
)
from soapstone.jobs.leading_padding import check_leading_padding
from soapstone.jobs.length import apply_length
from soapstone.jobs.lost_masks import refuse_resume_without_masks
from soapstone.jobs.model_sources import resolve_model
from soapstone.jobs.phases import apply_phases
from soapstone.kernels.constants import ARITHMETIC_VERSION
from soapstone.models.config import get_default_blocks, get_vocabulary_size
from soapstone.models.float32_operators import select_float32_operators
from soapstone.spec.errors import InputError, InputWarning, prefix_errors, refuse_invalid_unicode
from soapstone.spec.job import Dataset, InputFile, Invocation, Job, Model
from soapstone.spec.job_checks import check_document_ends
from soapstone.spec.job_file import JobFile, convert_job_file, normalize_skip_steps
from soapstone.spec.settings import get_override_key, read_table

JobCheck = Callable[[Job], Sequence[InputFile] | None]
"""Raises if a job cannot run. It may return token files of the job, with their known hashes."""


@refuse_invalid_unicode()
def resolve_job(
    path: Path,
    overrides: Sequence[str] = (),
    previous: Job | None = None,
    origin: tuple[Job, int] | None = None,
    reads_data: bool = True,
    accepts_timestamps: bool = False,
    reads_tokenizer: bool = True,
    starts_new_epoch: bool = False,
    continues_epoch: bool = False,
    check_job: JobCheck | None = None,
) -> Job:
    """Return the job that the file `path` describes, after the `key=value` `overrides`.

    `previous` is an earlier resolution of the same job, whose defaults and starting point are
    kept. Otherwise, with `origin` (a job and a step), the job continues from that step, and
    keeps that job's overrides.
    Without `reads_data`, the job has no token files and can only be planned.
    Without `reads_tokenizer`, it has no tokenizer, which only exports need.
    With `accepts_timestamps`, input files may have other versions than those of `previous`.
    With `starts_new_epoch`, the job does not finish the epoch that `origin` is in.
    `continues_epoch` states that files which replace those of `origin` have only new tokens.
    Before it hashes a large corpus, it resolves a new job without hashes, and calls `check_job`.
    """

    def check_unhashed_job() -> dict[str, InputFile]:
        with warnings.catch_warnings(action="ignore", category=InputWarning):
            unhashed = resolve_job(
                path,
                [*overrides, "data.full_hash=false"],
                origin=origin,
                reads_tokenizer=reads_tokenizer,
                starts_new_epoch=starts_new_epoch,
                continues_epoch=continues_epoch,
            )
        files = check_job(unhashed) if check_job else None
        return {file.url: file for file in _remove_unproven_copies(files or (), origin)}

    table = read_table(path)
    invocation = build_invocation(table, overrides, previous, origin)
    invocation = replace(invocation, starts_new_epoch=starts_new_epoch)
    pinned = previous or (origin[0] if origin else None)
    with _mention_kept_overrides(invocation):
        file = convert_job_file(path, table, [*invocation.kept_overrides, *overrides])
        if previous is None and origin is not None:
            unrecorded = list_unrecorded_overrides(invocation, file, origin[0])
            kept_overrides = remove_replaced((*invocation.kept_overrides, *unrecorded))
            invocation = replace(invocation, kept_overrides=kept_overrides)
            file = convert_job_file(path, table, [*kept_overrides, *overrides])
        if not reads_data and file.epochs is not None:
            raise InputError(f"{path}: epochs = {file.epochs} needs the data; use --set steps=N")
        with prefix_errors(path):
            pinned_model = pinned.model if pinned else None
            model = resolve_model(
                path.absolute().parent, file, pinned_model, reads_tokenizer, previous is not None
            )
    build_job = partial(_build_job, path, file, model, pinned, previous, reads_data)
    job = None
    with suppress(LongReadError), _mention_kept_overrides(invocation):
        job = build_job(None if previous is None else {})
    job = replace(job or build_job(check_unhashed_job()), invocation=invocation)
    with prefix_errors(path):
        check_document_ends(job)
        if previous is not None:
            check_same_files(previous, job, accepts_timestamps)
            job = _restore_start(job.keep_arithmetic(previous), file, previous)
        elif origin is not None:
            job = apply_length(_continue_from(job, file, *origin, continues_epoch), file)
            refuse_unrecorded_changes(origin[0], job)
        else:
            job = apply_length(apply_phases(job, file.list_phases()), file)
            if reads_data:
                check_leading_padding(job)
                warn_of_absent_eos_token(job)
        if previous is None:
            job = select_float32_operators(job, origin[0] if origin else None)
    warn_of_ineffective_keys(job)
    warn_of_replaced_settings(file)
    return job


def _remove_unproven_copies(
    files: Sequence[InputFile], origin: tuple[Job, int] | None
) -> list[InputFile]:
    """Return `files` without those that have the hash, but not the blocks, of a file of `origin`.

    Such a hash may be wrong, because reads verify only block checksums, and a false match would
    continue the sample order on other tokens.
    """
    if origin is None:
        return list(files)
    sources = get_mixture(origin[0]).sources
    old_files = list_token_files(origin[0].data, [f for item in sources for f in item.files])
    parts = [part for item in old_files for part in item.list_files()]
    hashes = set(map(get_content_hash, parts))
    blocks = {(part.content_hash, part.blocks) for part in parts}
    return [
        f for f in files if f.content_hash not in hashes or (f.content_hash, f.blocks) in blocks
    ]


@contextmanager
def _mention_kept_overrides(invocation: Invocation) -> Iterator[None]:
    """Name the kept overrides in any InputError, because neither file nor command shows them."""
    try:
        yield
    except InputError as error:
        if not invocation.kept_overrides:
            raise
        keys = ", ".join(map(get_override_key, invocation.kept_overrides))
        raise InputError(f"{error} (kept from the source, unless --set is given: {keys})") from None


def _build_job(
    path: Path,
    file: JobFile,
    model: Model,
    pinned: Job | None,
    previous: Job | None,
    reads_data: bool,
    known_files: KnownFiles | None,
) -> Job:
    """Return the job from step 0, with a length of one step."""
    directory = path.absolute().parent
    with prefix_errors(path):
        token_block, feature_block = get_default_blocks(model.config, file.data.sequence_length)
    if pinned is not None:
        feature_block = pinned.feature_block
        if pinned.data.sequence_length == file.data.sequence_length:
            token_block = pinned.token_block

    vocabulary_size = get_vocabulary_size(model.config)
    length = file.data.sequence_length
    data = Dataset((), length, "concatenate", None, vocabulary_size, 1, length, length)
    validation = data if file.data.has_validation else None
    if reads_data:
        with prefix_errors(path):
            data, validation = resolve_datasets(
                directory, file.data, vocabulary_size, previous, known_files
            )
    backup_url = file.checkpoint.backup_url and locate_file(file.checkpoint.backup_url, directory)
    return Job(
        name=file.name or path.stem,
        seed=file.seed,
        last_step=1,
        model=model,
        data=data,
        validation=validation,
        validation_samples=file.training.validation_samples,
        validate_every=file.training.validate_every,
        skip_steps=normalize_skip_steps(file.training.skip_steps),
        global_batch_size=file.list_phases()[0].global_batch_size,
        token_block=file.training.token_block or token_block,
        feature_block=file.training.feature_block or feature_block,
        precision=file.training.precision,
        z_loss=file.training.z_loss,
        document_attention=file.data.document_attention,
        arithmetic_version=ARITHMETIC_VERSION,
        gradient_version=3,
        optimizer=file.optimizer,
        checkpoint=replace(file.checkpoint, backup_url=backup_url),
        resources=file.resources.build_resources(),
        plan=file.plan,
    )


def _continue_from(job: Job, file: JobFile, origin: Job, step: int, continues_epoch: bool) -> Job:
    if changes := list_model_changes(origin, job):
        raise InputError(f"--resume-from cannot change the model: {format_changes(changes)}")
    refuse_resume_without_masks(origin, job)
    warn_of_overridden_changes(file, origin, step)
    warn_of_unused_weights(job, origin)
    warmup_steps = job.optimizer.warmup_steps
    if warmup_steps == origin.optimizer.warmup_steps:
        job = replace(job, warmup_start_step=origin.warmup_start_step)
    elif 0 < warmup_steps <= step:
        job = replace(job, warmup_start_step=step)
    starts_new_epoch = job.invocation.starts_new_epoch
    return continue_order(job, origin, step, file.list_phases(), starts_new_epoch, continues_epoch)


def _restore_start(job: Job, file: JobFile, previous: Job) -> Job:
    """Return `job` with the starting point of `previous`, and the length that `file` asks for."""
    resumed = replace(
        job,
        invocation=replace(job.invocation, starts_new_epoch=previous.invocation.starts_new_epoch),
        warmup_start_step=previous.warmup_start_step,
        start_step=previous.start_step,
        start_position=previous.start_position,
        initial_state=previous.initial_state,
        mixture=previous.mixture,
        # The mixture refers to the stored files, and `list_changes` reports other ones.
        data=previous.data if previous.mixture else job.data,
    )
    if [part.name for part in job.data.parts] == [part.name for part in previous.data.parts]:
        resumed = apply_phases(resumed, file.list_phases())
    resumed = replace(apply_length(resumed, file), data=job.data)
    return previous if replace(resumed, invocation=previous.invocation) == previous else resumed

"""Full-state backups: a model directory, the two Adam moments in the same format, and the job."""

import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.atomic_files import write_json
from soapstone.data.fingerprints import Check, freeze_file
from soapstone.data.parallel import map_files
from soapstone.data.roots import is_url, list_backups
from soapstone.data.tokenizer_files import Files, read_json_text
from soapstone.data.urls import get_absolute_url, join_url
from soapstone.graph.graph import Chunk, Graph
from soapstone.jobs.compare import list_changes
from soapstone.models.config import list_weight_urls
from soapstone.models.export import write_small_files, write_tensors
from soapstone.models.export_layout import (
    MANIFEST_NAME,
    OPTIMIZER_NAME,
    PART_DIRECTORIES,
    check_model_target,
    is_backup,
    list_foreign_optimizer_paths,
)
from soapstone.models.publishing import complete_interrupted_export, stage_directory
from soapstone.models.registry import parse_architecture
from soapstone.models.weights import check_checkpoint
from soapstone.protocol.skip_steps import list_skipped_steps
from soapstone.spec.errors import InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job import Ancestor, GradientExponent, InitialState, InputFile, Job
from soapstone.spec.metrics import OptimizerScalars
from soapstone.spec.redaction import redact_job

PartReader = Callable[[Chunk, str], NDArray[np.float32]]
"""Returns one field of a chunk's `ChunkState`, by name."""


class Manifest(msgspec.Struct, frozen=True):
    """The content of `state.json`. It is written last, so it marks a backup as complete.

    The stored `job` has no credentials in its URLs, since the file may be shared. The step after
    `step` starts with `gradient_exponent` and `optimizer_scalars`. `ancestors` end with this step,
    so that a later verdict applies to the jobs that resume from it.

    A backup that a node wrote has the job's `user`, and an `account_id` that distinguishes accounts
    of the same name. `writer_nodes` are the names and disk ids of the nodes on the writing host.
    Unlike the host's id, these do not change in a reboot.
    """

    step: int
    digest: str
    job: Job
    gradient_exponent: GradientExponent = 0
    version: Literal[1, 2, 3, 4, 5] = 5
    user: str | None = None
    ancestors: tuple[Ancestor, ...] = ()
    account_id: int | None = None
    writer_nodes: tuple[str, ...] = ()
    optimizer_scalars: OptimizerScalars = OptimizerScalars()
    # The job's `tokenizer_config.json`, if that of the directory states a longer context.
    tokenizer_settings: bytes | None = None
    # The result of `_compute_checksum`. Earlier releases wrote none.
    checksum: str | None = None


class Backup(NamedTuple):
    """The state of `job` after `step`."""

    job: Job
    step: int
    state: InitialState


def write_backup(
    manifest: Manifest,
    graph: Graph,
    read_part: PartReader,
    directory: Path,
    thread_count: int = 1,
    tokenizer_files: Files | None = None,
) -> None:
    """Write the full state that `manifest` describes. `directory` also loads as a model.

    It replaces a model, or a backup of the same job, as a whole.
    """
    job = manifest.job
    with stage_backup(manifest, directory, tokenizer_files, is_node=False) as staging:
        for part, relative_path in PART_DIRECTORIES.items():
            read_weights = partial(lambda part, chunk: read_part(chunk, part), part)
            part_directory = staging / relative_path
            write_tensors(job, graph, read_weights, part_directory, thread_count=thread_count)


@contextmanager
def stage_backup(
    manifest: Manifest, directory: Path, tokenizer_files: Files | None, is_node: bool = True
) -> Iterator[Path]:
    """Yield a directory for the tensors of all parts. It becomes `directory` after the block."""
    job = manifest.job
    with stage_directory(directory, partial(_check_backup_target, job)) as staging:
        settings = write_small_files(job, staging, tokenizer_files, True, is_node)
        (staging / OPTIMIZER_NAME).mkdir()
        for relative_path in PART_DIRECTORIES.values():
            (staging / relative_path).mkdir(exist_ok=True)
        yield staging
        manifest = replace(manifest, job=redact_job(job), tokenizer_settings=settings)
        checksum = _compute_checksum(msgspec.json.encode(manifest))
        write_json(staging / MANIFEST_NAME, replace(manifest, checksum=checksum))


def _compute_checksum(text: bytes | str) -> str:
    """Return a hash of a manifest's JSON values, except the writers, which a node can add later."""
    fields = msgspec.json.decode(text) | {"checksum": None, "writer_nodes": None}
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields, order="sorted"))


def _check_backup_target(job: Job, directory: Path) -> None:
    if is_backup(directory):
        old = read_manifest(str(directory))
        has_other_skips = list_skipped_steps(old.job, old.step) != list_skipped_steps(job, old.step)
        has_same_fingerprint = compute_job_fingerprint(old.job) == compute_job_fingerprint(job)
        # The fingerprint omits the origin's digest and the hashes of large files.
        if has_other_skips or not has_same_fingerprint or list_changes(old.job, job):
            raise InputError(
                f"{directory} holds a backup of step {old.step} of another job, {old.job.name!r}; "
                "choose another directory, or remove the backup first"
            )
        foreign_paths = []
    else:
        check_model_target(directory)
        foreign_paths = list(directory.glob(MANIFEST_NAME))
    if foreign_paths := foreign_paths + list_foreign_optimizer_paths(directory):
        raise InputError(
            f"{foreign_paths[0]} is not part of a backup, and would be lost; move it, or choose "
            "another directory"
        )


def read_backup(location: Path | str) -> Backup:
    """Return the backup in a directory or at a URL. Workers check its digest when they load it."""
    directory = get_absolute_url(str(location)).rstrip("/")
    if not is_url(directory):
        if list_backups(target := os.path.realpath(directory)) and not list_backups(directory):
            directory = target  # Nodes follow no link into a job's backups.
        complete_interrupted_export(Path(directory))
    manifest = read_manifest(directory)
    files = {
        part: _freeze_part(manifest.job, directory if name == "." else join_url(directory, name))
        for part, name in PART_DIRECTORIES.items()
    }
    state = InitialState(
        **files,
        digest=manifest.digest,
        gradient_exponent=manifest.gradient_exponent,
        ancestors=manifest.ancestors,
        optimizer_scalars=manifest.optimizer_scalars,
    )
    return Backup(manifest.job, manifest.step, state)


def read_manifest(directory: str) -> Manifest:
    """Return the manifest of the backup at the absolute path or URL `directory`."""
    try:
        text = read_json_text(join_url(directory, MANIFEST_NAME))
        manifest = msgspec.json.decode(text, type=Manifest)
        checksum = manifest.checksum and _compute_checksum(text)
    except (InputError, ValueError, RecursionError) as error:
        raise InputError(
            f"{directory} is neither a directory of `train` nor a complete `export --full-state`: "
            f"{MANIFEST_NAME}: {error}"
        ) from None
    if checksum != manifest.checksum:
        raise InputError(
            f"{join_url(directory, MANIFEST_NAME)} has changed since it was written: its checksum "
            f"is {checksum}, expected {manifest.checksum}; use another backup"
        )
    return manifest


def _freeze_part(job: Job, directory: str) -> tuple[InputFile, ...]:
    """Return the tensor files in `directory` without timestamps, since the digest covers them."""
    urls = list_weight_urls(directory, directory, "--resume-from")
    frozen_files = map_files(partial(freeze_file, check=Check.VERSION), urls, urls, 0)
    files = tuple(replace(file.frozen, version=None, stamp=None) for file in frozen_files)
    check_checkpoint(parse_architecture(job.model.config), files, has_digest=True)
    return files

"""Full-state backups: a model directory, the two Adam moments in the same format, and the job."""

from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.atomic_files import sync_path, write_json
from soapstone.graph.graph import Chunk, Graph
from soapstone.models.config import read_model
from soapstone.models.export import stage_model
from soapstone.spec.errors import InputError
from soapstone.spec.job import InitialState, InputFile, Job

MANIFEST_NAME = "state.json"
PART_DIRECTORIES = {
    "weights": ".",
    "first_moment": "optimizer/first_moment",
    "second_moment": "optimizer/second_moment",
}

PartReader = Callable[[Chunk, str], NDArray[np.float32]]
"""Returns one field of a chunk's `ChunkState`, by name."""


class Manifest(msgspec.Struct, frozen=True):
    """The content of `state.json`. It is written last, so it marks a backup as complete."""

    step: int
    digest: str
    job: Job
    version: Literal[1] = 1


class Backup(NamedTuple):
    """The state of `job` after `step`."""

    job: Job
    step: int
    state: InitialState


def write_backup(
    manifest: Manifest, graph: Graph, read_part: PartReader, directory: Path, thread_count: int = 1
) -> None:
    """Write the full state that `manifest` describes. `directory` also loads as a model.

    A backup that `directory` already holds stays complete until the whole state has been read.
    """
    job = manifest.job
    job_without_tokenizer = replace(job, model=replace(job.model, tokenizer=None))
    with ExitStack() as staged_parts:
        for part, relative_path in PART_DIRECTORIES.items():
            read_weights = partial(lambda part, chunk: read_part(chunk, part), part)
            part_job = job if part == "weights" else job_without_tokenizer
            part_directory = directory / relative_path
            staged_parts.enter_context(
                stage_model(
                    part_job, graph, read_weights, part_directory, thread_count=thread_count
                )
            )
        (directory / MANIFEST_NAME).unlink(missing_ok=True)
        sync_path(directory)
    write_json(directory / MANIFEST_NAME, manifest)


def read_backup(directory: Path) -> Backup:
    """Return the backup in `directory`. Workers check its digest when they load it."""
    path = directory / MANIFEST_NAME
    try:
        manifest = msgspec.json.decode(path.read_text("utf-8-sig"), type=Manifest)
    except (OSError, ValueError) as error:
        raise InputError(
            f"{directory} is neither a directory of `train` nor a complete `export --full-state`: "
            f"{MANIFEST_NAME}: {error}"
        ) from None
    files = {part: _freeze_part(directory / name) for part, name in PART_DIRECTORIES.items()}
    return Backup(manifest.job, manifest.step, InitialState(**files, digest=manifest.digest))


def _freeze_part(directory: Path) -> tuple[InputFile, ...]:
    """The backup's digest covers every byte, so a copy may have any timestamps."""
    files = read_model(init_from=str(directory.absolute())).weights
    return tuple(replace(file, version=None, content_hash=None) for file in files)

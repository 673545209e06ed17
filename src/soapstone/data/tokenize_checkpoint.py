"""The staging directory of `tokenize`, and the checkpoint from which it resumes."""

import hashlib
import shutil
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import msgspec

from soapstone.atomic_files import hold_lock_file, sync_path, write_json
from soapstone.data.files import FileStatus
from soapstone.data.token_writer import ShardCounts
from soapstone.spec.errors import InputError, refuse_unwritable

_CHECKPOINT_NAME = "checkpoint.json"


class InputPosition(NamedTuple):
    """The position after the first `block_count` blocks of the input `input_index`."""

    input_index: int = 0
    block_count: int = 0


class TokenizeCheckpoint(msgspec.Struct):
    """The output up to `position`. `input_hash` is from `compute_input_hashes`, for that input.

    `start_time` is that of the first attempt, since chat templates may print the date.
    """

    input_hash: str | None = None
    position: InputPosition = InputPosition()
    shards: list[ShardCounts] = []
    skipped_count: int = 0
    masked_count: int = 0
    start_time: datetime = msgspec.field(default_factory=datetime.now)


def compute_input_hashes(
    settings: object, urls: Sequence[str], statuses: Sequence[FileStatus | None]
) -> list[str]:
    """For each input, hash `settings`, this package and the identities of the inputs up to it.

    The list ends before the first input without a version, such as a pipe.
    """
    digest = hashlib.sha256(ascii(settings).encode())
    for path in sorted(Path(__file__).parent.glob("*.py")):
        digest.update(path.read_bytes())
    hashes = []
    for url, status in zip(urls, statuses, strict=True):
        if status is None or status.version is None:
            break
        digest.update(ascii((url, status)).encode())
        hashes.append(digest.hexdigest())
    return hashes


def read_checkpoint(
    directory: Path, input_hashes: Sequence[str], skips_invalid: bool
) -> TokenizeCheckpoint:
    """Return the stored checkpoint if this run would reach it too, and otherwise an empty one."""
    try:
        content = (directory / _CHECKPOINT_NAME).read_bytes()
        checkpoint = msgspec.json.decode(content, type=TokenizeCheckpoint)
    except (FileNotFoundError, msgspec.DecodeError):
        return reset_checkpoint(directory)
    if checkpoint.input_hash in input_hashes and (skips_invalid or not checkpoint.skipped_count):
        return checkpoint
    return reset_checkpoint(directory)


def reset_checkpoint(directory: Path) -> TokenizeCheckpoint:
    """Remove the stored checkpoint, and return an empty one."""
    (directory / _CHECKPOINT_NAME).unlink(missing_ok=True)
    return TokenizeCheckpoint()


def write_checkpoint(directory: Path, checkpoint: TokenizeCheckpoint, paths: list[Path]) -> None:
    """Store `checkpoint`, after an fsync of the `paths` written since the previous one."""
    for path in paths:
        sync_path(path)
    write_json(directory / _CHECKPOINT_NAME, checkpoint)


@contextmanager
def open_staging_directory(output: Path) -> Iterator[Path]:
    """Wait for other runs with this `output`. The directory remains only with a checkpoint."""
    directory = output.with_name(f".tokenize-{output.name.removesuffix('.bin')}")
    lock_path = Path(f"{directory}.lock")
    with ExitStack() as stack:
        with refuse_unwritable("output", output):
            output.parent.mkdir(parents=True, exist_ok=True)
            try:
                stack.enter_context(hold_lock_file(lock_path))
            except InputError:  # Without flock, a killed run cannot be told from a running one.
                lock_path.unlink(missing_ok=True)
                private = tempfile.TemporaryDirectory(prefix=directory.name, dir=output.parent)
                directory = Path(stack.enter_context(private))
            directory.mkdir(exist_ok=True)
        try:
            yield directory
        finally:
            if not (directory / _CHECKPOINT_NAME).exists():
                shutil.rmtree(directory)

"""Check, stage and publish the output files of `tokenize`."""

import re
import shutil
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from soapstone.atomic_files import hold_lock_file, is_same_file, open_lock_file, sync_path, try_lock
from soapstone.data.file_cache import CACHE_DIRECTORY_NAME, cache_hashes
from soapstone.data.indexes import get_megatron_index_url
from soapstone.data.masks import MASK_SUFFIX
from soapstone.data.roots import is_url
from soapstone.data.token_writer import get_shard_path
from soapstone.failpoints import reach_failpoint
from soapstone.spec.errors import InputError

CHECKPOINT_NAME = "checkpoint.json"

_SHARD_NAME = re.compile(r"\d{6}\.(idx|bin|bin\.loss)")


def check_output_file(output: Path, input_urls: Sequence[str]) -> None:
    """Raise InputError if `output` would replace an input, or anything but a token file."""
    if output.suffix in (".idx", MASK_SUFFIX):
        raise InputError(f"output {output} is an index or a mask; name a .bin file")
    index_path = Path(get_megatron_index_url(str(output)))
    _refuse_inputs([output, index_path, _get_mask_path(output)], input_urls)
    has_content = output.exists() and (output.stat().st_size > 0 or not output.is_file())
    if has_content and output.suffix != ".bin" and not index_path.exists():
        raise InputError(f"output {output} exists and is not a token file; name a .bin file")
    # `train` and `train.bin` have one index. A text file may be named `train` too.
    other_path = output.with_name(f"{output.name}.bin")
    if output.suffix == ".bin":
        other_path = output.with_suffix("")
    owns_index = other_path.suffix == ".bin" or (index_path.exists() and not output.exists())
    if other_path.is_file() and owns_index and str(other_path) not in input_urls:
        raise InputError(
            f"output {output}: its index {index_path} would be the index of {other_path} too; "
            "name another file"
        )


def check_output_directory(output: Path, input_urls: Sequence[str]) -> None:
    """Raise InputError unless `output` is absent or holds only the shards of an earlier run."""
    if output.exists() and not output.is_dir():
        raise InputError(f"output {output} is a file, but its name ends with a slash")
    paths = (
        sorted(set(output.iterdir()) - {output / CACHE_DIRECTORY_NAME}) if output.exists() else []
    )
    others = [path.name for path in paths if not _SHARD_NAME.fullmatch(path.name)]
    if others or output.is_mount() or output == Path.cwd():
        problem = f"holds {others[0]}" if others else "cannot be renamed"
        raise InputError(f"output {output} {problem}; name a new directory, or a .bin file")
    _refuse_inputs(paths, input_urls)


@contextmanager
def open_staging(output: Path) -> Iterator[Path]:
    """Yield the hidden directory in which `output` is written. It stays if it has a checkpoint.

    While another run holds it, and without flock, this run gets a temporary one.
    """
    staging = output.with_name(f".{output.name}.tokenize")
    staging.mkdir(parents=True, exist_ok=True)
    with open_lock_file(staging / "lock") as lock:
        try:
            is_locked = try_lock(lock.fileno(), staging) and is_same_file(lock, staging / "lock")
        except InputError:
            is_locked = False
            shutil.rmtree(staging, ignore_errors=True)
        if not is_locked:
            with tempfile.TemporaryDirectory(prefix=".tokenize-", dir=output.parent) as temporary:
                yield Path(temporary)
            return
        try:
            yield staging
        finally:
            if not (staging / CHECKPOINT_NAME).exists():
                shutil.rmtree(staging)


def publish_output(
    shard_directory: Path, output: Path, is_directory: bool, finish_staging: Callable[[], None]
) -> None:
    """Rename the shards, so that no token file exists beside another run's index, mask or shard.

    `finish_staging` is called after the last check, directly before the first rename.
    """
    lock_path = output.with_name(".tokenize.lock")
    with ExitStack() as stack:
        try:
            stack.enter_context(hold_lock_file(lock_path))
        except InputError:  # Without flock, simultaneous runs cannot be ordered.
            lock_path.unlink(missing_ok=True)
        if is_directory:
            check_output_directory(output, ())  # A file may have been added during the run.
        finish_staging()
        sync_path(shard_directory)
        if is_directory:
            with suppress(FileNotFoundError):
                output.rename(shard_directory.with_name("replaced"))
            source = shard_directory
        else:
            output.unlink(missing_ok=True)
            _get_mask_path(output).unlink(missing_ok=True)
            source = get_shard_path(shard_directory, 0, ".bin")
            source.with_suffix(".idx").replace(get_megatron_index_url(str(output)))
            with suppress(FileNotFoundError):
                _get_mask_path(source).replace(_get_mask_path(output))
        reach_failpoint("tokenize.publishing", output=output)
        source.replace(output)
        sync_path(output.parent)


def hash_output(output: Path) -> None:
    """Cache the hashes of the published `output`, so that no submission has to read it."""
    paths = [output, Path(get_megatron_index_url(str(output))), _get_mask_path(output)]
    cache_hashes([str(p) for p in (output.iterdir() if output.is_dir() else paths) if p.is_file()])


def _get_mask_path(token_path: Path) -> Path:
    return token_path.with_name(token_path.name + MASK_SUFFIX)


def _refuse_inputs(paths: Sequence[Path], input_urls: Sequence[str]) -> None:
    def identify_file(path: Path) -> tuple[int, int]:
        return path.stat().st_dev, path.stat().st_ino

    outputs = {identify_file(path): path for path in paths if path.exists()}
    for path in (Path(url) for url in input_urls if outputs and not is_url(url)):
        if path.exists() and (output := outputs.get(identify_file(path))):
            raise InputError(f"output {output} is an input, and would be lost; name another file")

"""Write Megatron shards in a staging directory, from which a killed `tokenize` resumes."""

import os
import shutil
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from soapstone.atomic_files import sync_path
from soapstone.data.formats import get_loss_mask_url
from soapstone.data.indexes import (
    MEGATRON_DTYPES,
    MEGATRON_HEADER,
    MEGATRON_MAGIC,
    Offsets,
    get_megatron_index_url,
)
from soapstone.data.token_source import LossMask, Tokens
from soapstone.failpoints import reach_failpoint
from soapstone.spec.errors import InputError


class Sequences(NamedTuple):
    """The ids of consecutive pieces of text: all `tokens`, and each piece's length."""

    tokens: Tokens
    loss_mask: LossMask | None
    lengths: Offsets
    ends_document: NDArray[np.bool_]


class ShardCounts(msgspec.Struct):
    """What a staged shard holds. One that `is_full` ends with a whole document."""

    token_count: int = 0
    sequence_count: int = 0
    document_count: int = 0
    is_full: bool = False


def get_shard_path(output: Path, index: int) -> Path:
    """Return `train-00007.bin` for the `output` `train.bin` and the `index` 7."""
    return output.with_stem(f"{output.stem}-{index:05}")


def list_output_files(path: Path) -> tuple[Path, Path, Path]:
    """Return the token file `path`, its index and its loss mask."""
    return path, Path(get_megatron_index_url(str(path))), Path(get_loss_mask_url(str(path)))


class ShardWriter:
    """Appends each piece of text as one sequence to `shards`, whose counts it updates.

    A shard ends with the document that reaches `shard_tokens`. With None, there is one shard.
    """

    def __init__(
        self,
        directory: Path,
        shards: list[ShardCounts],
        dtype: str,
        has_masks: bool,
        shard_tokens: int | None,
    ) -> None:
        self._directory = directory
        self._shards = shards
        self._dtype = np.dtype(dtype)
        self._has_masks = has_masks
        self._shard_tokens = shard_tokens
        self._unsynced_paths: set[Path] = set()

    def restore_files(self) -> bool:
        """Cut the staged files to the sizes in `shards`. Return False if one is short."""
        sizes = {}
        for index, shard in enumerate(self._shards):
            sizes[f"{index}.tokens"] = shard.token_count * self._dtype.itemsize
            sizes[f"{index}.lengths"] = 4 * shard.sequence_count
            sizes[f"{index}.offsets"] = 8 * shard.sequence_count
            sizes[f"{index}.boundaries"] = 8 * shard.document_count
            if self._has_masks:
                sizes[f"{index}.mask"] = shard.token_count
        for path in list(self._directory.glob("[0-9]*")):
            if path.name not in sizes:
                path.unlink()
            elif path.stat().st_size >= sizes[path.name]:
                os.truncate(path, sizes.pop(path.name))
        return not sizes

    def write_sequences(self, sequences: Sequences) -> None:
        """Append `sequences`."""
        starts = np.append(0, np.cumsum(sequences.lengths))
        first = 0
        while first < len(sequences.lengths):
            if not self._shards or self._shards[-1].is_full:
                self._shards.append(ShardCounts())
            shard = self._shards[-1]
            offsets = shard.token_count + starts[first:] - starts[first]
            stop = len(sequences.lengths)
            if self._shard_tokens is not None:
                is_end = sequences.ends_document[first:] & (offsets[1:] >= self._shard_tokens)
                if is_end.any():
                    shard.is_full = True
                    stop = first + int(is_end.argmax()) + 1
            ends = shard.sequence_count + 1 + np.flatnonzero(sequences.ends_document[first:stop])
            self._append_array("tokens", sequences.tokens[starts[first] : starts[stop]])
            if sequences.loss_mask is not None:
                self._append_array("mask", sequences.loss_mask[starts[first] : starts[stop]])
            self._append_array("lengths", sequences.lengths[first:stop].astype(np.int32))
            self._append_array("offsets", offsets[: stop - first] * self._dtype.itemsize)
            self._append_array("boundaries", ends)
            shard.token_count = int(offsets[stop - first])
            shard.sequence_count += stop - first
            shard.document_count += len(ends)
            first = stop

    def _append_array(self, kind: str, values: NDArray[np.generic]) -> None:
        path = self._directory / f"{len(self._shards) - 1}.{kind}"
        with path.open("ab") as file:
            file.write(values.data)
        self._unsynced_paths.add(path)

    def pop_unsynced_paths(self) -> list[Path]:
        """Return the files written since the last call. The caller must fsync them."""
        paths = list(self._unsynced_paths)
        self._unsynced_paths.clear()
        return paths

    def publish_shards(self, output: Path) -> list[Path]:
        """Move the shards to their names, so that no token file has another's index or mask."""
        paths = [output]
        if self._shard_tokens is not None:
            paths = [get_shard_path(output, index) for index in range(len(self._shards))]
            if (stale_path := get_shard_path(output, len(paths))).exists():
                raise InputError(
                    f"{stale_path} is not one of the {len(paths)} new shard(s), but a glob would "
                    "match it. Remove it and any later shards, and run the command again"
                )
        for index in range(len(paths)):
            self._write_index(index)
        for path in self.pop_unsynced_paths():
            sync_path(path)
        for path in paths:
            path.unlink(missing_ok=True)
        for index, (path, index_path, mask_path) in enumerate(map(list_output_files, paths)):
            (self._directory / f"{index}.index").replace(index_path)
            mask_path.unlink(missing_ok=True)
            if self._has_masks:
                (self._directory / f"{index}.mask").replace(mask_path)
            reach_failpoint("tokenize.publishing", output=output)
            (self._directory / f"{index}.tokens").replace(path)
        return paths

    def _write_index(self, index: int) -> None:
        shard = self._shards[index]
        code = next(code for code, name in MEGATRON_DTYPES.items() if name == self._dtype.name)
        counts = (shard.sequence_count, shard.document_count + 1)
        header = MEGATRON_HEADER.pack(MEGATRON_MAGIC, 1, code, *counts)
        path = self._directory / f"{index}.index"
        with path.open("wb") as file:
            for prefix, kind in ((header, "lengths"), (b"", "offsets"), (bytes(8), "boundaries")):
                file.write(prefix)
                with (self._directory / f"{index}.{kind}").open("rb") as array:
                    shutil.copyfileobj(array, file)
        self._unsynced_paths.add(path)

"""Write Megatron token files and their loss masks, in shards, so that a later run can continue."""

import os
import shutil
from contextlib import ExitStack
from pathlib import Path
from typing import IO, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from soapstone.data.indexes import MEGATRON_DTYPES, MEGATRON_HEADER, MEGATRON_MAGIC
from soapstone.data.masks import MASK_SUFFIX
from soapstone.data.token_source import Tokens

_INDEX_ARRAY_BYTES = {"lengths": 4, "offsets": 8, "boundaries": 8}


class Sequences(NamedTuple):
    """All `tokens` of consecutive pieces of text, and each piece's length. `mask` marks targets."""

    tokens: Tokens
    mask: NDArray[np.bool_] | None
    lengths: Tokens
    ends_document: NDArray[np.bool_]

    def split(self, piece_count: int) -> tuple["Sequences", "Sequences"]:
        """Return the first `piece_count` pieces, and the others."""
        token_count = int(self.lengths[:piece_count].sum())
        first, second = (
            Sequences(
                self.tokens[tokens],
                None if self.mask is None else self.mask[tokens],
                self.lengths[pieces],
                self.ends_document[pieces],
            )
            for tokens, pieces in (
                (slice(token_count), slice(piece_count)),
                (slice(token_count, None), slice(piece_count, None)),
            )
        )
        return first, second


class ShardCounts(msgspec.Struct):
    """What one shard holds. Each piece of text is one sequence."""

    token_count: int = 0
    sequence_count: int = 0
    document_count: int = 0


def get_shard_path(directory: Path, index: int, suffix: str) -> Path:
    """Return the path of a file of the shard `index`. Names sort like indices."""
    return directory / f"{index:06}{suffix}"


class ShardWriter:
    """Continues the `shards` in `directory`, and discards whatever was written after those counts.

    A shard ends with the document that brings it to `shard_tokens`.
    """

    def __init__(
        self,
        directory: Path,
        dtype: str,
        has_masks: bool,
        shard_tokens: float,
        shards: list[ShardCounts],
    ) -> None:
        self.shards = shards or [ShardCounts()]
        self._directory = directory
        self._dtype = np.dtype(dtype)
        self._has_masks = has_masks
        self._shard_tokens = shard_tokens
        self._open_files = ExitStack()
        self._files: dict[str, IO[bytes]] = {}
        for path in directory.iterdir():
            if int(path.name.partition(".")[0]) >= len(self.shards):
                path.unlink()
        self._open_shard()

    def write_sequences(self, sequences: Sequences) -> None:
        """Append `sequences`."""
        while len(sequences.lengths):
            shard = self.shards[-1]
            is_full = shard.token_count + np.cumsum(sequences.lengths) >= self._shard_tokens
            last_pieces = np.flatnonzero(is_full & sequences.ends_document)
            head, sequences = sequences.split(
                int(last_pieces[0]) + 1 if len(last_pieces) else len(is_full)
            )
            self._append_sequences(head)
            if len(last_pieces):
                self._write_index()
                self.shards.append(ShardCounts())
                self._open_shard()

    def sync_files(self) -> None:
        """Fsync all data that the counts in `shards` include."""
        for file in self._files.values():
            file.flush()
            os.fsync(file.fileno())

    def finish_shards(self) -> None:
        """Complete the shards. A later run can still continue from an earlier count."""
        self._write_index()
        if not self.shards[-1].sequence_count:
            self.shards.pop()

    def delete_temporary_files(self) -> None:
        """Delete the files of the finished shards that only a later run would need."""
        for path in self._directory.iterdir():
            index, _, suffix = path.name.partition(".")
            if int(index) >= len(self.shards) or suffix in _INDEX_ARRAY_BYTES:
                path.unlink()

    def close(self) -> None:
        """Close the open shard's files."""
        self._open_files.close()

    def _open_shard(self) -> None:
        """Open the last shard's files, and truncate them to its recorded counts.

        Each array of the index has its own file, so that a resumed run can truncate it too.
        """
        self.close()
        shard = self.shards[-1]
        sizes = {
            "bin": shard.token_count * self._dtype.itemsize,
            "lengths": shard.sequence_count * _INDEX_ARRAY_BYTES["lengths"],
            "offsets": shard.sequence_count * _INDEX_ARRAY_BYTES["offsets"],
            "boundaries": (shard.document_count + 1) * _INDEX_ARRAY_BYTES["boundaries"],
        }
        if self._has_masks:
            sizes[f"bin{MASK_SUFFIX}"] = shard.token_count
        self._files = {}
        for name, size_bytes in sizes.items():
            path = get_shard_path(self._directory, len(self.shards) - 1, f".{name}")
            self._files[name] = self._open_files.enter_context(path.open("a+b"))
            self._files[name].truncate(size_bytes)  # This also writes the first boundary, 0.

    def _append_sequences(self, sequences: Sequences) -> None:
        shard = self.shards[-1]
        lengths = sequences.lengths
        boundaries = shard.sequence_count + 1 + np.flatnonzero(sequences.ends_document)
        arrays = {
            "bin": sequences.tokens,
            f"bin{MASK_SUFFIX}": sequences.mask,
            "lengths": lengths.astype(np.int32),
            "offsets": (shard.token_count + np.cumsum(lengths) - lengths) * self._dtype.itemsize,
            "boundaries": boundaries,
        }
        for name, values in arrays.items():
            if values is not None:
                self._files[name].write(values.data)
        shard.token_count += len(sequences.tokens)
        shard.sequence_count += len(lengths)
        shard.document_count += len(boundaries)

    def _write_index(self) -> None:
        shard = self.shards[-1]
        code = next(code for code, name in MEGATRON_DTYPES.items() if name == self._dtype.name)
        counts = (shard.sequence_count, shard.document_count + 1)
        self.sync_files()
        with get_shard_path(self._directory, len(self.shards) - 1, ".idx").open("wb") as index:
            index.write(MEGATRON_HEADER.pack(MEGATRON_MAGIC, 1, code, *counts))
            for name in _INDEX_ARRAY_BYTES:
                self._files[name].seek(0)
                shutil.copyfileobj(self._files[name], index)
            index.flush()
            os.fsync(index.fileno())

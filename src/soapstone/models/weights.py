"""A job's initial weights: read by range from safetensors files, or drawn from the seed."""

import math
import posixpath
from collections.abc import Mapping, Sequence, Set
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from soapstone.data.files import BLOCK_BYTES
from soapstone.data.filesystems import refuse_unreadable_files
from soapstone.data.fingerprints import FrozenFile
from soapstone.data.parallel import map_files
from soapstone.failpoints import reach_failpoint
from soapstone.graph.graph import Chunk, Graph
from soapstone.graph.tensor import Region
from soapstone.models.architecture import Architecture
from soapstone.models.fused_experts import split_fused_experts
from soapstone.models.registry import parse_architecture
from soapstone.models.stored_tensors import StoredTensor, list_stored_tensors, split_stored_tensors
from soapstone.models.tensor_file import FileTensor, list_file_tensors
from soapstone.models.weight_files import choose_backup_file_elements, list_weight_files
from soapstone.optimizer.state import ChunkState
from soapstone.spec.errors import CorruptionError, InputError
from soapstone.spec.job import InputFile, Job

Floats = NDArray[np.float32]

_MAX_SCANNED_BYTES = 1 << 30
_HEAD_ALIAS = "lm_head.weight"
"""The head's name in the state dict of Transformers 5, whatever a family's checkpoints call it."""


class PieceExchange(Protocol):
    """Connects `node` to the `owners` of all chunks, which load their states at the same time."""

    node: int
    owners: Sequence[int]
    received_checksum: int

    def send_piece(
        self, field: str, chunk: int, region: Region, values: Floats, checksum: int
    ) -> None:
        """Write `values` to `field` of the state of `chunk`, at `region` of its parameter."""

    def wait_for_elements(self, element_count: int) -> None:
        """Block until other nodes have sent `element_count` elements in all."""


def load_initial_state(
    job: Job, graph: Graph, states: Mapping[int, ChunkState], exchange: PieceExchange | None = None
) -> int:
    """Fill the zeroed `states`, by chunk number, from `job.initial_state` or with new weights.

    With `exchange`, every owner must call this, and each stored element is read by only one.
    Return the checksum that the elements had when they were read, for `verify_initial_state`.
    """
    backup = job.initial_state
    reader = _ChunkReader(parse_architecture(job.model.config), graph, exchange, bool(backup))
    for field in ChunkState._fields if backup else ("weights",):
        targets = {number: getattr(state, field) for number, state in states.items()}
        if backup or job.model.weights:
            reader.read_chunks(getattr(backup or job.model, field), field, targets)
        else:
            load_initial_weights(job, graph, targets)
    if exchange is not None:
        exchange.wait_for_elements(reader.missing_count)
    reach_failpoint("initial_state.loaded", arrays=[state.weights for state in states.values()])
    return reader.checksum + (exchange.received_checksum if exchange else 0)


def verify_initial_state(states: Mapping[int, ChunkState], checksum: int) -> None:
    """Raise CorruptionError unless `states`, which were read from files, have `checksum`."""
    if sum(_sum_bits(values) for state in states.values() for values in state) != checksum:
        raise CorruptionError("the initial state changed in memory while it was loaded")


def _sum_bits(values: Floats) -> int:
    return int(values.view(np.uint32).sum(dtype=np.uint64))


def load_initial_weights(job: Job, graph: Graph, targets: Mapping[int, Floats]) -> None:
    """Fill the flat array of each chunk number in `targets` with the weights before step 1."""
    model = parse_architecture(job.model.config)
    if job.model.weights:
        reader = _ChunkReader(model, graph, None, is_backup=False)
        reader.read_chunks(job.model.weights, "weights", targets)
    else:
        _draw_weights(job, graph, targets, model.padding_index)


class _ChunkReader:
    """Reads chunks from checkpoints, except for `missing_count` elements that other nodes send."""

    def __init__(
        self, model: Architecture, graph: Graph, exchange: PieceExchange | None, is_backup: bool
    ) -> None:
        self.missing_count = self.checksum = 0
        self._model = model
        self._graph = graph
        self._is_backup = is_backup
        self._chunks = {p.name: chunks for p, chunks in graph.chunks_by_parameter.items()}
        self._exchange = exchange

    def read_chunks(
        self, files: Sequence[InputFile], field: str, targets: Mapping[int, Floats]
    ) -> None:
        """Fill `targets`, which are `field` of the states, by chunk number."""
        for stored, source in self._match_needed_tensors(files, targets.keys()):
            chunks = [c for p in stored.parameters for c in stored.select_chunks(self._chunks[p])]
            matrices = {
                chunk: targets[chunk.number].reshape(chunk.region.row_count, -1)
                for chunk in chunks
                if chunk.number in targets
            }
            if not stored.is_transposed:
                for chunk, matrix in matrices.items():
                    for stack_rows, rows in stored.list_runs(chunk):
                        values = _read_finite_rows(source, stack_rows.start, stack_rows.stop)
                        self.checksum += _sum_bits(values)
                        matrix[rows] = values
            elif matrices:
                self._read_transposed(stored, source, field, chunks, matrices)

    def _match_needed_tensors(
        self, files: Sequence[InputFile], numbers: Set[int]
    ) -> list[tuple[StoredTensor, FileTensor]]:
        """Pair the model's tensors with those of `files`.

        If nodes have written `files` as a backup, only those with the chunks `numbers` are opened.
        """
        if self._is_backup:
            layout = list_weight_files(self._model, choose_backup_file_elements(self._model))
            if [posixpath.basename(file.url) for file in files] == [item.name for item in layout]:
                needed = [
                    (file, item)
                    for file, item in zip(files, layout, strict=True)
                    if any(chunk.number in numbers for chunk in item.list_chunks(self._graph))
                ]
                tensors = split_stored_tensors([t for _, item in needed for t in item.tensors])
                return _match_tensors(self._model, [file for file, _ in needed], tensors)[0]
        return _match_tensors(self._model, files)[0]

    def _read_transposed(
        self,
        stored: StoredTensor,
        source: FileTensor,
        field: str,
        chunks: Sequence[Chunk],
        matrices: Mapping[Chunk, Floats],
    ) -> None:
        """Read this node's rows of `source`. Each of them is a column of all `chunks`."""
        own_rows = self._select_rows(chunks, source.shape[0])
        runs = [(chunk, *run) for chunk in chunks for run in stored.list_runs(chunk)]
        column_count = sum(rows.stop - rows.start for chunk, _, rows in runs if chunk in matrices)
        self.missing_count += (source.shape[0] - len(own_rows)) * column_count
        for start, stop in _list_row_blocks(source, own_rows):
            columns = _read_finite_rows(source, start, stop).T
            checksums = [_sum_bits(columns[stack_rows]) for _, stack_rows, _ in runs]
            for (chunk, stack_rows, rows), checksum in zip(runs, checksums, strict=True):
                offset = chunk.region.row_start
                values = columns[stack_rows]
                if chunk in matrices:
                    matrices[chunk][rows, start:stop] = values
                    self.checksum += checksum
                elif self._exchange is not None:
                    region = Region(offset + rows.start, offset + rows.stop, start, stop)
                    self._exchange.send_piece(field, chunk.number, region, values, checksum)

    def _select_rows(self, chunks: Sequence[Chunk], row_count: int) -> range:
        """Divide `row_count` rows among the owners of `chunks`, by their numbers of chunks."""
        if self._exchange is None:
            return range(row_count)
        owners = sorted(self._exchange.owners[chunk.number] for chunk in chunks)
        start = owners.index(self._exchange.node)
        stop = start + owners.count(self._exchange.node)
        return range(row_count * start // len(owners), row_count * stop // len(owners))


def _draw_weights(
    job: Job, graph: Graph, targets: Mapping[int, Floats], padding_index: int | None
) -> None:
    from soapstone.optimizer.initialization import initialize_weights

    for number, weights in targets.items():
        chunk = graph.chunks[number]
        initialize_weights(weights, chunk, job.seed)
        rows = range(chunk.region.row_start, chunk.region.row_stop)
        is_embedding = chunk.parameter is graph.parameters[0]
        if is_embedding and padding_index is not None and padding_index in rows:
            weights.reshape(len(rows), -1)[padding_index - rows.start] = 0


def _read_finite_rows(tensor: FileTensor, start: int, stop: int) -> Floats:
    """Return rows as float32. Refuse NaN, an infinity, and a float64 that rounds to one."""
    stored = tensor.read_rows(start, stop)
    with np.errstate(over="ignore"):
        rows = stored.astype(np.float32, copy=False)
    if not (is_finite := np.isfinite(rows)).all():
        row, column = np.argwhere(~is_finite)[0].tolist()
        index = [start + row, column][: len(tensor.shape)]
        raise InputError(
            f"{tensor.file.url}: {tensor.name}{index} = {stored[row, column]} is non-finite in "
            "float32; start from an earlier checkpoint"
        )
    return rows


def _list_row_blocks(tensor: FileTensor, rows: range | None = None) -> list[tuple[int, int]]:
    rows = range(tensor.shape[0]) if rows is None else rows
    block_rows = max(1, BLOCK_BYTES // (4 * math.prod(tensor.shape[1:])))
    return [(row, min(row + block_rows, rows.stop)) for row in rows[::block_rows]]


def check_checkpoint(
    model: Architecture,
    files: Sequence[InputFile],
    may_add_tokens: bool = False,
    has_digest: bool = False,
) -> None:
    """Refuse `files` unless they hold exactly the tensors of `model`, or fewer tokens if allowed.

    The values of a checkpoint that `has_digest`, or is above `_MAX_SCANNED_BYTES`, are checked only
    when nodes load them.
    """
    with refuse_unreadable_files():
        matches, tied_head = _match_tensors(model, files)
        for _, source in matches:
            if source.added_row_count and not may_add_tokens:
                shape = [source.shape[0] - source.added_row_count, *source.shape[1:]]
                raise InputError(
                    f"{source.file.url}: {source.name} has shape {shape}, but the model config "
                    f"needs {list(source.shape)}; model.overrides.vocab_size adds tokens"
                )
        if not has_digest and sum(file.size_bytes for file in files) <= _MAX_SCANNED_BYTES:
            for _, source in matches:
                for rows in _list_row_blocks(source):
                    _read_finite_rows(source, *rows)
        if tied_head is not None and tied_head is not matches[0][1]:
            _check_tied_head(tied_head, matches[0][1])


def _match_tensors(
    model: Architecture, files: Sequence[InputFile], subset: list[StoredTensor] | None = None
) -> tuple[list[tuple[StoredTensor, FileTensor]], FileTensor | None]:
    """Find each tensor of `model` or of its `subset`, and a stored copy of a tied head.

    The prefix is optional.
    Raises InputError for a tensor that is missing, unexpected or of the wrong shape or dtype.
    """
    prefix = model.layout.base_prefix
    head_name = f"{model.layout.head_module}.weight"
    expected = split_stored_tensors(list_stored_tensors(model))
    token_names = (expected[0].name.removeprefix(prefix), head_name)
    found: dict[str, FileTensor] = {}
    urls = [file.url for file in files]
    headers = map_files(list_file_tensors, list(map(FrozenFile, files)), urls, 0)
    for file, header in zip(files, headers, strict=True):
        for name, tensor in split_fused_experts(model, header):
            name = head_name if name == _HEAD_ALIAS else name.removeprefix(prefix)
            if name in token_names and 0 < sum(tensor.shape[:1]) < model.vocabulary_size:
                tensor = tensor.extend_rows(model.vocabulary_size)
            if found.setdefault(name, tensor) is not tensor:
                raise InputError(f"{file.url}: the checkpoint holds {tensor.name} twice")
    tied_head = found.pop(head_name, None) if model.is_tied else None
    if tied_head is not None:
        tied_head.check_layout(expected[0].shape)
        found.setdefault(expected[0].name.removeprefix(prefix), tied_head)
    matches = []
    for stored in expected if subset is None else subset:
        source = found.pop(stored.name.removeprefix(prefix), None)
        if source is None:
            raise InputError(f"{files[0].url}: the checkpoint has no tensor {stored.name}")
        source.check_layout(stored.shape)
        matches.append((stored, source))
    for tensor in found.values():
        if not f".{tensor.name}".endswith(model.layout.buffer_suffixes):
            raise InputError(f"{tensor.file.url}: the model config has no use for {tensor.name}")
    return matches, tied_head


def _check_tied_head(head: FileTensor, embedding: FileTensor) -> None:
    """Compare all rows, because a head may differ only in those of added tokens."""
    for rows in _list_row_blocks(head):
        differs = (_read_finite_rows(head, *rows) != _read_finite_rows(embedding, *rows)).any(1)
        if differs.any():
            raise InputError(
                f"{head.file.url}: {head.name} differs from {embedding.name} in row "
                f"{rows[0] + differs.argmax()}, but the model config has tie_word_embeddings = "
                "true; set it to false to train both"
            )

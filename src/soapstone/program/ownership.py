"""The choice of an owner for each chunk."""

from collections.abc import Mapping, Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.graph import Graph
from soapstone.graph.operator import ParameterShard
from soapstone.graph.tensor import Parameter
from soapstone.program.instructions import Compute, Template
from soapstone.program.layout import align_size
from soapstone.program.lowering import Lowering
from soapstone.spec.plan import Phase, Stage

OWNER_BYTES_PER_ELEMENT = 24
"""Weights, two moments, the gradient and its int64 sum. An int32 sum takes 4 bytes less."""

_STATE_BYTES_PER_ELEMENT = 16

_RUNS_PER_NODE = 64
"""Shards are fetched and flushed in model order, so every part of it needs many owners."""

_SPARSE_OWNER_COUNT = 32
"""More owners would share a sparse table's memory further, and cost each micro-batch a request."""

_KEPT_LOAD_FACTOR = 1.3
"""A previous owner keeps chunks up to this multiple of its fair share."""


class OwnerLimits(NamedTuple):
    """For each node: its free memory, the elements that its disk holds, and its relative speed."""

    memory_bytes: NDArray[np.int64]
    disk_elements: NDArray[np.int64]
    speeds: NDArray[np.float64]


class ChunkUsers(NamedTuple):
    """The nodes that should own a chunk, and each node's bytes per element if it owned it.

    They compute with it. Those that only look up its rows exchange little of it, so they count only
    if no node uses it whole. A sparse table that no node uses whole is spread over more nodes.
    """

    nodes: NDArray[np.int64]
    element_bytes: NDArray[np.int64]


class _Role(NamedTuple):
    """What a rank would save of an owner's bytes per element, and whether it uses all rows."""

    saved_bytes: int
    is_whole: bool
    is_sparse: bool


def list_chunk_users(graph: Graph, lowering: Lowering, node_count: int) -> list[ChunkUsers]:
    """Return the users of each chunk. Chunks with the same users share one object."""
    roles: list[dict[tuple[int, int], _Role]] = [{} for _ in graph.chunks]
    for stage, templates in enumerate(lowering.templates):
        options = lowering.strategy.stages[stage]
        for rank, template in enumerate(templates):
            for shard, is_whole in _list_weight_shards(template).items():
                parameter, region = shard
                is_sparse = shard in template.sparse_tables
                saved_bytes = _get_sum_bytes(parameter) * options.resident_accumulators
                saved_bytes *= not lowering.strategy.retains_gradients
                saved_bytes += _get_shared_weight_bytes(parameter, options)
                for number, _, chunk_region in graph.chunks_by_parameter[parameter]:
                    if region.contains(chunk_region) and not is_sparse:
                        roles[number][stage, rank] = _Role(saved_bytes, is_whole, False)
                    elif region.intersect(chunk_region):
                        roles[number].setdefault((stage, rank), _Role(0, is_whole, is_sparse))
    state_bytes = _STATE_BYTES_PER_ELEMENT + 2 * lowering.strategy.has_weight_deltas
    keys = [
        (tuple(chunk_roles.items()), state_bytes + _get_sum_bytes(chunk.parameter))
        for chunk, chunk_roles in zip(graph.chunks, roles, strict=True)
    ]
    users = {key: _build_users(lowering, dict(key[0]), key[1], node_count) for key in set(keys)}
    return [users[key] for key in keys]


def _get_shared_weight_bytes(parameter: Parameter, stage: Stage) -> int:
    """Return what an owner in `stage` saves for each weight that lies inside its resident shard.

    One of several replicas owns too little of a rounded shard to keep that in float32.
    """
    if not stage.resident_weights or parameter.is_quantized:
        return 0
    is_shared = not parameter.is_rounded or len(stage.replicas) == 1
    return is_shared * parameter.encoding.get_row_bytes(1)


def _get_sum_bytes(parameter: Parameter) -> int:
    return parameter.accumulator_encoding.get_row_bytes(1)


def _list_weight_shards(template: Template) -> dict[ParameterShard, bool]:
    """Return whether a pass uses all rows, for each shard of `template`."""
    shards: dict[ParameterShard, bool] = {}
    for item in template.phases[Phase.FORWARD]:
        if isinstance(item, Compute):
            for shard, _ in item.weights:
                shards[shard] = shards.get(shard, False) or not item.work.get_parameter_rows
    return shards


def _build_users(
    lowering: Lowering, roles: dict[tuple[int, int], _Role], owner_bytes: int, node_count: int
) -> ChunkUsers:
    """Return the users of a chunk that the (stage, rank) keys of `roles` compute with.

    Weights and sums that lie inside a resident shard cost their owner no further memory.
    """
    element_bytes = np.full(node_count, owner_bytes)
    is_user = np.zeros(node_count, bool)
    has_whole_user = any(role.is_whole for role in roles.values())
    for (stage, rank), (saved_bytes, is_whole, _) in roles.items():
        nodes = [replica[rank] for replica in lowering.strategy.stages[stage].replicas]
        element_bytes[nodes] = np.minimum(element_bytes[nodes], owner_bytes - saved_bytes)
        is_user[nodes] |= is_whole or not has_whole_user
    if roles and all(role.is_sparse for role in roles.values()):
        nodes = [node for node, stages in lowering.roles.items() if stages]  # In stage order.
        is_user[nodes[:_SPARSE_OWNER_COUNT]] = True
    return ChunkUsers(np.flatnonzero(is_user), element_bytes)


def assign_owners(
    sizes: Sequence[int],
    users: Sequence[ChunkUsers],
    limits: OwnerLimits,
    previous_owners: Mapping[int, int],
) -> list[int]:
    """Return an owner for each chunk of `sizes` elements.

    A chunk stays with its previous owner unless that overloads the node. Otherwise it goes to the
    least loaded of its users, or of all nodes if no user has space. If no node has space, it goes
    where the limits are exceeded least, and the caller's exact check reports that.
    """
    loads = _Loads(sizes, users, limits)
    fair_loads = np.zeros(len(limits.speeds))
    for size, (nodes, _) in zip(sizes, users, strict=True) if previous_owners else ():
        fair_loads[nodes] += size * limits.speeds[nodes] / limits.speeds[nodes].sum()
    kept_limits = _KEPT_LOAD_FACTOR * np.maximum(fair_loads, sum(sizes) / len(fair_loads))
    for chunk, node in previous_owners.items():
        if loads.elements[node] <= kept_limits[node] and loads.has_space(chunk, node):
            loads.add_chunk(chunk, node)
    stripe_elements = sum(sizes) // (_RUNS_PER_NODE * len(fair_loads))
    run_elements = 0
    owner = None
    for chunk, size in enumerate(sizes):
        if chunk in loads.owners:
            continue
        run_elements += size
        continues_run = run_elements <= stripe_elements and users[chunk] is users[chunk - 1]
        if owner is None or not continues_run or not loads.has_space(chunk, owner):
            run_elements = size
            owner = loads.find_least_loaded(chunk, users[chunk].nodes)
        if owner is not None:
            loads.add_chunk(chunk, owner)
    spilled = [chunk for chunk in range(len(sizes)) if chunk not in loads.owners]
    for chunk in sorted(spilled, key=lambda chunk: -sizes[chunk]):
        owner = loads.find_least_loaded(chunk, np.arange(len(limits.speeds)))
        loads.add_chunk(chunk, loads.find_most_space() if owner is None else owner)
    return [loads.owners[chunk] for chunk in range(len(sizes))]


def encode_runs(owners: Sequence[int]) -> tuple[tuple[int, int], ...]:
    """Return `owners` as (chunk count, node index) runs."""
    return tuple((len(list(run)), node) for node, run in groupby(owners))


class _Loads:
    """What each node owns so far, and the space that it has left."""

    def __init__(
        self, sizes: Sequence[int], users: Sequence[ChunkUsers], limits: OwnerLimits
    ) -> None:
        self._sizes = sizes
        self._users = users
        self._limits = limits
        self._aligned_sizes = [align_size(4 * size) // 4 for size in sizes]
        self._disk_elements: list[int] = limits.disk_elements.tolist()
        self._free_bytes = limits.memory_bytes.copy()
        self.elements = np.zeros(len(limits.speeds), np.int64)
        self.owners: dict[int, int] = {}

    def has_space(self, chunk: int, node: int) -> bool:
        has_disk = self.elements.item(node) + self._sizes[chunk] <= self._disk_elements[node]
        return has_disk and self._get_bytes(chunk, node) <= self._free_bytes.item(node)

    def find_least_loaded(self, chunk: int, nodes: NDArray[np.int64]) -> int | None:
        if not len(nodes):
            return None
        elements = self.elements[nodes] + self._sizes[chunk]
        loads = elements / self._limits.speeds[nodes]
        if self.has_space(chunk, node := int(nodes[loads.argmin()])):
            return node
        needed_bytes = self._users[chunk].element_bytes[nodes] * self._aligned_sizes[chunk]
        is_full = needed_bytes > self._free_bytes[nodes]
        loads[is_full | (elements > self._limits.disk_elements[nodes])] = np.inf
        index = loads.argmin()
        return int(nodes[index]) if loads[index] < np.inf else None

    def find_most_space(self) -> int:
        free_elements = self._limits.disk_elements - self.elements
        return int(np.minimum(free_elements, self._free_bytes // OWNER_BYTES_PER_ELEMENT).argmax())

    def add_chunk(self, chunk: int, node: int) -> None:
        self.owners[chunk] = node
        self.elements[node] += self._sizes[chunk]
        self._free_bytes[node] -= self._get_bytes(chunk, node)

    def _get_bytes(self, chunk: int, node: int) -> int:
        return self._users[chunk].element_bytes.item(node) * self._aligned_sizes[chunk]

"""The division of each node's memory among resident shards, owned chunks and micro-batches."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from functools import partial
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.graph import Chunk
from soapstone.planner.memory.slots import RESERVED_FRACTION, SlotCounts
from soapstone.planner.problem import Problem
from soapstone.program.arena_layout import measure_worker_bytes
from soapstone.program.instructions import Compute, Template
from soapstone.program.lowering import Lowering
from soapstone.program.ownership import OwnerLimits, assign_owners, list_chunk_users
from soapstone.spec.checkpoint_steps import count_possible_checkpoints
from soapstone.spec.cluster import CATALOG_ENTRY_BYTES
from soapstone.spec.commit_streams import count_commit_streams
from soapstone.spec.store_buffers import estimate_transfer_bytes

_INSTRUCTION_BYTES = 300
_PASS_BYTES = 2000

_PEER_BYTES = 32 << 10
"""A peer's four connections with their ciphers, which take 25 KiB."""

_OWNED_CHUNK_BYTES = 4096

_STREAM_BYTES = 4 << 20
"""A further commit stream's buffers in the worker."""

_PROTECTED_FRACTIONS = (1 / 6, 0.0)
"""Owned chunks spill to other nodes to leave memory for the first of these parts of the useful
slots that is possible. With less than a sixth, nodes idle."""

_FIRST_STAGE_FRACTIONS = (2 / 3, 1 / 3)
"""The same for the first stage of a sliced pipeline, whose slots there limit the micro-batches in
flight. Later stages release their slots sooner, and own its chunks (journal/wait-causes.md)."""

_MIN_OWNER_SHARE = 0.1


class MemoryBudget:
    """The memory of all nodes for one strategy. `lowerings` are for training, then validation."""

    def __init__(self, problem: Problem, lowerings: Sequence[Lowering]) -> None:
        self._problem = problem
        self._stages = lowerings[0].strategy.stages
        hardware = problem.hardware
        nodes = range(len(problem.hardware))
        self._users = list_chunk_users(problem.graph, lowerings[0], len(nodes))
        self._templates: list[dict[int, Template]] = [{} for _ in nodes]
        for index, stage in enumerate(self._stages):
            for replica in stage.replicas:
                for node, template in zip(replica, lowerings[0].templates[index], strict=True):
                    self._templates[node][index] = template
        # A kept worker builds its next program before the collector frees the last one.
        program_bytes = 2 * (_estimate_program_bytes(lowerings) + len(nodes) * _PEER_BYTES)
        program_bytes += problem.worker_job_bytes
        program_bytes += _estimate_commit_bytes(problem)
        self._fixed_bytes = [hardware.get_fixed_bytes(node) + program_bytes for node in nodes]
        keys = [tuple(templates.values()) for templates in self._templates]
        self._measure_worker = partial(
            measure_worker_bytes,
            problem.graph,
            has_deltas=lowerings[0].strategy.has_weight_deltas,
            retains_gradients=lowerings[0].strategy.retains_gradients,
        )
        sizes = {key: self._measure_worker(key, 0, []) for key in set(keys)}
        total_bytes = np.array([node.memory_bytes for node in hardware.nodes])
        self._free_bytes = (total_bytes * (1 - RESERVED_FRACTION)).astype(int) - self._fixed_bytes
        self._free_bytes -= [sizes[key] + hardware.optional_bytes for key in keys]
        mean_chunk_count = len(problem.chunk_sizes) // len(nodes)
        self._free_bytes -= self._estimate_chunk_bytes(mean_chunk_count, mean_chunk_count)

    def measure_spare_bytes(
        self,
        slots: SlotCounts,
        least_bytes: NDArray[np.int64],
        previous_owners: Mapping[int, int],
        has_sliced_gradients: bool,
    ) -> tuple[NDArray[np.int64], list[int]]:
        """Return the memory that one slot in each stage, `least_bytes`, leaves, and the owners."""
        attempts = [fraction * slots.extra_bytes for fraction in _PROTECTED_FRACTIONS]
        if has_sliced_gradients:
            attempts[:0] = [
                np.maximum(attempts[0], fraction * slots.weighted_bytes)
                for fraction in _FIRST_STAGE_FRACTIONS
            ]
        for slot_bytes in attempts:
            spare_bytes = self._free_bytes - least_bytes
            protected = np.clip(spare_bytes, 0, slot_bytes).astype(int)
            owners = self.choose_owners(least_bytes + protected, previous_owners)
            for size, users, node in zip(
                self._problem.chunk_sizes, self._users, owners, strict=True
            ):
                spare_bytes[node] -= size * users.element_bytes[node]
            if all(spare_bytes + 1 >= protected):
                break
        return spare_bytes, owners

    def choose_owners(
        self, task_bytes: NDArray[np.int64], previous_owners: Mapping[int, int]
    ) -> list[int]:
        """Return owners for the memory that `task_bytes` leave. A slow node owns less."""
        problem = self._problem
        hardware = self._problem.hardware
        disk_bytes = np.array([node.disk_bytes for node in hardware.nodes])
        flop_seconds = [1 / node.gflops_per_core for node in hardware.nodes]
        columns = [hardware.nic_byte_seconds, hardware.disk_byte_seconds, flop_seconds]
        seconds = np.array(columns).T
        # Differences below a factor of 1.5 are within the noise of the nodes' measurements.
        speeds = np.minimum(1.0, 1.5 * (np.median(seconds, axis=0) / seconds).min(axis=1))
        # An equal owner exchanges as much for its chunks as for its replica. With this share, a
        # node whose bytes cost more ends the exchange together with the median node.
        costs = np.array([node.network_cpu_seconds_per_gb for node in hardware.nodes]).clip(1e-9)
        speeds = np.minimum(speeds, (2 * np.median(costs) / costs - 1).clip(_MIN_OWNER_SHARE))
        disk_elements = disk_bytes // problem.disk_bytes_per_element
        limits = OwnerLimits(self._free_bytes - task_bytes, disk_elements, speeds)
        return assign_owners(problem.chunk_sizes, self._users, limits, previous_owners)

    def measure_nodes(self, task_bytes: NDArray[np.int64], owners: Sequence[int]) -> list[int]:
        """Return each node's memory, with exactly its worker's arena."""
        graph = self._problem.graph
        owned = defaultdict[int, list[Chunk]](list)
        for chunk, owner in zip(graph.chunks, owners, strict=True):
            owned[owner].append(chunk)
        max_chunk_count = max(map(len, owned.values()))
        sizes = [
            self._measure_worker(templates.values(), int(task_bytes[node]), owned[node])
            + self._fixed_bytes[node]
            + self._estimate_chunk_bytes(len(owned[node]), max_chunk_count)
            for node, templates in enumerate(self._templates)
        ]
        hardware = self._problem.hardware
        return [
            max(size, min(size + hardware.optional_bytes, node.memory_bytes))
            for size, node in zip(sizes, hardware.nodes, strict=True)
        ]

    def _estimate_chunk_bytes(self, owned_count: int, partner_count: int) -> int:
        """Return the worker's objects for owned chunks, and the store's for a partner's too."""
        problem = self._problem
        stored_count = min(owned_count + partner_count, len(problem.chunk_sizes))
        step_count = 1 + problem.snapshot_interval + count_possible_checkpoints(problem.job)
        return owned_count * _OWNED_CHUNK_BYTES + stored_count * step_count * CATALOG_ENTRY_BYTES


def _estimate_commit_bytes(problem: Problem) -> int:
    """Return the memory of a node's replayers, its commit streams and its store's transfers.

    Every node may write to one store. One more replayer checks stored chains, also of other jobs.
    """
    hardware = problem.hardware
    core_count = max(node.cores for node in hardware.nodes)
    stream_count = count_commit_streams(core_count, problem.graph.parameter_count)
    replayer_count = 1 + (stream_count if problem.snapshot_interval > 1 else 0)
    transfer_bytes = estimate_transfer_bytes(len(hardware) * stream_count)
    return (
        replayer_count * problem.replayer_bytes
        + (stream_count - 1) * _STREAM_BYTES
        + transfer_bytes
    )


def _estimate_program_bytes(lowerings: Sequence[Lowering]) -> int:
    """Return a bound on the size of the Python objects in which a worker holds the program."""
    templates = [t for lowering in lowerings for stage in lowering.templates for t in stage]
    sliced = lowerings[0].sliced_templates.values()
    templates += {t for stages in sliced for t in chain(*stages.values())}
    phases = (instructions for template in templates for instructions in template.phases.values())
    counts = Counter(type(instruction) for instructions in phases for instruction in instructions)
    return counts.total() * _INSTRUCTION_BYTES + counts[Compute] * _PASS_BYTES

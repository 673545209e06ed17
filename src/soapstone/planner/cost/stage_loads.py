"""The time, traffic and memory of all stages of a layout, as arrays with one value a stage."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.planner.cost import rates
from soapstone.planner.cost.node_groups import GroupRates
from soapstone.planner.cost.operator_costs import Array, Column
from soapstone.planner.layout import Layout, Residency, sum_stage_costs
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_fill, get_micro_batch_count
from soapstone.program.ownership import OWNER_BYTES_PER_ELEMENT
from soapstone.spec.plan import ExchangeName, Phase

_SLOT_FRAGMENTATION = 1.15
"""The size of a slot over that of its buffers."""

_TEMPORARY_WEIGHT_COUNT = 4
"""A task holds this many of its weights or accumulators that are not resident."""


class Traffic(NamedTuple):
    """The elapsed time of transfers, and the time that they take from the cores of each node."""

    seconds: Array
    core_seconds: Array


class StageLoads:
    """Each stage on a replica of its group's mean speed. Times are for one micro-batch.

    Tasks take `busy_seconds[phase]` from the cores, and last `task_seconds[phase]`. An input takes
    `transfer_seconds` to arrive, and a node's links are busy for `link_seconds` beside the tasks.
    `fetch` and `flush` happen once a step. Each rack's uplink is busy in a step for
    `uplink_seconds`.
    """

    def __init__(self, problem: Problem, layout: Layout) -> None:
        self._problem = problem
        self._layout = layout
        self.stages, cuts = layout.list_stages()
        self._groups = {g: n for n, g in enumerate(dict.fromkeys(s.group for s in self.stages))}
        self.group_indices = np.array([self._groups[stage.group] for stage in self.stages])
        self.groups = GroupRates(*np.array([g.rates for g in self._groups])[self.group_indices].T)
        self._residency = np.array([stage.residency for stage in self.stages])
        self.is_deferred = np.array([stage.is_deferred for stage in self.stages])
        self._costs = costs = sum_stage_costs(self.stages, cuts).T
        is_with_head = layout.shares_head or not self.group_indices[-1]
        if self.stages[1:] and is_with_head and problem.has_tied_weights:
            # The head's weights serve as the embedding too.
            columns = [Column.WEIGHT_ELEMENTS, Column.OWNED_ELEMENTS]
            costs[columns, 0] -= self.stages[0].style.costs[0, columns]
        self.owned_elements = costs[Column.OWNED_ELEMENTS] / self.groups.replica_count
        self._delegated_fractions = self._delegate_chunks(cuts)
        live_bytes = np.take(problem.structure.live_bytes, cuts) * layout.tokens
        packed_bytes = np.take(problem.structure.packed_bytes, cuts) * layout.tokens
        input_counts, output_counts = (
            [s.style.shard_counts[cut] for s, cut in zip(self.stages, ends, strict=False)]
            for ends in (cuts, cuts[1:])
        )
        self._measure_tasks(packed_bytes[:-1] / input_counts, packed_bytes[1:] / output_counts)
        self._gradient_scales = problem.compute_gradient_scales(cuts)
        self._measure_exchanges()
        self._measure_memory(live_bytes[:-1] / input_counts + live_bytes[1:] / output_counts)
        self._measure_uplinks(packed_bytes[:-1])

    def _delegate_chunks(self, cuts: Sequence[int]) -> Array:
        """Move the layout's delegated elements to the last stage. Return each stage's fraction."""
        delegated = self._layout.delegated_operators
        if not delegated:
            return np.zeros(len(self.stages))
        element_counts = self.stages[0].style.prefix_costs[:, Column.OWNED_ELEMENTS]
        moved = np.diff(element_counts[np.clip(cuts, delegated.start, delegated.stop)])
        fractions: Array = moved / np.diff(element_counts[list(cuts)]).clip(1)
        node_counts = self.groups.replica_count * self.groups.width
        moved = fractions * self.owned_elements
        self.owned_elements -= moved
        self.owned_elements[-1] += moved @ node_counts / node_counts[-1]
        return fractions

    def _measure_tasks(self, input_bytes: Array, output_bytes: Array) -> None:
        groups = self.groups
        costs = self._costs
        fill = get_fill(self._problem.job, self._layout.tokens)
        moved_bytes = fill * (input_bytes + output_bytes)
        copy_seconds = rates.MEMORY_SECONDS_PER_BYTE * groups.thread_scale * groups.core_share
        cut_seconds = moved_bytes * (groups.remote_core_seconds / 2 + copy_seconds)
        cut_seconds += (moved_bytes > 0) * (
            2 * rates.POST_SECONDS + groups.message_seconds * groups.core_share
        )
        rank_seconds = costs[Column.TRANSFER_BYTES] * groups.rank_seconds / 2
        rank_seconds += costs[Column.TRANSFER_COUNT] * groups.message_seconds / 2
        rank_seconds += costs[Column.TRANSFER_ROUNDS] * groups.round_trip_seconds / 2
        # A task lasts until the slowest of its ranks ends.
        jitter = 1 + rates.TASK_JITTER * np.sqrt(np.log(groups.width))
        self.task_seconds = costs[: len(Phase)] * jitter / groups.mean_speed
        self.task_seconds[:2] += cut_seconds + rank_seconds
        # A second lane computes during the transfers between ranks.
        self._has_lanes = (self._residency == Residency.BOTH) & (groups.width > 1)
        self._has_lanes &= self._layout.lane_count > 1
        hidden_seconds = rank_seconds - costs[Column.TRANSFER_BYTES] * groups.rank_core_seconds / 2
        self.busy_seconds = self.task_seconds.copy()
        self.busy_seconds[:2] -= self._has_lanes * np.minimum(
            hidden_seconds, self.task_seconds[:2] - hidden_seconds
        )
        self.task_seconds = np.where(
            self._has_lanes, self._layout.lane_count * self.busy_seconds, self.task_seconds
        )
        self.link_seconds = moved_bytes * groups.remote_seconds
        self.link_seconds += 2 * rank_seconds * self._has_lanes
        self.transfer_seconds = fill * input_bytes * groups.remote_seconds / 2
        self.transfer_seconds += (input_bytes > 0) * (
            groups.round_trip_seconds + groups.message_seconds
        )

    def _measure_exchanges(self) -> None:
        """Add the weights and gradients that are not resident to the tasks that move them."""
        groups = self.groups
        costs = self._costs
        busy = self.busy_seconds
        owned = self.owned_elements
        weights = costs[Column.WEIGHT_ELEMENTS]
        remote = costs[Column.EXCHANGED_ELEMENTS] * (1 - owned / weights.clip(1)).clip(0)
        remote *= 1 - self._delegated_fractions / 2  # Such a node sends or receives, but not both.
        has_weights = self._residency > Residency.NONE
        has_sums = self._residency == Residency.BOTH
        fetch = self._get_exchange(remote, has_weights, is_flush=False)
        flush = self._get_exchange(remote, has_sums, is_flush=True)
        wait_seconds = costs[Column.WEIGHT_COUNT] * groups.round_trip_seconds / 2 * (remote > 0)
        byte_seconds = rates.MEMORY_SECONDS_PER_BYTE * groups.thread_scale
        seconds = busy + np.array([fetch.core_seconds, fetch.core_seconds, flush.core_seconds])
        seconds[:2] += 8 * owned * byte_seconds
        seconds[2] += (8 * weights + 32 * owned * groups.core_share) * byte_seconds
        seconds[:2] = np.maximum(seconds[:2], fetch.seconds + wait_seconds)
        overlap_seconds = np.where(has_weights, busy[1], seconds[1]) * ~self.is_deferred
        seconds[2] = np.maximum(seconds[2], flush.seconds + wait_seconds - overlap_seconds)
        added_seconds = (seconds - busy) * ~np.array([has_weights, has_weights, has_sums])
        for times in (self.busy_seconds, self.task_seconds):
            times += added_seconds
            times[1] += times[2] * ~self.is_deferred
            times[2] *= self.is_deferred
        prepared_bytes = costs[Column.EXCHANGED_ELEMENTS] * self._problem.prepared_bytes
        core_seconds = (
            prepared_bytes * rates.PREPARE_BYTES_PER_BYTE * byte_seconds * groups.core_share
        )
        self.fetch = Traffic(fetch[0] * has_weights, (fetch[1] + core_seconds) * has_weights)
        self.flush = Traffic(*(values * has_sums for values in flush))

    def _get_exchange(
        self, elements: Array, is_resident: NDArray[np.bool_], is_flush: bool
    ) -> Traffic:
        """Return the cost of a fetch or flush of `elements` between each node and their owners."""
        problem = self._problem
        groups = self.groups
        names: tuple[ExchangeName, ...] = ("direct", self._layout.exchange)
        table = [
            [
                (*problem.get_format(flag, is_flush), *group.get_exchange_cost(names[flag])[:2])
                for flag in (False, True)
            ]
            for group in self._groups
        ]
        rows = np.array(table)[self.group_indices, is_resident.astype(int)]
        element_bytes, element_seconds, byte_seconds, core_byte_seconds = rows.T
        element_bytes *= self._gradient_scales if is_flush else 1.0
        message_seconds = elements / problem.mean_chunk_elements * groups.message_seconds
        pack_seconds = elements * element_seconds * groups.thread_scale
        # Some owners have one chunk more than others, and exchange it with every replica.
        skew = problem.mean_chunk_elements * (groups.replica_count - 1) / 2 / elements.clip(1)
        seconds = np.maximum(
            elements * element_bytes * byte_seconds + message_seconds, pack_seconds
        )
        return Traffic(
            (1 + skew.clip(0, 1)) * seconds,
            elements * element_bytes * core_byte_seconds
            + (message_seconds + 2 * pack_seconds) * groups.core_share,
        )

    def _measure_memory(self, cut_bytes: Array) -> None:
        costs = self._costs
        weights = self._costs[Column.WEIGHT_ELEMENTS]
        element_sizes = np.cumsum([0, *self._problem.resident_bytes])
        element_bytes = element_sizes[self._residency]
        self.resident_bytes = element_bytes * weights
        self.owned_bytes = self.owned_elements * (OWNER_BYTES_PER_ELEMENT - element_bytes)
        kept_bytes = costs[Column.KEPT_BYTES] * self.is_deferred
        self.slot_bytes = (
            _SLOT_FRAGMENTATION * np.maximum(costs[Column.SAVED_BYTES], kept_bytes) + 2 * cut_bytes
        )
        fraction = (_TEMPORARY_WEIGHT_COUNT / costs[Column.WEIGHT_COUNT].clip(1)).clip(0, 1)
        self.scratch_bytes = costs[Column.SCRATCH_BYTES] * (1 + self._has_lanes)
        self.scratch_bytes += fraction * (element_sizes[-1] - element_bytes) * weights

    def _measure_uplinks(self, input_bytes: Array) -> None:
        self.uplink_seconds = np.zeros(1)
        if not (byte_seconds := self._problem.hardware.uplink_byte_seconds):
            return
        exchanges = [group.get_exchange_cost(self._layout.exchange) for group in self._groups]
        shares, rank_seconds, exchange_seconds = np.array(
            [
                (
                    group.rack_shares,
                    group.rank_cost.uplink_seconds,
                    cost.uplink_seconds / cost.seconds,
                )
                for group, cost in zip(self._groups, exchanges, strict=True)
            ]
        )[self.group_indices].swapaxes(0, 1)
        earlier = np.roll(shares, 1, axis=0)
        crossing = (earlier + shares - 2 * earlier * shares) * input_bytes[:, None] * byte_seconds
        self.transfer_seconds = np.maximum(
            self.transfer_seconds, crossing.max(axis=1) * self.groups.replica_count
        )
        count = get_micro_batch_count(self._problem.job, self._layout.tokens)
        rank_bytes = count / self.groups.replica_count * self._costs[Column.TRANSFER_BYTES]
        other_seconds = (self.fetch.seconds + self.flush.seconds) @ exchange_seconds
        self.uplink_seconds = (
            count * crossing.sum(axis=0) + rank_bytes @ rank_seconds + other_seconds
        )

"""Step times without imbalance or contention: of a shape, and of any plan at all."""

from functools import cache
from math import ceil, inf
from typing import Literal, NamedTuple

import numpy as np

from soapstone.planner.cost import rates
from soapstone.planner.cost.hardware import Domain
from soapstone.planner.cost.operator_costs import Costs
from soapstone.planner.cost.prices import get_exchange_prices, get_transfer_prices
from soapstone.planner.effort import Operation
from soapstone.planner.memory.estimate import get_owner_bytes
from soapstone.planner.problem import Problem
from soapstone.planner.search.shapes import Shape, ShapeBuilder
from soapstone.planner.search.styles import Style
from soapstone.planner.simulator.step import get_update_seconds
from soapstone.planner.workload import get_micro_batch_count, get_step_tokens, list_token_budgets
from soapstone.spec.plan import Split


class LowerBound(NamedTuple):
    """No plan has a step below `seconds`, because of `resource`."""

    seconds: float
    resource: Literal["compute", "the dependency chain", "disks", "links"]


def compute_lower_bound(problem: Problem) -> LowerBound:
    """Return the largest of the bounds from all cores, one token block, all disks and all links."""
    hardware = problem.hardware
    operators = problem.graph.operators
    tokens = list_token_budgets(problem.job)[-1]
    costs = problem.get_costs(tokens)
    rows = costs.list_costs(0, [Split()] * len(operators))
    seconds = rows[:, Costs._fields.index("useful_seconds")]
    work_seconds = seconds.sum() * get_micro_batch_count(problem.job, tokens)
    work_seconds += get_update_seconds(problem, problem.graph.parameter_count)
    # Two of a token block's three phases pass each operator in turn, on a limited number of shards.
    shard_counts = [np.prod([d.max_degree for d in op.dimensions]) for op in operators]
    chain_seconds = 2 / 3 * (seconds / shard_counts).sum() / costs.budget.max_degree
    stored_bytes = problem.graph.parameter_count * problem.written_bytes_per_element
    disk_rate, link_rate = (
        (1 / byte_seconds / hardware.sum_by_domain(domain, np.ones((1, len(hardware))))).sum()
        for domain, byte_seconds in (
            (Domain.DISK, hardware.disk_byte_seconds),
            (Domain.HOST, hardware.nic_byte_seconds),
        )
    )
    sent_bytes = rates.GRADIENT_BYTES_PER_ELEMENT * problem.graph.parameter_count
    return max(
        LowerBound(float(work_seconds / hardware.speeds.sum()), "compute"),
        LowerBound(float(chain_seconds / hardware.speeds.max()), "the dependency chain"),
        LowerBound(float(min(2, len(hardware)) * stored_bytes / disk_rate), "disks"),
        LowerBound(
            float(sent_bytes * (hardware.domain_counts[Domain.HOST] > 1) / link_rate), "links"
        ),
    )


class Terms(NamedTuple):
    """A shape's step time with perfect balance and order, and the seconds of what it may lose."""

    least: float
    fill: float = 0.0  # One pass of a micro-batch through all groups.
    hops: float = 0.0  # Its transfers between all stages.
    exchange: float = 0.0  # The fetch and flush of one stage.
    imbalance: float = 0.0  # The busiest group's excess.
    remainder: float = 0.0  # A micro-batch more on a replica.
    rank_transfers: float = 0.0
    link_queues: float = 0.0
    slot_queues: float = 0.0
    trip_queues: float = 0.0


class ShapeBound(NamedTuple):
    """`terms.least` is infinite if the shape cannot fit. With `lacks_slots`, memory matters."""

    terms: Terms
    lacks_slots: bool
    balanced_seconds: float = inf  # Of computing and of sending activations.

    @property
    def seconds(self) -> float:
        """The least step time."""
        return self.terms.least


class ShapeBounds:
    """Optimistic step times, which decide the order in which shapes are simulated."""

    def __init__(self, problem: Problem, builder: ShapeBuilder) -> None:
        self._problem = problem
        self._builder = builder
        self._get_nodes = cache(self._measure_nodes)
        self._get_transfers = cache(self._measure_transfers)
        self.get_bound = cache(self._compute_bound)
        self._cut_bytes = problem.structure.live_bytes[-2] * get_step_tokens(problem.job)
        flops = np.array(problem.structure.operator_flops)
        self._operator_fraction = float((flops[:-1] ** 2).sum() / max(1, flops.sum() ** 2))
        self.head_fraction = float(flops[-1] / flops.sum())
        self._update_seconds = get_update_seconds(problem, problem.graph.parameter_count)

    def _measure_nodes(self, pool_index: int, node_count: int, width: int) -> list[float]:
        """Return the replicas' mean speed and arena, top speed, and worst link over the median."""
        hardware = self._problem.hardware
        nodes = self._builder.select_nodes(pool_index, node_count - node_count % width)
        speeds = hardware.speeds[nodes].reshape(-1, width).min(axis=1)
        arena_bytes = (hardware.memory_bytes - hardware.fixed_bytes)[nodes].mean()
        links = np.array([hardware.nic_byte_seconds, hardware.uplink_byte_seconds + 1e-30])
        link_ratio = (links[:, nodes].max(axis=1) / np.median(links, axis=1)).max()
        return list(map(float, (speeds.mean(), arena_bytes, speeds.max(), link_ratio)))

    def _measure_transfers(
        self, style: Style, replica_count: int
    ) -> tuple[Costs, float, float, float]:
        """Return the costs, rank transfers' seconds, and an exchange's elapsed and core seconds."""
        costs = self._builder.styles.get_splits(style).total
        shard_fraction = costs.shard_elements / max(1, costs.parameter_elements)
        copy_count = replica_count * style.width * shard_fraction
        elapsed, cores = get_exchange_prices(self._problem, max(1, round(copy_count)))
        rank_prices = get_transfer_prices(self._problem, style.width)
        return costs, float(rank_prices @ costs), float(elapsed @ costs), float(cores @ costs)

    def _count_slots(self, shape: Shape, costs: Costs, depth: float, arena_bytes: float) -> float:
        """Return the micro-batches that fit into all stages of a pipeline of `depth` replicas."""
        residency = shape.resident_weights, shape.resident_accumulators
        owned_count = self._problem.graph.parameter_count / shape.node_count
        owned_bytes = owned_count * get_owner_bytes(self._problem, *residency)
        free_bytes = depth * (arena_bytes - owned_bytes)
        free_bytes -= shape.resident_weights * costs.resident_weight_bytes
        free_bytes -= shape.resident_accumulators * costs.resident_accumulator_bytes
        deferred_bytes = shape.defer_weight_gradients * costs.deferred_bytes
        return free_bytes / max(1, costs.saved_bytes, deferred_bytes)

    def _compute_bound(self, shape: Shape) -> ShapeBound:
        """All values without a unit in their names are seconds."""
        problem = self._problem
        problem.effort.add(Operation.BOUND_SHAPE)
        width = shape.style.width
        depth = shape.group_count * shape.node_count / (shape.replica_count * width)
        lap_count = shape.lap_count
        count = get_micro_batch_count(problem.job, shape.style.tokens)
        nodes = self._get_nodes(shape.pool_index, shape.node_count, width)
        speed, arena_bytes, top_speed, link_ratio = nodes
        size, larger_count = divmod(shape.replica_count, shape.group_count)
        sizes = (larger_count, size + 1), (shape.group_count - larger_count, size)
        rate = lap_count * sum(n / ceil(count * lap_count / replicas) for n, replicas in sizes)
        share = max(count / shape.replica_count, speed / rate / top_speed) * shape.group_count
        costs, ranks, exchange, exchange_cores = self._get_transfers(shape.style, size)
        if (slot_count := self._count_slots(shape, costs, depth, arena_bytes)) < 1:
            return ShapeBound(Terms(inf), True)
        hop, hop_cores = (
            (self._cut_bytes / count / width * seconds + 2 * rates.MESSAGE_SECONDS) * (depth > 1)
            for seconds in problem.get_hop_seconds(size * width)
        )
        hop_count = share * 2 * (lap_count - 1 / depth)
        gather_count = 1.5 - shape.resident_weights - shape.resident_accumulators / 2
        task = costs.compute_seconds / speed + gather_count * exchange_cores
        overlap_count = 1 if gather_count else shape.policy.workspace_count
        task = max(task, gather_count * exchange, (task + ranks) / overlap_count)
        busy = (share * task + exchange_cores) / depth + hop_count * hop_cores
        travel = (ranks + depth * lap_count * hop) / 2
        forward = costs.forward_seconds / speed + travel
        backward = sum(costs[1 : 3 - shape.defer_weight_gradients]) / speed + travel
        # By Little's law. The mean stage of a group holds a micro-batch for this part of its trip.
        held = (forward + backward) * (lap_count + 1) / (2 * lap_count)
        stalled = share / slot_count * (held + task / depth) * (depth > 1)
        forward /= shape.policy.slice_count if width == 1 else 1
        link = hop_count * hop + (share * ranks + exchange) / depth
        trip = forward + backward + busy / lap_count / 3 * (depth > 1)
        head = share * task * self.head_fraction * (not shape.has_head_stage)
        fill_fraction = (1 - 1 / depth) / lap_count
        idle = fill_fraction * (forward + backward / (1 + 3 * shape.defer_weight_gradients))
        least = max(max(busy, head, stalled) + idle, link, trip, rates.COMMIT_SECONDS)
        terms = Terms(
            least + self._update_seconds / speed / shape.node_count,
            (forward + backward) * fill_fraction,
            2 * depth * lap_count * (hop + problem.hardware.get_round_trip_seconds()),
            exchange / depth / lap_count + max(0.0, link_ratio * link - least),
            busy * (depth - 1) * self._operator_fraction / 2,
            (ceil(share) - share + (top_speed > speed) / 2) * task / depth / lap_count,
            share * ranks / depth / 2,
            *(least * (part / least) ** 3 / 3 for part in (link, stalled, trip)),
        )
        balanced = share * costs.compute_seconds / speed / depth + hop_count * hop_cores
        return ShapeBound(terms, 2 * stalled > busy or slot_count < 2, balanced)

    def measure_terms(self, shape: Shape) -> Terms:
        """Return the terms of `shape` with the imbalance of its actual cuts and groups."""
        problem = self._problem
        count = get_micro_batch_count(problem.job, shape.style.tokens)
        byte_seconds = problem.get_hop_seconds(shape.node_count).cores
        seconds = np.zeros(len(problem.hardware))
        inbound_bytes = 0.0
        for load in problem.list_loads(self._builder.build_strategy(shape)):
            speeds = load.get_replica_speeds(problem.hardware.speeds)
            sending = (inbound_bytes + load.outbound.rank_bytes) / 2 * byte_seconds / len(speeds)
            nodes = np.array(load.stage.replicas)
            seconds[nodes] += load.costs.compute_seconds / speeds.sum() + sending
            inbound_bytes = load.outbound.rank_bytes
        terms, _, balanced_seconds = self.get_bound(shape)
        return terms._replace(imbalance=2 * max(0.0, count * seconds.max() - balanced_seconds))

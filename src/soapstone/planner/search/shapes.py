"""The second level of the search: a few numbers that determine a strategy's nodes and stages."""

from collections.abc import Sequence
from functools import cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from soapstone.planner.cost.hardware import Domain, Floats, Hardware, Indices, Replicas
from soapstone.planner.cost.prices import COMPUTE_PRICES
from soapstone.planner.memory.slots import Policy
from soapstone.planner.problem import RATE_NOISE_RATIO, Problem
from soapstone.planner.search.cuts import StageCutter
from soapstone.planner.search.styles import Style, Styles
from soapstone.spec.plan import ExchangeName, Stage, Strategy


class Shape(NamedTuple):
    """The `replica_count` fastest replicas of a node pool, in groups of `lap_count` stages each.

    With `is_looped`, each lap passes the groups in the same order; otherwise laps alternate. A lap
    has `lap_ratio` times the work of the previous one, and the first group `taper` more than the
    last. Groups are consecutive replicas, or interleaved if `is_striped`. The head is a stage of
    its own on all replicas with `shares_head`, or on `head_replica_count` replicas of `head_width`.
    With `embeds_with_head`, the embedding is a stage on the last stage's replicas. With
    `is_resized`, groups get replicas by the work that the cuts for equal sizes give them.
    """

    style: Style
    replica_count: int
    group_count: int = 1
    lap_count: int = 1
    pool_index: int = 0
    resident_weights: bool = True
    resident_accumulators: bool = True
    defer_weight_gradients: bool = False
    exchange: ExchangeName = "direct"
    policy: Policy = Policy()
    is_looped: bool = True
    lap_ratio: float = 1.0
    taper: float = 0.0
    cut_weight: float = 1.0
    is_resized: bool = False
    is_striped: bool = False
    is_reversed: bool = False
    shares_head: bool = False
    head_replica_count: int = 0
    head_width: int = 1
    embeds_with_head: bool = False

    @property
    def has_head_stage(self) -> bool:
        """Whether the head is a stage of its own."""
        return self.shares_head or self.head_replica_count > 0

    @property
    def stage_count(self) -> int:
        """The number of stages, the head's included."""
        return self.group_count * self.lap_count + self.has_head_stage + self.embeds_with_head

    @property
    def node_count(self) -> int:
        """The number of nodes that compute."""
        return self.replica_count * self.style.width + self.head_replica_count * self.head_width


def list_exchange_names(hardware: Hardware) -> list[ExchangeName]:
    """Return the topologies that can be the fastest. A ring never is (journal/relays.md)."""
    names: list[ExchangeName] = ["direct"]
    if 1 < hardware.domain_counts[Domain.HOST] < len(hardware):
        names.append("host")
    if hardware.uplink_byte_seconds.any():
        names.append("rack")
    return names


def set_exchange(strategy: Strategy, name: ExchangeName, hardware: Hardware) -> Strategy:
    """Return `strategy` with resident weights and gradients on the topology `name`."""
    hosts = tuple(hardware.domains[Domain.HOST].tolist()) if name in ("host", "rack") else ()
    racks = tuple(hardware.domains[Domain.RACK].tolist()) if name == "rack" else ()
    if racks and len(set(hosts)) == len(hosts):
        hosts = ()
    return replace(strategy, gradient_exchange=name, racks=racks, hosts=hosts)


def order_nodes(hardware: Hardware) -> Indices:
    """Order the nodes by speed, keeping those of a host together, and of a rack if that matters.

    Slow nodes come first: they get few operators, which leaves memory for the many micro-batches
    that early stages hold.
    """
    keys: list[np.ndarray] = [hardware.memory_bytes, hardware.speeds]
    has_racks = hardware.uplink_byte_seconds.any() or hardware.cluster.cross_rack_round_trip_ms
    for domain in (Domain.HOST, Domain.RACK) if has_racks else (Domain.HOST,):
        values = np.array([np.ones(len(hardware)), -hardware.memory_bytes, hardware.speeds])
        counts, *sums = hardware.sum_by_domain(domain, values)
        keys += [hardware.domains[domain], *(np.round(total / counts, 9) for total in sums)]
    return np.lexsort(keys)


def list_node_pools(hardware: Hardware) -> list[Indices]:
    """Return all nodes in order, and the subsets without each class of much weaker nodes."""
    order = order_nodes(hardware)
    pools = {order.tobytes(): order}
    uplink_rates = 1 / hardware.uplink_byte_seconds.clip(1e-30)
    link_rates = 1 / hardware.nic_byte_seconds
    for values in (hardware.speeds, hardware.memory_bytes, link_rates, uplink_rates):
        threshold = values.min()
        while len(stronger := values[values > threshold * RATE_NOISE_RATIO]):
            threshold = stronger.min()
            for pool in list(pools.values())[:4]:
                if len(subset := pool[values[pool] >= threshold]):
                    pools[subset.tobytes()] = subset
    return sorted(pools.values(), key=lambda pool: -hardware.speeds[pool].sum())[:6]


class ShapeBuilder:
    """Turns shapes into strategies."""

    def __init__(self, problem: Problem) -> None:
        self._problem = problem
        self._hardware = problem.hardware
        self.styles = Styles(problem)
        self.pools = list_node_pools(problem.hardware)
        self.select_nodes = cache(self._select_nodes)
        self._get_stages = cache(self._place_stages)

    def _select_nodes(self, pool_index: int, node_count: int) -> Indices:
        """Return the fastest `node_count` nodes of a pool, in its order."""
        pool = self.pools[pool_index]
        fastest = np.argsort(-self._hardware.speeds[pool], kind="stable")[:node_count]
        return pool[np.sort(fastest)]

    def build_strategy(self, shape: Shape) -> Strategy:
        """Return the strategy of `shape`, which has at most one stage for each operator."""
        placed = shape._replace(policy=Policy(), exchange="direct")
        stages = self._get_stages(placed)
        strategy = Strategy(stages, shape.style.tokens)
        return set_exchange(strategy, shape.exchange, self._hardware)

    def _place_stages(self, shape: Shape) -> tuple[Stage, ...]:
        style = shape.style
        nodes = self.select_nodes(shape.pool_index, shape.node_count)
        nodes = nodes[::-1] if shape.is_reversed else nodes
        replicas = nodes[: shape.replica_count * style.width].reshape(-1, style.width)
        splits, rows, _ = self.styles.get_splits(style)
        steps = (1 if shape.is_looped or lap % 2 == 0 else -1 for lap in range(shape.lap_count))
        group_indices = [index for step in steps for index in range(shape.group_count)[::step]]
        loads: Floats = np.ones(shape.group_count)
        groups = self._divide_replicas(shape, replicas, loads, np.ones(len(replicas)))
        cuts = self._cut_stages(shape, groups, group_indices)
        if shape.is_resized:
            seconds = np.add.reduceat((rows[: cuts[-1]] * COMPUTE_PRICES).sum(axis=1), cuts[:-1])
            loads = np.bincount(group_indices, seconds) / _list_group_weights(shape)
            speeds = self._hardware.speeds[replicas].min(axis=1)
            groups = self._divide_replicas(shape, replicas, loads, speeds)
            cuts = self._cut_stages(shape, groups, group_indices)
        spans = zip(group_indices, pairwise(cuts), strict=True)
        parts = [(splits[start:stop], groups[index]) for index, (start, stop) in spans]
        if shape.head_replica_count:
            splits = self.styles.get_splits(Style(style.tokens, shape.head_width, None)).splits
            replicas = nodes[replicas.size :].reshape(-1, shape.head_width)
        if shape.has_head_stage:
            parts.append((splits[-1:], _freeze_replicas(replicas)))
        if shape.embeds_with_head:
            parts.insert(0, (splits[:1], parts[-1][1]))
        residency = shape.resident_weights, shape.resident_accumulators
        return tuple(Stage(*part, *residency, shape.defer_weight_gradients) for part in parts)

    def _divide_replicas(
        self, shape: Shape, replicas: Indices, loads: Floats, capacities: Floats
    ) -> list[Replicas]:
        """Return a group for each of `loads`, with about that part of the `capacities`."""
        group_count = len(loads)
        if shape.is_striped:
            members: list[list[int]] = [[] for _ in loads]
            totals = np.zeros(group_count)
            speeds = self._hardware.speeds[replicas].min(axis=1)
            for index in np.argsort(-speeds, kind="stable").tolist():
                group = (totals / loads).argmin()
                members[group].append(index)
                totals[group] += speeds[index]
            return [_freeze_replicas(replicas[sorted(indices)]) for indices in members]
        edges = np.append(0, capacities.cumsum()) / capacities.sum()
        targets = loads.cumsum() / loads.sum()
        stops = [0]
        for index, stop in enumerate(np.abs(edges - targets[:, None]).round(9).argmin(axis=1), 1):
            stops.append(min(max(stop, stops[-1] + 1), len(replicas) - group_count + index))
        return [_freeze_replicas(replicas[start:stop]) for start, stop in pairwise(stops)]

    def _cut_stages(
        self, shape: Shape, groups: list[Replicas], group_indices: Sequence[int]
    ) -> list[int]:
        rows = self.styles.get_splits(shape.style).rows
        operators = range(shape.embeds_with_head, len(rows) - shape.has_head_stage)
        if len(group_indices) == 1:
            return [operators.start, operators.stop]
        lap_shares = shape.lap_ratio ** np.arange(shape.lap_count)
        shares = np.outer(lap_shares / lap_shares.sum(), _list_group_weights(shape))
        drafts = [(groups[g], shares[i // len(groups), g]) for i, g in enumerate(group_indices)]
        options = shape.resident_accumulators, shape.cut_weight
        cutter = StageCutter(self._problem, shape.style.tokens, rows, operators, drafts, *options)
        return cutter.find_cuts()


def _list_group_weights(shape: Shape) -> Floats:
    return 1 + shape.taper * np.linspace(0.5, -0.5, shape.group_count)


def _freeze_replicas(replicas: Indices) -> Replicas:
    return tuple(map(tuple, replicas.tolist()))

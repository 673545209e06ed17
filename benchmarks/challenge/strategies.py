"""Strategies as an expert would write them, and local changes of any strategy."""

from functools import cache
from itertools import chain, groupby, pairwise
from math import gcd, prod
from random import Random

import numpy as np
from msgspec.structs import replace

from soapstone.planner.cost.stage_load import list_starts
from soapstone.planner.memory.slots import Policy
from soapstone.planner.problem import Problem
from soapstone.planner.search.shapes import set_exchange
from soapstone.planner.search.splits import list_splits
from soapstone.planner.search.styles import Style, Styles
from soapstone.planner.workload import list_token_budgets
from soapstone.spec.plan import Split, Stage, Strategy

POLICY_VALUES = {
    "slice_count": (1, 2, 4, 8, 16, 32, 64),
    "sliced_rounds": (1, 2, 4, 16, 64),
    "workspace_count": (1, 2, 3, 4, 6),
    "weight_gradient_batch_size": (1, 2, 4, 8, 16),
    "slot_ratio": (0.5, 1.0, 2.0, 4.0),
    "is_breadth_first": (False, True),
}
_STAGE_OPTIONS = ("resident_weights", "resident_accumulators", "defer_weight_gradients")
_SPLIT_KINDS = ("heads", "zigzag", None, 0, 0, 1, 3)


def get_node_class(node):
    """Return `node` without its name and location."""
    return replace(node, name="", host="", rack=None)


def form_replicas(nodes, width):
    return tuple(tuple(nodes[i : i + width]) for i in range(0, len(nodes) - width + 1, width))


@cache
def _assign_shards(works, speeds):
    """Return a rank for each of the ascending `works`, by the longest-processing-time rule."""
    loads = np.zeros(len(speeds))
    ranks = []
    for work in reversed(works):
        ranks.append(int(((loads + work) / speeds).argmin()))
        loads[ranks[-1]] += work
    return tuple(rank for _, rank in sorted(zip(works, reversed(ranks), strict=True)))


class StrategySampler:
    """Draws hand-built strategies, and neighbors of a strategy."""

    def __init__(self, problem: Problem, random: Random) -> None:
        self._problem = problem
        self._random = random
        self._styles = Styles(problem)
        self.build_splits = cache(self._build_splits)
        self._budgets = list_token_budgets(problem.job)

    def _build_splits(self, tokens, width, kind, level):
        """Cut attention by "heads" and all else by tokens, or as `Style.frontier_index` says.

        With "zigzag", each rank gets an early and a late token shard of the causal attention.
        """
        if not isinstance(kind, str):
            return self._styles.get_splits(Style(tokens, width, kind, level)).splits
        usual = self.build_splits(tokens, width, 0, level)
        if 2 * width > self._problem.get_costs(tokens).budget.max_degree:
            return usual
        splits = []
        for operator, split in zip(self._problem.graph.operators, usual, strict=True):
            is_core = operator.name.endswith(".core")
            degree = gcd(width, operator.dimensions[0].max_degree) if is_core else 1
            degrees = (degree,) if degree > 1 else ()
            ranks = np.arange(width).reshape(-1, degree)
            if is_core and kind == "zigzag" and degree < width:
                ranks = np.vstack([ranks, ranks[::-1]])
            splits.append(
                Split(len(ranks), degrees, tuple(ranks.ravel().tolist()), split.recompute)
            )
        return tuple(splits)

    def build_weighted_splits(self, tokens, replicas, kind, level, least_count):
        """Give the slowest rank `least_count` shards, and the others more by their speeds."""
        speeds = self._problem.hardware.speeds[np.array(replicas)].min(axis=0)
        counts = (least_count * speeds / speeds.min()).round().clip(1).astype(int)
        ranks = np.repeat(range(len(counts)), counts // gcd(*counts)).tolist()
        if len(ranks) == len(counts) or len(ranks) > 64:
            return self.build_splits(tokens, len(counts), kind, level)
        splits = self.build_splits(tokens, len(ranks), kind, level)
        return tuple(replace(s, ranks=tuple(ranks[rank] for rank in s.ranks)) for s in splits)

    def build_balanced_splits(self, tokens, replicas, level, shard_ratio):
        """Cut into a power of two of shards, which are equal, and deal them by work and speed."""
        speeds = self._problem.hardware.speeds[np.array(replicas)].min(axis=0)
        usual = self.build_splits(tokens, len(speeds), 0, level)
        count = shard_ratio << (len(speeds) - 1).bit_length()
        if len(speeds) == 1 or count > min(128, self._problem.get_costs(tokens).budget.max_degree):
            return usual
        splits = []
        for operator, split in zip(self._problem.graph.operators, usual, strict=True):
            degrees = ()
            works = (1,) * count
            if operator.name.endswith(".core"):
                degrees = (gcd(count, operator.dimensions[0].max_degree),)
                works = tuple(2 * (shard // degrees[0]) + 1 for shard in range(count))
            ranks = _assign_shards(works, tuple(speeds))
            splits.append(Split(count // prod(degrees), degrees, ranks, split.recompute))
        return tuple(splits)

    def draw_groups(self):
        """Cut the nodes evenly, or each rack or class of servers by itself with its own width."""
        random = self._random
        nodes = self._problem.hardware.nodes
        key = random.choice(
            [lambda i: 0, lambda i: nodes[i].rack, lambda i: get_node_class(nodes[i])]
        )
        parts = [list(part) for _, part in groupby(range(len(nodes)), key)]
        if len(parts) > 1 and random.random() < 0.15:
            del parts[random.choice([0, -1])]
        if len(parts) == 1 and random.random() < 0.3:  # Each replica gets all classes of servers.
            stride = random.choice([1, 2, 3, 4, 6, 8])
            parts[0].sort(key=lambda i: i % stride)
        grids = {}
        groups = []
        for part in parts[:: random.choice([1, -1])]:
            size = len(part)
            widths = [w for w in range(1, min(size, 32) + 1) if size % w <= size // 12]
            width = random.choice([1, *widths])
            count = size // width
            depths = [d for d in range(1, count + 1) if count % d == 0]
            depth = random.choice([*depths, random.randint(1, count)])
            width, depth = grids.setdefault((size, get_node_class(nodes[part[0]])), (width, depth))
            replicas = form_replicas(part, width)
            count = len(replicas)
            groups += [
                replicas[count * i // depth : count * (i + 1) // depth] for i in range(depth)
            ]
        return groups

    def draw_hand_strategy(self) -> tuple[Strategy, Policy]:
        """Return a looped or V-shaped pipeline whose cuts follow the groups' speeds or memory."""
        random = self._random
        hardware = self._problem.hardware
        groups = self.draw_groups()
        tokens = random.choice([self._budgets[0], random.choice(self._budgets)])
        lap_count = min(random.choice([1, 1, 2, 3, 4, 6, 8, 12]), max(1, 128 // len(groups)))
        direction = random.choice([1, 1, -1])
        laps = (groups[:: direction**lap] for lap in range(lap_count if len(groups) > 1 else 1))
        sequence = list(chain(*laps))
        level = random.choice([0, 0, 0, 1, 2, 3, 4])
        kind = random.choice(_SPLIT_KINDS)
        exponent = random.choice([0, 0, random.random()])
        shares = np.cumsum(
            [
                hardware.speeds[nodes].min(axis=1).sum() ** (1 - exponent)
                * float(hardware.memory_bytes[nodes].min() * nodes.shape[1]) ** exponent
                for nodes in map(np.array, sequence)
            ]
        )
        work = self._styles.get_splits(Style(tokens, 1, None, level)).rows[:, :3].sum(axis=1)
        prefix = np.append(0, work.cumsum()) / work.sum()
        live_bytes = np.array(self._problem.structure.live_bytes)
        prefix[live_bytes > random.choice([1, 2, 100]) * live_bytes[1]] = np.inf
        cuts = [0, *np.abs(prefix - shares[:, None] / shares[-1]).argmin(axis=1)]
        residency = random.choice([(True, True)] * 4 + [(True, False), (False, True), (False,) * 2])
        is_deferred = len(groups) > 1 and random.random() < 0.7
        least_count = random.randrange(3)
        splits = {
            g: self.build_weighted_splits(tokens, g, kind, level, least_count) for g in groups
        }
        if shard_ratio := random.choice([0, 0, 0, 0, 0, 0, 2, 4]):
            splits = {g: self.build_balanced_splits(tokens, g, level, shard_ratio) for g in groups}
        stages = tuple(
            Stage(splits[g][a:b], g, *residency, is_deferred)
            for g, (a, b) in zip(sequence, pairwise(cuts), strict=True)
            if a < b
        )
        exchange = random.choice(["direct", "rack"])
        policy = Policy(random.choice([1, 4, 16]), len(groups), random.choice([1, 2, 2]))
        policy = policy._replace(is_breadth_first=lap_count > 1 and random.random() < 0.7)
        return set_exchange(Strategy(stages, tokens), exchange, hardware), policy

    def draw_neighbor(self, strategy: Strategy, policy: Policy) -> tuple[str, Strategy, Policy]:
        """Return the name of one random change, and its result."""
        random = self._random
        draw = random.random()
        if draw < 0.15:
            field, values = random.choice(list(POLICY_VALUES.items()))
            return field, strategy, policy._replace(**{field: random.choice(values)})
        if draw < 0.17:
            name = random.choice(["direct", "rack", "ring"])
            return name, set_exchange(strategy, name, self._problem.hardware), policy
        if draw < 0.18:
            return "packing", replace(strategy, pack_gradients=not strategy.pack_gradients), policy
        if draw < 0.20:
            tokens = random.choice(self._budgets)
            return "tokens", replace(strategy, micro_batch_tokens=tokens), policy
        moves = [self._shift_cuts] * 5 + [self._toggle_option, self._set_recomputation]
        moves += [self._change_split, self._regroup_nodes, self._swap_nodes, self._swap_groups]
        move = random.choice(moves)
        stages = list(strategy.stages)
        move(stages, random.randrange(len(stages)), strategy.micro_batch_tokens)
        stages = tuple(stage for stage in stages if stage.splits)
        return move.__name__[1:], replace(strategy, stages=stages), policy

    def _draw_scope(self, stages, index):
        group = [i for i, stage in enumerate(stages) if stage.replicas == stages[index].replicas]
        indices = range(len(stages))
        return self._random.choice([[index], group, indices, indices[: index + 1], indices[index:]])

    def _shift_cuts(self, stages, index, tokens):
        random = self._random
        roles = self._problem.structure.roles
        starts = list_starts(stages)
        cuts = np.array(starts)
        stop = index + random.choice([1, 1, 2, random.randint(1, len(stages))])
        step = random.choice([1, -1]) * random.choice([1, 1, 2, 3, 4, 6, 7, 8, 9, 15])
        cuts[max(1, index) : min(stop, len(stages))] += step
        old = [(stage.width, split) for stage in stages for split in stage.splits]
        for i, (start, stop) in enumerate(pairwise(np.sort(cuts.clip(0, len(old))).tolist())):
            width = stages[i].width
            splits = []
            for number in range(start, stop):
                old_width, split = old[number]
                if old_width != width:
                    own = dict(zip(roles[starts[i] :], stages[i].splits, strict=False))
                    split = own.get(roles[number], self.build_splits(tokens, width, 0, 0)[number])
                splits.append(split)
            stages[i] = replace(stages[i], splits=tuple(splits))

    def _toggle_option(self, stages, index, tokens):
        option = self._random.choice(_STAGE_OPTIONS)
        value = not getattr(stages[index], option)
        for i in self._draw_scope(stages, index):
            stages[i] = replace(stages[i], **{option: value})

    def _set_recomputation(self, stages, index, tokens):
        model = self.build_splits(tokens, 1, None, self._random.randrange(5))
        starts = list_starts(stages)
        for i in self._draw_scope(stages, index):
            pairs = zip(stages[i].splits, model[starts[i] :], strict=False)
            splits = tuple(replace(split, recompute=other.recompute) for split, other in pairs)
            stages[i] = replace(stages[i], splits=splits)

    def _change_split(self, stages, index, tokens):
        random = self._random
        roles = self._problem.structure.roles
        starts = list_starts(stages)
        width = stages[index].width
        number = random.randrange(starts[index], starts[index + 1])
        operator = self._problem.graph.operators[number]
        split = stages[index].splits[number - starts[index]]
        block_count = self._problem.get_costs(tokens).budget.max_degree
        draw = random.random()
        if width > 1 and draw < 0.5:
            other = random.choice(list_splits(operator, width, block_count))
            split = replace(other, recompute=split.recompute)
        elif 1 < width <= block_count / 2 and draw < 0.6:  # Zigzag order balances causal attention.
            split = Split(2 * width, (), (*range(width), *range(width)[::-1]), split.recompute)
        elif operator.output:
            split = replace(split, recompute=not split.recompute)
        for i in self._draw_scope(stages, index):
            if stages[i].width == width:
                pairs = enumerate(stages[i].splits, starts[i])
                splits = tuple(split if roles[n] == roles[number] else old for n, old in pairs)
                stages[i] = replace(stages[i], splits=splits)

    def _regroup_nodes(self, stages, index, tokens):
        """Give a group another width or other splits."""
        old = stages[index].replicas
        nodes = list(chain(*old))
        widths = [w for w in range(1, min(32, len(nodes)) + 1) if len(nodes) % w == 0]
        width = self._random.choice(widths)
        model = self.build_splits(tokens, width, self._random.choice(_SPLIT_KINDS), 0)
        for i, start in enumerate(list_starts(stages)[:-1]):
            if stages[i].replicas == old:
                pairs = zip(stages[i].splits, model[start:], strict=False)
                splits = tuple(replace(new, recompute=split.recompute) for split, new in pairs)
                stages[i] = replace(stages[i], splits=splits, replicas=form_replicas(nodes, width))

    def _swap_nodes(self, stages, index, tokens):
        first, second = self._random.sample(range(len(self._problem.hardware)), 2)
        swap = {first: second, second: first}
        for i, stage in enumerate(stages):
            replicas = tuple(tuple(swap.get(node, node) for node in r) for r in stage.replicas)
            stages[i] = replace(stage, replicas=replicas)

    def _swap_groups(self, stages, index, tokens):
        """Exchange two groups of equal width, or move a replica from one to the other."""
        first = stages[index].replicas
        second = self._random.choice(stages).replicas
        if len(first[0]) == len(second[0]) and set(chain(*first)).isdisjoint(chain(*second)):
            groups = {first: second, second: first}
            if len(first) > 1 and self._random.random() < 0.5:
                groups = {first: first[:-1], second: second + first[-1:]}
            stages[:] = [replace(s, replicas=groups.get(s.replicas, s.replicas)) for s in stages]

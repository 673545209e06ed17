"""Random changes to a strategy, which reach what no shape describes."""

from collections.abc import Mapping
from itertools import chain, pairwise
from random import Random

from msgspec.structs import replace

from soapstone.planner.cost.hardware import Replicas
from soapstone.planner.cost.stage_load import list_starts
from soapstone.planner.problem import Problem
from soapstone.planner.search.shapes import ShapeBuilder
from soapstone.planner.search.splits import list_splits
from soapstone.planner.search.styles import Style
from soapstone.spec.plan import Split, Stage, Strategy

_STAGE_OPTIONS = ("resident_weights", "resident_accumulators", "defer_weight_gradients")


class MoveSampler:
    """Draws valid neighbors of a strategy. Each move changes `stages` around the one at `index`."""

    def __init__(self, problem: Problem, builder: ShapeBuilder, random: Random) -> None:
        self._problem = problem
        self._builder = builder
        self._random = random
        self._weights = {
            self._move_cuts: 8,
            self._swap_nodes: 4,
            self._move_replica: 2,
            self._change_split: 2,
            self._change_width: 1,
            self._divide_stage: 3,
            self._toggle_option: 1,
        }

    def draw_neighbor(self, strategy: Strategy) -> Strategy:
        """Return `strategy` after one or two random moves, which may change nothing."""
        stages = list(strategy.stages)
        weights = list(self._weights.values())
        count = self._random.choice([1, 1, 2])
        for move in self._random.choices(list(self._weights), weights, k=count):
            move(stages, self._random.randrange(len(stages)), strategy.micro_batch_tokens)
            stages = [stage for stage in stages if stage.splits]
        if any(a.replicas == b.replicas and len(a.replicas) > 1 for a, b in pairwise(stages)):
            return strategy  # Such a cut gains only by chance, through the simulated routing.
        return replace(strategy, stages=tuple(stages))

    def _move_cuts(self, stages: list[Stage], index: int, tokens: int) -> None:
        """Pass operators on through a few stages, each time up to a cut that few bytes cross."""
        live = self._problem.structure.live_bytes
        step = self._random.choice([-1, 1])
        for source in range(index, index + step * self._random.choice([1, 1, 2, 3]), step):
            if not 0 <= (target := source + step) < len(stages) or not stages[source].splits:
                return
            start, stop = list_starts(stages)[source : source + 2]
            cuts = (range(start + 1, stop + 1) if step < 0 else range(stop - 1, start - 1, -1))[:8]
            cut = min(self._random.choices(cuts, k=2), key=live.__getitem__)
            kept = moved = stages[source].splits
            if stages[source].width != stages[target].width:
                moved = self._draw_splits(tokens, stages[target].width)[start:stop]
            first, second = slice(cut - start), slice(cut - start, None)
            splits = stages[target].splits
            splits = splits + moved[first] if step < 0 else moved[second] + splits
            stages[target] = replace(stages[target], splits=splits)
            stages[source] = replace(stages[source], splits=kept[second if step < 0 else first])

    def _swap_nodes(self, stages: list[Stage], index: int, tokens: int) -> None:
        """Exchange the roles of two unlike nodes, one of which may be idle."""
        nodes = self._problem.hardware.nodes
        first = self._random.choice(self._random.choice(stages[index].replicas))
        second = self._random.randrange(len(nodes))
        if replace(nodes[first], name="", host="") != replace(nodes[second], name="", host=""):
            swap = {first: second, second: first}
            for changed, stage in enumerate(stages):
                replicas = tuple(tuple(swap.get(node, node) for node in r) for r in stage.replicas)
                stages[changed] = replace(stage, replicas=replicas)

    def _move_replica(self, stages: list[Stage], index: int, tokens: int) -> None:
        """Move a replica to another group, leave it idle, or form one from idle nodes."""
        source = stages[index].replicas
        target = self._random.choice(stages).replicas
        idle = self._list_idle_nodes(stages)
        if len(idle) >= len(source[0]) and self._random.random() < 0.5:
            added = tuple(self._random.sample(idle, len(source[0])))
            _set_groups(stages, {source: (*source, added)})
        elif len(source) > 1:
            moved = self._random.choice(source)
            groups = {source: tuple(nodes for nodes in source if nodes != moved)}
            if all(set(moved).isdisjoint(nodes) for nodes in target):
                groups[target] = target + _form_replicas([*moved, *idle], len(target[0]))[:1]
            _set_groups(stages, groups)

    def _change_split(self, stages: list[Stage], index: int, tokens: int) -> None:
        """Change one operator's split or recomputation in all layers of one or all stages."""
        roles = self._problem.structure.roles
        starts = list_starts(stages)
        width = stages[index].width
        number = self._random.randrange(starts[index], starts[index + 1])
        operator = self._problem.graph.operators[number]
        split = stages[index].splits[number - starts[index]]
        if width > 1 and self._random.random() < 0.7:
            block_count = self._problem.get_costs(tokens).budget.max_degree
            options = list_splits(operator, width, block_count)
            split = replace(self._random.choice(options), recompute=split.recompute)
        elif operator.output:
            split = replace(split, recompute=not split.recompute)
        for changed in self._random.choice([range(index, index + 1), range(len(stages))]):
            if stages[changed].width == width:
                pairs = enumerate(stages[changed].splits, starts[changed])
                splits = tuple(split if roles[i] == roles[number] else old for i, old in pairs)
                stages[changed] = replace(stages[changed], splits=splits)

    def _change_width(self, stages: list[Stage], index: int, tokens: int) -> None:
        """Form replicas of another width from a group's nodes and the idle ones."""
        old = stages[index].replicas
        nodes = [node for replica in old for node in replica] + self._list_idle_nodes(stages)
        width = self._random.choice([len(old[0]) // 2, len(old[0]) + 1, 2 * len(old[0])])
        if 1 <= width <= min(len(nodes), 16):
            splits = self._draw_splits(tokens, width)
            replicas = _form_replicas(nodes, width)
            for changed, (start, stop) in enumerate(pairwise(list_starts(stages))):
                if (stage := stages[changed]).replicas == old:
                    stages[changed] = replace(stage, splits=splits[start:stop], replicas=replicas)

    def _divide_stage(self, stages: list[Stage], index: int, tokens: int) -> None:
        """Give one end of a stage, often an end of the model, to another group or to idle nodes."""
        index = self._random.choice([0, index, len(stages) - 1])
        stage = stages[index]
        idle = _form_replicas(self._list_idle_nodes(stages), 1)
        replicas = self._random.choice([idle, ()]) or self._random.choice(stages).replicas
        moved = replace(stage, replicas=replicas)
        if moved.width != stage.width:
            span = slice(*list_starts(stages)[index : index + 2])
            moved = replace(moved, splits=self._draw_splits(tokens, moved.width)[span])
        cut = self._random.choice([1, 1, self._random.randrange(len(stage.splits))])
        cut *= self._random.choice([1, -1])
        first, second = (moved, stage) if cut > 0 else (stage, moved)
        stages[index] = replace(second, splits=second.splits[cut:])
        stages.insert(index, replace(first, splits=first.splits[:cut]))

    def _toggle_option(self, stages: list[Stage], index: int, tokens: int) -> None:
        option = self._random.choice(_STAGE_OPTIONS)
        stages[index] = replace(stages[index], **{option: not getattr(stages[index], option)})

    def _draw_splits(self, tokens: int, width: int) -> tuple[Split, ...]:
        style = Style(tokens, width, self._random.choice([None, 0, 1, 2]))
        return self._builder.styles.get_splits(style).splits

    def _list_idle_nodes(self, stages: list[Stage]) -> list[int]:
        used = set(chain(*chain(*{stage.replicas for stage in stages})))
        return [node for node in self._builder.pools[0].tolist() if node not in used]


def _set_groups(stages: list[Stage], groups: Mapping[Replicas, Replicas]) -> None:
    stages[:] = [replace(s, replicas=groups.get(s.replicas, s.replicas)) for s in stages]


def _form_replicas(nodes: list[int], width: int) -> Replicas:
    return tuple(tuple(nodes[i : i + width]) for i in range(0, len(nodes) - width + 1, width))

"""Random moves for the second tier of the search."""

from collections.abc import Callable
from random import Random
from typing import get_args

from msgspec.structs import replace

from soapstone.planner.cost.node_groups import Replicas
from soapstone.planner.problem import Problem
from soapstone.planner.search import moves
from soapstone.planner.search.layouts import LayoutBuilder
from soapstone.planner.search.moves import Move, list_starts
from soapstone.planner.search.random_strategy import draw_split
from soapstone.planner.search.styles import Style
from soapstone.planner.workload import list_token_budgets
from soapstone.program.shards import TokenBudget
from soapstone.spec.plan import Split, Strategy

_MAX_WIDTH = 8


class Proposer:
    """Draws valid neighbors of a strategy."""

    def __init__(self, problem: Problem, builder: LayoutBuilder) -> None:
        self._problem, self._builder = problem, builder
        budgets = list_token_budgets(problem.job)
        self._block_counts = {n: TokenBudget(problem.job, n).max_degree for n in budgets}
        self._weights: dict[tuple[Callable[[Strategy, int, Random], Move | None], ...], int] = {
            (self._draw_cut,): 8,
            (self._draw_split,): 3,
            (self._draw_recomputation,): 1,
            (self._draw_option,): 2,
            (self._draw_replica_move,): 3,
            (self._draw_swap,): 2,
            (self._draw_style,): 1,
            (self._draw_division,): 1,
            # A wide replica becomes a pipeline only through narrow ones, which may be much slower.
            (self._draw_style, self._draw_division, self._draw_option): 1,
            (self._draw_global_option,): 1,
        }

    def propose_strategy(self, strategy: Strategy, random: Random) -> Strategy | None:
        """Return `strategy` after one or a few random moves, or None if the draw has none."""
        proposal, count = strategy, random.choice([1, 1, 1, 2, 3])
        for draws in random.choices(list(self._weights), list(self._weights.values()), k=count):
            for draw_move in draws:
                if move := draw_move(proposal, random.randrange(len(proposal.stages)), random):
                    proposal = move.apply(proposal)
        return None if proposal is strategy else proposal

    def _draw_cut(self, strategy: Strategy, source: int, random: Random) -> Move | None:
        stages, target = strategy.stages, source + random.choice([-1, 1])
        if not 0 <= target < len(stages):
            return None
        starts = list_starts(strategy)
        count = min(len(stages[source].splits), 1 + int(random.expovariate(0.3)))
        start = starts[source] if target < source else starts[source + 1] - count
        if stages[source].width == stages[target].width:
            splits = stages[source].splits[start - starts[source] :][:count]
        else:
            splits = self._draw_splits(strategy, stages[target].width, random)[start:][:count]
        return moves.MoveOperators(source, target, splits)

    def _draw_split(self, strategy: Strategy, index: int, random: Random) -> Move | None:
        """Split one operator, or all like it in the stage, at random or in a regular style."""
        stage, operators = strategy.stages[index], self._problem.graph.operators
        if stage.width == 1:
            return None
        start, offset = list_starts(strategy)[index], random.randrange(len(stage.splits))
        if random.random() < 0.5:
            split = self._draw_splits(strategy, stage.width, random)[start + offset]
        else:
            block_count = self._block_counts[strategy.micro_batch_tokens]
            split = draw_split(operators[start + offset], stage.width, block_count, 0.0, random)
        split = replace(split, recompute=stage.splits[offset].recompute)
        return moves.SetSplits(index, self._draw_offsets(strategy, index, offset, random), split)

    def _draw_recomputation(self, strategy: Strategy, index: int, random: Random) -> Move | None:
        splits = strategy.stages[index].splits
        offset = random.randrange(len(splits))
        if self._problem.graph.operators[list_starts(strategy)[index] + offset].output is None:
            return None
        split = replace(splits[offset], recompute=not splits[offset].recompute)
        return moves.SetSplits(index, self._draw_offsets(strategy, index, offset, random), split)

    def _draw_option(self, strategy: Strategy, index: int, random: Random) -> Move:
        option = random.choice(get_args(moves.StageOption))
        stages = (index,) if random.random() < 0.7 else tuple(range(len(strategy.stages)))
        return moves.SetOption(stages, option, not getattr(strategy.stages[index], option))

    def _draw_replica_move(self, strategy: Strategy, index: int, random: Random) -> Move | None:
        """Move a replica to another group, leave it idle, or form one from idle nodes."""
        source, target = strategy.stages[index].replicas, random.choice(strategy.stages).replicas
        idle, width = self._list_idle_nodes(strategy), len(source[0])
        if len(idle) >= width and random.random() < 0.5:
            return moves.SetGroups({source: (*source, tuple(random.sample(idle, width)))}, {})
        if len(source) == 1:
            return None
        moved = random.choice([source[0], source[-1], random.choice(source)])
        groups = {source: tuple(nodes for nodes in source if nodes != moved)}
        if target != source:
            groups[target] = target + _form_replicas(list(moved) + idle, len(target[0]))
        return moves.SetGroups(groups, {})

    def _draw_swap(self, strategy: Strategy, index: int, random: Random) -> Move | None:
        """Exchange the roles of two unlike nodes, one of which may be idle."""
        nodes = self._problem.hardware.nodes
        first = random.choice(random.choice(strategy.stages[index].replicas))
        second = random.randrange(len(nodes))
        if replace(nodes[first], name="", host="") == replace(nodes[second], name="", host=""):
            return None
        swap = {first: second, second: first}
        groups = {
            replicas: tuple(tuple(swap.get(node, node) for node in nodes) for nodes in replicas)
            for replicas in dict.fromkeys(stage.replicas for stage in strategy.stages)
        }
        return moves.SetGroups(groups, {})

    def _draw_style(self, strategy: Strategy, index: int, random: Random) -> Move:
        """Regroup the idle nodes, a stage's and maybe the next one's, with any width and style."""
        chosen = strategy.stages[index : index + random.randint(1, 2)]
        old, starts = dict.fromkeys(stage.replicas for stage in chosen), list_starts(strategy)
        nodes = [node for replicas in old for replica in replicas for node in replica]
        nodes += self._list_idle_nodes(strategy)
        width = random.randint(1, min(len(nodes), _MAX_WIDTH, 2 * chosen[0].width + 1))
        splits = self._draw_splits(strategy, width, random)
        stages = [number for number, stage in enumerate(strategy.stages) if stage.replicas in old]
        return moves.SetGroups(
            dict.fromkeys(old, _form_replicas(nodes, width)),
            {number: splits[starts[number] : starts[number + 1]] for number in stages},
        )

    def _draw_division(self, strategy: Strategy, index: int, random: Random) -> Move | None:
        """Give one end of a stage to some of its replicas, to another group or to idle nodes."""
        stage = strategy.stages[index]
        if len(stage.splits) == 1:
            return None
        last, replica_count = len(stage.splits) - 1, len(stage.replicas)
        offset = random.choice([1, last, random.randint(1, last)])
        is_start_moved = random.random() < 0.5
        kept_operators = len(stage.splits) - offset if is_start_moved else offset
        kept_count = max(1, replica_count * kept_operators // len(stage.splits))
        choices = [
            stage.replicas[kept_count:],
            random.choice(strategy.stages).replicas,
            _form_replicas(self._list_idle_nodes(strategy), stage.width),
        ]
        choices = [c for c in choices if c and c != stage.replicas and len(c[0]) == stage.width]
        if not choices:
            return None
        return moves.DivideStage(index, offset, random.choice(choices), is_start_moved)

    def _draw_global_option(self, strategy: Strategy, _: int, random: Random) -> Move | None:
        hardware = self._problem.hardware
        if (draw := random.random()) < 0.3:
            return moves.SetExchange(random.choice(moves.list_exchange_names(hardware)), hardware)
        if draw < 0.4:
            return moves.SetPacking(not strategy.pack_gradients)
        tokens = random.choice(list(self._block_counts))
        degree = max(split.token_degree for stage in strategy.stages for split in stage.splits)
        return moves.SetTokens(tokens) if degree <= self._block_counts[tokens] else None

    def _draw_splits(self, strategy: Strategy, width: int, random: Random) -> tuple[Split, ...]:
        degree = random.choice([degree for degree in range(1, width + 1) if width % degree == 0])
        return self._builder.get_splits(Style(width // degree, degree), strategy.micro_batch_tokens)

    def _draw_offsets(
        self, strategy: Strategy, index: int, offset: int, random: Random
    ) -> tuple[int, ...]:
        """Return `offset` alone, or the offsets of all operators of its role in the stage."""
        if random.random() < 0.25:
            return (offset,)
        start, stop = list_starts(strategy)[index : index + 2]
        roles = self._problem.structure.roles[start:stop]
        return tuple(number for number, role in enumerate(roles) if role == roles[offset])

    def _list_idle_nodes(self, strategy: Strategy) -> list[int]:
        groups = {stage.replicas for stage in strategy.stages}
        used = {node for replicas in groups for replica in replicas for node in replica}
        return [node for node in self._builder.node_order if node not in used]


def _form_replicas(nodes: list[int], width: int) -> Replicas:
    return tuple(tuple(nodes[i : i + width]) for i in range(0, len(nodes) - width + 1, width))

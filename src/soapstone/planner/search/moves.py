"""Random changes of a layout. Each keeps stages on the same replicas or on disjoint nodes."""

from collections.abc import Callable, Mapping
from random import Random
from typing import Any

from soapstone.planner.cost.node_groups import NodeGroup, Replicas
from soapstone.planner.layout import Layout, RecomputationScope, Residency, Style
from soapstone.planner.search.shapes import LayoutBuilder, Shape
from soapstone.planner.search.space import MAX_WIDTH


def _may_share_head(layout: Layout) -> bool:
    groups = layout.list_groups()
    return len(groups) > 1 and len({group.width for group in groups}) == 1


class Proposer:
    """Draws irregular changes of a layout.

    RecomputationScope and gathered weights only cost time, unless the caller sets `saves_memory`.
    """

    def __init__(self, builder: LayoutBuilder, random: Random) -> None:
        self._builder = builder
        self._problem = builder.problem
        self._random = random
        self.saves_memory = False
        self._moves: list[Callable[[Layout, int], Layout | None]] = [
            self._move_cut,
            self._change_options,
            self._move_replica,
            self._swap_nodes,
            self._change_width,
            self._divide_stage,
            self._clear_cuts,
        ]

    def propose_layout(
        self, layout: Layout, shape: Shape, idle_fractions: tuple[float, ...] = ()
    ) -> Layout | None:
        """Return `layout` after a random move, or None if that draw is impossible."""
        index = self._random.randrange(len(layout.stages))
        new = self._random.choice(self._moves)(layout, index)
        if new is None or (new.shares_head and not _may_share_head(new)):
            return None
        balance = shape.balance._replace(idle_fractions=idle_fractions)
        return new if new.cuts else self._builder.recut_layout(new, balance)

    def _draw_style(self, style: Style, width: int, tokens: int) -> Style:
        """Return a style of `width` and `tokens` with about the same recomputation, or `style`."""
        level = min(
            max(style.recomputation + self._random.choice([-1, 0, self.saves_memory]), 0),
            max(RecomputationScope),
        )
        frontier = self._builder.get_styles(width, tokens).get_frontier(RecomputationScope(level))
        return self._random.choice(frontier[:1] + frontier or [style])

    def _move_cut(self, layout: Layout, index: int) -> Layout | None:
        """Move a few consecutive cuts by a few operators. A stage that this empties is removed."""
        cuts = list(layout.cuts)
        stop = index + self._random.choice([1, 1, 2, len(layout.stages)])
        shift = self._random.choice([-1, 1]) * self._random.randint(1, 5)
        for number in range(max(1, index), min(stop, len(layout.stages))):
            cuts[number] = min(max(cuts[number] + shift, cuts[number - 1]), layout.cuts[number + 1])
        kept = [number for number in range(len(layout.stages)) if cuts[number] < cuts[number + 1]]
        stages = tuple(layout.stages[number] for number in kept)
        return layout._replace(stages=stages, cuts=(*(cuts[number] for number in kept), cuts[-1]))

    def _change_options(self, layout: Layout, index: int) -> Layout:
        """Change the style, residency or deferral of one stage, or of all up to it."""
        stage = layout.stages[index]
        random = self._random
        change: dict[str, Any] = random.choice(
            [
                {"style": self._draw_style(stage.style, stage.group.width, layout.tokens)},
                {
                    "residency": random.choice(list(Residency))
                    if self.saves_memory
                    else Residency.BOTH
                },
                {"is_deferred": not stage.is_deferred},
            ]
        )
        start = random.choice([0, index])
        stages = tuple(
            other._replace(**change)
            if start <= i <= index and other.group.width == stage.group.width
            else other
            for i, other in enumerate(layout.stages)
        )
        return layout._replace(stages=stages)

    def _move_replica(self, layout: Layout, index: int) -> Layout | None:
        """Give a replica's nodes and the idle ones to another group, or leave the replica idle."""
        source = layout.stages[index].group
        target = self._random.choice(layout.stages).group
        moved = self._random.choice([(), source.replicas[0], source.replicas[-1]])
        groups = {source: tuple(nodes for nodes in source.replicas if nodes != moved)}
        if target is not source:
            free = [*moved, *self._list_idle_nodes(layout)]
            groups[target] = target.replicas + self._builder.form_replicas(free, target.width)[:1]
        return self._replace_groups(layout, groups) if groups[source] else None

    def _swap_nodes(self, layout: Layout, index: int) -> Layout | None:
        """Exchange the roles of two unlike nodes, one of which may be idle."""
        problem = self._problem
        first = self._random.choice(layout.stages[index].group.nodes)
        second = self._random.randrange(len(problem.hardware))
        if (
            len(
                {
                    (problem.node_speeds[n], problem.hardware.get_arena_limit(n))
                    for n in (first, second)
                }
            )
            < 2
        ):
            return None
        swap = {first: second, second: first}
        groups = {
            group: tuple(tuple(swap.get(node, node) for node in nodes) for nodes in group.replicas)
            for group in layout.list_groups()
        }
        return self._replace_groups(layout, groups)

    def _change_width(self, layout: Layout, index: int) -> Layout | None:
        """Form other replicas from the idle nodes and a group's: often the group of the loss."""
        stage = layout.stages[self._random.choice([index, -1])]
        nodes = stage.group.nodes + self._list_idle_nodes(layout)
        old = stage.group.width
        width = self._random.choice([old // 2, old - 1, old + 1, 2 * old])
        if self._problem.job.plan.width or not 1 <= width <= min(len(nodes), MAX_WIDTH):
            return None
        if (style := self._draw_style(stage.style, width, layout.tokens)).width != width:
            return None
        group = self._builder.groups[self._builder.form_replicas(nodes, width)]
        stages = (
            s._replace(group=group, style=style) if s.group is stage.group else s
            for s in layout.stages
        )
        return layout._replace(stages=tuple(stages), cuts=())

    def _divide_stage(self, layout: Layout, index: int) -> Layout | None:
        """Give one end of a stage to another group, to a part of its replicas or to idle nodes."""
        stage = layout.stages[index]
        random = self._random
        start, stop = layout.cuts[index : index + 2]
        if stop - start < 2:
            return None
        other = random.choice(layout.stages)
        if other.group is stage.group:
            if size := random.randrange(len(stage.group.replicas)):
                replicas = stage.group.replicas[size:]
                layout = self._replace_groups(layout, {stage.group: stage.group.replicas[:size]})
            elif len(idle_nodes := self._list_idle_nodes(layout)) >= stage.group.width:
                replicas = self._builder.form_replicas(idle_nodes, stage.group.width)
            else:
                return None
            other = stage._replace(group=self._builder.groups[replicas])
        pair = (other, layout.stages[index])[:: random.choice([1, -1])]
        cut = start + 1 if pair[0] is other else stop - 1
        cuts = (*layout.cuts[: index + 1], cut, *layout.cuts[index + 1 :])
        stages = (*layout.stages[:index], *pair, *layout.stages[index + 1 :])
        return layout._replace(stages=stages, cuts=random.choice([cuts, ()]) if layout.cuts else ())

    def _clear_cuts(self, layout: Layout, _: int) -> Layout:
        return layout._replace(cuts=())

    def _replace_groups(self, layout: Layout, groups: Mapping[NodeGroup, Replicas]) -> Layout:
        """Return `layout` on other replicas. Its cuts stay, or are empty to be chosen again."""
        stages = tuple(
            stage._replace(
                group=self._builder.groups[groups.get(stage.group, stage.group.replicas)]
            )
            for stage in layout.stages
        )
        return layout._replace(stages=stages, cuts=self._random.choice([layout.cuts, ()]))

    def _list_idle_nodes(self, layout: Layout) -> list[int]:
        used = {node for group in layout.list_groups() for node in group.nodes}
        return [node for node in self._builder.node_order if node not in used]

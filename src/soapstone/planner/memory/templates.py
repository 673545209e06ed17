"""The exact memory of a strategy's templates, with each kind of stage lowered only once."""

from collections import Counter
from collections.abc import Hashable
from itertools import chain, pairwise
from typing import Any, cast

from msgspec.structs import replace

from soapstone.graph.operator import ParameterShard
from soapstone.graph.tensor import Parameter
from soapstone.planner.cost.stage_load import list_starts
from soapstone.planner.memory.estimate import INSTRUCTION_BYTES, PASS_BYTES, estimate_program_bytes
from soapstone.planner.problem import Problem
from soapstone.program.instructions import Compute, Template
from soapstone.program.lowering import Lowering, lower_strategy
from soapstone.spec.plan import Split, Strategy

MAX_LOWERED_BYTES = 480e6
"""The search avoids plans that take longer to lower than these 12 s, as each repair would too."""

_Edge = tuple[int, int, int, Split]
"""The offsets of an operator and its neighbor, their stages' distance, the latter's split."""


def _list_outer_edges(problem: Problem, strategy: Strategy) -> list[tuple[_Edge, ...]]:
    structure = problem.structure
    splits = [split for stage in strategy.stages for split in stage.splits]
    stages = [index for index, stage in enumerate(strategy.stages) for _ in stage.splits]
    return [
        tuple(
            (own - start, other - start, stages[other] - stages[own], splits[other])
            for own in range(start, stop)
            for other in (*structure.producers[own], *structure.consumers[own])
            if stages[other] != stages[own]
        )
        for start, stop in pairwise(list_starts(strategy.stages))
    ]


def _list_originals(problem: Problem, strategy: Strategy) -> list[int]:
    """Return for each stage the first one with the same operators, options and neighbors."""
    roles = problem.structure.roles
    first_stages: dict[Hashable, int] = {}
    originals: list[int] = []
    outer_edges = _list_outer_edges(problem, strategy)
    for stage, start, edges in zip(
        strategy.stages, list_starts(strategy.stages), outer_edges, strict=False
    ):
        offsets = (*range(len(stage.splits)), *(edge[1] for edge in edges))
        own_roles = tuple(roles[start + offset] for offset in offsets)
        key = replace(stage, replicas=()), stage.width, edges, own_roles
        operators = problem.graph.operators[start : start + len(stage.splits)]
        is_shared = any(problem.graph.use_counts[p] > 1 for op in operators for p in op.parameters)
        may_copy = stage.resident_weights and not is_shared
        index = len(originals)
        originals.append(first_stages.setdefault(key, index) if may_copy else index)
    return originals


def estimate_lowered_bytes(problem: Problem, strategy: Strategy) -> float:
    """Return about the size of the program that `lower_for_memory` builds."""
    loads = problem.list_loads(strategy)
    boundary_bytes = sum(20 * PASS_BYTES * stage.width for stage in strategy.stages)
    originals = set(_list_originals(problem, strategy))
    return boundary_bytes + sum(estimate_program_bytes(loads[index]) for index in originals)


def _copy_template(template: Template, parameters: dict[Parameter, Parameter]) -> Template:
    """Return the pools of `template`, and its resident shards of other `parameters`."""
    fields = {
        name: {
            ParameterShard(parameters[key], region): value
            for (key, region), value in shards.items()
        }
        for name, shards in vars(template).items()
        if name.startswith("resident_")
    }
    return Template(pool_bytes=template.pool_bytes, **cast(Any, fields))


def lower_for_memory(problem: Problem, strategy: Strategy, training: bool) -> tuple[Lowering, int]:
    """Return a lowering with the pools and resident shards of `strategy`, and its program's size.

    A change of distribution has a transfer for each pair of ranks, which makes wide stages slow to
    lower. So a stage that repeats an earlier one gets copies of its templates, without any
    instructions, and only its operators with neighbors in other stages are lowered as split.
    """
    originals = _list_originals(problem, strategy)
    stages = list(strategy.stages)
    for index, edges in enumerate(_list_outer_edges(problem, strategy)):
        if originals[index] != index:
            kept = {edge[0] for edge in edges}
            splits = (s if i in kept else Split() for i, s in enumerate(stages[index].splits))
            stages[index] = replace(stages[index], splits=tuple(splits))
    strategy = replace(strategy, stages=tuple(stages))
    lowering = lower_strategy(problem.job, problem.graph, strategy, training)
    program_bytes = 0
    for index, repeat_count in Counter(originals).items():
        phases = chain(*(template.phases.values() for template in lowering.templates[index]))
        counts = Counter(map(type, chain(*phases)))
        size_bytes = counts.total() * INSTRUCTION_BYTES + counts[Compute] * PASS_BYTES
        program_bytes += repeat_count * size_bytes
    parameters = [
        [
            parameter
            for operator in problem.graph.operators[start:stop]
            for parameter in operator.parameters
        ]
        for start, stop in pairwise(list_starts(stages))
    ]
    for index, original in enumerate(originals):
        if original != index:
            renamed = dict(zip(parameters[original], parameters[index], strict=True))
            copies = [_copy_template(source, renamed) for source in lowering.templates[original]]
            lowering.templates[index] = copies
    return lowering, program_bytes

"""What a plan asks of one node."""

from itertools import chain

from soapstone.graph.graph import Graph
from soapstone.program.instructions import Clear, Gather, Template
from soapstone.program.lowering import Lowering
from soapstone.program.task_memory import TaskMemory, list_roles
from soapstone.runtime.stage_program import StageProgram
from soapstone.spec.plan import Plan

_MAX_PREFETCHING_REPLICAS = 4
"""In a stage with more replicas, a node reads only the samples that are routed to it."""


class Assignment:
    """The node's memory and its program in each of its stages, for training or for validation.

    `lowering` must be the node's own, because its temporary parameters get addresses in the arena.
    `work_share` is its work for each micro-batch of a batch, if all replicas have the same speed.
    """

    def __init__(self, graph: Graph, lowering: Lowering, plan: Plan, node_index: int) -> None:
        roles = list_roles(plan.strategy.stages, len(plan.nodes))[node_index]
        self.training = lowering.training
        self.memory = TaskMemory(lowering, plan.schedule, roles)
        self.programs = [StageProgram(graph, lowering, plan.schedule, role) for role in roles]
        replica_counts = [len(plan.strategy.stages[role.stage].replicas) for role in roles]
        self.prefetches_samples = any(n <= _MAX_PREFETCHING_REPLICAS for n in replica_counts)
        self.work_share = sum(
            p.work / count for p, count in zip(self.programs, replica_counts, strict=True)
        )
        for program in self.programs:
            workspace_offset = self.memory.workspace_offsets[program.role.nodes][0]
            _relocate_parameters(program.template, workspace_offset)


def _relocate_parameters(template: Template, workspace_offset: int) -> None:
    """A stage with temporary weights or accumulators has one workspace, so they never move."""
    for instruction in chain(*template.phases.values()):
        if isinstance(instruction, Gather | Clear) and instruction.use.buffer:
            instruction.use.buffer.offset += workspace_offset

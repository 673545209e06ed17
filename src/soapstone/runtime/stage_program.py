"""The instructions of each task of one node in one stage."""

import dataclasses
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import chain

from soapstone.graph.graph import Graph
from soapstone.graph.operator import Access
from soapstone.program.instructions import Compute, Flush, Instruction, Pool, View
from soapstone.program.lowering import Lowering
from soapstone.program.task_memory import Role
from soapstone.program.task_parts import can_slice_forward, list_row_slices, split_weight_gradients
from soapstone.runtime.integrity.slices import PassSlice, find_same_pass
from soapstone.spec.plan import Phase, Schedule, Task

_FLOPS_PER_BYTE = 10
_FLOPS_PER_INSTRUCTION = 2e6


@dataclasses.dataclass(frozen=True, slots=True)
class TaskProgram:
    """The `instructions` of `task`, which cover only `rows` if it is a token slice.

    `work` estimates its time in FLOPs, and `phase_fraction` is its part of its phase's work.
    """

    task: Task
    instructions: Sequence[Instruction]
    work: float
    phase_fraction: float = 1.0
    rows: range | None = None


class StageProgram:
    """Divides the template of `role` into tasks. `work` is that of one full micro-batch."""

    def __init__(self, graph: Graph, lowering: Lowering, schedule: Schedule, role: Role) -> None:
        templates = lowering.templates[role.stage]
        self.role = role
        self.template = templates[role.rank]
        stage = lowering.strategy.stages[role.stage]
        self.is_resident = stage.resident_weights and stage.resident_accumulators
        self.slot_count = schedule.slot_counts[role.stage][role.replica]
        self._graph = graph
        self._training = lowering.training
        self._budget_tokens = lowering.strategy.micro_batch_tokens
        self._slice_counts = schedule.forward_slice_counts if can_slice_forward(templates) else ()
        self._sliced_instructions: dict[range, list[Instruction]] = {}
        self._phase_work = {p: _estimate_work(items) for p, items in self.template.phases.items()}
        weight_parts = split_weight_gradients(templates)[role.rank]
        self._weight_parts = [(part, _estimate_work(part)) for part in weight_parts]
        self.work = sum(task.work for task in self.list_tasks(0, self._budget_tokens, False))
        self.resident_flushes = Counter(
            instruction.use
            for instruction in chain(*self.template.phases.values())
            if type(instruction) is Flush and not instruction.use.buffer
        )
        # The other ranks report to the leader that they have a slot, and then their gradients.
        self.report_counts = {
            Phase.FORWARD: len(templates) - 1,
            Phase.INPUT_GRADIENT: sum(bool(t.inbox[Phase.INPUT_GRADIENT]) for t in templates[1:]),
            Phase.WEIGHT_GRADIENT: 0,
        }
        self.receives = {
            receive.channel: (phase, receive)
            for phase, receives in self.template.inbox.items()
            for receive in receives
        }

    def list_tasks(
        self, micro_batch: int, row_count: int, allows_slices: bool
    ) -> list[TaskProgram]:
        """Return the tasks of `micro_batch`, which has `row_count` rows, in execution order."""

        def build_whole_task(phase: Phase) -> TaskProgram:
            task = Task(self.role.stage, micro_batch, phase)
            return TaskProgram(task, self.template.phases[phase], self._phase_work[phase])

        tasks = [build_whole_task(Phase.FORWARD)]
        if allows_slices and micro_batch < len(self._slice_counts):
            tasks = self._list_slices(micro_batch, row_count)
        if self._training:
            tasks.append(build_whole_task(Phase.INPUT_GRADIENT))
        phase_work = sum(work for _, work in self._weight_parts)
        for part, (instructions, work) in enumerate(self._weight_parts):
            task = Task(self.role.stage, micro_batch, Phase.WEIGHT_GRADIENT, part)
            tasks.append(TaskProgram(task, instructions, work, work / phase_work))
        return tasks

    def _list_slices(self, micro_batch: int, row_count: int) -> list[TaskProgram]:
        tasks = []
        slices = list_row_slices(self._budget_tokens, self._slice_counts[micro_batch])
        for part, budget_rows in enumerate(slices):
            if rows := range(budget_rows.start, min(budget_rows.stop, row_count)):
                task = Task(self.role.stage, micro_batch, Phase.FORWARD, part)
                fraction = len(rows) / row_count
                work = fraction * self._phase_work[Phase.FORWARD]
                tasks.append(
                    TaskProgram(task, self._slice_phase(budget_rows), work, fraction, rows)
                )
        return tasks

    def _slice_phase(self, rows: range) -> list[Instruction]:
        if rows not in self._sliced_instructions:
            self._sliced_instructions[rows] = [
                self._slice_pass(instruction, rows) if type(instruction) is Compute else instruction
                for instruction in self.template.phases[Phase.FORWARD]
            ]
        return self._sliced_instructions[rows]

    def _slice_pass(self, compute: Compute, rows: range) -> Compute:
        """Return the same pass for the token shard `rows`, in the same buffers."""
        operator = self._graph.operators[compute.operator]
        whole = PassSlice(operator, compute.shard, compute.work)
        if (part := find_same_pass(whole, compute.shard._replace(tokens=rows))) is None:
            raise ValueError(f"operator {operator.name} has other passes for the tokens {rows}")
        reads = _select_views(compute.reads, part.work.reads)
        for buffer, region in reads:
            is_lost = buffer.pool == Pool.SCRATCH and region.row_start < rows.start
            if is_lost or region.row_stop > rows.stop:
                raise ValueError(f"operator {operator.name} reads {region} for the tokens {rows}")
        writes = _select_views(compute.writes, part.work.writes)
        return dataclasses.replace(
            compute, work=part.work, shard=part.shard, reads=reads, writes=writes
        )


def _select_views(views: Sequence[View], accesses: Sequence[Access]) -> tuple[View, ...]:
    return tuple(View(v.buffer, access.region) for v, access in zip(views, accesses, strict=True))


def _estimate_work(instructions: Iterable[Instruction]) -> float:
    costs = (item.work.cost for item in instructions if type(item) is Compute)
    return _FLOPS_PER_INSTRUCTION + sum(
        _FLOPS_PER_INSTRUCTION + cost.flops + _FLOPS_PER_BYTE * cost.memory_bytes for cost in costs
    )

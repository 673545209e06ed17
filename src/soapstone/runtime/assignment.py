"""What a schedule asks of one node."""

from collections import defaultdict
from collections.abc import Mapping

from soapstone.program.lowering import Lowering
from soapstone.program.node_program import Program
from soapstone.runtime.batches import Batch
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Schedule, can_reassign


class Assignment:
    """The programs of schedule `number` on one node, for each mode.

    `micro_batches` is the schedule's micro-batch count, and those that the node takes part in.
    """

    def __init__(
        self, lowerings: Mapping[Mode, Lowering], schedule: Schedule, node_index: int, number: int
    ) -> None:
        self.number = number
        self.programs = {key: Program(lowering, schedule) for key, lowering in lowerings.items()}
        self.node_programs = {key: p.expand_node(node_index) for key, p in self.programs.items()}
        self.task_bytes = max(program.task_bytes for program in self.node_programs.values())
        local = {action.task.micro_batch for action in self.node_programs[Mode.TRAINING].actions}
        self.micro_batches = (schedule.micro_batch_count, local)

    def list_queues(self, batch: Batch) -> dict[int, list[int]] | None:
        """Return each node's micro-batches of `batch`, or None if they cannot be reassigned.

        They can if each runs on a single node from start to end. All nodes get the same answer.
        """
        program = self.programs[Mode.TRAINING]
        stages = program.lowering.strategy.stages
        if len(batch.runs) > 1 or not can_reassign(stages, len(batch.filled)):
            return None
        queues = defaultdict(list)
        for number in batch.filled:
            queues[stages[0].replicas[program.schedule.routes[0][number]][0]].append(number)
        return queues

"""What a schedule asks of one node."""

from collections.abc import Mapping

from soapstone.program.lowering import Lowering
from soapstone.program.node_program import Program
from soapstone.spec.plan import Schedule


class Assignment:
    """The programs of schedule `number` on one node, for training (True) and validation (False).

    `micro_batches` is the schedule's micro-batch count, and those that the node takes part in.
    """

    def __init__(
        self, lowerings: Mapping[bool, Lowering], schedule: Schedule, node_index: int, number: int
    ) -> None:
        self.number = number
        self.programs = {key: Program(lowering, schedule) for key, lowering in lowerings.items()}
        self.node_programs = {key: p.expand_node(node_index) for key, p in self.programs.items()}
        self.task_bytes = max(program.task_bytes for program in self.node_programs.values())
        local = {action.task.micro_batch for action in self.node_programs[True].actions}
        self.micro_batches = (schedule.micro_batch_count, local)

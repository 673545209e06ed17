"""The assignment that a stored schedule gives each node."""

from collections import defaultdict
from collections.abc import Mapping, Sequence, Set

from soapstone.program.lowering import Lowering
from soapstone.program.node_program import Program
from soapstone.program.policies.claims import ClaimPolicy
from soapstone.program.policies.policy import PolicyEnvironment, TaskPolicy
from soapstone.program.policies.stored_order import StoredOrderPolicy
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Schedule, can_reassign


class ScheduleAssignment:
    """Follows `schedule`. With `may_reassign`, its routes may be only a start for claims."""

    def __init__(
        self, schedule: Schedule, may_reassign: bool, lowerings: Mapping[Mode, Lowering], node: int
    ) -> None:
        self._schedule = schedule
        self._may_reassign = may_reassign
        self._node = node
        self._stages = lowerings[Mode.TRAINING].strategy.stages
        self._programs = {
            mode: Program(lowering, schedule).expand_node(node)
            for mode, lowering in lowerings.items()
        }
        self.task_bytes = max(program.task_bytes for program in self._programs.values())
        self.micro_batch_count = schedule.micro_batch_count
        self.expected_micro_batches: Set[int] = {
            action.task.micro_batch for action in self._programs[Mode.TRAINING].actions
        }

    def create_policy(
        self, mode: Mode, micro_batches: Sequence[int], environment: PolicyEnvironment
    ) -> TaskPolicy:
        """Return a policy of the same type on all nodes.

        Micro-batches are claimed if each runs on one node, and all fit one run of the schedule.
        """
        program = self._programs[mode]
        if not (
            self._may_reassign
            and mode is Mode.TRAINING
            and can_reassign(self._stages, len(micro_batches))
            and micro_batches[-1] < self.micro_batch_count
        ):
            return StoredOrderPolicy(program, micro_batches, environment.is_ready)
        queues = defaultdict(list)
        for number in micro_batches:
            (node,) = self._stages[0].replicas[self._schedule.routes[0][number]]
            queues[node].append(number)
        return ClaimPolicy(program, queues, self._node, environment)

"""Decides when a resident accumulator has had its last use in a step."""

from collections import Counter
from collections.abc import Mapping

from soapstone.program.instructions import Flush, ParameterUse, Template
from soapstone.program.policies.policy import TaskPolicy
from soapstone.spec.plan import Phase, Task

_TaskKind = tuple[int, Phase]


class ResidentFlushes:
    """Counts the references to each resident accumulator of `templates`, which are by stage.

    A started task holds one until each of its `Flush` instructions. A stage and phase holds one
    while the policy may start another such task. So no number of tasks must be known in advance.
    """

    def __init__(self, templates: Mapping[int, Template]) -> None:
        self._flushes = {
            (stage, phase): [i.use for i in instructions if type(i) is Flush and not i.use.buffer]
            for stage, template in templates.items()
            for phase, instructions in template.phases.items()
        }
        self._reference_counts: Counter[ParameterUse] = Counter()
        self._open_kinds: list[_TaskKind] = []

    def start_step(self) -> None:
        """Take the references of all stages and phases."""
        self._open_kinds = [kind for kind, uses in self._flushes.items() if uses]
        self._reference_counts = Counter(use for uses in self._flushes.values() for use in uses)

    def start_task(self, task: Task) -> None:
        """Take the references of the training task `task`."""
        self._reference_counts.update(self._flushes[task.stage, task.phase])

    def release_use(self, use: ParameterUse) -> bool:
        """Release one reference to `use`, and return whether that was the last."""
        self._reference_counts[use] -= 1
        return not self._reference_counts[use]

    def release_ended_kinds(self, policy: TaskPolicy) -> list[ParameterUse]:
        """Release what no later task of `policy` needs, and return the uses that are now final."""
        final_uses = []
        for kind in [kind for kind in self._open_kinds if not policy.count_remaining_tasks(*kind)]:
            self._open_kinds.remove(kind)
            final_uses += [use for use in self._flushes[kind] if self.release_use(use)]
        return final_uses

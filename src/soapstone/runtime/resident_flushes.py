"""Decides when a resident accumulator has had its last use in a step."""

from collections import Counter
from collections.abc import Mapping, Set
from itertools import chain

from soapstone.program.instructions import Flush, ParameterUse, Template


class ResidentFlushes:
    """Counts the references to each resident accumulator of `templates`, which are by stage.

    A micro-batch in a slot holds one until each of its `Flush` instructions. A stage holds one
    while it may open another slot. So no number of micro-batches must be known in advance.
    """

    def __init__(self, templates: Mapping[int, Template]) -> None:
        self._uses = {
            stage: [
                item.use
                for item in chain(*template.phases.values())
                if type(item) is Flush and not item.use.buffer
            ]
            for stage, template in templates.items()
        }
        self._reference_counts = Counter(chain(*self._uses.values()))
        self._open_stages = set(templates)

    def add_micro_batch(self, stage: int) -> None:
        """Take the references of a micro-batch that has a slot in `stage`."""
        self._reference_counts.update(self._uses.get(stage, ()))

    def release_use(self, use: ParameterUse) -> bool:
        """Release one reference to `use`, and return whether that was the last."""
        self._reference_counts[use] -= 1
        return not self._reference_counts[use]

    def release_closed_stages(self, open_stages: Set[int]) -> list[ParameterUse]:
        """Release the references of all other stages, and return the uses that are now final."""
        closed_stages = sorted(self._open_stages - open_stages, reverse=True)
        self._open_stages &= open_stages
        return [
            use for stage in closed_stages for use in self._uses[stage] if self.release_use(use)
        ]

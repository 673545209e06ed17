"""Decides when a resident accumulator has had its last use in a step."""

from collections import Counter
from collections.abc import Mapping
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
        self._closed_stages: list[int] = []

    def add_micro_batch(self, stage: int) -> None:
        """Take the references of a micro-batch that has a slot in `stage`."""
        self._reference_counts.update(self._uses.get(stage, ()))

    def close_stage(self, stage: int) -> None:
        """Record that `stage` opens no further slot."""
        self._closed_stages.append(stage)

    def release_use(self, use: ParameterUse) -> bool:
        """Release one reference to `use`, and return whether that was the last."""
        self._reference_counts[use] -= 1
        return not self._reference_counts[use]

    def pop_final_uses(self) -> list[ParameterUse]:
        """Release the references of closed stages, and return the uses that are now final.

        The executor calls this itself, since its launches may still add to them.
        """
        uses = [use for stage in self._closed_stages for use in self._uses.get(stage, ())]
        self._closed_stages.clear()
        return list(filter(self.release_use, uses))

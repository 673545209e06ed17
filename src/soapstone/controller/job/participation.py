"""Which nodes have computed which committed steps of a job."""

from functools import cached_property

from soapstone.controller.job.writer import RecordWriter
from soapstone.protocol.encoding import compress_value, decompress_value

# A node's first and last step. The last is None while the node computes the job's latest step.
StepSpans = dict[str, tuple[int, int | None]]


class Participation:
    """Keeps the record's `participation_id`, whose blob changes only with the set of nodes."""

    def __init__(self, writer: RecordWriter) -> None:
        self._writer = writer
        self._names: tuple[str, ...] = ()

    @cached_property
    def _spans(self) -> StepSpans:
        blob_id = self._writer.desired.participation_id
        return decompress_value(self._writer.blobs[blob_id], StepSpans) if blob_id else {}

    def add_step(self, step: int, names: tuple[str, ...]) -> None:
        """Record that the nodes `names` have computed `step`, and the earlier ones if unknown."""
        if names == self._names:
            return
        first_step = step if self._spans else self._writer.desired.start_step + 1
        spans: StepSpans = {
            name: (first, last or step - 1) for name, (first, last) in self._spans.items()
        }
        for name in names:
            spans[name] = (spans[name][0] if name in spans else first_step, None)
        self._spans = spans
        self._names = names
        self._writer.update(participation_id=self._writer.add_blob(compress_value(spans)))

    def get_steps(self, name: str) -> range:
        """Return the steps from the first to the last that node `name` has computed."""
        if name not in self._spans:
            return range(0)
        first, last = self._spans[name]
        return range(first, (last or self._writer.desired.step) + 1)

    def list_nodes(self, first_step: int, last_step: int) -> list[str]:
        """Return the nodes that may have computed a step from `first_step` to `last_step`."""
        return [
            name
            for name, (first, last) in self._spans.items()
            if first <= last_step and (last is None or first_step <= last)
        ]

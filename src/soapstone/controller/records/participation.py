"""Which nodes have computed which committed steps of a job."""

from functools import cached_property

from soapstone.controller.records.writer import RecordWriter
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.record import DeletedSteps

# Tombstones stay in the controller's memory. One of a larger job names no node.
MAX_TOMBSTONE_NODE_COUNT = 16

# A node's first and last step. The last is None while the node computes the job's latest step.
StepSpans = dict[str, tuple[int, int | None]]
# The span of the steps that any node may have computed: they were adopted from the stores.
_UNKNOWN_NODE = ""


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
        unknown = self._get_unknown_steps(step - 1)
        self._writer.update(participation_step=step)
        if names == self._names and not unknown:
            return
        first_step = step if self._spans else self._writer.desired.start_step + 1
        spans: StepSpans = {
            name: (first, last or step - 1) for name, (first, last) in self._spans.items()
        }
        if unknown:
            first_unknown_step = min(spans.get(_UNKNOWN_NODE, unknown)[0], unknown[0])
            spans[_UNKNOWN_NODE] = (first_unknown_step, unknown[-1])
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

    def get_possible_steps(self, name: str) -> range:
        """Return `get_steps(name)`, extended by the steps whose nodes are not known."""
        unknown = self._get_unknown_steps(self._writer.desired.step)
        ranges = list(filter(None, (self.get_steps(name), self.get_steps(_UNKNOWN_NODE), unknown)))
        return (
            range(min(r.start for r in ranges), max(r.stop for r in ranges)) if ranges else unknown
        )

    def get_adopted_steps(self) -> range:
        """Return the steps from the first to the last whose nodes are not known."""
        return self.get_possible_steps(_UNKNOWN_NODE)

    def list_nodes(self, first_step: int, last_step: int) -> list[str]:
        """Return the nodes that may have computed a step from `first_step` to `last_step`."""
        return [
            name
            for name, (first, last) in self._spans.items()
            if first <= last_step and (last is None or first_step <= last)
        ]

    def summarize_steps(self) -> DeletedSteps:
        """Return what the job's tombstone keeps about its steps."""
        record = self._writer.desired
        committed_at = record.latest.checkpoint.row.committed_at if record.latest else 0.0
        is_unknown = self.get_adopted_steps()
        is_named = not is_unknown and len(self._spans) <= MAX_TOMBSTONE_NODE_COUNT
        nodes = tuple(self._spans) if is_named else None
        return DeletedSteps(record.start_step + 1, record.step, committed_at, nodes)

    def _get_unknown_steps(self, last_step: int) -> range:
        """Return the steps up to `last_step` that were committed after the last `add_step`."""
        record = self._writer.desired
        if not self._spans:
            return range(record.start_step + 1, last_step + 1)
        known_step = last_step if record.participation_step is None else record.participation_step
        return range(known_step + 1, last_step + 1)

"""Divides the search for a batch's samples among the workers, which all need every length.

The search includes counting the sample's masked targets.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence

from soapstone.data.documents import SampleSpan
from soapstone.data.schedule import SampleId
from soapstone.runtime.all_reduce import list_children, list_parents
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import Peers, SampleSpans

_MAX_MESSAGE_SAMPLES = 1 << 15

_Row = tuple[int, int, int, int]


class SpanExchange:
    """Gathers spans over the tree of nodes. In each mode, all nodes make the same calls."""

    def __init__(self, peers: Peers, monitor: Monitor, node_count: int) -> None:
        self.is_waiting = False
        self._peers = peers
        self._monitor = monitor
        self._node_count = node_count
        self._sequences: Counter[bool] = Counter()
        self._received: dict[tuple[bool, int], dict[int, list[_Row]]] = defaultdict(dict)
        peers.register(SampleSpans, self._store_rows)

    def gather_spans(
        self,
        sample_ids: Sequence[SampleId],
        training: bool,
        find_spans: Callable[[Sequence[SampleId]], list[SampleSpan]],
    ) -> list[SampleSpan]:
        """Return the spans of `sample_ids`, and call `find_spans` for this node's share only.

        Call it on the executor's thread for validation, and on one other thread for `training`.
        """
        spans = []
        for first in range(0, len(sample_ids), _MAX_MESSAGE_SAMPLES):
            window = range(len(sample_ids))[first : first + _MAX_MESSAGE_SAMPLES]
            positions = window[self._peers.node :: self._node_count]
            own_spans = find_spans([sample_ids[position] for position in positions])
            rows = [(position, *span) for position, span in zip(positions, own_spans, strict=True)]
            spans += [SampleSpan(*row[1:]) for row in sorted(self._gather_rows(rows, training))]
        return spans

    def _gather_rows(self, rows: list[_Row], training: bool) -> list[_Row]:
        self._sequences[training] += 1
        sequence = self._sequences[training]
        children = list_children(self._peers.node, self._node_count)
        rows = rows + self._receive_rows(training, sequence, children)
        for parent in list_parents(self._peers.node):
            self._peers.send(parent, SampleSpans(training, sequence, rows))
            rows = self._receive_rows(training, sequence, [parent])
        for child in children:
            self._peers.send(child, SampleSpans(training, sequence, rows))
        return rows

    def _receive_rows(self, training: bool, sequence: int, senders: Sequence[int]) -> list[_Row]:
        def has_all_rows() -> bool:
            return len(self._received[training, sequence]) == len(senders)

        if training:
            self.is_waiting = True
            self._monitor.wait_in_background(has_all_rows)
            self.is_waiting = False
        else:
            self._monitor.wait_until(has_all_rows)
        return [row for rows in self._received.pop((training, sequence)).values() for row in rows]

    def _store_rows(self, sender: int, message: SampleSpans) -> None:
        self._received[message.training, message.sequence][sender] = message.rows
        self._monitor.notify()
        self._monitor.notify_background()

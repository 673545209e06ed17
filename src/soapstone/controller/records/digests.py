"""The committed digests that a recomputation is compared with."""

from soapstone.controller.environment import Environment, HistoryRequest
from soapstone.controller.records.writer import RecordWriter
from soapstone.protocol.api import MAX_HISTORY_ROWS
from soapstone.protocol.checkpoint import HistoryRow


class CommittedDigests:
    """Holds one page of the job's history, and requests another when a step lies outside it."""

    def __init__(self, environment: Environment, writer: RecordWriter) -> None:
        self._environment = environment
        self._writer = writer
        self._steps = range(0)
        self._rows: dict[int, HistoryRow] = {}
        self._request: HistoryRequest | None = None

    def prepare_step(self, step: int) -> bool:
        """Return whether `get_digest` can answer for the committed `step`."""
        record = self._writer.confirmed
        if step not in self._steps and self._request is None and record and step <= record.step:
            steps = range(step, min(step + MAX_HISTORY_ROWS, record.step + 1))
            self._request = HistoryRequest(record.job_id, steps)
            self._environment.request_history(self._request)
        return step in self._steps

    def handle_history(self, request: HistoryRequest, rows: list[HistoryRow]) -> None:
        """Take the `rows` that answer `request`."""
        if request is self._request:
            self._request = None
            self._steps = request.steps
            self._rows = {row.metrics.step: row for row in rows}

    def cancel_request(self) -> None:
        """Ignore the pending answer, and ask again when a digest is needed."""
        self._request = None

    def discard_page(self) -> None:
        """Forget the prepared page."""
        self._steps = range(0)
        self._rows = {}
        self._request = None

    def get_digest(self, step: int) -> str | None:
        """Return the digest of `step`, or None if the history lacks it."""
        row = self.get_row(step)
        return None if row is None else row.digest

    def get_row(self, step: int) -> HistoryRow | None:
        """Return the row of `step`, or None if the history lacks it."""
        if step in self._rows:
            return self._rows[step]
        record = self._writer.desired
        committed = [record.latest, *(pin.stored for pin in record.list_lasting_pins())]
        return next((s.checkpoint.row for s in committed if s and s.step == step), None)

"""Copies a job's history from the metadata to stores that lack rows, such as a replaced disk."""

from collections.abc import Sequence

from soapstone.controller.environment import HistoryRequest
from soapstone.controller.job.context import JobContext
from soapstone.controller.replication.survey import Survey
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.messages import ROW_PAGE_STEPS, RowsStored, StoreRows

HISTORY_COPY_COUNT = 3


class RowPublisher:
    """Completes the logs of `HISTORY_COPY_COUNT` hosts a page at a time, during one `survey`.

    A store whose log is complete gets each further row in a `Retain`.
    No store is told that its log is complete beyond a row that may still return.
    """

    def __init__(self, context: JobContext, survey: Survey) -> None:
        self._context = context
        self._survey = survey
        self._selection_key: tuple[int, int, int] | None = None
        self._missing_rows: tuple[int, int] | None = None
        self._target_names: set[str] = set()
        self._complete_names: set[str] = set()
        self._failed_names: set[str] = set()
        self._recounted_names: set[str] = set()
        self._required_steps: dict[str, int] = {}
        self._sent_steps: dict[str, int] = {}
        self._retry_times: dict[str, float] = {}
        self._requests: dict[str, HistoryRequest] = {}

    @property
    def is_idle(self) -> bool:
        """Whether every selected store has a complete log, or cannot write."""
        return self._target_names <= self._complete_names | self._failed_names

    def advance(self) -> None:
        """Ask each selected store for its first missing row, again after a failure or a timeout."""
        record = self._context.writer.confirmed
        if not (record and record.latest) or record.missing_rows not in (
            None,
            record.abandoned_rows,
        ):
            self._reset_targets()
            return
        if record.missing_rows != self._missing_rows:  # Rows may have returned.
            self._missing_rows = record.missing_rows
            self._reset_targets()
        self._select_targets()
        now = self._context.environment.get_time()
        for name in sorted(self._target_names - self._complete_names - self._requests.keys()):
            if now >= self._retry_times.get(name, now):
                self._required_steps[name] = record.step
                self._send_rows(name, record.start_step, ())

    def handle_answer(self, name: str, answer: RowsStored) -> None:
        """Read the next page that node `name` lacks."""
        if answer.generation != self._survey.generation or name not in self._required_steps:
            return
        if answer.last_step is None:
            self._failed_names.add(name)
            return
        self._failed_names.discard(name)
        first_step = max(answer.last_step, self._sent_steps[name]) + 1
        page_stop = (first_step // ROW_PAGE_STEPS + 1) * ROW_PAGE_STEPS
        if not (steps := range(first_step, min(page_stop, self._required_steps[name] + 1))):
            self._complete_names.add(name)
        elif name not in self._requests:
            self._requests[name] = HistoryRequest(self._context.job_id, steps)
            self._context.environment.request_history(self._requests[name])

    def handle_history(self, request: HistoryRequest, rows: list[HistoryRow]) -> None:
        """Send the `rows` that answer `request` to the store that lacks them."""
        for name in [name for name, pending in self._requests.items() if pending is request]:
            del self._requests[name]
            self._send_rows(name, request.steps[-1], rows)

    def recount_logs(self, names: set[str]) -> None:
        """Ask again those of `names` whose first `Retain` may just have deleted unchecked rows."""
        for name in names - self._recounted_names:
            self.forget_node(name)
        self._recounted_names |= names

    def forget_node(self, name: str) -> None:
        """Drop what is known about node `name`, which may return with another disk."""
        self._recounted_names.discard(name)
        self._complete_names.discard(name)
        self._failed_names.discard(name)
        for table in (self._required_steps, self._sent_steps, self._retry_times, self._requests):
            table.pop(name, None)

    def _reset_targets(self) -> None:
        self._selection_key, self._target_names = None, set()
        for name in list(self._required_steps):
            self.forget_node(name)

    def _select_targets(self) -> None:
        membership = self._context.membership
        key = (membership.version, self._survey.version, len(self._failed_names))
        if key == self._selection_key:
            return
        self._selection_key = key
        ranks = sorted(
            (name in self._failed_names, member.is_draining, name, member.node.host)
            for member in membership.list_writable()
            if (name := member.node.name) in self._survey.fenced
        )
        names_by_host: dict[str, str] = {}
        for *_, name, host in ranks:
            names_by_host.setdefault(host, name)
        self._target_names = set(list(names_by_host.values())[:HISTORY_COPY_COUNT])

    def _send_rows(self, name: str, last_step: int, rows: Sequence[HistoryRow]) -> None:
        context = self._context
        self._retry_times[name] = context.environment.get_time() + context.timeouts.stall_seconds
        self._sent_steps[name] = last_step
        record = context.writer.desired
        for first_absent_step, _ in filter(None, (record.missing_rows, record.abandoned_rows)):
            last_step = min(last_step, first_absent_step - 1)
        message = StoreRows(
            job_id=context.job_id,
            generation=self._survey.generation,
            last_step=last_step,
            rows=tuple(rows),
        )
        context.environment.send([name], message)

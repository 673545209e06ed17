"""Returns the history rows that restored metadata lacks, from the stores' logs."""

from itertools import filterfalse

from soapstone.controller.job.context import JobContext
from soapstone.controller.job.digests import CommittedDigests
from soapstone.controller.replication.survey import Survey
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.messages import ROW_PAGE_STEPS, ReadRows, RowsRead
from soapstone.protocol.record import JobRecord

MAX_ROWS_PER_WRITE = 32
"""They share one transaction with the record, and with the deletions of its unused blobs."""


class MissingRows:
    """Fills the record's `missing_rows` a page at a time, during one `survey`.

    It asks one store, and all others if that one lacks a row. Rows that none has stay in
    `missing_rows` for another pass, until every node that is not drained has been asked.
    They then become `abandoned_rows`, for which each further store is still asked. The two ranges
    are equal during that pass, and while a connected store has a log that it could not read.
    While the record `has_unchecked_pins`, the metadata or a store may have a lost history's rows,
    so it asks all stores, and writes the rows that differ from the metadata's.
    An unchecked row applies only if no store has another one of its step, and unless it is of
    another history that no later digest shows to be equal.
    """

    def __init__(self, context: JobContext, survey: Survey, digests: CommittedDigests) -> None:
        self._context = context
        self._survey = survey
        self._digests = digests
        self._next_step: int | None = None
        self._absent_steps: tuple[int, int] | None = None
        self._asked_names: set[str] | None = None
        self._pass_names: set[str] = set()  # The stores that were fenced for each page so far.
        self._silent_names: set[str] = set()  # They had a problem, and left a page unanswered.
        self._read_error_names: set[str] = set()
        self._is_reopened = False  # The metadata may then have most rows of the range.
        self._written_sequence = 0
        self._page: int | None = None
        self._rows: dict[int, HistoryRow] = {}
        self._unchecked_rows: dict[tuple[int, int], HistoryRow] = {}  # By step and generation.
        self._answered_names: set[str] = set()
        self._asked_at: dict[str, float] = {}

    @property
    def is_reading(self) -> bool:
        """Whether a connected store may have rows that the metadata has not confirmed."""
        writer = self._context.writer
        is_due = writer.desired.missing_rows is not None and self._asked_names is None
        return is_due or (
            self._written_sequence > 0 and not writer.is_confirmed(self._written_sequence)
        )

    def handle_rows(self, name: str, answer: RowsRead) -> None:
        """Keep the `answer` of node `name`. The last generation's row of a step applies."""
        if answer.page == self._page:
            self._answered_names.add(name)
            if answer.has_read_error:
                self._read_error_names.add(name)
            for row in answer.rows:
                if answer.has_unchecked_rows:
                    self._unchecked_rows[row.metrics.step, row.generation] = row
                else:
                    other = self._rows.get(row.metrics.step, row)
                    self._rows[row.metrics.step] = max(other, row, key=lambda item: item.generation)

    def reopen_abandoned_rows(self) -> None:
        """Begin a new pass that includes the record's `abandoned_rows`, if it has any."""
        writer = self._context.writer
        if writer.desired.abandoned_rows is not None:
            writer.update(missing_rows=_merge_row_ranges(writer.desired))
            self._next_step = self._absent_steps = self._page = self._asked_names = None
            self._is_reopened = True

    def advance(self) -> None:
        """Ask for the first missing page, or write its next rows."""
        writer = self._context.writer
        if writer.desired.missing_rows is None or not writer.is_idle:
            return
        if not self._is_pass_due():
            self._abandon_rows()
            return
        self._asked_names = None
        if self._page is None:
            self._silent_names, self._read_error_names = set(), set()
        first_step, last_step = writer.desired.missing_rows
        first_step = self._next_step or first_step
        if (page := first_step // ROW_PAGE_STEPS) != self._page:
            self._page, self._rows, self._unchecked_rows = page, {}, {}
            self._answered_names, self._asked_at = set(), {}
        steps = range(first_step, min(last_step + 1, (page + 1) * ROW_PAGE_STEPS))
        if writer.desired.has_unchecked_pins or self._is_reopened:
            if not self._request_page(page) and self._digests.prepare_step(first_step):
                self._write_rows(steps, last_step)
        elif all(step in self._rows for step in steps) or not self._request_page(page):
            self._write_rows(steps, last_step)

    def _is_pass_due(self) -> bool:
        fenced, membership = self._survey.fenced, self._context.membership
        has_recovered = any(map(membership.has_working_store, self._silent_names & fenced))
        return self._asked_names is None or not fenced <= self._asked_names or has_recovered

    def _abandon_rows(self) -> None:
        """Stop waiting for absent nodes. `missing_rows` keeps an unread log from being deleted."""
        writer, survey = self._context.writer, self._survey
        record = writer.desired
        is_abandoned = record.missing_rows == record.abandoned_rows
        if not is_abandoned and self._may_node_return():
            return
        steps = _merge_row_ranges(record)
        if not (survey.unanswered or survey.fenced & (self._silent_names | self._read_error_names)):
            writer.update(missing_rows=None, abandoned_rows=steps)
        elif not is_abandoned:
            writer.update(missing_rows=steps, abandoned_rows=steps)

    def _set_missing_rows(self, steps: tuple[int, int] | None) -> None:
        """Also remove the returned rows from `abandoned_rows`, if this pass covers that range."""
        writer = self._context.writer
        abandoned = writer.desired.abandoned_rows
        if abandoned and writer.desired.missing_rows == _merge_row_ranges(writer.desired):
            abandoned = _intersect_row_ranges(abandoned, steps) if steps else None
        writer.update(missing_rows=steps, abandoned_rows=abandoned)

    def _write_rows(self, steps: range, last_step: int) -> None:
        writer = self._context.writer
        fenced = self._survey.fenced
        self._pass_names = set(fenced) if self._next_step is None else self._pass_names & fenced
        rows = self._select_unchecked_rows() | self._rows
        found_rows = (rows[step] for step in steps if step in rows)
        new_steps = [row.metrics.step for row in found_rows if not self._digests.contains_row(row)]
        self._digests.discard_page()
        stop = self._next_step = next(iter(new_steps[MAX_ROWS_PER_WRITE:]), steps.stop)
        for step in new_steps[:MAX_ROWS_PER_WRITE]:
            writer.append_row(rows[step])
        for step in range(steps.start, stop):
            if step not in rows:
                self._absent_steps = (self._absent_steps[0] if self._absent_steps else step, step)
        if self._is_reopened or any(step not in rows for step in steps):
            self._silent_names |= self._asked_at.keys() - self._answered_names
        if stop <= last_step:
            remaining = (self._absent_steps[0] if self._absent_steps else stop, last_step)
            self._set_missing_rows(remaining)
        else:
            self._set_missing_rows(self._absent_steps)
            self._asked_names = self._pass_names
            self._next_step = self._absent_steps = self._page = None
        self._written_sequence = writer.desired.sequence

    def _select_unchecked_rows(self) -> dict[int, HistoryRow]:
        """Another history's row applies if its generation has the job's digest then or later."""
        record = self._context.writer.desired

        def is_excluded(row: HistoryRow) -> bool:
            return record.latest is not None and record.latest.checkpoint.excludes_row(row)

        stored_rows = (stored.checkpoint.row for stored in record.list_checkpoints())
        own_rows = (*self._rows.values(), *filterfalse(is_excluded, stored_rows))
        digests = {row.metrics.step: row.digest for row in own_rows}
        equal_generations = set()
        rows: dict[int, HistoryRow] = {}
        for (step, generation), row in sorted(self._unchecked_rows.items(), reverse=True):
            if digests.get(step) == row.digest:
                equal_generations.add(generation)
            if generation in equal_generations or not is_excluded(row):
                rows.setdefault(step, row)
        return rows

    def _may_node_return(self) -> bool:
        membership = self._context.membership
        names = self._context.rollback.reported_hosts.keys() | membership.known.keys()
        absent_names = names - membership.members.keys() - membership.drained_by_operator
        return bool(absent_names or self._survey.unanswered)

    def _request_page(self, page: int) -> bool:
        """Ask the stores that have not answered, and return whether there are any."""
        context = self._context
        now = context.environment.get_time()
        deadline = now - context.timeouts.silence_seconds

        def is_awaited(name: str) -> bool:
            if context.membership.get_problem(name) is None or name not in self._asked_at:
                return True
            may_answer = self._is_reopened and name not in self._silent_names  # As on a full disk.
            return may_answer and self._asked_at[name] > deadline

        names = list(filter(is_awaited, sorted(self._survey.fenced - self._answered_names)))
        is_first = not self._answered_names and all(at > deadline for at in self._asked_at.values())
        due_names = [
            name
            for name in (names[:1] if is_first else names)
            if self._asked_at.get(name, deadline) <= deadline
        ]
        if due_names:
            self._asked_at |= dict.fromkeys(due_names, now)
            generation = self._survey.generation
            request = ReadRows(job_id=context.job_id, generation=generation, page=page)
            context.environment.send(due_names, request)
        return bool(names)


def _intersect_row_ranges(left: tuple[int, int], right: tuple[int, int]) -> tuple[int, int] | None:
    first_step, last_step = max(left[0], right[0]), min(left[1], right[1])
    return (first_step, last_step) if first_step <= last_step else None


def _merge_row_ranges(record: JobRecord) -> tuple[int, int]:
    steps = (*(record.missing_rows or ()), *(record.abandoned_rows or ()))
    return min(steps), max(steps)

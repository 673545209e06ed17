"""Checks promises P1 to P5 on a record, with the single-process reference as the oracle."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import msgspec

from soapstone.outputs.step_log import StepLine
from soapstone.spec.metrics import StepMetrics
from tests.support.faults import history
from tests.support.sample_order import list_sample_ids

RECOVERY_LIMIT_SECONDS = 600.0
UNAVAILABILITY_ERRORS = ("ClusterUnavailableError", "ChunksUnavailableError")
UNAVAILABILITY_LIMIT_SECONDS = 20.0
"""A loaded machine may exceed the recorder's request timeout of 2 s, but not ten times in a row."""
MAX_REQUEST_GAP_SECONDS = 10.0
"""An operation that no client tried for this long, such as a submission, did not fail meanwhile."""
USER_PAUSE_REASON = "paused by a user"


class Violation(NamedTuple):
    """A broken `promise`: "record", or one of the labels in docs/testing.md."""

    promise: str
    message: str


class ReferenceStep(NamedTuple):
    """What the reference computed in one step."""

    metrics: StepMetrics
    digest: str
    samples: list[tuple[int, int]]


class Observation(NamedTuple):
    """A reply which says that `step` is the last committed step of a job."""

    request: history.Request
    job_id: str
    step: int


class Reference:
    """The reference's steps of `job`, which are computed when they are first requested."""

    def __init__(self, job, thread_count=1):
        self._job = job
        self._thread_count = thread_count
        self._trainer = None
        self._steps = {}

    def get_steps(self, last_step) -> dict[int, ReferenceStep]:
        """Return at least the steps up to `last_step`, by number."""
        from soapstone.reference import ReferenceTrainer

        job = self._job
        self._trainer = self._trainer or ReferenceTrainer(job, self._thread_count)
        for step in range(job.start_step + len(self._steps) + 1, last_step + 1):
            samples = list_sample_ids(job.seed, job.data.sample_count, job.get_positions(step))
            self._steps[step] = ReferenceStep(*self._trainer.run_step(step), samples)
        return self._steps


def read_reference(directory: Path) -> dict[int, ReferenceStep]:
    """Return the steps in the output `directory` of `soapstone reference`."""
    lines = msgspec.json.Decoder(StepLine).decode_lines((directory / "steps.jsonl").read_bytes())
    return {
        line.step: ReferenceStep(
            msgspec.convert(line, StepMetrics, from_attributes=True), line.digest, line.samples
        )
        for line in lines
    }


def list_kept_steps(job, committed_step) -> list[int]:
    """Return the steps that `job` has asked to keep, with both `keep_every` and `keep_latest`."""
    interval = job.checkpoint.keep_every
    count = job.checkpoint.keep_latest
    if not (interval and count):
        return []
    steps = range(job.start_step + 1, min(committed_step + 1, job.last_step))
    return [step for step in steps if step % interval == 0][-count:]


class Record:
    """The events of one run, indexed. Jobs that the record did not submit are ignored."""

    def __init__(self, events):
        self.job = events[0].job
        self.started_at = events[0].time
        self.ended_at = events[-1].time if isinstance(events[-1], history.End) else None
        self.faults = [event for event in events if isinstance(event, history.Fault)]
        requests = (event for event in events if isinstance(event, history.Request))
        self.requests = sorted(requests, key=lambda request: request.received_at)
        self.job_ids = {reply.job_id for _, reply in self.list_replies(history.Submitted)}
        self.statuses = [
            (request, status)
            for request, reply in self.list_replies(history.Statuses)
            for status in reply.statuses
            if status.job_id in self.job_ids
        ]
        self.rows = [(status.job_id, status.latest) for _, status in self.statuses if status.latest]
        observations = [Observation(request, s.job_id, s.step) for request, s in self.statuses]
        for request, reply in self.list_replies(history.Rows):
            self.rows += [(reply.job_id, row) for row in reply.rows]
            step = reply.rows[-1].metrics.step if reply.rows else reply.after_step
            observations.append(Observation(request, reply.job_id, step))
        for request, reply in self.list_replies(history.Exported):
            if not reply.is_kept:
                observations.append(Observation(request, reply.job_id, reply.step))
        self.observations = sorted(observations, key=lambda item: item.request.received_at)
        self.highest_step = max((item.step for item in observations), default=0)

    def list_replies(self, reply_type):
        """Return each (request, reply) whose reply has `reply_type`, in order of arrival."""
        return [(item, item.reply) for item in self.requests if isinstance(item.reply, reply_type)]

    def list_advances(self) -> list[Observation]:
        """Return the observations that were the first to show their step."""
        steps = defaultdict(lambda: self.job.start_step)
        advances = []
        for item in self.observations:
            if item.step > steps[item.job_id]:
                steps[item.job_id] = item.step
                advances.append(item)
        return advances

    def list_stalls(self) -> list[tuple[float, float]]:
        """Return the (start, end) of each interval that has neither a new step nor a fault."""
        end = self.ended_at or max((r.received_at for r in self.requests), default=self.started_at)
        times = [item.request.received_at for item in self.list_advances()]
        intervals = [(time, time) for time in (*times, end)]
        intervals += [(fault.started_at, fault.ended_at) for fault in self.faults]
        stalls = []
        covered_until = self.started_at
        for start, stop in sorted(intervals):
            if start > covered_until:
                stalls.append((covered_until, start))
            covered_until = max(covered_until, stop)
        return stalls


def check_record(record, reference, recovery_limit_seconds=RECOVERY_LIMIT_SECONDS):
    """Return every violation in `record`. `reference` has its steps up to `highest_step`."""
    return [
        *_check_rows_are_immutable(record),
        *_check_exports(record, reference),
        *_check_final_reads(record),
        *_check_steps_never_decrease(record),
        *_check_submissions(record),
        *_check_histories(record),
        *_check_samples(record, reference),
        *_check_results(record, reference),
        *_check_states(record),
        *_check_cancellations(record),
        *_check_nodes_serve_one_job(record),
        *_check_quarantines(record),
        *_check_outages(record),
        *_check_progress(record, recovery_limit_seconds),
        *_check_errors(record),
    ]


def check_computed_samples(record, reference, computed_samples):
    """Yield a violation for each committed step whose workers computed other samples than its own.

    `computed_samples` is a result of `read_computed_samples`. Each rank of each stage must have
    summed each sample once, over all its replicas.
    """
    for key in sorted({(job_id, row.generation, row.metrics.step) for job_id, row in record.rows}):
        job_id, _, step = key
        expected = sorted(reference[step].samples)
        parts = computed_samples.get(key) or {None: ()}
        for actual in sorted({tuple(sorted(part)) for part in parts.values()} - {tuple(expected)}):
            message = f"step {step} of {job_id} computed samples {actual}, expected {expected}"
            yield Violation("P3", message)


def check_availability(record, limit_seconds=UNAVAILABILITY_LIMIT_SECONDS):
    """Yield a violation for unavailability without a fault. `record` must have every fault.

    A fault lasts until the second new step after its end, because the first may be an earlier one.
    A standby refuses requests, so an operation may fail for all clients for `limit_seconds`. A
    client repeats a refused request until its timeout, so that limit also applies to a success.
    """
    advances = [item.request for item in record.list_advances()]
    intervals = []
    for fault in record.faults:
        times = [request.received_at for request in advances if request.sent_at > fault.ended_at]
        intervals.append((fault.started_at, times[1] if len(times) > 1 else math.inf))
    failing_since = {}
    failed_at = {}
    for request in record.requests:
        reply = request.reply
        if any(request.sent_at <= end and start <= request.received_at for start, end in intervals):
            failing_since.pop(request.operation, None)
            continue
        if not isinstance(reply, history.Failure):
            failing_since.pop(request.operation, None)
            if (seconds := request.received_at - request.sent_at) > limit_seconds:
                message = f"took {seconds:.1f} s while no fault was active"
                yield Violation("unavailable", f"{_describe_request(request)} {message}")
            continue
        if request.sent_at - failed_at.get(request.operation, 0.0) > MAX_REQUEST_GAP_SECONDS:
            failing_since.pop(request.operation, None)
        failed_at[request.operation] = request.received_at
        seconds = request.received_at - failing_since.setdefault(request.operation, request.sent_at)
        if reply.error_type == "ChunksUnavailableError" or seconds > limit_seconds:
            message = f"raised {reply.error_type} while no fault was active: {reply.message}"
            yield Violation("unavailable", f"{_describe_request(request)} {message}")


def summarize_record(record) -> dict:
    """Return counts that show how much the check has covered. Stalls end at the cancellation."""
    cancellations = (item.sent_at for item in record.requests if item.operation == "cancel")
    cancelled_at = min(cancellations, default=math.inf)
    stall_seconds = (min(end, cancelled_at) - start for start, end in record.list_stalls())
    failures = record.list_replies(history.Failure)
    plans = [reply for _, reply in record.list_replies(history.Planned)]
    return {
        "job_count": len(record.job_ids),
        "step_count": sum({item.job_id: item.step for item in record.list_advances()}.values()),
        "recovery_count": sum({s.job_id: s.recovery_count for _, s in record.statuses}.values()),
        "requests": dict(Counter(request.operation for request in record.requests)),
        "failed_requests": dict(Counter(request.operation for request, _ in failures)),
        "plans": dict(
            Counter(
                f"{record.job.precision}, {plan.exchange}, "
                + ("redo log" if plan.snapshot_interval > 1 else "full state")
                for plan in plans
            )
        ),
        "faults": dict(Counter(fault.kind for fault in record.faults)),
        "longest_stall_seconds": max(stall_seconds, default=0.0),
    }


def _describe_request(request):
    return f"{request.operation} by {request.client} at {request.sent_at:.3f}"


def _check_rows_are_immutable(record):
    """Yield a violation for each step with two different rows, as after a second commit."""
    versions = defaultdict(set)
    for job_id, row in record.rows:
        versions[job_id, row.metrics.step].add(msgspec.json.encode(row))
    for (job_id, step), rows in versions.items():
        if len(rows) > 1:
            yield Violation("P1", f"step {step} of {job_id} has different rows: {sorted(rows)}")
    for request, status in record.statuses:
        row_step = status.latest.metrics.step if status.latest else status.start_step
        if row_step != status.step:
            message = f"shows step {status.step} with the row of step {row_step}"
            yield Violation("P1", f"{_describe_request(request)} {message}")


def _check_exports(record, reference):
    for request, reply in record.list_replies(history.Exported):
        if reply.step not in reference or reply.digest != reference[reply.step].digest:
            message = f"has digest {reply.digest}, which is not the state of step {reply.step}"
            yield Violation("P1", f"{_describe_request(request)} {message}")


def _check_final_reads(record):
    """Yield a violation for each history or stored step that is unreadable after the faults."""
    if record.ended_at is None or not record.list_advances():
        yield Violation("record", "the record has no end or no committed step")
    histories = {
        (reply.job_id, reply.rows[-1].metrics.step)
        for _, reply in record.list_replies(history.Rows)
        if reply.rows and reply.after_step <= record.job.start_step
    }
    exports = {(reply.job_id, reply.step) for _, reply in record.list_replies(history.Exported)}
    for job_id, step in {item.job_id: item.step for item in record.list_advances()}.items():
        for stored_step in (*list_kept_steps(record.job, step), step):
            if (job_id, stored_step) not in exports:
                yield Violation("P1", f"step {stored_step} of {job_id} could not be exported")
        if (job_id, step) not in histories:
            yield Violation("P3", f"the history of {job_id} up to step {step} could not be read")


def _check_steps_never_decrease(record):
    """Yield a violation for each reply with a lower step than one that preceded its request."""
    advances = defaultdict(list)
    for item in record.list_advances():
        advances[item.job_id].append(item)
    for request, job_id, step in record.observations:
        index = bisect.bisect_left(
            advances[job_id], request.sent_at, key=lambda item: item.request.received_at
        )
        if index and step < (earlier := advances[job_id][index - 1]).step:
            yield Violation(
                "P2",
                f"{_describe_request(request)} shows step {step} of {job_id}, after "
                f"{_describe_request(earlier.request)} showed step {earlier.step}",
            )


def _check_submissions(record):
    submissions = record.list_replies(history.Submitted)
    pairs = {(reply.idempotency_key, reply.job_id) for _, reply in submissions}
    if not len(pairs) == len(record.job_ids) == len(dict(pairs)):
        yield Violation("submit", f"keys and job ids do not correspond: {sorted(pairs)}")
    for request, reply in record.list_replies(history.Statuses):
        if reply.is_listing:
            expected = {r.job_id for item, r in submissions if item.received_at < request.sent_at}
            for job_id in expected - {status.job_id for status in reply.statuses}:
                yield Violation("submit", f"{_describe_request(request)} lacks job {job_id}")


def _check_histories(record):
    for request, reply in record.list_replies(history.Rows):
        first_step = max(reply.after_step, record.job.start_step) + 1
        for expected, row in enumerate(reply.rows, first_step):
            if row.metrics.step != expected:
                message = f"has step {row.metrics.step} where step {expected} belongs"
                yield Violation("P3", f"{_describe_request(request)} {message}")
                break


def _check_samples(record, reference):
    """Yield a violation unless the logged samples are the reference's, once in each epoch."""
    reports = {reply.job_id: reply for _, reply in record.list_replies(history.Samples)}
    for job_id, last_step in {item.job_id: item.step for item in record.list_advances()}.items():
        reported = reports[job_id].step_samples if job_id in reports else {}
        for step in range(record.job.start_step + 1, last_step + 1):
            expected = list(map(tuple, reference[step].samples)) if step in reference else []
            if (actual := reported.get(step)) != expected:
                message = f"step {step} of {job_id} has samples {actual}, expected {expected}"
                yield Violation("P3", message)
                break
    job = record.job
    steps = sorted(step for step in reference if step <= record.highest_step)
    samples = [tuple(sample) for step in steps for sample in reference[step].samples]
    sample_count = job.data.sample_count
    epochs = (position // sample_count for position in itertools.count(job.start_position))
    is_in_range = all(
        epoch == next(epochs) and 0 <= index < sample_count for epoch, index in samples
    )
    if not is_in_range or len(set(samples)) < len(samples):
        yield Violation("P3", f"an epoch does not use each of its {sample_count} samples once")


def _check_results(record, reference):
    for job_id, row in dict.fromkeys(record.rows):
        step = row.metrics.step
        actual = (row.metrics, row.digest)
        expected = reference.get(step, (None, None))[:2]
        if actual != expected:
            is_miscounted = expected[0] and expected[0].target_tokens != row.metrics.target_tokens
            message = f"step {step} of {job_id} is {actual}, expected {expected}"
            yield Violation("P3" if is_miscounted else "P4", message)


def _check_states(record):
    states = {(s.job_id, s.state, s.step, s.reason) for _, s in record.statuses}
    for job_id, state, step, reason in states:
        if state == "failed":
            yield Violation("P5", f"{job_id} failed after step {step}: {reason}")
        elif state == "paused" and not reason:
            yield Violation("P5", f"{job_id} paused after step {step} without a reason")
        elif state == "finished" and step != record.job.last_step:
            yield Violation("P3", f"{job_id} finished after step {step} of {record.job.last_step}")


def _check_cancellations(record):
    """Yield a violation for each status that differs from an earlier reply to `cancel`."""
    answers = {s.job_id: (item, s) for item, s in record.statuses if item.operation == "cancel"}
    for request, status in record.statuses:
        cancel, ended = answers.get(status.job_id, (request, status))
        is_later = request.sent_at > cancel.received_at
        if is_later and (status.state, status.step) != (ended.state, ended.step):
            message = (
                f"shows {status.state} at step {status.step}, after {ended.state} at {ended.step}"
            )
            yield Violation("queue", f"{_describe_request(request)} {message}")


def _check_nodes_serve_one_job(record):
    for request, reply in record.list_replies(history.Statuses):
        counts = Counter(name for status in reply.statuses for name in status.nodes)
        if shared := sorted(name for name, count in counts.items() if count > 1):
            yield Violation("queue", f"{_describe_request(request)} has {shared} in two jobs")


def _check_quarantines(record):
    """Yield a violation for each quarantine, since no injected fault miscomputes repeatedly."""
    quarantines = {name: item for _, s in record.statuses for name, item in s.quarantines.items()}
    for name, quarantine in quarantines.items():
        yield Violation("quarantine", f"{name} was quarantined: {quarantine.reason}")


def _check_outages(record):
    """Yield a violation for each outage in which no job paused, or a paused job advanced."""
    for fault in (fault for fault in record.faults if fault.is_outage):
        statuses = [
            (request, status)
            for request, status in record.statuses
            if fault.started_at < request.received_at < fault.ended_at
        ]
        pauses = [status for _, status in statuses if status.state == "paused"]
        if all(status.reason == USER_PAUSE_REASON for status in pauses):
            yield Violation("P5", f"no job paused during {fault}")
            continue
        pause = pauses[0]
        if any(s.job_id == pause.job_id and s.step > pause.step for _, s in statuses):
            yield Violation("P5", f"{pause.job_id} passed step {pause.step} during {fault}")


def _check_progress(record, limit_seconds):
    for start, end in record.list_stalls():
        if end - start > limit_seconds:
            statuses = [status for request, status in record.statuses if request.received_at < end]
            state = f"{statuses[-1].state}: {statuses[-1].reason}" if statuses else "no status"
            yield Violation("hang", f"no step for {end - start:.1f} s from {start:.3f} ({state})")


def _check_errors(record):
    """Yield a violation for each unexpected error, and for each failure of `FINAL_CLIENT`.

    That client sends its requests after the last fault, with the recovery limit as its timeout.
    """
    for request, reply in record.list_replies(history.Failure):
        message = f"{_describe_request(request)} raised {reply.error_type}: {reply.message}"
        if reply.error_type not in UNAVAILABILITY_ERRORS:
            yield Violation("error", message)
        elif request.client == history.FINAL_CLIENT:
            yield Violation("unavailable", message)

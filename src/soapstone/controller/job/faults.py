"""What a job does after a fault: restart, avoid nodes, pause or stop."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable

import msgspec

from soapstone.controller.job.avoidance import Avoidance
from soapstone.controller.job.fault_history import FaultHistory
from soapstone.controller.job.fault_kinds import NETWORK_FAULT_KINDS, Fault
from soapstone.controller.job_context import JobContext

MAX_RETRY_DOUBLINGS = 3
# From this many faults without a commit, the job's status reports their count and the last one.
REPORTED_FAULT_COUNT = 3
# From this many, the job is paused between attempts, and other jobs may use its nodes.
SUSPENDING_FAULT_COUNT = 10
SUSPENSION_RETRY_PERIODS = 60


class Reaction(msgspec.Struct, frozen=True, kw_only=True):
    """Stop with `stop_reason`, or restart after `delay_seconds`.

    With `pause_reason`, the job is shown as paused until it commits. If it `releases_nodes`, it
    asks the queue for none during the delay.
    """

    stop_reason: str | None = None
    pause_reason: str | None = None
    releases_nodes: bool = False
    delay_seconds: float = 0.0


class FaultPolicy:
    """Counts the faults since the last commit, and reacts more strongly as they repeat.

    `warning` tells the user about repeated faults. While there is a `pause_reason`, the job is
    shown as paused, also during its attempts.
    """

    def __init__(self, context: JobContext) -> None:
        self.warning: str | None = None
        self.pause_reason: str | None = None
        self.avoidance = Avoidance(context)
        self._timeouts = context.timeouts
        self._job_id = context.job_id
        self._membership = context.membership
        self._counts: Counter[str] = Counter()
        self._histories: dict[str, FaultHistory] = defaultdict(FaultHistory)

    @property
    def has_faults(self) -> bool:
        """Whether a fault has been counted since the last commit."""
        return self._counts.total() > 0

    def reset(self) -> None:
        """Forget all faults, because the job has made progress or a user has resumed it."""
        self.warning = None
        self.pause_reason = None
        self.avoidance.end_step()
        self._counts.clear()
        self._histories.clear()
        self.forget_silences()

    def add_silence(self, name: str, run_nodes: Collection[str]) -> None:
        """Double the timeout of the silent node `name`, if the job has needed it for this step."""
        silence_counts = self._membership.silence_counts
        if name in run_nodes or name in silence_counts.get(self._job_id, ()):
            silence_counts.setdefault(self._job_id, Counter())[name] += 1

    def forget_silences(self) -> None:
        """Lengthen no node's timeout any more, because the job has committed or stopped."""
        self._membership.silence_counts.pop(self._job_id, None)

    def get_silence_seconds(self) -> float:
        """Return the timeout for a worker's reports, which doubles like the stall timeout."""
        return self._timeouts.silence_seconds * 2.0 ** self._counts["silence"]

    def get_stall_seconds(self) -> float:
        """Return the stall timeout, which doubles so that any slow operation finally completes."""
        return self._timeouts.stall_seconds * 2.0 ** self._counts["stall"]

    def add_fault(self, fault: Fault, step: int, run_nodes: Collection[str] = ()) -> Reaction:
        """Count `fault` of a run on `run_nodes` before `step`'s commit, and return the reaction."""
        if fault.kind in NETWORK_FAULT_KINDS:
            suspects = tuple(filter(None, (fault.peer, *fault.suspects)))
            self._membership.network_faults.append((suspects, run_nodes))
        if fault.kind in ("disconnect", "miscomputation"):  # The node cannot cause another.
            return Reaction()
        self._counts[fault.kind] += 1
        self._histories[fault.kind].add_fault(fault)
        reaction = self._choose_reaction(fault, step)
        self.avoidance.add_fault(fault, reaction.delay_seconds)
        return reaction

    def select_kept_workers(self, fault: Fault, workers: Iterable[str]) -> set[str]:
        """Return the `workers` that keep their processes and work after the counted `fault`.

        If a step keeps failing for other reasons than lost nodes, all start afresh.
        """
        if not fault.rule.keeps_workers or self._counts.total() >= REPORTED_FAULT_COUNT:
            return set()
        return set(workers).difference(fault.suspects if fault.kind == "silence" else ())

    def _choose_reaction(self, fault: Fault, step: int) -> Reaction:
        count = self._counts[fault.kind]
        if self._histories[fault.kind].is_caused_by_job(fault, self._membership):
            prefix = f"step {step} failed {count} times: " if count > 1 else ""
            return Reaction(stop_reason=prefix + fault.reason)
        fault_count = self._counts.total()
        if fault_count >= REPORTED_FAULT_COUNT:
            self.warning = f"step {step} failed {fault_count} times, last: {fault.reason}"
        if fault_count >= SUSPENDING_FAULT_COUNT:
            delay = SUSPENSION_RETRY_PERIODS * self._timeouts.retry_seconds
            reason = f"{self.warning}; retrying every {delay:g} s"
            return Reaction(pause_reason=reason, releases_nodes=True, delay_seconds=delay)
        is_missing_data = fault.kind == "data_unavailable"
        retry_count = fault_count - (1 if is_missing_data else REPORTED_FAULT_COUNT)
        delay = self._timeouts.retry_seconds * 2.0 ** min(retry_count, MAX_RETRY_DOUBLINGS)
        return Reaction(
            pause_reason=fault.reason if is_missing_data else None,
            releases_nodes=is_missing_data,
            delay_seconds=delay if retry_count >= 0 else 0.0,
        )

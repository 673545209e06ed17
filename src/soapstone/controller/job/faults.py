"""What a job does after a fault: restart, avoid nodes, pause or stop."""

from collections import Counter

import msgspec

from soapstone.controller.job.run import Fault
from soapstone.controller.timeouts import Timeouts

# A job stops when one step has met this many faults of one kind. Other kinds never stop it.
MAX_ATTEMPTS = {
    "input": 1,
    "data_changed": 1,
    "overflow": 2,
    "memory": 3,
    "internal": 3,
    "crash": 20,
}
MAX_RETRY_DOUBLINGS = 3
# From this many faults without a commit, the job's status reports their count and the last one.
REPORTED_FAULT_COUNT = 3
# From this many, the job is paused between attempts, and other jobs may use its nodes.
SUSPENDING_FAULT_COUNT = 10
SUSPENSION_RETRY_PERIODS = 60


class Reaction(msgspec.Struct, frozen=True, kw_only=True):
    """Stop with `stop_reason`, or restart after `delay_seconds` without the nodes `excluded`.

    With `pause_reason`, the job is shown as paused until it commits. If it `releases_nodes`, it
    asks the queue for none during the delay.
    """

    stop_reason: str | None = None
    pause_reason: str | None = None
    releases_nodes: bool = False
    delay_seconds: float = 0.0
    excluded: tuple[str, ...] = ()


class FaultPolicy:
    """Counts the faults since the last commit, and reacts more strongly as they repeat.

    `warning` tells the user about repeated faults. While there is a `pause_reason`, the job is
    shown as paused, also during its attempts.
    """

    def __init__(self, timeouts: Timeouts) -> None:
        self.warning: str | None = None
        self.pause_reason: str | None = None
        self._timeouts = timeouts
        self._counts: Counter[str] = Counter()
        self._suspicions: Counter[str] = Counter()

    def reset(self) -> None:
        """Forget all faults, because the job has made progress or a user has resumed it."""
        self.warning = None
        self.pause_reason = None
        self._counts.clear()
        self._suspicions.clear()

    def get_silence_seconds(self) -> float:
        """Return the timeout for a worker's reports, which doubles like the stall timeout."""
        return self._timeouts.silence_seconds * 2.0 ** self._counts["silence"]

    def get_stall_seconds(self) -> float:
        """Return the stall timeout, which doubles so that any slow operation finally completes."""
        return self._timeouts.stall_seconds * 2.0 ** self._counts["stall"]

    def choose_reaction(self, fault: Fault, step: int) -> Reaction:
        """Return the reaction to `fault`, which happened before `step` was committed."""
        if fault.kind == "disconnect":
            return Reaction()
        self._counts[fault.kind] += 1
        count = self._counts[fault.kind]
        if count == MAX_ATTEMPTS.get(fault.kind):
            prefix = f"step {step} failed {count} times: " if count > 1 else ""
            return Reaction(stop_reason=prefix + fault.reason)
        fault_count, excluded = self._counts.total(), self._select_excluded(fault)
        if fault_count >= REPORTED_FAULT_COUNT:
            self.warning = f"step {step} failed {fault_count} times, last: {fault.reason}"
        if fault_count >= SUSPENDING_FAULT_COUNT:
            delay = SUSPENSION_RETRY_PERIODS * self._timeouts.retry_seconds
            reason = f"{self.warning}; retrying every {delay:g} s"
            return Reaction(
                pause_reason=reason, releases_nodes=True, delay_seconds=delay, excluded=excluded
            )
        is_missing_data = fault.kind == "data_unavailable"
        retry_count = fault_count - (1 if is_missing_data else REPORTED_FAULT_COUNT)
        delay = self._timeouts.retry_seconds * 2.0 ** min(retry_count, MAX_RETRY_DOUBLINGS)
        return Reaction(
            pause_reason=fault.reason if is_missing_data else None,
            delay_seconds=delay if retry_count >= 0 else 0.0,
            excluded=excluded,
        )

    def _select_excluded(self, fault: Fault) -> tuple[str, ...]:
        """Return the suspects to avoid. One crash or broken connection proves nothing yet."""
        if fault.kind in ("overflow", "memory", "stall"):
            return fault.suspects
        self._suspicions.update(fault.suspects)
        repeated = [name for name in fault.suspects if self._suspicions[name] > 1]
        return (max(repeated, key=self._suspicions.__getitem__),) if repeated else ()

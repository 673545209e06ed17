"""What a job does after a fault: restart, avoid nodes, pause or stop."""

from collections import Counter

import msgspec

from soapstone.protocol.run import Fault
from soapstone.protocol.timeouts import Timeouts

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


class Reaction(msgspec.Struct, frozen=True, kw_only=True):
    """Stop with `stop_reason`, or restart after `delay_seconds` without the nodes `excluded`."""

    stop_reason: str | None = None
    delay_seconds: float = 0.0
    excluded: tuple[str, ...] = ()


class FaultPolicy:
    """Counts the faults since the last commit, and reacts more strongly as they repeat."""

    def __init__(self, timeouts: Timeouts) -> None:
        self._timeouts = timeouts
        self._counts: Counter[str] = Counter()
        self._suspicions: Counter[str] = Counter()

    def reset(self) -> None:
        """Forget all faults, because the job has made progress or a user has resumed it."""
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
        retry_count = self._counts.total() - (1 if fault.kind == "data_unavailable" else 3)
        delay = self._timeouts.retry_seconds * 2.0 ** min(retry_count, MAX_RETRY_DOUBLINGS)
        return Reaction(
            delay_seconds=delay if retry_count >= 0 else 0.0, excluded=self._select_excluded(fault)
        )

    def _select_excluded(self, fault: Fault) -> tuple[str, ...]:
        """Return the suspects to avoid. One crash or broken connection proves nothing yet."""
        if fault.kind in ("overflow", "memory", "stall"):
            return fault.suspects
        self._suspicions.update(fault.suspects)
        repeated = [name for name in fault.suspects if self._suspicions[name] > 1]
        return (max(repeated, key=self._suspicions.__getitem__),) if repeated else ()

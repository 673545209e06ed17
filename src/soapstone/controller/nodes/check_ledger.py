"""The committed steps that each node has computed since its last clean check."""

from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from itertools import chain

from soapstone.protocol.registry import SuspectSteps

# A core that corrupts one result in 20 passes this many recomputations with a probability of 1%.
CLEAN_RECOMPUTATION_COUNT = 90


@dataclass
class _Entry:
    """Steps of one job, of which only the last had recomputations. The time is the first's."""

    job_id: str
    first_step: int
    committed_at: float
    last_step: int = 0
    recomputation_count: int = 0


@dataclass
class _NodeLedger:
    entries: deque[_Entry] = field(default_factory=deque)
    recomputation_count: int = 0


class CheckLedger:
    """A step is clean for a node once `CLEAN_RECOMPUTATION_COUNT` of its checks have followed.

    A node's steps that were committed before its Unix time in `clean_times` are clean. No
    later commit has an earlier time, because such a commit lowers the times, whatever the clock.
    `outvote_counts` has how often a majority of workers has contradicted each node's metrics.
    """

    def __init__(self) -> None:
        self.outvote_counts: Counter[str] = Counter()
        self.clean_times: dict[str, float] = {}
        self._ledgers: dict[str, _NodeLedger] = defaultdict(_NodeLedger)
        self._max_time = 0.0

    def set_clean_time(self, name: str, time: float) -> None:
        """Take the steps of node `name` from before `time` to be clean."""
        self.clean_times[name] = time
        self._max_time = max(self._max_time, time)

    def add_step(
        self, name: str, job_id: str, step: int, recomputation_count: int, committed_at: float = 0.0
    ) -> None:
        """Note a committed `step`, in which node `name` passed `recomputation_count` checks."""
        if committed_at < self._max_time:
            self.clean_times = {n: min(time, committed_at) for n, time in self.clean_times.items()}
            for entry in chain.from_iterable(item.entries for item in self._ledgers.values()):
                entry.committed_at = min(entry.committed_at, committed_at)
        self._max_time = committed_at
        ledger = self._ledgers[name]
        entries = ledger.entries
        if not entries or entries[-1].job_id != job_id or entries[-1].recomputation_count:
            entries.append(_Entry(job_id, step, committed_at))
        entries[-1].last_step = step
        entries[-1].recomputation_count = recomputation_count
        ledger.recomputation_count += recomputation_count
        surplus_count = ledger.recomputation_count - CLEAN_RECOMPUTATION_COUNT
        while entries[0].recomputation_count <= surplus_count:
            surplus_count -= entries[0].recomputation_count
            ledger.recomputation_count -= entries.popleft().recomputation_count
        if ledger.recomputation_count >= CLEAN_RECOMPUTATION_COUNT:
            self.clean_times[name] = entries[0].committed_at

    def list_suspect_steps(self, name: str) -> list[SuspectSteps] | None:
        """Return the steps after the last clean check of node `name`, or None if it had none."""
        ledger = self._ledgers[name]
        if ledger.recomputation_count < CLEAN_RECOMPUTATION_COUNT:
            return None
        first_steps = {entry.job_id: entry.first_step for entry in reversed(ledger.entries)}
        last_steps = {entry.job_id: entry.last_step for entry in ledger.entries}
        return [SuspectSteps(key, first_steps[key], last_steps[key]) for key in last_steps]

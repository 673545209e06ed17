"""The copies of all jobs that are in flight between the stores.

Each job chooses its copies' targets and sources by these sums, and starts no second copy of a
leaving node's chunk while any chunk has no first one.
"""

from collections import Counter, defaultdict
from collections.abc import Hashable


class CopyTraffic:
    """`received_bytes` and `sent_bytes` are by node. `version` rises when a copy ends.

    The jobs `endangered_ids` have a chunk on leaving nodes alone. Archived jobs may too, while
    `has_unread_jobs`.
    """

    def __init__(self) -> None:
        self.received_bytes: Counter[str] = Counter()
        self.sent_bytes: Counter[str] = Counter()
        self.endangered_ids: set[str] = set()
        self.has_unread_jobs = False
        self.version = 0
        self._copies: dict[str, dict[Hashable, tuple[str, Counter[str]]]] = defaultdict(dict)

    @property
    def awaits_first_copies(self) -> bool:
        """Whether a chunk may be on leaving nodes alone."""
        return bool(self.endangered_ids) or self.has_unread_jobs

    def add_copy(self, job_id: str, key: Hashable, target: str, sources: Counter[str]) -> None:
        """Count a copy to `target` of as many bytes from each node as `sources` has."""
        self._copies[job_id][key] = target, sources
        self.received_bytes[target] += sources.total()
        self.sent_bytes.update(sources)

    def remove_copy(self, job_id: str, key: Hashable) -> None:
        """Stop counting the copy `key` of `job_id`."""
        target, sources = self._copies[job_id].pop(key)
        self.received_bytes[target] -= sources.total()
        self.sent_bytes.subtract(sources)
        self.version += 1

    def forget_job(self, job_id: str) -> None:
        """Stop counting the copies and the chunks of `job_id`."""
        for key in list(self._copies[job_id]):
            self.remove_copy(job_id, key)
        del self._copies[job_id]
        self.endangered_ids.discard(job_id)

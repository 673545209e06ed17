"""The archive's entries in memory."""

from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from collections.abc import Iterator
from operator import attrgetter

from soapstone.protocol.archive import ArchiveEntry

_get_sort_key = attrgetter("sort_key")


class ArchiveIndex:
    """Has all `entries` with sort keys up to `cursor`, and every entry once it `is_complete`.

    A new controller reads it in the background, newest jobs first.
    """

    def __init__(self) -> None:
        self.entries: dict[str, ArchiveEntry] = {}
        self.job_ids_by_holder: dict[str, set[str]] = defaultdict(set)
        self.cursor = ""
        self.is_complete = True
        self._listed: list[ArchiveEntry] = []
        self._end_keys: list[tuple[float, str]] = []
        self._failure_keys: list[tuple[float, str]] = []

    def add_entry(self, entry: ArchiveEntry) -> None:
        """Add `entry`, unless its job has one."""
        if self.entries.setdefault(entry.job_id, entry) is not entry:
            return
        if entry.state is not None:
            insort(self._listed, entry, key=_get_sort_key)
            insort(self._end_keys, entry.get_end_key())
        if entry.state == "failed":
            insort(self._failure_keys, entry.get_end_key())
        for group in entry.groups:
            for name in group.holders:
                self.job_ids_by_holder[name].add(entry.job_id)

    def remove_entry(self, job_id: str) -> None:
        """Remove the entry of `job_id`, if it has been added."""
        if (entry := self.entries.pop(job_id, None)) is None:
            return
        if entry.state is not None:
            del self._listed[bisect_left(self._listed, entry.sort_key, key=_get_sort_key)]
            del self._end_keys[bisect_left(self._end_keys, entry.get_end_key())]
        if entry.state == "failed":
            del self._failure_keys[bisect_left(self._failure_keys, entry.get_end_key())]
        for group in entry.groups:
            for name in group.holders:
                self.job_ids_by_holder[name].discard(job_id)

    def count_failures(self, since: float) -> int:
        """Return the number of failed jobs that ended at or after that Unix time."""
        return len(self._failure_keys) - bisect_left(self._failure_keys, (since, ""))

    def iterate_by_end(self, ended_before: float) -> Iterator[ArchiveEntry]:
        """Yield the undeleted jobs that ended before that Unix time, the latest first."""
        for index in reversed(range(bisect_left(self._end_keys, (ended_before, "")))):
            yield self.entries[self._end_keys[index][1]]

    def list_entries(self, after: str, limit: int) -> list[ArchiveEntry] | None:
        """Return the first `limit` undeleted jobs above the sort key `after`, or None if unread."""
        start = bisect_right(self._listed, after, key=_get_sort_key)
        entries = self._listed[start : start + limit]
        is_read = len(entries) == limit and (not entries or entries[-1].sort_key <= self.cursor)
        return entries if is_read or self.is_complete else None

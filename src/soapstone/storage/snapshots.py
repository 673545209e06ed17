"""Decides which of an owner's chunks are stored as snapshots, and which as gradients."""

from collections.abc import Mapping

from soapstone.protocol.retention import is_lasting_step
from soapstone.spec.job import Job


class SnapshotSchedule:
    """The schedule of a generation that begins with `first_step`, for chunks of `sizes` by number.

    The chunks form `interval` runs of about equal size, and each step takes a snapshot of one run.
    So every step writes about as many bytes, and a chain has at most `interval` links.
    """

    def __init__(self, job: Job, first_step: int, interval: int, sizes: Mapping[int, int]) -> None:
        self._job, self._first_step, self._interval = job, first_step, interval
        self._phases: dict[int, int] = {}
        total_size, offset = sum(sizes.values()), 0
        for number, size in sorted(sizes.items()):
            self._phases[number] = offset * interval // total_size
            offset += size

    def list_logged_chunks(self, step: int) -> list[int]:
        """Return the chunks for which `step` stores a gradient."""
        if self._is_full_snapshot(step):
            return []
        return [number for number, phase in self._phases.items() if phase != step % self._interval]

    def _is_full_snapshot(self, step: int) -> bool:
        """A new generation has no chain to extend, and steps that stay should keep no log."""
        return step == self._first_step or is_lasting_step(self._job, step)

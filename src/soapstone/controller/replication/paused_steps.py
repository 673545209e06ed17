"""Estimates the disk space that jobs without workers need for a step when they run again."""

from collections import Counter
from collections.abc import Mapping
from math import inf
from typing import TYPE_CHECKING

from soapstone.controller.replication.retention import MAX_SHARE_RATIO
from soapstone.protocol.ranges import count_chunks
from soapstone.protocol.record import FINAL_STATES

if TYPE_CHECKING:
    from soapstone.controller.job.machine import JobMachine

CACHE_SECONDS = 1.0


class PausedSteps:
    """The next steps of those `machines` that have a committed step, and neither run nor ended."""

    def __init__(self, machines: Mapping[str, "JobMachine"] = {}) -> None:
        self._machines = machines
        self._step_bytes: dict[str, Counter[str]] = {}  # By job id and `disk_name`.
        self._estimated_at = -inf

    def count_max_bytes(self, disk_name: str, excluded_job_id: str, now: float) -> int:
        """Return the largest such step on `disk_name`. A node runs one job at a time."""
        if now - self._estimated_at >= CACHE_SECONDS:
            self._estimated_at = now
            self._step_bytes = {
                job_id: _estimate_step_bytes(machine)
                for job_id, machine in self._machines.items()
                if machine.record.latest and machine.run is None
                if machine.record.state not in FINAL_STATES
            }
        others = (sizes for key, sizes in self._step_bytes.items() if key != excluded_job_id)
        return max((sizes[disk_name] for sizes in others), default=0)


def _estimate_step_bytes(machine: "JobMachine") -> Counter[str]:
    """Return the space of the next step by `disk_name`, if the last step's holders store it."""
    step_bytes: Counter[str] = Counter()
    with machine.isolate_errors():
        if (plan := machine.plans.current) and (latest := machine.record.latest):
            chunk_bytes = MAX_SHARE_RATIO * plan.outline.state_bytes / plan.outline.chunk_count
            members = machine.context.membership.members
            for shard in machine.replicas.survey.get_placement(latest.checkpoint):
                shard_bytes = int(chunk_bytes * count_chunks(shard.chunks))
                for name in shard.holders:
                    step_bytes[members[name].disk_name] += shard_bytes
    return step_bytes

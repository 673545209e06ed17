"""Takes a node that has miscomputed out of service, until an operator returns it."""

from msgspec.structs import replace

from soapstone.controller.environment import Environment
from soapstone.controller.job.suspect_steps import find_suspect_steps
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.resident.job_queue import JobQueue
from soapstone.controller.resident.table import JobTable
from soapstone.controller.verdicts.tracker import VerdictTracker
from soapstone.protocol.messages import WorkerFailed
from soapstone.protocol.registry import Quarantine

# With these limits, the quarantines of 1,000 nodes fit in the registry.
MAX_LISTED_JOB_COUNT = 8
MAX_REASON_LENGTH = 300
CLEAN_TIME_INTERVAL_SECONDS = 600.0
# One flipped bit proves no defect. A job avoids a node, and so ends its checks, at the third fault.
MAX_OUTVOTE_COUNT = 2


class Quarantines:
    """Records quarantines in the registry, with the steps that each one makes suspect."""

    def __init__(
        self,
        environment: Environment,
        membership: Membership,
        table: JobTable,
        queue: JobQueue,
        verdicts: VerdictTracker,
    ) -> None:
        self._environment = environment
        self._membership = membership
        self._table = table
        self._queue = queue
        self._verdicts = verdicts
        for name, time in queue.registry.clean_times.items():
            membership.checks.set_clean_time(name, time)

    def handle_miscomputation(self, name: str, report: WorkerFailed) -> None:
        """Quarantine node `name`, unless `report` is known. The node repeats it in every `Join`."""
        registry = self._queue.registry
        report_id = (report.job_id, report.generation)
        known = registry.quarantines.get(name) or registry.lifted_quarantines.get(name)
        if known is None or known.report_id != report_id:
            self.quarantine_node(name, report.reason)
            quarantines = self._queue.registry.quarantines
            quarantine = replace(quarantines[name], report_id=report_id)
            self._queue.update_registry(quarantines=quarantines | {name: quarantine})

    def quarantine_outvoted_nodes(self) -> None:
        """Quarantine the nodes whose results the other workers have contradicted repeatedly."""
        counts = self._membership.checks.outvote_counts
        for name in [name for name, count in counts.items() if count >= MAX_OUTVOTE_COUNT]:
            count = counts.pop(name)
            self.quarantine_node(
                name, f"its metrics differed from the other workers' {count} times"
            )

    def quarantine_node(self, name: str, reason: str) -> None:
        """Record the quarantine of node `name` in the registry, unless it has one."""
        registry = self._queue.registry
        if name in registry.quarantines:
            return
        checks = self._membership.checks
        listed = checks.list_suspect_steps(name)
        unchecked_since: float | None = checks.clean_times.get(name, 0)
        if listed is not None and len(listed) <= MAX_LISTED_JOB_COUNT:
            unchecked_since = None
        quarantine = Quarantine(
            reason[:MAX_REASON_LENGTH], self._environment.get_unix_time(), (), unchecked_since
        )
        if listed is None:
            machines = self._table.jobs.values()
            found = (
                find_suspect_steps(m.record, m.participation, name, quarantine) for m in machines
            )
            listed = list(filter(None, found))
        quarantine = replace(quarantine, suspect_steps=tuple(listed[-MAX_LISTED_JOB_COUNT:]))
        self._queue.update_registry(quarantines=registry.quarantines | {name: quarantine})
        self._verdicts.advance()

    def store_clean_times(self) -> None:
        """Copy the `clean_times` to the registry: new or lowered ones at once, and others rarely.

        Once no job runs, they no longer change, and the controller may be about to end.
        """
        stored = self._queue.registry.clean_times
        current = self._membership.checks.clean_times
        if current.items() <= stored.items() or not self._membership.have_joins_settled():
            return
        newest_first = reversed(self._table.jobs.values())  # Few old jobs are active.
        if not any(machine.is_active for machine in newest_first) or any(
            name not in stored or not 0 <= time - stored[name] <= CLEAN_TIME_INTERVAL_SECONDS
            for name, time in current.items()
        ):
            self._queue.update_registry(clean_times=stored | current)

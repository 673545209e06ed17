"""Waits for the nodes after a rollback of the metadata, and adopts the jobs that it forgot."""

from collections.abc import Callable

from soapstone.controller.environment import Environment
from soapstone.controller.membership import Membership
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.messages import Fence, Inventory
from soapstone.protocol.record import JobRecord

PROBE_GENERATION = 0


class Restoration:
    """Calls `adopt_job` with a new record and the specification of each job that only stores have.

    The job's machine then catches up like that of any record that is behind the stores. While
    `is_awaiting_nodes`, the metadata may be old, and nothing may be decided or shown from it.
    `unknown_job_ids` have committed steps but no manifest, and stay on the disks.
    """

    def __init__(
        self,
        environment: Environment,
        timeouts: Timeouts,
        membership: Membership,
        adopt_job: Callable[[JobRecord, bytes], None],
    ) -> None:
        self.is_awaiting_nodes = False
        self.unknown_job_ids: set[str] = set()
        self._environment = environment
        self._timeouts = timeouts
        self._membership = membership
        self._adopt_job = adopt_job
        self._probe_sent_at: dict[tuple[str, str], float] = {}

    @property
    def is_complete(self) -> bool:
        """Whether the metadata has every job and account that the nodes are expected to know."""
        return not self.is_awaiting_nodes and not self._probe_sent_at

    def list_awaited_nodes(self) -> list[str]:
        """Return the absent nodes, if they are on enough hosts to hide a committed step."""
        membership = self._membership
        if not self.is_awaiting_nodes or membership.is_complete():
            return []
        names = sorted(membership.known.keys() - membership.members.keys() - membership.drained)
        return names if count_hosts(membership.known[name] for name in names) >= COPY_COUNT else []

    def advance(self) -> None:
        """Stop waiting once enough nodes have joined, and for stores that do not answer."""
        if self.is_awaiting_nodes and not self.list_awaited_nodes():
            self.is_awaiting_nodes = False
            self._membership.start_timers()
        deadline = self._environment.get_time() - self._timeouts.silence_seconds
        probes = self._probe_sent_at.items()
        self._probe_sent_at = {key: sent_at for key, sent_at in probes if sent_at > deadline}

    def probe_job(self, name: str, job_id: str) -> None:
        """Ask node `name` about the job `job_id`, which it stores and the metadata lacks."""
        self._probe_sent_at[name, job_id] = self._environment.get_time()
        self._environment.send([name], Fence(job_id=job_id, generation=PROBE_GENERATION))

    def handle_inventory(self, name: str, inventory: Inventory) -> None:
        """Take the answer of node `name` to `probe_job`."""
        self._probe_sent_at.pop((name, inventory.job_id), None)
        manifest = inventory.manifest
        if manifest is not None and manifest.specification is not None:
            self._adopt_job(_build_submitted_record(manifest.record), manifest.specification)
        elif inventory.confirmed is not None:
            self.unknown_job_ids.add(inventory.job_id)


def _build_submitted_record(stored: JobRecord) -> JobRecord:
    """Return the record of a submission of the job of `stored`, which is an ancestor of that."""
    return JobRecord(
        job_id=stored.job_id,
        name=stored.name,
        submitted_at=stored.submitted_at,
        start_step=stored.start_step,
        last_step=stored.last_step,
        specification_id=stored.specification_id,
        user=stored.user,
        account_id=stored.account_id,
        sizing=stored.sizing,
        origin=stored.origin,
        generation=stored.generation,
        reason="restored from the stores",
    )

"""The sizing and checks that a job's submission has left for later."""

from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.environment import PlanFailure, SizingRequest
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.resident.admission import check_limits
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.record import Sizing
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError


class DeferredAdmission:
    """Selects jobs to size, and stops those that would have been refused at submission."""

    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._inconclusive: set[tuple[str, int]] = set()  # Of `_build_key`.

    def find_unsized_job(self) -> tuple[JobMachine, SizingRequest] | None:
        """Return the earliest job to size now.

        The only job of a cluster needs no sizing unless it has a quota: it is offered every node,
        so its first plan is the check. A job above its node quota may fit on nodes that are new.
        A provisional sizing is completed while its job starts.
        """
        coordinator = self._coordinator
        membership = self._coordinator.membership
        active = [machine for machine in coordinator.jobs.values() if machine.is_active]
        unsized = [
            machine
            for machine in active
            if machine.record.sizing is None and (len(active) > 1 or self._has_quota(machine))
        ]
        unsized += [machine for machine in active if exceeds_node_quota(coordinator, machine)]
        unsized += [machine for machine in active if _has_provisional_sizing(machine)]
        if not (unsized and membership.has_started() and membership.is_settled()):
            return None
        cluster = coordinator.get_known_cluster()
        for machine in unsized if cluster.nodes else ():
            specification_id = machine.record.specification_id
            if _build_key(machine, cluster) not in self._inconclusive:
                if not machine.specifications.load_file_list():
                    return None
                return machine, SizingRequest(machine.writer.blobs[specification_id], cluster)
        return None

    def handle_sizing(
        self, machine: JobMachine, request: SizingRequest, result: Sizing | PlanFailure
    ) -> None:
        """Record the planner's `result`, or stop the job, unless it has changed meanwhile."""
        specification_id = hash_bytes(request.specification)
        if not machine.is_active or specification_id != machine.record.specification_id:
            return
        if isinstance(result, Sizing) and _has_provisional_sizing(machine):
            machine.writer.update(sizing=result)
        if machine.record.sizing is not None:
            reduce_sizing(machine, request, result)
            self._inconclusive.add(_build_key(machine, request.cluster))
        elif isinstance(result, Sizing) and machine.record.latest is not None:
            machine.writer.update(sizing=result)  # After a commit, a quota only holds a job.
        elif isinstance(result, Sizing):
            self._apply_limits(machine, result)
        elif result.is_input_error and self._is_conclusive(machine, request):
            _refuse_job(machine, result.reason)
        else:
            self._inconclusive.add(_build_key(machine, request.cluster))

    def _has_quota(self, machine: JobMachine) -> bool:
        registry = self._coordinator.queue.registry
        return registry.get_limits(registry.get_charged_user(machine.record.owner)).has_quota

    def _is_conclusive(self, machine: JobMachine, request: SizingRequest) -> bool:
        """Return whether a failed sizing proves that the job can never run.

        A job that has started does fit. One with `min_nodes` waits for that many to join.
        """
        coordinator = self._coordinator
        membership = self._coordinator.membership
        least_count = max(
            len(coordinator.get_known_cluster().nodes), machine.settings.resources.min_nodes or 1
        )
        has_started = machine.run is not None or machine.record.latest is not None
        return (
            not has_started
            and len(request.cluster.nodes) >= least_count
            and membership.is_complete()
        )

    def _apply_limits(self, machine: JobMachine, sizing: Sizing) -> None:
        """Record `sizing`, or fail the job if it exceeds a quota of its user.

        Active jobs that are still unsized do not count, because they were submitted later.
        """
        user = self._coordinator.queue.registry.get_charged_user(machine.record.owner)
        others = [
            other
            for other in self._coordinator.jobs.values()
            if other.record.owner == machine.record.owner
            and (other.record.sizing or not other.is_active)
        ]
        limits = self._coordinator.queue.registry.get_limits(user)
        archived_bytes = self._coordinator.archive.count_stored_bytes(
            self._coordinator.queue.registry
        )[user]
        try:
            check_limits(machine.settings, sizing, user, limits, others, archived_bytes)
        except InputError as error:
            _refuse_job(machine, str(error))
        else:
            machine.writer.update(sizing=sizing)


def exceeds_node_quota(coordinator: Coordinator, machine: JobMachine) -> bool:
    """Return whether the job's recorded sizing needs more nodes than its user's quota allows."""
    registry = coordinator.queue.registry
    sizing = machine.record.sizing
    quota = registry.get_limits(registry.get_charged_user(machine.record.owner)).node_quota
    return sizing is not None and quota is not None and sizing.min_nodes > quota


def reduce_sizing(
    machine: JobMachine, request: SizingRequest, result: Sizing | PlanFailure
) -> None:
    """Record `result` if it needs fewer nodes, and the job has not changed since `request`."""
    record = machine.record
    is_current = hash_bytes(request.specification) == record.specification_id
    recorded_count = record.sizing.min_nodes if record.sizing else 0
    if is_current and isinstance(result, Sizing) and result.min_nodes < recorded_count:
        machine.writer.update(sizing=result)


def _has_provisional_sizing(machine: JobMachine) -> bool:
    return machine.record.sizing is not None and machine.record.sizing.is_provisional


def _build_key(machine: JobMachine, cluster: Cluster) -> tuple[str, int]:
    """Return the job's id, and a hash of the inputs that decide where it fits."""
    sizes = tuple((node.memory_bytes, node.disk_bytes) for node in cluster.nodes)
    return machine.record.job_id, hash((machine.record.specification_id, sizes))


def _refuse_job(machine: JobMachine, reason: str) -> None:
    machine.restart("failed", reason)
    machine.writer.update(is_input_error=True)

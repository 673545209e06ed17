"""Connects the jobs' state machines to the scheduler."""

from collections import Counter
from collections.abc import Collection, Mapping
from math import ceil
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.controller.environment import Environment
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job.unfit_sets import Requirement
from soapstone.controller.nodes.disk_account import DiskAccount, DiskDemand
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.queue.allocation import Grant
from soapstone.controller.queue.claims import Demand
from soapstone.controller.queue.scheduler import Scheduler
from soapstone.controller.resident import admission
from soapstone.protocol.registry import Registry
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.job import Resources

# While no job or node changes, only the passing of time can change a decision.
DECISION_SECONDS = 0.5
# A decision costs about 30 us for each job. Each job beyond this count therefore lengthens the
# least interval between two decisions, which keeps them near a twentieth of the CPU time.
UNTHROTTLED_JOB_COUNT = 150
INTERVAL_SECONDS_PER_JOB = 0.0006


class _Needs(NamedTuple):
    """The nodes and the disk space that a job asks for."""

    inputs: tuple[object, ...]
    demand: Demand
    disk: DiskDemand
    may_fit: bool


class JobQueue:
    """Gives every job its `Grant`. `registry` has all changes so far, stored or not.

    `demands` and `grants` are those of the last decision.
    """

    def __init__(
        self,
        environment: Environment,
        membership: Membership,
        disks: DiskAccount,
        network: Cluster,
        registry: Registry,
    ) -> None:
        self.registry = registry
        self.scheduler = Scheduler(registry)
        self.demands: list[Demand] = []
        self.grants: dict[str, Grant] = {}
        self._environment = environment
        self._membership = membership
        self._disks = disks
        self._network = network
        self._inputs: tuple[object, ...] = ()
        self._needs: dict[JobMachine, _Needs] = {}
        self._decided_at = 0.0
        self._next_decision_at = 0.0
        self._membership_version: int | None = None
        self._clock_offset_seconds: float | None = None
        membership.apply_registry(registry)

    def update_registry(self, **changes: object) -> None:
        """Change fields of the registry, and bring its usage figures up to date."""
        scheduler = self.scheduler
        sequence = self.registry.sequence + 1
        changes = {"usages": scheduler.usages, "charged_at": scheduler.charged_at} | changes
        changes["leases"] = scheduler.leases
        changes["blocked_seconds"] = scheduler.aging.select_longest_waits()
        self.registry = replace(self.registry, sequence=sequence, **changes)
        self._membership.apply_registry(self.registry)

    def has_unrecorded_usage(self) -> bool:
        """Return whether jobs have held nodes since the registry's usage was brought up to date."""
        recorded = {user: usage.total for user, usage in self.registry.usages.items()}
        return recorded != {user: usage.total for user, usage in self.scheduler.usages.items()}

    def is_decision_due(self) -> bool:
        """Return whether to call `grant_nodes` now."""
        has_changed = self._membership.version != self._membership_version
        is_due = has_changed or self._environment.get_time() >= self._next_decision_at
        return self._membership.has_started() and is_due

    def grant_nodes(
        self, machines: Collection[JobMachine], archived_bytes: Mapping[str, int]
    ) -> None:
        """Divide the usable nodes among `machines`, which are in order of submission.

        `archived_bytes` is the disk space of each user's other jobs.
        """
        membership = self._membership
        now = self._environment.get_time()
        self._membership_version = membership.version
        throttled_count = len(machines) - UNTHROTTLED_JOB_COUNT
        self._next_decision_at = now + INTERVAL_SECONDS_PER_JOB * throttled_count
        usable = membership.list_usable()
        active = [machine for machine in machines if machine.queue_view.needs_nodes]
        nodes = {node.name: node for node in usable}
        previous_needs = self._needs
        self._needs = {}
        sweep_keys = {}
        for machine in active:
            with machine.isolate_errors():
                sweep_keys[machine] = _get_sweep_key(machine)
        sweep_sizes = Counter(sweep_keys.values())
        for machine, key in sweep_keys.items():
            sweep_share = ceil(len(nodes) / sweep_sizes[key]) if len(active) > 1 else None
            self._update_needs(machine, previous_needs.get(machine), nodes, sweep_share)
        blocking_reasons = self._find_blocking_reasons(machines, archived_bytes)
        demands = [
            needs.demand
            for needs in self._needs.values()
            if needs.demand.job_id not in blocking_reasons
        ]
        inputs = (demands, blocking_reasons, usable, self.registry.sequence)
        if inputs == self._inputs and now - self._decided_at < DECISION_SECONDS:
            return
        self._inputs = inputs
        self._decided_at = now
        self.demands = demands
        blocked = [
            needs.demand
            for needs in self._needs.values()
            if needs.demand.job_id in blocking_reasons
        ]
        stopping = {name for demand in blocked for name in demand.held_nodes}
        # A job's sizing assumes that it gets the largest nodes.
        largest_first = sorted(usable, key=lambda node: -node.memory_bytes)
        names = [node.name for node in largest_first if node.name not in stopping]
        unix_time = self._read_unix_time()
        self.grants = self.scheduler.schedule_jobs(demands, names, self.registry, unix_time)
        for machine in machines:
            job_id = machine.record.job_id
            grant = self.grants.get(job_id) or Grant(
                reason=blocking_reasons.get(job_id, Grant().reason)
            )
            view = machine.queue_view
            if grant.nodes or view.has_assigned_nodes or grant != view.grant:
                available = [nodes[name] for name in sorted(grant.available)]
                view.accept_grant(grant, self._network.select_nodes(available))

    def _update_needs(
        self,
        machine: JobMachine,
        previous: _Needs | None,
        usable: Mapping[str, Node],
        sweep_share: int | None,
    ) -> None:
        """Compute the job's `_Needs`, or keep the `previous` ones.

        The needs of a job that has never had nodes change only with their `inputs`. `sweep_share`
        is the job's equal part of the nodes within its sweep. It is None for the only job of a
        cluster, which is offered every node.
        """
        record = machine.record
        user = self.registry.get_charged_user(record.owner)
        inputs = (record, user, len(usable), sweep_share)
        has_failed = machine.plans.unfit_sets.failure is not None
        has_had_nodes = record.plan_id is not None or record.state == "starting" or has_failed
        if previous is not None and previous.inputs == inputs and not has_had_nodes:
            self._needs[machine] = previous
            return
        with machine.isolate_errors():
            min_nodes = _count_min_nodes(machine, usable)
            requirement: Requirement | None = Requirement(min_nodes)
            if has_failed:
                pools = self._list_pools(record.job_id, usable)
                requirement = machine.queue_view.find_requirement(pools, min_nodes)
            demand = _build_demand(
                machine, user, usable, requirement or Requirement(min_nodes), sweep_share
            )
            disk = admission.compute_disk_demand(machine)
            self._needs[machine] = _Needs(inputs, demand, disk, requirement is not None)

    def _list_pools(self, job_id: str, usable: Mapping[str, Node]) -> list[list[Node]]:
        """Return the nodes that no other job holds, those that none also requires, and all."""
        others = [d for d in self.demands if d.is_running and d.job_id != job_id]
        held = frozenset().union(*(demand.held_nodes for demand in others))
        required = held & frozenset().union(*(demand.required_nodes for demand in others))
        return [
            [node for name, node in usable.items() if name not in excluded]
            for excluded in (held, required, ())
        ]

    def _read_unix_time(self) -> float:
        """Keep a change of the system clock from counting as time in which jobs held nodes."""
        unix_time = self._environment.get_unix_time()
        offset_seconds = unix_time - self._environment.get_time()
        if self._clock_offset_seconds is not None:
            self.scheduler.shift_clock(offset_seconds - self._clock_offset_seconds)
        self._clock_offset_seconds = offset_seconds
        return unix_time

    def _find_blocking_reasons(
        self,
        machines: Collection[JobMachine],
        archived_bytes: Mapping[str, int],
    ) -> dict[str, str]:
        blocking_reasons = self._disks.admit_jobs([needs.disk for needs in self._needs.values()])
        exceeded = admission.find_exceeded_quotas(machines, archived_bytes, self.registry)
        for needs in self._needs.values():
            if needs.demand.user in exceeded:
                blocking_reasons[needs.demand.job_id] = exceeded[needs.demand.user]
        self._disks.blocked_ids = frozenset(blocking_reasons)
        for needs in self._needs.values():
            if not needs.may_fit and needs.demand.user not in exceeded:
                blocking_reasons[needs.demand.job_id] = "no plan fits the usable nodes"
        return blocking_reasons


def _build_demand(
    machine: JobMachine,
    user: str,
    usable: Mapping[str, Node],
    requirement: Requirement,
    sweep_share: int | None,
) -> Demand:
    record = machine.record
    plan = machine.plans.current
    view = machine.queue_view
    held = view.held_nodes
    return Demand(
        record.job_id,
        _resolve_resources(machine, requirement.node_count, sweep_share),
        avoided_nodes=view.select_avoided_nodes(usable, requirement.node_count) - requirement.names,
        required_nodes=requirement.names,
        plan_nodes=held or frozenset(plan.outline.nodes if plan else ()),
        is_running=bool(held),
        user=user,
        is_protected=bool(held) and sweep_share is not None and view.is_protected,
        declined_count=machine.plans.declined_node_count,
        is_new=record.latest is None and not machine.policy.has_faults,
        quantum_seconds=view.quantum_seconds,
    )


def _count_min_nodes(machine: JobMachine, usable: Collection[str]) -> int:
    """Return the least node count that the job asks for.

    The sizing's figure is capped by the usable nodes, so that the planner runs and reports why the
    job does not fit. That of a plan file is only the plan's size, so once the job has had that
    plan, it is repaired for avoided nodes as for lost ones.
    """
    usable_count = len(usable)
    if machine.record.plan_id and machine.specifications.get_settings().planning.plan:
        usable_count -= sum(name in usable for name in machine.policy.avoidance.list_avoided())
    resources = machine.settings.resources
    sizing = machine.record.sizing
    count = min(sizing.min_nodes if sizing else 1, resources.max_nodes or usable_count)
    return max(resources.min_nodes or 1, min(count, usable_count))


def _get_sweep_key(machine: JobMachine) -> tuple[str, int, int]:
    """Return the owner, priority and model size, which the jobs of one sweep have in common."""
    record = machine.record
    state_bytes = record.sizing.state_bytes if record.sizing else 0
    return record.owner, machine.settings.resources.priority, state_bytes


def _resolve_resources(machine: JobMachine, min_nodes: int, sweep_share: int | None) -> Resources:
    """Fill in the planner's limits. `sweep_share` is as in `_update_needs`."""
    resources = machine.settings.resources
    sizing = machine.record.sizing
    max_nodes = resources.max_nodes
    if max_nodes is None and sizing is not None and sweep_share is not None:
        max_nodes = sizing.max_nodes
        if sizing.efficient_nodes is not None:
            count = max(sizing.efficient_nodes, sweep_share)
            max_nodes = min(count, max_nodes or count)
    return replace(
        resources, min_nodes=min_nodes, max_nodes=max_nodes and max(min_nodes, max_nodes)
    )

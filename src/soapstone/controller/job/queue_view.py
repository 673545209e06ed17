"""What the queue reads from a job, and what it has granted the job."""

from collections.abc import Collection, Sequence

from soapstone.controller.job.avoidance import Avoidance
from soapstone.controller.job.execution import Execution
from soapstone.controller.job.phases import JobPhase
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.recomputation import Recomputer
from soapstone.controller.job.unfit_sets import Requirement
from soapstone.controller.job_context import JobContext
from soapstone.controller.queue.allocation import Grant
from soapstone.controller.queue.claims import compute_quantum
from soapstone.controller.records.specification import SpecificationCache
from soapstone.spec.cluster import Cluster, Node

PHASES_WITH_NODES = (
    JobPhase.ADOPTING,
    JobPhase.PREPARING,
    JobPhase.LOADING,
    JobPhase.RUNNING,
    JobPhase.BACKING_OFF,
)


class QueueView:
    """One job's side of the queue.

    `grant` is the queue's last decision, and `cluster` has the nodes that are usable now.
    """

    def __init__(
        self,
        context: JobContext,
        execution: Execution,
        specifications: SpecificationCache,
        plans: PlanSelector,
        avoidance: Avoidance,
        recomputer: Recomputer,
    ) -> None:
        self.grant = Grant()
        self.cluster = Cluster(())
        self._context = context
        self._execution = execution
        self._specifications = specifications
        self._plans = plans
        self._avoidance = avoidance
        self._recomputer = recomputer
        self._assigned_nodes: frozenset[str] = frozenset()
        self._is_assignment_inherited = False
        self._requirement_inputs: tuple[object, ...] = ()
        self._requirement: Requirement | None = None

    @property
    def needs_nodes(self) -> bool:
        """Whether the job could use nodes."""
        return self._execution.phase in PHASES_WITH_NODES

    @property
    def has_assigned_nodes(self) -> bool:
        """Whether the last decision has left the job any node to start on."""
        return bool(self._assigned_nodes)

    @property
    def held_nodes(self) -> frozenset[str]:
        """The nodes that the job's workers run on, or are about to start on."""
        if self._execution.run is not None:
            return frozenset(self._execution.run.outline.nodes)
        if self._execution.adoption is not None:
            return self._exclude_other_workers(self._execution.adoption.outline.nodes)
        if self._context.writer.desired.state != "starting":
            return frozenset()
        if self._is_assignment_inherited:
            return self._exclude_other_workers(self._assigned_nodes)
        return self._assigned_nodes

    @property
    def quantum_seconds(self) -> float:
        """How long a run keeps its nodes against fair share."""
        plan = self._plans.current
        run = self._execution.run
        step_seconds = plan.outline.step_seconds if plan else 0.0
        return compute_quantum(run.start_seconds if run else 0.0, step_seconds)

    @property
    def is_protected(self) -> bool:
        """Whether the job's run has yet to commit a step or to complete its quantum."""
        run = self._execution.run
        if run is None or run.running_at is None or run.step == run.start_step:
            return True
        now = self._context.environment.get_time()
        return now < run.running_at + self.quantum_seconds

    def assign_planned_nodes(self) -> None:
        """Let the job keep the nodes that it had under the previous controller."""
        plan = self._plans.current
        self._assigned_nodes = frozenset(plan.outline.nodes if plan else ())
        self._is_assignment_inherited = True

    def select_avoided_nodes(self, usable: Collection[str], min_nodes: int) -> frozenset[str]:
        """Return the `usable` nodes that the job should not get, leaving at least `min_nodes`."""
        names = [name for name in self._avoidance.list_avoided() if name in usable]
        max_count = max(0, len(usable) - min_nodes)
        if self._context.writer.desired.is_recomputing and len(names) < max_count:
            others = set(usable).difference(names)
            names += self._recomputer.select_distrusted_nodes(others, max_count - len(names))
        return frozenset(names[:max_count])

    def find_requirement(
        self, pools: Sequence[Sequence[Node]], min_nodes: int
    ) -> Requirement | None:
        """Return the nodes that may fit a job whose plans have failed, or None if none are left.

        Each of `pools` contains the one before, and the last has all usable nodes. The job stays
        on its nodes if they may fit, and takes avoided ones last.
        """
        unfit_sets = self._plans.unfit_sets
        max_nodes = self._specifications.get_settings().job.resources.max_nodes
        avoided = self.select_avoided_nodes({node.name for node in pools[-1]}, min_nodes)
        held = self.held_nodes
        inputs = (pools, min_nodes, avoided, held, unfit_sets, unfit_sets.version)
        if inputs == self._requirement_inputs:
            return self._requirement
        trusted = [[node for node in pool if node.name not in avoided] for pool in pools]
        own = [node for node in trusted[-1] if node.name in held]
        requirements = (
            unfit_sets.find_requirement(option, min_nodes, max_nodes)
            for option in ([own], trusted, pools)
        )
        requirement = next(filter(None, requirements), None)
        if requirement is None and (names := self._plans.select_planned_nodes(pools[-1])):
            requirement = Requirement(len(names), names)
        self._requirement_inputs = inputs
        self._requirement = requirement
        return requirement

    def accept_grant(self, grant: Grant, cluster: Cluster) -> None:
        """Take the queue's decision. `cluster` describes `grant.available`."""
        self._assigned_nodes = grant.available or self.held_nodes & grant.nodes
        self._is_assignment_inherited = False
        self.grant = grant
        self.cluster = cluster

    def _exclude_other_workers(self, names: Collection[str]) -> frozenset[str]:
        """Return `names` without the nodes that have joined with another job's worker.

        The previous controller may have reassigned them before it recorded this job's new plan.
        """
        context = self._context
        members = context.membership.members
        workers = ((name, members[name].join.worker) for name in names if name in members)
        return frozenset(names).difference(
            name for name, worker in workers if worker and worker.job_id != context.job_id
        )

"""Decides whether a job can start its workers, and from which state."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import msgspec

from soapstone.controller.environment import PlanFailure, PlanOutline
from soapstone.controller.job.disk_space import DiskSpace
from soapstone.controller.job.partners import PartnerSelector
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.run import Run, Start
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.membership import Member, abbreviate_list
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts, split_placement
from soapstone.controller.replication.replicas import Replicas
from soapstone.controller.replication.survey import Survey
from soapstone.protocol.record import JobState, StoredCheckpoint
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.job import Job


class BlockedReason(msgspec.Struct, frozen=True):
    """Why a job cannot start, and the `state` that this puts it in."""

    state: JobState
    reason: str
    is_input_error: bool = False
    is_missing_chunks: bool = False


@dataclass(frozen=True)
class Source:
    """A checkpoint to start from, and the survey of the job that stores it."""

    survey: Survey
    stored: StoredCheckpoint

    @property
    def is_available(self) -> bool:
        """Whether the survey is complete and has found every chunk."""
        return self.survey.is_complete and self.survey.is_available(self.stored.checkpoint)

    def describe_returned_holders(self) -> str | None:
        """Return a pause reason if a holder of the missing chunks has yet to send its inventory."""
        names = self.survey.unanswered.intersection(self.survey.list_missing_holders(self.stored))
        return _describe_unanswered(names) if names else None


@dataclass(frozen=True)
class StartAttempt:
    """One evaluation of the conditions for a start. Planning, fencing and the survey overlap.

    `source` is None if the job starts from its initial weights or a backup. `waiting` is the
    queue's explanation of a `cluster` without nodes. `avoided_nodes` store second copies only if
    no other node can.
    """

    context: JobContext
    job: Job
    replicas: Replicas
    space: DiskSpace
    source: Source | None
    partners: PartnerSelector
    avoided_nodes: frozenset[str]
    cluster: Cluster
    waiting: BlockedReason
    plans: PlanSelector
    find_plan: Callable[[], PlanOutline | PlanFailure | None]

    def try_start(self) -> tuple[Run, Start] | BlockedReason | None:
        """Return a run to start, why none can start, or None while an answer is awaited."""
        source = self.source
        is_loadable = source is None or source.is_available
        if source is not None and source.survey.is_complete and not is_loadable:
            reason = source.survey.describe_missing(source.stored)
            return BlockedReason("paused", reason, is_missing_chunks=True)
        if source is not None and not is_loadable and self.context.writer.desired.state == "paused":
            return self._explain_survey(source)
        outline = self._check_nodes() or self.find_plan()
        if outline is None:
            return BlockedReason("starting", f"planning for {len(self.cluster.nodes)} nodes")
        if isinstance(outline, PlanFailure):
            return self._explain_plan_failure(outline)
        if isinstance(outline, BlockedReason):
            return outline
        if not (is_loadable and self.replicas.is_generation_confirmed):
            return None
        return self._prepare_run(outline)

    def _explain_survey(self, source: Source) -> BlockedReason | None:
        """Replace the reason of a paused job whose nodes have returned, until they answer."""
        names = source.survey.unanswered
        if names and source.survey.is_available(source.stored.checkpoint):
            if (blocked := self._check_nodes()) is not None and blocked.state == "paused":
                return blocked
            return BlockedReason("paused", _describe_unanswered(names))
        reason = source.describe_returned_holders()
        return BlockedReason("paused", reason) if reason else None

    def _check_nodes(self) -> BlockedReason | None:
        membership = self.context.membership
        reason = self._explain_too_few(membership.list_writable())
        if reason is None:
            return None if self.cluster.nodes else self.waiting
        failure = self.plans.unfit_sets.failure
        if failure and reason == failure.reason and self._is_final(len(membership.list_usable())):
            return BlockedReason("failed", reason, is_input_error=True)
        self.space.request_full_disks(
            self.job.resources, lambda members: self._explain_too_few(members) is None
        )
        return self._wait_for_nodes(reason)

    def _explain_too_few(self, writable: Sequence[Member]) -> str | None:
        """Return why the job cannot run if only `writable` can store chunks, or None."""
        host_count = count_hosts(member.node for member in writable)
        usable = [member.node for member in writable if not member.is_draining]
        min_nodes = self.job.resources.min_nodes or 1
        if host_count < COPY_COUNT:
            return f"each step is stored on {COPY_COUNT} hosts, but {host_count} can store"
        if len(usable) < min_nodes:
            return f"{len(usable)} nodes can compute, but the job needs {min_nodes}"
        failure = self.plans.unfit_sets.failure
        return failure.reason if failure and not self._may_fit(usable) else None

    def _explain_plan_failure(self, failure: PlanFailure) -> BlockedReason:
        """Return "failed" if the planner has failed, and "queued" if no plan fits the offer.

        `_check_nodes` has found that a job that does not fit has other nodes left to try.
        """
        if not failure.is_input_error:
            return BlockedReason("failed", failure.reason)
        return BlockedReason("queued", f"no plan fits the {len(self.cluster.nodes)} free nodes")

    def _may_fit(self, nodes: Sequence[Node]) -> bool:
        has_candidate = self.plans.unfit_sets.has_candidate(nodes, self.job.resources.max_nodes)
        return has_candidate or bool(self.plans.select_planned_nodes(nodes))

    def _is_final(self, usable_count: int) -> bool:
        """Return whether a job that fits no usable nodes would fit no others either."""
        membership = self.context.membership
        if membership.is_complete() and not membership.describe_unavailable():
            return True
        has_max_nodes = usable_count >= (self.job.resources.max_nodes or usable_count + 1)
        return has_max_nodes and not self._may_fit(list(membership.known.values()))

    def _wait_for_nodes(self, reason: str) -> BlockedReason:
        """Pause for `reason`. A suspected node is better than none, so exclusions end early."""
        membership = self.context.membership
        blocked = BlockedReason("paused", reason + membership.describe_unavailable())
        membership.end_exclusions(is_urgent=True)
        return blocked

    def _prepare_run(self, outline: PlanOutline) -> tuple[Run, Start] | BlockedReason | None:
        survey = self.replicas.survey
        partners = self.partners.select_partners(self.job, outline, self.avoided_nodes)
        if partners is None:
            return self._wait_for_nodes("no other host can store a second copy")
        is_fenced = survey.fence(sorted({*outline.nodes, *partners.values()}))
        if not (is_fenced and self.replicas.is_surveyed):
            if survey.unanswered and self.context.writer.desired.state == "paused":
                return BlockedReason("paused", _describe_unanswered(survey.unanswered))
            return None
        run = Run(self.context, survey.generation, outline, partners)
        if (outcome := self.space.check_run(run, self.job.resources)) is not None:
            return BlockedReason(*outcome)
        return run, self._build_start(outline)

    def _build_start(self, outline: PlanOutline) -> Start:
        if self.source is None:
            backup = self.job.initial_state
            digest = backup.digest if backup else None
            scalars = self.job.start_gradient_exponent, self.job.start_optimizer_scalars
            return Start(self.job.start_step, digest, None, *scalars)
        survey = self.source.survey
        checkpoint = self.source.stored.checkpoint
        parts = split_placement(survey.get_placement(checkpoint), outline.owned_chunks)
        sources = [
            survey.build_location(checkpoint.key, shards, name, self.avoided_nodes)
            for name, shards in zip(outline.nodes, parts, strict=True)
        ]
        row = checkpoint.row
        scalars = row.metrics.next_gradient_exponent, row.metrics.optimizer_scalars
        return Start(checkpoint.key.step, row.digest, sources, *scalars)


def _describe_unanswered(names: set[str]) -> str:
    return f"waiting for the stores of {abbreviate_list(sorted(names))} to answer"

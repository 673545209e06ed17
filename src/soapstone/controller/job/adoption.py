"""Lets a new controller continue the run of its predecessor, in the same generation.

The term, not the generation, keeps the predecessor from committing. The workers build only on
released steps, so they are at most one stored step ahead of the record. See journal/adoption.md.
"""

from collections.abc import Set

from msgspec.structs import replace

from soapstone.controller.environment import PlanOutline
from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job.run import Run, StoredStep
from soapstone.controller.job_context import JobContext
from soapstone.controller.replication.survey import Survey
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.ranges import subtract_ranges


def may_inherit_workers(context: JobContext) -> bool:
    """Return whether the stored record of a job describes workers that may have trained."""
    record = context.writer.desired
    has_workers = record.state in ("starting", "running") and record.plan_id is not None
    return has_workers and not (record.is_recomputing or record.is_held or context.is_sealed)


def may_adopt_run(context: JobContext) -> bool:
    """Return whether the stored record of a job describes workers that were training."""
    return context.writer.desired.state == "running" and may_inherit_workers(context)


class Adoption:
    """Waits for the workers of `outline`, and then for the proof of the first step that they store.

    `reports` are those that have arrived before the run exists, with their nodes' names.
    """

    def __init__(self, context: JobContext, outline: PlanOutline) -> None:
        self.outline = outline
        self.reports: list[tuple[str, messages.FromWorker]] = []
        self._context = context
        self._generation = context.writer.desired.generation
        self._plan_hash = hash_bytes(outline.plan)
        self._indices = {name: index for index, name in enumerate(outline.nodes)}
        self._has_failed_worker = False
        self._has_repeated_fences = False

    def is_expected(self, name: str, worker: messages.RunningWorker | None) -> bool:
        """Return whether `worker` has the role that the record gives node `name`."""
        record = self._context.writer.desired
        return (
            worker is not None
            and worker.is_training
            and (worker.job_id, worker.generation) == (record.job_id, self._generation)
            and (worker.plan_hash, worker.node_index) == (self._plan_hash, self._indices.get(name))
            and worker.committed_step <= record.step  # Otherwise the metadata was rolled back.
        )

    def add_report(self, name: str, report: messages.FromWorker) -> None:
        """Keep the `report` of node `name` for the run."""
        if report.generation == self._generation:
            self.reports.append((name, report))
            self._has_failed_worker |= isinstance(report, messages.WorkerFailed)

    def has_failed(self) -> bool:
        """Return whether a worker has failed or is gone, or is `silence_seconds` behind the others.

        A predecessor that is cut off from the metadata keeps all nodes for that long too.
        """
        context = self._context
        members = context.membership.members
        silence_seconds = context.timeouts.silence_seconds
        first_join_at = min(
            (member.joined_at for member in members.values()),
            default=context.membership.started_at + silence_seconds,
        )
        return (
            self._has_failed_worker
            or context.environment.get_time() > first_join_at + silence_seconds
            or not all(
                self.is_expected(name, members[name].join.worker)
                for name in self.outline.nodes
                if name in members
            )
        )

    def try_adopt(self) -> Run | None:
        """Return the run once all workers and holders have joined. Check `has_failed` first."""
        membership = self._context.membership
        members = membership.members
        workers = {
            name: worker
            for name in self.outline.nodes
            if name in members and (worker := members[name].join.worker)
        }
        partners = {name: worker.holders[1] for name, worker in workers.items() if worker.holders}
        if len(workers) < len(self._indices) or not members.keys() >= set(partners.values()):
            return None
        if not membership.has_started():  # The queue has granted no nodes yet.
            return None
        run = Run(self._context, self._generation, self.outline, partners)
        run.adopt(
            self._context.writer.desired.step,
            start_step=max(worker.start_step for worker in workers.values()),
            start_seconds=max(worker.load_seconds for worker in workers.values()),
        )
        return run

    def verify_step(self, run: Run, step: StoredStep, survey: Survey) -> StoredStep | None:
        """Return `step` once the inventories list both copies of all of its chunks, or else None.

        A holder may have lost its disk or a chunk while no controller was connected.
        """
        if not survey.fence(sorted(run.holdings)):
            return None
        key = StateKey(step.metrics.step, run.generation)
        stored = survey.list_holdings(key.step).get(key, {})
        names = [
            name
            for name, chunks in run.holdings.items()
            if subtract_ranges(chunks, stored.get(name, ()))
        ]
        if not names:
            # The step began before this controller did.
            seconds = max(report.work.step_seconds for report in step.reports.values())
            return replace(step, seconds=max(step.seconds, seconds or run.outline.step_seconds))
        if self._has_repeated_fences:
            run.report_fault(Fault("store", f"node {names[0]} lost step {key.step}", (names[0],)))
        else:  # The inventories may be older than the reports.
            self._has_repeated_fences = True
            survey.repeat_fences(names)
        return None

    def stop_workers(self, is_restarting: bool, kept_nodes: Set[str]) -> None:
        """Kill the joined workers, except on `kept_nodes`. The coordinator stops later ones."""
        stop = messages.StopWorker(
            job_id=self._context.job_id, generation=self._generation, is_restarting=is_restarting
        )
        self._context.environment.send([n for n in self.outline.nodes if n not in kept_nodes], stop)

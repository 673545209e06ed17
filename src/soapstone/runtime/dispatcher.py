"""Admits micro-batches to a node's slots, and chooses its next task (journal/task-policy.md)."""

from collections import deque
from typing import NamedTuple

from soapstone.program.task_policy import TaskPolicy
from soapstone.runtime.arena import Arena
from soapstone.runtime.assignment import Assignment
from soapstone.runtime.batch_messenger import BatchMessenger
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import (
    InputsArrived,
    LoadReport,
    Peers,
    SlotGrant,
    SlotRequest,
    StageClosed,
    StartTasks,
)
from soapstone.runtime.routing import RouterHost, get_router_node
from soapstone.runtime.slots import Slot, StageSlots
from soapstone.runtime.speed_estimate import SpeedEstimate
from soapstone.runtime.stage_program import StageProgram
from soapstone.runtime.stage_transfers import StageTransfers
from soapstone.runtime.task_group import TaskGroup
from soapstone.spec.plan import Phase, Plan, Task
from soapstone.spec.waits import WaitCause


class Dispatch(NamedTuple):
    """The first task of each of `slots` runs in the workspace with index `workspace` of `group`."""

    slots: list[Slot]
    group: TaskGroup
    workspace: int


class RouterDecision(NamedTuple):
    """The stage of `program` was granted `micro_batch`, or was closed if that is None."""

    program: StageProgram
    micro_batch: int | None


class Dispatcher:
    """A node's state in the current batch. Callers hold the monitor's lock; nothing blocks.

    No wait cycle can form. A micro-batch takes its slots in stage order, and a slot holds all that
    it needs there. So one in the last stage always finishes. If all slots after some stage are
    eventually freed, each micro-batch in that stage advances, gets its gradient and finishes too.
    """

    def __init__(self, peers: Peers, monitor: Monitor, arena: Arena, plan: Plan) -> None:
        self._stages = plan.strategy.stages
        self._schedule = plan.schedule
        self._messenger = BatchMessenger(peers, monitor)
        self._routers = RouterHost(self._messenger, self._stages, plan.schedule)
        self.transfers = StageTransfers(
            peers, monitor, arena, self._stages, self._get_slot, self._handle_transfer
        )
        self.speed = SpeedEstimate()
        self.decisions: deque[RouterDecision] = deque()
        self._replicas: dict[int, StageSlots] = {}
        self._groups: dict[tuple[int, ...], TaskGroup] = {}
        self._has_started = False
        self._messenger.register(SlotGrant, self._handle_grant)
        self._messenger.register(StageClosed, self._handle_closing)
        self._messenger.register(InputsArrived, self._handle_inputs)
        self._messenger.register(StartTasks, self._handle_order)

    @property
    def event_count(self) -> int:
        """A counter that rises whenever the result of a method may have changed."""
        return self._messenger.event_count

    @property
    def is_finished(self) -> bool:
        """Whether the node has nothing left to compute, send or route in this batch."""
        return self._routers.is_finished and all(r.is_finished for r in self._replicas.values())

    def open_batch(
        self, assignment: Assignment, row_counts: list[int], allows_slices: bool
    ) -> None:
        """Begin a batch whose micro-batches have `row_counts`. All nodes open the same batches."""
        self._memory = assignment.memory
        self._row_counts = row_counts
        self._allows_slices = allows_slices
        self._has_started = False
        self._replicas = {p.role.stage: StageSlots(p) for p in assignment.programs}
        options = self._schedule.weight_gradient_batch_size, self._schedule.is_breadth_first
        offsets = assignment.memory.workspace_offsets
        self._groups = {
            nodes: TaskGroup(self._messenger, nodes, offsets[nodes], TaskPolicy(*options))
            for nodes in sorted(offsets, key=len, reverse=True)
        }
        self._routers.open_batch(len(row_counts), assignment.training)
        self._messenger.open_batch()
        for replica in self._replicas.values():
            self._report_load(replica)
        self._messenger.deliver_messages()

    def start_tasks(self) -> Dispatch | None:
        """Return the tasks that should start now, if any can."""
        for group in self._groups.values():
            if order := group.start_tasks(self._is_next):
                self._has_started = True
                slots = [self._get_slot(task.stage, task.micro_batch) for task in order.tasks]
                return Dispatch(slots, group, order.workspace)
        return None

    def finish_tasks(self, dispatch: Dispatch) -> None:
        """Record that the tasks of `dispatch` have ended on this node."""
        dispatch.group.release_workspace(dispatch.workspace)
        for slot in dispatch.slots:
            task = slot.tasks[0].task
            replica = self._replicas[slot.stage]
            if task.phase == Phase.FORWARD and task.part == 0:
                self._request_next_slot(slot)
            if replica.remove_task(slot) and slot.tasks:
                self._report_progress(replica)
            self._advance_slot(slot)
        self._messenger.deliver_messages()

    def get_wait_cause(self) -> WaitCause:
        """Return what the node waits for, if no task can start."""
        replicas = self._replicas.values()
        if self.transfers.is_receiving:
            return WaitCause.TRANSFER
        if not self._has_started:
            return WaitCause.FILL
        for replica in replicas:
            for slot in replica.slots.values() if len(replica.role.nodes) > 1 else ():
                phase = slot.tasks[0].task.phase if slot.tasks else None
                if phase is not None and slot.arrived_rows[phase] and slot.has_inputs(phase):
                    return WaitCause.PARTNER_RANK
        expecting = [replica for replica in replicas if replica.expects_forward_task]
        if any(not replica.free_indices for replica in expecting):
            return WaitCause.SLOT
        return WaitCause.UPSTREAM if expecting else WaitCause.DOWNSTREAM

    def _get_slot(self, stage: int, micro_batch: int) -> Slot:
        return self._replicas[stage].slots[micro_batch]

    def _is_next(self, task: Task) -> bool:
        return self._get_slot(task.stage, task.micro_batch).tasks[0].task == task

    def _handle_grant(self, grant: SlotGrant) -> None:
        replica = self._replicas[grant.stage]
        self.decisions.append(RouterDecision(replica.program, grant.micro_batch))
        replica.add_grant(grant)
        self._admit_grants(replica)

    def _handle_closing(self, closing: StageClosed) -> None:
        replica = self._replicas[closing.stage]
        self.decisions.append(RouterDecision(replica.program, None))
        replica.is_open = False
        self._groups[replica.role.nodes].policy.close_stage(closing.stage)

    def _handle_inputs(self, report: InputsArrived) -> None:
        replica = self._replicas[report.stage]
        replica.reports[report.micro_batch, report.phase] += 1
        if slot := replica.slots.get(report.micro_batch):
            self._advance_slot(slot)

    def _handle_order(self, order: StartTasks) -> None:
        self._groups[self._replicas[order.tasks[0].stage].role.nodes].add_order(order)

    def _handle_transfer(self, slot: Slot) -> None:
        self._advance_slot(slot)
        self._messenger.deliver_messages()

    def _admit_grants(self, replica: StageSlots) -> None:
        while replica.grants and replica.free_indices:
            grant = replica.grants.popleft()
            index = replica.free_indices.pop()
            row_count = self._row_counts[grant.micro_batch]
            tasks = replica.program.list_tasks(grant.micro_batch, row_count, self._allows_slices)
            offsets = self._memory.get_slot_offsets(grant.stage, index)
            slot = Slot(replica.program, grant, index, offsets, row_count, tasks)
            replica.slots[grant.micro_batch] = slot
            self._advance_slot(slot)
            self.transfers.send_credits(slot)

    def _advance_slot(self, slot: Slot) -> None:
        """Release `slot`, report its inputs or queue its next task, as far as it is possible."""
        replica = self._replicas[slot.stage]
        if not slot.tasks:
            if not slot.unsent_count:
                replica.release_slot(slot)
                self._report_progress(replica)
                self._admit_grants(replica)
        elif replica.role.rank:
            while slot.unreported_phases and slot.has_inputs(slot.unreported_phases[0]):
                phase = slot.unreported_phases.pop(0)
                report = InputsArrived(self._messenger.batch, slot.stage, slot.micro_batch, phase)
                self._messenger.send(replica.role.nodes[0], report)
        elif not slot.is_scheduled:
            task = slot.tasks[0].task
            report_count = replica.reports[slot.micro_batch, task.phase]
            has_reports = report_count == replica.program.report_counts[task.phase]
            if has_reports and slot.has_inputs(task.phase, slot.tasks[0].rows):
                slot.is_scheduled = True
                self._groups[replica.role.nodes].policy.add_task(task)

    def _request_next_slot(self, slot: Slot) -> None:
        stage = slot.stage + 1
        if slot.program.role.rank == 0 and stage < len(self._stages):
            request = SlotRequest(self._messenger.batch, stage, slot.micro_batch, slot.route)
            self._messenger.send(get_router_node(self._stages, stage), request)

    def _report_progress(self, changed: StageSlots) -> None:
        """An empty replica has no task after which it would report the node's smaller backlog."""
        for replica in self._replicas.values():
            if replica is changed or not replica.slots:
                self._report_load(replica)

    def _report_load(self, replica: StageSlots) -> None:
        stage, index, rank, _ = replica.role
        if rank or not replica.is_open:
            return
        work = sum(other.backlog_work + other.pending_work for other in self._replicas.values())
        seconds_per_work = self.speed.seconds_per_work
        load = (
            replica.forwarded_count,
            replica.finished_count,
            max(0.0, work - replica.pending_work) * (seconds_per_work or 0.0),
            seconds_per_work and seconds_per_work * replica.program.work,
        )
        report = LoadReport(self._messenger.batch, stage, index, load)
        self._messenger.send(get_router_node(self._stages, stage), report)

"""The micro-batches that one node holds in one stage."""

from collections import Counter, deque
from collections.abc import Callable

from soapstone.program.instructions import Location, Pool
from soapstone.runtime.peers import SlotGrant
from soapstone.runtime.stage_program import StageProgram, TaskProgram
from soapstone.spec.plan import Phase


class Slot:
    """A micro-batch from its admission until its last task and its last send have ended.

    `route` has its replica in each stage up to this one, and `tasks` are those that remain. Of each
    transfer into an inbox, the rows below `arrived_rows[phase][channel]` are present. A send
    downstream is in `blocked_sends` until the node at its location is in `receivers`. A rank other
    than the leader has yet to report that it has the inputs of `unreported_phases`.
    """

    def __init__(
        self,
        program: StageProgram,
        grant: SlotGrant,
        index: int,
        offsets: dict[Pool, int],
        row_count: int,
        tasks: list[TaskProgram],
    ) -> None:
        self.program = program
        self.stage = grant.stage
        self.micro_batch = grant.micro_batch
        self.route = grant.route
        self.index = index
        self.offsets = offsets
        self.row_count = row_count
        self.tasks = deque(tasks)
        self.is_scheduled = False
        self.arrived_rows = {
            phase: {receive.channel: 0 for receive in receives}
            for phase, receives in program.template.inbox.items()
        }
        self.unreported_phases = [Phase.FORWARD]
        if self.arrived_rows[Phase.INPUT_GRADIENT]:
            self.unreported_phases.append(Phase.INPUT_GRADIENT)
        self.receivers: dict[Location, int] = {}
        self.blocked_sends: dict[Location, list[Callable[[int], None]]] = {}
        self.unsent_count = 0

    def has_inputs(self, phase: Phase, rows: range | None = None) -> bool:
        """Return whether the inbox of `phase` is filled: up to the end of `rows`, or entirely."""
        row_stop = rows.stop if rows else self.row_count
        return all(arrived >= row_stop for arrived in self.arrived_rows[phase].values())


class StageSlots:
    """The slots of one replica on this node, during one batch.

    `grants` wait for a free slot. On the leader, `reports` counts the other ranks that have the
    inputs of a micro-batch and phase. `pending_work` is the remaining work of the granted
    micro-batches that are not yet forwarded, and `backlog_work` that of the others.
    """

    def __init__(self, program: StageProgram) -> None:
        self.program = program
        self.role = program.role
        self.slots: dict[int, Slot] = {}
        self.free_indices = list(reversed(range(program.slot_count)))
        self.grants: deque[SlotGrant] = deque()
        self.reports = Counter[tuple[int, Phase]]()
        self.is_open = True
        self.forwarded_count = 0
        self.finished_count = 0
        self.pending_work = 0.0
        self.backlog_work = 0.0

    @property
    def is_finished(self) -> bool:
        """Whether the replica has nothing left to do in this batch."""
        return not (self.is_open or self.slots or self.grants)

    @property
    def expects_forward_task(self) -> bool:
        """Whether any micro-batch has yet to be granted or forwarded."""
        held_count = len(self.slots) + len(self.grants)
        return self.is_open or self.forwarded_count < self.finished_count + held_count

    def add_grant(self, grant: SlotGrant) -> None:
        """Queue `grant` for admission."""
        self.grants.append(grant)
        self.pending_work += self.program.work

    def remove_task(self, slot: Slot) -> bool:
        """Remove the first task of `slot`, which has ended. Return whether it ended its phase."""
        ended = slot.tasks.popleft()
        slot.is_scheduled = False
        ends_phase = not slot.tasks or slot.tasks[0].task.phase != ended.task.phase
        if ended.task.phase != Phase.FORWARD:
            self.backlog_work -= ended.work
            return ends_phase
        self.pending_work -= ended.work
        if ends_phase:
            remaining_work = sum(task.work for task in slot.tasks)
            self.pending_work -= remaining_work
            self.backlog_work += remaining_work
            self.forwarded_count += 1
        return ends_phase

    def release_slot(self, slot: Slot) -> None:
        """Make the memory of `slot` available."""
        del self.slots[slot.micro_batch]
        self.free_indices.append(slot.index)
        self.finished_count += 1

"""Runs each stage's router on one of the stage's nodes."""

from collections import defaultdict
from collections.abc import Sequence

from soapstone.program.router import ReplicaLoad, Router, list_preferred_replicas
from soapstone.runtime.batch_messenger import BatchMessenger
from soapstone.runtime.peers import LoadReport, SlotGrant, SlotRequest, StageClosed
from soapstone.spec.plan import Schedule, Stage


def get_router_node(stages: Sequence[Stage], stage: int) -> int:
    """Return the node that routes for `stage`. Stages on the same replicas get different ones."""
    replicas = stages[stage].replicas
    return replicas[stage % len(replicas)][0]


class RouterHost:
    """The routers of this node. They answer from the I/O thread, so they never wait for a task."""

    def __init__(self, messenger: BatchMessenger, stages: Sequence[Stage], schedule: Schedule):
        self._messenger = messenger
        self._stages = stages
        self._schedule = schedule
        self._hosted = [
            stage
            for stage in range(len(stages))
            if get_router_node(stages, stage) == messenger.node
        ]
        self._preferred_replicas = {
            stage: list_preferred_replicas(stages[stage - 1], stages[stage])
            for stage in self._hosted
            if stage
        }
        self._routers: dict[int, Router] = {}
        self._routes: dict[tuple[int, int], list[int]] = {}  # By stage and waiting micro-batch.
        self._training = True
        self._last_seconds: dict[bool, dict[tuple[int, int], float]] = defaultdict(dict)
        messenger.register(SlotRequest, self._handle_request)
        messenger.register(LoadReport, self._handle_report)

    @property
    def is_finished(self) -> bool:
        """Whether every micro-batch of the batch has a slot in each hosted stage."""
        return all(router.is_finished for router in self._routers.values())

    def open_batch(self, micro_batch_count: int, training: bool) -> None:
        """Begin a batch, all of whose micro-batches wait for the first stage."""
        slot_counts = self._schedule.slot_counts
        self._routers = {
            stage: Router(stage, len(self._stages), slot_counts[stage], micro_batch_count)
            for stage in self._hosted
        }
        self._training = training
        for (stage, replica), seconds in self._last_seconds[training].items():
            self._routers[stage].expect_speed(replica, seconds)
        for micro_batch in range(micro_batch_count) if 0 in self._routers else ():
            self._routers[0].add_micro_batch(micro_batch)
            self._routes[0, micro_batch] = []

    def _handle_request(self, request: SlotRequest) -> None:
        stage = request.stage
        self._routes[stage, request.micro_batch] = request.route
        preferred_replica = self._preferred_replicas[stage][request.route[-1]]
        self._routers[stage].add_micro_batch(request.micro_batch, preferred_replica)
        self._send_decisions(stage)

    def _handle_report(self, report: LoadReport) -> None:
        load = ReplicaLoad(*report.load)
        if seconds := load.micro_batch_seconds:
            self._last_seconds[self._training][report.stage, report.replica] = seconds
        self._routers[report.stage].update_load(report.replica, load)
        self._send_decisions(report.stage)

    def _send_decisions(self, stage: int) -> None:
        messenger = self._messenger
        router = self._routers[stage]
        replicas = self._stages[stage].replicas
        for micro_batch, replica in router.pop_grants():
            route = [*self._routes.pop((stage, micro_batch)), replica]
            for node in replicas[replica]:
                messenger.send(node, SlotGrant(messenger.batch, stage, micro_batch, route))
        for replica in router.pop_closed():
            for node in replicas[replica]:
                messenger.send(node, StageClosed(messenger.batch, stage))

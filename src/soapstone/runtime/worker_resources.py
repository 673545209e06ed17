"""What a worker process keeps between generations, and how one generation ends the last."""

import socket
from collections.abc import Callable

from soapstone.kernels.threadpool import pool
from soapstone.protocol import messages
from soapstone.protocol.encoding import decompress_broadcast
from soapstone.protocol.job_transfer import is_same_job
from soapstone.protocol.worker_messages import WorkerSettings
from soapstone.runtime.engine import Engine
from soapstone.runtime.reservation import MemoryReservation
from soapstone.runtime.worker_link import AgentLink, GenerationLink
from soapstone.spec.job import Job
from soapstone.spec.plan import Plan
from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.mesh import Mesh, MeshHandler


class WorkerResources:
    """What each generation leaves to the next one: the last `engine`, and the kernels' `pools`.

    No mesh has taken the `listener` yet.
    """

    def __init__(self, settings: WorkerSettings, reservation: MemoryReservation | None) -> None:
        self.listener: socket.socket | None = None
        self.engine: Engine | None = None
        self.pools: list[pool.ThreadPool] = []
        self._reservation = reservation
        self._settings = settings
        self._engine_start: messages.StartWorker | None = None

    def start_listening(self, link: GenerationLink) -> None:
        """Tell the controller, once, that the process is ready for the generation of `link`."""
        if not link.is_listening:
            link.is_listening = True
            self.listener = self.listener or open_listener(self._settings.bind_host)
            address = self._settings.advertise_host, get_listener_address(self.listener)[1]
            link.send_report(messages.WorkerListening, address=address)

    def end_earlier_step(self, agent: AgentLink, message: messages.JobMessage) -> None:
        """Stop an engine of an earlier generation: now, or once all workers are out of work."""
        engine = self.engine
        earlier = self._engine_start  # The main thread sets this first.
        if engine is None or earlier is None or earlier.generation >= message.generation:
            return
        if (
            isinstance(message, messages.StartWorker)
            and message.continues_step
            and is_same_job(message, earlier)
            and engine.can_continue(
                decompress_broadcast(message.plan, Plan), message.node_index, message.step
            )
        ):
            engine.continue_step(lambda: self.start_listening(agent.latest))
        else:
            engine.suspend()

    def replace_engine(
        self,
        start: messages.StartWorker,
        job: Job,
        plan: Plan,
        create_mesh: Callable[[MeshHandler], Mesh],
    ) -> Engine:
        """Return an engine that has the last one's work on the step after `start.step`, if any."""
        carryover = self.engine.build_carryover(start.step) if self.engine else None
        self.engine = None
        if carryover and self._engine_start and not is_same_job(start, self._engine_start):
            carryover.release_pages()
            carryover = None
        reservation = self._reservation
        self._reservation = None
        self._engine_start = start
        self.engine = Engine(job, plan, start.node_index, create_mesh, reservation, None, carryover)
        return self.engine

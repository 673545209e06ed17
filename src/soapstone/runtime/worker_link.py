"""A worker's connection to its agent, and the classification of its failures."""

import logging
import os
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from typing import Any, TypeVar

from soapstone.protocol import messages
from soapstone.protocol.worker_messages import CORRUPT_FRAME_EXIT_STATUS, WorkerSettings
from soapstone.runtime.failure_kinds import classify_failure
from soapstone.runtime.monitor import SuspendedError
from soapstone.storage.errors import StoreWriteError
from soapstone.transport.address import Address
from soapstone.transport.connection import Connection
from soapstone.transport.frames import ChecksumError

logger = logging.getLogger(__name__)

_T = TypeVar("_T")


@contextmanager
def exit_on_disconnection() -> Iterator[None]:
    """End the process if the agent's connection fails. That precedes the parent-death signal."""
    try:
        yield
    except ChecksumError:
        os._exit(CORRUPT_FRAME_EXIT_STATUS)
    except (BrokenPipeError, ConnectionResetError):
        os._exit(1)


class AgentLink:
    """Sends from any thread, and passes the controller's messages to the `latest` generation.

    `on_message` gets each message after the first. `own_failure` is the first failure of any
    generation after which the process must not compute again.
    """

    def __init__(self, connection: Connection, settings: WorkerSettings) -> None:
        self.settings = settings
        self.condition = threading.Condition()
        self.on_message: Callable[[messages.JobMessage], None] = lambda message: None
        self.own_failure: Exception | None = None
        self._connection = connection
        self._send_lock = threading.Lock()
        self.latest = GenerationLink(self, connection.receive(messages.StartWorker))
        threading.Thread(target=self._receive_messages, name="link", daemon=True).start()

    def send_message(self, message: object) -> None:
        """Send `message` to the agent."""
        with self._send_lock, exit_on_disconnection():
            self._connection.send(message)

    def _receive_messages(self) -> None:
        try:
            while True:
                with exit_on_disconnection():
                    message = self._connection.receive(messages.ToWorker | messages.StartWorker)
                with self.condition:
                    if isinstance(message, messages.StartWorker):
                        self.latest = GenerationLink(self, message)
                    else:
                        self.latest.handle_message(message)
                    self.condition.notify()
                self.on_message(message)
        finally:
            os._exit(1)  # The agent has ended.


class GenerationLink:
    """The messages of the generation that `start` begins.

    Once it `is_suspended`, a wait that would block raises SuspendedError.
    """

    def __init__(self, agent: AgentLink, start: messages.StartWorker) -> None:
        self.start = start
        self.is_waiting = False
        self.is_listening = False
        self._agent = agent
        self._has_failed = False
        self._has_own_failure = False
        self._addresses: tuple[Address, ...] = ()
        self._may_run = False
        self._committed_step = start.step

    @property
    def is_suspended(self) -> bool:
        """Whether the process has been given a later generation."""
        return self._agent.latest is not self

    def handle_message(self, message: messages.ToWorker) -> None:
        """Record `message`."""
        if isinstance(message, messages.StepCommitted):
            self._committed_step = max(self._committed_step, message.step)
        elif isinstance(message, messages.ConnectMesh):
            self._addresses = message.addresses
        else:
            self._may_run = True

    def send_report(self, message_type: type[messages.JobMessage], **fields: Any) -> None:
        """Send a message about this job and generation."""
        job_id = self.start.job_id
        generation = self.start.generation
        self._agent.send_message(message_type(job_id=job_id, generation=generation, **fields))

    def report_failure(self, error: Exception, mesh_peer: str | None = None) -> None:
        """Report the first failure, and the first that is this process's own.

        `mesh_peer` is the node whose connection failed, if any.
        """
        kind = classify_failure(error)
        is_own = kind not in messages.REMOTE_FAILURE_KINDS
        if self._has_own_failure or (self._has_failed and not is_own):
            return
        self._has_failed = True
        if is_own:
            self._has_own_failure = True
            self._agent.own_failure = self._agent.own_failure or error
        reason = repr(error) if kind == "internal" else str(error) or repr(error)
        peer = error.holder if isinstance(error, StoreWriteError) else None
        if kind in ("peer", "corruption") and mesh_peer is not None:
            peer = mesh_peer
            reason = f"{reason} (node {mesh_peer})"
        if is_own or not self.is_suspended:
            exc_info = error if kind == "internal" else None
            logger.warning("the worker failed (%s): %s", kind, reason, exc_info=exc_info)
            self.send_report(messages.WorkerFailed, kind=kind, reason=reason, peer=peer)

    def wait_for_addresses(self) -> tuple[Address, ...]:
        """Return the mesh address of every worker, or none if the generation is suspended first."""
        self._wait_until(lambda: bool(self._addresses) or self.is_suspended)
        return self._addresses

    def wait_for_result(self, future: Future[_T]) -> _T:
        """Return the result of `future`. That counts as work, not as a wait."""

        def notify_waiter(_: object) -> None:
            with self._agent.condition:
                self._agent.condition.notify()

        future.add_done_callback(notify_waiter)
        self._wait_until(future.done, is_waiting=False)
        return future.result()

    def wait_for_run(self) -> None:
        """Return once the controller has verified the loaded state."""
        self._wait_until(lambda: self._may_run)

    def wait_for_commit(self, step: int) -> None:
        """Return once `step` is committed."""
        self._wait_until(lambda: self._committed_step >= step)

    def wait_for_any_commit(self, step: int) -> None:
        """Return once `step` is committed, or a later generation starts from it."""
        self._wait_until(lambda: max(self._committed_step, self._agent.latest.start.step) >= step)

    def wait_for_suspension(self) -> None:
        """Block, while other threads serve peers and report progress."""
        self._wait_until(lambda: self.is_suspended)

    def check_suspension(self) -> None:
        """Raise SuspendedError if the generation `is_suspended`."""
        if self.is_suspended:
            raise SuspendedError

    def _wait_until(self, predicate: Callable[[], bool], is_waiting: bool = True) -> None:
        with self._agent.condition:
            self.is_waiting = is_waiting
            self._agent.condition.wait_for(lambda: predicate() or self.is_suspended)
            self.is_waiting = False
            if not predicate():
                raise SuspendedError

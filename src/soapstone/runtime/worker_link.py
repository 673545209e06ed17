"""A worker's connection to its agent, and the classification of its failures."""

import logging
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from soapstone.protocol import messages
from soapstone.protocol.worker_messages import CORRUPT_FRAME_EXIT_STATUS, WorkerSettings
from soapstone.runtime.failure_kinds import classify_failure
from soapstone.storage.errors import StoreWriteError
from soapstone.transport.address import Address
from soapstone.transport.connection import Connection
from soapstone.transport.frames import ChecksumError

logger = logging.getLogger(__name__)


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
    """Sends from any thread, and lets the main thread wait for the controller's messages."""

    def __init__(self, connection: Connection, settings: WorkerSettings) -> None:
        self._connection, self.settings = connection, settings
        self.start: messages.StartWorker = self._connection.receive(messages.StartWorker)
        self.is_waiting = False
        self._send_lock = threading.Lock()
        self._has_failed = False
        self._condition = threading.Condition()
        self._addresses: tuple[Address, ...] = ()
        self._may_run = False
        self._committed_step = self.start.step
        self._receiver = threading.Thread(target=self._receive_messages, name="link", daemon=True)
        self._receiver.start()

    def send_message(self, message: object) -> None:
        """Send `message` to the agent."""
        with self._send_lock, exit_on_disconnection():
            self._connection.send(message)

    def send_report(self, message_type: type[messages.JobMessage], **fields: Any) -> None:
        """Send a message about this worker's job and generation."""
        job_id, generation = self.start.job_id, self.start.generation
        self.send_message(message_type(job_id=job_id, generation=generation, **fields))

    def report_failure(self, error: Exception, mesh_peer: str | None = None) -> None:
        """Report the first failure. `mesh_peer` is the node whose connection failed, if any."""
        if self._has_failed:
            return
        self._has_failed = True
        kind = classify_failure(error)
        reason = repr(error) if kind == "internal" else str(error) or repr(error)
        peer = error.holder if isinstance(error, StoreWriteError) else None
        if kind in ("peer", "corruption") and mesh_peer is not None:
            peer, reason = mesh_peer, f"{reason} (node {mesh_peer})"
        exc_info = error if kind == "internal" else None
        logger.warning("the worker failed (%s): %s", kind, reason, exc_info=exc_info)
        self.send_report(messages.WorkerFailed, kind=kind, reason=reason, peer=peer)

    def wait_for_addresses(self) -> tuple[Address, ...]:
        """Return the mesh address of every worker."""
        self._wait_until(lambda: bool(self._addresses))
        return self._addresses

    def wait_for_run(self) -> None:
        """Return once the controller has verified the loaded state."""
        self._wait_until(lambda: self._may_run)

    def wait_for_commit(self, step: int) -> None:
        """Return once `step` is committed."""
        self._wait_until(lambda: self._committed_step >= step)

    def wait_until_killed(self) -> None:
        """Block, while other threads serve peers and report progress."""
        self._wait_until(lambda: False)

    def _wait_until(self, predicate: Callable[[], bool]) -> None:
        with self._condition:
            self.is_waiting = True
            self._condition.wait_for(predicate)
            self.is_waiting = False

    def _receive_messages(self) -> None:
        try:
            while True:
                with exit_on_disconnection():
                    message = self._connection.receive(messages.ToWorker)
                with self._condition:
                    if isinstance(message, messages.StepCommitted):
                        self._committed_step = max(self._committed_step, message.step)
                    elif isinstance(message, messages.ConnectMesh):
                        self._addresses = message.addresses
                    else:
                        self._may_run = True
                    self._condition.notify()
        finally:
            os._exit(1)  # The agent has ended.

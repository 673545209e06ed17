"""Runs one term's `MetadataLog` on a thread, and offers it to the job logic as a store."""

import asyncio
import queue
import secrets
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from soapstone.controller.log.batching import Request
from soapstone.controller.log.machine import MetadataLog
from soapstone.controller.log.sessions import WitnessSessions
from soapstone.controller.log.state_file import StateFile
from soapstone.controller.log.takeover import Evidence
from soapstone.controller.log.witness_sets import NodeRoles
from soapstone.controller.metadata.layout import Term
from soapstone.controller.metadata.store import (
    DeposedError,
    MetadataStore,
    MetadataUnavailableError,
    Outcome,
    TooFewWitnessesError,
    Transaction,
)
from soapstone.controller.options import ControllerOptions
from soapstone.protocol.api import LogStatus
from soapstone.protocol.witness import FromWitness, ToWitness

T = TypeVar("T")

TICK_SECONDS = 0.05
MAX_BLOCKED_SECONDS = 1.0


class LogService:
    """A `MetadataStore` whose writes return once they are released, and whose reads wait for that.

    Create it in a thread. `status` and `needed_nodes` are at most `TICK_SECONDS` old.
    """

    def __init__(
        self,
        store: MetadataStore,
        term: Term,
        options: ControllerOptions,
        evidence: Evidence,
        state_file: StateFile,
    ) -> None:
        self.store = store
        self.log = MetadataLog(store, term, self, options.timeouts, evidence, options.token)
        self.status = LogStatus(problem="the controller is starting")
        self.session_names: frozenset[str] = frozenset()
        self.advanced_at = time.monotonic()  # When the thread last got through `advance`.
        self.has_started: Future[None] = Future()
        self._state_file = state_file
        self._roles: NodeRoles | None = None
        self._needed_nodes: tuple[NodeRoles | None, frozenset[str]] = (None, frozenset())
        self._calls: queue.SimpleQueue[Callable[[], object]] = queue.SimpleQueue()
        self._futures: dict[Request, Future[Outcome]] = {}
        self._has_advanced = threading.Condition()
        self._store_error: str | None = None
        self._end_reason: str | None = None
        self._send: Callable[[str, ToWitness], object]

    @property
    def needed_nodes(self) -> frozenset[str]:
        """The nodes that the log needs. Until it has the latest roles, that may be any that go."""
        roles, names = self._needed_nodes
        if self._roles is None or self._roles is roles:
            return names
        return names | self._roles.leaving | self._roles.avoided

    def update_nodes(self, roles: NodeRoles) -> None:
        """Let the log select the witnesses by `roles`."""
        if roles != self._roles:
            self._roles = roles
            self.call_soon(self.log.update_nodes, roles)

    async def run(self, sessions: WitnessSessions) -> None:
        """Drive the log until the term ends with `DeposedError` or an unexpected exception."""
        loop = asyncio.get_running_loop()
        self._send = lambda *request: loop.call_soon_threadsafe(sessions.send_request, *request)
        sessions.set_listener(self._handle_message)
        ended: Future[None] = Future()
        ended.set_running_or_notify_cancel()
        threading.Thread(target=self._run_thread, args=[ended], name="log", daemon=True).start()
        try:
            await asyncio.wrap_future(ended)
        finally:
            self._end_reason = self._end_reason or "the term has ended"
            sessions.set_listener(None)

    def call_soon(self, function: Callable[..., object], *arguments: object) -> None:
        """Call `function`, a method of `log`, on the log's thread."""
        self._calls.put(partial(function, *arguments))

    def get_time(self) -> float:
        return time.monotonic()

    def get_unix_time(self) -> float:
        return time.time()

    def draw_number(self, limit: int) -> int:
        return secrets.randbelow(limit)

    def send_to_witness(self, name: str, request: ToWitness) -> None:
        self._send(name, request)

    def read_value(self, key: str) -> bytes | None:
        return self._confirm_read(self.store.read_value(key), [key])

    def read_range(self, prefix: str, after: str, limit: int) -> list[tuple[str, bytes]]:
        return self._confirm_read(self.store.read_range(prefix, after, limit), [prefix])

    def read_prefixes(self, prefixes: Sequence[str]) -> list[tuple[str, bytes]]:
        return self._confirm_read(self.store.read_prefixes(prefixes), prefixes)

    def list_corrupt_keys(self, prefix: str) -> list[str]:
        return self.store.list_corrupt_keys(prefix)

    def apply(self, transaction: Transaction) -> Outcome:
        future: Future[Outcome] = Future()
        self.call_soon(self._submit_transaction, transaction, future)
        try:
            self._check_term()
            while True:
                with suppress(TimeoutError):
                    return future.result(MAX_BLOCKED_SECONDS)
                self._check_progress()
        finally:
            future.cancel()

    def compact(self) -> None:
        self.store.compact()

    def read_used_fraction(self) -> float:
        return self.store.read_used_fraction()

    def close(self) -> None:
        """Do nothing, because the `store` outlives the term."""

    def _confirm_read(self, result: T, prefixes: Sequence[str]) -> T:
        """Return `result` once every write of `prefixes` that it may contain is released."""
        batch = self.log.unreleased
        if any(map(self.log.has_unreleased, prefixes)):
            with self._has_advanced:
                while not self._has_advanced.wait_for(
                    lambda: self.log.unreleased is not batch, MAX_BLOCKED_SECONDS
                ):
                    self._check_progress()
        corrupt_keys = [key for prefix in prefixes for key in self.list_corrupt_keys(prefix)]
        if corrupt_keys and self.status.witnesses:
            self._end_reason = f"the metadata value of key {corrupt_keys[0]!r} is corrupt"
        self._check_term()
        return result

    def _check_term(self) -> None:
        if self._end_reason is not None:
            raise DeposedError(self._end_reason)

    def _check_progress(self) -> None:
        self._check_term()
        if (error := self._store_error) is not None:
            raise MetadataUnavailableError(error)
        if (problem := self.status.problem) is not None:
            raise TooFewWitnessesError(problem)

    def _handle_message(self, name: str, message: FromWitness | None) -> None:
        if message is None:
            self.call_soon(self.log.handle_disconnect, name)
        else:
            self.call_soon(self.log.handle_message, name, message)

    def _submit_transaction(self, transaction: Transaction, future: Future[Outcome]) -> None:
        self._futures[self.log.submit(transaction)] = future

    def _run_thread(self, ended: Future[None]) -> None:
        try:
            self._advance_forever()
        except BaseException as error:
            self._end_reason = self._end_reason or str(error)
            for future in self._futures.values():
                if future.set_running_or_notify_cancel():
                    future.set_exception(DeposedError(self._end_reason))
            ended.set_exception(error)

    def _advance_forever(self) -> None:
        has_work = True
        published_at = 0.0
        while True:
            with suppress(queue.Empty):
                self._calls.get(not has_work, TICK_SECONDS)()
                for _ in range(self._calls.qsize()):
                    self._calls.get()()
            self._check_term()
            try:
                has_work = self.log.advance()
                self._store_error = None
                self.advanced_at = time.monotonic()
            except MetadataUnavailableError as error:
                self._store_error = str(error)
                time.sleep(TICK_SECONDS)
            self._state_file.record_state(self.log.state, self.log.is_serving)
            self._deliver_outcomes()
            is_starting = self.log.is_serving and not self.has_started.done()
            if is_starting or time.monotonic() - published_at >= TICK_SECONDS:
                published_at = time.monotonic()
                self.status = self._build_status()
                self.session_names = self.log.list_session_names()
                self._needed_nodes = self.log.roles, self.log.list_needed_nodes()
            if is_starting and self.has_started.set_running_or_notify_cancel():
                self.has_started.set_result(None)

    def _build_status(self) -> LogStatus:
        """Blame no witness while the store fails, because the log then sends them nothing."""
        status = self.log.get_status()
        if status.problem is None or self._store_error is None:
            return status
        return replace(status, problem=self._store_error, needed_nodes=())

    def _deliver_outcomes(self) -> None:
        for request, future in list(self._futures.items()):
            if request.is_settled or future.cancelled():
                del self._futures[request]
                if not future.set_running_or_notify_cancel():
                    self.log.cancel(request)
                elif request.outcome is not None:
                    future.set_result(request.outcome)
                else:
                    future.set_exception(request.refusal)
        with self._has_advanced:
            self._has_advanced.notify_all()

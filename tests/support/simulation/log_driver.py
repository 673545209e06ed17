"""Connects the real log to the simulated network, and lets blocking code wait for its releases."""

import contextlib

from greenlet import getcurrent, greenlet
from msgspec.structs import replace

from soapstone.controller.log.machine import MetadataLog
from soapstone.controller.metadata.store import DeposedError, MetadataUnavailableError
from soapstone.protocol.witness import ReadStatus, WitnessHello

STORE_SECONDS = 0.01
RETRY_SECONDS = 0.3
MAX_BLOCKED_SECONDS = 1.0


class LogDriver:
    """The `LogEnvironment` of one controller, and the `MetadataStore` of its `Metadata`.

    Each call of `start_call` runs in a greenlet, as it would in a thread. It is suspended while it
    waits for the log, so the event queue alone decides the order.
    """

    def __init__(self, controller, world):
        self._controller = controller
        self._world = world
        self._queue = world.queue
        self._store = world.store
        self._sessions = {}
        self._ended_sessions = set()
        self._waiting_calls = {}
        self._is_advance_due = False
        self.log = MetadataLog(world.store, controller.term, self, world.timeouts, world.evidence)

    def start_call(self, function, on_result=lambda result: None):
        def run_call():
            try:
                result = self._repeat_call(function)
            except DeposedError:
                self._controller.kill()
            else:
                self._controller.schedule(self._queue.draw_delay(STORE_SECONDS), on_result, result)

        greenlet(run_call).switch()

    def end_calls(self):
        """Terminate the suspended greenlets, which the garbage collector would not free."""
        while self._waiting_calls:
            call, _ = self._waiting_calls.popitem()
            call.parent = getcurrent()
            call.throw()

    def close_sessions(self):
        for session in list(self._sessions.values()):
            self.handle_close(session)

    def list_hellos(self):
        """Return what `WitnessSessions.hellos` would have."""
        return [replace(peer.hello, status=peer.status) for peer in self.log.peers.values()]

    def send_heartbeats(self):
        for name in self._sessions:
            self.send_to_witness(name, ReadStatus(self._world.timeouts.silence_seconds))

    def close_silent_sessions(self):
        deadline = self._queue.now - self._world.timeouts.silence_seconds
        for session in [item for item in self._sessions.values() if item.heard_at < deadline]:
            self.handle_close(session)

    def receive(self, session, message):
        name = session.agent.name
        if self._sessions.get(name) is not session:
            if not isinstance(message, WitnessHello) or session in self._ended_sessions:
                return
            self.handle_close(self._sessions.get(name))
            self._sessions[name] = session
        elif isinstance(message, WitnessHello):  # A connection repeats no first message.
            return
        session.heard_at = self._queue.now
        self.log.handle_message(name, message)
        self.advance_soon()

    def handle_close(self, session):
        if session is None:
            return
        self._ended_sessions.add(session)
        agent = session.agent
        if self._sessions.get(agent.name) is session:
            del self._sessions[agent.name]
            self.log.handle_disconnect(agent.name)
            network = self._world.network
            network.transmit(self._controller, agent, agent.witness.handle_close, session)

    def advance_soon(self, delay_seconds=STORE_SECONDS):
        if not self._is_advance_due:
            self._is_advance_due = True
            self._controller.schedule(delay_seconds, self._advance)

    def get_time(self):
        return self._queue.now

    def get_unix_time(self):
        return self._world.get_log_time()

    def draw_number(self, limit):
        return self._queue.random.randrange(limit)

    def send_to_witness(self, name, request):
        if (session := self._sessions.get(name)) is not None:
            agent = session.agent
            network = self._world.network
            network.transmit(self._controller, agent, agent.witness.receive, session, request)

    def apply(self, transaction):
        request = self.log.submit(transaction)
        self.advance_soon()
        try:
            self._wait_until(lambda: request.is_settled)
        finally:
            self.log.cancel(request)
        if request.refusal is not None:
            raise request.refusal
        return request.outcome

    def read_value(self, key):
        self._wait_for_release([key])
        return self._store.read_value(key)

    def read_range(self, prefix, after, limit):
        self._wait_for_release([prefix])
        return self._store.read_range(prefix, after, limit)

    def read_prefixes(self, prefixes):
        self._wait_for_release(prefixes)
        return self._store.read_prefixes(prefixes)

    def list_corrupt_keys(self, prefix):
        return self._store.list_corrupt_keys(prefix)

    def _wait_for_release(self, prefixes):
        self._wait_until(lambda: not any(map(self.log.has_unreleased, prefixes)))

    def _repeat_call(self, function):
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                return function()

    def _wait_until(self, condition):
        """Suspend the current call. Time out if the log reports a problem."""
        deadline = self._queue.now + MAX_BLOCKED_SECONDS

        def may_continue():
            return condition() or (self._queue.now > deadline and self.log.get_status().problem)

        while not may_continue():
            self._waiting_calls[getcurrent()] = may_continue
            getcurrent().parent.switch()
        if not condition():
            raise MetadataUnavailableError(self.log.get_status().problem)

    def _advance(self):
        self._is_advance_due = False
        try:
            if self.log.advance():
                self.advance_soon()
        except MetadataUnavailableError:
            self.advance_soon(self._queue.draw_delay(RETRY_SECONDS))
            return
        except DeposedError:
            self._world.record_promises(self.log.peers.values())
            self._controller.kill()
            return
        self._world.observe_log(self.log)
        for call, condition in list(self._waiting_calls.items()):
            if call in self._waiting_calls and condition():
                del self._waiting_calls[call]
                call.switch()
        self._controller.handle_log_advance()

"""The real coordinator and metadata layer, on a simulated network and metadata store."""

from soapstone.controller.archive.takeover import add_stored_jobs
from soapstone.controller.coordinator import Coordinator
from soapstone.controller.environment import Rebalance
from soapstone.controller.listing import JobListing
from soapstone.controller.membership import Membership
from soapstone.controller.metadata.archive import ArchiveStore
from soapstone.controller.metadata.layout import DeposedError, Metadata
from soapstone.controller.metadata.rollback import read_rollback, write_rollback
from soapstone.controller.metadata.store import MetadataUnavailableError, Outcome
from soapstone.controller.restore.registry_mirror import RegistryMirror
from soapstone.protocol import messages
from soapstone.spec.cluster import Cluster
from tests.simulation import training
from tests.simulation.events import Process

TICK_SECONDS = 0.4
PULSE_SECONDS = 2.0


class MemoryStore:
    """A linearizable store. With a `queue`, `timeout_rate` of its transactions time out."""

    def __init__(self, queue=None, on_change=lambda puts: None):
        self.entries = {}
        self.timeout_rate = 0.0
        self._queue = queue
        self.on_change = on_change

    def read_value(self, key):
        return self.entries.get(key)

    def read_range(self, prefix, after, limit):
        keys = sorted(key for key in self.entries if key.startswith(prefix) and key > after)
        return [(key, self.entries[key]) for key in keys[:limit]]

    def read_prefixes(self, prefixes):
        return [entry for prefix in prefixes for entry in self.read_range(prefix, "", None)]

    def list_corrupt_keys(self, prefix):
        return []

    def apply(self, transaction):
        """A transaction that times out is applied at once, later or never."""
        if self._queue is None or self._queue.random.random() >= self.timeout_rate:
            return self.apply_now(transaction)
        draw = self._queue.random.random()
        if draw < 0.4:
            self.apply_now(transaction)
        elif draw < 0.8:
            self._queue.schedule(self._queue.draw_delay(2.0), self.apply_now, transaction)
        raise MetadataUnavailableError("timed out")

    def apply_now(self, transaction):
        values = {key: self.entries.get(key) for key in transaction.conditions}
        if values != transaction.conditions:
            return Outcome(False, values)
        if prefixes := transaction.deleted_prefixes:
            self.entries = {k: v for k, v in self.entries.items() if not k.startswith(prefixes)}
        for key in transaction.deleted_keys:
            self.entries.pop(key, None)
        self.entries.update(transaction.puts)
        self.on_change(transaction.puts)
        return Outcome(True)

    def compact(self):
        pass

    def close(self):
        pass


class SimulatedController(Process):
    """One term. It goes on after a takeover until one of its writes shows that it is deposed."""

    def __init__(self, world, term):
        super().__init__(world.queue, term.controller)
        self.term = term
        self.metadata = Metadata(world.store)
        self._world = world
        self._sessions = {}
        self._ended_sessions = set()
        self._is_advance_due = False
        known = [agent.node for agent in world.agents.values()] if term.number > 1 else []
        if world.stores_registry:
            known = self.metadata.read_nodes()
        membership = Membership(self, world.timeouts, known)
        self.coordinator = Coordinator(
            self.name, self, world.timeouts, membership, Cluster(()), self.metadata.load_registry()
        )
        self.mirror = RegistryMirror(self.coordinator, "token") if world.stores_registry else None
        self.listing = JobListing(self.coordinator)
        store = self._archive_store = ArchiveStore(self.metadata, term)
        add_stored_jobs(
            self.coordinator, self.metadata.load_jobs(), store.totals, store.execute_request
        )
        if (rollback := read_rollback(world.store)) is not None:
            self.coordinator.restoration.resume_rollback(rollback)
        self.schedule(0.0, self._run_timer)
        self.schedule(PULSE_SECONDS, self._write_pulse)

    def kill(self, is_silent=False):
        for name in [] if is_silent else list(self._sessions):
            self.disconnect(name)
        self.is_alive = False
        self._world.controllers.remove(self)

    def read_status(self, job_id):
        """Answer as the status route does, or return None if the job is not served."""
        if not self.coordinator.restoration.is_complete:
            return None
        job = self.listing.find_job(job_id)
        return (
            self.listing.build_status(job)
            if job and self.listing.are_served([job]) and self.metadata.read_term() == self.term
            else None
        )

    def receive(self, session, message):
        name = session.agent.name
        if self._sessions.get(name) is session:
            self.coordinator.handle_message(name, message)
            if isinstance(message, messages.RegistryStored) and self.mirror is not None:
                self.mirror.handle_answer(name, message)
        elif self._is_valid_join(session, message):
            self.handle_close(self._sessions.get(name, session))
            self._sessions[name] = session
            self.coordinator.handle_join(message)
            if self.mirror is not None:
                self.mirror.handle_join(message)
        if not isinstance(message, messages.Heartbeat):
            self.advance_soon()

    def handle_close(self, session):
        name = session.agent.name
        if self._sessions.get(name) is session:
            self.disconnect(name)
            self.coordinator.handle_disconnect(name)
            self.advance_soon()

    def advance_soon(self):
        if not self._is_advance_due:
            self._is_advance_due = True
            self.schedule(0.06, self._advance)

    def get_time(self):
        return self.queue.now

    def get_unix_time(self):
        return self.queue.now

    def send(self, names, message):
        for name in names:
            if (session := self._sessions.get(name)) is not None:
                agent = session.agent
                self._world.network.transmit(self, agent, agent.receive, session, message)

    def disconnect(self, name):
        session = self._sessions.pop(name)
        self._ended_sessions.add(session)
        self._world.network.transmit(self, session.agent, session.agent.handle_close, session)

    def write_record(self, write):
        self.schedule(self.queue.draw_delay(0.03), self._attempt_write, write)

    def access_archive(self, request):
        self.schedule(self.queue.draw_delay(0.03), self._attempt_archive_access, request)

    def request_plan(self, request):
        result = training.plan_job(request, self.queue.random)
        self.schedule(
            self._world.plan_seconds + self.queue.draw_delay(0.1),
            self._deliver_plan,
            request,
            result,
        )

    def request_history(self, request):
        rows = self.metadata.read_history(request.job_id, request.steps[0] - 1, len(request.steps))
        self.schedule(self.queue.draw_delay(0.3), self.coordinator.handle_history, request, rows)

    def request_rebalance(self, request):
        result = Rebalance(b"", self.queue.random.random())
        delay = self.queue.draw_delay(0.5)
        self.schedule(delay, self.coordinator.handle_rebalance, request, result)

    def _is_valid_join(self, session, message):
        is_new = isinstance(message, messages.Join) and session not in self._ended_sessions
        return is_new and self.coordinator.check_join(message) is None

    def _attempt_write(self, write):
        try:
            self.metadata.write_record(self.term, write)
        except MetadataUnavailableError:
            self.schedule(self.queue.draw_delay(0.5), self._attempt_write, write)
        except DeposedError:
            self.kill()
        else:
            self.schedule(self.queue.draw_delay(0.03), self._confirm_write, write.record.job_id)

    def _attempt_archive_access(self, request):
        try:
            result = self._archive_store.execute_request(request)
        except MetadataUnavailableError:
            self.schedule(self.queue.draw_delay(0.5), self._attempt_archive_access, request)
        except DeposedError:
            self.kill()
        else:
            self.schedule(self.queue.draw_delay(0.03), self._deliver_archive_result, result)

    def _deliver_archive_result(self, result):
        self.coordinator.archive.handle_result(result)
        self.advance_soon()

    def _confirm_write(self, job_id):
        self.coordinator.handle_written(job_id)
        self.advance_soon()

    def _deliver_plan(self, request, result):
        self.coordinator.handle_plan(request, result)
        self.advance_soon()

    def _advance(self):
        self._is_advance_due = False
        if self.mirror is not None:
            self._store_registry()
        self.coordinator.advance()
        self._world.checker.check_allocation(self.coordinator)

    def _store_registry(self):
        restoration = self.coordinator.restoration
        write_rollback(self.metadata.store, self.term, restoration.get_unresolved_rollback())
        if not restoration.is_awaiting_nodes:
            self.metadata.write_nodes(self.term, list(self.coordinator.membership.known.values()))
        self.metadata.write_registry(self.term, self.coordinator.queue.registry)
        self.mirror.publish_registry(self.coordinator.queue.registry)
        self.mirror.advance()

    def _run_timer(self):
        self.advance_soon()
        self.schedule(TICK_SECONDS, self._run_timer)

    def _write_pulse(self):
        self.schedule(PULSE_SECONDS, self._write_pulse)
        if self.mirror is not None and self.coordinator.queue.has_unrecorded_usage():
            self.coordinator.queue.update_registry()
        try:
            self.metadata.write_pulse(self.term)
        except MetadataUnavailableError:
            pass
        except DeposedError:
            self.kill()

"""The real coordinator, metadata layer and log, on a simulated network and metadata store."""

from functools import partial

from soapstone.controller.archive.takeover import add_stored_jobs
from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.log.witness_sets import describe_roles
from soapstone.controller.metadata.archive import ArchiveStore
from soapstone.controller.metadata.blobs import read_file_list
from soapstone.controller.metadata.layout import DeposedError, Metadata
from soapstone.controller.metadata.store import MetadataUnavailableError
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.reports.listing import JobListing
from soapstone.protocol import messages
from soapstone.spec.cluster import Cluster
from tests.support.simulation import training
from tests.support.simulation.events import Process, require
from tests.support.simulation.log_driver import LogDriver

TICK_SECONDS = 0.4
PULSE_SECONDS = 2.0


class SimulatedController(Process):
    """One term. It goes on after a takeover until one of its writes shows that it is deposed.

    It has no `coordinator` until the log serves. `stored_registry` is the last released one.
    """

    def __init__(self, world, term):
        super().__init__(world.queue, term.controller)
        self.term = term
        self.driver = LogDriver(self, world)
        self.log = self.driver.log
        self.metadata = Metadata(self.driver)
        self.coordinator = self.stored_registry = None
        self.pulse_resumes_at = 0.0
        self.may_fail_tasks = False
        self._world = world
        self._sessions = {}
        self._ended_sessions = set()
        self._stored_nodes = {}
        self._is_advance_due = self._is_loading = self._is_storing_registry = False
        self.schedule(0.0, self._run_timer)
        self.schedule(0.0, self._send_heartbeats)
        self.schedule(PULSE_SECONDS, self._write_pulse)

    @property
    def epoch(self):
        return self.log.state.position.epoch

    @property
    def timeline(self):
        return self.log.state.position.timeline

    @property
    def is_current(self):
        """Whether it would answer a request that arrives now."""
        is_serving = self.is_responsive and self.coordinator is not None
        if not is_serving or self._world.checker.log.is_provisional(self.log.state):
            return False
        is_stored = Metadata(self._world.store).read_term() == self.term
        return is_stored and not self.log.has_missed_pulse

    def kill(self, is_silent=False):
        if not self.is_alive:
            return
        if not is_silent:
            self.driver.close_sessions()
            for name in list(self._sessions):
                self.disconnect(name)
        self.is_alive = False
        self._world.controllers.remove(self)
        self.driver.end_calls()

    def find_writer(self, job_id):
        machine = self.coordinator.jobs.get(job_id)
        return machine.writer if machine else self.coordinator.deleted.get(job_id)

    def read_status(self, job_id):
        """Answer as the status route does, or return None if the job is not served."""
        job = self.is_current and self.listing.find_job(job_id)
        return self.listing.build_status(job) if job and self.listing.are_served([job]) else None

    def handle_log_advance(self):
        if self.log.is_serving and self.is_alive and not self._is_loading:
            self._is_loading = True
            self.driver.start_call(self._load_coordinator)

    def receive(self, session, message):
        name = session.agent.name
        if self._sessions.get(name) is session:
            self.coordinator.handle_message(name, message)
        elif self._is_valid_join(session, message):
            self.handle_close(self._sessions.get(name, session))
            self._sessions[name] = session
            self.coordinator.handle_join(message)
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
        for name in names if isinstance(message, messages.MayLeave) else ():
            self._world.checker.check_release(self, name)
        for name in names:
            if (session := self._sessions.get(name)) is not None:
                agent = session.agent
                self._world.network.transmit(self, agent, agent.receive, session, message)

    def disconnect(self, name):
        session = self._sessions.pop(name)
        self._ended_sessions.add(session)
        self._world.network.transmit(self, session.agent, session.agent.handle_close, session)

    def write_record(self, write):
        self._call_later(
            partial(self.metadata.write_record, self.term, write),
            lambda _: self.coordinator.handle_written(write.record.job_id),
        )

    def access_archive(self, request):
        self._call_later(
            partial(self._archive_store.execute_request, request),
            self.coordinator.handle_archive_result,
        )

    def request_plan(self, request):
        machine = self.coordinator.jobs[request.job_id]
        if machine.record.plan_id and not machine.specification.planning.plan:
            is_awaited_search = request.previous is None and not request.is_background
            require(not is_awaited_search, f"job {request.job_id} has a plan, but awaits a search")
        result = training.plan_job(request, self.queue.random)
        self.schedule(
            self._world.plan_seconds + self.queue.draw_delay(0.1),
            self._deliver_plan,
            request,
            result,
        )

    def cancel_plans(self, job_id):
        """The answers still arrive, as one may that was already under way."""

    def request_history(self, request):
        arguments = request.job_id, request.steps[0] - 1, len(request.steps)
        self._call_later(
            partial(self.metadata.read_history, *arguments),
            lambda rows: self.coordinator.handle_history(request, rows),
            mean_seconds=0.3,
        )

    def request_file_list(self, job_id, segments):
        self._call_later(
            partial(read_file_list, self.metadata.store, segments.file_list_id),
            lambda file_list: self.coordinator.handle_file_list(job_id, file_list),
            mean_seconds=0.3,
        )

    def _is_valid_join(self, session, message):
        is_new = isinstance(message, messages.Join) and session not in self._ended_sessions
        return is_new and self.coordinator.check_join(message) is None

    def _load_coordinator(self):
        timeouts = self._world.timeouts
        self._stored_nodes = {node.name: node for node in self.metadata.read_nodes()}
        registry = self.stored_registry = self.metadata.load_registry()
        membership = Membership(self, timeouts, self._stored_nodes.values())
        coordinator = Coordinator(
            self.name,
            self,
            timeouts,
            membership,
            Cluster(()),
            registry,
            timeline=self.timeline,
            log_id=self.log.state.log_id,
        )
        store = self._archive_store = ArchiveStore(self.metadata, self.term)
        add_stored_jobs(
            coordinator.table,
            coordinator.archive,
            self.metadata.load_jobs(),
            store.totals,
            store.execute_request,
        )
        membership.start_timers()
        self.listing = JobListing(coordinator)
        self.coordinator = coordinator
        self.advance_soon()

    def _call_later(self, function, on_result, mean_seconds=0.01):
        def deliver_result(result):
            on_result(result)
            self.advance_soon()

        delay = self.queue.draw_delay(mean_seconds)
        self.schedule(delay, self.driver.start_call, function, deliver_result)

    def _deliver_plan(self, request, result):
        self.coordinator.handle_plan(request, result)
        self.advance_soon()

    def _advance(self):
        self._is_advance_due = False
        if (coordinator := self.coordinator) is None:
            return
        membership = coordinator.membership
        self.log.update_nodes(describe_roles(membership))
        membership.log_problem = self.log.get_status().problem
        membership.needed_witnesses = self.log.list_needed_nodes()
        membership.witness_sessions = self.log.list_session_names()
        coordinator.advance()
        errors = coordinator.isolation.errors
        require(self.may_fail_tasks or not errors, f"{errors}")
        self._world.checker.check_allocation(coordinator)
        registry = coordinator.queue.registry
        is_stored = registry is self.stored_registry and membership.known == self._stored_nodes
        if not (is_stored or self._is_storing_registry):
            self._is_storing_registry = True
            self.driver.start_call(partial(self._store_registry, registry, dict(membership.known)))

    def _store_registry(self, registry, nodes):
        if nodes != self._stored_nodes:
            self.metadata.write_nodes(self.term, list(nodes.values()))
        if registry is not self.stored_registry:
            self.metadata.write_registry(self.term, registry)
        self.stored_registry = registry
        self._stored_nodes = nodes
        self._is_storing_registry = False

    def _run_timer(self):
        self.advance_soon()
        self.driver.advance_soon()
        self.schedule(TICK_SECONDS, self._run_timer)

    def _send_heartbeats(self):
        self.driver.close_silent_sessions()
        self.driver.send_heartbeats()
        self.schedule(self._world.timeouts.heartbeat_seconds, self._send_heartbeats)

    def _write_pulse(self):
        self.schedule(PULSE_SECONDS, self._write_pulse)
        if self.queue.now < self.pulse_resumes_at:
            return
        if self.coordinator is not None and self.coordinator.queue.has_unrecorded_usage():
            self.coordinator.queue.update_registry()
        try:
            Metadata(self._world.store).write_pulse(self.term)
            self.log.record_pulse(self.queue.now)
        except MetadataUnavailableError:
            pass
        except DeposedError:
            self.kill()

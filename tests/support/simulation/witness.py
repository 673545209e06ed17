"""A node's real replica of the metadata, in memory, and its sessions with all controllers."""

import copy
import math
import sqlite3
from collections import deque

from msgspec.structs import replace

from soapstone.protocol.versions import VERSIONS
from soapstone.protocol.witness import ReadPage, ReadStatus, WitnessHello
from soapstone.storage.replica import Replica
from tests.support.simulation.events import Session


class ReplicaFile:
    """`set_aside_count` is the number of replicas that were saved before a copy replaced them."""

    def __init__(self, replica_id, content=None):
        self._connection = sqlite3.connect(":memory:", isolation_level=None)
        if content is not None:
            self._connection.deserialize(content)
        self.set_aside_count = 0
        self.replica = Replica(self._connection, replica_id, self._set_aside)

    def __deepcopy__(self, memo):
        content = self._connection.serialize() if self.replica.write_count else None
        return ReplicaFile(self.status.replica_id, content)

    @property
    def status(self):
        return self.replica.status

    def read_entries(self):
        entries = {}
        while page := self.replica.handle_request(ReadPage(max(entries, default=""))).entries:
            entries |= page
        return entries

    def _set_aside(self):
        self.set_aside_count += 1


class WitnessService:
    """Lives as long as its agent. While `is_hung`, it keeps its sessions and answers nothing.

    `may_handle(session, request)` can drop a request, or keep it for a later `handle_request`. With
    `fsync_seconds`, requests wait in one queue, and each that writes takes that long.
    """

    def __init__(self, agent):
        self.is_hung = False
        self.may_handle = lambda session, request: True
        self.fsync_seconds = 0.0
        self._requests = deque()
        self._agent = agent
        self._disk = agent.store.disk
        self._network = agent.world.network
        self._sessions = {}
        self._deadlines = {}

    def connect_controllers(self):
        """End the silent sessions, and begin one with each reachable controller that has none."""
        agent = self._agent
        for controller, session in list(self._sessions.items()):
            if agent.queue.now > self._deadlines[controller]:
                self._close_session(session)
        for controller in agent.world.controllers:
            is_reachable = self._network.is_reachable(agent.name, controller.name)
            if controller not in self._sessions and controller.is_responsive and is_reachable:
                session = self._sessions[controller] = Session(agent, controller)
                self._deadlines[controller] = agent.queue.now + agent.world.timeouts.silence_seconds
                self._send(session, self.build_hello())

    def close_sessions(self):
        for session in list(self._sessions.values()):
            self._close_session(session)

    def handle_close(self, session):
        if self._sessions.get(session.controller) is session:
            del self._sessions[session.controller]

    def receive(self, session, request):
        controller = session.controller
        if self._sessions.get(controller) is not session:
            return
        timeout_seconds = self._agent.world.timeouts.silence_seconds
        if isinstance(request, ReadStatus):
            timeout_seconds = request.timeout_seconds
        deadline = math.inf if self.is_hung else self._agent.queue.now + timeout_seconds
        self._deadlines[controller] = deadline
        if self.is_hung or not self.may_handle(session, request):
            return
        if self.fsync_seconds or self._requests:
            self._requests.append((session, request))
            if len(self._requests) == 1:
                self._begin_request()
        else:
            self.handle_request(session, request)

    def handle_request(self, session, request):
        if self._get_status().error and not isinstance(request, ReadPage):
            self._send(session, self._get_status())
            return
        replica_file = self._disk.replica_file
        previous = replica_file.status
        set_aside_count = replica_file.set_aside_count
        self._send(session, replica_file.replica.handle_request(request))
        if replica_file.status is not previous:
            is_set_aside = replica_file.set_aside_count > set_aside_count
            checker = self._agent.world.checker.log
            checker.check_replica_write(previous, replica_file.status, is_set_aside)

    def _begin_request(self):
        """A copy of the replica shows whether the request writes."""
        replica = copy.deepcopy(self._disk.replica_file).replica
        write_count = replica.write_count
        replica.handle_request(self._requests[0][1])
        has_written = replica.write_count > write_count
        self._agent.schedule(self.fsync_seconds * has_written, self._end_request)

    def _end_request(self):
        self.handle_request(*self._requests.popleft())
        if self._requests:
            self._begin_request()

    def _get_status(self):
        disk = self._disk
        status = disk.replica_file.status
        is_failing = disk.is_failing and not disk.is_only_full
        return replace(status, error="the disk is failing") if is_failing else status

    def build_hello(self):
        node = self._agent.node
        return WitnessHello(
            versions=VERSIONS,
            name=node.name,
            host=node.host,
            rack=node.rack,
            status=self._get_status(),
            has_joined=self._disk.has_cluster_file,
            joined_log_id=self._disk.joined_log_id if self._disk.has_cluster_file else None,
        )

    def _send(self, session, message):
        controller = session.controller
        self._network.transmit(self._agent, controller, controller.driver.receive, session, message)

    def _close_session(self, session):
        controller = session.controller
        del self._sessions[controller]
        self._network.transmit(self._agent, controller, controller.driver.handle_close, session)

"""The real log and real replicas, with a network that delivers each message when it is told to."""

import random
import sqlite3
from collections import deque

from soapstone.controller.log.machine import MetadataLog
from soapstone.controller.log.stored_log import UNREPLICATED_KEYS
from soapstone.controller.log.takeover import Evidence
from soapstone.controller.log.witness_sets import NodeRoles
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.store import Transaction
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.versions import VERSIONS
from soapstone.protocol.witness import ReadPage, WitnessHello
from soapstone.storage.replica import Replica
from tests.support.simulation.metadata_store import MemoryStore

TICK_SECONDS = 0.01


def create_replica(replica_id):
    connection = sqlite3.connect(":memory:", isolation_level=None, check_same_thread=False)
    return Replica(connection, replica_id)


def build_hello(name, replica, **fields):
    return WitnessHello(
        versions=VERSIONS, name=name, host=name, rack=None, status=replica.status, **fields
    )


class LogCluster:
    """`requests` has every (node name, request) that a connected node has handled."""

    def __init__(self, node_count=3, seed=0, start_time=0.0, has_job=True):
        self.store = MemoryStore()
        self.replicas = {f"node{i}": create_replica(f"{seed}-{i}") for i in range(node_count)}
        self.connected_names = set(self.replicas)
        self.requests = []
        self.now = start_time
        self._random = random.Random(seed)
        self._outbox = deque()
        self.take_over()
        self.run_until(lambda: self.log.is_serving)
        self.log.update_nodes(NodeRoles(frozenset(self.replicas)))
        self.run_until(lambda: len(self.log.get_status().witnesses) == node_count)
        self.write_entries({"jobs/first": b""} if has_job else {})

    def take_over(self, token="token", **evidence):
        metadata = Metadata(self.store)
        term = metadata.begin_term(metadata.read_leadership(), "controller")
        self._outbox.clear()
        self.log = MetadataLog(self.store, term, self, Timeouts(), Evidence(**evidence), token)
        for name in sorted(self.connected_names):
            self.connect_node(name)

    def connect_node(self, name):
        self.connected_names.add(name)
        self.log.handle_message(name, build_hello(name, self.replicas[name]))

    def disconnect_node(self, name):
        self.connected_names.remove(name)
        self.log.handle_disconnect(name)

    def advance(self):
        self.now += TICK_SECONDS
        self.log.advance()
        while self._outbox:
            name, request = self._outbox.popleft()
            if name in self.connected_names:
                self.requests.append((name, request))
                self.log.handle_message(name, self.replicas[name].handle_request(request))

    def run_for(self, seconds):
        for _ in range(round(seconds / TICK_SECONDS)):
            self.advance()

    def run_until(self, condition):
        deadline = self.now + 60
        while not condition():
            assert self.now < deadline, self.log.get_status()
            self.advance()

    def write_entries(self, puts, **deletions):
        request = self.log.submit(Transaction(puts=puts, **deletions))
        self.run_until(lambda: request.outcome)

    def read_store(self):
        return {k: v for k, v in self.store.entries.items() if k not in UNREPLICATED_KEYS}

    def read_replica(self, name):
        entries = {}
        handle_request = self.replicas[name].handle_request
        while page := handle_request(ReadPage(max(entries, default=""))).entries:
            entries |= page
        return entries

    def get_time(self):
        return self.now

    def get_unix_time(self):
        return self.now

    def draw_number(self, limit):
        return self._random.randrange(limit)

    def send_to_witness(self, name, request):
        self._outbox.append((name, request))

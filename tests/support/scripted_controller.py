"""Real node processes, and a controller whose every message is written by the test."""

import select
import subprocess
import sys
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec
import psutil

from soapstone.node.options import NodeOptions
from soapstone.protocol import messages
from soapstone.protocol.api import ControllerStatus
from soapstone.protocol.versions import VERSIONS
from soapstone.protocol.witness import WitnessHello
from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.connection import Connection
from tests.support.stores import SECRET

# The first node may have to compile the kernels.
TIMEOUT_SECONDS = 600

_RUN_NODES = """
import msgspec, sys
from soapstone.node import stop_signals
from soapstone.node.agent import run_node
from soapstone.node.group import run_nodes
from soapstone.node.options import NodeOptions
nodes = msgspec.json.decode(sys.argv[1], type=list[NodeOptions])
stop_signals.EXIT_TIMEOUT_SECONDS = 3600  # The timer would hide an exit that blocks.
exec(sys.argv[2])
run_node(*nodes) if len(nodes) == 1 else run_nodes(nodes)
"""


class NodeSession:
    """The controller's end of one session, after the node's `join`."""

    def __init__(self, connection, join):
        self.connection = connection
        self.send = connection.send
        self.join = join
        self.name = self.join.node.name
        self.heartbeat = None
        self.stopped_generation = 0

    def receive(self, message_type, predicate=lambda message: True):
        """Return the next message, which must be a `message_type`. Heartbeats may come between."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            message = self.connection.receive(messages.ToController)
            if self._reports_stopped_peer(message):
                continue
            if isinstance(message, messages.Heartbeat):
                self.heartbeat = message
            if isinstance(message, message_type) and predicate(message):
                return message
            assert isinstance(message, messages.Heartbeat), message
        raise TimeoutError(f"no {message_type.__name__} from {self.name}")

    def _reports_stopped_peer(self, message):
        """Return whether `message` reports the failure of a peer that the test has stopped."""
        is_peer_failure = isinstance(message, messages.WorkerFailed) and message.kind == "peer"
        return is_peer_failure and message.generation <= self.stopped_generation


class ScriptedController:
    """Starts nodes with directories in `directory`, and accepts their sessions."""

    def __init__(self, directory):
        self._directory = directory
        self._processes = []
        self._connections = []
        self._waiting = {messages.Join: [], WitnessHello: []}
        self._listener = open_listener("127.0.0.1")
        port = get_listener_address(self._listener)[1]
        status = msgspec.json.encode(ControllerStatus("scripted", True, port, VERSIONS))

        class StatusHandler(BaseHTTPRequestHandler):
            def do_GET(self):
                self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + status)

        self._http_server = ThreadingHTTPServer(("127.0.0.1", 0), StatusHandler)
        threading.Thread(target=self._http_server.serve_forever, args=(0.01,), daemon=True).start()

    def start_nodes(self, *names, prelude="", **options):
        """Start one process for the nodes `names`. It first executes the source `prelude`."""
        defaults = {
            "controllers": (f"127.0.0.1:{self._http_server.server_port}",),
            "secret": SECRET,
            "cores": 1,
        }
        nodes = [
            NodeOptions(directory=str(self._directory / name), name=name, **defaults | options)
            for name in names
        ]
        command = [sys.executable, "-c", _RUN_NODES, msgspec.json.encode(nodes), prelude]
        self._processes.append(psutil.Popen(command, stdin=subprocess.DEVNULL, process_group=0))
        return self._processes[-1]

    def accept_session(self, reply=None):
        """Accept a `Join` and answer it with `reply`, which is by default a `Welcome`."""
        session = NodeSession(*self._accept_connection(messages.Join))
        session.send(reply or messages.Welcome(heartbeat_seconds=0.05, timeout_seconds=3600))
        return session

    def accept_witness(self):
        """Return the connection of the next witness session, and its `WitnessHello`."""
        return self._accept_connection(WitnessHello)

    def _accept_connection(self, message_type):
        while not self._waiting[message_type]:
            while not select.select([self._listener], [], [], 0.1)[0]:
                assert all(process.poll() is None for process in self._processes)
            connection = Connection(self._listener.accept()[0])
            self._connections.append(connection)
            connection.socket.settimeout(TIMEOUT_SECONDS)
            with suppress(ConnectionError):  # The node has closed this connection.
                connection.authenticate_as_server(lambda _: SECRET, messages.CHANNEL_LABEL)
                message = connection.receive(messages.Join | WitnessHello)
                self._waiting[type(message)].append((connection, message))
        return self._waiting[message_type].pop(0)

    def close(self):
        for process in self._processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
            process.wait()
        self.stop_serving()

    def stop_serving(self):
        """Close every connection and port."""
        for connection in self._connections:
            connection.close()
        self._http_server.shutdown()
        self._http_server.server_close()
        self._listener.close()

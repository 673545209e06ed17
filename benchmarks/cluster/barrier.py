"""A barrier between a coordinator and the machines, which carries one JSON value each way."""

import json
import socket
import time

CONNECT_SECONDS = 300


def _send_value(stream, value):
    stream.write(json.dumps(value) + "\n")
    stream.flush()


def _receive_value(stream):
    if not (line := stream.readline()):
        raise SystemExit("another member of the benchmark has exited")
    return json.loads(line)


class Coordinator:
    """Accepts `machine_count` machines on `port`."""

    def __init__(self, port, machine_count):
        with socket.create_server(("", port), backlog=machine_count) as server:
            server.settimeout(CONNECT_SECONDS)
            self._streams = [server.accept()[0].makefile("rw") for _ in range(machine_count)]

    def gather_values(self):
        """Wait until every machine is at the barrier, and return their values."""
        return [_receive_value(stream) for stream in self._streams]

    def release_machines(self, value=None):
        """Let every machine's `wait_at_barrier` return `value`."""
        for stream in self._streams:
            _send_value(stream, value)


class Participant:
    """One machine's connection to the coordinator. `address` is the machine's end of it."""

    def __init__(self, host, port):
        deadline = time.monotonic() + CONNECT_SECONDS
        while True:
            try:
                connection = socket.create_connection((host, port))
                break
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)
        self.address = connection.getsockname()[0]
        self._stream = connection.makefile("rw")

    def wait_at_barrier(self, value=None):
        """Send `value`, and return the coordinator's once it releases the machines."""
        _send_value(self._stream, value)
        return _receive_value(self._stream)

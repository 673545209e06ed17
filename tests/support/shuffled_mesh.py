"""Meshes in memory, whose connections deliver their next message in a seeded random order."""

import random
import threading
from collections import deque
from functools import partial


class ShuffledNetwork:
    """One thread delivers all messages. Some connections are a hundred times slower than others."""

    def __init__(self, seed):
        self._generator = random.Random(seed)
        self._condition = threading.Condition()
        self._queues = {}
        self._weights = {}
        self._handlers = {}
        self._is_closed = False

    def create_factories(self, count):
        """Return for each of `count` nodes a function from a MeshHandler to its mesh."""
        self._node_count = count
        threading.Thread(target=self._deliver_messages, daemon=True).start()
        return [partial(self._create_mesh, node) for node in range(count)]

    def send(self, source, target, lane, header, payload=(), on_sent=None):
        assert source != target
        with self._condition:
            connection = (source, target, lane)
            self._queues.setdefault(connection, deque()).append((header, payload, on_sent))
            self._weights.setdefault(connection, self._generator.choice([1, 10, 100]))
            self._condition.notify()

    def close(self):
        with self._condition:
            self._is_closed = True
            self._condition.notify()

    def _create_mesh(self, node, handler):
        with self._condition:
            self._handlers[node] = handler
            self._condition.notify()
        return _Endpoint(self, node)

    def _deliver_messages(self):
        while message := self._wait_for_message():
            (source, target, _), (header, payload, on_sent) = message
            try:
                if data := b"".join(payload):
                    _copy_payload(
                        data, self._handlers[target].get_buffers(source, header, len(data))
                    )
                if on_sent:
                    on_sent()
                self._handlers[target].handle_message(source, header)
            except Exception as error:
                self._handlers[target].handle_error(source, error)

    def _wait_for_message(self):
        with self._condition:
            self._condition.wait_for(
                lambda: (
                    self._is_closed or (self._queues and len(self._handlers) == self._node_count)
                )
            )
            if self._is_closed:
                return None
            connections = list(self._queues)
            (connection,) = self._generator.choices(
                connections, map(self._weights.get, connections)
            )
            message = self._queues[connection].popleft()
            if not self._queues[connection]:
                del self._queues[connection]
            return connection, message


class _Endpoint:
    def __init__(self, network, node):
        self.send = partial(network.send, node)
        self.close = network.close


def _copy_payload(data, buffers):
    offset = 0
    for buffer in buffers:
        buffer.cast("B")[:] = data[offset : offset + buffer.nbytes]
        offset += buffer.nbytes
    assert offset == len(data)

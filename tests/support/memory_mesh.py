"""Meshes without sockets, whose messages are delivered in an order that a seed selects."""

import random
import threading
from collections import defaultdict, deque
from functools import partial

from soapstone.transport.packing import PackedPayload


class MemoryNetwork:
    """Connects `node_count` meshes. Only the order within each (sender, receiver, lane) is kept.

    `deliver_message` lets a test without threads replay one order exactly. As a context manager,
    the network delivers on a thread, which lets messages gather for `pause_seconds` when it is
    idle. A payload is read at its delivery, which is the latest moment that `Mesh.send` allows.
    """

    def __init__(self, node_count, seed, pause_seconds=0.0005, before_delivery=lambda: None):
        self._before_delivery = before_delivery
        self.factories = [partial(self._create_mesh, node) for node in range(node_count)]
        self._generator = random.Random(seed)
        self._pause_seconds = pause_seconds
        self._handlers = {}
        self._queues = defaultdict(deque)
        # Some connections are far slower than others, as after a loss or on a busy link.
        self._weights = defaultdict(lambda: self._generator.lognormvariate(0, 2))
        self._condition = threading.Condition()
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._run_loop, name="memory-network")

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        with self._condition:
            self._is_stopped.set()
            self._condition.notify()
        self._thread.join()

    def deliver_message(self):
        """Deliver the first message of a random queue. Return False if there is none."""
        with self._condition:
            if not (keys := self._list_deliverable_queues()):
                return False
            (key,) = self._generator.choices(keys, [self._weights[key] for key in keys])
            header, payload, on_sent = self._queues[key].popleft()
            sender, receiver, _ = key
            handler = self._handlers[receiver]
        self._before_delivery()
        try:
            if isinstance(payload, PackedPayload):
                _move_packed(payload, handler.get_buffers(sender, header, len(payload.data)))
            elif data := memoryview(b"".join(payload)):
                for buffer in handler.get_buffers(sender, header, len(data)):
                    buffer[:] = data[: len(buffer)]
                    data = data[len(buffer) :]
                assert not data, f"{len(data)} bytes of a payload have no buffer"
            if on_sent:
                on_sent()
            handler.handle_message(sender, header)
        except Exception as error:
            handler.handle_error(sender, error)
        return True

    def queue_message(self, sender, peer, lane, header, payload=(), on_sent=None):
        """Take the arguments of `Mesh.send` on the node `sender`."""
        assert peer != sender
        with self._condition:
            self._queues[sender, peer, lane].append((header, payload, on_sent))
            self._condition.notify()

    def disconnect_node(self, node):
        """Deliver no further message from or to `node`."""
        with self._condition:
            self._handlers.pop(node, None)

    def _create_mesh(self, node, handler):
        with self._condition:
            self._handlers[node] = handler
            self._condition.notify()
        return _MemoryMesh(self, node)

    def _list_deliverable_queues(self):
        connected = self._handlers.keys()
        return sorted(
            key for key, queue in self._queues.items() if queue and connected >= {*key[:2]}
        )

    def _run_loop(self):
        while not self._is_stopped.wait(self._pause_seconds):
            while self.deliver_message():
                pass
            with self._condition:
                self._condition.wait_for(
                    lambda: self._is_stopped.is_set() or self._list_deliverable_queues()
                )


def _move_packed(source, target):
    packed = memoryview(bytearray(len(source.data)))
    byte_count = source.codec.pack(packed, source.data)
    target.data[-byte_count:] = packed[:byte_count]
    target.codec.unpack(target.data, byte_count)


class _MemoryMesh:
    def __init__(self, network, node):
        self.send = partial(network.queue_message, node)
        self.close = partial(network.disconnect_node, node)

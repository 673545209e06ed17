"""Mesh latency, message rate, throughput and CPU per byte, between two processes on loopback.

python benchmarks/transport.py
"""

import multiprocessing
import queue
import socket
import statistics
import time

import numpy as np

from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.mesh import Mesh

BULK_BYTES = 2 << 30
MEMORY_BYTES = 256 << 20
REPEAT_COUNT = 3


class Handler:
    """Receives payloads into successive parts of `memory`, and answers the header b"flush"."""

    def __init__(self):
        self.memory = memoryview(np.ones(MEMORY_BYTES, np.uint8))
        self.offset = 0
        self.replies = queue.SimpleQueue()

    def get_buffers(self, peer, header, payload_bytes):
        self.offset = (self.offset + payload_bytes) % MEMORY_BYTES
        return [self.memory[self.offset : self.offset + payload_bytes]]

    def handle_message(self, peer, header):
        if header == b"flush":
            self.mesh.send(peer, 1, repr(time.process_time()).encode())
        elif header:
            self.replies.put(float(header))

    def handle_error(self, peer, error):
        self.replies.put(error)


def create_handler(listeners, index):
    handler = Handler()
    addresses = [get_listener_address(listener) for listener in listeners]
    handler.mesh = Mesh(listeners[index], addresses, index, "secret", "benchmark", handler)
    return handler


def flush_messages(handler):
    """Return the peer's CPU seconds, once it has received everything."""
    handler.mesh.send(1, 1, b"flush")
    return handler.replies.get()


def measure_messages(handler, payload_bytes, message_count):
    """Return wall, sender CPU and receiver CPU seconds."""
    peer_start = flush_messages(handler)
    cpu_start = time.process_time()
    start = time.perf_counter()
    for index in range(message_count):
        offset = index * payload_bytes % MEMORY_BYTES
        payload = [handler.memory[offset : offset + payload_bytes]] if payload_bytes else []
        handler.mesh.send(1, 1, b"", payload)
    peer_seconds = flush_messages(handler) - peer_start
    return time.perf_counter() - start, time.process_time() - cpu_start, peer_seconds


def measure_plain_socket():
    """Return the GB/s of blocking sendall and recv_into, which is the limit for one connection."""
    listener = open_listener("127.0.0.1")
    memory = memoryview(np.ones(MEMORY_BYTES, np.uint8))
    pass_count = BULK_BYTES // MEMORY_BYTES

    def send_bytes():
        with socket.create_connection(get_listener_address(listener)) as stream:
            for _ in range(pass_count):
                stream.sendall(memory)

    sender = multiprocessing.get_context("fork").Process(target=send_bytes)
    sender.start()
    with listener, listener.accept()[0] as stream:
        stream.recv_into(memory, 0, socket.MSG_WAITALL)  # The first pass copies shared pages.
        start = time.perf_counter()
        for _ in range(pass_count - 1):
            stream.recv_into(memory, 0, socket.MSG_WAITALL)
        seconds = time.perf_counter() - start
    sender.join()
    return (BULK_BYTES - MEMORY_BYTES) / seconds / 1e9


def main():
    print("plain socket, GB/s:", *(f"{measure_plain_socket():.2f}" for _ in range(REPEAT_COUNT)))
    listeners = [open_listener("127.0.0.1") for _ in range(2)]
    context = multiprocessing.get_context("fork")
    context.Process(target=lambda: create_handler(listeners, 1).replies.get(), daemon=True).start()
    handler = create_handler(listeners, 0)
    round_trips = [measure_messages(handler, 0, 0)[0] for _ in range(5000)]
    print(f"round trip, median: {statistics.median(round_trips) * 1e6:.0f} us")
    rates = [50_000 / measure_messages(handler, 0, 50_000)[0] for _ in range(REPEAT_COUNT)]
    print("empty messages a second:", *(f"{rate:,.0f}" for rate in rates))
    for payload_bytes in (16 << 10, 256 << 10, 4 << 20):
        for _ in range(REPEAT_COUNT):
            seconds = measure_messages(handler, payload_bytes, BULK_BYTES // payload_bytes)
            wall, sender, receiver = (value / BULK_BYTES * 1e9 for value in seconds)
            print(
                f"{payload_bytes >> 10:5} KiB payloads: {1 / wall:.2f} GB/s;"
                f" CPU s/GB: {sender:.3f} to send, {receiver:.3f} to receive"
            )


if __name__ == "__main__":
    main()

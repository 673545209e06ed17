"""A machine's network and CPU counters, and the CPU time that a byte costs it."""

import socket
import threading
import time

import psutil

SAMPLE_SECONDS = 0.5
RING_BYTES = 200 << 20
_MESSAGE_BYTES = 1 << 20


def read_counters(address):
    """Return the time, the bytes sent and received at `address`, and busy and idle core-seconds."""
    (interface,) = (
        name
        for name, entries in psutil.net_if_addrs().items()
        if any(entry.address == address for entry in entries)
    )
    network = psutil.net_io_counters(pernic=True)[interface]
    cpu = psutil.cpu_times()
    busy_seconds = cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq
    return [
        time.time(),
        network.bytes_sent + network.bytes_recv,
        busy_seconds,
        cpu.idle + cpu.iowait,
    ]


class CounterSampler:
    """Records `read_counters` in `samples` while its context is open."""

    def __init__(self, address):
        self.samples = []
        self._address = address
        self._is_stopped = threading.Event()

    def __enter__(self):
        threading.Thread(target=self._record_samples, daemon=True).start()
        return self

    def __exit__(self, *_):
        self._is_stopped.set()

    def _record_samples(self):
        while not self._is_stopped.wait(SAMPLE_SECONDS):
            self.samples.append(read_counters(self._address))


def _discard_stream(server):
    buffer = bytearray(_MESSAGE_BYTES)
    with server.accept()[0] as connection:
        while connection.recv_into(buffer):
            pass


def measure_byte_cost(participant):
    """Return the core-seconds per GB at one end, while all machines send around an idle ring."""
    with socket.create_server((participant.address, 0)) as server:
        own_endpoint = list(server.getsockname())
        endpoints = participant.wait_at_barrier(own_endpoint)
        receiver = threading.Thread(target=_discard_stream, args=(server,), daemon=True)
        start_seconds = read_counters(participant.address)[2]
        receiver.start()
        with socket.create_connection(endpoints[endpoints.index(own_endpoint) - 1]) as connection:
            message = bytes(_MESSAGE_BYTES)
            for _ in range(RING_BYTES // _MESSAGE_BYTES):
                connection.sendall(message)
        receiver.join()
    return (read_counters(participant.address)[2] - start_seconds) / (2 * RING_BYTES / 1e9)

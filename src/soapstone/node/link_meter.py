"""Measures a host's network under load, because nominal speeds can be ten times too high."""

import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from typing import NamedTuple

import psutil

from soapstone.protocol.messages import LinksMeasured
from soapstone.spec.cluster import DEFAULT_NETWORK_CPU_SECONDS_PER_GB
from soapstone.storage import messages
from soapstone.storage.segment import PIECE_BYTES
from soapstone.transport.address import Address
from soapstone.transport.connection import Connection, open_connection

ROUND_TRIP_COUNT = 3
MARGIN_FRACTION = 0.2
"""The first and the last part of the load are not measured: peers start at different times."""


class _Counters(NamedTuple):
    """Totals of the whole host, which include tunnels, interrupts and its other nodes."""

    seconds: float
    busy_seconds: float
    sent_bytes: int
    received_bytes: int


def find_interface(local_host: str) -> str | None:
    """Return the name of the network interface that has the IP address `local_host`."""
    for name, addresses in psutil.net_if_addrs().items():
        if any(address.address == local_host for address in addresses):
            return name
    return None


def measure_links(
    addresses: Sequence[Address], secret: str, seconds: float
) -> LinksMeasured | None:
    """Download from the stores at `addresses` for `seconds`. Return None if that fails."""
    with suppress(OSError), ExitStack() as stack:
        start = time.monotonic()
        connections = [stack.enter_context(closing(_connect(a, secret))) for a in addresses]
        interface = find_interface(connections[0].socket.getsockname()[0])
        round_trip_seconds = min(map(_time_round_trip, connections * ROUND_TRIP_COUNT))
        stop = max(start + seconds, time.monotonic() + seconds / 2)
        with ThreadPoolExecutor(len(connections)) as threads:
            downloads = [threads.submit(_download_until, c, stop) for c in connections]
            time.sleep(MARGIN_FRACTION * seconds)
            first = _read_counters(interface)
            time.sleep(max(0.0, stop - MARGIN_FRACTION * seconds - time.monotonic()))
            last = _read_counters(interface)
        for download in downloads:
            download.result()
        elapsed, busy_seconds, sent, received = (b - a for a, b in zip(first, last, strict=True))
        if received:
            cpu_seconds_per_gb = busy_seconds * 1e9 / (sent + received)
            return LinksMeasured(
                network_gbit_s=8e-9 * max(sent, received) / elapsed,
                network_cpu_seconds_per_gb=cpu_seconds_per_gb or DEFAULT_NETWORK_CPU_SECONDS_PER_GB,
                round_trip_ms=1e3 * round_trip_seconds,
            )
    return None


def _connect(address: Address, secret: str) -> Connection:
    """The first packet to a peer can take seconds, so the timeout is that of any store call."""
    return open_connection(address, secret, messages.STORE_LABEL, messages.DEFAULT_TIMEOUT_SECONDS)


def _time_round_trip(connection: Connection) -> float:
    start = time.perf_counter()
    connection.send(messages.ReadZeros(0))
    connection.receive(messages.ChunkStart)
    return time.perf_counter() - start


def _download_until(connection: Connection, stop: float) -> None:
    connection.send(messages.ReadZeros(messages.MAX_ZERO_BYTES))
    buffer = bytearray(PIECE_BYTES)
    while time.monotonic() < stop and connection.socket.recv_into(buffer):
        pass


def _read_counters(interface: str | None) -> _Counters:
    cpu, network = psutil.cpu_times(), psutil.net_io_counters(pernic=True).get(interface or "")
    if network is None:
        raise OSError(f"network interface {interface} has no counters")
    busy_seconds = cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq
    return _Counters(time.monotonic(), busy_seconds, network.bytes_sent, network.bytes_recv)

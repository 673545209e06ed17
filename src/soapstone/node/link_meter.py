"""Measures a host's network under load, because nominal speeds can be ten times too high."""

import os
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from typing import NamedTuple

import psutil
from msgspec.structs import replace

from soapstone.protocol.messages import LinksMeasured, MeasureLinks
from soapstone.spec.cluster import BACKGROUND_COST_RATIO, DEFAULT_NETWORK_CPU_SECONDS_PER_GB
from soapstone.storage import messages
from soapstone.storage.segment import PIECE_BYTES
from soapstone.transport.address import Address
from soapstone.transport.connection import Connection, open_connection

ROUND_TRIP_COUNT = 3
MARGIN_FRACTION = 0.2
"""The first and the last part of the load are not measured: peers start at different times."""

BUSY_COST_RATIO = 1.4
"""What a byte costs cores that compute, over what it costs idle ones (journal/simulator.md)."""

SATURATED_FRACTION = 0.8
LOADED_FRACTION = 0.25
"""A host is under load if other processes' user time exceeds this part of its busy time."""

UPLINK_LIMIT_FRACTION = 0.65
"""A rate from other racks below this part of the rate within the rack is charged to the uplink."""


class _Counters(NamedTuple):
    """Totals of the whole host, with its tunnels, interrupts, hypervisor and other nodes."""

    seconds: float
    busy_seconds: float
    sent_bytes: float
    received_bytes: float
    other_user_seconds: float


def find_interface(local_host: str) -> str | None:
    """Return the name of the network interface that has the IP address `local_host`."""
    for name, addresses in psutil.net_if_addrs().items():
        if any(address.address == local_host for address in addresses):
            return name
    return None


def measure_links(request: MeasureLinks, secret: str) -> LinksMeasured | None:
    """Download within the rack, then from other racks. Return None if that fails.

    Both periods are timed from the call, so that they coincide on all nodes.
    """
    start_time = time.monotonic()
    with suppress(OSError), ExitStack() as stack:
        local, remote = (
            [stack.enter_context(closing(_connect(address, secret))) for address in addresses]
            for addresses in (request.addresses, request.cross_rack_addresses)
        )
        round_trip_ms = _measure_round_trip_ms(local)
        remote_round_trip_ms = _measure_round_trip_ms(remote) if remote else None
        load, _ = _measure_load(local, start_time + request.seconds, request.seconds)
        local_gbit_s = 8e-9 * load.received_bytes / load.seconds
        links = LinksMeasured(
            network_gbit_s=_get_interface_gbit_s(load, request.is_repeated),
            network_cpu_seconds_per_gb=_get_cpu_seconds_per_gb(load),
            round_trip_ms=round_trip_ms,
            cross_rack_round_trip_ms=remote_round_trip_ms,
            is_loaded=load.other_user_seconds > LOADED_FRACTION * load.busy_seconds,
        )
        if not remote:
            return links
        load, own_gbit_s = _measure_load(remote, start_time + 2 * request.seconds, request.seconds)
        links = replace(links, min_uplink_gbit_s=own_gbit_s * request.rack_node_count)
        gbit_s = 8e-9 * load.received_bytes / load.seconds
        if gbit_s > UPLINK_LIMIT_FRACTION * local_gbit_s:
            return links
        # Bytes cost more when an uplink spaces their packets, and a job has both kinds.
        cpu_seconds_per_gb = (links.network_cpu_seconds_per_gb + _get_cpu_seconds_per_gb(load)) / 2
        return replace(
            links,
            rack_uplink_gbit_s=gbit_s * request.rack_host_count,
            network_cpu_seconds_per_gb=cpu_seconds_per_gb,
        )
    return None


def _get_cpu_seconds_per_gb(load: _Counters) -> float:
    seconds = load.busy_seconds * 1e9 / (load.sent_bytes + load.received_bytes)
    return BUSY_COST_RATIO * BACKGROUND_COST_RATIO * seconds or DEFAULT_NETWORK_CPU_SECONDS_PER_GB


def _get_interface_gbit_s(load: _Counters, is_repeated: bool) -> float:
    """Return the interface's rate in one direction under `load`.

    If the cores were saturated, that is the sum of both directions, unless the measurement
    `is_repeated`: a job may then have used the cores.
    """
    if is_repeated:
        return 8e-9 * max(load.sent_bytes, load.received_bytes) / load.seconds
    is_saturated = load.busy_seconds > SATURATED_FRACTION * load.seconds * (os.cpu_count() or 1)
    byte_counts = load.sent_bytes, load.received_bytes
    return 8e-9 * (sum(byte_counts) if is_saturated else max(byte_counts)) / load.seconds


def _measure_load(
    connections: Sequence[Connection], stop_time: float, seconds: float
) -> tuple[_Counters, float]:
    """Download until `stop_time`, and close `connections`.

    Return the rise of the counters, and the Gb/s of these downloads alone.
    """
    start_time = time.monotonic()
    interface = find_interface(connections[0].socket.getsockname()[0])
    stop_time = max(stop_time, time.monotonic() + seconds / 2)
    with ThreadPoolExecutor(len(connections)) as threads:
        downloads = [threads.submit(_download_until, c, stop_time) for c in connections]
        time.sleep(MARGIN_FRACTION * seconds)
        first = _read_counters(interface)
        time.sleep(max(0.0, stop_time - MARGIN_FRACTION * seconds - time.monotonic()))
        last = _read_counters(interface)
    byte_count = sum(download.result() for download in downloads)
    own_gbit_s = 8e-9 * byte_count / (time.monotonic() - start_time)
    if last.received_bytes == first.received_bytes:
        raise OSError(f"network interface {interface} received nothing")
    return _Counters(*(b - a for a, b in zip(first, last, strict=True))), own_gbit_s


def _measure_round_trip_ms(connections: list[Connection]) -> float:
    return 1e3 * min(map(_time_round_trip, connections * ROUND_TRIP_COUNT))


def _connect(address: Address, secret: str) -> Connection:
    """Connect to the store at `address`. The first packet to a peer can take seconds."""
    return open_connection(address, secret, messages.STORE_LABEL, messages.DEFAULT_TIMEOUT_SECONDS)


def _time_round_trip(connection: Connection) -> float:
    start = time.perf_counter()
    connection.send(messages.ReadZeros(0))
    connection.receive(messages.ChunkStart)
    return time.perf_counter() - start


def _download_until(connection: Connection, stop: float) -> int:
    connection.send(messages.ReadZeros(messages.MAX_ZERO_BYTES))
    buffer = bytearray(PIECE_BYTES)
    total_bytes = 0
    with closing(connection):
        while time.monotonic() < stop and (byte_count := connection.socket.recv_into(buffer)):
            total_bytes += byte_count
    return total_bytes


def _read_counters(interface: str | None) -> _Counters:
    cpu = psutil.cpu_times()
    network = psutil.net_io_counters(pernic=True).get(interface or "")
    if network is None:
        raise OSError(f"network interface {interface} has no counters")
    busy_seconds = cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq + cpu.steal
    byte_counts = network.bytes_sent, network.bytes_recv
    other_user_seconds = cpu.user + cpu.nice - os.times().user
    return _Counters(time.monotonic(), busy_seconds, *byte_counts, other_user_seconds)

"""Measures a node's compute speed at join. Only the zygote and its children import kernels."""

import os
import socket
import time
from statistics import fmean, pstdev

import msgspec

from soapstone.node.processes import fork_child

QUICK_SECONDS = 0.04
WINDOW_SECONDS, WINDOW_COUNT = 0.1, 20
LATER_DEVIATION_RATIO = 1.4
"""The error of this measurement minutes later, over the deviation of its windows."""

_MAX_REPLY_BYTES = 1 << 10


class ComputeSpeed(msgspec.Struct, frozen=True):
    """The fields of `Node` that describe its cores."""

    gflops_per_core: float = 0.0
    bfloat16_speedup: float = 1.0
    speed_deviation: float = 0.0


def measure_quickly() -> ComputeSpeed:
    """Measure one thread per CPU second, which other starting processes do not lower."""
    from soapstone.kernels import peak

    rates = []
    for is_bfloat16, seconds in ((False, QUICK_SECONDS), (True, QUICK_SECONDS / 4)):
        wall_start, cpu_start = time.perf_counter(), time.thread_time()
        gflops = peak.measure_matmul_gflops(seconds, bfloat16=is_bfloat16)
        rates.append(gflops * (time.perf_counter() - wall_start) / (time.thread_time() - cpu_start))
    return ComputeSpeed(rates[0], rates[1] / rates[0])


def measure_sustained(thread_count: int) -> ComputeSpeed:
    """Measure `thread_count` threads by the clock, in a child, so that this process can fork.

    That includes what a short probe of one core misses: shared execution units, lower clock rates
    and time that a hypervisor takes (journal/simulator.md).
    """
    reader, writer = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with reader:
        with writer:
            child_id = fork_child(
                lambda: writer.send(msgspec.msgpack.encode(_measure_windows(thread_count)))
            )
        reply = reader.recv(_MAX_REPLY_BYTES)
    os.waitpid(child_id, 0)
    return msgspec.msgpack.decode(reply, type=ComputeSpeed)


def _measure_windows(thread_count: int) -> ComputeSpeed:
    from soapstone.kernels import peak, pool

    pool.start_threads(thread_count)
    rates, speedups = [], []
    for window in range(WINDOW_COUNT):
        rates.append(peak.measure_matmul_gflops(WINDOW_SECONDS) / thread_count)
        if window % 4 == 0:
            gflops = peak.measure_matmul_gflops(WINDOW_SECONDS / 2, bfloat16=True)
            speedups.append(gflops / thread_count / rates[-1])
    deviation = LATER_DEVIATION_RATIO * pstdev(rates) / fmean(rates)
    return ComputeSpeed(fmean(rates), fmean(speedups), deviation)

"""Measures a node's compute speed at join. Only the zygote and its children import kernels."""

import os
import socket
from statistics import fmean, pstdev

import msgspec

from soapstone.node.processes import fork_child
from soapstone.spec.precision import Precision

QUICK_WINDOW_SECONDS = 0.002
QUICK_WINDOW_COUNT = 5
WINDOW_SECONDS = 0.1
WINDOW_COUNT = 20
LATER_DEVIATION_RATIO = 1.4
"""The error of this measurement minutes later, over the deviation of its windows."""

_MAX_REPLY_BYTES = 1 << 10


class ComputeSpeed(msgspec.Struct, frozen=True):
    """The fields of `Node` that describe its cores."""

    gflops_per_core: float = 0.0
    bfloat16_speedup: float = 1.0
    speed_deviation: float = 0.0
    int8_speedup: float = 1.0


def measure_quickly() -> ComputeSpeed:
    """Measure one thread in short windows, of which other programs disturb the best one least."""
    from soapstone.kernels import peak

    windows = [
        [peak.measure_matmul_gflops(QUICK_WINDOW_SECONDS, precision=item) for item in Precision]
        for _ in range(QUICK_WINDOW_COUNT)
    ]
    gflops, bfloat16_gflops, int8_gflops = map(max, zip(*windows, strict=True))
    return ComputeSpeed(gflops, bfloat16_gflops / gflops, int8_speedup=int8_gflops / gflops)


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
    from soapstone.kernels import peak
    from soapstone.kernels.threadpool import pool

    pool.start_threads(thread_count)
    rates = []
    speedups: dict[Precision, list[float]] = {Precision.BFLOAT16: [], Precision.INT8: []}
    for window in range(WINDOW_COUNT):
        rates.append(peak.measure_matmul_gflops(WINDOW_SECONDS) / thread_count)
        for precision in speedups if window % 4 == 0 else ():
            gflops = peak.measure_matmul_gflops(WINDOW_SECONDS / 2, precision=precision)
            speedups[precision].append(gflops / thread_count / rates[-1])
    deviation = LATER_DEVIATION_RATIO * pstdev(rates) / fmean(rates)
    bfloat16_speedup, int8_speedup = map(fmean, speedups.values())
    return ComputeSpeed(fmean(rates), bfloat16_speedup, deviation, int8_speedup)

"""How long the runtime's operations take on a core of REFERENCE_GFLOPS.

A node's times scale with its `gflops_per_core`. journal/simulator.md has the measurements.
"""

from collections.abc import Iterable
from math import ceil, log2
from typing import NamedTuple

from soapstone.graph.operator import Cost
from soapstone.graph.tensor import Parameter
from soapstone.program.instructions import Combine, Compute, Gather, Instruction, Receive, Send
from soapstone.spec.job import Job

REFERENCE_GFLOPS = 100.0

KERNEL_CALL_SECONDS = 37e-6
"""Time to interpret an instruction, bind its kernel's arguments and call it."""

THREAD_WAKE_SECONDS = 15e-6
"""Time to start and join the threads of one kernel call, for each doubling of their count."""

MESSAGE_SECONDS = 120e-6
"""Time of one transfer on each side: of the executor to post it, and again of the I/O thread."""

MESSAGE_BYTES = 50e3
"""The bytes that cost a network driver or tunnel as much as the small packets of one transfer."""

MEMORY_SECONDS_PER_BYTE = 0.1e-9
"""Time in which one core reads or writes a byte."""

PACKED_GRADIENT_BYTES = 3.7
PACKED_DITHERED_BYTES = 1.4
"""Bytes that one element of a fixed-point, and of a dithered gradient takes on the network."""

PACK_SECONDS_PER_ELEMENT = 0.45e-9
"""Time of the packing thread, and again of the adding thread."""

UPDATE_BYTES_PER_ELEMENT = 28
"""The memory traffic that takes as long as converting a gradient and applying AdamW."""

STATE_BYTES_PER_ELEMENT = 12
GRADIENT_BYTES_PER_ELEMENT = 4

STORE_SECONDS_PER_BYTE = 0.8e-9
"""CPU time to hash and write one byte of one copy of the state."""

COMMIT_SECONDS = 0.015
"""Latency of a commit besides its bytes: fsyncs, acknowledgements and the metadata write."""

STEP_SECONDS = 4e-3
"""CPU time of a node's step and commit besides their tasks and bytes."""

OVERHEAD_ROWS = 26
"""Each token slice of a forward phase, and each block of a weight gradient, adds these rows."""

_KIND_RATES = {
    "matmul": (0.9, 0.2, 1.0),
    "accumulate": (0.97, 0.2, 0.9),
    "attention": (0.82, 1.0, 0.7),
    "rowwise": (2.4, 0.75, 0.0),
}
"""For each kind: its multiple of the matmul rate, the unhidden part of its memory time, and the
part of its arithmetic time that a lower precision shortens.
"""


def get_packed_bytes(parameter: Parameter) -> float:
    """Return the bytes in which an element of the gradient of `parameter` travels."""
    return PACKED_DITHERED_BYTES if parameter.gradient_format.is_dithered else PACKED_GRADIENT_BYTES


class Work(NamedTuple):
    """Time that all cores share, time of the executor thread alone, and the kernel calls.

    `product_seconds` is the part of `parallel_seconds` in matrix products, at the float32 rate.
    """

    parallel_seconds: float = 0.0
    serial_seconds: float = 0.0
    kernel_count: float = 0
    product_seconds: float = 0.0

    def add(self, other: "Work") -> "Work":
        """Return the sum of both."""
        return Work(self[0] + other[0], self[1] + other[1], self[2] + other[2], self[3] + other[3])

    def scale_rows(self, fill: float) -> "Work":
        """Return the work of the same calls on `fill` times as many tokens."""
        return Work(fill * self[0], self[1], self[2], fill * self[3])

    def get_seconds(
        self, cores: int, gflops_per_core: float, product_speedup: float = 1.0
    ) -> float:
        """Return the time on a node whose products are `product_speedup` times as fast."""
        shared_seconds = self.parallel_seconds - self.product_seconds * (1 - 1 / product_speedup)
        wake_seconds = self.kernel_count * THREAD_WAKE_SECONDS * log2(cores)
        seconds = shared_seconds / cores + self.serial_seconds + wake_seconds
        return seconds * REFERENCE_GFLOPS / gflops_per_core


def get_kernel_work(cost: Cost, job: Job, fill: float = 1.0) -> Work:
    """Return the work of one pass on a micro-batch that uses `fill` of its token budget."""
    efficiency, exposed_fraction, product_fraction = _KIND_RATES[cost.kind]
    if cost.kind == "accumulate":  # Short documents have short token blocks.
        length = job.data.mean_sample_tokens
        efficiency /= 1 + OVERHEAD_ROWS * ceil(length / job.token_block) / length
    seconds = fill * cost.flops / (efficiency * REFERENCE_GFLOPS * 1e9)
    memory_seconds = fill * exposed_fraction * cost.memory_bytes * MEMORY_SECONDS_PER_BYTE
    return Work(seconds + memory_seconds, KERNEL_CALL_SECONDS, 1, product_fraction * seconds)


def get_memory_work(byte_count: float, kernel_count: float = 1, post_count: float = 0) -> Work:
    """Return the work of calls that read or write `byte_count` bytes, and of posting transfers."""
    serial_seconds = kernel_count * KERNEL_CALL_SECONDS + post_count * MESSAGE_SECONDS
    return Work(byte_count * MEMORY_SECONDS_PER_BYTE, serial_seconds, kernel_count)


def sum_instruction_work(instructions: Iterable[Instruction], job: Job) -> Work:
    """Return the work of `instructions` on a full micro-batch."""
    work = Work()
    for instruction in instructions:
        if isinstance(instruction, Compute):
            work = work.add(get_kernel_work(instruction.work.cost, job))
        elif isinstance(instruction, Combine):
            byte_count = 4 * instruction.output.region.element_count
            work = work.add(get_memory_work(byte_count * (1 + len(instruction.sources))))
        elif isinstance(instruction, Send | Receive | Gather):
            work = work.add(get_memory_work(0, 0, 1))
    return work

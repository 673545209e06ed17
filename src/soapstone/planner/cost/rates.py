"""How long the runtime's operations take on a core of REFERENCE_GFLOPS.

A node's times scale with its `gflops_per_core`. journal/simulator.md has the measurements.
"""

from collections.abc import Sequence
from math import log2
from operator import add
from typing import NamedTuple

from soapstone.graph.encoding import Encoding
from soapstone.graph.operator import Cost, Pass
from soapstone.spec.cluster import Node
from soapstone.spec.precision import Precision

REFERENCE_GFLOPS = 100.0

INSTRUCTION_SECONDS = 15e-6
"""Interpreter time of one instruction."""

KERNEL_CALL_SECONDS = 22e-6
"""Further time to bind a kernel's arguments and call it."""

THREAD_WAKE_SECONDS = 15e-6
"""Time to start and join the threads of one kernel call, for each doubling of their count."""

MESSAGE_SECONDS = 100e-6
"""CPU time of one transfer on each side, with the request or credit that precedes it."""

MESSAGE_BYTES = 50e3
"""The bytes that cost a network driver or tunnel as much as the small packets of one transfer."""

POST_SECONDS = 130e-6
"""Executor time to start a transfer or a gather: locks, a system call and a thread's wake-up."""

MEMORY_SECONDS_PER_BYTE = 0.1e-9
"""Time of a core's share of the memory bandwidth."""

CHECKSUM_SECONDS_PER_BYTE = 0.06e-9
"""What the checksums of activations add to a row-wise kernel. Products hide theirs."""

PACKED_GRADIENT_BYTES = 3.7
"""Bytes that one int64 gradient element takes on the network."""

EXPERT_GRADIENT_BYTES = 2.0
FACTOR_SECONDS_PER_ELEMENT = 0.7e-9
"""The same for experts while their routing is uneven, and what their factors add to each side."""

PACK_SECONDS_PER_ELEMENT = 1.0e-9
"""Time of the packing thread, and again of the adding thread."""

UNPACKED_SECONDS_PER_ELEMENT = 0.6e-9
"""The same without packing: the mean of zeroing and adding."""

PACKED_GRID_BYTES = 1.3
LOGGED_GRID_BYTES = 1.5
"""Bytes of an int8 job's gradient element: from one replica, and of all replicas in the log."""

DELTA_SAVED_BYTES = 1.5
DELTA_SECONDS_PER_ELEMENT = 0.8e-9
"""What packing a weight as a difference saves at a learning rate of 3e-4, and its time a side."""

PIECES_PER_MESSAGE = 2.5
"""The mean number of pieces of one shard and peer in a packed message, if it can have several."""

FLOAT_SAVED_BYTES = 4.5 / 8
"""What packing saves of each value that travels between two stages."""

CONVERT_BYTES_PER_ELEMENT = 20
UPDATE_BYTES_PER_ELEMENT = 44
"""The memory traffic of converting a gradient, and of AdamW with the dry run that checks it."""

QUANTIZE_SECONDS_PER_ELEMENT = 0.45e-9
"""Time of an int8 product to quantize a weight that is not prepared."""

EXPERT_SECONDS_PER_WEIGHT = 0.25e-9
"""Time of a float32 or bfloat16 pass of experts to pack a weight, or to round and add a sum."""

PREPARE_BYTES_PER_BYTE = 9
"""The memory traffic that takes as long as preparing and checking a byte of weights, each step."""

STATE_BYTES_PER_ELEMENT = 12
GRADIENT_BYTES_PER_ELEMENT = 4

STORE_SECONDS_PER_BYTE = 0.8e-9
"""CPU time to hash and write one byte of one copy of the state."""

COMMIT_SECONDS = 0.015
"""Latency of a commit besides its bytes: fsyncs, acknowledgements and the metadata write."""

COMMIT_CPU_SECONDS = 3e-3
"""CPU time of a node's part in a commit besides its bytes."""

STEP_SECONDS = 1e-3
"""Executor time of a step besides its tasks."""

TASK_ROWS = 26
INT8_TASK_ROWS = 75
"""A task takes as long as this many further rows, because it reads or quantizes all its weights."""

EXPERT_TASK_ROWS = 19
INT8_EXPERT_TASK_ROWS = 2
"""The further rows for each unit of `Graph.sparsity` above 1 (journal/token-slices.md)."""

JOINT_COUNT = 4
"""The mean number of micro-batches whose deferred weight gradients an expert adds in one pass."""

TASK_JITTER = 0.02
"""Relative standard deviation of a task's time around the node's lasting speed."""

_KIND_RATES = {
    "matmul": (1.0, 0.2, 1.0),
    "accumulate": (1.0, 0.2, 1.0),
    "attention": (0.95, 0.9, 0.9),
    "rowwise": (2.4, 0.75, 0.0),
}
"""For each kind: its multiple of the matmul rate, the unhidden part of its memory time, and the
part of its arithmetic time that bfloat16 shortens.
"""

_INT8_KIND_RATES = {
    "matmul": (1.09, 0.2, 1.0),
    "accumulate": (1.0, 0.2, 1.0),
    "attention": (1.12, 0.45, 0.9),
}
"""The same in int8, whose probe quantizes more for each FLOP than a layer (journal/experts.md)."""


class ElementFormat(NamedTuple):
    """An element's bytes on the network, and its CPU time on each side besides the network's."""

    element_bytes: float
    element_seconds: float


def get_gradient_format(
    is_packed: bool, precision: Precision = Precision.FLOAT32, factored_fraction: float = 0.0
) -> ElementFormat:
    """Return the costs of the packed or plain sums of a matrix. Those of int8 are half as wide.

    `factored_fraction` of the elements are in `Problem.factored_parameters`.
    """
    is_narrow = precision == Precision.INT8
    scale = 0.5 if is_narrow else 1.0
    if is_packed:
        element_bytes = PACKED_GRID_BYTES if is_narrow else PACKED_GRADIENT_BYTES
        element_bytes += factored_fraction * (EXPERT_GRADIENT_BYTES - element_bytes)
        factor_seconds = factored_fraction * FACTOR_SECONDS_PER_ELEMENT
        return ElementFormat(element_bytes, scale * PACK_SECONDS_PER_ELEMENT + factor_seconds)
    return ElementFormat(scale * 8, scale * UNPACKED_SECONDS_PER_ELEMENT)


def get_packed_fraction(encoding: Encoding) -> float:
    """Return the part of its bytes that an activation in `encoding` takes between two stages."""
    return 1 - FLOAT_SAVED_BYTES / encoding.dtype.itemsize


def get_weight_format(sent_bytes: float, is_packed: bool) -> ElementFormat:
    """Return the costs of a weight of `sent_bytes`. Only an owner packs, for a resident copy."""
    if is_packed:
        return ElementFormat(sent_bytes - DELTA_SAVED_BYTES, DELTA_SECONDS_PER_ELEMENT)
    return ElementFormat(sent_bytes, 0.0)


class Work(NamedTuple):
    """Time that all cores share, time of the executor thread alone, and the kernel calls.

    `product_seconds` and `attention_seconds` are the parts of `parallel_seconds` that narrower
    operands shorten, at the float32 rate. The kernels read and write `memory_bytes`.
    """

    parallel_seconds: float = 0.0
    serial_seconds: float = 0.0
    kernel_count: float = 0
    product_seconds: float = 0.0
    attention_seconds: float = 0.0
    memory_bytes: float = 0.0

    def add(self, other: "Work") -> "Work":
        """Return the sum of both."""
        return Work._make(map(add, self, other))

    def scale(self, fraction: float) -> "Work":
        """Return `fraction` of the work."""
        return Work._make(fraction * value for value in self)

    def scale_rows(self, fill: float) -> "Work":
        """Return the work of the same calls on `fill` times as many tokens."""
        return Work(fill * self[0], self[1], self[2], *(fill * value for value in self[3:]))

    def get_seconds(self, node: Node, precision: Precision) -> float:
        """Return the time on `node`, whose memory bandwidth may limit the shared part."""
        scale = REFERENCE_GFLOPS / node.gflops_per_core
        shared = self.parallel_seconds
        shared -= self.product_seconds * (1 - 1 / node.get_product_speedup(precision))
        shared -= self.attention_seconds * (1 - 1 / node.get_attention_speedup(precision))
        serial = self.serial_seconds + self.kernel_count * THREAD_WAKE_SECONDS * log2(node.cores)
        memory_seconds = self.memory_bytes / (node.memory_gb_s * 1e9)
        return max(scale * shared / node.cores, memory_seconds) + scale * serial

    def get_gflop_per_core(self, cores: int) -> float:
        """Return the float32 time on `cores` cores of 1 GFLOP/s."""
        serial = self.serial_seconds + self.kernel_count * THREAD_WAKE_SECONDS * log2(cores)
        return REFERENCE_GFLOPS * (self.parallel_seconds / cores + serial)


def sum_works(works: Sequence[Work]) -> Work:
    """Return the sum of `works`."""
    return works[0] if len(works) == 1 else Work(*map(sum, zip(*works, strict=True)))


def get_kernel_work(cost: Cost, fill: float = 1.0) -> Work:
    """Return the work of one pass on a micro-batch that uses `fill` of its token budget."""
    kind_rates = _INT8_KIND_RATES if cost.is_int8 else _KIND_RATES
    efficiency, exposed_fraction, product_fraction = kind_rates[cost.kind]
    seconds = fill * cost.flops / (efficiency * REFERENCE_GFLOPS * 1e9)
    byte_seconds = exposed_fraction * MEMORY_SECONDS_PER_BYTE
    byte_seconds += CHECKSUM_SECONDS_PER_BYTE * (cost.kind == "rowwise")
    memory_seconds = fill * cost.memory_bytes * byte_seconds
    memory_seconds += cost.quantized_weight_count * QUANTIZE_SECONDS_PER_ELEMENT
    memory_seconds += (not cost.is_int8) * cost.expert_weight_count * EXPERT_SECONDS_PER_WEIGHT
    call_seconds = INSTRUCTION_SECONDS + KERNEL_CALL_SECONDS
    shortened = product_fraction * seconds
    parts = (0.0, shortened) if cost.kind == "attention" else (shortened, 0.0)
    return Work(seconds + memory_seconds, call_seconds, 1, *parts, fill * cost.memory_bytes)


def get_pass_work(work: Pass, fill: float = 1.0) -> Work:
    """Return `get_kernel_work` of a pass, which may share its accumulators' traffic with others."""
    sums = work.accumulators if work.run_many else ()
    sum_bytes = sum(region.get_size_bytes(p.accumulator_encoding) for p, region in sums)
    saved_bytes = min(2 * sum_bytes, work.cost.memory_bytes) * (1 - 1 / JOINT_COUNT)
    return get_kernel_work(
        work.cost._replace(memory_bytes=work.cost.memory_bytes - saved_bytes), fill
    )


def get_slice_slowdown(
    precision: Precision, sparsity: float, row_count: float, slice_count: int
) -> float:
    """Return the time of a task of `row_count` rows in `slice_count` slices, over its usual one."""
    is_int8 = precision == Precision.INT8
    rows = (INT8_EXPERT_TASK_ROWS if is_int8 else EXPERT_TASK_ROWS) * (sparsity - 1)
    rows += INT8_TASK_ROWS if is_int8 else TASK_ROWS
    return (row_count + slice_count * rows) / (row_count + rows)


def get_memory_work(byte_count: float, kernel_count: int = 1) -> Work:
    """Return the work of `kernel_count` calls that read or write `byte_count` bytes in all."""
    serial_seconds = kernel_count * (INSTRUCTION_SECONDS + KERNEL_CALL_SECONDS)
    seconds = byte_count * MEMORY_SECONDS_PER_BYTE
    return Work(seconds, serial_seconds, kernel_count, memory_bytes=byte_count)

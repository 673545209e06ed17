"""The register tile of int8 products, whose words hold 4 consecutive terms.

Integer dot products are exact, so every instruction set gives the same bits. `vpdpbusd` needs one
unsigned operand: there the left bytes are offset by 128, and each sum starts at -128 times the sum
of the right bytes. `vpmaddubsw` would saturate with that offset. It gets the right byte's
magnitude, and the left byte's complement if the right one is negative: there a * b is
~a * |b| + |b|, and each sum starts at the total of those magnitudes.
"""

import functools
import itertools
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.target import has_cpu_feature
from soapstone.kernels.simd.codegen import (
    INT32,
    INT64,
    POINTER,
    Vector,
    emit_broadcast,
    emit_call,
    emit_math,
    emit_shuffle,
    mangle_type,
)
from soapstone.kernels.simd.paths import (
    emit_byte_products,
    emit_int8_dot_product,
    get_byte_lane_count,
    select_paths,
)
from soapstone.kernels.simd.tile import TILE, TILE_COLUMNS, TILE_ROWS, TILE_VECTORS

HAS_DOT_PRODUCT = select_paths().int8_dot_product
LEFT_OFFSET = 128 if HAS_DOT_PRODUCT else 0

HEADER_WORDS = 2
"""The rows before the words of a right block: the float32 scales, and the sums' start values."""

ITERATION_WORDS = 4
"""The words of one iteration of the inner loop. A block has zeros up to a multiple of this."""

_REGISTER_LANES = get_byte_lane_count()
# The columns whose sums one loop keeps in registers. `vpmaddubsw` needs temporary registers.
_LOOP_COLUMNS = (32 if _REGISTER_LANES == LANE_COUNT else 8) << HAS_DOT_PRODUCT
_ROW_BYTES = 4 * TILE_COLUMNS

_FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)
_REGISTER = ir.VectorType(INT32, _REGISTER_LANES)
_BYTES = ir.VectorType(ir.IntType(8), 4 * _REGISTER_LANES)
_WORDS = Vector(types.int32)
_ROW_ADDRESSES = types.UniTuple(types.int64, TILE_ROWS)
_ROW_SCALES = types.UniTuple(types.float32, TILE_ROWS)


def _emit_pointer(builder: Any, address: Any, *offsets: Any) -> Any:
    """Emit a pointer to `address` plus byte `offsets`, which become addressing modes."""
    pointer = builder.inttoptr(address, POINTER)
    for offset in offsets:
        pointer = builder.gep(pointer, [INT64(offset) if isinstance(offset, int) else offset])
    return pointer


def _emit_load_at(builder: Any, llvm_type: Any, address: Any, *offsets: Any) -> Any:
    pointer = _emit_pointer(builder, address, *offsets)
    return builder.load(builder.bitcast(pointer, llvm_type.as_pointer()), align=1)


def _emit_signed_bytes(builder: Any, words: Any) -> list[Any]:
    """Emit the 4 bytes of each of `words` as int32 registers, with portable instructions."""
    raised = (builder.shl(words, _REGISTER(shift)) for shift in (0, 8, 16, 24))
    return [builder.ashr(shifted, _REGISTER(24)) for shifted in raised]


def _emit_magnitudes(builder: Any, words: Any) -> tuple[Any, Any]:
    """Emit the magnitudes of the bytes of `words`, and masks of the negative ones."""
    values = builder.bitcast(words, _BYTES)
    name = f"llvm.abs.{mangle_type(_BYTES)}"
    magnitudes = emit_call(builder, name, _BYTES, [values, ir.IntType(1)(0)])
    masks = builder.sext(builder.icmp_signed("<", values, _BYTES(None)), _BYTES)
    return builder.bitcast(magnitudes, _REGISTER), builder.bitcast(masks, _REGISTER)


def _emit_dot_product(builder: Any, addend: Any, left: Any, right: Any) -> Any:
    """Emit `addend` plus the dot product of the 4 bytes in each lane, without the start value."""
    if HAS_DOT_PRODUCT:
        return emit_int8_dot_product(builder, addend, left, right)
    if has_cpu_feature("avx2"):
        magnitudes, masks = _emit_magnitudes(builder, right)
        return emit_byte_products(builder, addend, magnitudes, builder.xor(left, masks))
    operands = (_emit_signed_bytes(builder, words) for words in (left, right))
    return functools.reduce(builder.add, map(builder.mul, *operands), addend)


def _emit_vectors(builder: Any, registers: list[Any]) -> list[Any]:
    """Emit the vectors of 16 lanes that consecutive `registers` form."""
    if _REGISTER_LANES == LANE_COUNT:
        return registers
    pairs = zip(registers[::2], registers[1::2], strict=True)
    return [emit_shuffle(builder, *pair, range(LANE_COUNT)) for pair in pairs]


def _emit_prefetches(builder: Any, prefetches: list[Any], iteration: Any) -> None:
    for address, step in zip(prefetches[::2], prefetches[1::2], strict=True):
        pointer = _emit_pointer(builder, address, builder.mul(iteration, step))
        operands = [pointer, INT32(0), INT32(3), INT32(1)]
        emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), operands)


def _emit_sums(
    builder: Any, rows: list[Any], block: Any, count: Any, column: int, prefetches: list[Any]
) -> list[list[Any]]:
    """Emit the loop for `_LOOP_COLUMNS` columns from `column` on; return each row's registers."""
    offsets = range(4 * column, 4 * (column + _LOOP_COLUMNS), 4 * _REGISTER_LANES)
    starts = [_emit_load_at(builder, _REGISTER, block, _ROW_BYTES + offset) for offset in offsets]
    sums = [[cgutils.alloca_once_value(builder, start) for start in starts] for _ in rows]
    with cgutils.for_range(builder, count) as loop:
        left_offset = builder.mul(loop.index, INT64(4 * ITERATION_WORDS))
        right_offset = builder.mul(loop.index, INT64(ITERATION_WORDS * _ROW_BYTES))
        if column == 0:
            _emit_prefetches(builder, prefetches, loop.index)
        for word in range(ITERATION_WORDS):
            # Without this barrier, LLVM loads the operands of all words first and spills them.
            builder.asm(ir.FunctionType(ir.VoidType(), []), "", "~{memory}", [], True)
            word_offsets = right_offset, (HEADER_WORDS + word) * _ROW_BYTES
            rights = [_emit_load_at(builder, _REGISTER, block, *word_offsets, o) for o in offsets]
            for address, row_sums in zip(rows, sums, strict=True):
                scalar = _emit_load_at(builder, INT32, address, left_offset, 4 * word)
                lanes = emit_broadcast(builder, scalar)
                left = emit_shuffle(builder, lanes, lanes, range(_REGISTER_LANES))
                for total, right in zip(row_sums, rights, strict=True):
                    product = _emit_dot_product(builder, builder.load(total), left, right)
                    builder.store(product, total)
    return [[builder.load(total) for total in row_sums] for row_sums in sums]


@intrinsic
def multiply_block(typing: Any, rows: Any, block: Any, word_count: Any, prefetches: Any) -> Any:
    """Return the dot products of the left `rows` with the right `block`, times the right scales.

    `prefetches` holds pairs of an address and the bytes by which each iteration advances it.
    """

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        rows, prefetches = (cgutils.unpack_tuple(builder, values[index]) for index in (0, 3))
        padded_count = builder.add(values[2], INT64(ITERATION_WORDS - 1))
        count = builder.udiv(padded_count, INT64(ITERATION_WORDS))
        parts = [
            _emit_sums(builder, rows, values[1], count, column, prefetches)
            for column in range(0, TILE_COLUMNS, _LOOP_COLUMNS)
        ]
        registers = [total for row in range(TILE_ROWS) for part in parts for total in part[row]]
        scales = [_emit_load_at(builder, _FLOATS, values[1], 64 * i) for i in range(TILE_VECTORS)]
        sums = (builder.sitofp(total, _FLOATS) for total in _emit_vectors(builder, registers))
        return cgutils.pack_array(builder, list(map(builder.fmul, sums, itertools.cycle(scales))))

    prefetch_type = types.UniTuple(types.int64, len(prefetches))
    return TILE(_ROW_ADDRESSES, types.int64, types.int64, prefetch_type), lower


def _emit_row_factors(builder: Any, scales: Any) -> list[Any]:
    """Emit the scale of the row of each vector of a tile."""
    factors = [emit_broadcast(builder, scale) for scale in cgutils.unpack_tuple(builder, scales)]
    return [factor for factor in factors for _ in range(TILE_VECTORS)]


@intrinsic
def scale_tile(typing: Any, tile: Any, scales: Any) -> Any:
    """Return `tile` with each row multiplied by its entry of the tuple `scales`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        operands = cgutils.unpack_tuple(builder, values[0]), _emit_row_factors(builder, values[1])
        return cgutils.pack_array(builder, list(map(builder.fmul, *operands)))

    return TILE(TILE, _ROW_SCALES), lower


@intrinsic
def add_scaled_tile(typing: Any, tile: Any, scales: Any, address: Any) -> Any:
    """Return `scale_tile` plus the contiguous tile at `address`, with one rounding."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        vectors = cgutils.unpack_tuple(builder, values[0])
        pairs = zip(vectors, _emit_row_factors(builder, values[1]), strict=True)
        sums = [
            emit_math(builder, "fma", *pair, _emit_load_at(builder, _FLOATS, values[2], 64 * index))
            for index, pair in enumerate(pairs)
        ]
        return cgutils.pack_array(builder, sums)

    return TILE(TILE, _ROW_SCALES, types.int64), lower


@intrinsic
def add_offset_products(typing: Any, sums: Any, words: Any) -> Any:
    """Return `sums` plus what the right `words` add to the sums of a left row of zeros.

    The negated total over a block's words is its start value.
    """

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        offsets = builder.bitcast(_BYTES(-LEFT_OFFSET), _REGISTER)
        registers = []
        for first in range(0, LANE_COUNT, _REGISTER_LANES):
            lanes = range(first, first + _REGISTER_LANES)
            addend, right = (emit_shuffle(builder, vector, vector, lanes) for vector in values)
            registers.append(_emit_dot_product(builder, addend, offsets, right))
        return _emit_vectors(builder, registers)[0]

    return _WORDS(_WORDS, _WORDS), lower


@intrinsic
def concatenate_low_bytes(typing: Any, vectors: Any) -> Any:
    """Return the 16 words that the low bytes of the lanes of 4 int32 `vectors` form, in order."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        bytes_type = ir.VectorType(ir.IntType(8), 4 * LANE_COUNT)
        parts = [builder.bitcast(v, bytes_type) for v in cgutils.unpack_tuple(builder, values[0])]
        lanes = range(0, 8 * LANE_COUNT, 4)
        halves = [emit_shuffle(builder, parts[index], parts[index + 1], lanes) for index in (0, 2)]
        low_bytes = emit_shuffle(builder, halves[0], halves[1], range(4 * LANE_COUNT))
        return builder.bitcast(low_bytes, context.get_value_type(_WORDS))

    return _WORDS(types.UniTuple(_WORDS, 4)), lower

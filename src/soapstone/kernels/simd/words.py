"""Exact products of *integer words*: 32-bit lanes that hold two int16 terms or four bytes.

Byte words need VNNI. Their left operand is unsigned, and their right operand is signed. Other CPUs
keep the same values in int16 words, and get the same sums.
"""

from collections.abc import Iterator, Sequence
from typing import Any

from llvmlite import binding, ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.cache import has_cpu_feature
from soapstone.kernels.simd.codegen import (
    INT32,
    INT64,
    Vector,
    emit_broadcast,
    emit_call,
    emit_load,
    emit_math,
    emit_shuffle,
    emit_store,
)
from soapstone.kernels.simd.int8 import HAS_DOT_PRODUCT, HAS_WIDE_BYTES

BLOCK_ROWS = 4
_BLOCK_VECTORS = 4 if HAS_WIDE_BYTES else 1
BLOCK_COLUMNS = _BLOCK_VECTORS * LANE_COUNT
"""A block of sums takes half of the vector registers."""

_WORDS = ir.VectorType(INT32, LANE_COUNT)
_FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)
_WORD_VECTOR = Vector(types.int32)
_OPERANDS = types.UniTuple(types.int64, 6)


def _emit_terms(builder: Any, words: Any, term_count: int) -> Any:
    terms = ir.VectorType(ir.IntType(32 // term_count), term_count * words.type.count)
    return builder.bitcast(words, terms)


@intrinsic
def pack_words(typing: Any, vectors: Any) -> Any:
    """Return the words whose terms are the low bits of one lane of each of 2 or 4 `vectors`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        parts = cgutils.unpack_tuple(builder, values[0])
        while (count := len(parts)) > 1:
            terms = [_emit_terms(builder, part, count) for part in parts]
            size = count * LANE_COUNT
            lanes = [index - index % count + size * (index % 2) for index in range(size)]
            pairs = zip(terms[::2], terms[1::2], strict=True)
            parts = [builder.bitcast(emit_shuffle(builder, *pair, lanes), _WORDS) for pair in pairs]
        return parts[0]

    return _WORD_VECTOR(vectors), lower


def _emit_register_product(builder: Any, sums: Any, left: Any, right: Any, term_count: int) -> Any:
    """Emit the x86 instructions for operands that fill one register."""
    bit_count = 32 * sums.type.count
    terms = [_emit_terms(builder, words, term_count) for words in (left, right)]
    if HAS_DOT_PRODUCT:
        # Assembly, because LLVM would split `vpdpwssd` into two instructions for most CPUs.
        binding.initialize_native_asmparser()
        name = "vpdpbusd" if term_count == 4 else "vpdpwssd"
        prefix, constraints = ("", "=v,0,v,v") if HAS_WIDE_BYTES else ("{vex} ", "=x,0,x,x")
        signature = ir.FunctionType(sums.type, [sums.type] * 3)
        operands = [sums, left, right]
        return builder.asm(signature, f"{prefix}{name} $3, $2, $0", constraints, operands, False)
    name = "llvm.x86.avx512.pmaddw.d.512" if bit_count == 512 else "llvm.x86.avx2.pmadd.wd"
    return builder.add(sums, emit_call(builder, name, sums.type, terms))


def _emit_product(builder: Any, sums: Any, left: Any, right: Any, term_count: int) -> Any:
    """Emit `sums` plus the dot product of the `term_count` terms in each lane."""
    if HAS_WIDE_BYTES:
        return _emit_register_product(builder, sums, left, right, term_count)
    if has_cpu_feature("avx2"):
        halves = []
        for lanes in (range(LANE_COUNT // 2), range(LANE_COUNT // 2, LANE_COUNT)):
            parts = [emit_shuffle(builder, vector, vector, lanes) for vector in (sums, left, right)]
            halves.append(_emit_register_product(builder, parts[0], parts[1], parts[2], term_count))
        return emit_shuffle(builder, halves[0], halves[1], range(LANE_COUNT))
    shift = _WORDS([16] * LANE_COUNT)
    for first, second in ((left, right), (builder.shl(left, shift), builder.shl(right, shift))):
        product = builder.mul(builder.ashr(first, shift), builder.ashr(second, shift))
        sums = builder.add(sums, product)
    return sums


@intrinsic(prefer_literal=True)
def add_word_products(typing: Any, sums: Any, left: Any, right: Any, term_count: Any) -> Any:
    """Return `sums` plus the dot product of the words in each lane. `term_count` is a literal."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return _emit_product(builder, values[0], values[1], values[2], term_count.literal_value)

    return _WORD_VECTOR(*[_WORD_VECTOR] * 3, term_count), lower


def _emit_offsets(builder: Any, address: Any, stride: Any, count: int) -> list[Any]:
    return [builder.add(address, builder.mul(stride, INT64(index))) for index in range(count)]


def _emit_block(
    builder: Any, target: Any, operands: Sequence[Any], term_count: int
) -> Iterator[tuple[int, Any, Any]]:
    """Emit the product of a block. Yield the row, target address and value of each vector."""
    left, left_row_stride, left_word_stride, right, stride, word_count = operands

    def list_vectors(address: Any) -> list[Any]:
        return _emit_offsets(builder, address, INT64(4 * LANE_COUNT), _BLOCK_VECTORS)

    def load_row(address: Any) -> list[Any]:
        pointer = builder.inttoptr(address, _WORDS.as_pointer())
        pointers = (builder.gep(pointer, [INT64(index)]) for index in range(_BLOCK_VECTORS))
        return [builder.load(vector_pointer, align=1) for vector_pointer in pointers]

    initial_sums = load_row(right)
    left_rows = _emit_offsets(builder, left, left_row_stride, BLOCK_ROWS)
    slots = [[cgutils.alloca_once_value(builder, sums) for sums in initial_sums] for _ in left_rows]
    with cgutils.for_range(builder, word_count) as loop:
        row_offset = builder.mul(builder.add(loop.index, INT64(1)), stride)
        vectors = load_row(builder.add(right, row_offset))
        word_offset = builder.mul(loop.index, left_word_stride)
        for left_row, row_slots in zip(left_rows, slots, strict=True):
            word = emit_load(builder, INT32, builder.add(left_row, word_offset))
            factors = emit_broadcast(builder, word)
            for vector, slot in zip(vectors, row_slots, strict=True):
                sums = _emit_product(builder, builder.load(slot), factors, vector, term_count)
                builder.store(sums, slot)
    for row, row_address in enumerate(_emit_offsets(builder, target, stride, BLOCK_ROWS)):
        for address, slot in zip(list_vectors(row_address), slots[row], strict=True):
            yield row, address, builder.load(slot)


@intrinsic(prefer_literal=True)
def store_block_product(typing: Any, target: Any, operands: Any, term_count: Any) -> Any:
    """Write `BLOCK_ROWS` x `BLOCK_COLUMNS` int32 sums to `target`. `term_count` is a literal.

    `operands` is (left, its row stride, its word stride, right, the row stride of right and of
    `target`, word count). Row 0 of right has the initial sums, and its words follow.
    """

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        members = cgutils.unpack_tuple(builder, values[1])
        for _, address, sums in _emit_block(builder, values[0], members, term_count.literal_value):
            emit_store(builder, address, sums)

    return types.none(types.int64, _OPERANDS, term_count), lower


@intrinsic(prefer_literal=True)
def add_block_product(typing: Any, target: Any, operands: Any, scales: Any, term_count: Any) -> Any:
    """Like `store_block_product`, but add sum * scale to float32 values, with one FMA each.

    `scales` is the address of one float32 for each row.
    """

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        members = cgutils.unpack_tuple(builder, values[1])
        vectors = list(_emit_block(builder, values[0], members, term_count.literal_value))
        row_scales = [
            emit_broadcast(builder, emit_load(builder, ir.FloatType(), address))
            for address in _emit_offsets(builder, values[2], INT64(4), BLOCK_ROWS)
        ]
        for row, address, sums in vectors:
            terms = builder.sitofp(sums, _FLOATS), row_scales[row]
            total = emit_math(builder, "fma", *terms, emit_load(builder, _FLOATS, address))
            emit_store(builder, address, total)

    return types.none(types.int64, _OPERANDS, types.int64, term_count), lower

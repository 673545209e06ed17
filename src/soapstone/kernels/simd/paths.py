"""The choice between instructions that give the same bits, by timing them on this CPU.

A dot-product instruction is not always the faster path: on some CPUs `vdpbf16ps` takes longer than
the two FMAs that it replaces. The choice is made once, before any kernel is compiled.
"""

import ctypes
import functools
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from llvmlite import binding, ir

from soapstone.kernels.jit.target import get_target, has_cpu_feature
from soapstone.kernels.simd.codegen import INT32, INT64, emit_call, emit_math

_MIN_GAIN = 1.2
"""How much faster the plain instructions must be, because their operands take more work to pack."""

_CHAIN_COUNT = 12
_ITERATION_COUNT = 2048
_TRIAL_COUNT = 15

_FLOATS = ir.VectorType(ir.FloatType(), 16)


class BFloat16Type(ir.Type):
    """LLVM's `bfloat`, which llvmlite lacks."""

    def _to_string(self) -> str:
        return "bfloat"


_PAIRS = ir.VectorType(BFloat16Type(), 32)


class Paths(NamedTuple):
    """Whether kernels use `vdpbf16ps` and `vpdpbusd`."""

    bfloat16_dot_product: bool
    int8_dot_product: bool


class _Path(NamedTuple):
    """`emit(builder, sums, operand)` adds `product_count` products to a vector of `sum_type`."""

    emit: Callable[[Any, Any, Any], Any]
    sum_type: Any
    product_count: int


def _emit_fma(builder: Any, sums: Any, operand: Any) -> Any:
    return emit_math(builder, "fma", operand, operand, sums)


def _emit_bfloat16_dot_product(builder: Any, sums: Any, operand: Any) -> Any:
    pairs = builder.bitcast(operand, _PAIRS)
    return emit_call(builder, "llvm.x86.avx512bf16.dpbf16ps.512", _FLOATS, [sums, pairs, pairs])


def emit_int8_dot_product(builder: Any, sums: Any, left: Any, right: Any) -> Any:
    """Emit `sums` plus the products of 4 unsigned `left` and signed `right` bytes in each lane."""
    name = f"llvm.x86.avx512.vpdpbusd.{32 * sums.type.count}"
    return emit_call(builder, name, sums.type, [sums, left, right])


def emit_byte_products(builder: Any, sums: Any, unsigned: Any, signed: Any) -> Any:
    """Emit `emit_int8_dot_product` without VNNI. No `unsigned` byte may exceed 127."""
    lane_count = sums.type.count
    prefix, suffix = ("llvm.x86.avx2", "") if lane_count == 8 else ("llvm.x86.avx512", ".512")
    names = ("pmadd.ub.sw", "pmadd.wd") if lane_count == 8 else ("pmaddubs.w", "pmaddw.d")
    halves = ir.VectorType(ir.IntType(16), 2 * lane_count)
    bytes_type = ir.VectorType(ir.IntType(8), 4 * lane_count)
    operands = [builder.bitcast(operand, bytes_type) for operand in (unsigned, signed)]
    pairs = emit_call(builder, f"{prefix}.{names[0]}{suffix}", halves, operands)
    products = emit_call(builder, f"{prefix}.{names[1]}{suffix}", sums.type, [pairs, halves(1)])
    # Without this barrier, LLVM reassociates consecutive sums and runs out of registers.
    barrier_type = ir.FunctionType(sums.type, [sums.type])
    return builder.asm(barrier_type, "", "=v,0", [builder.add(sums, products)], False)


def _emit_int8_dot_product(builder: Any, sums: Any, operand: Any) -> Any:
    return emit_int8_dot_product(builder, sums, operand, operand)


def _emit_byte_products(builder: Any, sums: Any, operand: Any) -> Any:
    # The sums are a factor too, or LLVM would compute the products before the loop.
    return emit_byte_products(builder, sums, operand, builder.xor(sums, operand))


def get_byte_lane_count() -> int:
    """Return the 32-bit lanes of the widest register that multiplies bytes."""
    return 16 if has_cpu_feature("avx512bw") else 8


def _emit_loop(module: Any, name: str, path: _Path) -> None:
    """Emit the function `name(vectors)`, which repeats `path` on independent sums in registers."""
    signature = ir.FunctionType(ir.VoidType(), [path.sum_type.as_pointer()])
    function = ir.Function(module, signature, name)
    entry, loop, end = (function.append_basic_block() for _ in range(3))
    builder = ir.IRBuilder(entry)
    pointers = [builder.gep(function.args[0], [INT64(i)]) for i in range(_CHAIN_COUNT + 1)]
    operand, *starts = (builder.load(pointer, align=1) for pointer in pointers)
    builder.branch(loop)
    builder.position_at_end(loop)
    counter, *sums = variables = [builder.phi(start.type) for start in (INT64(0), *starts)]
    updates = [builder.add(counter, INT64(1)), *(path.emit(builder, s, operand) for s in sums)]
    for variable, start, update in zip(variables, (INT64(0), *starts), updates, strict=True):
        variable.add_incoming(start, entry)
        variable.add_incoming(update, loop)
    builder.cbranch(builder.icmp_signed("<", updates[0], INT64(_ITERATION_COUNT)), loop, end)
    builder.position_at_end(end)
    for update, pointer in zip(updates, pointers, strict=True):
        if update.type == path.sum_type:
            builder.store(update, pointer, align=1)
    builder.ret_void()


def measure_rates(*paths: _Path) -> list[float]:
    """Return the products per nanosecond of each path, in the best of alternating trials."""
    triple, cpu_name, features = get_target()
    module = ir.Module()
    for index, path in enumerate(paths):
        _emit_loop(module, f"time_path_{index}", path)
    machine = binding.Target.from_triple(triple).create_target_machine(cpu_name, features, jit=True)
    vectors = ctypes.create_string_buffer(64 * (_CHAIN_COUNT + 1))
    rates = [0.0] * len(paths)
    with binding.create_mcjit_compiler(binding.parse_assembly(str(module)), machine) as engine:
        engine.finalize_object()
        for _ in range(_TRIAL_COUNT):
            for index, path in enumerate(paths):
                address = engine.get_function_address(f"time_path_{index}")
                run_loop = ctypes.PYFUNCTYPE(None, ctypes.c_void_p)(address)
                start = time.perf_counter_ns()
                run_loop(vectors)
                nanoseconds = max(time.perf_counter_ns() - start, 1)
                product_count = path.product_count * _CHAIN_COUNT * _ITERATION_COUNT
                rates[index] = max(rates[index], product_count / nanoseconds)
    return rates


def _is_competitive(dot_product: _Path, plain: _Path) -> bool:
    dot_product_rate, plain_rate = measure_rates(dot_product, plain)
    return _MIN_GAIN * dot_product_rate > plain_rate


@functools.cache
def select_paths() -> Paths:
    """Return the dot-product instructions that the compilation target has and that are not slow."""
    uses_bfloat16 = has_cpu_feature("avx512bf16") and _is_competitive(
        _Path(_emit_bfloat16_dot_product, _FLOATS, 32), _Path(_emit_fma, _FLOATS, 16)
    )
    lane_count = get_byte_lane_count()
    words = ir.VectorType(INT32, lane_count)
    has_int8 = has_cpu_feature("avx512vnni" if lane_count == 16 else "avxvnni")
    uses_int8 = has_int8 and _is_competitive(
        _Path(_emit_int8_dot_product, words, 4 * lane_count),
        _Path(_emit_byte_products, words, 4 * lane_count),
    )
    return Paths(uses_bfloat16, uses_int8)

"""Intrinsics for the thread pool: atomics, futexes, floating-point mode and indirect calls."""

import platform
import time
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from soapstone.kernels.simd.codegen import INT32, INT64, emit_call, emit_load

IS_X86 = platform.machine() == "x86_64"
EXCEPTION_STATUS = 1 << 62
"""The status bit of a work item that raised an exception."""

MAX_ARGUMENT_BYTES = 1920

_FUTEX_SYSCALL = 202 if IS_X86 else 98
_FUTEX_WAIT_PRIVATE = 128
_FUTEX_WAKE_PRIVATE = 129
_ADAPTER_TYPE = ir.FunctionType(INT64, [INT64] * 4)

KERNEL_FLOAT_MODE = 0x9FC0 if IS_X86 else 1 << 24
"""Round to nearest even, masked exceptions, flush-to-zero and denormals-are-zero."""


def _define_atomic(operation: str) -> Any:
    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        pointer = builder.inttoptr(values[0], INT64.as_pointer())
        return builder.atomic_rmw(operation, pointer, values[1], "seq_cst")

    return types.int64(types.int64, types.int64), lower


@intrinsic
def atomic_add(typing: Any, address: Any, value: Any) -> Any:
    """Add `value` to the int64 at `address` and return the previous value."""
    return _define_atomic("add")


@intrinsic
def atomic_or(typing: Any, address: Any, value: Any) -> Any:
    """Set the bits of `value` in the int64 at `address` and return the previous value."""
    return _define_atomic("or")


@intrinsic
def atomic_exchange(typing: Any, address: Any, value: Any) -> Any:
    """Replace the int64 at `address` and return the previous value."""
    return _define_atomic("xchg")


@intrinsic
def atomic_replace(typing: Any, address: Any, expected: Any, value: Any) -> Any:
    """Replace the int64 at `address` if it equals `expected`, and return whether it did."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        pointer = builder.inttoptr(values[0], INT64.as_pointer())
        return builder.extract_value(builder.cmpxchg(pointer, *values[1:], "seq_cst"), 1)

    return types.boolean(types.int64, types.int64, types.int64), lower


@intrinsic
def atomic_load(typing: Any, address: Any) -> Any:
    """Return the int64 at `address`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.load_atomic(builder.inttoptr(values[0], INT64.as_pointer()), "seq_cst", 8)

    return types.int64(types.int64), lower


@intrinsic
def atomic_store(typing: Any, address: Any, value: Any) -> Any:
    """Store the int64 `value` after all earlier accesses, without waiting for them."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        pointer = builder.inttoptr(values[0], INT64.as_pointer())
        builder.store_atomic(values[1], pointer, "release", 8)

    return types.none(types.int64, types.int64), lower


def _define_futex_call(operation: int) -> Any:
    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        function_type = ir.FunctionType(INT64, [INT64], var_arg=True)
        function = cgutils.get_or_insert_function(builder.module, function_type, "syscall")
        address, value = values
        builder.call(function, [INT64(_FUTEX_SYSCALL), address, INT64(operation), value, INT64(0)])

    return types.none(types.int64, types.int64), lower


@intrinsic
def wait_on_futex(typing: Any, address: Any, expected: Any) -> Any:
    """Sleep until a wake-up or a signal, if the low 32 bits at `address` equal `expected`."""
    return _define_futex_call(_FUTEX_WAIT_PRIVATE)


@intrinsic
def wake_futex(typing: Any, address: Any, thread_count: Any) -> Any:
    """Wake up to `thread_count` threads that sleep on `address`."""
    return _define_futex_call(_FUTEX_WAKE_PRIVATE)


@intrinsic
def pause_cpu(typing: Any) -> Any:
    """Tell the CPU that this thread is spinning."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        if IS_X86:
            emit_call(builder, "llvm.x86.sse2.pause", ir.VoidType(), [])
        else:
            emit_call(builder, "llvm.aarch64.hint", ir.VoidType(), [INT32(1)])

    return types.none(), lower


@intrinsic
def yield_cpu(typing: Any) -> Any:
    """Let another runnable thread use this core."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        emit_call(builder, "sched_yield", INT32, [])

    return types.none(), lower


@intrinsic
def read_nanoseconds(typing: Any) -> Any:
    """Return the time of the monotonic clock."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        fields = cgutils.alloca_once(builder, INT64, 2)
        emit_call(builder, "clock_gettime", INT32, [INT32(time.CLOCK_MONOTONIC), fields])
        nanoseconds = builder.load(builder.gep(fields, [INT64(1)]))
        return builder.add(builder.mul(builder.load(fields), INT64(10**9)), nanoseconds)

    return types.int64(), lower


@intrinsic
def exchange_float_mode(typing: Any, mode: Any) -> Any:
    """Set this thread's floating-point control register and return its previous value."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        if not IS_X86:
            previous = emit_call(builder, "llvm.aarch64.get.fpcr", INT64, [])
            emit_call(builder, "llvm.aarch64.set.fpcr", ir.VoidType(), values)
            return previous
        slot = cgutils.alloca_once(builder, INT32)
        emit_call(builder, "llvm.x86.sse.stmxcsr", ir.VoidType(), [slot])
        previous = builder.load(slot)
        builder.store(builder.trunc(values[0], INT32), slot)
        emit_call(builder, "llvm.x86.sse.ldmxcsr", ir.VoidType(), [slot])
        return builder.zext(previous, INT64)

    return types.int64(types.int64), lower


@intrinsic
def prevent_inlining(typing: Any) -> Any:
    """Keep the calling function out of line, so that its loops have all registers to themselves."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        builder.function.attributes.add("noinline")

    return types.none(), lower


@intrinsic
def store_arguments(typing: Any, address: Any, arguments: Any) -> Any:
    """Copy the tuple `arguments` to `address`, which has MAX_ARGUMENT_BYTES."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        if (byte_count := context.get_abi_sizeof(values[1].type)) > MAX_ARGUMENT_BYTES:
            raise TypeError(f"the arguments have {byte_count} bytes, over {MAX_ARGUMENT_BYTES}")
        builder.store(values[1], builder.inttoptr(values[0], values[1].type.as_pointer()))
        return context.get_dummy_value()

    return types.none(types.int64, arguments), lower


def _emit_numba_call(context: Any, builder: Any, address: Any, signature: Any, values: Any) -> Any:
    """Emit a call of a compiled function that returns None, bool or int; return its status."""
    function_type = context.call_conv.get_function_type(types.int64, signature)
    function = builder.inttoptr(address, function_type.as_pointer())
    status, result = context.call_conv.call_function(
        builder, function, types.int64, signature, values
    )
    return builder.select(status.is_error, INT64(EXCEPTION_STATUS), result)


@intrinsic
def call_function(typing: Any, address: Any, arguments: Any) -> Any:
    """Call the compiled function at `address`, whose parameters have the types of `arguments`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        operands = cgutils.unpack_tuple(builder, values[1])
        return _emit_numba_call(context, builder, values[0], tuple(arguments), operands)

    return types.int64(types.int64, arguments), lower


@intrinsic
def get_adapter_address(typing: Any, arguments: Any) -> Any:
    """Return the address of an adapter for `call_adapter`, specific to the type of `arguments`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        adapter = ir.Function(builder.module, _ADAPTER_TYPE, "call_kernel_body")
        adapter.linkage = "internal"
        inner = ir.IRBuilder(adapter.append_basic_block())
        body, arguments_address, item, scratch = adapter.args
        loaded = emit_load(inner, context.get_value_type(arguments), arguments_address)
        operands = [item, scratch, *cgutils.unpack_tuple(inner, loaded)]
        parameters = (types.int64, types.int64, *arguments)
        inner.ret(_emit_numba_call(context, inner, body, parameters, operands))
        return builder.ptrtoint(adapter, INT64)

    return types.int64(arguments), lower


@intrinsic
def call_adapter(
    typing: Any, adapter: Any, body: Any, arguments: Any, item: Any, scratch: Any
) -> Any:
    """Return the status of `body(item, scratch, *arguments)`, all three given by address."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.call(builder.inttoptr(values[0], _ADAPTER_TYPE.as_pointer()), values[1:])

    return types.int64(*[types.int64] * 5), lower

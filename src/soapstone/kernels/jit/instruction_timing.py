"""Times `vdpbf16ps` against the FMAs that give the same bits. CPUs differ in which is faster."""

import ctypes
import time
from collections.abc import Callable

from llvmlite import binding
from numba.core.compiler_lock import global_compiler_lock
from numba.core.registry import cpu_target

_SUM_COUNT = 16
"""Independent sums, which hide the latency of either instruction."""

_LOOP_COUNT = 10_000
_WINDOW_COUNT = 25

_FLOATS = "<16 x float>"
_PAIRS = "<32 x bfloat>"
_CALLS = {
    "repeat_fma": f"@llvm.fma.v16f32({_FLOATS} %ones, {_FLOATS} %ones, {_FLOATS} %sum)",
    "repeat_pairs": (
        f"@llvm.x86.avx512bf16.dpbf16ps.512({_FLOATS} %sum, {_PAIRS} %pairs, {_PAIRS} %pairs)"
    ),
}
_DECLARATIONS = f"""
declare {_FLOATS} @llvm.fma.v16f32({_FLOATS}, {_FLOATS}, {_FLOATS})
declare {_FLOATS} @llvm.x86.avx512bf16.dpbf16ps.512({_FLOATS}, {_PAIRS}, {_PAIRS})
"""


def _format_loop(name: str, call: str) -> str:
    """Return the LLVM IR of a function that repeats `call`. Volatile accesses keep every sum."""

    def repeat_line(line: str) -> str:
        return "\n".join(line.replace("%sum", f"%sum{index}") for index in range(_SUM_COUNT))

    return f"""
    define void @{name}(ptr %input, ptr %output) {{
    entry:
        %ones = load {_FLOATS}, ptr %input, align 1
        %pairs = bitcast {_FLOATS} %ones to {_PAIRS}
        {repeat_line(f"%sum.first = load volatile {_FLOATS}, ptr %input, align 1")}
        br label %loop
    loop:
        %index = phi i64 [0, %entry], [%next, %loop]
        {repeat_line(f"%sum = phi {_FLOATS} [%sum.first, %entry], [%sum.next, %loop]")}
        {repeat_line(f"%sum.next = call {_FLOATS} {call}")}
        %next = add i64 %index, 1
        %is_last = icmp eq i64 %next, {_LOOP_COUNT}
        br i1 %is_last, label %exit, label %loop
    exit:
        {repeat_line(f"store volatile {_FLOATS} %sum.next, ptr %output, align 1")}
        ret void
    }}
    """


def _time_loop(loop: Callable[..., object]) -> int:
    vectors = [(ctypes.c_float * 16)(*[1.0] * 16) for _ in range(2)]
    start = time.perf_counter_ns()
    loop(*vectors)
    return time.perf_counter_ns() - start


def measure_bfloat16_speedup() -> float:
    """Return the terms per second of `vdpbf16ps`, which the CPU must have, over those of FMA.

    Windows alternate and last about 30 us, so that the fastest of each are free of interruptions.
    """
    library = cpu_target.target_context.codegen().create_library(__name__)
    functions = [_format_loop(name, call) for name, call in _CALLS.items()]
    library.add_llvm_module(binding.parse_assembly("".join([_DECLARATIONS, *functions])))
    loop_type = ctypes.PYFUNCTYPE(None, ctypes.c_void_p, ctypes.c_void_p)
    with global_compiler_lock:
        loops = [loop_type(library.get_pointer_to_function(name)) for name in _CALLS]
    windows = [[_time_loop(loop) for loop in loops] for _ in range(_WINDOW_COUNT)]
    fma_nanoseconds, pair_nanoseconds = map(min, zip(*windows, strict=True))
    return float(2 * fma_nanoseconds / pair_nanoseconds)

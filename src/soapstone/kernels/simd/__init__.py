"""Vectors of 16 logical lanes and other LLVM intrinsics for Numba kernels.

LLVM maps a vector to as many registers as the CPU needs, so results do not depend on the register
width. Addresses are int64 byte addresses without alignment requirements. `dtype` arguments are
NumPy scalar types such as `np.float32`.

Operators work lane by lane: `+ - * /`, unary `-`, `abs`, `& | ^ ~`, `<< >>` (arithmetic for signed
lanes, logical for unsigned lanes), and comparisons, which return a mask (false for NaN, except
`!=`). Masks support `& | ^ ~`. `vector[lane]` extracts a scalar. A scalar operand is converted to
the vector's element type and broadcast, so `vector * 0.5` stays float32. Integer lanes wrap.

`fma`, `sqrt`, `round_even`, `maximum`, `minimum`, `select`, `convert` and `bitcast` also work on
scalars; the first operand then sets the type. This package is the only one that imports llvmlite.
"""

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.simd import operators
from soapstone.kernels.simd.arithmetic import (
    accumulate_fixed_point,
    bitcast,
    broadcast,
    convert,
    fma,
    get_lane_indices,
    maximum,
    minimum,
    round_even,
    select,
    sqrt,
)
from soapstone.kernels.simd.lanes import (
    any_lane,
    max_lanes,
    pack_mask,
    sum_lanes,
    transpose_tile,
    unpack_mask,
)
from soapstone.kernels.simd.memory import (
    get_address,
    get_row_address,
    load,
    load_masked,
    load_scalar,
    prefetch,
    prefetch_for_write,
    prefetch_to_l2,
    store,
    store_masked,
)

__all__ = [
    "LANE_COUNT",
    "accumulate_fixed_point",
    "any_lane",
    "bitcast",
    "broadcast",
    "convert",
    "fma",
    "get_address",
    "get_lane_indices",
    "get_row_address",
    "load",
    "load_masked",
    "load_scalar",
    "max_lanes",
    "maximum",
    "minimum",
    "operators",
    "pack_mask",
    "prefetch",
    "prefetch_for_write",
    "prefetch_to_l2",
    "round_even",
    "select",
    "sqrt",
    "store",
    "store_masked",
    "sum_lanes",
    "transpose_tile",
    "unpack_mask",
]

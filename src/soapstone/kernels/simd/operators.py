"""Python's operators on vectors. Importing this module registers them with Numba."""

import operator
from collections.abc import Callable, Sequence
from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import lower_builtin, type_callable

from soapstone.kernels.simd.codegen import (
    MASK,
    Vector,
    emit_comparison,
    emit_math,
    emit_operands,
    get_common_type,
)


def _register_binary(functions: Sequence[Any], emit: Callable[..., Any], is_mask: bool) -> None:
    def infer_type(left: Any, right: Any) -> Any:
        if not (isinstance(left, Vector) or isinstance(right, Vector)):
            return None
        common = get_common_type(left, right)
        return MASK if is_mask else common

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        element = get_common_type(*signature.args).element
        return emit(builder, element, *emit_operands(context, builder, signature.args, values))

    for function in functions:
        type_callable(function)(lambda context: infer_type)
        for scalar in (Vector, types.Number, types.Boolean):
            lower_builtin(function, Vector, scalar)(lower)
            if scalar is not Vector:
                lower_builtin(function, scalar, Vector)(lower)


def _register_arithmetic(name: str, floating: str, signed: str, unsigned: str) -> None:
    def emit(builder: Any, element: Any, left: Any, right: Any) -> Any:
        integer = signed if getattr(element, "signed", False) else unsigned
        instruction = floating if isinstance(element, types.Float) else integer
        if instruction == "unsupported":
            raise TypeError(f"operator {name} does not support {element} lanes")
        return getattr(builder, instruction)(left, right)

    functions = [getattr(operator, f"__{name}__"), getattr(operator, f"__i{name}__")]
    _register_binary(functions, emit, is_mask=False)


def _register_comparison(function: Any, symbol: str) -> None:
    def emit(builder: Any, element: Any, left: Any, right: Any) -> Any:
        return emit_comparison(builder, element, symbol, left, right)

    _register_binary([function], emit, is_mask=True)


def _register_unary(function: Any, floating: Any, integer: Any) -> None:
    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        is_float = isinstance(signature.return_type.element, types.Float)
        return (floating if is_float else integer)(builder, values[0])

    type_callable(function)(lambda context: lambda x: x if isinstance(x, Vector) else None)
    lower_builtin(function, Vector)(lower)


_register_arithmetic("add", "fadd", "add", "add")
_register_arithmetic("sub", "fsub", "sub", "sub")
_register_arithmetic("mul", "fmul", "mul", "mul")
_register_arithmetic("truediv", "fdiv", "unsupported", "unsupported")
_register_arithmetic("and", "unsupported", "and_", "and_")
_register_arithmetic("or", "unsupported", "or_", "or_")
_register_arithmetic("xor", "unsupported", "xor", "xor")
_register_arithmetic("lshift", "unsupported", "shl", "shl")
_register_arithmetic("rshift", "unsupported", "ashr", "lshr")
_register_comparison(operator.lt, "<")
_register_comparison(operator.le, "<=")
_register_comparison(operator.gt, ">")
_register_comparison(operator.ge, ">=")
_register_comparison(operator.eq, "==")
_register_comparison(operator.ne, "!=")
_register_unary(operator.neg, ir.IRBuilder.fneg, lambda builder, x: builder.sub(x.type(None), x))
_register_unary(operator.invert, None, ir.IRBuilder.not_)
_register_unary(abs, lambda builder, x: emit_math(builder, "fabs", x), None)


@type_callable(operator.getitem)
def _infer_lane_type(context: Any) -> Any:
    return lambda vector, lane: vector.element if isinstance(vector, Vector) else None


@lower_builtin(operator.getitem, Vector, types.Integer)
def _extract_lane(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    return builder.extract_element(*values)

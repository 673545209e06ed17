"""The vector type, and the functions that emit LLVM IR for the intrinsics."""

from collections.abc import Sequence
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import models, register_model

from soapstone.kernels.constants import LANE_COUNT

INT32 = ir.IntType(32)
INT64 = ir.IntType(64)
POINTER = ir.PointerType(ir.IntType(8))


class Vector(types.Type):
    """The Numba type of `LANE_COUNT` values of type `element`."""

    def __init__(self, element: Any) -> None:
        self.element = element
        super().__init__(name=f"{element}x{LANE_COUNT}")


@register_model(Vector)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, vector: Vector) -> None:
        element = manager.lookup(vector.element).get_value_type()
        super().__init__(manager, vector, ir.VectorType(element, LANE_COUNT))


MASK = Vector(types.boolean)
FLOAT32_VECTOR = Vector(types.float32)


def get_element(numba_type: Any) -> Any:
    """Return the element type of a vector type, or a scalar type itself."""
    return numba_type.element if isinstance(numba_type, Vector) else types.unliteral(numba_type)


def get_common_type(*operands: Any) -> Any:
    """Return the one vector type among `operands`, or the first operand's type if there is none."""
    vectors = {operand for operand in operands if isinstance(operand, Vector)}
    if len(vectors) > 1:
        raise TypeError(f"operands have different vector types: {operands}")
    return vectors.pop() if vectors else types.unliteral(operands[0])


def replace_element(numba_type: Any, element: Any) -> Any:
    """Return a type with the shape of `numba_type` and the given `element` type."""
    return Vector(element) if isinstance(numba_type, Vector) else element


def mangle_type(llvm_type: Any) -> str:
    """Return the suffix that names `llvm_type` in an overloaded LLVM intrinsic."""
    if isinstance(llvm_type, ir.VectorType):
        return f"v{llvm_type.count}{llvm_type.element.intrinsic_name}"
    return str(llvm_type.intrinsic_name)


def emit_call(builder: Any, name: str, result_type: Any, operands: Sequence[Any]) -> Any:
    """Emit a call of the LLVM intrinsic or C function `name`."""
    function_type = ir.FunctionType(result_type, [operand.type for operand in operands])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, operands)


def emit_math(builder: Any, name: str, *operands: Any) -> Any:
    """Emit the intrinsic `llvm.<name>`, whose operands and result have one type."""
    llvm_type = operands[0].type
    return emit_call(builder, f"llvm.{name}.{mangle_type(llvm_type)}", llvm_type, operands)


def emit_shuffle(builder: Any, first: Any, second: Any, lanes: Sequence[int]) -> Any:
    """Emit a selection of `lanes` from the concatenation of two vectors."""
    return builder.shuffle_vector(first, second, ir.VectorType(INT32, len(lanes))(list(lanes)))


def emit_broadcast(builder: Any, scalar: Any) -> Any:
    """Emit a vector with `scalar` in every lane."""
    undefined = ir.VectorType(scalar.type, LANE_COUNT)(ir.Undefined)
    vector = builder.insert_element(undefined, scalar, INT32(0))
    return emit_shuffle(builder, vector, vector, [0] * LANE_COUNT)


def emit_lane_mask(builder: Any, count: Any) -> Any:
    """Emit the mask of the lanes below the int64 `count`, whose magnitude is below 2 ** 31."""
    lanes = ir.VectorType(INT32, LANE_COUNT)(list(range(LANE_COUNT)))
    return builder.icmp_signed("<", lanes, emit_broadcast(builder, builder.trunc(count, INT32)))


def emit_load(builder: Any, llvm_type: Any, address: Any, mask: Any = None) -> Any:
    """Emit an unaligned load; lanes outside `mask` are zero and are not accessed."""
    pointer = builder.inttoptr(address, llvm_type.as_pointer())
    if mask is None:
        return builder.load(pointer, align=1)
    name = f"llvm.masked.load.{mangle_type(llvm_type)}.p0"
    return emit_call(builder, name, llvm_type, [pointer, INT32(1), mask, llvm_type(None)])


def emit_store(builder: Any, address: Any, value: Any, mask: Any = None) -> None:
    """Emit an unaligned store; lanes outside `mask` are not accessed."""
    pointer = builder.inttoptr(address, value.type.as_pointer())
    if mask is None:
        builder.store(value, pointer, align=1)
    else:
        name = f"llvm.masked.store.{mangle_type(value.type)}.p0"
        emit_call(builder, name, ir.VoidType(), [value, pointer, INT32(1), mask])


def _emit_coercion(context: Any, builder: Any, value: Any, source: Any, target: Any) -> Any:
    if isinstance(source, Vector):
        return value
    scalar = context.cast(builder, value, source, get_element(target))
    return emit_broadcast(builder, scalar) if isinstance(target, Vector) else scalar


def emit_operands(context: Any, builder: Any, sources: Any, values: Any) -> list[Any]:
    """Emit `values`, of the types `sources`, cast and broadcast to their common type."""
    target = get_common_type(*sources)
    pairs = zip(values, sources, strict=True)
    return [_emit_coercion(context, builder, value, source, target) for value, source in pairs]


def emit_comparison(builder: Any, element: Any, symbol: str, left: Any, right: Any) -> Any:
    """Emit the comparison `symbol` of values whose lanes have the type `element`."""
    if isinstance(element, types.Float):
        compare = builder.fcmp_unordered if symbol == "!=" else builder.fcmp_ordered
    else:
        compare = builder.icmp_signed if getattr(element, "signed", 0) else builder.icmp_unsigned
    return compare(symbol, left, right)


def emit_extremum(builder: Any, element: Any, symbol: str, left: Any, right: Any) -> Any:
    """Emit `left if left <symbol> right else right`."""
    return builder.select(emit_comparison(builder, element, symbol, left, right), left, right)


def emit_conversion(context: Any, builder: Any, value: Any, source: Any, target: Any) -> Any:
    """Emit the conversion of `value` from `source` to `target`, rounding to nearest even."""
    old = get_element(source)
    new = get_element(target)
    result = context.get_value_type(target)
    if result == value.type:
        return value
    if isinstance(old, types.Float) and isinstance(new, types.Float):
        return (builder.fpext if new.bitwidth > old.bitwidth else builder.fptrunc)(value, result)
    if isinstance(old, types.Float):
        name = "llrint" if new.bitwidth == 64 else "lrint"
        name = f"llvm.{name}.{mangle_type(result)}.{mangle_type(value.type)}"
        return emit_call(builder, name, result, [value])
    signed = getattr(old, "signed", False)
    if isinstance(new, types.Float):
        return (builder.sitofp if signed else builder.uitofp)(value, result)
    if new.bitwidth < getattr(old, "bitwidth", 1):
        return builder.trunc(value, result)
    return (builder.sext if signed else builder.zext)(value, result)


def emit_any(builder: Any, mask: Any) -> Any:
    """Emit whether any lane of `mask` is true."""
    bits = ir.IntType(LANE_COUNT)
    return builder.icmp_unsigned("!=", builder.bitcast(mask, bits), bits(0))

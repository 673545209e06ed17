"""Numba options and argument types shared by all kernels: no GIL, fastmath or allocation."""

import inspect
from collections.abc import Callable
from typing import Annotated, Any, get_args

import numba
import numpy as np
from numba import types
from numpy.typing import NDArray

from soapstone import kernels
from soapstone.kernels.jit.cache import FunctionCache

# Array parameters are C-contiguous if 1-D. If 2-D, they have unit column stride and any row stride.
Float32Array = Annotated[NDArray[np.float32], types.float32[::1]]
Float64Array = Annotated[NDArray[np.float64], types.float64[::1]]
Int32Array = Annotated[NDArray[np.int32], types.int32[::1]]
Int64Array = Annotated[NDArray[np.int64], types.int64[::1]]
UInt8Array = Annotated[NDArray[np.uint8], types.uint8[::1]]
Float32Matrix = Annotated[NDArray[np.float32], types.float32[:, :]]
Float64Matrix = Annotated[NDArray[np.float64], types.float64[:, :]]
FloatMatrix = Annotated[NDArray[Any], types.uint8[:, :]]
"""A float32 or bfloat16 (uint16) matrix. A kernel sees the first byte of each element."""
Int32Matrix = Annotated[NDArray[np.int32], types.int32[:, :]]
Int64Matrix = Annotated[NDArray[np.int64], types.int64[:, :]]

_OPTIONS = {
    "nogil": True,
    "fastmath": False,
    "error_model": "numpy",
    "no_cfunc_wrapper": True,
    "_nrt": False,
}


def inline_function(function: Callable[..., Any]) -> Any:
    """Decorate a function that only compiled code calls and that is inlined into its callers."""
    return numba.njit(function, forceinline=True, no_cpython_wrapper=True, **_OPTIONS)


def native_function(function: Callable[..., Any]) -> Any:
    """Decorate a function that only compiled code calls, leaving inlining to LLVM."""
    return numba.njit(function, forceinline=False, no_cpython_wrapper=True, **_OPTIONS)


def unspecialized_function(function: Callable[..., Any]) -> Any:
    """Decorate a `native_function` that is not compiled again for each constant argument."""
    dispatcher = native_function(function)
    get_call_template = dispatcher.get_call_template

    def get_general_template(arguments: Any, keywords: Any) -> Any:
        return get_call_template(tuple(map(_remove_literals, arguments)), keywords)

    dispatcher.get_call_template = get_general_template
    return dispatcher


def _remove_literals(argument: Any) -> Any:
    if isinstance(argument, types.BaseAnonymousTuple):
        return types.Tuple([types.unliteral(member) for member in argument])
    return types.unliteral(argument)


def shared_function(function: Callable[..., Any]) -> Any:
    """Decorate a scalar function of this package that both Python and compiled code call."""
    dispatcher = numba.njit(function, **_OPTIONS)
    dispatcher._cache = FunctionCache(function)
    return dispatcher


def get_parameter_types(function: Callable[..., Any]) -> tuple[Any, ...]:
    """Return the Numba types of the parameter annotations of `function`."""
    parameters = inspect.signature(function, eval_str=True).parameters.values()
    return tuple(
        get_args(parameter.annotation)[1]
        if get_args(parameter.annotation)
        else numba.from_dtype(np.dtype(parameter.annotation))
        for parameter in parameters
    )


def compile_function(
    function: Callable[..., Any],
    parameter_types: tuple[Any, ...],
    *,
    is_python_callable: bool,
    releases_gil: bool = True,
) -> Any:
    """Return Numba's compilation result for `function`, cached on disk if it is in this package."""
    options = _OPTIONS | {"nogil": releases_gil, "no_cpython_wrapper": not is_python_callable}
    dispatcher = numba.njit(function, **options)
    if function.__module__.startswith(f"{kernels.__name__}."):
        dispatcher._cache = FunctionCache(function)
    dispatcher.compile(parameter_types)
    return dispatcher.overloads[parameter_types]


def get_function_address(result: Any) -> int:
    """Return the address of the machine code of a compilation result."""
    return int(result.library.get_pointer_to_function(result.fndesc.llvm_func_name))

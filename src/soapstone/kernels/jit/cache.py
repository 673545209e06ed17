"""The disk cache of compiled kernels.

Numba's own cache misses changes in a function's callees, and its index files are not safe against
concurrent writers. This one keys a directory by all sources of the kernels and the CPU target, and
keeps each compiled function in a file of its own, written by atomic rename.
"""

import functools
import hashlib
import pickle
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numba
from numba.core.caching import NullCache
from numba.core.compiler import CompileResult
from numba.core.serialize import dumps

from soapstone import kernels
from soapstone.disk_cache import get_cache_root, read_cache_file, write_cache_file
from soapstone.kernels.jit.target import get_target

PACKAGE_DIRECTORY = Path(kernels.__file__).parent


@functools.cache
def get_cache_directory() -> Path:
    """Return the cache directory for the present sources, compiler, CPU target and paths."""
    from soapstone.kernels.simd.paths import select_paths

    digest = hashlib.sha256(
        repr((get_target(), select_paths(), numba.__version__, sys.version)).encode()
    )
    for path in sorted(PACKAGE_DIRECTORY.rglob("*.py")):
        digest.update(path.read_bytes())
    return get_cache_root() / "kernels" / digest.hexdigest()[:24]


class FunctionCache(NullCache):
    """The cache of one function of this package, with Numba's cache interface."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._name = f"{function.__module__}.{function.__qualname__}"

    def get_path(self, signature: Any) -> Path:
        """Return the file of the function's code for `signature`."""
        digest = hashlib.sha256(repr(signature).encode()).hexdigest()[:16]
        return get_cache_directory() / f"{self._name}-{digest}"

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        """Return the cached compilation result, or None if it is absent or corrupt."""
        if (payload := read_cache_file(self.get_path(signature))) is None:
            return None
        return CompileResult._rebuild(target_context, *pickle.loads(payload))

    def save_overload(self, signature: Any, result: Any) -> None:
        """Store a compilation result. An unwritable cache costs only compilation time."""
        write_cache_file(self.get_path(signature), dumps(result._reduce()))

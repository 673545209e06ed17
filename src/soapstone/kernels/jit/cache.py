"""The disk cache of compiled kernels.

Numba's own cache misses changes in a function's callees, and its index files are not safe against
concurrent writers. This one keys a directory by all sources of the kernels and the CPU target, and
keeps each compiled function in a file of its own, written by atomic rename.
"""

import functools
import hashlib
import pickle
import sys
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numba
import platformdirs
from numba.core.caching import NullCache
from numba.core.compiler import CompileResult
from numba.core.registry import cpu_target
from numba.core.serialize import dumps

from soapstone import kernels

PACKAGE_DIRECTORY = Path(kernels.__file__).parent


def get_target() -> tuple[str, str, str]:
    """Return the triple, CPU name and feature list that Numba compiles for."""
    triple, cpu_name, features = cpu_target.target_context.codegen().magic_tuple()
    return triple, cpu_name, features


def has_cpu_feature(name: str) -> bool:
    """Return whether the compilation target has the LLVM feature `name`, such as "avx512f"."""
    return f"+{name}" in get_target()[2].split(",")


@functools.cache
def get_cache_directory() -> Path:
    """Return the cache directory for the present sources, compiler and CPU target."""
    digest = hashlib.sha256(repr((get_target(), numba.__version__, sys.version)).encode())
    for path in sorted(PACKAGE_DIRECTORY.rglob("*.py")):
        digest.update(path.read_bytes())
    return platformdirs.user_cache_path("soapstone") / "kernels" / digest.hexdigest()[:24]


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
        try:
            content = self.get_path(signature).read_bytes()
        except OSError:
            return None
        checksum, payload = content[:32], content[32:]
        if hashlib.sha256(payload).digest() != checksum:
            return None
        return CompileResult._rebuild(target_context, *pickle.loads(payload))

    def save_overload(self, signature: Any, result: Any) -> None:
        """Store a compilation result. An unwritable cache costs only compilation time."""
        payload = dumps(result._reduce())
        path = self.get_path(signature)
        temporary_path = path.with_name(f"{uuid.uuid4().hex}.tmp")
        try:
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            temporary_path.write_bytes(hashlib.sha256(payload).digest() + payload)
            temporary_path.replace(path)
        except OSError:
            return

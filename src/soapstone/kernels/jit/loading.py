"""Loading of all kernels ahead of use, with parallel compilation when the disk cache is cold.

Only subprocesses compile, because the compiler's memory would never leave a node. They share
the work through one lock file per module: each compiles the modules that no other has locked.
"""

import contextlib
import fcntl
import importlib
import pkgutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from soapstone import kernels
from soapstone.cgroups import count_usable_cpus
from soapstone.kernels import elementary
from soapstone.kernels.jit.cache import get_cache_directory
from soapstone.kernels.threadpool import pool

_MAX_COMPILER_PROCESSES = 8

_Loaders = dict[str, list[Callable[[], object]]]
"""The functions that compile a module's code, or load it from the disk cache, by module name."""


def _import_kernels() -> _Loaders:
    """Import every module of the kernels; return their loaders, largest source first."""
    for module in pkgutil.walk_packages(kernels.__path__, f"{kernels.__name__}."):
        importlib.import_module(module.name)
    loaders_by_module: _Loaders = {}
    for kernel in sorted(
        pool.registered_kernels.values(),
        key=lambda kernel: -Path(kernel.function.__code__.co_filename).stat().st_size,
    ):
        loaders_by_module.setdefault(kernel.function.__module__, []).append(kernel.load)
    loaders_by_module[pool.__name__] = [pool.load_pool]
    loaders_by_module[elementary.__name__] = [
        lambda: elementary.compute_power(2.0, 0.5),
        lambda: elementary.compute_log(2.0),
        lambda: elementary.compute_cos(0.5),
    ]
    return loaders_by_module


def _get_marker_path(module_name: str) -> Path:
    return get_cache_directory() / f"{module_name}.compiled"


def _compile_modules(loaders_by_module: _Loaders, *, wait: bool) -> None:
    """Compile the uncached modules. Without `wait`, skip those that another process has locked."""
    for module_name, loaders in loaders_by_module.items():
        marker_path = _get_marker_path(module_name)
        # An OSError means that the lock is held or that the cache directory is not writable.
        with contextlib.suppress(OSError), marker_path.with_suffix(".lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB))
            if not marker_path.exists():
                for load in loaders:
                    load()
                marker_path.touch()


def load_kernels(on_compile: Callable[[], object] | None = None) -> None:
    """Load every kernel, so that neither this process nor its forks compile one later.

    `on_compile` is called first if the disk cache is cold, which takes tens of CPU seconds.
    """
    loaders_by_module = _import_kernels()
    if not all(_get_marker_path(name).exists() for name in loaders_by_module):
        if on_compile:
            on_compile()
        with contextlib.suppress(OSError):
            get_cache_directory().mkdir(mode=0o700, parents=True, exist_ok=True)
        process_count = min(count_usable_cpus(), _MAX_COMPILER_PROCESSES)
        with contextlib.ExitStack() as processes:
            for _ in range(process_count):
                command = [sys.executable, "-P", "-m", __name__]
                processes.enter_context(subprocess.Popen(command, stdin=subprocess.DEVNULL))
    for loaders in loaders_by_module.values():
        for load in loaders:
            load()


if __name__ == "__main__":
    _compile_modules(_import_kernels(), wait=False)
    _compile_modules(_import_kernels(), wait=True)

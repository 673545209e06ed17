"""The CPU that Numba compiles for."""

from numba.core.registry import cpu_target


def get_target() -> tuple[str, str, str]:
    """Return the triple, CPU name and feature list that Numba compiles for."""
    triple, cpu_name, features = cpu_target.target_context.codegen().magic_tuple()
    return triple, cpu_name, features


def has_cpu_feature(name: str) -> bool:
    """Return whether the compilation target has the LLVM feature `name`, such as "avx512f"."""
    return f"+{name}" in get_target()[2].split(",")

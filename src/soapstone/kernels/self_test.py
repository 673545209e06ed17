"""The known-answer test that a node passes before it may join a cluster."""

from collections.abc import Callable

import numpy as np
import xxhash

from soapstone.kernels import matmul


class KernelMismatchError(RuntimeError):
    """A kernel's result on this machine differs from the known answer."""


def _create_matrix(seed: int, row_count: int, column_count: int) -> np.ndarray:
    """Return values in [-2, 2) from integer arithmetic, which is the same on every machine."""
    bits = np.arange(seed << 32, (seed << 32) + row_count * column_count, dtype=np.uint64)
    for _ in range(2):
        bits = (bits ^ (bits >> np.uint64(29))) * np.uint64(0x9E3779B97F4A7C15)
    values = (bits >> np.uint64(40)).astype(np.float32) / 2**22 - 2
    return values.reshape(row_count, column_count)


def _run_matmul(bfloat16: bool) -> list[np.ndarray]:
    left, right = _create_matrix(1, 55, 701), _create_matrix(2, 701, 150)
    left[:4] *= 2.0**-62  # Products near the smallest normal value check flush-to-zero.
    right[:, :4] *= 2.0**-62
    boundaries, merge_counts = np.array([0, 5, 350, 701]), np.array([0, 0, 2])
    outputs = np.empty((2, 55, 150), np.float32)
    for output, operand in zip(outputs, (right, right.T.copy()), strict=True):
        is_transposed = operand is not right
        tree = boundaries, merge_counts
        matmul.multiply(
            output, left, operand, *tree, transpose_right=is_transposed, bfloat16=bfloat16
        )
    accumulator = np.zeros((55, 150), np.int64)
    matmul.accumulate_product(
        accumulator, left.T.copy(), right, boundaries, 2.0**50, bfloat16=bfloat16
    )
    return [outputs, accumulator]


_KNOWN_ANSWERS: dict[str, tuple[Callable[[], list[np.ndarray]], str]] = {
    "matmul": (lambda: _run_matmul(bfloat16=False), "8949433abb3205dd"),
    "matmul in bfloat16": (lambda: _run_matmul(bfloat16=True), "507013a024f40d3d"),
}


def compute_digests() -> dict[str, str]:
    """Run each kernel family on fixed operands and return the digest of its results."""
    return {
        name: xxhash.xxh3_64_hexdigest(b"".join(result.tobytes() for result in run()))
        for name, (run, _) in _KNOWN_ANSWERS.items()
    }


def verify_kernels() -> None:
    """Raise `KernelMismatchError`, naming the kernel, unless all results have the known bits."""
    for name, digest in compute_digests().items():
        if digest != (expected := _KNOWN_ANSWERS[name][1]):
            raise KernelMismatchError(
                f"kernel {name!r} gave the digest {digest} on this machine, expected {expected}"
            )

"""Measure the rowwise and optimizer kernels, in GB/s of the bytes that each must read and write.

Each call takes the next of `--buffer-sets` sets of arrays, so that many sets measure memory and one
set measures the caches. The copy is the limit that the others can reach.
"""

import argparse
import time
from collections.abc import Callable

import numpy as np

from soapstone.graph.dimension import build_dimension
from soapstone.kernels.constants import get_max_packed_bytes
from soapstone.kernels.integers import add_integers, add_packed_integers, pack_integers
from soapstone.kernels.rowwise.activation import apply_activation, compute_activation_gradients
from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw
from soapstone.kernels.rowwise.bias import add_bias, compute_bias_gradients
from soapstone.kernels.rowwise.combine import combine_tree
from soapstone.kernels.rowwise.dropout import apply_dropout
from soapstone.kernels.rowwise.elementwise import add_matrices, copy_matrix, scale_matrix
from soapstone.kernels.rowwise.embedding import accumulate_rows, gather_rows
from soapstone.kernels.rowwise.head_norm import compute_head_norm_gradients, normalize_heads
from soapstone.kernels.rowwise.norm import compute_norm_gradients, normalize_rows, sum_row_products
from soapstone.kernels.rowwise.normal import fill_normal
from soapstone.kernels.rowwise.rotary import rotate_heads
from soapstone.kernels.threadpool import pool
from soapstone.optimizer.adamw import convert_gradients

TOKEN_BLOCK = 256
LIMIT = 2.0**50
COEFFICIENTS = Coefficients(1.0, 0.9, 0.1, 0.95, 0.05, 0.999, 1e-3, 1.0, 1e-8)


def allocate_array(shape: tuple[int, ...], dtype: type) -> np.ndarray:
    """Return an array of zeros on huge pages."""
    byte_count = int(np.prod(shape)) * np.dtype(dtype).itemsize
    return pool.allocate_huge_pages(byte_count).view(dtype).reshape(shape)


class BufferSet:
    """The arrays of one call of any kernel."""

    def __init__(self, row_count: int, column_count: int) -> None:
        self.matrices = allocate_array((5, row_count, column_count), np.float32)
        self.sums = allocate_array((2, row_count, column_count), np.int64)
        self.packed = allocate_array((get_max_packed_bytes(row_count, column_count),), np.uint8)
        self.vector_sums = np.zeros((2, column_count, 1), np.int64)

    def fill_arrays(self, values: np.ndarray, integers: np.ndarray) -> None:
        """Restore the inputs, which kernels may have overwritten."""
        self.matrices[:] = values
        self.sums[:] = integers
        self.packed_bytes = self.packed[: pack_integers(self.packed, self.sums[1]).byte_count]


def list_cases(row_count: int, column_count: int) -> dict[str, tuple[int, Callable[..., object]]]:
    """Return each kernel's bytes per element, and a function of (buffer set, *its matrices)."""
    root = build_dimension("hidden", column_count, 256).root
    tree = (root.boundaries, root.merge_counts)
    merge_counts = np.array([0, 1, 1])
    blocks = np.append(np.arange(0, row_count, TOKEN_BLOCK), row_count)
    vector = np.ones((column_count, 1), np.float32)
    indices = np.random.default_rng(0).permutation(row_count)
    cases: dict[str, tuple[int, Callable[..., object]]] = {
        "copy": (8, lambda _, a, b, *m: copy_matrix(a, b)),
        "add": (12, lambda _, a, b, c, *m: add_matrices(c, a, b)),
        "scale": (8, lambda _, a, b, *m: scale_matrix(b, a, 3.0)),
        "norm sums": (4, lambda _, a, b, *m: sum_row_products(b[:, :1], a, tree)),
        "norm sums backward": (
            8,
            lambda _, a, b, c, *m: sum_row_products(c[:, :2], a, tree, (b, vector)),
        ),
        "combine 3": (16, lambda _, a, *m: combine_tree(a, m[:3], merge_counts, "sum")),
        "bias": (8, lambda _, a, b, *m: add_bias(b, a, vector)),
        "bias backward": (
            8,
            lambda s, a, b, *m: compute_bias_gradients(b, s.vector_sums[0], a, blocks, LIMIT),
        ),
    }
    for count, name in enumerate(("rms_norm", "layer_norm"), start=1):
        cases[name] = (
            8,
            lambda _, a, b, *m, n=count: normalize_rows(b, a, [vector] * n, tree, 1e-5),
        )
        cases[f"{name} backward"] = (
            12,
            lambda s, a, b, c, *m, n=count: compute_norm_gradients(
                c, s.vector_sums[:n], a, b, vector, tree, 1e-5, blocks, LIMIT
            ),
        )
    for size in (64, 128, 256):
        weight = vector[:size]
        if column_count % size:
            continue
        cases[f"head_norm {size}"] = (
            8,
            lambda _, a, b, *m, w=weight: normalize_heads(b, a, w, 1e-5),
        )
        cases[f"head_norm {size} backward"] = (
            12,
            lambda s, a, b, c, *m, w=weight: compute_head_norm_gradients(
                c, s.vector_sums[0, : len(w)], a, b, w, 1e-5, blocks, LIMIT
            ),
        )
    for size in (64, 16):
        table = np.ones((row_count, size), np.float32)
        cases[f"rotary {size} of 64"] = (
            8,
            lambda _, a, b, *m, t=table: rotate_heads(b, a, indices, t, 64, inverse=False),
        )
    for name, count in (("silu", 2), ("gelu_tanh", 1), ("gelu", 1)):
        label = f"gated {name}" if count == 2 else name
        cases[label] = (
            4 + 4 * count,
            lambda _, a, *m, f=name, n=count: apply_activation(f, a, m[:n]),
        )
        cases[f"{label} backward"] = (
            4 + 8 * count,
            lambda _, a, *m, f=name, n=count: compute_activation_gradients(f, m[-n:], a, m[:n]),
        )
    return cases | {
        "dropout": (8, lambda _, a, b, *m: apply_dropout(b, a, 0.1, 1, (indices,) * 3, 0)),
        "embedding": (8, lambda _, a, b, *m: gather_rows(b, a, indices, 0)),
        "embedding backward": (
            20,
            lambda s, a, *m: accumulate_rows(s.sums[0], a, indices, 0, LIMIT),
        ),
        "initialization": (4, lambda _, a, *m: fill_normal(a, 1, 0, 0.0, 1.0)),
        "convert_gradient": (
            20,
            lambda s, a, *m: convert_gradients([(a.ravel(), s.sums[0].ravel())], 9),
        ),
        "adamw": (28, lambda s, *m: apply_adamw(*s.matrices[:4].reshape(4, -1), COEFFICIENTS)),
        "add_integers (int64 input)": (8, lambda s, *m: add_integers(s.sums[1], s.sums[0])),
        "pack (int64 input)": (8, lambda s, *m: pack_integers(s.packed, s.sums[0])),
        "add_packed (int64 input)": (
            8,
            lambda s, *m: add_packed_integers(s.sums[0], s.packed_bytes),
        ),
    }


def measure_rates(
    row_count: int, column_count: int, buffer_set_count: int, round_count: int, only: str
) -> dict[str, list[float]]:
    """Return each kernel's GB/s in each round. Kernels alternate, so that drift affects all."""
    shape = (row_count, column_count)
    generator = np.random.default_rng(0)
    values = generator.standard_normal((5, *shape), np.float32)
    values[2] = np.abs(values[2])  # AdamW's second moment.
    magnitudes = 2.0 ** generator.uniform(20, 24, (row_count, 1))
    integers = (generator.standard_normal(shape) * magnitudes).astype(np.int64)
    buffer_sets = [BufferSet(*shape) for _ in range(buffer_set_count)]
    cases = {n: case for n, case in list_cases(*shape).items() if n == "copy" or only in n}
    rates: dict[str, list[float]] = {name: [] for name in cases}
    for _ in range(1 + round_count):
        for name, (element_bytes, run) in cases.items():
            for buffers in buffer_sets:
                buffers.fill_arrays(values, integers)
            start = time.perf_counter()
            for buffers in buffer_sets:
                run(buffers, *buffers.matrices)
            seconds = (time.perf_counter() - start) / buffer_set_count
            rates[name].append(element_bytes * integers.size / seconds / 1e9)
    return {name: samples[1:] for name, samples in rates.items()}  # The first round compiles.


def main() -> None:
    """Print the median and the range of each kernel's rate."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=512)
    parser.add_argument("--columns", type=int, default=2048)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--buffer-sets", type=int, default=12)
    parser.add_argument("--rounds", type=int, default=9)
    parser.add_argument("--only", default="", help="measure the kernels whose name contains this")
    options = parser.parse_args()
    pool.start_threads(options.threads)
    rates = measure_rates(
        options.rows, options.columns, options.buffer_sets, options.rounds, options.only
    )
    for name, samples in rates.items():
        ratio = np.median(np.divide(samples, rates["copy"]))
        spread = f"({min(samples):.1f} to {max(samples):.1f})"
        print(f"{name:28} {np.median(samples):6.1f} GB/s {spread:16} {ratio:5.2f} x copy")


if __name__ == "__main__":
    main()

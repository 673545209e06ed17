"""A row's grid is a fixed fraction of the gradient that its second moment predicts."""

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.graph.grid import get_term_limit
from soapstone.kernels.rowwise.grid import GridChunk, compute_multipliers
from soapstone.models.build import build_graph
from soapstone.optimizer.adamw import GridSums, convert_gradients
from soapstone.optimizer.grid import build_grid_settings
from soapstone.spec.metrics import OptimizerScalars
from soapstone.spec.precision import Precision
from tests.support.jobs import build_tiny_job

STEP = 5
TOKEN_COUNT = 8 * 32
BLOCK_COUNT = 8 * 4


@pytest.fixture
def compute_spacings(tmp_path):
    """A function of the first rows' root mean squares. The other rows have the last one."""
    job = build_tiny_job(tmp_path, precision=Precision.INT8)
    graph = build_graph(job)

    def compute(*roots, batch_size=8, chunk_number=0):
        chunk = graph.chunks[chunk_number]
        squares = np.full(chunk.region.row_count, roots[-1] ** 2)
        squares[: len(roots)] = np.square(roots)
        squares *= 1 - job.optimizer.betas[1] ** (STEP - 1)
        moment = np.repeat(squares, chunk.region.column_count).astype(np.float32)
        multipliers = np.empty(len(squares), np.float32)
        settings = build_grid_settings(
            replace(job, global_batch_size=batch_size), graph, STEP, OptimizerScalars()
        )
        compute_multipliers([GridChunk(multipliers, moment, settings[chunk.parameter])])
        return 1 / multipliers[: len(roots)]

    return compute


def get_expected_spacing(root):
    return 2.0 ** np.floor(np.log2(root * TOKEN_COUNT / BLOCK_COUNT**0.5 / 16))


def test_spacing_is_the_power_of_two_below_a_sixteenth_of_a_block(compute_spacings):
    roots = np.array([1e-3, 1.5e-3, 2.1e-3, 3e-3])
    assert np.array_equal(compute_spacings(*roots), get_expected_spacing(roots))


def test_an_idle_row_takes_a_floor_from_its_chunk(compute_spacings):
    assert compute_spacings(0.0, 1.3e-3)[0] == get_expected_spacing(1.3e-3 / 64)


def test_an_idle_chunk_takes_a_floor_from_epsilon(compute_spacings):
    assert compute_spacings(1e-15) == get_expected_spacing(1e-8)


@pytest.mark.parametrize(("batch_size", "spacing"), [(8, 2.0**-13), (8192, 2.0**-7)])
def test_a_chunk_without_a_moment_has_a_fixed_spacing(compute_spacings, batch_size, spacing):
    assert compute_spacings(0.0, batch_size=batch_size) == spacing


def test_a_rare_target_fits_the_limit_of_the_head_in_a_large_step(compute_spacings):
    (embedding,), (head,) = (
        compute_spacings(1e-8, batch_size=8192, chunk_number=n) for n in (0, -1)
    )
    assert 64 < head * get_term_limit(2 * 32768) <= 128
    assert embedding < head / 1000


@pytest.mark.parametrize("shape", [(1, 1), (300, 37), (3, 5000)])
def test_sums_are_divided_by_their_multipliers_and_the_targets(shape):
    generator = np.random.default_rng(0)
    integers = generator.integers(-(2**31), 2**31, shape, np.int32)
    multipliers = (2.0 ** generator.integers(-20, 20, shape[0])).astype(np.float32)
    expected = (integers * (1 / 77) / multipliers[:, None]).astype(np.float32).ravel()
    expected_checksum = integers.sum(dtype=np.int64)
    gradient = np.empty_like(expected)
    checksums = np.zeros(2, np.int64)
    sums = GridSums(integers.ravel(), multipliers)
    (square_sum,) = convert_gradients([(gradient, sums, checksums)], 77, exponent=8)
    assert np.array_equal(gradient, expected)
    assert square_sum / 2**256 == pytest.approx(np.square(expected, dtype=np.float64).sum())
    assert checksums[0] == expected_checksum
    assert not integers.any()

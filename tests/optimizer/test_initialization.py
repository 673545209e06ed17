"""Random initial weights."""

import math
from itertools import pairwise

import numpy as np
import pytest

from soapstone.graph.dimension import build_dimension
from soapstone.graph.graph import Chunk
from soapstone.graph.tensor import Parameter, Region
from soapstone.optimizer.initialization import initialize_weights
from tests.support.sharding import use_threads

ROW_COUNT = 1000
COLUMN_COUNT = 1001


def build_weights(name="weight", seed=1, mean=0.0, deviation=1.0, rows=range(ROW_COUNT)):
    dimensions = (build_dimension("features", size, 64) for size in (ROW_COUNT, COLUMN_COUNT))
    region = Region(rows.start, rows.stop, 0, COLUMN_COUNT)
    weights = np.full(region.element_count, np.nan, np.float32)
    chunk = Chunk(rows.start, Parameter(name, *dimensions, mean, deviation), region)
    initialize_weights(weights, chunk, seed)
    return weights.reshape(-1, COLUMN_COUNT)


def test_values_are_normal():
    values = np.sort((build_weights(mean=0.5, deviation=0.02).ravel().astype(float) - 0.5) / 0.02)
    error = 1 / math.sqrt(len(values))
    assert values.mean() == pytest.approx(0, abs=4 * error)
    assert (values**2).mean() == pytest.approx(1, abs=4 * math.sqrt(2) * error)
    assert (values**4).mean() == pytest.approx(3, abs=4 * math.sqrt(96) * error)
    points = np.linspace(-4, 4, 161)
    expected = [0.5 * math.erfc(-point / math.sqrt(2)) for point in points]
    assert np.abs(np.searchsorted(values, points) / len(values) - expected).max() < 2 * error
    assert -6 < values[0] < -4 and 4 < values[-1] < 6


def test_matrix_has_the_spectrum_of_independent_values():
    largest = np.linalg.svd(build_weights().astype(float), compute_uv=False)[0]
    assert largest == pytest.approx(math.sqrt(ROW_COUNT) + math.sqrt(COLUMN_COUNT), rel=0.02)


@pytest.mark.parametrize("overrides", [{"name": "weight2"}, {"seed": 2}, {"seed": 2**70 + 1}])
def test_other_seeds_and_names_are_independent(overrides):
    assert abs((build_weights() * build_weights(**overrides)).mean()) < 0.004


def test_values_depend_on_neither_chunks_nor_threads():
    with use_threads(3):
        bands = [build_weights(rows=range(*rows)) for rows in pairwise([0, 1, 377, ROW_COUNT])]
    assert np.concatenate(bands).tobytes() == build_weights().tobytes()


def test_zero_deviation_gives_the_mean():
    assert (build_weights(mean=1.0, deviation=0.0) == 1.0).all()

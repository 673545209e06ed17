"""Combination of partial values along a tree."""

import numpy as np
import pytest

from soapstone.graph.dimension import build_dimension
from soapstone.kernels.rowwise.combine import MAX_SOURCES, combine_tree
from tests.support.rowwise import generate_matrix


def combine_recursively(subtree, sources, function):
    if subtree.children is None:
        return sources[subtree.start // 2]
    return function(*(combine_recursively(child, sources, function) for child in subtree.children))


@pytest.mark.parametrize(("reduction", "function"), [("sum", np.add), ("max", np.maximum)])
@pytest.mark.parametrize("shape", [(40, 1), (19, 1043)])
@pytest.mark.parametrize("count", [1, 2, 3, 7, 16])
def test_result_follows_the_tree(count, shape, reduction, function):
    root = build_dimension("parts", 2 * count, 2).root
    rows, columns = shape
    sources = [generate_matrix(seed, (rows, columns + seed))[:, seed:] for seed in range(count)]
    padded = np.full((rows, columns + 2), 9.0, np.float32)
    combine_tree(padded[:, 1:-1], sources, root.merge_counts, reduction)
    expected = combine_recursively(root, sources, function)
    assert np.array_equal(padded, np.pad(expected, ((0, 0), (1, 1)), constant_values=9.0))


@pytest.mark.parametrize("index", range(4))
def test_output_may_be_a_source(index):
    sources = [generate_matrix(seed, (5, 600)) for seed in range(4)]
    expected = (sources[0] + sources[1]) + (sources[2] + sources[3])
    combine_tree(sources[index], sources, np.array([0, 1, 0, 2]), "sum")
    assert np.array_equal(sources[index], expected)


def test_deepest_tree_fits_the_stack():
    sources = generate_matrix(0, (MAX_SOURCES, 2, 520))
    merge_counts = np.array([0] * (MAX_SOURCES - 1) + [MAX_SOURCES - 1])
    output = np.empty((2, 520), np.float32)
    combine_tree(output, list(sources), merge_counts, "sum")
    assert np.array_equal(output, np.cumsum(sources[::-1], axis=0)[-1])


def test_maximum_propagates_nan_from_either_side():
    left = np.float32([[np.nan, 1, -np.inf]])
    right = np.float32([[1, np.nan, -np.inf]])
    combine_tree(left, [left, right], np.array([0, 1]), "max")
    np.testing.assert_array_equal(left, [[np.nan, np.nan, -np.inf]])


@pytest.mark.parametrize("merge_counts", [[1, 0, 1], [0, 0, 1], [0, 1], [0, -1, 3]])
def test_malformed_tree_is_refused(merge_counts):
    output, *sources = np.zeros((4, 2, 2), np.float32)
    with pytest.raises(ValueError, match="merge_counts"):
        combine_tree(output, sources, np.array(merge_counts), "sum")


def test_different_shapes_are_refused():
    output = np.zeros((2, 3), np.float32)
    source = np.zeros((2, 2), np.float32)
    with pytest.raises(ValueError, match=r"\(2, 3\) and \(2, 2\)"):
        combine_tree(output, [source] * 3, np.array([0, 1, 1]), "sum")

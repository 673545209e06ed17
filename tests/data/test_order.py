"""The sample order visits each sample exactly once per epoch."""

from collections import Counter

import numpy as np
import pytest

from tests.support.sample_order import list_sample_ids


@pytest.mark.parametrize("count", [1, 2, 3, 7, 63, 64, 65, 257, 4097, 100_003])
def test_each_epoch_is_a_permutation(count):
    sample_ids = list_sample_ids(5, count, range(2 * count))
    assert [epoch for epoch, _ in sample_ids] == [0] * count + [1] * count
    assert sorted(sample_ids) == [(epoch, index) for epoch in (0, 1) for index in range(count)]


def test_batches_span_epochs_without_changing_the_order():
    batches = [list_sample_ids(1, 10, range(start, start + 23)) for start in range(0, 92, 23)]
    assert [pair for batch in batches for pair in batch] == list_sample_ids(1, 10, range(92))
    assert list_sample_ids(1, 10, range(15, 15)) == []


def test_order_is_stable():
    assert list_sample_ids(1, 5, range(3, 8)) == [(0, 0), (0, 4), (1, 0), (1, 4), (1, 1)]


def test_seeds_and_epochs_give_uncorrelated_orders():
    count = 10_000
    orders = [
        [index for _, index in list_sample_ids(seed, count, range(start, start + count))]
        for seed, start in [(1, 0), (1, count), (2, 0), (-1, 0), (2**70, 0)]
    ]
    correlations = np.corrcoef([range(count), np.roll(orders[0], 1), *orders])
    assert np.abs(correlations - np.eye(7)).max() < 0.04


def test_permutations_of_a_small_dataset_are_equally_likely():
    indices = [index for _, index in list_sample_ids(0, 3, range(3 * 300))]
    counts = Counter(tuple(indices[start : start + 3]) for start in range(0, 900, 3))
    assert len(counts) == 6 and min(counts.values()) > 30


def test_a_trillion_samples_need_no_table():
    count = 10**12 + 39
    indices = [index for _, index in list_sample_ids(1, count, range(count - 4000, count))]
    assert len(set(indices)) == 4000 and max(indices) < count
    assert np.mean(indices) == pytest.approx(count / 2, rel=0.04)

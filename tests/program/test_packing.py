import numpy as np
import pytest

from soapstone.program.packing import pack_samples


@pytest.mark.parametrize("seed", range(10))
def test_each_sample_is_packed_once_within_the_budget(seed):
    lengths = np.random.default_rng(seed).lognormal(4, 1.5, 200).astype(int).clip(1, 1024).tolist()
    batches = pack_samples(lengths, 1024, 7, 3000.0)
    assert sorted(position for batch in batches for position in batch) == list(range(200))
    assert len(batches) % 7 == 0
    assert max(sum(lengths[position] for position in batch) for batch in batches) <= 1024


def test_equal_samples_are_spread_evenly():
    assert [len(batch) for batch in pack_samples([32] * 10, 128, 3, 100.0)] == [4, 3, 3]


def test_attention_cost_isolates_a_long_sample():
    assert pack_samples([400] + [100] * 8, 1000, 2, 100.0)[0] == [0]


def test_a_sample_over_the_budget_is_refused():
    with pytest.raises(ValueError, match="token_budget=8"):
        pack_samples([9], 8, 1, 1.0)

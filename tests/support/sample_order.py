"""The sample order of a job with one source that has never changed."""

import numpy as np

from soapstone.data.order import Permutation, apply_permutations


def list_sample_ids(seed, sample_count, positions):
    """Return the (epoch, sample index) at each of the consecutive `positions` of the order."""
    sample_ids = []
    for epoch in range(positions.start // sample_count, -(-positions.stop // sample_count)):
        start = max(positions.start - epoch * sample_count, 0)
        indices = np.arange(start, min(positions.stop - epoch * sample_count, sample_count))
        apply_permutations([(Permutation(f"{seed}/{epoch}", 0, sample_count), indices)])
        sample_ids += [(epoch, index) for index in indices.tolist()]
    return sample_ids

import random
from itertools import combinations

import pytest

from soapstone.program.layout import Lifetime, align_size, assign_offsets


@pytest.mark.parametrize("seed", range(20))
def test_live_blocks_never_overlap(seed):
    generator = random.Random(seed)
    firsts = [generator.randrange(50) for _ in range(80)]
    blocks = [Lifetime(f, f + generator.randrange(12), generator.randint(1, 5000)) for f in firsts]
    offsets, total_bytes = assign_offsets(blocks)
    for (a, a_offset), (b, b_offset) in combinations(zip(blocks, offsets, strict=True), 2):
        if a.first <= b.last and b.first <= a.last:
            assert a_offset + a.size_bytes <= b_offset or b_offset + b.size_bytes <= a_offset
    assert total_bytes == max(
        o + align_size(b.size_bytes) for b, o in zip(blocks, offsets, strict=True)
    )
    assert all(offset % 64 == 0 for offset in offsets)


def test_adjacent_released_blocks_are_reused_together():
    blocks = [Lifetime(0, 1, 64), Lifetime(0, 1, 128), Lifetime(0, 3, 64), Lifetime(2, 3, 192)]
    assert assign_offsets(blocks) == ([0, 64, 192, 0], 256)

"""An arena that takes over reserved pages."""

import gc

import numpy as np
import psutil
import pytest

from soapstone.kernels.threadpool.pool import allocate_huge_pages
from soapstone.runtime.arena import Arena, touch_arenas
from soapstone.runtime.reservation import MemoryReservation
from tests.support.stores import wait_until

MIB = 1 << 20


@pytest.mark.parametrize("reserved_bytes", [1, 9 * MIB + 1, 30 * MIB, 100 * MIB])
def test_an_arena_is_zeroed_and_has_distinct_pages_with_any_reservation(reserved_bytes):
    size_bytes = 50 * MIB + 64
    arena = Arena(size_bytes)
    touch_arenas([Arena(5 * MIB + 64), arena], MemoryReservation(reserved_bytes, 2))
    values = arena.get_array(0, (size_bytes // 8,), np.int64)
    assert not values.any()
    values[:] = np.arange(len(values))
    assert np.array_equal(values, np.arange(len(values)))


def test_reserved_pages_move_to_the_target_and_the_others_are_freed():
    def read_added_mib():
        return (psutil.Process().memory_info().rss - initial_bytes) / MIB

    gc.collect()  # Otherwise earlier tests' arenas could be freed during the measurement.
    initial_bytes = psutil.Process().memory_info().rss
    reservation = MemoryReservation(128 * MIB, 2)
    target = allocate_huge_pages(64 * MIB)
    wait_until(lambda: read_added_mib() > 112)
    reservation.move_pages(target)
    assert 48 < read_added_mib() < 80

"""Packing history rows into blocks loses and repeats none, on both stores."""

import math
import random

from msgspec.msgpack import encode
from msgspec.structs import replace

from soapstone.controller.metadata.history import pack_block, read_rows
from soapstone.controller.metadata.store import Transaction
from tests.support.history import generate_row, store_rows


class InterleavedStore:
    """Calls `interleave` before each read, and keeps transactions back if `is_delaying`."""

    def __init__(self, store, interleave=lambda: None, is_delaying=False):
        self.delayed = []
        self.read_value = store.read_value
        self.apply = self.delayed.append if is_delaying else store.apply
        self._store = store
        self._interleave = interleave

    def read_range(self, *arguments):
        self._interleave()
        return self._store.read_range(*arguments)


def pack_history(store, committed_step):
    while pack_block(store, "job", committed_step):
        pass


def list_keys(store):
    return [key.rpartition("/")[2] for key, _ in store.read_range("history/job/", "", 10_000)]


def test_a_block_keeps_every_bit_in_less_than_80_bytes_a_row(store):
    rows = [generate_row(step) for step in range(2000, 2100)]
    rows[3] = replace(rows[3], metrics=replace(rows[3].metrics, validation_loss=math.nan))
    store_rows(store, "job", rows)
    pack_history(store, 2099)
    assert encode(read_rows(store, "job", 0, 1000)) == encode(rows)
    assert sum(len(value) for _, value in store.read_range("history/", "", 200)) < 80 * len(rows)


def test_only_complete_blocks_are_packed_and_every_range_stays_the_same(store):
    steps = [*range(95, 310), *range(650, 2303)]
    rows = list(map(generate_row, steps))
    store_rows(store, "job", rows)
    pack_history(store, 198)
    assert list_keys(store)[:3] == ["-packed", "0000000000~", "000000000100"]
    pack_history(store, 2302)
    blocks = [f"{block:010}~" for block in (*range(4), *range(6, 23))]
    assert list_keys(store) == ["-packed", *blocks, "000000002300", "000000002301", "000000002302"]
    for after_step in (0, 98, 99, 100, 309, 500, 2298, 2299, 2300, 2302):
        expected = [row for row in rows if row.metrics.step > after_step]
        for limit in (1, 100, 1000, 5000):
            assert read_rows(store, "job", after_step, limit) == expected[:limit]


def test_reads_and_packing_that_overlap_with_packing_see_each_row_once(store):
    rows = list(map(generate_row, range(1, 3050)))
    generator = random.Random(1)
    store_rows(store, "job", rows)

    def pack_some_blocks():
        for _ in range(generator.randrange(3)):
            pack_block(store, "job", 3049)

    interleaved = InterleavedStore(store, pack_some_blocks)
    assert read_rows(interleaved, "job", 0, 5000) == rows
    pack_history(interleaved, 3049)
    assert read_rows(store, "job", 0, 5000) == rows
    assert len(list_keys(store)) == 1 + 30 + 50


def test_a_job_that_ends_and_resumes_repeatedly_keeps_each_row_once_in_few_keys(store):
    rows = []
    for last_step in (1, 30, 31, 98, 99, 150, 1420):
        new_rows = list(map(generate_row, range(len(rows) + 1, last_step + 1)))
        store_rows(store, "job", new_rows)
        rows += new_rows
        assert read_rows(store, "job", 0, 5000) == rows
        while pack_block(store, "job", last_step, has_ended=True):
            pass
        assert len(set(list_keys(store)) - {"-packed"}) == last_step // 100 + 1
        for after_step in (0, last_step - 1, last_step):
            assert read_rows(store, "job", after_step, 5000) == rows[after_step:]


def test_a_late_transaction_neither_undoes_packing_nor_restores_a_deleted_job(store):
    store_rows(store, "job", list(map(generate_row, range(1, 300))))
    delaying = InterleavedStore(store, is_delaying=True)
    pack_block(delaying, "job", 299)
    pack_history(store, 299)
    assert not store.apply(delaying.delayed[0]).is_applied
    store.apply(Transaction(deleted_prefixes=("history/job/",)))
    assert not store.apply(delaying.delayed[0]).is_applied
    assert list_keys(store) == []


def test_rows_that_return_during_the_packing_of_their_block_stay(store):
    rows = list(map(generate_row, range(100, 200)))
    store_rows(store, "job", rows[:50] + rows[51:])
    delaying = InterleavedStore(store, is_delaying=True)
    pack_block(delaying, "job", 199)
    store_rows(store, "job", rows[50:51])
    assert store.apply(*delaying.delayed).is_applied
    assert read_rows(store, "job", 0, 1000) == rows

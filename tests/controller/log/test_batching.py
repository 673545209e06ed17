"""A batch has the effects and the outcomes of its transactions in some order."""

import itertools
import random

import pytest

from soapstone.controller.log.batching import MAX_BATCH_BYTES, Request, select_batch
from soapstone.controller.metadata.store import MAX_OPERATIONS, Transaction
from tests.support.metadata_log import LogCluster
from tests.support.simulation.metadata_store import MemoryStore

KEYS = ("a/1", "a/2", "b/1", "b/2", "c")


def draw_transaction(generator):
    prefixes = tuple(prefix for prefix in ("a/", "b/") if generator.random() < 0.15)
    keys = [key for key in generator.sample(KEYS, 2) if not key.startswith(prefixes)]
    return Transaction(
        {generator.choice(KEYS): generator.choice([None, b"0", b"1"])},
        {key: generator.choice([b"0", b"1"]) for key in keys[:1]},
        prefixes,
        tuple(keys[1:]),
    )


def apply_serially(entries, requests):
    store = MemoryStore()
    store.entries = dict(entries)
    has_same_outcomes = all(store.apply(item.transaction) == item.outcome for item in requests)
    return store.entries if has_same_outcomes else None


@pytest.mark.parametrize("seed", range(4))
def test_concurrent_transactions_are_serializable(seed):
    generator = random.Random(seed)
    cluster = LogCluster(seed=seed)

    def read_entries():
        return {key: value for key, value in cluster.store.entries.items() if key in KEYS}

    for _ in range(100):
        before = read_entries()
        requests = [cluster.log.submit(draw_transaction(generator)) for _ in range(4)]
        cluster.run_until(lambda requests=requests: all(item.outcome for item in requests))
        orders = itertools.permutations(requests)
        assert read_entries() in (apply_serially(before, order) for order in orders)
    cluster.run_for(0.1)
    assert cluster.read_replica("node0") == cluster.read_store()


def test_commits_share_a_transaction_and_pass_a_blob_unless_that_is_due():
    blob = Request(Transaction(puts={"blobs/a": bytes(MAX_BATCH_BYTES)}))
    commits = [
        Request(Transaction({"term": b""}, {f"jobs/{index}": b"1", f"history/{index}": b"1"}))
        for index in range(100)
    ]
    assert select_batch([blob, *commits], is_oldest_due=False)[0] == commits[: MAX_OPERATIONS // 2]
    assert select_batch([blob, *commits], is_oldest_due=True)[0] == [blob]

"""What both metadata stores must do."""

import os
from concurrent.futures import ThreadPoolExecutor

from soapstone.controller.metadata.store import (
    MAX_OPERATIONS,
    MAX_VALUE_BYTES,
    Outcome,
    Transaction,
)


def test_values_are_visible_to_another_connection(open_store):
    values = {"empty": b"", "binary": bytes(range(256)), "unicodé": b"x"}
    assert open_store().apply(Transaction(puts=values)).is_applied
    store = open_store()
    assert {key: store.read_value(key) for key in values} == values
    assert store.read_value("absent") is None


def test_a_failed_condition_changes_nothing_and_returns_the_values(store):
    store.apply(Transaction(puts={"a": b"1", "old/x": b"x"}))
    for conditions in ({"a": b"2", "b": None}, {"a": None, "b": None}, {"a": b"1", "b": b""}):
        outcome = store.apply(Transaction(conditions, {"c": b"3"}, ("old/",)))
        assert outcome == Outcome(False, {"a": b"1", "b": None})
    assert (store.read_value("c"), store.read_value("old/x")) == (None, b"x")
    assert store.apply(Transaction({"a": b"1", "b": None}, {"c": b"3"}, ("old/",))).is_applied
    assert (store.read_value("c"), store.read_value("old/x")) == (b"3", None)


def test_ranges_and_deletions_stay_within_their_prefix(store):
    keys = ["a", "a.", "a/", "a/1", "a/10", "a/2", "a0", "ab/1"]
    store.apply(Transaction(puts={key: key.encode() for key in keys}))
    assert [key for key, _ in store.read_range("a/", "", 10)] == ["a/", "a/1", "a/10", "a/2"]
    assert store.read_range("a/", "a/1", 1) == [("a/10", b"a/10")]
    assert store.read_range("a/", "a/2", 10) == []
    store.apply(Transaction(deleted_prefixes=("a/",)))
    assert [key for key, _ in store.read_range("a", "", 10)] == ["a", "a.", "a0", "ab/1"]


def test_the_largest_value_and_the_largest_transaction_fit(store):
    value = os.urandom(MAX_VALUE_BYTES)
    store.apply(Transaction(puts={"large": value}))
    store.apply(Transaction({"absent": None}, {f"k/{i}": b"v" for i in range(MAX_OPERATIONS)}))
    assert store.read_value("large") == value
    assert len(store.read_range("k/", "", 1000)) == MAX_OPERATIONS


def test_concurrent_increments_are_never_lost(open_store):
    stores = [open_store(), open_store()]

    def increment_counter(index):
        store = stores[index % 2]
        value = store.read_value("counter")
        while True:
            puts = {"counter": b"%d" % (int(value or 0) + 1)}
            outcome = store.apply(Transaction({"counter": value}, puts))
            if outcome.is_applied:
                return
            value = outcome.values["counter"]

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(increment_counter, range(40)))
    assert stores[0].read_value("counter") == b"40"


def test_compaction_keeps_current_values(store):
    for value in (b"1", b"2", b"2"):
        store.apply(Transaction(puts={"key": value}))
        store.compact()
    store.compact()
    store.compact()
    assert store.read_value("key") == b"2"


def test_a_deleted_key_spares_longer_keys(store):
    store.apply(Transaction(puts={"a": b"1", "ab": b"2"}))
    store.apply(Transaction(deleted_keys=("a",)))
    assert store.read_range("a", "", 10) == [("ab", b"2")]


def test_prefixes_are_read_in_turn_whatever_their_size(store):
    entries = [("b/1", b"small")] + [(f"a/{i}", os.urandom(MAX_VALUE_BYTES)) for i in range(10)]
    for key, value in [*entries, ("c/1", b"other")]:
        store.apply(Transaction(puts={key: value}))
    assert store.read_prefixes(["b/", "absent/", "a/"]) == entries

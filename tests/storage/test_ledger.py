"""The store's decisions."""

import itertools
from unittest.mock import Mock

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import Fence, Holding
from soapstone.storage.ledger import Ledger, SegmentId, StoreRecord
from tests.support.stores import JOB_ID, build_retain


def test_only_the_fenced_generation_is_accepted():
    assert not Ledger(StoreRecord()).accepts_generation(0)
    ledger = Ledger(StoreRecord(3))
    assert [ledger.accepts_generation(g) for g in (2, 3, 4)] == [False, True, False]
    records = [ledger.decide_fence(Fence(job_id=JOB_ID, generation=g)) for g in (2, 3, 4)]
    assert records == [None, StoreRecord(3), StoreRecord(4)]


def test_confirmed_checkpoint_never_goes_backward():
    ledger = Ledger(StoreRecord(3, build_retain(3, StateKey(5, 2)).confirmed))
    assert ledger.decide_retain(build_retain(3, StateKey(4, 3))) is None
    assert ledger.decide_retain(build_retain(2, StateKey(6, 2))) is None
    assert ledger.decide_retain(build_retain(3, StateKey(6, 3))).confirmed.key == StateKey(6, 3)
    assert ledger.decide_fence(Fence(job_id=JOB_ID, generation=4)).confirmed.key == StateKey(5, 2)


def test_deletion_spares_confirmed_pinned_and_newer_states():
    ledger = Ledger(StoreRecord(3))
    keys = [StateKey(*key) for key in [(2, 1), (4, 2), (5, 2), (6, 2), (6, 3)]]
    for sequence, key in enumerate(keys):
        ledger.add_segment(SegmentId(key, sequence), [0])
    obsolete = ledger.remove_obsolete(build_retain(3, StateKey(5, 2), pinned=(StateKey(2, 1),)))
    assert [segment.key for segment in obsolete] == [StateKey(4, 2), StateKey(6, 2)]
    assert len(ledger.valid_chunks) == 3


def test_chunk_is_lost_only_with_its_last_copy():
    ledger = Ledger(StoreRecord(1))
    key = StateKey(1, 1)
    first = SegmentId(key, 1)
    second = SegmentId(key, 2)
    ledger.add_segment(first, [0, 1, 2])
    ledger.add_segment(second, [1])
    assert ledger.find_chain(key, 1) == [second]
    assert not ledger.set_validity(second, 1, False)
    assert ledger.set_validity(first, 1, False)
    assert not ledger.set_validity(first, 1, False)
    inventory = ledger.build_inventory(Fence(job_id=JOB_ID, generation=1))
    assert inventory.holdings == (Holding(key, ((0, 1), (2, 3))),)


def test_a_state_costs_one_walk_of_its_own_chains(monkeypatch):
    group_count = 8
    ledger = Ledger(StoreRecord(1))
    keys = [StateKey(step, 1) for step in range(100, 2100, 100)]
    for key, group in itertools.product(keys, range(group_count)):
        for age in range(group + 1):
            segment_id = SegmentId(StateKey(key.step - age, 1), group)
            ledger.add_segment(segment_id, [group], [group] if age < group else [])
    get_previous_key = Mock(wraps=ledger._get_previous_key)
    monkeypatch.setattr(ledger, "_get_previous_key", get_previous_key)
    holding = ledger.get_holding(keys[0])
    assert holding.chunks == ((0, group_count),)
    assert len(ledger.find_discardable(holding)) == group_count
    assert get_previous_key.call_count <= group_count
    get_previous_key.reset_mock()
    assert ledger.remove_obsolete(build_retain(1, keys[-1], tuple(keys))) == []
    assert get_previous_key.call_count <= len(keys) * group_count

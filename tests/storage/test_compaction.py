"""A store replays its redo logs: to free a full disk, and to check those that stay."""

import errno
from contextlib import closing

import numpy as np
import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.storage import compaction
from soapstone.storage.errors import DiskError
from soapstone.storage.service import StoreService
from soapstone.storage.writer import AppliedGradient
from tests.support.stores import (
    SECRET,
    TIMEOUT_SECONDS,
    LoggedTraining,
    build_retain,
    wait_until,
    write_states,
)


def test_a_full_disk_replaces_chains_by_snapshots(open_store, states):
    served, training = open_store("a", 1), LoggedTraining(states)
    training.write_chains([served], 1)
    keys = [training.write_step([served], groups=[[0, 1], [2, 7]]) for _ in range(4)]
    with closing(StoreService(served.store, SECRET, TIMEOUT_SECONDS)) as service:
        service.submit_request(build_retain(1, keys[3], (keys[1],)), lambda reply: None)

        def is_compacted():
            with pytest.raises(DiskError), served.store.disk.track_write():
                raise OSError(errno.ENOSPC, "full")
            entries = [chunk.entry for chunk in served.store.list_chunks()]
            return len(served.list_files()) == 4 and all(item.has_snapshot for item in entries)

        wait_until(is_compacted)
    served = open_store("a")
    assert served.get_holdings() == {keys[1]: sorted(states), keys[3]: sorted(states)}
    for key in (keys[1], keys[3]):
        training.assert_readable([served], key)


def test_a_commit_during_a_compaction_is_no_failure(open_store, states, monkeypatch, caplog):
    served, training = open_store("a", 1), LoggedTraining(states)
    key = training.write_chains([served], 2)
    connect_to_replayer = compaction.connect_to_replayer

    def commit_and_connect():
        served.store.apply_retain(build_retain(1, training.write_step([served], snapshots=states)))
        return connect_to_replayer()

    monkeypatch.setattr(compaction, "connect_to_replayer", commit_and_connect)
    compaction.compact_logs(served.store, build_retain(1, key))
    assert not caplog.records and not served.losses
    assert served.get_holdings() == {StateKey(3, 1): sorted(states)}


def test_the_scrub_drops_a_stored_log_that_fails_replay(open_store, states, monkeypatch):
    monkeypatch.setattr("soapstone.storage.resting_chains.MIN_REST_SECONDS", 0)
    served, key = open_store("a", 1), StateKey(3, 1)
    LoggedTraining(states).write_chains([served], 2)
    gradients = {1: AppliedGradient(np.ones(1000, np.float32), (0.5,) * 9)}
    write_states([served], key, states, gradients=gradients)
    with closing(StoreService(served.store, SECRET, 0.01)):
        wait_until(lambda: served.losses)
    assert [loss.has_failed_replay for loss in served.losses] == [True]
    holdings = served.get_holdings()
    assert holdings[key] == [0, 2, 7] and holdings[StateKey(2, 1)] == sorted(states)

"""In seeded random histories, no compaction loses a committed, pinned or pending step."""

import random
import shutil
import socket
import threading
from contextlib import closing, contextmanager

import pytest

from soapstone.storage import compaction, replay_check
from soapstone.storage.copying import copy_chunks
from soapstone.transport.connection import Connection
from tests.support import stores

ELEMENT_COUNTS = {0: 3000, 1: 3000, 2: 5001, 3: 2500, 4: 7}
FREE_BYTE_COUNTS = (0, 45_000, 70_000, 120_000, 1 << 30)
MAX_PIN_COUNT = 3


@contextmanager
def start_replay_thread(store):
    """Replace the child process, whose start takes a second."""
    parent, child = map(Connection, socket.socketpair())
    with closing(child):
        thread = threading.Thread(target=replay_check._serve_store, args=[child])
        thread.start()
        with closing(parent):
            yield parent
        thread.join()


class RandomHistory:
    """Changes the store `served`. `source` has every step, and is never compacted."""

    def __init__(self, directory, seed):
        self._random = random.Random(seed)
        self._training = stores.LoggedTraining(stores.generate_states(ELEMENT_COUNTS))
        self.served = stores.ServedStore(directory / "a")
        self._source = stores.ServedStore(directory / "b")
        self._generation = 0
        self._fence_stores()
        self._confirmed_key = self._training.write_chains([self.served, self._source], 1)
        self._pending_key = None
        self._pinned_keys = []
        self._apply_retain()

    def close(self):
        self.served.close()
        self._source.close()

    def run_action(self):
        weights = {
            self._advance_step: 14,
            self._compact_logs: 6,
            self._change_pins: 3,
            self._start_generation: 1,
            self._restart_store: 1,
        }
        self._random.choices(list(weights), list(weights.values()))[0]()
        for key in filter(None, (self._confirmed_key, self._pending_key, *self._pinned_keys)):
            self._training.assert_readable([self.served], key)
        assert not self.served.losses

    def _advance_step(self):
        """Commit the pending step, and mostly write the next: directly, or as a copy of chains."""
        if self._pending_key is not None:
            self._confirmed_key = self._pending_key
            self._pending_key = None
            self._apply_retain()
            if self._random.random() < 0.3:
                return
        numbers = self._random.sample(sorted(ELEMENT_COUNTS), len(ELEMENT_COUNTS))
        split_index = self._random.randrange(len(numbers))
        is_copied = self._random.random() < 0.15
        self._pending_key = self._training.write_step(
            [self._source] if is_copied else [self._source, self.served],
            [number for number in numbers if self._random.random() < 0.15],
            self._generation,
            base_key=self._confirmed_key,
            groups=[
                sorted(part) for part in (numbers[:split_index], numbers[split_index:]) if part
            ],
        )
        if is_copied:
            copy = stores.build_copy([self._source], self._pending_key, numbers, self._generation)
            copy_chunks(self.served.store, copy, stores.SECRET, threading.Event())

    def _compact_logs(self):
        usage = shutil.disk_usage("/")._replace(free=self._random.choice(FREE_BYTE_COUNTS))
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(shutil, "disk_usage", lambda _: usage)
            patch.setattr(compaction, "connect_to_replayer", start_replay_thread)
            for _ in range(self._random.randint(1, 3)):
                if compaction.compact_logs(self.served.store, self._retain):
                    self._apply_retain()

    def _change_pins(self):
        keys = sorted({*self._pinned_keys, self._confirmed_key})
        if len(keys) > MAX_PIN_COUNT or self._random.random() < 0.2:
            keys.remove(self._random.choice(keys))
        self._pinned_keys = keys
        self._apply_retain()

    def _start_generation(self):
        if self._pending_key is not None:
            self._pending_key = None
            self._training.history.pop()
        self._fence_stores()
        self._apply_retain()

    def _restart_store(self):
        self.served.close()
        self.served = stores.ServedStore(self.served.directory)

    def _fence_stores(self):
        self._generation += 1
        for served in (self.served, self._source):
            served.apply_fence(self._generation)

    def _apply_retain(self):
        pinned = tuple(self._pinned_keys)
        self._retain = stores.build_retain(self._generation, self._confirmed_key, pinned)
        self.served.store.apply_retain(self._retain)


@pytest.mark.parametrize("seed", range(12))
def test_no_compaction_loses_a_retained_step(tmp_path, caplog, seed):
    with closing(RandomHistory(tmp_path, seed)) as history:
        for _ in range(80):
            history.run_action()
    assert "is not compacted" not in caplog.text

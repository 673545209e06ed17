"""Open bugs of the chunk store."""

import shutil
from contextlib import closing

import pytest

from soapstone.storage.compaction import compact_logs
from tests.support.stores import LoggedTraining, ServedStore, build_retain, generate_states


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only whole segments are deleted")
def test_a_log_is_compacted_with_room_for_one_chunk(tmp_path, monkeypatch):
    states = generate_states(dict.fromkeys(range(4), 10_000))
    with closing(ServedStore(tmp_path / "a")) as served:
        served.apply_fence(1)
        retain = build_retain(1, LoggedTraining(states).write_chains([served], 8))

        def count_used_bytes():
            return sum(path.stat().st_blocks * 512 for path in served.list_files("*"))

        used_bytes, usage = count_used_bytes(), shutil.disk_usage(tmp_path)
        total_bytes = used_bytes + 2 * 12 * 10_000
        monkeypatch.setattr(
            shutil, "disk_usage", lambda _: usage._replace(free=total_bytes - count_used_bytes())
        )
        for _ in range(2 * len(states)):
            compact_logs(served.store, retain)
            served.store.apply_retain(retain)
        assert count_used_bytes() < used_bytes

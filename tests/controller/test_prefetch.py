"""A standby's takeover reads and decodes no large specification."""

import asyncio
from contextlib import closing

from soapstone.controller.log.stored_log import StoredLog
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.options import ControllerOptions, EtcdOptions
from soapstone.controller.records import specification
from soapstone.controller.term import prefetch
from soapstone.controller.term.election import Controller
from soapstone.controller.upgrade.migration import upgrade_store
from soapstone.protocol.identity import hash_bytes
from tests.support.controllers import SECRET, TIMEOUTS, TOKEN
from tests.support.metadata_writes import build_blob, build_sweep_job, build_write
from tests.support.recording_store import RecordingStore


def test_a_standby_takes_over_with_the_specifications_that_it_has_followed(tmp_path, monkeypatch):
    monkeypatch.setattr(prefetch, "MIN_INTERVAL_SECONDS", 0.01)
    # The store has no log yet, and only such a takeover reads its first keys.
    monkeypatch.setattr(StoredLog, "has_entries", lambda _: True)
    options = ControllerOptions(
        directory=tmp_path,
        secret=SECRET,
        token=TOKEN,
        timeouts=TIMEOUTS,
        etcd=EtcdOptions(endpoints=()),
    )
    store = RecordingStore(tmp_path / "db")
    active = Metadata(store)
    metadata = Metadata(store)
    standby = Controller("standby", options, metadata, None)
    upgrade_store(store)
    term = active.begin_term(active.read_leadership(), "active")

    async def write_job(job_id, previous, blob):
        write = build_write(job_id, previous, blob)
        active.write_record(term, write)
        while hash_bytes(blob) not in metadata.prefetched:
            active.write_pulse(term)
            await asyncio.sleep(0.01)
        return write.record

    async def fail_over():
        task = asyncio.create_task(standby.run())
        first = await write_job("job-a", None, build_blob(0, "a"))
        await write_job("job-b", None, build_blob(1, "b"))
        await write_job("job-a", first, build_blob(2, "c"))
        assert len(metadata.prefetched) == 2
        store.read_keys = ()
        monkeypatch.setattr(specification, "_decode_blob", None)
        while standby.active is None:
            await asyncio.sleep(0.01)
        assert not [key for key in store.read_keys if key.startswith(("blobs/", "file-lists/"))]
        jobs = {key: machine.job for key, machine in standby.active.coordinator.jobs.items()}
        assert jobs == {"job-a": build_sweep_job(2, "c"), "job-b": build_sweep_job(1, "b")}
        assert not metadata.prefetched
        task.cancel()

    with closing(store):
        asyncio.run(asyncio.wait_for(fail_over(), 60))

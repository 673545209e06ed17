"""An export does not overtake the pass that applies verdicts to the archived jobs."""

import pytest
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from soapstone.controller.archive import archiver, takeover
from soapstone.controller.metadata.store import Transaction
from soapstone.controller.verdicts import tracker
from soapstone.protocol.record import JobRecord
from soapstone.spec.job import Ancestor
from tests.support.ended_jobs import write_finished_jobs
from tests.support.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController


def update_stored_record(store, job_id, **changes):
    record = decode(store.read_value(f"jobs/{job_id}"), type=JobRecord)
    store.apply(Transaction(puts={f"jobs/{job_id}": encode(replace(record, **changes))}))


@pytest.mark.parametrize(
    "changes", [{"wrong_step": 2}, {"suspect_steps": (2, 3)}], ids=["wrong", "suspect"]
)
def test_a_pin_has_the_verdict_of_an_archived_ancestor(tmp_path, monkeypatch, changes):
    with ThreadedController(tmp_path) as controller:
        parent_id, child_id = write_finished_jobs(controller.store, (), build_job(), 2)
        update_stored_record(controller.store, parent_id, **changes)
        ancestors = (Ancestor(parent_id, 5),)
        update_stored_record(controller.store, child_id, start_step=5, ancestors=ancestors)
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    monkeypatch.setattr(takeover, "MAX_SURPLUS_JOBS", 0)
    monkeypatch.setattr(tracker, "ENTRIES_PER_ADVANCE", 0)
    with ThreadedController(tmp_path) as controller:
        assert controller.client.get_status(child_id).state == "finished"
        status, body = controller.send_request("PUT", f"/jobs/{child_id}/pins/export", b"{}")
        assert (status, b"needs an explicit --step" in body) == (400, True)

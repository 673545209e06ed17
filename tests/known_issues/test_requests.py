"""Open bugs of a controller's start."""

import pytest

from tests.support.metadata_writes import build_sweep_job
from tests.support.recording_store import RecordingStore
from tests.support.threaded_controller import ThreadedController


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a term begins with all lists loaded")
def test_a_restarted_controller_serves_before_it_has_read_the_lists_of_waiting_jobs(tmp_path):
    with ThreadedController(tmp_path) as controller:
        for corpus in "abc":
            controller.client.submit_job(build_sweep_job(0, corpus))
    store = RecordingStore(tmp_path / "metadata.sqlite")
    with ThreadedController(tmp_path, store):
        assert len([key for key in store.read_keys if key.startswith("file-lists/")]) < 3

"""`doctor` counts only the standbys that could take over."""

from soapstone.controller.metadata.store import DeposedError, MetadataUnavailableError
from soapstone.operations.controller_checks import assess_controllers, probe_controllers
from tests.support.commands import wait_until
from tests.support.threaded_controller import ThreadedController


def test_doctor_reports_a_standby_that_does_not_reach_the_metadata(tmp_path, monkeypatch):
    def refuse_read(*_):
        raise MetadataUnavailableError("etcd is unavailable")

    def list_messages():
        findings = assess_controllers(probe_controllers([controller.address], None))
        return [item.message for item in findings if "do not reach the metadata" in item.message]

    with ThreadedController(tmp_path) as controller:
        assert not list_messages()
        monkeypatch.setattr(controller.store, "read_stored", refuse_read)
        controller.call_in_loop(lambda active: active._end_term(DeposedError("deposed")))
        wait_until(list_messages)

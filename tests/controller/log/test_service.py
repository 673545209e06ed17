"""A controller's thread and HTTP routes while its witnesses are absent."""

from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from soapstone.controller.log.state_file import StateFile
from soapstone.controller.log.witness_sets import NodeRoles
from soapstone.controller.metadata.store import MetadataUnavailableError, Transaction
from soapstone.protocol import api
from soapstone.protocol.witness import LogState, Position
from tests.support.commands import wait_until
from tests.support.metadata_log import build_hello, create_replica
from tests.support.threaded_controller import ThreadedController

NAMES = ("node0", "node1")


class Witnesses:
    """Replaces the sessions of `controller`. Only `answering_names` handle requests."""

    def __init__(self, controller):
        self.answering_names = set(NAMES)
        self.service = service = controller.controller.log
        self._replicas = {name: create_replica(name) for name in NAMES}
        controller.call_in_loop(lambda active: setattr(active, "_exchange_log_status", int))
        service.send_to_witness = self._handle_request
        for name, replica in self._replicas.items():
            service.call_soon(service.log.handle_message, name, build_hello(name, replica))
        service.call_soon(service.log.update_nodes, NodeRoles(frozenset(NAMES)))
        wait_until(lambda: sum(item.is_current for item in service.status.witnesses) == len(NAMES))

    def disconnect_node(self, name):
        self.answering_names.remove(name)
        self.service.call_soon(self.service.log.handle_disconnect, name)
        wait_until(lambda: self.service.status.problem)

    def _handle_request(self, name, request):
        if name in self.answering_names:
            answer = self._replicas[name].handle_request(request)
            self.service.call_soon(self.service.log.handle_message, name, answer)


@pytest.fixture
def controller(tmp_path):
    with ThreadedController(tmp_path) as controller:
        yield controller


def test_an_unreleased_write_is_neither_confirmed_nor_read(controller):
    witnesses = Witnesses(controller)
    service = witnesses.service
    service.apply(Transaction(puts={"a/key": b"old", "b/key": b"other"}))
    witnesses.answering_names.remove("node1")
    with ThreadPoolExecutor() as executor:
        write = executor.submit(service.apply, Transaction(puts={"a/key": b"new"}))
        wait_until(lambda: controller.store.read_value("a/key") == b"new")
        assert service.read_value("b/key") == b"other"
        for call in (write.result, lambda: service.read_range("a/", "", 1)):
            with pytest.raises(MetadataUnavailableError, match=r"missing: node1 \(no answer\)"):
                call()
    witnesses.answering_names.add("node1")
    wait_until(lambda: service.status.problem is None)
    assert service.read_value("a/key") == b"new"


def test_commands_are_refused_until_an_operator_drains_the_absent_witness(controller):
    witnesses = Witnesses(controller)
    witnesses.disconnect_node("node1")
    status, body = controller.send_request("POST", "/jobs/job-a/cancel")
    assert status == 503
    assert b"1 of 2 witnesses have answered, and 2 are needed; missing: node1" in body
    assert controller.client.get_metadata_health().log.needed_nodes == ("node1",)
    assert controller.client.list_nodes() == []
    change = msgspec.json.encode(api.DrainChange(("node1",), True))
    assert controller.send_request("POST", "/drains", change, token="wrong")[0] == 401
    assert controller.send_request("POST", "/drains", change)[0] == 503
    wait_until(lambda: [item.name for item in witnesses.service.status.witnesses] == ["node0"])
    assert controller.client.add_user("ada")


def test_the_state_file_keeps_the_highest_state_and_ignores_corruption(tmp_path):
    path = tmp_path / "position"
    state = LogState(log_id="a", position=Position(0, 2, 100))
    lower = LogState(log_id="a", position=Position(0, 1, 900), retired_ids=("long" * 20,))
    file = StateFile(path)
    for item in (
        lower,
        state,
        lower,
        LogState(log_id="b", position=Position(), is_provisional=True),
    ):
        file.record_state(item)
    assert StateFile(path).state == state
    path.write_bytes(path.read_bytes().replace(b"100", b"900", 1))
    assert StateFile(path).state is None

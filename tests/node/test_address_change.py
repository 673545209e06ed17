"""A node whose address changes while it runs."""

from contextlib import closing

import pytest

from soapstone.storage.messages import STORE_LABEL
from soapstone.transport.connection import open_connection
from tests.support.scripted_controller import TIMEOUT_SECONDS, ScriptedController
from tests.support.stores import SECRET

# The file has the local address of the next connection. Only 127.0.0.1 counts as loopback.
PRELUDE = """
import ipaddress, pathlib
from soapstone.transport.channel import Channel
Channel.local_host = property(lambda channel: pathlib.Path({path!r}).read_text())
ipaddress.IPv4Address.is_loopback = property(lambda address: str(address) == "127.0.0.1")
"""


@pytest.mark.parametrize(
    ("new_host", "expected_host"), [("127.0.0.3", "127.0.0.3"), ("127.0.0.1", "127.0.0.2")]
)
def test_the_store_follows_the_address_of_the_node(tmp_path, new_host, expected_host):
    path = tmp_path / "address"
    path.write_text("127.0.0.2")
    with closing(ScriptedController(tmp_path)) as controller:
        controller.start_nodes("a", prelude=PRELUDE.format(path=str(path)), store_only=True)
        session = controller.accept_session()
        assert session.join.store_address[0] == "127.0.0.2"
        path.write_text(new_host)
        session.connection.close()
        address = controller.accept_session().join.store_address
        assert address[0] == expected_host
        open_connection(address, SECRET, STORE_LABEL, TIMEOUT_SECONDS).close()

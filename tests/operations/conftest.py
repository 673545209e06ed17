"""Servers whose processes end with the test."""

import pytest

from tests.support.site_servers import Servers


@pytest.fixture
def servers(tmp_path):
    servers = Servers(tmp_path)
    yield servers
    for address, role in list(servers.processes):
        servers.stop_service(address, role)

"""A controller serves although its own directory has no space for a new file."""

import asyncio
import errno
from unittest.mock import AsyncMock, Mock

from soapstone.controller import server
from soapstone.controller.options import ControllerOptions
from tests.support.controllers import SECRET, TOKEN


def test_a_controller_starts_if_it_cannot_write_its_address(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(server, "write_atomically", Mock(side_effect=OSError(errno.ENOSPC, "full")))
    monkeypatch.setattr(server, "Planners", AsyncMock)
    monkeypatch.setattr(server.Controller, "run", AsyncMock())
    options = ControllerOptions(directory=tmp_path, secret=SECRET, token=TOKEN)
    asyncio.run(server.serve_controller(options))
    server.Controller.run.assert_awaited_once()
    assert f"cannot write {tmp_path / 'address'}" in caplog.text

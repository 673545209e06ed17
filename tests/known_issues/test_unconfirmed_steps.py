"""Ways in which restored metadata is still served too early."""

import asyncio

import pytest

from soapstone.controller.metadata.layout import Metadata
from tests.controller.metadata import test_rollback as rollback


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy looks like an upgrade")
def test_a_restored_directory_of_the_first_release_is_no_restart(tmp_path):
    with rollback.open_store(tmp_path, "old") as store:
        store.apply(rollback.Transaction(puts={"term": rollback.encode(rollback.Term(1, "old"))}))
    with rollback.open_store(tmp_path, "copy") as store:
        store.mark.is_upgraded = True  # A copy has a controller's name and no revision too.
        options = rollback.ControllerOptions(directory=tmp_path, secret="secret", token="token")
        asyncio.run(rollback.Controller("copy", options, Metadata(store), None)._win_election())
        assert rollback.read_rollback(store).cause is not rollback.RollbackCause.RESTART

"""The backup of a job that the cluster does not know belongs to an account, not to a name."""

import pytest

from soapstone.client import Client
from soapstone.protocol.api import BackupDescription
from soapstone.spec.errors import InputError
from soapstone.spec.job import InitialState
from tests.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController


def test_only_the_account_that_a_backup_names_can_use_it(tmp_path):
    async def describe_backup(url, user):
        return BackupDescription(build_job(), 1, InitialState((), (), (), "0"), *owner)

    url = f"{tmp_path}/job-0123456789ab/step-1"
    with ThreadedController(tmp_path, data_roots=(str(tmp_path),)) as controller:
        active = controller.controller.active
        active.backup_reader.describe_backup = describe_backup
        ada = Client(controller.address, controller.client.add_user("ada"))
        for owner in [(None,), ("ada",)]:  # noqa: B007
            with pytest.raises(InputError, match="only an operator"):
                ada.get_backup(url)
            assert controller.client.get_backup(url).step == 1
        owner = ("ada", active.coordinator.queue.registry.account_ids["ada"])
        assert ada.get_backup(url).step == 1
        controller.client.remove_user("ada")
        with pytest.raises(InputError, match="only an operator"):
            Client(controller.address, controller.client.add_user("ada")).get_backup(url)

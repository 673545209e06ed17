"""The backup of a job that the cluster does not know belongs to an account, not to a name."""

import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.protocol.api import BackupDescription, Specification
from soapstone.spec.errors import InputError
from soapstone.spec.job import InitialState, InputFile
from tests.support.simulation.training import build_job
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


def test_an_update_needs_no_backup_that_the_job_already_names(tmp_path):
    async def describe_backup(url, user):
        if is_deleted:
            raise InputError(f"{url} is no backup")
        return BackupDescription(build_job(), 1, InitialState((), (), (), "0"), "ada", account_id)

    def build_specification(step, name):
        weights = (InputFile(f"{tmp_path}/job-0123456789ab/step-{step}/model.safetensors", 1, "0"),)
        return Specification(
            build_job(name=name, model=replace(build_job().model, weights=weights))
        )

    with ThreadedController(tmp_path, data_roots=(str(tmp_path),)) as controller:
        active = controller.controller.active
        active.backup_reader.describe_backup = describe_backup
        ada = Client(controller.address, controller.client.add_user("ada"))
        account_id = active.coordinator.queue.registry.account_ids["ada"]
        is_deleted = False
        job_id = ada.submit_job(build_specification(1, "old").job)
        is_deleted = True
        assert ada.update_job(job_id, build_specification(1, "new")).name == "new"
        with pytest.raises(InputError, match="step-2 is no backup"):
            ada.update_job(job_id, build_specification(2, "new"))

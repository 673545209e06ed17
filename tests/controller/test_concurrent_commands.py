"""No acknowledged change is lost to a concurrent one, and a reused user name inherits nothing."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from soapstone.cli.jobs import run_update
from soapstone.cli.operators import update_user
from soapstone.client import Client, UpdateConflictError
from soapstone.jobs.update import update_settings
from soapstone.protocol.api import Planning
from soapstone.protocol.registry import Limits
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.support.controllers import TOKEN, ControllerProcess
from tests.support.simulation.training import build_job

pytestmark = pytest.mark.process


@pytest.fixture(scope="module")
def controller(tmp_path_factory):
    directory = tmp_path_factory.mktemp("controller")
    with ControllerProcess(directory, data_roots=(str(directory),)) as process:
        yield process


@pytest.fixture
def client(controller, monkeypatch):
    monkeypatch.setenv("SOAPSTONE_TOKEN", TOKEN)
    return controller.client


def rename_job(specification, name):
    return replace(specification, job=replace(specification.job, name=name))


def test_simultaneous_updates_of_different_keys_all_apply(controller, client):
    job_id = client.submit_job(build_job())
    with ThreadPoolExecutor() as executor:
        for value in range(1, 61):
            overrides = (f"name=n{value}", f"checkpoint.keep_every={value}")
            list(
                executor.map(
                    lambda o: run_update(job_id, [o], address=controller.address), overrides
                )
            )
            job = client.get_job(job_id)
            assert (job.name, job.checkpoint.keep_every) == (f"n{value}", value)


def test_simultaneous_updates_of_different_limits_all_apply(controller, client):
    client.add_user("ada")
    with ThreadPoolExecutor() as executor:
        for value in range(1, 61):
            changes = ({"node_quota": str(value)}, {"storage_quota": f"{value}KiB"})
            list(
                executor.map(lambda c: update_user("ada", address=controller.address, **c), changes)
            )
            expected = Limits(node_quota=value, storage_quota_bytes=1024 * value)
            assert client.list_users()["ada"] == expected


def test_an_update_from_a_stale_read_is_refused(controller, client):
    job_id = client.submit_job(build_job())
    stale = client.get_specification(job_id)
    client.update_job(job_id, rename_job(stale, "first"))
    client.update_job(job_id, rename_job(stale, "second"))  # Its own update is no conflict.
    Client(controller.address, TOKEN).update_job(job_id, rename_job(stale, "other"))
    with pytest.raises(UpdateConflictError, match="has changed job\\.name since it was read"):
        client.update_job(job_id, rename_job(stale, "third"))
    assert client.get_status(job_id).name == "other"


def test_an_update_changes_only_what_it_names(controller, client):
    job_id = client.submit_job(build_job(), strategy="random", search_seed=5)
    for options, expected in [
        ({"search_seed": 3}, Planning("random", 3)),
        ({"strategy": "search"}, Planning("search", 3)),
        ({"overrides": ["name=renamed"]}, Planning("search", 3)),
        ({"search_seed": 0}, Planning("search", 0)),
    ]:
        run_update(job_id, address=controller.address, **options)
        assert client.get_specification(job_id).planning == expected


def test_a_stored_job_with_too_many_kept_steps_can_be_renamed():
    job = update_settings(build_job(checkpoint=Checkpoint(keep_latest=154)), ["name=renamed"])
    assert (job.name, job.checkpoint.keep_latest) == ("renamed", 64)


def test_a_new_account_inherits_nothing_from_a_removed_one_of_its_name(controller, client):
    first = Client(controller.address, client.add_user("alex"))
    job_id = first.submit_job(build_job(), idempotency_key="key")
    first.cancel_job(job_id)
    client.remove_user("alex")
    second = Client(controller.address, client.add_user("alex"))
    for command in (second.delete_job, second.resume_job, lambda key: second.pin_step(key, "pin")):
        with pytest.raises(InputError, match="belongs to a removed account of that name"):
            command(job_id)
    own_id = second.submit_job(build_job(), idempotency_key="key")
    assert own_id != job_id
    renewed = Client(controller.address, client.replace_token("alex"))
    assert renewed.submit_job(build_job(), idempotency_key="key") == own_id
    assert renewed.cancel_job(own_id).user == "alex"

"""Only its owner can use a backup, and a job is not deleted before its last one."""

import shutil
import stat
from pathlib import Path

import pytest
from msgspec.structs import replace

from soapstone.cli.origin import OriginOptions
from soapstone.client import Client
from soapstone.jobs.backup import read_backup
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.support.commands import wait_until
from tests.support.local_clusters import start_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A cluster on which ada's finished job was deleted. `backup` is that of its last step."""
    with start_cluster(tmp_path_factory.mktemp("backups")) as cluster:
        cluster.ada_token = cluster.operator.add_user("ada")
        cluster.ada = Client(cluster.address, cluster.ada_token, 120)
        cluster.bob = Client(cluster.address, cluster.operator.add_user("bob"), 120)
        backup_url = cluster.directory / "data/backups"
        job = replace(cluster.job, checkpoint=Checkpoint(backup_url=str(backup_url)))
        job_id = cluster.ada.submit_job(job)
        wait_until(lambda: cluster.ada.get_status(job_id).is_final)
        cluster.ada.delete_job(job_id)
        cluster.backup = backup_url / job_id / f"step-{job.last_step}"
        yield cluster


def build_resumed_job(cluster, backup):
    job_path = cluster.directory / "data/job.toml"
    job = resolve_job(job_path, ["steps=6"], origin=(backup.job, backup.step))
    return replace(job, initial_state=backup.state)


def test_the_last_backup_is_complete_and_closed_to_other_unix_accounts(cluster):
    assert (cluster.backup / "state.json").is_file()
    for path in (cluster.backup.parent, *cluster.backup.parent.rglob("*")):
        assert path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0, path


def test_the_owner_resumes_without_read_permission(cluster, monkeypatch):
    get_status = Path.stat

    def refuse_backup(path, **keywords):
        if cluster.backup.parent in path.parents:
            raise PermissionError(13, "Permission denied")
        return get_status(path, **keywords)

    monkeypatch.setattr(Path, "stat", refuse_backup)
    monkeypatch.setenv("SOAPSTONE_TOKEN", cluster.ada_token)
    options = OriginOptions(str(cluster.backup), None, cluster.address, None)
    with options.open_origin(is_submission=True) as backup:
        job_id = cluster.ada.submit_job(build_resumed_job(cluster, backup))
    wait_until(lambda: cluster.ada.get_status(job_id).is_final)
    assert cluster.ada.get_status(job_id).step == 6


def test_another_user_can_name_the_backup_in_no_way(cluster):
    backup = read_backup(cluster.backup)
    (weights,) = backup.state.weights
    link = cluster.directory / "data/link.safetensors"
    link.symlink_to(weights.url)
    detour = weights.url.replace("/step-", "/other/../step-")
    with pytest.raises(InputError, match="another user's backup"):
        cluster.bob.submit_job(build_resumed_job(cluster, backup))
    with pytest.raises(InputError, match="another user's backup"):
        cluster.bob.get_backup(str(cluster.backup))
    for url in (weights.url, str(link), detour):
        model = replace(cluster.job.model, weights=(replace(weights, url=url),))
        with pytest.raises(InputError, match=r"model\.init_from: .* backup"):
            cluster.bob.submit_job(replace(cluster.job, model=model))


def test_the_backup_of_an_unknown_job_belongs_to_the_user_that_it_names(cluster):
    path = cluster.directory / "data/imported/job-0123456789ab" / cluster.backup.name
    shutil.copytree(cluster.backup, path)
    with pytest.raises(InputError, match="belongs to ada"):
        cluster.bob.submit_job(build_resumed_job(cluster, read_backup(path)))
    assert cluster.ada.get_backup(str(path)).state == read_backup(path).state

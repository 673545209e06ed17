"""Job files resolve to jobs, and resolved jobs are compared by their mathematics."""

import shutil

import msgspec
import pytest

from soapstone.jobs.compare import format_changes, list_changes
from soapstone.jobs.resolve import resolve_job
from soapstone.jobs.update import update_settings
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job, Resources
from tests.support.commands import write_job_file

SAMPLE_COUNT = 249  # 8,000 tokens in samples of 32 inputs.


@pytest.fixture
def job_path(tmp_path):
    return write_job_file(tmp_path / "jobs [1]")


def test_paths_are_relative_to_the_job_file(job_path, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    relative_path = job_path.relative_to(tmp_path)
    job = resolve_job(relative_path, ["data.paths=*.bin", "checkpoint.backup_url=../backups"])
    assert [file.file.url for file in job.data.files] == [str(job_path.parent / "tokens.bin")]
    assert job.checkpoint.backup_url == str(tmp_path / "backups")
    assert (job.name, job.data.sample_count, job.last_step) == ("job", SAMPLE_COUNT, 4)
    assert msgspec.json.decode(msgspec.json.encode(job), type=Job) == job


@pytest.mark.parametrize(
    ("override", "last_step", "last_positions"),
    [
        ("tokens=512", 2, range(8, 16)),
        ("tokens=513", 3, range(16, 24)),
        ("epochs=2", 63, range(496, 2 * SAMPLE_COUNT)),
    ],
)
def test_length(job_path, override, last_step, last_positions):
    job = resolve_job(job_path, [override])
    assert (job.last_step, job.get_positions(last_step)) == (last_step, last_positions)


def test_defaults_are_pinned_by_the_previous_resolution(job_path):
    unset = ["training.token_block=", "training.feature_block="]
    job = resolve_job(job_path, unset)
    pinned = resolve_job(job_path, unset, resolve_job(job_path))
    assert (job.token_block, job.feature_block) == (32, 32)
    assert (pinned.token_block, pinned.feature_block) == (8, 16)


def test_continuation_keeps_the_data_position(job_path):
    origin = (resolve_job(job_path), 3)
    job = resolve_job(job_path, ["epochs=1", "training.global_batch_size=100"], origin=origin)
    assert (job.start_step, job.last_step, job.get_positions(4)) == (3, 6, range(24, 124))
    job = resolve_job(job_path, ["data.sequence_length=16"], origin=origin)
    assert job.get_positions(4) == range(8)
    with pytest.raises(InputError, match="steps = 3: leaves nothing to train after step 3"):
        resolve_job(job_path, ["steps=3"], origin=origin)
    with pytest.raises(InputError, match=r"cannot change the model: training\.feature_block"):
        resolve_job(job_path, ["training.feature_block=8"], origin=origin)


def test_changes_are_named_by_key(job_path, tmp_path):
    job = resolve_job(job_path)
    changed = resolve_job(job_path, ["seed=2", "optimizer.decay_steps=3"])
    expected = "seed (was 1, now 2), optimizer.decay_steps (was unset, now 3)"
    assert format_changes(list_changes(job, changed)) == expected
    other = write_job_file(tmp_path / "other", config={"hidden_size": 96}, token_count=8001)
    keys = [change.key for change in list_changes(job, resolve_job(other))]
    assert keys == ["model.config.hidden_size", "data.paths"]


def test_names_resources_and_locations_are_not_mathematics(job_path, tmp_path):
    moved_path = shutil.copytree(job_path.parent, tmp_path / "moved") / "job.toml"
    moved = resolve_job(moved_path, ["name=other", "resources.priority=3", "tokens=1024"])
    assert list_changes(resolve_job(job_path), moved) == []


def test_update_changes_only_scheduling_keys(job_path):
    job = resolve_job(job_path, ["resources.time_limit=2h", "resources.max_nodes=4"])
    updated = update_settings(job, ["resources.min_nodes=3", "name=b", "checkpoint.keep_every=5"])
    assert updated.resources == Resources(min_nodes=3, max_nodes=4, time_limit_seconds=7200)
    assert (updated.name, updated.checkpoint.keep_every) == ("b", 5)
    with pytest.raises(InputError, match=r"exceeds resources\.max_nodes = 4"):
        update_settings(job, ["resources.min_nodes=5"])
    with pytest.raises(InputError, match="seed=2: only name"):
        update_settings(job, ["seed=2"])

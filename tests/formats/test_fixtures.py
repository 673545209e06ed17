"""The files of every release still open, and training continues from them to the stored digests.

A failure here means that users' stored state would be lost. Never rewrite a fixture to pass.
"""

import contextlib
import re
import shutil
from pathlib import Path

import msgspec
import pytest

from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.upgrade.migration import upgrade_store
from soapstone.protocol.messages import Fence
from soapstone.protocol.ranges import iterate_chunks
from soapstone.spec.plan import Plan
from soapstone.storage.store import ChunkStore
from tests.support import fixture_job
from tests.support.commands import get_refusal, read_json, read_steps, run_command
from tests.support.commit_gate import get_metadata_path
from tests.support.fixture_job import NODE_OPTIONS, SNAPSHOT_INTERVALS

pytestmark = pytest.mark.process

FIXTURE_PATHS = sorted(fixture_job.FIXTURES_PATH.iterdir(), key=lambda path: int(path.name))


@pytest.fixture(params=FIXTURE_PATHS, ids=lambda path: f"set{path.name}")
def expected(request, tmp_path):
    """The content of `expected.json`. The working directory has a copy of the fixtures."""
    with fixture_job.extract_fixtures(request.param, tmp_path):
        yield read_json(request.param / "expected.json")


def check_digests(directory, expected, first_step):
    actual = {str(row["step"]): row["digest"] for row in read_steps(directory)}
    last_step = max(map(int, expected["digests"]))
    assert list(actual) == [str(step) for step in range(first_step, last_step + 1)]
    for step, digest in expected["digests"].items():
        assert int(step) < first_step or actual[step] == digest


def check_metadata(directory, expected):
    """Return the job's record."""
    with contextlib.closing(SqliteStore(get_metadata_path(directory))) as store:
        upgrade_store(store)
        metadata = Metadata(store)
        ((record, _),) = metadata.load_jobs()
        assert (record.state, record.step) == ("running", expected["stored_step"])
        assert [pin.stored.step for pin in record.pins] == [expected["kept_step"]]
        assert [node.name for node in metadata.read_nodes()] == ["node0", "node1"]
        assert metadata.load_registry().get_limits(fixture_job.USER_NAME).node_quota == 3
    return record


def check_store(directory, record):
    """Assert that this store alone has every chunk, so that no other copy hides a failure."""
    copy = shutil.copytree(directory, Path(directory.name))
    with contextlib.closing(ChunkStore(copy, None, 600, pytest.fail)) as store:
        assert store.identity.disk_id == read_json(directory / "identity.json")["disk_id"]
        inventory = store.apply_fence(Fence(job_id=record.job_id, generation=0))
        assert inventory.store_generation == record.generation
        assert inventory.confirmed == record.latest.checkpoint
        assert all(map(store.reader.verify_chunk, store.list_chunks()))
    for stored in record.list_checkpoints():
        holdings = [item for item in inventory.holdings if item.key == stored.checkpoint.key]
        numbers = sorted(number for item in holdings for number in iterate_chunks(item.chunks))
        assert numbers == list(range(stored.checkpoint.chunk_count))


def check_resumption(expected, name):
    directory, step = Path(name), expected["stored_step"]
    record = check_metadata(directory, expected)
    for node_name in ("node0", "node1"):
        check_store(directory / "state" / node_name, record)
    assert (
        f"resuming after step {step}" in run_command(*fixture_job.list_train_arguments(name)).stdout
    )
    check_digests(directory, expected, first_step=1)
    committed_at = read_steps(directory)[step - 1]["committed_at"]
    assert committed_at == expected["stored_step_committed_at"][name]


@pytest.mark.parametrize("name", SNAPSHOT_INTERVALS)
def test_killed_cluster_resumes_from_its_metadata_and_stores(expected, name):
    check_resumption(expected, name)


@pytest.mark.parametrize(
    "path",
    [item for path in FIXTURE_PATHS for item in sorted(path.iterdir()) if item.is_dir()],
    ids=lambda path: f"set{path.parent.name}-{path.name}",
)
def test_killed_cluster_of_another_job_resumes(tmp_path, path):
    with fixture_job.extract_fixtures(path, tmp_path):
        assert read_json("redo_log/job.json")["precision"] == path.name.partition("-")[0]
        check_resumption(read_json(path / "expected.json"), "redo_log")
        has_masked_tokens = any(row.get("masked_tokens") for row in read_steps("redo_log")[-3:])
        assert has_masked_tokens == path.name.endswith("experts")


def test_full_state_export_continues(expected):
    run_command("train", "job.toml", "--resume-from", "export", "--output", "output", *NODE_OPTIONS)
    check_digests("output", expected, first_step=expected["kept_step"] + 1)


def test_plan_file_runs(expected):
    run_command("train", "job.toml", "--plan", "plan.json", "--output", "output", *NODE_OPTIONS)
    check_digests("output", expected, first_step=1)
    given, used = (
        msgspec.json.decode(Path(name).read_bytes(), type=Plan)
        for name in ("plan.json", "output/plan.json")
    )
    assert used.strategy == given.strategy
    assert len(used.strategy.stages) == len(read_json("plan.json")["strategy"]["stages"]) > 1


@pytest.mark.parametrize(
    ("name", "options"),
    [("plan.json", ("--plan", "plan.json")), ("export/state.json", ("--resume-from", "export"))],
)
def test_file_of_an_unknown_version_is_refused(expected, name, options):
    Path(name).write_bytes(msgspec.json.encode(read_json(name) | {"version": 999}))
    message = get_refusal("train", "job.toml", "--output", "output", *options)
    assert options[1] in message and "999" in message and "version" in message


def test_current_versions_have_fixtures_and_are_documented():
    versions = fixture_job.get_current_versions()
    assert read_json(FIXTURE_PATHS[-1] / "expected.json")["versions"] == versions
    page = (Path(__file__).parents[2] / "docs/formats.md").read_text()
    documented = {name: int(n) for name, n in re.findall(r"^\| ([\w -]+) \| (\d+) \|", page, re.M)}
    assert documented.items() >= versions.items()

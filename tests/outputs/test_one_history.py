"""The files of an output directory describe the committed history of one job."""

import io
import shutil
import threading
from contextlib import nullcontext
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import MagicMock, create_autospec

import pytest
from msgspec.structs import replace
from tensorboard.backend.event_processing.plugin_event_accumulator import EventAccumulator
from tensorboard.util.tensor_util import make_ndarray
from typer.testing import CliRunner

from soapstone.atomic_files import write_json
from soapstone.cli.connection import JobConnection
from soapstone.cli.main import app
from soapstone.cli.pause_timer import PauseTimer
from soapstone.cli.stored_job import record_submission_key
from soapstone.cli.train_monitor import TrainMonitor
from soapstone.client import Client, ClusterUnavailableError
from soapstone.jobs.resolve import resolve_job
from soapstone.outputs import export
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.follow import JobFollower
from soapstone.outputs.progress import ProgressDisplay
from soapstone.outputs.step_log import StepLog
from soapstone.outputs.summary import Summary
from soapstone.planner.planning import plan_job
from soapstone.protocol.api import JobStatus
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.spec.errors import InputError
from soapstone.spec.metrics import StepMetrics
from tests.support.checkpoints import read_relative_tree
from tests.support.commands import TIMEOUT_SECONDS, read_json, read_steps, write_job_file
from tests.support.engines import build_cluster

REFERENCE = "reference job.toml --threads 1 --output run --set steps="


@pytest.fixture(autouse=True)
def job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("SOAPSTONE_ADDRESS", raising=False)
    return resolve_job(write_job_file(tmp_path))


@pytest.fixture
def directory(tmp_path, job):
    """A locked directory with the steps 1 to 3 of `job`."""
    with OutputDirectory(tmp_path / "output") as directory:
        write_json(directory.job_path, job)
        with StepLog(directory, job) as log:
            log.append_rows(build_rows([1, 2, 3]))
        yield directory


def build_rows(losses):
    return [
        HistoryRow(
            metrics=StepMetrics(step, float(loss), 1.0, 0.5, 100, None),
            digest=f"{loss:032x}",
            generation=1,
            node_count=2,
            committed_at=100.0 + loss,
            step_seconds=1.0,
        )
        for step, loss in enumerate(losses, 1)
    ]


def build_status(**values):
    unset_names = ("reason", "latest", "loss", "tokens_per_second", "plan_id", "copy_count")
    zero_names = ("submitted_at", "start_step", "step_fraction", "recovery_count")
    defaults = dict.fromkeys(unset_names) | dict.fromkeys(zero_names, 0)
    defaults |= {"job_id": "job-1", "name": "job", "state": "running", "is_input_error": False}
    defaults |= {"generation": 1, "last_step": 4, "nodes": (), "peak_memory_bytes": 0}
    return JobStatus(**defaults | values)


def build_client(job, losses):
    client = create_autospec(Client, instance=True)
    client.get_job.return_value = job
    client.get_status.return_value = build_status(step=len(losses))
    client.get_history.side_effect = lambda _, step: build_rows(losses)[step:]
    return client


def build_follower(client, job, directory, **options):
    display = ProgressDisplay(job, io.StringIO())
    return JobFollower(client, "job-1", job, directory, display, **options)


def invoke_command(line):
    return CliRunner().invoke(app, line.split()).exception


def test_train_refuses_the_state_of_another_cluster():
    Path("run/state/node0").mkdir(parents=True)
    Path("run/state/token").write_text("token")
    expected = read_relative_tree(Path("run"))
    assert "state of another cluster" in str(invoke_command("train job.toml --output run"))
    assert read_relative_tree(Path("run")) == expected


@pytest.mark.parametrize("logged_step_count", [0, 1, 3])
def test_the_log_of_a_successor_has_the_steps_of_its_sealed_predecessors(
    job, directory, logged_step_count
):
    with StepLog(directory, job) as log:
        log.remove_steps_after(logged_step_count)
    histories = {
        "job-a": build_rows([1, 2, 7]),  # Its successor has started from an earlier, kept step.
        "job-b": build_rows([1, 2, 3])[2:],
        "job-1": build_rows([1, 2, 3, 4])[3:],
    }
    client = build_client(job, [])
    client.get_status.return_value = build_status(start_step=3, step=4)
    client.list_jobs.return_value = [
        build_status(job_id="job-a", step=3, successor_job_id="job-b"),
        build_status(job_id="job-b", start_step=2, step=3, successor_job_id="job-1"),
    ]
    client.get_history.side_effect = lambda job_id, after_step=0: histories[job_id]
    with build_follower(client, job, directory, owns_log=True) as follower:
        follower.poll()
    lines = read_steps(directory.path)
    assert [(line["step"], line["loss"]) for line in lines] == [(1, 1), (2, 2), (3, 3), (4, 4)]


@pytest.mark.parametrize("losses", [[], [1], [1, 7], [1, 7, 8, 9], [6, 7]])
def test_train_removes_lines_of_another_history(job, directory, losses):
    with build_follower(build_client(job, losses), job, directory, owns_log=True) as follower:
        follower.poll()
    assert [line["loss"] for line in read_steps(directory.path)] == losses


def test_train_keeps_later_lines_until_the_job_trains_on(job, directory):
    client = build_client(job, [1])
    client.get_status.return_value = build_status(step=1, state="paused")
    with build_follower(client, job, directory, owns_log=True) as follower:
        follower.poll()
        assert [line["loss"] for line in read_steps(directory.path)] == [1, 2, 3]
        client.get_status.return_value = build_status(step=2, state="starting")
        client.get_history.side_effect = lambda _, step: build_rows([1, 2])[step:]
        follower.poll()
    assert [line["loss"] for line in read_steps(directory.path)] == [1, 2]


def test_a_job_behind_its_stores_is_told_to_recover(tmp_path):
    display = MagicMock()
    cluster = SimpleNamespace(check_running=list, list_new_exits=list, exited_members=[])
    monitor = TrainMonitor(cluster, tmp_path, pause_timeout_seconds=100)
    reason = "`soapstone recover --accept-loss` continues from the stores"
    for _ in range(2):
        monitor.check_cluster(
            build_status(state="paused", reason=reason, step=1, copy_count=0), display
        )
    assert f"recover --directory {tmp_path.parent} " in display.show_message.call_args.args[0]


def test_train_submits_no_new_job_over_logged_steps(job, directory):
    with pytest.raises(InputError, match="has no job to resume"):
        record_submission_key(directory)


def test_logs_stops_following_a_directory_whose_controller_is_gone(job, monkeypatch):
    client = build_client(job, [])
    client.get_status.side_effect = [build_status(step=0), ClusterUnavailableError("no answer")]
    connection = JobConnection(client, "job-1", is_shared=True)
    monkeypatch.setattr("soapstone.cli.jobs.connect_job", lambda *_: nullcontext(connection))
    assert "has stopped" in str(invoke_command("logs run --follow"))


def test_logs_refuses_lines_of_another_history(job, directory):
    expected = read_relative_tree(directory.path)
    with (
        pytest.raises(InputError, match="step 2 of job-1 has another digest"),
        build_follower(build_client(job, [1, 7, 8, 9]), job, directory) as follower,
    ):
        follower.poll()
    assert read_relative_tree(directory.path) == expected


@pytest.mark.parametrize("shown_step", [3, 4])
def test_a_kill_leaves_no_summary_of_an_earlier_command(job, directory, shown_step):
    """With `shown_step` 4, the command that committed step 4 was killed before it logged that."""
    write_json(directory.summary_path, Summary(1.0, 7.0, 1, 0))
    client = build_client(job, [1, 2, 3, 4])
    client.get_status.return_value = build_status(step=4, state="finished", recovery_count=2)
    client.get_timeline.return_value = None
    with build_follower(client, job, directory, shown_step=shown_step, owns_log=True) as follower:
        follower.poll()
        assert read_json(directory.summary_path)["recovery_count"] == 2


def test_reference_removes_the_plan_of_a_killed_command(job, directory):
    client = build_client(job, [1, 2, 3, 4])
    write_json(directory.plan_path, plan_job(job, build_cluster(2), "data"))
    with build_follower(client, job, directory) as follower:
        follower.poll()
        shutil.copytree(directory.path, "run")
    assert invoke_command(f"{REFERENCE}{job.last_step}") is None
    assert not {"plan.json", "summary.json"} & read_relative_tree(Path("run")).keys()


def test_job_file_follows_an_update(job, directory):
    client = build_client(job, [1, 2, 3])
    with build_follower(client, job, directory) as follower:
        follower.poll()
        client.get_job.return_value = replace(job, skip_steps=(4,))
        client.get_status.return_value = build_status(step=3, generation=2)
        follower.poll()
    assert directory.read_job().skip_steps == (4,)


def test_a_running_tensorboard_shows_the_run_that_replaced_another(job, directory):
    events = EventAccumulator(str(directory.events_path)).Reload()
    directory.steps_path.unlink()
    with StepLog(directory, job) as log:
        log.append_rows(build_rows([6, 7, 8, 9]))
    actual = [make_ndarray(event.tensor_proto) for event in events.Reload().Tensors("loss")]
    assert actual == [6, 7, 8, 9]


def test_reference_never_has_files_of_two_runs(monkeypatch):
    """Each state before a move is one that a kill would leave."""
    assert invoke_command(f"{REFERENCE}1") is None
    write_json(Path("run/summary.json"), Summary(1.0, 1.0, 1, 0))
    old_files = read_relative_tree(Path("run"))
    copies = []

    def copy_before_calls(owner, name):
        function = getattr(owner, name)

        def call_function(*arguments):
            copies.append(shutil.copytree("run", Path(f"killed{len(copies)}")))
            return function(*arguments)

        patch.setattr(owner, name, call_function)

    with monkeypatch.context() as patch:
        # Only another job has other files, and a summary would protect the first from that.
        patch.setattr("soapstone.cli.reference._check_cluster_results", lambda *_: None)
        copy_before_calls(shutil, "move")
        copy_before_calls(Path, "replace")
        assert invoke_command(f"{REFERENCE}2") is None
    names = ("model/model.safetensors", "job.json", "steps.jsonl", "summary.json")
    for copy in (*copies, Path("run")):
        files = read_relative_tree(copy)
        assert len({files[name] == old_files[name] for name in names if name in files}) == 1
        assert invoke_command(f"{REFERENCE}1 --output {copy}") is None


def test_a_pin_is_renewed_while_nothing_is_read(monkeypatch):
    monkeypatch.setattr(export, "RENEWAL_SECONDS", 0.01)
    client = MagicMock()
    renewals = threading.Semaphore(0)
    client.pin_step.return_value.warning = None
    with export.PinnedStep(client, "job-1"):
        client.pin_step.side_effect = lambda *_: renewals.release() or client.pin_step.return_value
        assert all(renewals.acquire(timeout=TIMEOUT_SECONDS) for _ in range(2))
    assert client.method_calls[-1][0] == "unpin_step"


def test_the_pause_timeout_ends_no_running_attempt(tmp_path):
    display = SimpleNamespace(show_message=lambda message: None)
    cluster = SimpleNamespace(check_running=list, list_new_exits=list, exited_members=[])
    monitor = TrainMonitor(cluster, tmp_path, pause_timeout_seconds=0)
    computing = build_status(state="paused", reason="cannot read", step=0, nodes=("node0",))
    for _ in range(3):
        monitor.check_cluster(computing, display)


@pytest.mark.parametrize("later_values", [{"nodes": ()}, {"generation": 2}])
def test_the_pause_timeout_applies_once_that_attempt_has_ended(later_values):
    timer = PauseTimer(0, 120)
    computing = build_status(step=0, nodes=("node0",))
    later = replace(computing, **later_values)
    assert not timer.has_expired(1000, computing)
    assert not timer.has_expired(1001, later)
    assert timer.has_expired(1011, later)

"""`soapstone train` writes its files, survives kills and resumes with the reference's results."""

import contextlib
import os
import shutil
import signal
import stat
from collections import Counter

import psutil
import pytest

from tests.support.commands import (
    BackgroundCommand,
    check_equals_reference,
    get_refusal,
    kill_member,
    read_json,
    read_steps,
    run_command,
    run_reference,
    wait_until_ended,
    write_job_file,
)
from tests.support.commit_gate import block_commit
from tests.support.engines import use_one_cpu

SAMPLE_COUNT = 249
EPOCH_COUNT = 4
LAST_STEP = 125
BOTH_FORMATS = pytest.mark.parametrize("snapshot_interval", [1, 7])


@pytest.fixture(scope="module")
def job_path(tmp_path_factory):
    """A job with dropout and validation, beside `reference`, the reference's output."""
    path = write_job_file(
        tmp_path_factory.mktemp("job"),
        "gpt2",
        epochs=EPOCH_COUNT,
        data={"validation_paths": ["validation.bin"]},
        training={"validate_every": 50},
    )
    (path.parent / "validation.bin").write_bytes((path.parent / "tokens.bin").read_bytes()[:1000])
    run_reference(path)
    return path


@pytest.fixture
def output(tmp_path):
    return tmp_path / "output"


def list_arguments(job_path, output, node_count, *options):
    node_options = ["--nodes", node_count, "--cores-per-node", 1]
    return ["train", job_path, "--output", output, *node_options, *options]


@contextlib.contextmanager
def start_train(job_path, output, node_count, *options, blocked_step=100):
    """Yield the command, and a function that lets the job commit `blocked_step`."""
    arguments = list_arguments(job_path, output, node_count, *options)
    with contextlib.ExitStack() as gate:
        gate.enter_context(block_commit(output, blocked_step))
        with BackgroundCommand(output.parent / "train.log", *arguments) as train:
            yield train, gate.close


def call_on_each(function, processes) -> list:
    """Return the results of `function` for those of `processes` that still exist."""
    results = []
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            results.append(function(process))
    return results


def check_results(job_path, output):
    check_equals_reference(output, job_path.parent / "reference")
    counts = Counter(tuple(sample) for row in read_steps(output) for sample in row["samples"])
    assert counts == {(e, i): 1 for e in range(EPOCH_COUNT) for i in range(SAMPLE_COUNT)}


def test_files_and_processes(job_path, output):
    with start_train(job_path, output, 3) as (train, allow_commits):
        train.wait_for_step(output, 1)
        cluster = read_json(output / "cluster.json")
        processes = train.list_descendants()
        assert stat.S_IMODE((output / "cluster.json").stat().st_mode) == 0o600
        assert [node["name"] for node in cluster["nodes"]] == ["node0", "node1", "node2"]
        leaders = {member["pid"] for member in cluster["controllers"] + cluster["nodes"]}
        assert all(os.getpgid(pid) == pid for pid in leaders)
        arguments = str(call_on_each(psutil.Process.cmdline, processes))
        assert cluster["token"] not in arguments
        assert (output / "state/secret").read_text() not in arguments
        if len(os.sched_getaffinity(0)) >= 3:
            cpu_ids = [i for node in cluster["nodes"] for i in os.sched_getaffinity(node["pid"])]
            assert len(cpu_ids) == len(set(cpu_ids))
        allow_commits()
        train.wait_for_exit()
    wait_until_ended(processes)
    check_results(job_path, output)
    assert not (output / "cluster.json").exists()
    assert f"step {LAST_STEP}/{LAST_STEP}  loss" in train.read_log()
    plan = read_json(output / "plan.json")
    summary = read_json(output / "summary.json")
    assert plan["predicted"].keys() >= {"step_seconds", "peak_memory_bytes", "job_seconds"}
    assert 1 <= plan["node_count"] == read_steps(output)[-1]["node_count"] <= 3
    assert summary.pop("recovery_count") == 0
    assert all(summary[key] > 0 for key in ("tokens_per_second", "step_seconds"))
    assert summary["peak_memory_bytes"] > 2**20

    steps = (output / "steps.jsonl").read_bytes()
    assert run_command("logs", output, "--json").stdout.encode() == steps
    (output / ".export-killed00").mkdir(0o700)
    (output / "model").rename(output / ".export-killed00/model")
    run_command(*list_arguments(job_path, output, 2))
    assert (output / "steps.jsonl").read_bytes() == steps
    assert not (output / ".export-killed00").exists()
    check_results(job_path, output)


@BOTH_FORMATS
def test_node_killed_with_its_disk_deleted(job_path, output, snapshot_interval):
    setting = "--set", f"checkpoint.snapshot_every={snapshot_interval}"
    options = "--strategy", "pipeline", *setting
    with start_train(job_path, output, 4, *options) as (train, allow_commits):
        train.wait_for_step(output, 10)
        node = read_json(output / "cluster.json")["nodes"][1]
        kill_member(node)
        shutil.rmtree(node["directory"])
        allow_commits()
        train.wait_for_exit()
    check_results(job_path, output)
    assert read_json(output / "plan.json")["snapshot_interval"] == snapshot_interval
    assert "node1 was ended by signal 9" in train.read_log()
    assert read_json(output / "summary.json")["recovery_count"] >= 1
    assert [read_steps(output)[index]["node_count"] for index in (0, -1)] == [4, 3]


@BOTH_FORMATS
def test_everything_killed_then_resumed_on_other_nodes(job_path, output, snapshot_interval):
    setting = "--set", f"checkpoint.snapshot_every={snapshot_interval}"
    for node_count, strategy, step in [(4, "fsdp", 10), (4, "fsdp", 30), (1, "data", 50)]:
        options = node_count, "--strategy", strategy, *setting
        with start_train(job_path, output, *options, blocked_step=step + 19) as (train, _):
            train.wait_for_step(output, step)
            processes = [psutil.Process(train.process.pid), *train.list_descendants()]
            call_on_each(psutil.Process.suspend, processes)
            call_on_each(psutil.Process.kill, reversed(processes))
            wait_until_ended(processes)
        with (output / "steps.jsonl").open("ab") as steps:
            steps.write(b'{"step": 7')
    run_command(*list_arguments(job_path, output, 5, "--strategy", "data"))
    check_results(job_path, output)
    assert {row["node_count"] for row in read_steps(output)} == {4, 1, 5}


@pytest.mark.parametrize(("signal_number", "status"), [(signal.SIGKILL, -9), (signal.SIGINT, 130)])
def test_signal_leaves_no_process(job_path, output, signal_number, status):
    with start_train(job_path, output, 2) as (train, _):
        train.wait_for_step(output, 3)
        processes = train.list_descendants()
        os.killpg(read_json(output / "cluster.json")["nodes"][0]["pid"], signal.SIGSTOP)
        train.process.send_signal(signal_number)
        train.wait_for_exit(status)
    wait_until_ended(processes)
    run_command(*list_arguments(job_path, output, 2))
    check_results(job_path, output)


def test_directory_is_locked(job_path, output):
    arguments = list_arguments(job_path, output, 2, "--set", "steps=1000000")
    with BackgroundCommand(output.parent / "train.log", *arguments) as train:
        train.wait_for_step(output, 1)
        assert "another soapstone command" in get_refusal(*arguments)
        train.wait_for_step(output, len(read_steps(output)) + 1)


def test_pause_without_remedy_is_explained(job_path, output):
    with start_train(job_path, output, 2, "--pause-timeout", 1) as (train, allow_commits):
        train.wait_for_step(output, 3)
        kill_member(read_json(output / "cluster.json")["nodes"][0])
        allow_commits()
        train.wait_for_exit(status=1)
    last_line = train.read_log().splitlines()[-1]
    assert "paused after step" in last_line
    assert "node0 was ended by signal 9" in last_line
    run_command(*list_arguments(job_path, output, 2))
    check_results(job_path, output)


def test_job_that_failed_before_its_first_step_is_replaced(tmp_path, output):
    job_path = write_job_file(tmp_path, config={"initializer_range": 1e30})
    result = run_command(*list_arguments(job_path, output, 2), status=1)
    assert "failed after step 0" in result.stderr
    job_path = write_job_file(tmp_path)
    run_command(*list_arguments(job_path, output, 2))
    check_equals_reference(output, run_reference(job_path))


def test_plan_file_is_used(tmp_path, output):
    job_path = write_job_file(tmp_path)
    plan_path = tmp_path / "pipeline.json"
    run_command("plan", job_path, "--nodes", 3, "--strategy", "pipeline", "--output", plan_path)
    assert "needs 3 nodes" in get_refusal(*list_arguments(job_path, output, 2, "--plan", plan_path))
    run_command(*list_arguments(job_path, output, 3, "--plan", plan_path))
    assert read_json(output / "plan.json")["strategy"] == read_json(plan_path)["strategy"]
    check_equals_reference(output, run_reference(job_path))


def test_the_default_node_count_satisfies_min_nodes(tmp_path, output):
    arguments = write_job_file(tmp_path), "--set", "resources.min_nodes=2"
    with use_one_cpu():
        run_command("plan", *arguments)
        assert "starting 2 nodes" in run_command("train", *arguments, "--output", output).stdout


@BOTH_FORMATS
def test_a_single_node_resumes_from_either_copy(job_path, output, snapshot_interval):
    options = "--set", f"checkpoint.snapshot_every={snapshot_interval}"
    for step, wiped_name in ((30, "node0"), (60, "node1")):
        with start_train(job_path, output, 1, *options, blocked_step=step + 1) as (train, _):
            train.wait_for_step(output, step)
            processes = train.list_descendants()
            train.process.kill()
            wait_until_ended(processes)
        shutil.rmtree(output / "state" / wiped_name)
    result = run_command(*list_arguments(job_path, output, 1, *options))
    assert "resuming after step 60" in result.stdout
    check_results(job_path, output)

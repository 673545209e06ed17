"""Real processes adapt to a slow node, with the reference's digests. No time is asserted."""

import contextlib
import threading
import time

import psutil

from soapstone.client import Client
from tests.support.commands import (
    BackgroundCommand,
    read_json,
    read_results,
    read_steps,
    run_command,
    run_reference,
    write_job_file,
)

CONFIG = {"hidden_size": 192, "intermediate_size": 512}


@contextlib.contextmanager
def throttle_processes(processes):
    """Stop `processes` for nine tenths of the time, in pauses far below any timeout."""
    is_done = threading.Event()

    def stop_and_resume():
        while not is_done.is_set():
            for action, seconds in (
                (psutil.Process.suspend, 0.018),
                (psutil.Process.resume, 0.002),
            ):
                for process in processes:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        action(process)
                time.sleep(seconds)

    thread = threading.Thread(target=stop_and_resume)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


def test_a_slow_node_gets_fewer_micro_batches_without_a_restart(tmp_path):
    training = {"global_batch_size": 48, "token_block": 32, "feature_block": 64}
    job_path = write_job_file(
        tmp_path,
        config=CONFIG,
        steps=100_000,
        training=training,
        optimizer={"schedule": "constant"},
        resources={"min_nodes": 3},  # Else the job soon leaves the node out.
    )
    output = tmp_path / "output"
    arguments = ("--output", output, "--nodes", 3, "--cores-per-node", 1, "--strategy", "data")
    with BackgroundCommand(tmp_path / "log", "train", job_path, *arguments) as command:
        command.wait_for_step(output, 1)
        cluster = read_json(output / "cluster.json")
        client = Client(cluster["address"], cluster["token"])
        node = cluster["nodes"][1]
        (status,) = client.list_jobs()

        def has_moved_work():
            measured = client.get_timeline(status.job_id)
            counts = [len(spans) for spans in measured.spans]
            return 2 * counts.pop(measured.plan.nodes.index(node["name"])) < min(counts)

        with throttle_processes(psutil.Process(node["pid"]).children(recursive=True)):
            command.wait_until(has_moved_work)
        assert all(item.speed.cpu > 0 for item in client.list_nodes())
        assert {row.generation for row in client.get_history(status.job_id)} == {status.generation}
    results = read_results(output)
    assert results == read_results(run_reference(job_path, "--set", f"steps={len(results)}"))


def test_a_pipeline_replaces_a_slow_worker_by_an_idle_node(tmp_path):
    job_path = write_job_file(
        tmp_path,
        config=CONFIG,
        steps=100_000,
        training={"global_batch_size": 48, "token_block": 32, "feature_block": 64},
        optimizer={"schedule": "constant"},
        resources={"min_nodes": 2, "max_nodes": 2},
    )
    output = tmp_path / "output"
    arguments = ("--output", output, "--nodes", 3, "--cores-per-node", 1, "--strategy", "pipeline")
    with BackgroundCommand(tmp_path / "log", "train", job_path, *arguments) as command:
        command.wait_for_step(output, 1)
        cluster = read_json(output / "cluster.json")
        client = Client(cluster["address"], cluster["token"])
        (status,) = client.list_jobs()
        node = next(node for node in cluster["nodes"] if node["name"] in status.nodes)

        def has_replaced_node():
            (status,) = client.list_jobs()
            is_named = f"{node['name']} (slow " in (status.reason or "")
            return is_named and status.profile and node["name"] not in status.nodes

        with throttle_processes(psutil.Process(node["pid"]).children(recursive=True)):
            command.wait_until(has_replaced_node)
    results = read_results(output)
    assert results == read_results(run_reference(job_path, "--set", f"steps={len(results)}"))


def test_a_run_writes_its_measured_and_predicted_timelines(tmp_path):
    output = tmp_path / "output"
    job_path = write_job_file(tmp_path, steps=3)
    run_command("train", job_path, "--output", output, "--nodes", 3, "--strategy", "pipeline")
    measured, predicted = (
        [event for event in read_json(output / name)["traceEvents"] if event["ph"] == "X"]
        for name in ("timeline.json", "predicted_timeline.json")
    )
    steps = {e["pid"]: e for e in measured if e["name"] == f"step {len(read_steps(output))}"}
    assert sorted(steps) == [0, 1, 2]
    tasks = [event for event in measured if "args" in event]
    for task in tasks:
        step = steps[task["pid"]]
        assert 0 <= step["ts"] <= task["ts"] <= task["ts"] + task["dur"] <= step["ts"] + step["dur"]
    assert {e["name"] for e in tasks} >= {"forward 0", "input_gradient 0"}
    assert {e["name"] for e in predicted} >= {"forward 0", "input_gradient 0"}
    waiting_nodes = {event["pid"] for event in measured if event["name"].startswith("wait: ")}
    assert waiting_nodes and waiting_nodes <= set(steps)

"""The command that prints the tables of journal/where-time-goes.md, and its arithmetic."""

import json
import os
import secrets
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from benchmarks.cluster_efficiency import run_process
from benchmarks.time_profile import measures, report
from benchmarks.time_profile.trace import Event

REPOSITORY_PATH = Path(__file__).parents[2]
PORT_COUNT = 4
CONFIG = {
    "model_type": "llama",
    "hidden_size": 128,
    "intermediate_size": 512,
    "num_attention_heads": 2,
    "num_hidden_layers": 4,
    "vocab_size": 256,
}


@pytest.fixture
def first_port():
    """The first of `PORT_COUNT` free ports below those that the kernel assigns.

    A listener on the port before it keeps a concurrent run of this test from choosing them.
    """
    for lock_port in range(21000, 21990, PORT_COUNT + 1):
        try:
            lock = socket.create_server(("", lock_port))
        except OSError:
            continue
        with lock:
            if all(map(is_port_free, range(lock_port + 1, lock_port + 1 + PORT_COUNT))):
                yield lock_port + 1
                return
    raise OSError(f"no {PORT_COUNT} consecutive ports are free in 21000..21990")


def is_port_free(port: int) -> bool:
    try:
        socket.create_server(("", port)).close()
    except OSError:
        return False
    return True


def test_a_run_with_a_killed_node_has_a_row_for_every_phase(tmp_path, first_port):
    (tmp_path / "config.json").write_text(json.dumps(CONFIG))
    names = ["m0", "m1", "m2"]
    command = [sys.executable, "-m", "benchmarks.time_profile", "--strategy", "data"]
    command += ["--config", tmp_path / "config.json", "--global-batch", 48, "--steps", 100]
    command += ["--last-step", 8, "--kill", "m1", "--timeout-seconds", 300]
    command += ["--coordinator", f"127.0.0.1:{first_port}", "--directory", tmp_path]
    command += ["--node-arguments", "--cores-per-node 1 --memory-per-node 1GB"]
    credentials = {f"SOAPSTONE_{name}": secrets.token_hex(16) for name in ("SECRET", "TOKEN")}
    keywords = {"cwd": REPOSITORY_PATH, "env": os.environ | credentials}
    with ExitStack() as stack:
        for name in names:
            arguments = ["--member", name, "--output", tmp_path / "members"]
            stack.enter_context(run_process(command + arguments, **keywords))
        command += ["--machine-count", len(names), "--output", tmp_path / "output"]
        text = subprocess.check_output(list(map(str, command)), text=True, **keywords)
    labels = [line.split("|")[1].strip() for line in text.splitlines() if line.startswith("|")]
    assert set(report.STEP_PHASES.values()) <= set(labels)
    assert all(labels.count(label) == 2 for label in report.START_PHASES.values())
    assert {"Join", "Fence and inventory", "Load after the kill", "Exit"} <= set(labels)
    assert measures.WORKER_THREAD_USES["MainThread"] in labels
    assert measures.WORKER_THREAD_USES["mesh"] in labels
    assert sum(label.startswith(("API: ", "Store: ")) for label in labels) == 3
    assert text.startswith(report.format_report(tmp_path / "output"))


def test_a_phase_has_percentiles_by_nearest_rank():
    phase = measures.Phase({f"m{index}": float(index) for index in range(20, 0, -1)})
    assert [phase.get_time(fraction) for fraction in (0.5, 0.9, 1)] == [10, 18, 20]
    assert phase.list_last_machines() == ["m19", "m20"]


def test_a_repeated_step_ends_with_its_last_barrier():
    events = [Event(1, "Join"), Event(2, "barrier", 1, 1), Event(3, "barrier", 1, 1)]
    traces = {"m0": [*events, Event(4, "Join")]}
    assert measures.find_phase(traces, "barrier", 1, 1).times == {"m0": 3}
    assert measures.find_phase(traces, "Join").times == {"m0": 1}


def test_core_shares_count_the_part_of_each_sample_in_the_window():
    events = [
        Event(0, "machine"),
        Event(0, "threads"),
        Event(2, "machine", values={"total": 4, "idle": 4}),
        Event(2, "threads"),
        Event(4, "machine", values={"total": 4, "worker": 3}),
        Event(4, "threads", values={"kernel": 2}),
    ]
    shares = measures.compute_core_shares({"m0": events}, 1, 3)
    assert {use: share for use, share in shares.items() if share} == {
        measures.MACHINE_USES["idle"]: 0.5,
        measures.WORKER_THREAD_USES["kernel"]: 0.25,
        measures.OTHER_WORKER_USE: 0.125,
        measures.OUTSIDE_USE: 0.125,
    }


@pytest.mark.parametrize(
    ("gflop", "task_seconds", "wait_seconds", "expected_cause"),
    [(20, 10, 0, "more work"), (8, 10, 0, "a slower machine"), (8, 4, 6, "waiting (upstream)")],
)
def test_the_last_machines_delay_has_its_cause(gflop, task_seconds, wait_seconds, expected_cause):
    usual = Event(11, "barrier", values={"gflop_per_core": 8, "task_seconds": 4})
    last = Event(11, "barrier", values={"gflop_per_core": gflop, "task_seconds": task_seconds})
    traces = {"m0": [], "m1": [], "m2": [Event(7, "wait", values={"upstream": wait_seconds})]}
    phase = measures.Phase({"m0": 4, "m1": 4, "m2": 10})
    causes = measures.compute_delay_causes(traces, phase, {"m0": usual, "m1": usual, "m2": last}, 0)
    assert causes.pop(expected_cause) == pytest.approx(4)
    assert causes == pytest.approx(dict.fromkeys(causes, 0))

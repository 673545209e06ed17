"""A task's view of its Slurm job step, without Slurm."""

import fcntl
import os
import signal
import time
from dataclasses import replace
from types import SimpleNamespace

import pytest

from soapstone.atomic_files import write_json
from soapstone.local import slurm
from soapstone.local.allocation import Allocation, StopReason
from soapstone.local.machine_nodes import MachineNodes
from soapstone.local.step_file import StepFile, StepState
from soapstone.outputs.directory import DirectoryLockedError, OutputDirectory
from soapstone.spec.errors import InputError

ENVIRONMENT = {
    "SLURM_JOB_ID": "7",
    "SLURM_STEP_ID": "0",
    "SLURM_PROCID": "0",
    "SLURM_LOCALID": "0",
    "SLURMD_NODENAME": "n1",
    "SLURM_STEP_NODELIST": "n[1-3]",
    "SLURM_STEP_NUM_NODES": "3",
    "SLURM_STEP_NUM_TASKS": "6",
    "SLURM_CPUS_ON_NODE": "4",
}
TASK = slurm.read_task(ENVIRONMENT)


def test_a_batch_script_or_a_single_task_is_no_allocation():
    assert slurm.read_task({"SLURM_JOB_ID": "7", "SLURM_PROCID": "0", "SLURM_NTASKS": "6"}) is None
    assert slurm.read_task(ENVIRONMENT | {"SLURM_STEP_NUM_TASKS": "1"}) is None


def test_a_task_has_the_cpus_and_memory_of_all_tasks_of_its_machine():
    binding = {"SLURM_CPU_BIND_TYPE": "mask_cpu:", "SLURM_CPU_BIND_LIST": "0x0003,0x0300"}
    task = slurm.read_task(ENVIRONMENT | binding | {"SLURM_MEM_PER_CPU": "500"})
    assert (task.cpu_ids, task.memory_bytes) == ({0, 1, 8, 9}, 2000 << 20)


def test_unbound_nodes_use_only_the_granted_cpus_and_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(64)))
    task = replace(TASK, memory_bytes=1000 << 20)
    shares = MachineNodes(task, OutputDirectory(tmp_path), tmp_path, 2, None, None).shares
    assert (shares.core_count, shares.memory_bytes) == (2, 450 << 20)
    nodes = shares.estimate_cluster().nodes
    assert (len({node.name for node in nodes}), len({node.host for node in nodes})) == (6, 3)


def test_an_unknown_interface_is_refused_with_the_known_ones():
    assert slurm.find_own_address(TASK, "lo") == "127.0.0.1"
    with pytest.raises(InputError, match=r"--interface ib9: the interfaces of n1 .* lo\b"):
        slurm.find_own_address(TASK, "ib9")


@pytest.mark.parametrize(
    ("limit_seconds", "save_seconds", "elapsed_seconds", "signals", "expected"),
    [
        (None, 100, 10**9, (), None),
        (3600, 100, 3339, (), None),
        (3600, 100, 3340, (), StopReason.TIME_LIMIT),
        (60, 100, 29, (), None),
        (60, 100, 30, (), StopReason.TIME_LIMIT),
        (3600, 0, 0, (signal.SIGUSR1,), StopReason.REQUEST),
        (3600, 0, 3600, (signal.SIGUSR1, signal.SIGTERM), StopReason.TERMINATION),
    ],
)
def test_a_job_stops_for_a_signal_or_early_enough_for_two_saves(
    tmp_path, monkeypatch, limit_seconds, save_seconds, elapsed_seconds, signals, expected
):
    stop_signals = SimpleNamespace(has_arrived=signals.__contains__)
    monkeypatch.setattr(slurm, "StopSignals", lambda: stop_signals)
    monkeypatch.setattr(slurm, "read_end_time", lambda _: limit_seconds)
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: 0)
        machine = MachineNodes(TASK, OutputDirectory(tmp_path), tmp_path, None, None, None)
        allocation = Allocation(machine, None)
        patch.setattr(time, "time", lambda: elapsed_seconds)
        reason = allocation.find_stop_reason(save_seconds)
    assert reason is expected


def test_the_third_allocation_without_a_new_step_is_the_last(tmp_path):
    directory = OutputDirectory(tmp_path)
    results = []
    for restart_count, row_count in enumerate([5, 5, 5, 5, 6]):
        step_file = StepFile(replace(TASK, restart_count=restart_count), directory)
        with step_file.hold_lock():
            directory.steps_path.write_text("{}\n" * row_count)
        results.append(step_file.has_recent_progress())
    assert results == [True, True, True, False, True]


def test_the_lock_file_alone_keeps_other_commands_out(tmp_path, monkeypatch):
    """On NFS, the lock of the directory itself does not reach other machines."""
    monkeypatch.setattr("soapstone.outputs.directory.LOCK_TIMEOUT_SECONDS", 0)
    with OutputDirectory(tmp_path, is_distributed=True) as directory:
        fcntl.flock(directory.lock_descriptor, fcntl.LOCK_UN)
        assert OutputDirectory(tmp_path).is_locked()
        with pytest.raises(DirectoryLockedError), OutputDirectory(tmp_path):
            pass
    assert not OutputDirectory(tmp_path).is_locked()


def test_an_allocation_that_saves_recomputed_steps_is_not_idle(tmp_path):
    results = []
    for restart_count in range(5):
        step_file = StepFile(replace(TASK, restart_count=restart_count), OutputDirectory(tmp_path))
        with step_file.hold_lock():
            step_file.append_state(StepState(0, has_saved_progress=restart_count == 1))
        results.append(step_file.has_recent_progress())
    assert results == [True, True, True, True, False]


@pytest.mark.parametrize("is_temporary", [False, True])
def test_a_job_is_requeued_while_a_verification_has_its_directory(
    tmp_path, monkeypatch, is_temporary
):
    requeued_tasks = []
    monkeypatch.setattr(slurm, "StopSignals", lambda: SimpleNamespace(has_arrived=lambda _: False))
    monkeypatch.setattr(slurm, "requeue_job", requeued_tasks.append)
    directory = OutputDirectory(tmp_path)
    description = {"address": "", "token": "", "nodes": [], "is_temporary": is_temporary}
    write_json(directory.cluster_path, description)
    for restart_count in range(5):
        task = replace(TASK, restart_count=restart_count)
        allocation = Allocation(MachineNodes(task, directory, tmp_path, None, None, None), None)
        with pytest.raises(DirectoryLockedError), allocation.lead_tasks():
            raise DirectoryLockedError("another soapstone command is using the directory")
    assert len(requeued_tasks) == (5 if is_temporary else 0)

"""Reads a task's Slurm environment, and runs the Slurm commands that it needs."""

import os
import signal
import socket
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass

import psutil

from soapstone.spec.errors import InputError, SoapstoneError

COMMAND_TIMEOUT_SECONDS = 60.0


@dataclass(frozen=True)
class SlurmTask:
    """Task `index` of a job step, which is task `local_index` on the machine `machine_name`.

    `machine_list` has all `machine_count` machines in Slurm's notation. On this one, the step has
    `cpu_count` CPUs and `memory_bytes`, and its tasks together are bound to `cpu_ids`. None and an
    empty set mean that Slurm has set no such limit.
    """

    job_id: str
    restart_count: int
    step_id: str
    index: int
    local_index: int
    machine_name: str
    machine_list: str
    machine_count: int
    cpu_count: int
    cpu_ids: frozenset[int]
    memory_bytes: int | None


def read_task(environment: Mapping[str, str]) -> SlurmTask | None:
    """Return this process's task, or None unless `srun` has started several."""
    if int(environment.get("SLURM_STEP_NUM_TASKS", 1)) < 2 or "SLURM_PROCID" not in environment:
        return None
    cpu_count = int(environment["SLURM_CPUS_ON_NODE"])
    mebibytes = int(environment.get("SLURM_MEM_PER_NODE", 0))
    mebibytes = mebibytes or cpu_count * int(environment.get("SLURM_MEM_PER_CPU", 0))
    has_masks = environment.get("SLURM_CPU_BIND_TYPE") == "mask_cpu:"
    masks = [int(m, 16) for m in environment["SLURM_CPU_BIND_LIST"].split(",")] if has_masks else []
    return SlurmTask(
        job_id=environment["SLURM_JOB_ID"],
        restart_count=int(environment.get("SLURM_RESTART_COUNT", 0)),
        step_id=environment["SLURM_STEP_ID"],
        index=int(environment["SLURM_PROCID"]),
        local_index=int(environment["SLURM_LOCALID"]),
        machine_name=environment["SLURMD_NODENAME"],
        machine_list=environment["SLURM_STEP_NODELIST"],
        machine_count=int(environment["SLURM_STEP_NUM_NODES"]),
        cpu_count=cpu_count,
        cpu_ids=frozenset(i for mask in masks for i in range(mask.bit_length()) if mask >> i & 1),
        memory_bytes=(mebibytes << 20) or None,
    )


class StopSignals:
    """Blocks SIGTERM and SIGUSR1 in this process and its descendants, and records their arrival.

    Slurm signals every process of a step, but the controller and the stores must outlive the save.
    Descendants inherit the blocked mask. Threads that exist already get the handler instead.
    """

    def __init__(self) -> None:
        self._handled: set[int] = set()
        for signal_number in (signal.SIGTERM, signal.SIGUSR1):
            signal.signal(signal_number, lambda number, _: self._handled.add(number))
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal_number])

    def has_arrived(self, signal_number: int) -> bool:
        """Return whether this process has received the signal."""
        return signal_number in self._handled or signal_number in signal.sigpending()


def find_own_address(task: SlurmTask, interface: str | None) -> str:
    """Return the IPv4 address of `interface`, or else the one that reaches the step's machines.

    A machine's own name often resolves to loopback, so the route to another one decides.
    """
    if interface is not None:
        interfaces = {
            name: item.address
            for name, items in psutil.net_if_addrs().items()
            for item in reversed(items)
            if item.family == socket.AF_INET
        }
        if interface not in interfaces:
            raise InputError(
                f"--interface {interface}: the interfaces of {task.machine_name} with an IPv4 "
                f"address are {', '.join(interfaces)}"
            )
        return interfaces[interface]
    machines = _read_records("node", task.machine_list)
    peer = min(machines, key=lambda item: item.get("NodeName") in (None, task.machine_name))
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        try:
            probe.connect((peer["NodeAddr"], 1))  # It selects a route, and sends nothing.
        except OSError as error:
            raise SoapstoneError(
                f"no route to NodeAddr={peer['NodeAddr']}: {error}; pass --interface"
            ) from None
        return str(probe.getsockname()[0])


def read_end_time(task: SlurmTask) -> float | None:
    """Return the Unix time at which Slurm will end the job, or None without a time limit."""
    end_time = _read_job(task).get("EndTime", "")
    return float(end_time) if end_time.isdecimal() else None


def is_in_grace_time(task: SlurmTask) -> bool:
    """Return whether the job is preempted, but still runs. If it exits now, it is not requeued."""
    job = _read_job(task)
    return job.get("JobState") == "RUNNING" and job.get("PreemptTime", "").isdecimal()


def requeue_job(task: SlurmTask) -> None:
    """Have Slurm end the batch job, and run its script again in a new allocation."""
    _run_command("scontrol", "requeue", task.job_id)


def _read_job(task: SlurmTask) -> dict[str, str]:
    """Return Slurm's record of the job, without those of other jobs of its array."""
    jobs = _read_records("job", task.job_id)
    return next((job for job in jobs if job.get("JobId") == task.job_id), {})


def _read_records(kind: str, names: str) -> list[dict[str, str]]:
    """Return the first value of each key. Later words may be free text, such as a comment."""
    lines = _run_command("scontrol", "--oneliner", "show", kind, names).strip().splitlines()
    return [dict(word.partition("=")[::2] for word in reversed(line.split())) for line in lines]


def _run_command(*arguments: str) -> str:
    """Return the command's output, or raise SoapstoneError with its message."""
    try:
        result = subprocess.run(
            arguments,
            capture_output=True,
            text=True,
            errors="replace",
            env=os.environ | {"SLURM_TIME_FORMAT": "%s"},
            timeout=COMMAND_TIMEOUT_SECONDS,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise SoapstoneError(f"`{' '.join(arguments)}` failed: {error}") from None
    if result.returncode != 0:
        message = result.stderr.strip() or result.stdout.strip()
        raise SoapstoneError(f"`{' '.join(arguments)}` failed: {message}")
    return result.stdout

"""Runs one traced node for the coordinator, and samples the use of its CPUs."""

import argparse
import base64
import lzma
import os
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.cluster_efficiency import HAND_OVER_SECONDS, split_address
from benchmarks.machine_group import Member
from benchmarks.time_profile.trace import TRACE_SUFFIX, TraceWriter
from soapstone.node.processes import REPLAYER_PROCESS_NAME

SAMPLE_SECONDS = 0.5
STOP_SECONDS = 15
"""A node that outlives its second SIGTERM by this long prints its stacks, and is killed."""


def read_cpu_totals() -> Counter[str]:
    """Return the seconds of this process's CPUs since the boot, by state."""
    totals: Counter[str] = Counter()
    cpu_times = psutil.cpu_times(percpu=True)
    for times in map(cpu_times.__getitem__, os.sched_getaffinity(0)):
        totals.update(idle=times.idle, iowait=times.iowait, steal=times.steal)
    return totals


def read_process_seconds(agent: psutil.Process) -> dict[tuple[str, int], float]:
    """Return the CPU seconds of `agent` and of its descendants, by kind and process id."""
    seconds = {}
    with suppress(psutil.NoSuchProcess):
        for process in (agent, *agent.children(recursive=True)):
            is_replayer = process.name() == REPLAYER_PROCESS_NAME
            kind = "agent" if process is agent else "replayer" if is_replayer else "worker"
            seconds[kind, process.pid] = sum(process.cpu_times()[:2])
    return seconds


def sample_machine(trace: TraceWriter, agent: psutil.Process, has_ended: threading.Event) -> None:
    """Record the core-seconds since the last sample: in `total`, by state and by process."""
    previous_time = time.monotonic()
    previous_totals = read_cpu_totals()
    process_seconds: dict[tuple[str, int], float] = {}
    while not has_ended.wait(SAMPLE_SECONDS):
        now = time.monotonic()
        totals = read_cpu_totals()
        values = totals - previous_totals
        values["total"] = (now - previous_time) * len(os.sched_getaffinity(0))
        for key, seconds in read_process_seconds(agent).items():
            values[key[0]] += seconds - process_seconds.get(key, 0.0)
            process_seconds[key] = seconds
        trace.record_event("machine", values=dict(+values))
        previous_time = now
        previous_totals = totals


def stop_node(node: subprocess.Popen, trace: TraceWriter) -> None:
    """Send SIGTERM twice, and record when the node has ended."""
    trace.record_event("stopping")
    signals = (signal.SIGTERM, signal.SIGTERM, signal.SIGUSR1, signal.SIGKILL)
    timeouts = (HAND_OVER_SECONDS, STOP_SECONDS, 1, None)
    for signal_number, timeout_seconds in zip(signals, timeouts, strict=True):
        node.send_signal(signal_number)
        with suppress(subprocess.TimeoutExpired):
            node.wait(timeout_seconds)
            break
    trace.record_event("stopped", values={"status": node.returncode})


def run_member(options: argparse.Namespace, directory: Path) -> None:
    """Run the node until the job ends or the coordinator has it killed, and send its trace."""
    trace_path = options.output / f"{options.member}{TRACE_SUFFIX}"
    trace_path.unlink(missing_ok=True)
    trace = TraceWriter(trace_path)
    group = Member(*split_address(options.coordinator), options.timeout_seconds)
    address, certificate = group.pass_barrier()
    (directory / "authority.crt").write_text(certificate)
    command = [sys.executable, "-m", "benchmarks.time_profile.traced_node", trace_path, "node"]
    command += ["--address", address, "--ca-file", directory / "authority.crt", "--count", "1"]
    command += ["--name", options.member, "--host", options.member]
    command += ["--directory", directory / "state", *options.node_arguments]
    trace.record_event("launched")
    has_ended = threading.Event()
    with subprocess.Popen(command) as node:
        arguments = (trace, psutil.Process(node.pid), has_ended)
        threading.Thread(target=sample_machine, args=arguments, daemon=True).start()
        try:
            while killed_names := group.pass_barrier():
                if options.member in killed_names:
                    node.kill()  # Its descendants get SIGKILL when their parent ends.
                    trace.record_event("killed")
        finally:
            has_ended.set()
            if node.poll() is None:
                stop_node(node, trace)
    group.pass_barrier([options.member, encode_trace(trace_path)])


def encode_trace(path: Path) -> str:
    return base64.b64encode(lzma.compress(path.read_bytes(), preset=2)).decode()

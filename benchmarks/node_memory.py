"""Measures the processes of a node from outside, and counts each of their pages once."""

import re
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil


def measure_processes(agent: psutil.Process) -> Counter[str]:
    """Return the proportional anonymous bytes of the node of `agent`, by kind of process."""
    sizes: Counter[str] = Counter()
    for process in (agent, *agent.children(recursive=True)):
        with suppress(OSError, psutil.Error):
            text = Path(f"/proc/{process.pid}/smaps_rollup").read_text()
            kind = "agent" if process is agent else classify_process(process, agent)
            sizes[kind] += 1024 * sum(map(int, re.findall(r"Pss_(?:Anon|Shmem): +(\d+)", text)))
    return sizes


def classify_process(process: psutil.Process, agent: psutil.Process) -> str:
    """Return the name of a descendant of `agent` that has one, or else its role."""
    if process.name() != agent.name():
        return process.name()
    if (arguments := process.cmdline()) and arguments != agent.cmdline():
        return arguments[-1].rpartition(".")[2]
    return "zygote" if process.ppid() == agent.pid else "worker"

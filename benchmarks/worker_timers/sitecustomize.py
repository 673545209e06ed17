"""Times the parts of every step in each worker whose PYTHONPATH includes this directory.

step_breakdown.py sets that up. Each step appends one line to `timers.jsonl` in the working
directory.
"""

import importlib.abc
import importlib.util
import json
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path

WORKER_MODULE = "soapstone.runtime.worker"
OUTPUT_PATH = Path("timers.jsonl").resolve()


class Timers:
    """The executor thread's seconds in wrapped methods, without those of nested ones."""

    def __init__(self):
        self.seconds, self.names = defaultdict(float), []

    def wrap_method(self, owner, method_name, get_name):
        method = getattr(owner, method_name)

        def call_timed(*arguments):
            if threading.current_thread() is not threading.main_thread():
                return method(*arguments)
            self.names.append(get_name(*arguments))
            start_time = time.perf_counter()
            try:
                return method(*arguments)
            finally:
                seconds = time.perf_counter() - start_time
                self.seconds[self.names.pop()] += seconds
                if self.names:
                    self.seconds[self.names[-1]] -= seconds

        setattr(owner, method_name, call_timed)


def name_instruction(_executor, _binding, instruction, *_):
    work = getattr(instruction, "work", None)
    return work.cost.kind if work else type(instruction).__name__


def time_kernels(timers):
    """Time the pool's methods, in which the executor takes part in queued jobs."""
    from soapstone.kernels.threadpool.pool import Pool

    timers.wrap_method(Pool, "_complete_jobs", lambda *_: "kernels")


def measure_cpu_seconds():
    """Return the CPU time of this worker's threads, by name without number, and of its agent."""
    import psutil

    process = psutil.Process()
    names = {
        thread.native_id: thread.name.rstrip("0123456789_-") for thread in threading.enumerate()
    }
    names[process.pid] = "executor"
    seconds = defaultdict(float, agent=sum(process.parent().parent().cpu_times()[:2]))
    for thread in process.threads():
        seconds[names.get(thread.id, "other")] += thread.user_time + thread.system_time
    return seconds


def install_timers(worker_module):
    from check_timers import CheckTimers

    from soapstone.runtime.executor import Executor
    from soapstone.runtime.monitor import Monitor

    timers, engine = Timers(), worker_module.Engine
    check_timers = CheckTimers()
    time_kernels(timers)
    timers.wrap_method(Executor, "_execute", name_instruction)
    timers.wrap_method(Executor, "_continue_piece", lambda *_: "interpreter")
    timers.wrap_method(Monitor, "wait_until", lambda *_: f"wait in {''.join(timers.names[-1:])}")
    timers.wrap_method(worker_module.AgentLink, "wait_for_commit", lambda *_: "wait for commit")
    timers.wrap_method(engine, "compute_gradients", lambda *_: "gradient conversion")
    timers.wrap_method(engine, "_sum_over_nodes", lambda *_: "sum over nodes")
    timers.wrap_method(engine, "apply_update", lambda *_: "AdamW")
    run_step = worker_module._Worker._run_step

    def run_timed_step(worker, *arguments):
        timers.seconds.clear()
        earlier, start_time = measure_cpu_seconds(), time.perf_counter()
        start_cpu_seconds = time.process_time()
        run_step(worker, *arguments)
        seconds = {"step": time.perf_counter() - start_time, **dict(sorted(timers.seconds.items()))}
        for name, total in measure_cpu_seconds().items():
            seconds[f"CPU of {name}"] = total - earlier[name]
        row = {"step": worker._step, "node": worker._start.node_index, "seconds": seconds}
        row["cpu_seconds"] = time.process_time() - start_cpu_seconds
        row["check_seconds"] = check_timers.pop_seconds()
        with OUTPUT_PATH.open("a") as file:
            file.write(json.dumps(row) + "\n")

    worker_module._Worker._run_step = run_timed_step


class WorkerFinder(importlib.abc.MetaPathFinder):
    """Installs the timers once the worker's module is imported; other processes never do that."""

    def find_spec(self, name, path, target=None):
        if name != WORKER_MODULE:
            return None
        sys.meta_path.remove(self)
        spec = importlib.util.find_spec(name)
        execute_module = spec.loader.exec_module
        spec.loader.exec_module = lambda module: (execute_module(module), install_timers(module))
        return spec


sys.meta_path.insert(0, WorkerFinder())

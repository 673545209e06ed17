"""Times the integrity checks in each worker whose PYTHONPATH includes this directory.

check_cost.py sets that up. Each step appends one line to `timers.jsonl` in the working
directory.
"""

import importlib.abc
import importlib.util
import json
import sys
import time
from pathlib import Path

WORKER_MODULE = "soapstone.runtime.worker"
OUTPUT_PATH = Path("timers.jsonl").resolve()


def install_timers(worker_module):
    from check_timers import CheckTimers

    check_timers = CheckTimers()
    run_step = worker_module._Worker._run_step

    def run_timed_step(worker, *arguments):
        start_cpu_seconds = time.process_time()
        run_step(worker, *arguments)
        row = {"step": worker._step, "node": worker._start.node_index}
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

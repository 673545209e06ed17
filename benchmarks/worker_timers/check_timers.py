"""Measures the CPU time of a worker's integrity checks, for benchmarks/check_cost.py."""

import threading
import time
from collections import Counter

from soapstone.kernels.threadpool.pool import get_thread_count
from soapstone.runtime import gradient_sender, weight_server
from soapstone.runtime.integrity import recomputation
from soapstone.runtime.integrity.accumulators import AccumulatorCheck
from soapstone.runtime.integrity.owned_chunks import OwnedChunkCheck
from soapstone.runtime.integrity.weight_copies import WeightCopyCheck
from soapstone.transport import frames

TIMED_FUNCTIONS = {
    "frames": [(frames, "_hash_buffers")],
    "weight copies": [(weight_server, "compute_checksum"), (WeightCopyCheck, "_verify_uses")],
    "sent accumulators": [
        (gradient_sender, "compute_integer_checksum"),
        (AccumulatorCheck, "verify_batch"),
    ],
    "stored state": [(OwnedChunkCheck, "verify_chunks"), (OwnedChunkCheck, "verify_weights")],
    "recomputation": [
        (recomputation.RecomputationCheck, "extend_launches"),
        (recomputation._Recomputation, "__init__"),
        (recomputation._Recomputation, "verify_results"),
    ],
    "second update": [
        (OwnedChunkCheck, "compute_expected_update"),
        (OwnedChunkCheck, "finish_update"),
    ],
}


class CheckTimers:
    """The executor's time counts for all pool threads, which assist it or wait for it."""

    def __init__(self):
        self._seconds = Counter()
        self._lock = threading.Lock()
        for name, functions in TIMED_FUNCTIONS.items():
            for owner, function_name in functions:
                self._wrap_function(name, owner, function_name)

    def pop_seconds(self):
        """Return the core seconds of each check since the last call."""
        with self._lock:
            return {name: self._seconds.pop(name, 0.0) for name in TIMED_FUNCTIONS}

    def _wrap_function(self, name, owner, function_name):
        function = getattr(owner, function_name)

        def call_timed(*arguments, **keywords):
            is_executor = threading.current_thread() is threading.main_thread()
            start_seconds = time.thread_time()
            result = function(*arguments, **keywords)
            seconds = time.thread_time() - start_seconds
            with self._lock:
                self._seconds[name] += seconds * (get_thread_count() if is_executor else 1)
            return result

        setattr(owner, function_name, call_timed)

"""Flips bits and fails reads inside members' processes, when files ask for it.

The process that deletes `KIND.armed` injects one fault of that kind, and then logs it. So a fault
that no process could inject, such as a flip of resident weights in a plan without any, is not
counted.
"""

import contextlib
import errno
import functools
import logging
import os
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from soapstone.failpoints import set_failpoint
from tests.support.bit_flips import flip_random_bit
from tests.support.faults.patches import wrap_function

logger = logging.getLogger(__name__)

MAX_POLL_SECONDS = 0.02
EXPONENT_BIT = 30
# A flip of `EXPONENT_BIT` turns magnitudes in these open intervals into over 2^98, and into NaN.
HUGE_INTERVAL = (2.0**-30, 1.0)
NAN_INTERVAL = (1.0, 2.0)


def _is_any(values):
    return True


class FailpointFlip(NamedTuple):
    """A flip at `failpoint`, with `probability` in each call whose arguments `is_selected` accepts.

    With `interval`, it flips `EXPONENT_BIT` of an element whose magnitude is in that interval.
    """

    failpoint: str
    probability: float = 0.1
    is_selected: Callable[[dict], object] = _is_any
    interval: tuple[float, float] | None = None


def _is_payload(values):
    return values["part"] == "payload"


def _is_header(values):
    return values["part"] != "payload"


def _is_backward(values):
    """Return whether the pass has accumulators. A norm's also writes an activation gradient."""
    return values["accumulators"]


FAILPOINT_FLIPS = {
    "mesh frame header": FailpointFlip("mesh.received", 0.02, _is_header),
    "mesh frame payload": FailpointFlip("mesh.received", 0.05, _is_payload),
    "control frame": FailpointFlip("channel.received"),
    "store frame header": FailpointFlip("connection.received", 0.05, _is_header),
    "store frame payload": FailpointFlip("connection.received", 0.05, _is_payload),
    "rounded weights": FailpointFlip("weights.rounded"),
    "gathered weights": FailpointFlip("weights.gathered"),
    "arrived resident weights": FailpointFlip("weights.resident"),
    "sent gradient": FailpointFlip("gradient.sending"),
    "received gradient": FailpointFlip("gradient.received"),
    "summed gradient": FailpointFlip("gradient.summed"),
    "update checksum": FailpointFlip("update.computed", 0.5),
    "huge activation gradient": FailpointFlip("pass.computed", 0.2, _is_backward, HUGE_INTERVAL),
    "NaN activation": FailpointFlip("pass.computed", 0.05, interval=NAN_INTERVAL),
}

# A thread of the worker flips these at random times. The values are keys of the engine's `memory`.
MEMORY_FLIPS = {
    "owned weights": "weights",
    "first moment": "first_moment",
    "second moment": "second_moment",
    "mean gradient": "mean_gradient",
    "owned accumulator": "owned_accumulator",
    "resident weights": "resident_weights",
    "resident accumulator": "resident_accumulator",
    "message buffer": "message_buffer",
}

# Memory that matters too briefly for a random time: the failpoint, and keys of its `memory`.
_STATE_KEYS = ("weights", "first_moment", "second_moment")
LOADED_STATE = "loaded state"
ENGINE_FLIPS = {
    LOADED_STATE: ("engine.loaded", _STATE_KEYS),
    "state being stored": ("engine.after_update", _STATE_KEYS),
    "logged gradient": ("engine.after_update", ("mean_gradient",)),
}

EXPORT_FRAME = "export frame"
READ_FLIP = "disk read"
READ_ERROR = "read error"
UNREADABLE_DISK = "unreadable disk"
ARMED_KINDS = (*FAILPOINT_FLIPS, *MEMORY_FLIPS, *ENGINE_FLIPS, EXPORT_FRAME, READ_FLIP, READ_ERROR)


class Injector:
    """Communicates through files in `directory`. Each member calls `install_in_member`."""

    def __init__(self, directory: Path, failpoint_flips=FAILPOINT_FLIPS, memory_flips=MEMORY_FLIPS):
        directory.mkdir(parents=True)
        self._failpoint_flips = failpoint_flips
        self._memory_flips = memory_flips
        kinds = (*ARMED_KINDS, *failpoint_flips, *memory_flips)
        self._paths = {kind: directory / f"{kind}.armed" for kind in kinds}
        self._log_path = directory / "injected.log"
        self._log_path.touch()
        self._line_count = 0

    def arm_fault(self, kind):
        """Ask for one fault of `kind`, which is in `ARMED_KINDS` or in the given tables."""
        self._paths[kind].touch()

    def is_armed(self, kind) -> bool:
        return self._paths[kind].exists()

    def disarm_faults(self):
        for path in self._paths.values():
            path.unlink(missing_ok=True)

    def pop_injected(self) -> list[tuple[str, str]]:
        """Return the distinct (kind, target) of the faults that were logged since the last call."""
        lines = self._log_path.read_text().splitlines()[self._line_count :]
        self._line_count += len(lines)
        return [tuple(line.split("\t")) for line in dict.fromkeys(lines)]

    def install_in_member(self):
        """Set the failpoints, which a node's workers inherit, and intercept the store's reads."""
        handlers = defaultdict(list, {"engine.loaded": [self._start_memory_thread]})
        for kind, flip in self._failpoint_flips.items():
            handlers[flip.failpoint].append(functools.partial(self._flip_arguments, kind, flip))
        for kind, (failpoint, keys) in ENGINE_FLIPS.items():
            handlers[failpoint].append(functools.partial(self._flip_memory, kind, keys))
        for failpoint, functions in handlers.items():
            set_failpoint(failpoint, functools.partial(_call_handlers, functions))
        wrap_function(os, "preadv", self._read_with_faults)

    def install_in_client(self):
        """Flip bits in the frames that this process's exports receive."""
        flip = FailpointFlip("connection.received", 0.02)
        handler = functools.partial(self._flip_arguments, EXPORT_FRAME, flip)
        set_failpoint(flip.failpoint, functools.partial(_call_handlers, [handler]))

    def _flip_arguments(self, kind, flip, values):
        if random.random() < flip.probability and flip.is_selected(values):
            self._flip_if_armed(kind, values["arrays"], flip.interval)

    def _flip_memory(self, kind, keys, values):
        self._flip_if_armed(kind, values["memory"][random.choice(keys)])

    def _start_memory_thread(self, values):
        def flip_at_random_times():
            while True:
                time.sleep(random.uniform(0, MAX_POLL_SECONDS))
                for kind, key in self._memory_flips.items():
                    self._flip_if_armed(kind, values["memory"][key])

        threading.Thread(target=flip_at_random_times, name="bit-flipper", daemon=True).start()

    def _read_with_faults(self, original, descriptor, buffers, offset):
        if self._claim_fault(READ_ERROR):
            self._log_fault(READ_ERROR)
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        try:
            byte_count = original(descriptor, buffers, offset)
        except OSError as error:
            if error.errno == errno.EIO:
                self._log_fault(UNREADABLE_DISK)
            raise
        self._flip_if_armed(READ_FLIP, [memoryview(buffers[0])[:byte_count]])
        return byte_count

    def _flip_if_armed(self, kind, arrays, interval=None):
        if not self.is_armed(kind):
            return
        arrays = _select_element(arrays, *interval) if interval else arrays
        if any(np.asarray(array).size for array in arrays) and self._claim_fault(kind):
            flip_random_bit(arrays, random, EXPONENT_BIT if interval else None)
            self._log_fault(kind)

    def _claim_fault(self, kind) -> bool:
        with contextlib.suppress(FileNotFoundError):
            self._paths[kind].unlink()
            return True
        return False

    def _log_fault(self, kind):
        with self._log_path.open("a") as log:
            log.write(f"{kind}\tprocess {os.getpid()}\n")
        logger.warning("injected fault: %s", kind)


def _call_handlers(handlers, **values):
    for handler in handlers:
        handler(values)


def _select_element(arrays, low, high):
    """Return a view of one random float32 with a magnitude between `low` and `high`, if any."""
    for array in random.sample(arrays, len(arrays)):
        if array.dtype == np.float32:
            indices = np.argwhere((low < np.abs(array)) & (np.abs(array) < high))
            if len(indices):
                index = indices[random.randrange(len(indices))]
                return [array[tuple(slice(start, start + 1) for start in index)]]
    return []

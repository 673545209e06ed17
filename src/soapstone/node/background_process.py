"""A child process at the lowest priority, whose slowness must not be taken for a hang."""

import ctypes
import os
import time
from contextlib import suppress

NICENESS = 19
MIN_CPU_SECONDS = 0.002
"""A process that waits for a server takes less than this in a second."""


class BackgroundProcess:
    """Follows the CPU time of the process that is passed to `lower_priority`, if any."""

    def __init__(self) -> None:
        self._clock_id: int | None = None
        self._cpu_seconds = 0.0

    def lower_priority(self, process_id: int) -> None:
        """Make the process yield the CPU to training. It must not have started a thread yet."""
        clock_id = ctypes.c_int()
        if ctypes.CDLL(None).clock_getcpuclockid(process_id, ctypes.byref(clock_id)) == 0:
            self._clock_id = clock_id.value
            with suppress(OSError):  # It has ended.
                os.setpriority(os.PRIO_PROCESS, process_id, NICENESS)

    def has_computed(self) -> bool:
        """Return whether the process has used `MIN_CPU_SECONDS` since the last call."""
        previous_seconds = self._cpu_seconds
        if self._clock_id is not None:
            with suppress(OSError):
                self._cpu_seconds = time.clock_gettime(self._clock_id)
        return self._cpu_seconds - previous_seconds >= MIN_CPU_SECONDS

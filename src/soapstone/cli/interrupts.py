"""Turns SIGINT and SIGTERM into a KeyboardInterrupt that no library code discards."""

import signal
import sys
import threading
import traceback
from types import FrameType

RETRY_SECONDS = 0.02
MAX_DEFERRAL_COUNT = 250
"""An import that hangs is interrupted after this many retries."""


class InterruptHandler:
    """Repeats a signal that arrives in an import or a finalizer, which may swallow exceptions."""

    def __init__(self) -> None:
        self._deferral_count = 0

    def install(self) -> None:
        """Handle both signals from now on."""
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, self._handle_signal)
        sys.unraisablehook = self._handle_unraisable

    def _handle_signal(self, signal_number: int, frame: FrameType | None) -> None:
        names = (item.f_code.co_filename for item, _ in traceback.walk_stack(frame))
        if self._deferral_count < MAX_DEFERRAL_COUNT and "<frozen importlib._bootstrap>" in names:
            self._deferral_count += 1
            _repeat_signal(signal_number)
            return
        self._deferral_count = 0
        raise KeyboardInterrupt

    def _handle_unraisable(self, unraisable: "sys.UnraisableHookArgs") -> None:
        if unraisable.exc_type is KeyboardInterrupt:
            _repeat_signal(signal.SIGINT)
        else:
            sys.__unraisablehook__(unraisable)


def _repeat_signal(signal_number: int) -> None:
    arguments = (threading.main_thread().ident, signal_number)
    timer = threading.Timer(RETRY_SECONDS, signal.pthread_kill, arguments)
    timer.daemon = True
    timer.start()

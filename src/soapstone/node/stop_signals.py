"""Receives SIGINT and SIGTERM on a thread, so that a blocked node still exits in time."""

import os
import signal
import threading
from collections.abc import Callable
from contextlib import suppress

from soapstone.storage.service import start_daemon

HANDOVER_SIGNAL = signal.SIGUSR2
"""How a group forwards SIGTERM. It may reach the node besides that SIGTERM, and is never final."""

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, HANDOVER_SIGNAL)

EXIT_TIMEOUT_SECONDS = 3.0
"""The limit of an orderly exit. A node tolerates being killed at any point, so none is needed."""


def exit_at_stop_signals() -> None:
    """Exit with 0 at a stop signal, for a node that is starting and has nothing to hand over.

    A handler that raises would not do: Python ignores exceptions in the hooks of a fork.
    """
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, lambda *_: os._exit(0))


def start_exit_timer() -> None:
    """End this process after `EXIT_TIMEOUT_SECONDS`, whatever its other threads are blocked on."""
    timer = threading.Timer(EXIT_TIMEOUT_SECONDS, os._exit, [0])
    timer.daemon = True
    with suppress(RuntimeError):  # The system has refused a thread. The exit goes on without it.
        timer.start()


def watch_stop_signals(handle_signal: Callable[[bool], object]) -> None:
    """Call `handle_signal(is_final)` on a thread for each stop signal. Call on the main thread.

    SIGINT and a second SIGTERM are final, and start the exit timer.
    """
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    signal.set_wakeup_fd(write_descriptor)  # Written even while no Python handler can run.
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, lambda *_: None)

    def receive_signals() -> None:
        sigterm_count = 0
        while True:
            (signal_number,) = os.read(read_descriptor, 1)
            if signal_number not in STOP_SIGNALS:
                continue
            sigterm_count += signal_number == signal.SIGTERM
            is_final = signal_number == signal.SIGINT or sigterm_count > 1
            if is_final:
                start_exit_timer()
            handle_signal(is_final)

    start_daemon("stop-signals", receive_signals)

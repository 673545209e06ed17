"""Forking of children that die with their parent."""

import ctypes
import os
import signal
import sys
import traceback
from collections.abc import Callable

from soapstone.spec.errors import InputError, SoapstoneError

REPLAYER_PROCESS_NAME = "soapstone-redo"

_PR_SET_PDEATHSIG = 1


def fork_child(run_child: Callable[[], object]) -> int:
    """Run `run_child` in a process that is killed when the calling thread ends. Return its id."""
    parent_id = os.getpid()
    sys.stdout.flush()
    sys.stderr.flush()
    if child_id := os.fork():
        return child_id
    status = 1
    try:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        if os.getppid() == parent_id:
            run_child()
            status = 0
    except SoapstoneError as error:
        status = 2 if isinstance(error, InputError) else 1
        print(error, file=sys.stderr, flush=True)
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(status)


def describe_exit(exit_code: int) -> str:
    """Return a phrase for the result of `os.waitstatus_to_exitcode`."""
    if exit_code < 0:
        return f"was ended by signal {-exit_code} ({signal.strsignal(-exit_code)})"
    return f"exited with status {exit_code}"

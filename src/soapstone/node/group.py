"""Several nodes on one host that share one loaded copy of Python, Numba and the kernels."""

import functools
import os
import signal
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress

from soapstone.node.agent import run_node
from soapstone.node.options import NodeOptions
from soapstone.node.processes import fork_child
from soapstone.node.stop_signals import HANDOVER_SIGNAL, STOP_SIGNALS, exit_at_stop_signals
from soapstone.node.zygote import prepare_kernels

RESTART_SECONDS = 2.0


def run_nodes(
    nodes: Sequence[NodeOptions],
    on_start: Callable[[int, int], object] = lambda index, process_id: None,
    on_exit: Callable[[int, int], object] = lambda index, exit_code: None,
    prepare_child: Callable[[int], object] = lambda index: None,
    restarts_nodes: bool = False,
) -> None:
    """Run each of `nodes` in a process group of its own, until all have ended.

    `on_start` gets a node's index and the id of its group's leader, and `on_exit` its index and
    exit code. `prepare_child` gets the index in the new process, before the node starts. SIGTERM
    and SIGINT reach every node, and the nodes die with this process. Call this on the main thread
    of a process that has no other children.

    If it `restarts_nodes`, a node that ends while others run is started again. The supervisor of
    this process would not notice that exit.
    """
    exit_at_stop_signals()
    if not all(options.store_only for options in nodes):
        prepare_kernels()
    indices: dict[int, int] = {}
    received_signals: list[int] = []

    def start_nodes() -> None:
        """Defer the stop signals meanwhile, so that each reaches exactly the running nodes."""
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
        absent = set() if received_signals else set(range(len(nodes))) - set(indices.values())
        try:
            for index in sorted(absent):
                prepare = functools.partial(prepare_child, index)
                process_id = fork_child(functools.partial(_run_leader, nodes[index], prepare, mask))
                os.setpgid(process_id, process_id)  # Also here, so that `on_start` finds the group.
                indices[process_id] = index
                on_start(index, process_id)
            for signal_number in STOP_SIGNALS:
                signal.signal(signal_number, stop_nodes)
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def stop_nodes(signal_number: int, _: object) -> None:
        received_signals.append(signal_number)
        is_final = signal_number == signal.SIGINT or received_signals.count(signal.SIGTERM) > 1
        for process_id in indices:
            with suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGINT if is_final else HANDOVER_SIGNAL)
                os.killpg(process_id, signal.SIGCONT)

    def reap_node(flags: int) -> bool:
        process_id, status = os.waitpid(-1, flags)
        if process_id:
            on_exit(indices.pop(process_id), os.waitstatus_to_exitcode(status))
        return bool(process_id)

    start_nodes()
    while indices:
        if not restarts_nodes or received_signals or len(indices) == len(nodes):
            reap_node(0)
            continue
        time.sleep(RESTART_SECONDS)
        if not reap_node(os.WNOHANG):
            with suppress(OSError):  # A failed fork is repeated.
                start_nodes()


def _run_leader(
    options: NodeOptions, prepare_process: Callable[[], object], signal_mask: Iterable[int]
) -> None:
    os.setpgid(0, 0)
    exit_at_stop_signals()
    signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)
    prepare_process()
    run_node(options)

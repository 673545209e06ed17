"""Several nodes on one host that share one loaded copy of Python, Numba and the kernels."""

import functools
import os
import signal
from collections.abc import Callable, Sequence
from contextlib import suppress

from soapstone.node.agent import run_node
from soapstone.node.options import NodeOptions
from soapstone.node.processes import fork_child
from soapstone.node.stop_signals import STOP_SIGNALS
from soapstone.node.zygote import prepare_kernels


def run_nodes(
    nodes: Sequence[NodeOptions],
    on_start: Callable[[int, int], object] = lambda index, process_id: None,
    on_exit: Callable[[int, int], object] = lambda index, exit_code: None,
    prepare_child: Callable[[int], object] = lambda index: None,
) -> None:
    """Run each of `nodes` in a process group of its own, until all have ended.

    `on_start` gets a node's index and the id of its group's leader, and `on_exit` its index and
    exit code. `prepare_child` gets the index in the new process, before the node starts. SIGTERM
    and SIGINT reach every node, and the nodes die with this process. Call this on the main thread
    of a process that has no other children.
    """
    if not all(options.store_only for options in nodes):
        prepare_kernels()
    indices: dict[int, int] = {}
    for index, options in enumerate(nodes):
        process_id = fork_child(functools.partial(_run_group_leader, options, index, prepare_child))
        os.setpgid(process_id, process_id)  # Also here, so that `on_start` finds the group.
        indices[process_id] = index
        on_start(index, process_id)

    def stop_nodes(signal_number: int, _: object) -> None:
        for process_id in indices:
            with suppress(ProcessLookupError):
                os.kill(process_id, signal_number)
                os.killpg(process_id, signal.SIGCONT)

    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, stop_nodes)
    while indices:
        process_id, status = os.wait()
        on_exit(indices.pop(process_id), os.waitstatus_to_exitcode(status))


def _run_group_leader(
    options: NodeOptions, index: int, prepare_child: Callable[[int], object]
) -> None:
    os.setpgid(0, 0)
    prepare_child(index)
    run_node(options)

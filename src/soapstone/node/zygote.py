"""The process that loads and verifies the kernels once, and forks every worker of a node.

It runs one worker at a time and reaps it only on request. So the agent can signal the worker's id
safely, and a worker's memory is free before the next one starts.
"""

import asyncio
import functools
import gc
import os
import signal
import socket
from contextlib import suppress
from typing import Any

import msgspec

from soapstone.node.processes import fork_child
from soapstone.node.speed_probe import ComputeSpeed, measure_quickly, measure_sustained
from soapstone.spec.errors import SoapstoneError

_MAX_REPLY_BYTES = 1 << 16


@functools.cache
def prepare_kernels() -> ComputeSpeed:
    """Load and verify all that a worker needs, and return the speed of one core."""
    gc.disable()  # Collections would take a fifth of the import time.
    try:
        import soapstone.runtime.worker  # noqa: F401
        from soapstone.kernels import self_test
        from soapstone.kernels.jit import loading

        loading.load_kernels()
        try:
            self_test.verify_kernels()
        except self_test.KernelMismatchError as error:
            raise SoapstoneError(f"the kernel self-test failed: {error}") from error
        return measure_quickly()
    finally:
        gc.freeze()  # A collection would write to every shared page.
        gc.enable()


class Zygote:
    """The agent's handle. Create it on the main thread, before any thread or file of the node."""

    def __init__(self) -> None:
        self._socket, child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)

        def run_child() -> None:
            self._socket.close()
            with suppress(ConnectionError):  # The agent has ended.
                _run_zygote(child_socket)

        with child_socket:
            self.process_id = fork_child(run_child)
        self._socket.setblocking(False)
        self._replies: asyncio.Queue[Any] = asyncio.Queue()

    async def receive_replies(self) -> None:
        """Feed the other coroutines. Raises SoapstoneError when the zygote fails or ends."""
        loop = asyncio.get_running_loop()
        with suppress(ConnectionError):
            while data := await loop.sock_recv(self._socket, _MAX_REPLY_BYTES):
                reply = msgspec.msgpack.decode(data)
                if isinstance(reply, str):
                    raise SoapstoneError(reply)
                self._replies.put_nowait(reply)
        raise SoapstoneError(f"process {self.process_id}, which starts the node's workers, ended")

    async def wait_until_ready(self) -> ComputeSpeed:
        """Return the result of `prepare_kernels`."""
        return ComputeSpeed(**await self._replies.get())

    async def measure_speed(self, thread_count: int) -> ComputeSpeed:
        """Return the result of `measure_sustained`. Call this before the first worker starts."""
        with suppress(ConnectionError):
            self._socket.send(str(thread_count).encode())
        return ComputeSpeed(**await self._replies.get())

    async def fork_worker(self, worker_socket: socket.socket) -> int:
        """Start a worker that talks to the agent over `worker_socket`, and return its id."""
        with suppress(ConnectionError):  # `receive_replies` reports it.
            socket.send_fds(self._socket, [b"fork"], [worker_socket.fileno()])
        return int(await self._replies.get())

    async def reap_worker(self) -> int:
        """Wait for the worker to end, and return its exit code."""
        with suppress(ConnectionError):
            self._socket.send(b"reap")
        return int(await self._replies.get())

    def close(self) -> None:
        """Kill the zygote, and with it the worker."""
        os.kill(self.process_id, signal.SIGKILL)
        os.waitpid(self.process_id, 0)
        self._socket.close()


def _run_zygote(agent_socket: socket.socket) -> None:
    for signal_number in (
        signal.SIGINT,
        signal.SIGTERM,
    ):  # The agent decides when its children end.
        signal.signal(signal_number, signal.SIG_IGN)

    def send_reply(reply: ComputeSpeed | int | str) -> None:
        agent_socket.send(msgspec.msgpack.encode(reply))

    try:
        send_reply(prepare_kernels())
    except SoapstoneError as error:
        send_reply(str(error))
        return
    while True:
        request, descriptors, *_ = socket.recv_fds(agent_socket, _MAX_REPLY_BYTES, 1)
        if request.isdigit():
            send_reply(measure_sustained(int(request)))
            continue
        if not descriptors:
            return
        with socket.socket(fileno=descriptors[0]) as worker_socket:
            worker_id = fork_child(functools.partial(_run_worker, agent_socket, worker_socket))
        send_reply(worker_id)
        if agent_socket.recv(_MAX_REPLY_BYTES):
            send_reply(os.waitstatus_to_exitcode(os.waitpid(worker_id, 0)[1]))


def _run_worker(zygote_socket: socket.socket, worker_socket: socket.socket) -> None:
    from soapstone.runtime.worker import run_worker

    zygote_socket.close()
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    run_worker(worker_socket)

"""The process that loads and verifies the kernels once, and forks every worker of a node.

It runs one worker at a time and reaps it only on request. So the agent can signal the worker's id
safely, and a worker's memory is free before the next one starts. It also forks the store's
replayers, which thus share the kernels' memory.
"""

import asyncio
import errno
import functools
import gc
import os
import signal
import socket
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec

from soapstone.node.processes import REPLAYER_PROCESS_NAME, fork_child
from soapstone.node.speed_probe import ComputeSpeed, measure_quickly, measure_sustained
from soapstone.node.stop_signals import STOP_SIGNALS
from soapstone.spec.errors import SoapstoneError
from soapstone.storage.replay_check import serve_checks
from soapstone.storage.replayer import serve_replays
from soapstone.transport.connection import Connection

_MAX_REPLY_BYTES = 1 << 16
_SERVERS = {b"replay": serve_replays, b"check": serve_checks}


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

    async def receive_replies(
        self, on_replayers: Callable[[list[int]], None] = lambda process_ids: None
    ) -> None:
        """Feed the other coroutines. Raises SoapstoneError when the zygote fails or ends.

        `on_replayers` gets the process ids of the replayers whenever they change.
        """
        loop = asyncio.get_running_loop()
        with suppress(ConnectionError):
            while data := await loop.sock_recv(self._socket, _MAX_REPLY_BYTES):
                reply = msgspec.msgpack.decode(data)
                if isinstance(reply, str):
                    raise SoapstoneError(reply)
                if isinstance(reply, list):
                    on_replayers(reply)
                else:
                    self._replies.put_nowait(reply)
        raise SoapstoneError(f"process {self.process_id}, which starts the node's workers, ended")

    async def wait_until_ready(self) -> ComputeSpeed:
        """Return the result of `prepare_kernels`."""
        return ComputeSpeed(**await self._replies.get())

    async def measure_speed(self, thread_count: int) -> ComputeSpeed:
        """Return the result of `measure_sustained`. Call this only while no worker exists."""
        with suppress(ConnectionError):
            self._socket.send(str(thread_count).encode())
        return ComputeSpeed(**await self._replies.get())

    async def fork_worker(self, worker_socket: socket.socket) -> int:
        """Start a worker that talks to the agent over `worker_socket`, and return its id.

        Raises OSError if the fork fails.
        """
        with suppress(ConnectionError):  # `receive_replies` reports it.
            socket.send_fds(self._socket, [b"fork"], [worker_socket.fileno()])
        if (result := int(await self._replies.get())) < 0:
            raise OSError(-result, os.strerror(-result))
        return result

    async def reap_worker(self) -> int:
        """Wait for the worker to end, and return its exit code."""
        with suppress(ConnectionError):
            self._socket.send(b"reap")
        return int(await self._replies.get())

    def fork_replayer(self) -> AbstractContextManager[Connection]:
        """Yield the connection to a process that runs `serve_replays`. Any thread may call this."""
        return self._fork_server(b"replay")

    def fork_checker(self) -> AbstractContextManager[Connection]:
        """Like `fork_replayer`, for `serve_checks`."""
        return self._fork_server(b"check")

    @contextmanager
    def _fork_server(self, request: bytes) -> Iterator[Connection]:
        parent_socket, child_socket = socket.socketpair()
        with parent_socket:
            with child_socket:
                socket.send_fds(self._socket, [request], [child_socket.fileno()])
            yield Connection(parent_socket)

    def close(self) -> None:
        """Kill the zygote, and with it the worker."""
        os.kill(self.process_id, signal.SIGKILL)
        os.waitpid(self.process_id, 0)
        self._socket.close()


def _run_zygote(agent_socket: socket.socket) -> None:
    for signal_number in STOP_SIGNALS:  # The agent decides when its children end.
        signal.signal(signal_number, signal.SIG_IGN)

    def send_reply(reply: ComputeSpeed | int | str | list[int]) -> None:
        agent_socket.send(msgspec.msgpack.encode(reply))

    try:
        send_reply(prepare_kernels())
    except SoapstoneError as error:
        send_reply(str(error))
        return
    worker_id = 0
    replayer_ids: list[int] = []

    def reap_replayers(*_: object) -> None:
        for replayer_id in replayer_ids.copy():
            with suppress(ChildProcessError):  # A nested call of this handler has reaped it.
                if os.waitpid(replayer_id, os.WNOHANG)[0]:
                    replayer_ids.remove(replayer_id)
                    send_reply(replayer_ids)

    signal.signal(signal.SIGCHLD, reap_replayers)
    while True:
        request, descriptors, *_ = socket.recv_fds(agent_socket, _MAX_REPLY_BYTES, 1)
        if request.isdigit():
            send_reply(measure_sustained(int(request)))
        elif request == b"reap":
            send_reply(os.waitstatus_to_exitcode(os.waitpid(worker_id, 0)[1]))
        elif not descriptors:
            return
        elif request in _SERVERS:
            # After a failed fork, the store finds the connection closed.
            with socket.socket(fileno=descriptors[0]) as store_socket, suppress(OSError):
                run_replayer = functools.partial(_run_replayer, agent_socket, store_socket, request)
                replayer_ids.append(fork_child(run_replayer))
                send_reply(replayer_ids)
            reap_replayers()
        else:
            with socket.socket(fileno=descriptors[0]) as worker_socket:
                run_worker = functools.partial(_run_worker, agent_socket, worker_socket)
                try:
                    worker_id = fork_child(run_worker)
                except OSError as error:
                    worker_id = -(error.errno or errno.EAGAIN)
            send_reply(worker_id)


def _leave_zygote(zygote_socket: socket.socket) -> None:
    zygote_socket.close()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)


def _run_replayer(
    zygote_socket: socket.socket, store_socket: socket.socket, request: bytes
) -> None:
    _leave_zygote(zygote_socket)
    with suppress(OSError):
        Path("/proc/self/comm").write_text(REPLAYER_PROCESS_NAME)
    _SERVERS[request](Connection(store_socket))


def _run_worker(zygote_socket: socket.socket, worker_socket: socket.socket) -> None:
    from soapstone.runtime.worker import run_worker

    _leave_zygote(zygote_socket)
    run_worker(worker_socket)

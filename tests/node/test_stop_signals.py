"""A node exits after its stop signals, even if one of its threads is blocked forever."""

import signal
import subprocess
import sys

import pytest

from tests.support.scripted_controller import TIMEOUT_SECONDS

NODE_SCRIPT = """
import asyncio, ctypes, sys
from soapstone.node import agent, stop_signals
from soapstone.node.options import NodeOptions

def block_thread():
    mutex = ctypes.create_string_buffer(64)
    lock_mutex = ctypes.CDLL(None).pthread_mutex_lock  # Unlike Python's locks, it ignores signals.
    lock_mutex(mutex)
    print("blocked", flush=True)
    lock_mutex(mutex)

async def block_event_loop(options):
    block_thread()

async def block_executor(options):
    await asyncio.to_thread(block_thread)

def watch_stop_signals(handle_signal):
    stop_signals.watch_stop_signals(lambda is_final: (handle_signal(is_final), print(flush=True)))

stop_signals.EXIT_TIMEOUT_SECONDS = 0.1
agent.watch_stop_signals = watch_stop_signals
agent.connect_to_controller = globals()[sys.argv[2]]
agent.run_node(NodeOptions(directory=sys.argv[1], controllers=(), secret="secret", store_only=True))
"""


@pytest.mark.parametrize(
    ("blocking_function", "signal_numbers"),
    [
        ("block_event_loop", [signal.SIGTERM, signal.SIGTERM]),
        ("block_event_loop", [signal.SIGINT]),
        ("block_executor", [signal.SIGTERM]),
    ],
)
def test_a_blocked_node_exits(tmp_path, blocking_function, signal_numbers):
    command = [sys.executable, "-c", NODE_SCRIPT, tmp_path, blocking_function]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "blocked\n"
            for signal_number in signal_numbers:
                process.send_signal(signal_number)
                process.stdout.readline()  # Otherwise the kernel may merge two signals.
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            process.kill()


@pytest.mark.parametrize("command", ["node", "controller"])
def test_a_service_that_is_still_starting_exits_with_0(command):
    script = (
        "import signal; from soapstone.cli import main\n"
        "main.app = lambda **_: signal.raise_signal(signal.SIGTERM)\n"
        "main.main()"
    )
    assert subprocess.run([sys.executable, "-c", script, command]).returncode == 0

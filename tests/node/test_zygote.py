"""A worker can see its agent's connection close before the parent-death signal arrives."""

import subprocess
import sys

import pytest

AGENT_PROGRAM = """
import asyncio, socket, sys
from soapstone.node.zygote import Zygote
from soapstone.protocol.messages import StartWorker
from soapstone.protocol.worker_messages import WorkerSettings
from soapstone.transport.connection import Connection

MESSAGES = [
    WorkerSettings(secret="s", bind_host="127.0.0.1", advertise_host="127.0.0.1", thread_count=1,
                   cpu_ids=None, peer_timeout_seconds=60, reserved_bytes=1 << 20),
    StartWorker(job_id="j", generation=1, job=b"", plan=b"", node_index=0, step=0, source=None,
                holders={}),
]

async def run_agent(zygote):
    receiver = asyncio.create_task(zygote.receive_replies())
    await zygote.wait_until_ready()
    agent_socket, worker_socket = socket.socketpair()
    for message in MESSAGES[: int(sys.argv[1])]:
        Connection(agent_socket).send(message)
    agent_socket.shutdown(getattr(socket, sys.argv[2]))
    await zygote.fork_worker(worker_socket)
    print(await zygote.reap_worker())
    receiver.cancel()

asyncio.run(run_agent(Zygote()))
"""


@pytest.mark.parametrize(
    ("message_count", "direction"), [(0, "SHUT_WR"), (1, "SHUT_WR"), (2, "SHUT_RD")]
)
def test_worker_exits_without_output_when_its_connection_closes(message_count, direction):
    arguments = [sys.executable, "-c", AGENT_PROGRAM, str(message_count), direction]
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=300, check=False)
    assert (result.stdout, result.stderr) == ("1\n", "")


def test_an_invalid_message_is_not_taken_for_a_closed_connection():
    program = AGENT_PROGRAM.replace("thread_count=1", "thread_count='one'")
    arguments = [sys.executable, "-c", program, "1", "SHUT_WR"]
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=300, check=False)
    assert "FrameError: invalid message" in result.stderr

"""One-way partitions inside a node's processes, which files control.

TCP loses no bytes, so a partition holds messages in their order, and its end delivers them late.
"""

import asyncio
import threading
import time
from collections import deque
from pathlib import Path

from soapstone.transport.channel import Channel
from soapstone.transport.connection import Connection
from soapstone.transport.mesh import Mesh
from tests.support.faults.patches import get_disk_fault_path, wrap_function

POLL_SECONDS = 0.05
PARTITION_KINDS = ("to-peers", "to-odd-peers", "to-stores", "to-controller", "from-controller")
"""The traffic that a node's `get_disk_fault_path` of each kind stops."""


def install_partitions(node_directory: Path):
    """Hold the node's traffic of each of the `PARTITION_KINDS` while its file exists."""
    paths = {kind: get_disk_fault_path(node_directory, kind) for kind in PARTITION_KINDS}
    _partition_mesh(paths["to-peers"], paths["to-odd-peers"])
    _partition_channel(paths["to-controller"], paths["from-controller"])

    def send_to_store(original, connection, *arguments, **keywords):
        while connection.socket.family.name != "AF_UNIX" and paths["to-stores"].exists():
            time.sleep(POLL_SECONDS)
        return original(connection, *arguments, **keywords)

    wrap_function(Connection, "send", send_to_store)


def _partition_mesh(all_path, odd_path):
    held_calls = deque()
    held_peers = set()
    lock = threading.RLock()

    def deliver_late(original):
        while all_path.exists() or odd_path.exists():
            time.sleep(POLL_SECONDS)
        with lock:
            while held_calls:
                arguments, keywords = held_calls.popleft()
                original(*arguments, **keywords)
            held_peers.clear()

    def send_to_peer(original, mesh, peer, *arguments, **keywords):
        with lock:
            if not (peer in held_peers or all_path.exists() or (peer % 2 and odd_path.exists())):
                return original(mesh, peer, *arguments, **keywords)
            if not held_peers:
                threading.Thread(target=deliver_late, args=(original,), daemon=True).start()
            held_peers.add(peer)
            held_calls.append(((mesh, peer, *arguments), keywords))

    wrap_function(Mesh, "send", send_to_peer)


def _partition_channel(outgoing_path, incoming_path):
    held_frames = deque()

    def deliver_frames(original):
        if outgoing_path.exists():
            asyncio.get_running_loop().call_later(POLL_SECONDS, deliver_frames, original)
            return
        while held_frames:
            original(*held_frames.popleft())

    def send_frame(original, channel, frame):
        if channel._ciphers is None:  # The socket pair to a worker.
            return original(channel, frame)
        held_frames.append((channel, frame))
        if len(held_frames) == 1:
            deliver_frames(original)

    async def receive_message(original, channel, *arguments):
        message = await original(channel, *arguments)
        while channel._ciphers is not None and incoming_path.exists():
            await asyncio.sleep(POLL_SECONDS)
        return message

    wrap_function(Channel, "send_frame", send_frame)
    wrap_function(Channel, "receive", receive_message)

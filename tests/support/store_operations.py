"""Copy, discard and replay the chunks of a served store."""

import socket
import threading
from contextlib import closing, contextmanager

from soapstone.protocol.messages import CopyChunks, DiscardChunks, Holding
from soapstone.protocol.ranges import build_ranges, iterate_chunks
from soapstone.storage.copying import copy_chunks
from soapstone.storage.discarding import discard_chunks
from soapstone.storage.server import StoreServer
from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.connection import Connection
from tests.support.stores import JOB_ID, SECRET, build_location

ALL_CHUNKS = [0, 1, 2, 7]


def discard_numbers(served, key, numbers, generation=1, is_cancelled=None):
    """Return the chunks that remain."""
    holding = Holding(key, build_ranges(numbers))
    request = DiscardChunks(job_id=JOB_ID, generation=generation, holding=holding)
    reply = discard_chunks(served.store, request, is_cancelled or threading.Event(), lambda: None)
    return list(iterate_chunks(reply.remaining.chunks))


def copy_state(target, sources, key, generation=1, chunks=ALL_CHUNKS):
    source = build_location(sources, key, chunks)
    request = CopyChunks(job_id=JOB_ID, generation=generation, copy_id=1, source=source)
    copy_chunks(target.store, request, SECRET, threading.Event())


def use_replayer(store, run_child):
    """Run `run_child` on a thread in place of each child process. Return the list of threads."""
    threads = []

    @contextmanager
    def start_child():
        parent, child = map(Connection, socket.socketpair())

        def run_and_close():
            with closing(child):
                run_child(child)

        threads.append(threading.Thread(target=run_and_close))
        threads[-1].start()
        with closing(parent):
            yield parent

    listener = open_listener("127.0.0.1")
    store.server.close()
    store.address = get_listener_address(listener)
    store.server = StoreServer(store.store, listener, SECRET, start_child)
    return threads

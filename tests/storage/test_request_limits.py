"""A store records the largest checkpoint, answers after an exception, and bounds a handshake."""

import queue
import socket
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import Fence
from soapstone.spec.job_file import MAX_SKIPPED_RANGES, MAX_VALIDATED_SOURCES
from soapstone.storage.ledger import StoreRecord
from soapstone.storage.record_file import RecordFile
from soapstone.storage.service import StoreService
from soapstone.storage.store import ChunkStore
from soapstone.transport import connection as connection_module
from soapstone.transport.connection import Connection
from tests.support.stores import JOB_ID, SECRET, TIMEOUT_SECONDS, build_retain

CHECKPOINT = build_retain(1, StateKey(1, 1)).confirmed


def build_largest_record(generation):
    metrics = replace(CHECKPOINT.row.metrics, validation_losses=(0.1,) * MAX_VALIDATED_SOURCES)
    checkpoint = replace(
        CHECKPOINT,
        row=replace(CHECKPOINT.row, metrics=metrics),
        skip_steps=((2**62, 2**62 + 1),) * MAX_SKIPPED_RANGES,
    )
    return StoreRecord(generation, checkpoint)


@pytest.mark.parametrize("sizes", ["sLsLLssL", "LLs", "ssL"])
def test_the_last_of_small_and_large_records_is_read(tmp_path, sizes):
    file = RecordFile(tmp_path / "record")
    for generation, size in enumerate(sizes, start=1):
        record = build_largest_record(generation) if size == "L" else StoreRecord(generation)
        file.write_record(record)
        assert RecordFile(file.path).read_record() == record
    if "L" in sizes:
        assert file.path.stat().st_size == 72 << 10


def test_a_request_is_answered_after_an_unexpected_exception(tmp_path, monkeypatch):
    store = ChunkStore(tmp_path, "node", TIMEOUT_SECONDS, lambda _: None)
    service = StoreService(store, SECRET, 600.0)
    replies = queue.SimpleQueue()
    store.apply_fence(Fence(job_id=JOB_ID, generation=1))
    monkeypatch.setattr(RecordFile, "write_record", None)
    service.submit_request(Fence(job_id=JOB_ID, generation=2), replies.put)
    inventory = replies.get(timeout=60)
    service.close()
    assert (inventory.generation, inventory.store_generation) == (2, 1)


def test_a_handshake_ends_at_its_deadline_although_bytes_arrive(monkeypatch):
    class SlowSocket(socket.socket):
        """Receives one byte in every 10 s of the simulated clock."""

        def recv(self, byte_count):
            clock.append(clock[-1] + 10)
            return b"0"

        def recv_into(self, view):
            return len(self.recv(1))

        def sendall(self, data):
            pass

    clock = [0.0]
    time = SimpleNamespace(monotonic=lambda: clock[-1])
    monkeypatch.setattr(connection_module, "time", time, raising=False)
    monkeypatch.setattr(connection_module, "configure_socket", lambda _: None)
    with SlowSocket() as stream, pytest.raises(TimeoutError):
        stream.settimeout(30)
        Connection(stream).authenticate_as_server(lambda _: SECRET, "label")
    assert clock[-1] == 30

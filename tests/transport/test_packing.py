"""Packed payloads through real meshes."""

import queue
from contextlib import closing
from functools import partial

import numpy as np
import pytest

from soapstone.kernels.floats import pack_floats, unpack_floats
from soapstone.transport.frames import ChecksumError
from soapstone.transport.packing import SEGMENT_HEADER, Codec, PackedPayload, SegmentReader
from tests.support.mesh import create_mesh_factories

TIMEOUT = 60
CODEC = Codec(partial(pack_floats, item_bytes=4), partial(unpack_floats, item_bytes=4))


class UnpackingHandler:
    """Queues each payload or error. The header b"packed" announces a packed payload."""

    def __init__(self, codec=CODEC):
        self.results = queue.Queue()
        self._codec = codec

    def get_buffers(self, peer, header, payload_bytes):
        self._view = memoryview(bytearray(payload_bytes))
        return PackedPayload(self._view, self._codec) if header == b"packed" else [self._view]

    def handle_message(self, peer, header):
        self.results.put(bytes(self._view))

    def handle_error(self, peer, error):
        self.results.put(error)


def create_values(count):
    return np.random.default_rng(count).standard_normal(count, np.float32).view(np.uint8).data


def test_packed_and_plain_payloads_of_any_size_arrive_in_order():
    first, second = create_mesh_factories(2)
    handler = UnpackingHandler()
    payloads = [create_values(count) for count in (1, 65, 65_536, 70_001, 3_000_000, 1024, 7)]
    with closing(first(UnpackingHandler())) as sender:
        for data in payloads:
            sender.send(1, 0, b"packed", PackedPayload(data, CODEC))
            sender.send(1, 0, b"plain", [data])
        with closing(second(handler)):
            received = [handler.results.get(timeout=TIMEOUT) for _ in range(2 * len(payloads))]
    assert received == [bytes(data) for data in payloads for _ in range(2)]


def unpack_wrongly(values, packed_bytes):
    CODEC.unpack(values, packed_bytes)
    values[0] ^= 1


def unpack_too_few_bytes(values, packed_bytes):
    CODEC.unpack(values, 1)


@pytest.mark.parametrize("unpack", [unpack_wrongly, unpack_too_few_bytes])
def test_payload_that_unpacks_to_other_bytes_is_not_delivered(unpack):
    first, second = create_mesh_factories(2)
    handler = UnpackingHandler(CODEC._replace(unpack=unpack))
    with closing(first(UnpackingHandler())) as sender, closing(second(handler)):
        sender.send(1, 0, b"packed", PackedPayload(create_values(10_000), CODEC))
        assert isinstance(handler.results.get(timeout=TIMEOUT), ChecksumError)


@pytest.mark.parametrize("sizes", [(101, 50), (100, 101), (100, 0), (0, 0)])
def test_segment_that_does_not_fit_its_payload_is_refused(sizes):
    reader = SegmentReader(PackedPayload(memoryview(bytearray(100)), CODEC))
    SEGMENT_HEADER.pack_into(reader.list_first_buffers()[0], 0, *sizes)
    with pytest.raises(ChecksumError, match="100 bytes remain"):
        reader.list_next_buffers()

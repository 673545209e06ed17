"""A reader of a wide job keeps few connections open."""

from contextlib import ExitStack, closing

from msgspec.structs import replace

from soapstone.protocol.checkpoint import ChunkShard, StateKey
from soapstone.protocol.ranges import build_ranges
from soapstone.storage.client import StateReader
from tests.support import stores


def test_a_reader_closes_the_connections_of_earlier_holders(tmp_path):
    key = StateKey(1, 1)
    states = stores.generate_states(dict.fromkeys(range(30), 16))
    with ExitStack() as stack:
        store = stack.enter_context(closing(stores.ServedStore(tmp_path / "node")))
        store.apply_fence(1)
        stores.write_states([store], key, states)
        location = replace(
            stores.build_location([store], key, states),
            shards=tuple(
                ChunkShard(build_ranges([number]), (f"node{number}",)) for number in states
            ),
            stores={f"node{number}": store.address for number in states},
        )
        reader = stack.enter_context(StateReader(location, stores.SECRET))
        reader.read_states(stores.generate_states(dict.fromkeys(states, 16), seed=1))
        assert reader.compute_digest() == stores.compute_digest(states, 1)
        assert len(reader._connections) <= 8

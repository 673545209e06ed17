"""A read credential expires by the controller's clock, ends with its grant, and has limits."""

import contextlib
import time

import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.credentials import CREDENTIAL_SECONDS, derive_credential
from soapstone.storage import user_connections
from soapstone.storage.client import StateReader
from soapstone.storage.errors import ChunksUnavailableError
from soapstone.storage.messages import STORE_LABEL, ChunkEnd, ChunkStart, Failure, ReadChunks
from soapstone.transport.connection import open_connection
from tests.support import stores

GRANT_ID = "a" * 16
OTHER_GRANT_ID = "b" * 16
KEY = StateKey(1, 1)


@pytest.mark.parametrize("skew_seconds", [-86_400, 86_400])
def test_credential_lasts_its_lifetime_on_a_store_with_a_skewed_clock(tmp_path, skew_seconds):
    key = StateKey(1, 1)
    states = stores.generate_states({0: 16})
    expected_digest = stores.compute_digest(states, key.step)
    issued_at = int(time.time()) + skew_seconds
    credential = derive_credential(
        stores.SECRET, stores.JOB_ID, issued_at + CREDENTIAL_SECONDS, GRANT_ID
    )

    def read_digest():
        with StateReader(stores.build_location([store], key, states), credential) as reader:
            reader.read_states(states)
        return reader.compute_digest()

    with contextlib.closing(stores.ServedStore(tmp_path / "node")) as store:
        store.server.grant_ids = {GRANT_ID}
        store.apply_fence(key.generation)
        stores.write_states([store], key, states)
        with pytest.raises(ChunksUnavailableError, match="expired"):
            read_digest()
        store.server.set_controller_time(issued_at)
        assert read_digest() == expected_digest
        store.server.set_controller_time(credential.expires_at)
        with pytest.raises(ChunksUnavailableError, match="expired"):
            read_digest()


@pytest.fixture
def store(tmp_path):
    with contextlib.closing(stores.ServedStore(tmp_path / "node")) as store:
        store.apply_fence(KEY.generation)
        stores.write_states([store], KEY, stores.generate_states({0: 16, 1: 100_000}))
        store.server.set_controller_time(0)
        store.server.grant_ids = {GRANT_ID, OTHER_GRANT_ID}
        yield store


@pytest.fixture
def connect(store):
    def open_user_connection():
        (address,) = stores.build_location([store], KEY, {0: None}).stores.values()
        key = derive_credential(stores.SECRET, stores.JOB_ID, CREDENTIAL_SECONDS, GRANT_ID).key
        connection = open_connection(address, key, STORE_LABEL, 60, CREDENTIAL_SECONDS)
        return stack.enter_context(contextlib.closing(connection))

    with contextlib.ExitStack() as stack:
        yield open_user_connection


def request_chunks(connection, grant_id, numbers=(0,)):
    credential = derive_credential(stores.SECRET, stores.JOB_ID, CREDENTIAL_SECONDS, grant_id)
    connection.send(ReadChunks(stores.JOB_ID, KEY, numbers, ticket=credential.ticket))


def receive_chunk(connection):
    """Return the reason of a refusal, or None."""
    if isinstance(start := connection.receive(ChunkStart | Failure), Failure):
        return start.reason
    connection.receive_into(bytearray(start.byte_count))
    connection.receive(ChunkEnd)
    return None


def test_a_revocation_ends_a_request_in_progress(store, connect):
    request_chunks(connection := connect(), GRANT_ID, (1,) * 200)
    assert receive_chunk(connection) is None
    store.server.grant_ids = {OTHER_GRANT_ID}
    assert "revoked" in next(filter(None, (receive_chunk(connection) for _ in range(199))))


def test_a_ticket_cannot_name_another_grant(connect):
    ticket = derive_credential(stores.SECRET, stores.JOB_ID, CREDENTIAL_SECONDS, "c" * 16).ticket
    connection = connect()
    connection.send(ReadChunks(stores.JOB_ID, KEY, (0,), ticket=GRANT_ID + ticket[16:]))
    assert "not for job" in receive_chunk(connection)


def test_the_user_with_most_connections_loses_those_above_the_limit(store, connect, monkeypatch):
    monkeypatch.setattr(user_connections, "MAX_USER_CONNECTIONS", 3)
    connections = []
    for grant_id in (OTHER_GRANT_ID, *[GRANT_ID] * 4):
        connections.append(connect())
        request_chunks(connections[-1], grant_id)
        assert receive_chunk(connections[-1]) is None
    assert [connection.socket.recv(1) for connection in connections[1:3]] == [b"", b""]
    for connection in (connections[0], *connections[3:]):
        request_chunks(connection, OTHER_GRANT_ID)
        assert receive_chunk(connection) is None


def test_a_users_oversized_request_is_not_read(connect):
    with pytest.raises(ConnectionError):
        request_chunks(connection := connect(), GRANT_ID, (0,) * (1 << 20))
        receive_chunk(connection)

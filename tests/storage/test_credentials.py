"""A read credential expires by the controller's clock, whatever the store's own clock shows."""

import contextlib
import time

import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.credentials import CREDENTIAL_SECONDS, derive_credential
from soapstone.storage.client import StateReader
from soapstone.storage.errors import ChunksUnavailableError
from tests.support import stores


@pytest.mark.parametrize("skew_seconds", [-86_400, 86_400])
def test_credential_lasts_its_lifetime_on_a_store_with_a_skewed_clock(tmp_path, skew_seconds):
    key, states = StateKey(1, 1), stores.generate_states({0: 16})
    expected_digest = stores.compute_digest(states, key.step)
    issued_at = int(time.time()) + skew_seconds
    credential = derive_credential(stores.SECRET, stores.JOB_ID, issued_at + CREDENTIAL_SECONDS)

    def read_digest():
        with StateReader(stores.build_location([store], key, states), credential) as reader:
            reader.read_states(states)
        return reader.compute_digest()

    with contextlib.closing(stores.ServedStore(tmp_path / "node")) as store:
        store.apply_fence(key.generation)
        stores.write_states([store], key, states)
        with pytest.raises(ChunksUnavailableError, match="expired"):
            read_digest()
        store.server.set_controller_time(issued_at)
        assert read_digest() == expected_digest
        store.server.set_controller_time(credential.expires_at)
        with pytest.raises(ChunksUnavailableError, match="expired"):
            read_digest()

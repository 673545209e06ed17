"""Open bugs of the chunk store."""

from contextlib import ExitStack, closing, suppress

import numpy as np
import pytest

from soapstone.protocol.checkpoint import StateKey
from soapstone.storage.errors import StoreWriteError
from soapstone.storage.writer import AppliedGradient
from tests.support.stores import ServedStore, assert_readable, generate_states, write_states


@pytest.mark.xfail(strict=True, reason="a store acknowledges a gradient without replaying it")
def test_an_acknowledged_redo_log_replays_to_its_digest(tmp_path):
    states = generate_states({0: 1000})
    with ExitStack() as stack, suppress(StoreWriteError):
        stores = [stack.enter_context(closing(ServedStore(tmp_path / name))) for name in "ab"]
        for store in stores:
            store.apply_fence(1)
        write_states(stores, StateKey(1, 1), states)
        gradients = {0: AppliedGradient(np.ones(1000, np.float32), (0.5,) * 9)}
        write_states(stores, StateKey(2, 1), states, gradients=gradients)
        assert_readable(stores, StateKey(2, 1), states)

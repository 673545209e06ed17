import pytest

from tests.support.stores import ServedStore, generate_states


@pytest.fixture
def open_store(tmp_path):
    """Open the store `name`, closing any earlier one of that name, and fence it if asked."""
    stores = {}

    def open_named_store(name, generation=None, **options):
        if name in stores:
            stores.pop(name).close()
        stores[name] = ServedStore(tmp_path / name, **options)
        if generation is not None:
            stores[name].apply_fence(generation)
        return stores[name]

    yield open_named_store
    for store in stores.values():
        store.close()


@pytest.fixture
def states():
    """States of chunks that are smaller than a block, unaligned, and larger than a buffer."""
    return generate_states({0: 1, 1: 1000, 2: 400_001, 7: 33})

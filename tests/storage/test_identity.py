"""A directory gets the new storage version also if its disk fails during the upgrade."""

import errno
from contextlib import closing

import pytest
from msgspec.structs import replace

from soapstone.protocol.versions import STORAGE_VERSION
from soapstone.storage import identity
from soapstone.storage.store import ChunkStore
from tests.support.stores import TIMEOUT_SECONDS

OLD_IDENTITY = identity.Identity(2, "0" * 32, "a-longer-name")
NEW_IDENTITY = replace(OLD_IDENTITY, storage_version=STORAGE_VERSION, name="a")


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EROFS])
def test_an_upgrade_on_a_failing_disk_stores_the_version(tmp_path, monkeypatch, error_number):
    def fail_write(path, content):
        raise OSError(error_number, "injected")

    identity.save_identity(tmp_path, OLD_IDENTITY)
    monkeypatch.setattr(identity, "write_atomically", fail_write)
    store = ChunkStore(tmp_path, "a", TIMEOUT_SECONDS, lambda loss: None)
    with closing(store):
        store.check_health()
        assert identity.read_identity(tmp_path) == OLD_IDENTITY
        store.directory.claim_ownership()
        expected = NEW_IDENTITY if error_number == errno.ENOSPC else OLD_IDENTITY
        assert identity.read_identity(tmp_path) == expected
        monkeypatch.undo()
        store.check_health()
        assert identity.read_identity(tmp_path) == NEW_IDENTITY

import contextlib
import dataclasses
import uuid

import pytest

from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.sqlite_store import SqliteStore
from tests.support.etcd import shared_etcd  # noqa: F401


@pytest.fixture
def etcd_options(shared_etcd):  # noqa: F811
    """An empty key space in a cluster that no test disturbs."""
    prefix = f"/{uuid.uuid4().hex}/"
    return dataclasses.replace(shared_etcd.options, prefix=prefix, timeout_seconds=30.0)


@pytest.fixture(params=["sqlite", "etcd"])
def open_store(request, tmp_path):
    """Return a function that opens another connection to the same, initially empty store."""
    options = request.getfixturevalue("etcd_options") if request.param == "etcd" else None
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(
            contextlib.closing(EtcdStore(options) if options else SqliteStore(tmp_path / "db"))
        )


@pytest.fixture
def store(open_store):
    return open_store()

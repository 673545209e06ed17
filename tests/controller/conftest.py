import contextlib
import dataclasses
import shutil
import uuid

import pytest

from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.sqlite_store import SqliteStore
from tests.support.etcd import EtcdCluster


@pytest.fixture(scope="module")
def shared_etcd(tmp_path_factory):
    directory = tmp_path_factory.mktemp("etcd")
    with EtcdCluster(directory) as cluster:
        yield cluster
    for path in directory.glob("etcd*/member"):  # Each preallocates 128 MB.
        shutil.rmtree(path)


@pytest.fixture
def etcd_options(shared_etcd):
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

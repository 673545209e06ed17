"""An etcd member that has skipped a takeover confirms nothing for the deposed controller."""

import pytest

from soapstone.controller.metadata.etcd_member import MemberError
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.store import MetadataUnavailableError, Transaction
from tests.support.etcd import RECORD_KEY, call_until_available, corrupt_member, run_etcd_cluster

pytestmark = pytest.mark.process


def refuse_request(*_):
    raise MemberError("it is unreachable")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Member 0 has skipped the change of `term` from old to new."""
    directory = tmp_path_factory.mktemp("etcd")
    with run_etcd_cluster(directory) as cluster:
        store = EtcdStore(cluster.options)
        call_until_available(store.apply, Transaction(puts={"term": b"old"}))
        corrupt_member(cluster, directory, 0, b"record-0")
        takeover = Transaction({"term": b"old", RECORD_KEY: b"record-0"}, {"term": b"new"})
        call_until_available(store.apply, takeover)
        yield cluster


def test_a_write_that_only_the_diverged_member_applies_is_not_applied(cluster):
    transaction = Transaction({"term": b"old"}, {"jobs/job": b"cancelled"})
    outcome = call_until_available(EtcdStore(cluster.options).apply, transaction)
    assert (outcome.is_applied, outcome.values) == (False, {"term": b"new"})


def test_a_member_is_not_believed_while_no_other_answers(cluster):
    store = EtcdStore(cluster.options)
    for member in store.members[1:]:
        member.post_request = refuse_request
    with pytest.raises(MetadataUnavailableError):
        store.read_value("term")
    with pytest.raises(MetadataUnavailableError):
        store.apply(Transaction({"term": b"old"}, {"jobs/job": b"paused"}))

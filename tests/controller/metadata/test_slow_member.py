"""An etcd member that answers slowly, but within the timeout, is not kept."""

from functools import partial
from types import SimpleNamespace

from soapstone.controller.metadata import etcd_member
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.options import EtcdOptions


def test_the_next_member_is_used_after_a_slow_answer(monkeypatch):
    def answer_request(index, path, request):
        clock.seconds += 1.8 if index == 0 else 0.01
        return {"index": index}

    clock = SimpleNamespace(seconds=0.0)
    time = SimpleNamespace(monotonic=lambda: clock.seconds)
    monkeypatch.setattr(etcd_member, "time", time, raising=False)
    store = EtcdStore(EtcdOptions(endpoints=tuple(f"http://127.0.0.1:{n}" for n in (1, 2, 3))))
    for index, member in enumerate(store.members):
        member._post_with_token = partial(answer_request, index)
    assert [store._post_request("/kv/txn", {})["index"] for _ in range(3)] == [0, 1, 1]

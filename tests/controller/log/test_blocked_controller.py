"""A controller that cannot release writes yields its term to a standby that could."""

import threading
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.layout import Metadata
from tests.support.commands import wait_until
from tests.support.controllers import TIMEOUTS
from tests.support.witnessed_cluster import WitnessedCluster

pytestmark = pytest.mark.process


@pytest.fixture
def controllers(tmp_path, etcd_options):
    """Yield the active controller and a standby, which has no session with the same nodes yet."""
    active, standby = (WitnessedCluster(tmp_path / name) for name in ("active", "standby"))
    standby.nodes = active.nodes
    options = {"etcd": etcd_options, "timeouts": replace(TIMEOUTS, stall_seconds=3)}
    with ExitStack() as stack:
        for cluster in (active, standby):
            stack.callback(cluster.stop_controller)
        active.start_controller(store=EtcdStore(etcd_options), name="active", **options)
        active.wait_for_witnesses(active.nodes)
        standby.start_controller([], store=EtcdStore(etcd_options), name="standby", **options)
        yield active, standby


def test_an_isolated_controller_yields_only_to_a_standby_with_witnesses(controllers):
    active, standby = controllers
    active.disconnect_nodes(list(active.nodes))
    standby.connect_nodes(["node0"])
    metadata = Metadata(active.controller.store)
    wait_until(lambda: metadata.read_leadership().is_blocked)
    assert not standby.controller.run_in_loop(
        standby.controller.controller._has_witnesses()
    ).result()
    standby.connect_nodes(["node1"])
    assert standby.client.add_user("ada")


def test_a_controller_whose_log_hangs_yields(controllers):
    active, standby = controllers
    may_continue = threading.Event()
    wait_until(lambda: active.controller.controller.log).call_soon(may_continue.wait)
    try:
        standby.connect_nodes(standby.nodes)
        assert standby.client.add_user("ada")
    finally:
        may_continue.set()

"""Restores that look exactly like states in which the cluster must continue. See promises.md."""

import pytest

from soapstone.controller.log.witness_sets import NodeRoles
from soapstone.controller.metadata.store import DeposedError
from tests.support.metadata_log import LogCluster, create_replica
from tests.support.simulation.events import ViolationError
from tests.support.simulation.history import History, list_cases

PAUSED_JOB = "submit; train 3; pause; wait 5; snapshot; save_disks"
LIMITS = {
    "every_disk_is_rolled_back": (
        f"nodes 2; {PAUSED_JOB}; resume; train 20; kill all; restore; revert_disks all"
    ),
    "only_old_witnesses_answer_an_unmarked_restore": (
        f"nodes 4; {PAUSED_JOB}; kill 0 1; pin a; kill 2 3; restore unmarked; start 0 1"
    ),
    "one_holder_is_old_and_the_other_absent": (
        f"nodes 3; {PAUSED_JOB}; kill 2; pin a; kill 0 1; restore; revert_disks 0; start 2"
    ),
    "retired_witnesses_return_without_their_successors": (
        f"nodes 2; {PAUSED_JOB}; kill 0 1; start 2 3; wait 1; retire 0 1; pin a; kill 2 3; "
        "restore; start 0 1"
    ),
}


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="no evidence is reachable")
@pytest.mark.parametrize("text", list_cases(LIMITS))
def test_a_restore_without_evidence_undoes_nothing(text, monkeypatch):
    History(1, monkeypatch).run(f"{text}; wait 20")


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="no clock shows the freeze")
def test_a_controller_that_froze_with_its_clock_shows_no_old_step(monkeypatch):
    history = History(1, monkeypatch)
    history.run_events(f"nodes 3; {PAUSED_JOB}; freeze_controller 20")
    frozen, queue = history.world.controllers[-1], history.world.queue
    frozen.log._get_time = lambda: queue.now - 20
    history.run_events("take_over; resume; train 9")
    queue.run_for(frozen.frozen_until - 1 - queue.now)
    history.run_events("kill all; kill_controller; restore live; wait 10")


@pytest.mark.xfail(strict=True, raises=KeyError, reason="the new cluster looks like any other")
def test_a_command_on_new_nodes_survives_the_return_of_an_earlier_cluster():
    cluster = LogCluster()
    old_names = set(cluster.replicas)
    cluster.store.entries = {}
    cluster.replicas["new"] = create_replica("new")
    cluster.connected_names = {"new"}
    cluster.take_over(has_stored_replicas=None)
    cluster.log.update_nodes(NodeRoles(frozenset(["new"])))
    cluster.write_entries({"accounts": b"ada"})
    for name in sorted(old_names):
        cluster.connect_node(name)
    with pytest.raises(DeposedError):
        cluster.run_for(1)
    cluster.take_over(has_stored_replicas=None)
    cluster.run_until(lambda: cluster.log.is_serving)
    assert cluster.store.entries["accounts"] == b"ada"

"""Where the verdict of `verify` does not reach."""

import pytest

from soapstone.controller.job import ancestry
from soapstone.spec.errors import InputError
from tests.simulation import test_descendants as descendants
from tests.simulation.world import World


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="clusters share no state")
def test_another_cluster_refuses_the_backup_of_a_wrong_step():
    first, second = (World(seed=1, node_count=3, stores_registry=True) for _ in range(2))
    parent_id = descendants.train_parent(first)
    job = descendants.build_backup_child(descendants.list_step_ancestors(first, parent_id, 20))
    descendants.start_verification(first, parent_id)
    first.wait_for_status(parent_id, "failed")
    with pytest.raises(InputError, match="first wrong step is step 14"):
        second.submit_job(job, "child")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an ancestor names no cluster")
def test_a_quarantine_reaches_the_backup_of_a_job_that_a_restore_has_lost():
    world = World(seed=1, node_count=3, stores_registry=True)
    world.queue.run_for(3)
    snapshot = dict(world.store.entries)
    ancestors = descendants.list_step_ancestors(world, descendants.train_parent(world), 20)
    descendants.restore_without_holders(world, snapshot)
    descendants.quarantine_node(world)
    assert ancestry.find_inherited_suspicion(ancestors, world.coordinator.verdicts.by_job_id, None)

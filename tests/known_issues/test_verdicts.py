"""Where the verdict of `verify` does not reach."""

import pytest

from soapstone.spec.errors import InputError
from tests.simulation import test_descendants as descendants
from tests.simulation.world import World


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="clusters share no state")
def test_another_cluster_refuses_the_backup_of_a_wrong_step():
    first, second = (World(seed=1, node_count=3) for _ in range(2))
    parent_id = descendants.train_parent(first)
    job = descendants.build_backup_child(descendants.list_step_ancestors(first, parent_id, 20))
    descendants.start_verification(first, parent_id)
    first.wait_for_status(parent_id, "failed")
    with pytest.raises(InputError, match="first wrong step is step 14"):
        second.submit_job(job, "child")

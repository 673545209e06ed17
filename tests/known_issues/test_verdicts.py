"""Where the verdict of `verify` does not reach."""

import pytest
from msgspec.structs import replace

from soapstone.cli.connection import TOKEN_VARIABLE
from soapstone.cli.origin import OriginOptions
from soapstone.controller.job import ancestry
from soapstone.spec.errors import InputError
from soapstone.spec.job import Ancestor, InitialState
from tests.simulation import test_descendants as descendants
from tests.simulation.training import build_job
from tests.simulation.world import World
from tests.support.controllers import TOKEN
from tests.support.threaded_controller import ThreadedController


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="clusters share no state")
def test_another_cluster_refuses_the_backup_of_a_wrong_step():
    first, second = (World(seed=1, node_count=3, stores_registry=True) for _ in range(2))
    parent_id = descendants.train_parent(first)
    job = descendants.build_backup_child(descendants.list_step_ancestors(first, parent_id, 20))
    descendants.start_verification(first, parent_id)
    first.wait_for_status(parent_id, "failed")
    with pytest.raises(InputError, match="first wrong step is step 14"):
        second.submit_job(job, "child")


@pytest.mark.parametrize(
    "is_deleted",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="no request returns the verdict on a deleted job",
            ),
        ),
    ],
)
def test_a_repeated_train_refuses_a_wrong_source(tmp_path, monkeypatch, is_deleted):
    monkeypatch.setenv(TOKEN_VARIABLE, TOKEN)
    with ThreadedController(tmp_path) as controller:
        job_id = controller.client.submit_job(build_job())
        ancestor = Ancestor(job_id, 5, controller.client.get_status(job_id).submitted_at)
        state = InitialState((), (), (), "0", ancestors=(ancestor,))
        job = replace(build_job(start_step=5), initial_state=state)
        controller.call_in_loop(
            lambda active: active.coordinator.jobs[job_id].writer.update(wrong_step=3)
        )
        controller.client.cancel_job(job_id)
        if is_deleted:
            controller.client.delete_job(job_id)
        verdicts = controller.call_in_loop(lambda active: active.coordinator.verdicts.by_job_id)
        assert verdicts[job_id].wrong_step == 3
        with pytest.raises(InputError, match="first wrong step is step 3"):
            OriginOptions(job_id, None, controller.address, None).check_verdict(job)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an ancestor names no digest")
def test_a_backup_of_a_returned_and_verified_step_is_not_suspect():
    world = World(seed=1, node_count=3, stores_registry=True)
    _, ancestors = descendants.verify_returned_steps(world)
    verdicts = world.coordinator.verdicts.by_job_id
    assert ancestry.find_inherited_suspicion(ancestors, verdicts, None) is None

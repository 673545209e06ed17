"""What commands and steps have done besides changing a job's settings, through a restore."""

import pytest

from soapstone.controller.commands import job_commands
from soapstone.controller.metadata.layout import Metadata
from soapstone.protocol.record import PROGRESS_PIN
from tests.support.simulation.history import History

with_each_restore = pytest.mark.parametrize("restore", ["restore", "lose_metadata"])


@pytest.fixture
def history(monkeypatch):
    return History(1, monkeypatch)


def get_usage_totals(world):
    return {user: usage.total for user, usage in world.coordinator.queue.scheduler.usages.items()}


@with_each_restore
@pytest.mark.parametrize(
    ("events", "nodes"),
    [("wait 2", "2 1 0 3"), ("drain 0 1 2; wait_for_drain 0 1 2", "3 4")],
    ids=["one-absent", "drained"],
)
def test_usage_survives_a_restore(history, events, nodes, restore):
    history.run_events("nodes 5; snapshot; submit; finish")
    history.run_events(events)
    expected_totals = get_usage_totals(history.world)
    assert sum(expected_totals.values()) > 10
    history.run_events(f"kill all; {restore}; start {nodes} gap=10; served")
    assert get_usage_totals(history.world) == expected_totals


@with_each_restore
def test_restored_steps_count_towards_the_time_limit(history, restore):
    history.run_events("nodes 2; submit last_step=1000; train 3; snapshot; train 40; kill all")
    history.run_events(f"{restore}; start all gap=10; train 45")
    record = history.world.checker.records[history.job_id]
    rows = Metadata(history.world.store).read_history(history.job_id, 0, record.step)
    assert record.used_seconds == pytest.approx(sum(row.step_seconds for row in rows))


def test_the_renewal_of_a_time_limit_survives(history):
    history.run_events("nodes 3; submit last_step=1000 time_limit_seconds=20; wait_for_time_limit")
    step = history.load_selected_job().record.step
    history.run_events(f"snapshot; resume; train {step + 2}; kill all; restore; start all gap=10")
    history.run_events("wait_for_time_limit")
    assert history.load_selected_job().record.step > 1.5 * step


@pytest.mark.parametrize("last_step", [60, 1000])
def test_a_restore_does_not_start_a_cancelled_verification_again(history, last_step):
    history.run_events(f"nodes 2; submit last_step={last_step}; train 60; verify; wait 4")
    assert history.load_selected_job().record.is_recomputing
    history.run_events("snapshot; cancel_verify; kill all; restore; start all gap=2; served")
    result = history.world.wait_for_status(history.job_id).recomputation
    assert (result.is_active, result.error) == (False, "cancelled by a user")
    assert PROGRESS_PIN not in [pin.name for pin in history.load_selected_job().record.pins]


def test_no_drain_relies_on_a_deletion_that_a_failover_could_undo(history):
    history.run_events("nodes 2; submit; finish; drain 0")
    world = history.world
    job_commands.delete_job(world.coordinator, history.job_id).flush()
    assert world.coordinator.find_drain_blocker("node0") is not None
    world.run_until(lambda: world.coordinator.find_drain_blocker("node0") is None)


@pytest.mark.parametrize("event", ["wait 0", "archive"])
def test_no_absent_node_is_drained_while_a_restored_step_has_no_copy(history, event):
    history.run_events("nodes 2; submit; train 3; snapshot; finish; start 2; wait 5; kill all")
    history.world.agents["node2"].store.disk.segments.clear()
    history.run_events("restore; start 2; refused 0 1; override; drain 0 1; wait 30")
    history.run_events(event)
    reason = history.world.coordinator.find_drain_blocker("node1").reason
    assert f"step 30 of job {history.job_id} has no other copy" in reason

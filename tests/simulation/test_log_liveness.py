"""The log releases writes while two witnesses work, and needs no `drain` for that."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.support.simulation.history import History, list_cases
from tests.support.simulation.liveness_schedule import BURST_COUNT, run_schedule
from tests.support.simulation.world import World

SCHEDULE_COUNT = 60
BATCH_SIZE = 20
RELEASE = "acknowledged add_account last seconds=10"
REPEATED_COMMANDS = "; ".join(f"add_account user{index}" for index in range(60))

HISTORIES = {
    "reboot_beside_a_dead_host": (
        "nodes 3; submit last_step=200; train 3; kill 0; wait 10; terminate 1; hang 1; wait 6; "
        f"kill 1; wait 5; start 1; {RELEASE}"
    ),
    "one_sibling_returns": (
        f"nodes 4 per_host=2; (kill 2 3|terminate 2 3|kill 2; wait 8; kill 3); wait 10; "
        f"start (2|3); {RELEASE}"
    ),
    "one_host_stays_down_after_all_got_sigterm": (
        f"nodes 5; terminate all; wait_for_exit all; start (1 2 3 4|0 2 3 4|0 1 2 3|0 4); {RELEASE}"
    ),
    "new_hosts_come_and_go_while_the_log_is_blocked": (
        f"nodes 3; kill 0 1; start 3 4 5; wait 10; kill 3 4 5; (failover|wait 0); start 0; "
        f"{RELEASE}"
    ),
    "proposed_witnesses_fail": (
        "nodes 3; drain 0 1 2; wait 3; start 3 4 5; wait_for_proposal; kill 3 4 5; "
        f"(wait 0|failover; served); {RELEASE}"
    ),
    "sigterm_beside_a_drained_host": (
        f"nodes 3; drain 2; wait 10; (slow 2 seconds=0.8|wait 0); terminate 0; wait_for_exit 0; "
        f"{RELEASE}"
    ),
    "slow_witness_becomes_necessary": (
        f"nodes 3; slow 2 seconds=(0.5|0.9); {REPEATED_COMMANDS}; kill 0; {RELEASE}"
    ),
    "slow_disks_everywhere": (
        f"nodes (2|3|7); slow all seconds=(1.5|2.5); {REPEATED_COMMANDS}; {RELEASE}"
    ),
    "new_disk_fails_before_its_copy": (
        "nodes 2; kill 1; wait 5; wipe 1; hang 1; wait (0.2|3); kill 1; wait 20; "
        f"unacknowledged add_account ada; (start 1|retire 1|start 2); {RELEASE}"
    ),
}


@pytest.mark.parametrize("text", list_cases(HISTORIES))
def test_two_working_witnesses_release_a_command(text, monkeypatch):
    history = History(1, monkeypatch)
    history.run_events(text)
    history.world.close()


@pytest.mark.parametrize("first_seed", range(0, SCHEDULE_COUNT, BATCH_SIZE))
def test_random_faults_leave_the_log_live(first_seed):
    counts = sum(map(run_schedule, range(first_seed, first_seed + BATCH_SIZE)), Counter())
    assert counts["releases"] >= BATCH_SIZE * BURST_COUNT // 2


@pytest.mark.parametrize("order", [(0, 1), (1, 0), (0,), (1,)])
@pytest.mark.parametrize("delay_seconds", [0, 2, 8])
def test_a_host_that_reboots_under_a_new_name_stays_one_witness(order, delay_seconds):
    world = World(seed=1, node_count=4, nodes_per_host=2)
    world.queue.run_for(5)
    for index in (0, 1):
        world.agents[f"node{index}"].kill()
    world.queue.run_for(3)
    for index in order:
        agent = world.agents[f"node{index}"]
        world.add_node(replace(agent.node, host="host0-rebooted"), agent.store.disk)
        for _ in range(10):
            world.queue.run_for(delay_seconds / 10)
            for members in world.controllers[-1].log.state.witness_sets:
                assert len({item.replica_id for item in members}) == len(members)
                assert len({item.host for item in members}) == 2
    world.queue.run_for(15)
    (members,) = world.checker.log.last_released.state.witness_sets
    assert [item.host for item in members] == ["host0-rebooted"] * 2 + ["host1"] * 2
    world.close()


def test_a_wait_for_witnesses_is_no_training_time(monkeypatch):
    history = History(1, monkeypatch)
    history.run_events(
        "nodes 4; submit time_limit_seconds=60; train 3; hang 1 2 3; wait 100; unhang all; finish"
    )
    assert history.load_selected_job().record.used_seconds < 30
    history.world.close()

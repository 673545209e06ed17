"""Long series of restores, of more snapshots than a random schedule has."""

import random

import pytest

from tests.support.simulation.history import TWO_TIMELINES, History
from tests.support.simulation.stored_steps import list_stored_steps


def draw_start_order(generator, node_count):
    nodes = generator.sample(range(node_count), node_count)
    return "; ".join(f"wait {generator.choice([0, 1, 8])}; start {node}" for node in nodes)


@pytest.mark.parametrize("seed", range(20))
def test_eight_rollbacks_to_any_snapshot_lose_no_kept_step(seed, monkeypatch):
    generator = random.Random(seed)
    node_count = 3 + seed % 3
    history = History(seed, monkeypatch)
    history.run_events(f"nodes {node_count}; submit last_step=80 keep_every=8; train 3")
    for index in range(8):
        restores = ["lose_metadata", *(f"restore s{other}" for other in range(index + 1))]
        history.run_events(
            f"wait {generator.uniform(0, 6)}; snapshot s{index}; wait {generator.uniform(0, 6)}; "
            f"{generator.choice(restores)}; start {generator.randrange(node_count)}"
        )
    history.run_events("finish; wait 2")
    history.check_outcome()
    assert list_stored_steps(history.world, history.job_id) == list(range(8, 81, 8))


@pytest.mark.parametrize("seed", range(40))
def test_five_crashes_of_all_nodes_with_rollbacks_lose_no_kept_step(seed, monkeypatch):
    generator = random.Random(seed)
    node_count = 2 + seed % 4
    history = History(seed, monkeypatch)
    history.run_events(f"nodes {node_count}; submit last_step=60 keep_every=4; train 3")
    for index in range(5):
        restores = ["lose_metadata", *(f"restore s{other}" for other in range(index + 1))]
        history.run_events(
            f"snapshot s{index}; wait {generator.uniform(0, 5)}; kill all; wait 2; "
            f"{generator.choice(restores)}; {draw_start_order(generator, node_count)}"
        )
    history.run_events("finish; wait 2")
    history.check_outcome()
    assert list_stored_steps(history.world, history.job_id) == list(range(4, 61, 4))


@pytest.mark.parametrize("seed", range(32))
def test_restores_of_the_snapshots_of_two_timelines_keep_the_later_one(seed, monkeypatch):
    generator = random.Random(seed)
    history = History(seed, monkeypatch)
    fault = generator.choice(["miscompute 14", "wait 0"])
    history.run_events(TWO_TIMELINES.replace("(miscompute 14|wait 0)", fault))
    history.run_events(generator.choice(["start 0 1 2; wait 20", "wait 0"]))
    snapshot_names = ["first", "old", "new"]
    for index in range(5):
        step = history.load_selected_job().record.step
        if step < 25 and generator.random() < 0.3:
            history.run_events(f"resume; train {step + 2}; pause; pin p{index}")
        snapshot_names.append(f"s{index}")
        history.run_events(
            f"snapshot s{index}; kill all; restore {generator.choice(snapshot_names)}; "
            f"{draw_start_order(generator, 5)}; wait 20; served; step_is {step}"
        )
        assert "user-new" in [pin.name for pin in history.load_selected_job().record.pins]
    history.check_outcome()

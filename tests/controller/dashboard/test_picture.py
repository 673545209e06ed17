"""The picture of a plan."""

from xml.etree import ElementTree

import pytest

from soapstone.controller.dashboard.picture import draw_job_plan, draw_plan, time_tasks
from soapstone.planner.planning import plan_job
from soapstone.spec.cluster import Cluster
from soapstone.spec.plan import Plan, Prediction, Schedule, Split, Stage, Strategy
from tests.support.jobs import build_tiny_job
from tests.support.simulation.world import build_node


def count_boxes(svg):
    paths = ElementTree.fromstring(svg).findall("{*}path")
    return {path.get("class"): path.get("d").count("M") for path in paths}


def test_a_pipeline_has_one_box_per_shard_and_task():
    splits = (Split(2, ranks=(0, 1)), Split(1, (2,), (0, 1), recompute=True), Split(ranks=(1,)))
    plan = Plan(
        nodes=("a", "<b>&", "c"),
        node_count=3,
        strategy=Strategy((Stage(splits, ((0, 1),)), Stage((Split(),), ((2,),))), 64),
        schedule=Schedule(2, ((2,), (1,)), ((3.0,), (3.0,))),
        owners=((1, 0),),
        predicted=Prediction(1.0, 1, 1.0),
        search_seconds=0.0,
    )
    expected = [(0, 1), (1, 2), (1, 2), (2, 4), (4, 6), (4, 5), (5, 7), (7, 9)]
    assert sorted(time_tasks(plan).values()) == sorted(expected)
    names = ["layers.1.mlp.up", "layers.1.mlp.down", "layers.10.mlp.up", "layers.10.mlp.down"]
    svg = draw_plan(plan, names)
    counts = count_boxes(svg)
    boxes = {"whole": 2, "tokens": 2, "features": 2, "recomputed": 1, "forward": 4, "input": 4}
    assert {kind: counts[kind] - 1 for kind in boxes} == boxes  # The legend has one of each.
    assert "3 nodes in 2 stages" in svg
    assert {text.text for text in ElementTree.fromstring(svg).findall("{*}text")} >= {
        "Stage 0: layer 1 to layer 10 (through mlp.up)",
        "1 replica of 2 nodes: a, <b>& · weights resident",
        "Stage 1: layer 10 (from mlp.down)",
        "1 replica of 1 node: c · weights resident",
    }


@pytest.mark.parametrize("seed", range(5))
def test_random_plans_give_valid_documents(tmp_path, seed):
    cluster = Cluster(tuple(build_node(f"node{index}") for index in range(7)))
    job = build_tiny_job(tmp_path)
    plan = plan_job(job, cluster, "random", seed)
    assert count_boxes(draw_job_plan(job, plan))["track"] == 2 * len(plan.strategy.stages)

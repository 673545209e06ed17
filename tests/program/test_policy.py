"""The task policy on a simulated clock."""

from collections import Counter
from itertools import pairwise
from random import Random

import pytest

from soapstone.program.policy.messages import (
    CloseStage,
    LoadReport,
    OpenSlot,
    PieceEnd,
    RouteRequest,
    RunPiece,
    SlotRelease,
)
from soapstone.program.policy.node_policy import NodePolicy
from soapstone.program.policy.router import Router
from soapstone.program.policy.shapes import PieceShape, StageShape
from soapstone.program.policy.speeds import Speeds
from soapstone.spec.plan import Phase, Schedule
from tests.support.policy_cluster import (
    FORWARD,
    INPUT_GRADIENT,
    WEIGHT_GRADIENT,
    PolicyCluster,
    build_data_parallel,
)


def draw_cluster(random):
    """Return wide and overlapping replicas with few slots, and transfers that skip stages."""
    replicas = []
    links = set()
    for stage in range(random.randint(1, 5)):
        width = random.randint(1, 3)
        nodes = random.sample(range(6), width * random.randint(1, 6 // width))
        fresh = [tuple(nodes[index : index + width]) for index in range(0, len(nodes), width)]
        replicas.append(random.choice([fresh, fresh, *replicas]))
        for source in random.choices(range(stage), k=random.randint(1, 3)) if stage else ():
            source_rank, rank = (random.randrange(len(replicas[s][0])) for s in (source, stage))
            links.add((source, source_rank, stage, rank))
    phases = [*Phase, WEIGHT_GRADIENT][: random.randint(1, 4)]
    cluster = PolicyCluster(
        replicas,
        tuple(tuple(random.randint(1, 2) for _ in options) for options in replicas),
        links=sorted(links),
        phases=phases,
        lane_count=random.randint(1, 2),
        get_delay=lambda: random.lognormvariate(-2, 2),
    )
    return cluster, replicas, len(phases)


@pytest.mark.parametrize("group", range(4))
def test_each_piece_runs_once_within_the_slots_at_any_speeds_and_delays(group):
    for seed in range(group, 1000, 4):
        cluster, replicas, piece_count = draw_cluster(random := Random(seed))
        for micro_batch_count in (random.randint(0, 9), random.randint(1, 9)):
            cluster.run_step(micro_batch_count, lambda *_, r=random: r.lognormvariate(0, 2))
            assert Counter(entry[1:] for entry in cluster.log) == {
                (stage, micro_batch, piece): len(options[0])
                for stage, options in enumerate(replicas)
                for micro_batch in range(micro_batch_count)
                for piece in range(piece_count)
            }, seed


def build_pipeline(stage_count, replica_count, slot_count, **options):
    stages = range(0, stage_count * replica_count, replica_count)
    replicas = [[(first + index,) for index in range(replica_count)] for first in stages]
    return PolicyCluster(replicas, ((slot_count,) * replica_count,) * stage_count, **options)


def test_deferral_leaves_only_the_first_forward_pass_as_a_bubble():
    assert build_pipeline(4, 1, 8).run_step(12) == pytest.approx(3 * 12 + 3)


def test_the_last_weight_gradients_run_matrix_by_matrix():
    phases = (FORWARD, INPUT_GRADIENT, WEIGHT_GRADIENT, WEIGHT_GRADIENT)
    cluster = build_pipeline(1, 1, 3, phases=phases)
    cluster.run_step(5)
    assert [entry[2:] for entry in cluster.log if entry[3] >= 2] == [
        *((0, 2), (0, 3), (1, 2), (1, 3)),
        *((2, 2), (3, 2), (4, 2), (2, 3), (3, 3), (4, 3)),
    ]


def test_equal_nodes_get_equal_shares():
    cluster = build_data_parallel(8)
    assert cluster.run_step(32) == pytest.approx(12)
    assert set(cluster.count_micro_batches().values()) == {4}


def test_a_node_that_has_just_slowed_is_relieved_within_the_step():
    cluster = build_data_parallel(32)
    cluster.run_step(512)
    seconds = cluster.run_step(512, lambda node, _: 9.0 if node == 7 else 3.0)
    assert (seconds, cluster.count_micro_batches()[7]) == (pytest.approx(3 * 17), 5)


def test_a_slow_replica_of_a_pipeline_costs_about_its_capacity():
    cluster = build_pipeline(4, 4, 10)
    normal_seconds = cluster.run_step(64)
    seconds = [cluster.run_step(64, lambda node, _: 30.0 if node == 5 else 3.0) for _ in range(3)]
    assert max(seconds[1:]) < 1.05 * normal_seconds * 4 / 3


def record_idle_step(cluster, *cpu_shares):
    cluster.speeds[1].groups[1,].record_idle_step(*cpu_shares)


def test_a_node_without_a_share_gets_it_back_once_its_probe_finds_it_faster():
    cluster = build_data_parallel(4)
    for _ in range(3):
        seconds = cluster.run_step(8, lambda node, _: 60.0 if node == 1 else 3.0)
    assert (seconds, cluster.count_micro_batches()[1]) == (pytest.approx(9), 0)
    record_idle_step(cluster, 0.05, 0.05)
    assert cluster.run_step(8) == pytest.approx(9)
    record_idle_step(cluster, 1.0, 0.05)
    assert [cluster.run_step(8) for _ in range(2)][-1] == pytest.approx(6)


def test_a_slowdown_that_no_probe_sees_is_retried_rarely():
    cluster = build_data_parallel(4)
    seconds = []
    for _ in range(400):
        seconds.append(cluster.run_step(32, lambda node, _: 60.0 if node == 1 else 3.0))
        if not cluster.count_micro_batches()[1]:
            record_idle_step(cluster, 1.0, 1.0)
    assert 4 <= sum(value > 40 for value in seconds) <= 8
    assert sum(seconds) < 1.05 * 33 * len(seconds)


def test_slow_replicas_do_not_hold_up_the_micro_batches_of_a_fast_one():
    replicas = [[(node,) for node in range(7)], [(7,), (8,)]]
    cluster = PolicyCluster(replicas, ((2,) * 6 + (8,), (4, 4)))
    seconds = {6: 3.0, 7: 3.0, 8: 4.0}
    ends = [cluster.run_step(112, lambda node, _: seconds.get(node, 24.0)) for _ in range(2)]
    assert ends[-1] < 1.1 * 112 / (1 / 3 + 1 / 4)


def test_neither_the_loading_of_kernels_nor_one_stall_costs_a_node_its_share():
    cluster = build_data_parallel(4)
    cluster.run_step(4, lambda node, _: 300.0 if node == 1 else 3.0)
    cluster.run_step(4)
    stalls = iter([3.0, 300.0])
    cluster.run_step(4, lambda node, _: next(stalls) if node == 1 else 3.0)
    assert cluster.run_step(4) == pytest.approx(3)


def test_lanes_that_share_the_cores_do_not_change_the_measured_speed():
    pieces = [PieceShape(FORWARD, 0.1, 0), PieceShape(INPUT_GRADIENT, 0.9, 0)]
    speeds = Speeds()
    queue = []
    policy = NodePolicy(
        [StageShape([(0,)], pieces, {}, ())],
        Schedule(20, ((2,),), ((1.0,),)),
        {(0,): 2},
        {0: 0},
        range(20),
        speeds,
        lambda _, message: queue.append(message),
        lambda _, command: queue.append(command),
    )
    now = 0.0
    remaining_seconds = {}
    policy.dispatch(now)
    while queue or remaining_seconds:
        if not queue:
            (piece, micro_batch, lane), seconds = min(remaining_seconds.items(), key=lambda i: i[1])
            now += seconds * len(remaining_seconds)
            del remaining_seconds[piece, micro_batch, lane]
            remaining_seconds = {key: value - seconds for key, value in remaining_seconds.items()}
            queue += [PieceEnd(0, lane, True)] + [SlotRelease(0, micro_batch, 1)] * piece
        elif isinstance(item := queue.pop(0), RunPiece):
            seconds = pieces[item.piece].fraction
            remaining_seconds[item.piece, item.micro_batches[0], item.lane] = seconds
        elif not isinstance(item, (OpenSlot, CloseStage)):
            policy.handle_message(item, now)
            policy.dispatch(now)
            assert speeds.groups[0,].slowdown == pytest.approx(1)


def list_piece_runs(last_is_joint, max_final_joint_count):
    """Return the (piece, micro-batches) that one node with three slots runs for four of them."""
    pieces = [PieceShape(phase, 0.25, 0) for phase in (FORWARD, INPUT_GRADIENT, WEIGHT_GRADIENT)]
    pieces.append(PieceShape(WEIGHT_GRADIENT, 0.25, 0, last_is_joint))
    queue = []
    policy = NodePolicy(
        [StageShape([(0,)], pieces, {}, (), max_final_joint_count)],
        Schedule(4, ((3,),), ((1.0,),)),
        {(0,): 1},
        {0: 0},
        range(4),
        Speeds(),
        lambda _, message: queue.append(message),
        lambda _, command: queue.append(command),
    )
    policy.dispatch(0.0)
    runs = []
    while queue:
        if isinstance(item := queue.pop(0), RunPiece):
            runs.append((item.piece, item.micro_batches))
            queue.append(PieceEnd(0, item.lane, False))
            queue += [SlotRelease(0, number, 1) for number in item.micro_batches if item.piece == 3]
        elif not isinstance(item, (OpenSlot, CloseStage)):
            policy.handle_message(item, 0.0)
            policy.dispatch(0.0)
    return runs


def test_only_a_nodes_final_weight_gradients_run_jointly():
    runs = list_piece_runs(False, 8)
    assert runs[-2:] == [(2, [2, 3]), (3, [1, 2, 3])]
    assert all(len(micro_batches) == 1 for _, micro_batches in runs[:-2])


def test_micro_batches_catch_up_one_at_a_time_before_a_joint_piece():
    runs = [run for run in list_piece_runs(True, 1) if run[0] > 1]
    assert runs == [(2, [0]), (2, [1]), (2, [2]), (3, [0, 1, 2]), (2, [3]), (3, [3])]


def test_input_gradients_do_not_starve_a_ready_forward_task():
    phases = (FORWARD, INPUT_GRADIENT)
    cluster = PolicyCluster([[(0,)], [(1,)]], ((30,), (30,)), phases=phases, get_delay=lambda: 1.1)
    cluster.run_step(30, lambda node, _: 0.1 if node else 2.0)
    pieces = [piece for node, _, _, piece in cluster.log if node == 0]
    last_forward = len(pieces) - pieces[::-1].index(0)
    assert pieces[:last_forward].count(1) > 10
    assert (1, 1) not in pairwise(pieces[:last_forward])


def count_transfers(cluster):
    """Return how often a micro-batch has changed nodes between two stages."""
    nodes = {(stage, micro_batch): node for node, stage, micro_batch, _ in cluster.log}
    return sum(node != nodes[s - 1, m] for (s, m), node in nodes.items() if s)


def test_a_micro_batch_stays_on_its_node_unless_that_is_far_behind():
    cluster = PolicyCluster([[(0,), (1,)], [(1,), (0,)]], ((20, 20), (20, 20)))
    cluster.run_step(20)
    assert count_transfers(cluster) == 0
    cluster = PolicyCluster([[(0,), (1,)], [(1,), (2,)]], ((30, 30), (30, 30)))
    assert cluster.run_step(30) < 1.2 * 2 * 30 * 3 / 3


def test_a_last_stage_on_all_nodes_does_not_stay_on_those_of_the_stage_before():
    cluster = PolicyCluster([[(0,)], [(0,), (1,), (2,)]], ((20,), (20, 20, 20)))
    cluster.run_step(20)
    assert count_transfers(cluster) >= 18


@pytest.mark.parametrize(("urgent_seconds", "expected_node"), [(0.0, 1), (1.0, 2)])
def test_a_micro_batch_avoids_a_replica_that_other_stages_wait_for(urgent_seconds, expected_node):
    pieces = [PieceShape(phase, 1 / 3, 1) for phase in Phase]
    shapes = [StageShape(replicas, pieces, {}, ()) for replicas in ([(0,)], [(1,), (2,)])]
    assigned_nodes = []
    router = Router(1, shapes, 100, [3.0, 3.0], 2 / 3, lambda node, _: assigned_nodes.append(node))
    router.handle_message(LoadReport(1, 0, 0, 2, 5.0, urgent_seconds, 3.0), 0.0)
    router.handle_message(LoadReport(1, 1, 0, 2, 5.5, 0.0, 3.0), 0.0)
    router.handle_message(RouteRequest(1, 0, (0,)), 0.0)
    router.dispatch(0.0)
    assert assigned_nodes == [expected_node]

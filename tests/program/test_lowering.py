import msgspec
import pytest

from soapstone.models.build import build_graph
from soapstone.program import preemption
from soapstone.program.checker import check_schedule, check_strategy
from soapstone.program.instructions import Compute, Pool, Send
from soapstone.program.lowering import lower_strategy
from soapstone.program.slots import TaskLayout, count_lanes
from soapstone.spec.errors import InputError
from soapstone.spec.plan import Phase, Schedule, Split, Stage, Strategy
from tests.support.jobs import build_tiny_job

TOKENS = 64
HIDDEN_SIZE = 48


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    return build_tiny_job(tmp_path_factory.mktemp("job"))


@pytest.fixture(scope="module")
def graph(job):
    return build_graph(job)


def build_pipeline(graph):
    cut = next(i for i, op in enumerate(graph.operators) if op.name.startswith("layers.1."))
    counts = (cut, len(graph.operators) - cut)
    return Strategy(tuple(Stage((Split(),) * n, ((i,),)) for i, n in enumerate(counts)), TOKENS)


def list_instructions(template, kind):
    return [i for phase in template.phases.values() for i in phase if isinstance(i, kind)]


def test_a_cut_between_layers_sends_one_activation_each_way(job, graph):
    for (template,) in lower_strategy(job, graph, build_pipeline(graph)).templates:
        sizes = [send.view.region.element_count for send in list_instructions(template, Send)]
        assert sizes == [TOKENS * HIDDEN_SIZE]


def test_a_token_split_sends_only_for_attention(job, graph):
    splits = (Split(token_degree=2, ranks=(0, 1)),) * len(graph.operators)
    first, second = lower_strategy(
        job, graph, Strategy((Stage(splits, ((0, 1),)),), TOKENS)
    ).templates[0]
    forward_sends = [i for i in first.phases[Phase.FORWARD] if isinstance(i, Send)]
    assert len(forward_sends) <= 2 * 3  # The keys and values of each layer.
    assert not any(isinstance(i, Send) for i in second.phases[Phase.FORWARD])


def test_recomputation_trades_passes_for_saved_memory(job, graph):
    templates = []
    for recompute in (False, True):
        splits = tuple(Split(recompute=recompute and bool(op.output)) for op in graph.operators)
        strategy = Strategy((Stage(splits, ((0,),)),), TOKENS)
        templates.append(lower_strategy(job, graph, strategy).templates[0][0])
    saved, recomputed = templates
    assert recomputed.pool_bytes[Pool.FRAME] < saved.pool_bytes[Pool.FRAME] / 10
    assert len(list_instructions(recomputed, Compute)) > len(list_instructions(saved, Compute))


def test_task_memory_follows_the_slots(job, graph):
    lowering = lower_strategy(job, graph, strategy := build_pipeline(graph))
    lane_counts = count_lanes(strategy.stages, 2)
    one, four = (
        TaskLayout([lowering], Schedule(4, ((1,), (count,))), lane_counts, 1).size_bytes
        for count in (1, 4)
    )
    frame_bytes = lowering.templates[1][0].pool_bytes[Pool.FRAME]
    assert 3 * frame_bytes <= four - one < 4 * frame_bytes


@pytest.mark.parametrize("recompute", [False, True])
def test_weight_gradients_are_cut_into_pieces_without_more_memory(
    job, graph, monkeypatch, recompute
):
    splits = tuple(Split(recompute=recompute and bool(op.output)) for op in graph.operators)
    strategy = Strategy((Stage(splits, ((0,),), defer_weight_gradients=True),), TOKENS)
    ((whole,),) = lower_strategy(job, graph, strategy).templates
    monkeypatch.setattr(preemption, "MIN_PIECE_FLOPS", 0)
    ((cut,),) = lower_strategy(job, graph, strategy).templates
    assert len(whole.pieces) == 3 < len(cut.pieces)
    assert cut.pool_bytes == whole.pool_bytes


def test_slots_that_do_not_match_the_replicas_are_refused(graph):
    with pytest.raises(InputError, match=r"lists \[1, 2\] replicas by stage, expected \[1, 1\]"):
        check_schedule(build_pipeline(graph), Schedule(4, ((1,), (1, 1))))


@pytest.mark.parametrize(
    "split", [Split(ranks=(1,)), Split(token_degree=2), Split(token_degree=9, ranks=(0,) * 9)]
)
def test_an_invalid_split_is_refused_by_operator_name(job, graph, split):
    first, second = build_pipeline(graph).stages
    first = msgspec.structs.replace(first, splits=(split, *first.splits[1:]))
    with pytest.raises(InputError, match=graph.operators[0].name):
        check_strategy(job, graph, Strategy((first, second), TOKENS), 2)


def test_elementwise_passes_overwrite_only_inputs_that_are_not_read_again(job, graph):
    stage = Stage((Split(),) * len(graph.operators), ((0,),))
    ((template,),) = lower_strategy(job, graph, Strategy((stage,), TOKENS)).templates

    def list_overwritten_reads(name):
        return [
            [
                index
                for index, read in enumerate(compute.reads)
                for write in compute.writes
                if (read.buffer.pool, read.buffer.offset)
                == (write.buffer.pool, write.buffer.offset)
            ]
            for compute in list_instructions(template, Compute)
            if graph.operators[compute.operator].name == f"layers.0.{name}"
        ]

    assert list_overwritten_reads("attention.query_rotary") == [[0], [0]]
    assert list_overwritten_reads("mlp.activation") == [[], [0, 1]]
    assert list_overwritten_reads("mlp.norm") == [[], []]
    # The norm's backward pass needs the stream, and the addition has no backward instruction.
    assert list_overwritten_reads("mlp.residual") == [[1]]

"""Slots share the memory of sliced input gradients, with the same bits and the same checks."""

import itertools
import random

import pytest
from msgspec.structs import replace

from soapstone.failpoints import set_failpoint
from soapstone.models.build import build_graph
from soapstone.planner.planning import build_plan
from soapstone.program import slicing, slots
from soapstone.program.instructions import Pool, has_joint_pass, list_buffers
from soapstone.program.lowering import lower_strategy
from soapstone.program.policy.shapes import list_stage_shapes
from soapstone.program.slots import TaskLayout, get_slot_bytes
from soapstone.spec.errors import CorruptionError
from soapstone.spec.plan import Phase, Slicing, Split, Stage, Strategy
from tests.support.bit_flips import flip_random_bit
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import build_tiny_job

CASES = [("llama", "bf16"), ("llama", "int8"), ("qwen3_moe", "bf16"), ("qwen3_moe", "int8")]
ALL_PHASES = Slicing.FORWARD | Slicing.INPUT_GRADIENT
SLOT_COUNT = 6


@pytest.fixture(autouse=True)
def allow_short_slices(monkeypatch):
    monkeypatch.setattr(slicing, "MIN_SLICE_ROWS", 16)
    monkeypatch.setattr(slicing, "_MIN_EXPERT_ROW_FRACTION", 1e-3)


def build_sliced_case(tmp_path, family, precision, recomputes_norms=False):
    """Return a job, and a plan of two stages that runs all its micro-batches in slices."""
    job = build_tiny_job(tmp_path, family, precision=precision, global_batch_size=8, last_step=1)
    operators = build_graph(job).operators
    cut = next(index for index, item in enumerate(operators) if item.name.startswith("layers.1."))
    splits = tuple(Split(recompute=recomputes_norms and "norm" in item.name) for item in operators)
    stages = (
        Stage(part, ((node,),), defer_weight_gradients=True)
        for node, part in enumerate((splits[:cut], splits[cut:]))
    )
    plan = build_plan(job, build_cluster(2), Strategy(tuple(stages), job.max_sample_tokens))
    counts = {"sliced_count": 8, "backward_sliced_count": 8}
    return job, replace(plan, schedule=replace(plan.schedule, slots=((SLOT_COUNT,),) * 2, **counts))


@pytest.mark.parametrize(("family", "precision"), CASES)
def test_a_sliced_slot_is_smaller_than_an_unsliced_one(tmp_path, family, precision):
    job, plan = build_sliced_case(tmp_path, family, precision)
    lowering = lower_strategy(job, build_graph(job), plan.strategy, slicings=[ALL_PHASES])
    whole, sliced = lowering.select_variants(0, 0, [Slicing.NONE, ALL_PHASES])
    assert get_slot_bytes(sliced) < get_slot_bytes(whole)
    assert TaskLayout([lowering], plan.schedule, {(0,): 1}, 0).size_bytes == (
        SLOT_COUNT * get_slot_bytes(sliced)
        + slots.MAX_GRADIENT_FRAME_COUNT * sliced.pool_bytes[Pool.GRADIENT_FRAME]
        + sliced.pool_bytes[Pool.SCRATCH]
    )
    for phase, instructions in sliced.phases.items():
        pools = {buffer.pool for item in instructions for buffer in list_buffers(item)}
        assert (Pool.GRADIENT_FRAME in pools) == (phase == Phase.INPUT_GRADIENT)


def test_a_worker_slices_only_its_own_stage(tmp_path):
    job, plan = build_sliced_case(tmp_path, "llama", "bf16")
    lowering = lower_strategy(job, build_graph(job), plan.strategy, node=1, slicings=[ALL_PHASES])
    assert len(lowering.templates) == 2
    assert list(lowering.sliced_templates[ALL_PHASES]) == [1]


@pytest.mark.parametrize(("family", "precision"), CASES)
def test_slots_that_share_one_gradient_frame_equal_the_reference(
    tmp_path, monkeypatch, family, precision
):
    monkeypatch.setattr(slots, "MAX_GRADIENT_FRAME_COUNT", 1)
    job, plan = build_sliced_case(tmp_path, family, precision, precision == "bf16")
    with use_one_cpu():
        assert run_engines(job, plan, delivery_seed=0) == run_reference(job)


@pytest.mark.parametrize("recompute", [False, True])
@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_each_joint_pass_of_a_sliced_stage_is_in_a_joint_piece(tmp_path, precision, recompute):
    job, plan = build_sliced_case(tmp_path, "qwen3_moe", precision, recompute)
    lowering = lower_strategy(job, build_graph(job), plan.strategy, slicings=[ALL_PHASES])
    (template,) = lowering.select_variants(0, 0, [ALL_PHASES])
    expected = [has_joint_pass(piece.instructions) for piece in template.pieces]
    pieces = list_stage_shapes(lowering)[0].sliced_pieces[ALL_PHASES]
    assert any(expected) and [piece.is_joint for piece in pieces] == expected


@pytest.mark.parametrize("seed", range(12))
def test_flip_before_a_random_pass_of_a_sliced_pipeline_is_detected(tmp_path, seed):
    generator = random.Random(seed)
    expected_phase = Phase(seed % 3)
    pass_indices = itertools.count(-generator.randrange(60))

    def flip_read(arrays, phase):
        if arrays and phase == expected_phase and next(pass_indices) == 0:
            flip_random_bit(arrays, generator)

    set_failpoint("pass.starting", flip_read)
    with pytest.raises(CorruptionError, match="an activation"), use_one_cpu():
        run_engines(*build_sliced_case(tmp_path, *CASES[seed % 4]))

"""An operator from outside the package is planned, split and run without any other change."""

from collections import Counter

import numpy as np
import pytest

from soapstone.graph.tensor import Parameter
from soapstone.models import build
from soapstone.models.families.llama import Llama
from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job
from tests.support.linear_gate import LinearGate

RANDOM_PLAN_COUNT = 10


@pytest.fixture
def job(tmp_path, monkeypatch):
    """A Llama with a gate after each norm, as if its module had two more lines."""
    add_norm = Llama.add_norm

    def add_gated_norm(model, builder, name, source):
        weight = Parameter(f"{name}_gate.weight", source.features, None, 0.0, 0.02)
        return builder.add_operator(
            LinearGate(f"{name}_gate", add_norm(model, builder, name, source), weight)
        )

    monkeypatch.setattr(Llama, "add_norm", add_gated_norm)
    return build_tiny_job(
        tmp_path,
        config={"num_hidden_layers": 1},
        last_step=2,
        global_batch_size=4,
        validation_token_count=70,
    )


def list_gate_splits(job, plan):
    splits = [split for stage in plan.strategy.stages for split in stage.splits]
    pairs = zip(build.build_graph(job).operators, splits, strict=True)
    return [split for operator, split in pairs if isinstance(operator, LinearGate)]


@pytest.mark.parametrize("strategy", ["search", "data", "fsdp", "pipeline", "tensor", "3d"])
def test_every_named_strategy_gives_the_reference_digests(job, strategy):
    assert run_engines(job, plan_job(job, build_cluster(3), strategy, 0)) == run_reference(job)


def test_every_cut_of_the_operator_gives_the_reference_digests(job):
    expected = run_reference(job)
    counts = Counter()
    for seed in range(RANDOM_PLAN_COUNT):
        plan = plan_job(job, build_cluster(4), "random", seed)
        assert run_engines(job, plan) == expected, f"seed {seed}"
        for split in list_gate_splits(job, plan):
            is_spread = len(set(split.ranks)) > 1
            counts["tokens"] += is_spread and split.token_degree > 1
            counts["features"] += is_spread and max(split.feature_degrees, default=1) > 1
            counts["recomputed"] += split.recompute
    assert min(counts[key] for key in ("tokens", "features", "recomputed")) >= 3, counts


def test_its_totals_are_logged_in_the_order_of_the_graph(job):
    shares = dict(run_reference(job)[0][0].statistics)["positive_gates"]
    assert len(set(shares)) == 3 and all(0 < share < 1 for share in shares)


def test_its_gradient_equals_a_finite_difference_of_the_loss(job):
    """The first gate's gradient has passed through the backward passes of all later gates."""

    def run_first_step(offsets):
        trainer = ReferenceTrainer(job, 1)
        parameter = next(p for p in trainer.graph.parameters if p.name.endswith("_gate.weight"))
        (chunk,) = trainer.graph.chunks_by_parameter[parameter]
        trainer.states[chunk.number].weights[:] += offsets
        return trainer.run_step(1)[0].loss, trainer.gradients[chunk.number].copy()

    _, gradient = run_first_step(0.0)
    norm = np.linalg.norm(gradient)
    distance = 0.01
    higher, lower = (run_first_step(sign * distance * gradient / norm)[0] for sign in (1, -1))
    assert (higher - lower) / (2 * distance) == pytest.approx(norm, rel=0.01)

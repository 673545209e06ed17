"""A step whose int8 grid does not fit its gradient is repeated, in the same way in every plan."""

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.graph import grid
from soapstone.graph.batch import MicroBatch, Sample
from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from soapstone.runtime.integrity import recomputation
from soapstone.spec.job import Optimizer
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.gradient_errors import resolve_case
from tests.support.jobs import build_tiny_job
from tests.support.random_cases import draw_case


class CountingTrainer(ReferenceTrainer):
    computation_count = 0

    def compute_gradients(self, step, scale):
        self.computation_count += 1
        return super().compute_gradients(step, scale)


def build_job(directory, family="llama", **settings):
    optimizer = Optimizer(learning_rate=0.0, **settings)
    return build_tiny_job(
        directory, family, precision="int8", gradient_version=3, optimizer=optimizer
    )


def find_largest_error(trainer, step):
    """Run `step`, and return the largest relative error of a matrix against float32."""
    exact = ReferenceTrainer(replace(trainer._job, precision="fp32"), 1, trainer.states)
    exact.run_step(step)
    trainer.run_step(step)
    errors = []
    for parameter, chunks in trainer.graph.chunks_by_parameter.items():
        actual, expected = (
            np.concatenate([item.gradients[chunk.number] for chunk in chunks])
            for item in (trainer, exact)
        )
        if parameter.is_quantized:
            errors.append(np.linalg.norm(actual - expected) / np.linalg.norm(expected))
    return max(errors)


@pytest.fixture
def use_small_limit(monkeypatch):
    """Give each term the limit that it has in a step of 16M tokens."""
    monkeypatch.setattr(grid, "_MAX_TERM_LIMIT", 1 << 15)


@pytest.mark.parametrize("family", ["llama", "qwen2"])
@pytest.mark.parametrize("factor", [1e-18, 1e6])
def test_a_gradient_far_from_its_moment_is_repeated(tmp_path, family, factor):
    trainer = CountingTrainer(build_job(tmp_path, family, epsilon=1e-12), 1)
    trainer.run_step(1)
    for state in trainer.states:
        state.second_moment[:] *= factor
    trainer.computation_count = 0
    assert find_largest_error(trainer, 2) < 0.08
    assert trainer.computation_count > 1


def test_one_row_that_saturates_leaves_the_other_rows_their_grid(tmp_path, use_small_limit):
    gradients = []
    for factor in (1.0, 1e-20):
        trainer = CountingTrainer(build_job(tmp_path, epsilon=1e-12), 1)
        trainer.run_step(1)
        first, *others = trainer.graph.chunks_by_parameter[trainer.graph.parameters[-1]]
        trainer.states[first.number].second_moment[:] *= factor
        trainer.computation_count = 0
        assert find_largest_error(trainer, 2) < 0.08
        assert (trainer.computation_count > 1) == (factor < 1)
        gradients.append(np.concatenate([trainer.gradients[chunk.number] for chunk in others]))
    assert np.linalg.norm(gradients[0] - gradients[1]) < 0.01 * np.linalg.norm(gradients[0])


@pytest.mark.parametrize("max_norm", [0.0, 1.0, 1e-2, 1e-5])
def test_steady_steps_are_accurate_without_a_repetition(tmp_path, use_small_limit, max_norm):
    trainer = CountingTrainer(build_job(tmp_path, max_gradient_norm=max_norm), 1)
    # In step 2, a token that step 1 did not have can still saturate its row.
    assert max(find_largest_error(trainer, step) for step in (1, 2)) < 0.08
    trainer.computation_count = 0
    assert max(find_largest_error(trainer, step) for step in (3, 4, 5)) < 0.08
    assert trainer.computation_count == 3


def test_a_falling_gradient_gets_a_finer_grid_without_a_repetition(tmp_path):
    trainer = CountingTrainer(build_job(tmp_path, max_gradient_norm=0.0), 1)
    trainer.run_step(1)
    trainer.computation_count = 0
    for step in range(2, 10):
        for state in trainer.states:
            state.second_moment[:] *= 3
        assert find_largest_error(trainer, step) < 0.12
    assert trainer.computation_count == 8
    assert trainer.scalars.grid_bits < -2


def test_a_sample_counts_the_targets_of_its_micro_batch():
    mask = np.array([1, 0, 1, 1, 0, 1, 1], bool)
    for token_mask in (None, mask):
        for starts in (None, np.array([1, 3, 6])):
            sample = Sample(0, 0, np.arange(7), token_mask, starts)
            assert sample.count_targets() == MicroBatch([sample], 4).loss_mask.sum()


@pytest.mark.parametrize("seed", range(8))
def test_repeated_steps_equal_the_reference(tmp_path, monkeypatch, seed):
    """With this limit, most steps saturate. Slices that are computed twice must count once."""
    monkeypatch.setattr(grid, "_MAX_TERM_LIMIT", 1 << 7)
    monkeypatch.setattr(recomputation, "TIME_FRACTION", 0.2)
    families = ("llama", "olmo2", "gpt2", "mixtral")[seed % 4 :][:1]
    job, plan = draw_case(tmp_path, seed, families, precision="int8")
    job = replace(
        job,
        model=replace(job.model, config=job.model.config | {"pad_token_id": 0}),
        gradient_version=3,
        document_attention=seed % 3 == 0,
        skip_steps=(1,) if seed % 5 == 0 else (),
        optimizer=replace(job.optimizer, max_gradient_norm=(1.0, 1e-3)[seed % 2]),
    )
    plan = plan_job(job, build_cluster(len(plan.nodes)), "random", seed)
    trainer = CountingTrainer(job, 1)
    expected = [trainer.run_step(step) for step in (1, 2, 3)]
    assert trainer.computation_count > 3
    with use_one_cpu():
        assert run_engines(job, plan) == expected


@pytest.mark.parametrize("strategy", ["tensor", "pipeline", "random"])
@pytest.mark.parametrize(
    ("family", "case", "precision"),
    [
        ("olmo3", "padding", "int8"),
        ("llama", "mixture", "int8"),
        ("qwen2", "large_scores", "int8"),
        ("qwen2", "large_logits", "int8"),
        ("gpt_neox", "large_logits", "int8"),
        ("gpt_neox", "large_logits", "bf16"),
    ],
)
def test_hard_cases_equal_the_reference(tmp_path, family, case, precision, strategy):
    job = resolve_case(tmp_path, family, case, precision, layer_count=2, step_count=2)
    job = replace(job, feature_block=16, token_block=32)
    with use_one_cpu():
        assert run_engines(job, plan_job(job, build_cluster(3), strategy)) == run_reference(job)

"""The units of an int8 job's gradients: their error, their overflows, and every plan's bits."""

from unittest.mock import patch

import numpy as np
import pytest

from soapstone.data.schedule import SampleSchedule
from soapstone.graph.batch import PassContext, PassResults
from soapstone.kernels.gradient_rounding import INT32_LIMIT
from soapstone.models.build import build_graph
from soapstone.optimizer import grid
from soapstone.optimizer.mean_gradient import ChunkSums, convert_gradients
from soapstone.optimizer.scale import StepScale
from soapstone.optimizer.step import build_totals
from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import CorruptionError, GradientOverflowError
from soapstone.storage.packed_gradient import count_link_bytes
from tests.optimizer.test_gradient_scale import CountingTrainer, corrupt_values, list_exponents
from tests.runtime.test_bit_flips import flip_once
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import build_tiny_job


def build_job(directory, family="llama", **overrides):
    config = {"n_layer" if family == "gpt2" else "num_hidden_layers": 1}
    return build_tiny_job(directory, family, config=config, precision="int8", **overrides)


def run_plan(job, strategy, seed=0, **options):
    with use_one_cpu():
        return run_engines(job, plan_job(job, build_cluster(3), strategy, seed), **options)


def amplify_gradient(job, step, factor):
    """Multiply the logit gradient of `step` by `factor`."""
    indices = [sample.index for sample in SampleSchedule(job).get_step(step)]
    initialize_context = PassContext.__init__

    def initialize_amplified(context, *arguments, **options):
        initialize_context(context, *arguments, **options)
        if arguments and context.batch.sample_indices[0] in indices:  # A copy has only options.
            context.gradient_scale *= factor

    return patch.object(PassContext, "__init__", initialize_amplified)


def compute_relative_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)


def compute_fourth_gradient(job):
    trainer = CountingTrainer(job)
    for step in range(1, 5):
        trainer.run_step(step)
    return np.concatenate(trainer.gradients), trainer


@pytest.mark.parametrize("family", ["llama", "gpt2"])
def test_error_is_small_and_the_log_takes_a_third_of_float32(tmp_path, family):
    trainer = ReferenceTrainer(build_job(tmp_path, family), 1)
    for step in range(1, 4):
        trainer.run_step(step)
    with patch.object(grid, "RESOLUTION", grid.RESOLUTION / 256):
        assert not trainer.compute_gradients(4, StepScale()).has_overflow
    expected = np.concatenate(trainer.gradients)
    trainer.compute_gradients(4, StepScale())
    assert 0.002 < compute_relative_error(np.concatenate(trainer.gradients), expected) < 0.03
    assert sum(map(count_link_bytes, trainer.gradients)) < 0.4 * expected.nbytes


@pytest.mark.parametrize(("factor", "computation_count"), [(2**10, 1), (2**24, 2), (2**40, 4)])
def test_a_sudden_large_gradient_is_right_on_every_plan(tmp_path, factor, computation_count):
    job = build_job(tmp_path, last_step=5)
    expected, _ = compute_fourth_gradient(job)
    with amplify_gradient(job, 4, factor):
        gradient, trainer = compute_fourth_gradient(job)
        results = run_reference(job)
        for strategy in ("fsdp", "tensor"):
            assert run_plan(job, strategy) == results
    assert compute_relative_error(gradient / factor, expected) < 0.03
    assert list(trainer.counts.values()) == [1, 1, 1, computation_count]
    assert list_exponents(results) == [0, 0, 0, 8 * (computation_count - 1), 0]


def test_sums_that_overflow_without_any_block_are_repeated_on_every_plan(tmp_path):
    job = build_job(tmp_path, last_step=1, global_batch_size=64)
    trainer = ReferenceTrainer(job, 1)
    headroom = trainer.compute_gradients(1, StepScale()).headroom
    with amplify_gradient(job, 1, 2 ** (headroom + 3)):
        totals = trainer.compute_gradients(1, StepScale(is_inspected=True, is_final=True))
        results = run_reference(job)
        assert run_plan(job, "data") == results
    assert totals.has_overflow and list_exponents(results) == [8]


def test_a_sum_that_wraps_to_a_small_value_is_an_overflow(tmp_path):
    job = build_job(tmp_path)
    graph = build_graph(job)
    chunk = next(c for c in graph.chunks if c.parameter.gradient_format.dtype == np.int32)
    row_codes = grid.create_row_codes(graph, np.zeros(graph.row_code_count, np.uint16))
    size = chunk.region.element_count
    for added_sum in (size, size + 2**32):
        sums = ChunkSums(
            chunk, np.ones(size, np.int32), np.empty(size, np.float32), np.zeros(2, np.int64)
        )
        results = convert_gradients(
            [sums], 8, 0, grid.build_grid(job, 1, row_codes, 1, 8, 0), added_sum
        )
        assert build_totals(8, PassResults(), results).has_overflow == (added_sum != size)


@pytest.mark.parametrize("max_wrapped_exponent", [0, 88])
def test_a_recurring_overflow_of_a_sum_counts_without_confirmation(tmp_path, max_wrapped_exponent):
    class WrappingTrainer(CountingTrainer):
        def compute_gradients(self, step, scale):
            totals = super().compute_gradients(step, scale)
            return totals._replace(wrap_sum=(scale.exponent <= max_wrapped_exponent) << 32)

    trainer = WrappingTrainer(build_job(tmp_path))
    if max_wrapped_exponent:
        with pytest.raises(GradientOverflowError, match="step 1: the summed gradient overflows"):
            trainer.run_step(1)
    else:
        assert list_exponents([trainer.run_step(1)]) == [8]


@pytest.mark.parametrize("block_count", [1, 32, 32768])
def test_int32_sums_have_headroom_at_any_batch_size(tmp_path, block_count):
    units = grid.build_grid(build_job(tmp_path), 1000, {}, block_count, 512 * block_count, 0).units
    row_rms = np.sqrt(2.0 ** (np.arange(len(units)) - 126))
    assert (INT32_LIMIT * units > 10_000 * row_rms).all()
    assert INT32_LIMIT * units.min() > 0.003  # The mean gradient with which an idle row may resume.


@pytest.mark.parametrize(
    ("family", "strategy", "seed"),
    [("llama", "pipeline", 0), ("qwen2", "data", 0), ("gpt2", "random", 1), ("llama", "random", 2)],
)
def test_every_plan_has_the_units_of_the_reference(tmp_path, family, strategy, seed):
    options = {"skip_steps": (1, 4), "validation_token_count": 100, "validate_every": 2}
    job = build_job(tmp_path, family, last_step=6, **options)
    expected = run_reference(job)
    assert run_plan(job, strategy, seed) == expected
    assert run_plan(job, strategy, seed, twins={0: 1, 1: 0}) == expected


def test_a_false_overflow_changes_no_digest(tmp_path):
    job = build_job(tmp_path, last_step=2)
    expected = run_reference(job)
    corrupt_values("embedding.gradient", np.nan)
    assert run_plan(job, "data") == expected


@pytest.mark.parametrize("strategy", ["data", "fsdp"])
@pytest.mark.parametrize("kind", ["row_codes", "owned_accumulator"])
@pytest.mark.parametrize("seed", range(2))
def test_a_flipped_unit_or_sum_is_detected(tmp_path, strategy, kind, seed):
    flip_once("engine.before_passes", kind, seed=seed, step=2)
    with pytest.raises(CorruptionError, match="gradient"):
        run_plan(build_job(tmp_path, last_step=2), strategy)

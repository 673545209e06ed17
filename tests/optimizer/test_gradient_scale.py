"""Large gradients train at a scale that depends on the job alone."""

import itertools
import math
import threading

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.failpoints import set_failpoint
from soapstone.graph.operators.embedding import Embedding
from soapstone.jobs.resolve import resolve_job
from soapstone.kernels.rowwise import embedding
from soapstone.kernels.threadpool.pool import submit_launch
from soapstone.optimizer.scale import StepScale
from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from soapstone.runtime.integrity import recomputation, slices
from soapstone.runtime.integrity.activations import ActivationCheck
from soapstone.spec.errors import CorruptionError, GradientOverflowError
from tests.support.commands import write_job_file
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.gradient_scale import (
    PLANS,
    CountingTrainer,
    check_first_gradient,
    list_exponents,
)
from tests.support.jobs import build_tiny_job
from tests.support.large_gradients import (
    LARGE_CONFIG,
    NON_FINITE_CONFIG,
    PAD_TOKEN_ID,
    SPIKE_CONFIG,
    build_padded_job,
    write_padded_tokens,
)
from tests.support.sharding import use_threads

PLANS += [("random", seed) for seed in range(4)]


def corrupt_values(failpoint, value, count=1):
    """Overwrite one element with `value` in the first `count` unscaled passes at `failpoint`."""
    remaining = threading.Semaphore(count)

    def handle_pass(context, values):
        if context.gradient_scale == 1 and remaining.acquire(blocking=False):
            submit_launch(lambda: values[:1, :1].fill(value) or 0)

    set_failpoint(failpoint, handle_pass)


def misread_embedding_gradient(monkeypatch, value):
    """Let the first unscaled pass read `value` for one element, which stays intact in memory."""
    remaining = threading.Semaphore()
    copies = []
    accumulate_rows = embedding.accumulate_rows

    def handle_pass(context, values):
        if context.gradient_scale == 1 and remaining.acquire(blocking=False):
            copy = np.empty_like(values)
            submit_launch(lambda: np.copyto(copy, values) or copy[:1, :1].fill(value) or 0)
            copies.append([values, copy])

    def accumulate_copy(sums, gradient, *arguments):
        if copies and copies[0][0] is gradient:
            copies[0][0], gradient = None, copies[0][1]
        return accumulate_rows(sums, gradient, *arguments)

    set_failpoint("embedding.gradient", handle_pass)
    monkeypatch.setattr(embedding, "accumulate_rows", accumulate_copy)


def sample_other_passes(monkeypatch, attempt_count):
    """Recompute all passes but the embedding's, whatever the time. Return the list of slices."""
    check_type = recomputation.RecomputationCheck
    sampled_slices = []
    choose_slices = check_type._choose_slices

    def choose_other_slices(check, call, operator, count):
        is_faulty = isinstance(operator, Embedding)
        chosen = [] if is_faulty else choose_slices(check, call, operator, count)
        sampled_slices.extend(chosen)
        return chosen

    monkeypatch.setattr(check_type, "_draw_attempt_count", lambda _: attempt_count)
    monkeypatch.setattr(check_type, "_choose_slices", choose_other_slices)
    monkeypatch.setattr(slices.PassSlice, "estimate_seconds", lambda *_: 0.0)  # Whole passes.
    return sampled_slices


def test_a_huge_gradient_equals_that_of_pytorch(tmp_path):
    metrics = check_first_gradient(build_padded_job(tmp_path, SPIKE_CONFIG, 1)[0], tmp_path)
    assert metrics.gradient_norm > 1e15 and metrics.gradient_exponent >= 32


def test_a_gradient_that_overflows_only_in_a_large_batch_equals_that_of_pytorch(tmp_path):
    config = {"num_hidden_layers": 2, "pad_token_id": 0}
    for batch_size, is_scaled in ((64, False), (8192, True)):
        directory = tmp_path / str(batch_size)
        options = {"sequence_length": 2, "token_block": 2**14, "global_batch_size": batch_size}
        job = build_tiny_job(directory, config=config | {"initializer_range": 0.5}, **options)
        assert (check_first_gradient(job, directory).gradient_exponent > 0) == is_scaled


def test_leading_padding_adds_no_gradient_in_a_model_without_biases(tmp_path):
    """PyTorch's gradient is NaN here, so the expected one is that of a moderate epsilon."""
    gradients = []
    for config in (NON_FINITE_CONFIG, NON_FINITE_CONFIG | {"rms_norm_eps": 1e-9}):
        job, _ = build_padded_job(tmp_path, config, 1, "llama")
        trainer = ReferenceTrainer(job, 1)
        assert not trainer.compute_gradients(1, StepScale()).has_overflow
        gradients.append(np.concatenate(trainer.gradients))
    assert np.linalg.norm(gradients[0] - gradients[1]) < 1e-5 * np.linalg.norm(gradients[1])
    check_first_gradient(job, tmp_path)


@pytest.mark.parametrize(
    ("is_tied", "digest"),
    [(False, "963bea9833435ce30f4cd9830800f637"), (True, "723ec09ae7d99a1ea21ec134aa353e42")],
)
def test_a_job_with_leading_padding_keeps_the_digest_of_the_first_release(
    tmp_path, is_tied, digest
):
    config = {"pad_token_id": PAD_TOKEN_ID, "tie_word_embeddings": is_tied}
    path = write_job_file(tmp_path, config=config)
    write_padded_tokens(tmp_path / "tokens.bin", range(0, 240, 2))
    assert run_reference(resolve_job(path))[-1][1] == digest


def test_gradients_that_stay_large_repeat_only_the_first_step(tmp_path):
    trainer = CountingTrainer(build_tiny_job(tmp_path, config=LARGE_CONFIG, last_step=20))
    assert list_exponents(map(trainer.run_step, range(1, 21))) == [8] * 20
    assert list(trainer.counts.values()) == [2] + [1] * 19


def test_the_step_after_a_spike_has_the_full_resolution(tmp_path):
    results = run_reference(build_padded_job(tmp_path / "early", SPIKE_CONFIG, 2)[0])
    expected = run_reference(build_padded_job(tmp_path / "late", SPIKE_CONFIG, 4)[0])
    assert list_exponents(results) == [0, 40, 0, 0]
    assert results[2][0] == expected[2][0]


def test_the_exponent_falls_for_the_next_step_without_a_repeat(tmp_path):
    trainer = CountingTrainer(build_tiny_job(tmp_path))
    trainer.gradient_exponent = 8
    assert list_exponents(map(trainer.run_step, (1, 2))) == [8, 0]
    assert trainer.counts.total() == 2


def test_the_losses_have_no_limit(tmp_path):
    config = {"initializer_range": 1e8, "n_layer": 1, "activation_function": "relu"}
    job = build_tiny_job(tmp_path, "gpt2", config=config, validation_token_count=300, last_step=1)
    results = run_reference(job)
    assert min(results[0][0].loss, results[0][0].validation_loss) > 2**29
    assert run_engines(job, plan_job(job, build_cluster(2), "tensor")) == results


@pytest.mark.parametrize(("strategy", "seed"), PLANS)
@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_every_plan_takes_the_exponents_of_the_reference(tmp_path, strategy, seed, precision):
    options = {"precision": precision, "validation_token_count": 100, "validate_every": 2}
    config = SPIKE_CONFIG | {"num_hidden_layers": 1, "rms_norm_eps": 1e-34}
    job, _ = build_padded_job(tmp_path, config, 2, global_batch_size=4, last_step=3, **options)
    expected = run_reference(job)
    assert max(list_exponents(expected)) >= 16
    with use_threads(3) if seed == 1 else use_one_cpu():
        assert run_engines(job, plan_job(job, build_cluster(3), strategy, seed)) == expected


@pytest.mark.parametrize("node_count", [0, 1, 2], ids=["reference", "one node", "two nodes"])
def test_an_overflow_ends_the_computation_when_it_happens(tmp_path, node_count):
    config = {"initializer_range": 1e6, "n_layer": 1}
    job = build_tiny_job(tmp_path, "gpt2", config=config, global_batch_size=2048, last_step=1)
    row_counts = []
    set_failpoint(
        "embedding.output",
        lambda context, values: row_counts.append((context.gradient_scale, len(values))),
    )
    if node_count:
        # The schedule of this plan runs 16 times in a step.
        plan = plan_job(replace(job, global_batch_size=128), build_cluster(node_count), "pipeline")
        results = run_engines(job, plan)
    else:
        results = run_reference(job)
    assert list_exponents(results)[0] > 0
    assert sum(count for scale, count in row_counts if scale == 1) < results[0][0].target_tokens / 2


@pytest.mark.parametrize(
    ("strategy", "is_sampled"),
    [(None, False), *itertools.product(["data", "pipeline", "tensor"], [False, True])],
)
@pytest.mark.parametrize(
    ("failpoint", "value", "is_misread"),
    [
        ("embedding.gradient", 2.0**30, False),
        ("embedding.gradient", math.nan, False),
        ("embedding.output", math.nan, False),
        ("embedding.gradient", 2.0**30, True),
        ("embedding.gradient", math.nan, True),
    ],
)
def test_a_false_overflow_changes_no_digest(
    tmp_path, caplog, monkeypatch, strategy, is_sampled, failpoint, value, is_misread
):
    """The next two tests have the cases in which another check reports the fault first."""
    job = build_tiny_job(tmp_path, last_step=2)
    expected = run_reference(job)
    sampled_slices = sample_other_passes(monkeypatch, attempt_count=int(is_sampled))
    if is_misread:
        misread_embedding_gradient(monkeypatch, value)
    else:
        corrupt_values(failpoint, value)
        if failpoint == "embedding.gradient":
            monkeypatch.setattr(ActivationCheck, "verify_sums", lambda *_: None)
    if strategy:
        assert run_engines(job, plan_job(job, build_cluster(3), strategy)) == expected
    else:
        assert run_reference(job) == expected
    assert strategy == "tensor" or "the overflow of step 1 is not confirmed" in caplog.text
    assert bool(sampled_slices) == is_sampled


@pytest.mark.parametrize("strategy", ["data", "pipeline", "tensor"])
@pytest.mark.parametrize("value", [2.0**30, math.nan])
def test_a_false_overflow_that_fails_a_checksum_is_a_corruption(
    tmp_path, monkeypatch, strategy, value
):
    job = build_tiny_job(tmp_path, last_step=2)
    sample_other_passes(monkeypatch, attempt_count=1)
    corrupt_values("embedding.gradient", value)
    with pytest.raises(CorruptionError, match="an activation"):
        run_engines(job, plan_job(job, build_cluster(3), strategy))


@pytest.mark.parametrize("strategy", ["data", "pipeline"])
@pytest.mark.parametrize("value", [2.0**30, math.nan])
def test_a_false_overflow_that_sampling_finds_is_a_corruption(
    tmp_path, monkeypatch, strategy, value
):
    job = build_tiny_job(tmp_path, last_step=2)
    monkeypatch.setattr(recomputation.RecomputationCheck, "_draw_attempt_count", lambda _: 1)
    monkeypatch.setattr(slices.PassSlice, "estimate_seconds", lambda *_: 0.0)  # Whole passes.
    misread_embedding_gradient(monkeypatch, value)
    with pytest.raises(CorruptionError, match="pass of operator"):
        run_engines(job, plan_job(job, build_cluster(3), strategy))


def test_an_unconfirmed_overflow_that_recurs_stops_the_step(tmp_path):
    corrupt_values("embedding.gradient", 2.0**30, count=2)
    with pytest.raises(GradientOverflowError, match=r"step 1: .* model.embed_tokens.weight"):
        run_reference(build_tiny_job(tmp_path))

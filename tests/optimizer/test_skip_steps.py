"""A non-finite step stops with its cause, and `skip_steps` continues without it."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.failpoints import set_failpoint
from soapstone.jobs.resolve import resolve_job
from soapstone.kernels.threadpool.pool import submit_launch
from soapstone.optimizer.schedule import get_learning_rate
from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import GradientOverflowError, InputError
from soapstone.spec.job import Optimizer
from soapstone.spec.mode import Mode
from tests.support.commands import write_job_file
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job
from tests.support.large_gradients import (
    LARGE_CONFIG,
    NON_FINITE_CONFIG,
    SPIKE_CONFIG,
    build_padded_job,
)


@pytest.fixture(params=["reference", "fsdp", "pipeline", "tensor", "random"])
def train_job(request):
    if request.param == "reference":
        return run_reference
    return lambda job: run_engines(job, plan_job(job, build_cluster(3), request.param))


def test_a_non_finite_gradient_names_the_parameter_the_sample_and_the_remedy(tmp_path, train_job):
    job, index = build_padded_job(tmp_path, NON_FINITE_CONFIG, 2, last_step=3)
    with pytest.raises(GradientOverflowError) as raised:
        train_job(job)
    raised.match(r"step 2: the gradient of parameter model\.layers\.\d\.self_attn\.")
    raised.match(rf"sample {index} of epoch 0 \(from token {32 * index} of \S+/padded\.bin\)")
    raised.match(r"position 0 .*skip_steps=\[2\].* pad_token_id = 100")
    results = train_job(replace(job, skip_steps=(2,)))
    assert [metrics.is_skipped for metrics, _ in results] == [False, True, False]


def test_non_finite_activations_name_their_parameter(tmp_path, train_job):
    def overflow_embedding(context, values):
        submit_launch(lambda: values.fill(math.inf) or 0)

    set_failpoint("embedding.output", overflow_embedding)
    job = build_tiny_job(tmp_path)
    with pytest.raises(
        GradientOverflowError, match=r"activations after .*embed_tokens.* sample \d"
    ):
        train_job(job)


@pytest.mark.parametrize(
    "optimizer",
    [
        Optimizer(learning_rate=1e39),
        Optimizer(weight_decay=1e50),
        Optimizer(max_gradient_norm=0),
    ],
    ids=["learning rate", "weight decay", "second moment"],
)
def test_an_update_never_leaves_a_non_finite_state(tmp_path, train_job, optimizer):
    config = SPIKE_CONFIG | {"rms_norm_eps": 1e-22}
    job, _ = build_padded_job(tmp_path, config, 1, optimizer=optimizer, last_step=1)
    with pytest.raises(GradientOverflowError, match=r"step 1: .* moments of parameter model\."):
        train_job(job)


def test_a_non_finite_validation_loss_stops_a_step_that_is_not_skipped(tmp_path, train_job):
    def corrupt_validation(context, values):
        if context.mode is Mode.VALIDATION:
            submit_launch(lambda: values.fill(math.nan) or 0)

    set_failpoint("embedding.output", corrupt_validation)
    job = build_tiny_job(tmp_path, validation_token_count=300, last_step=1)
    with pytest.raises(GradientOverflowError, match=r"step 1: .* validation sample \d"):
        train_job(job)
    assert train_job(replace(job, skip_steps=(1,)))[0][0].validation_loss is None


def test_a_skipped_step_consumes_its_samples_and_keeps_the_state(tmp_path):
    job = build_tiny_job(tmp_path, config=LARGE_CONFIG)
    trainer = ReferenceTrainer(replace(job, skip_steps=(2,)), 1)
    trainer.run_step(1)
    expected = ReferenceTrainer(job, 1, trainer.states)
    expected.gradient_exponent = 8
    metrics, digest = trainer.run_step(2)
    assert (metrics.loss, metrics.learning_rate) == (None, get_learning_rate(job, 2))
    assert digest == expected.compute_digest(2)
    np.testing.assert_equal(trainer.states, expected.states)
    assert trainer.run_step(3) == expected.run_step(3)


@pytest.mark.parametrize(("gradient_version", "ratio"), [(2, 0.5601), (3, 1.0)])
def test_skipped_steps_do_not_advance_the_bias_correction(tmp_path, gradient_version, ratio):
    """AdamW's first update moves each weight by the learning rate. Stored jobs keep their bits."""
    optimizer = Optimizer(learning_rate=1e-3, weight_decay=0.0, schedule="constant")
    options = {"optimizer": optimizer, "gradient_version": gradient_version}
    job = build_tiny_job(tmp_path, skip_steps=(1, 2, 3), **options)
    trainer = ReferenceTrainer(job, 1)
    initial = trainer.states[-1].weights.copy()
    results = [trainer.run_step(step) for step in (1, 2, 3, 4)]
    change = np.median(np.abs(trainer.states[-1].weights - initial))
    assert change == pytest.approx(1e-3 * ratio, rel=1e-3)
    assert run_engines(job, plan_job(job, build_cluster(2), "data")) == results


@pytest.mark.parametrize("strategy", ["data", "fsdp", "pipeline", "tensor", "random"])
def test_every_plan_skips_as_the_reference_does(tmp_path, strategy):
    options = {"validation_token_count": 300, "validate_every": 3, "last_step": 8}
    job = build_tiny_job(tmp_path, skip_steps=(1, 3, 4, 5, 8), **options)
    results = run_engines(job, plan_job(job, build_cluster(4), strategy))
    assert results == run_reference(job)
    assert results[-1][0].validation_loss is not None


def test_a_skipped_first_step_commits_no_infinite_initial_weights(tmp_path):
    path = write_job_file(tmp_path, config={"initializer_range": 1e39})
    with pytest.raises(InputError, match="initializer_range"):
        run_reference(resolve_job(path, ["steps=1", "training.skip_steps=[1]"]))

"""A gradient far below the largest one is computed again at a larger scale, in every plan."""

import numpy as np
import pytest
import torch
import transformers
from msgspec.structs import replace

from soapstone.graph.batch import get_block_limit
from soapstone.jobs.resolve import resolve_job
from soapstone.kernels.constants import FIXED_POINT_BITS
from soapstone.optimizer.resolution import (
    TokenCounts,
    changes_updates,
    compute_refinement_tolerance,
)
from soapstone.optimizer.scale import StepScale
from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from soapstone.spec.job import Optimizer
from tests.support import transformers_peer as peer
from tests.support.commands import write_job_file
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.gradient_scale import PLANS, CountingTrainer, resolve_job_with_tiny_row
from tests.support.jobs import FAMILY_CONFIGS
from tests.support.large_gradients import (
    PAD_TOKEN_ID,
    SPIKE_CONFIG,
    build_padded_job,
    write_padded_tokens,
)

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")


def resolve_small_job(directory, family="llama", *overrides):
    path = write_job_file(directory, family, config={"initializer_range": 1e-5}, steps=2)
    return resolve_job(path, ["optimizer.epsilon=1e-20", *overrides])


def build_spike_job(directory, max_gradient_norm=0.0):
    optimizer = Optimizer(max_gradient_norm=max_gradient_norm)
    options = {"optimizer": optimizer, "gradient_version": 2, "last_step": 2}
    return build_padded_job(directory, SPIKE_CONFIG, 1, **options)[0]


def resolve_huge_row_job(directory, is_tied):
    config = {"rms_norm_eps": 1e-36, "tie_word_embeddings": is_tied}
    return resolve_job_with_tiny_row(
        directory, 1e-17, config, "optimizer.max_gradient_norm=0", "steps=2"
    )


@pytest.mark.parametrize("build_job", [resolve_small_job, build_spike_job])
def test_a_gradient_far_below_the_largest_one_is_resolved(tmp_path, build_job):
    job = build_job(tmp_path)
    trainer = ReferenceTrainer(job, 1)
    weights = [state.weights for state in trainer.states]
    peer.export_tensors(job, trainer.graph, weights, tmp_path / "initial")
    model_class = transformers.AutoModelForCausalLM
    model = model_class.from_pretrained(tmp_path / "initial", dtype=torch.float64)
    peer.compute_peer_loss(model, peer.read_step_samples(job, 1)).backward()
    metrics, _ = trainer.run_step(1)
    actual = peer.export_tensors(job, trainer.graph, trainer.gradients, tmp_path / "gradients")
    for name, parameter in model.named_parameters():
        assert (actual[name] - parameter.grad).norm() < 1e-3 * parameter.grad.norm(), name
    expected_norm = torch.cat([parameter.grad.ravel() for parameter in model.parameters()]).norm()
    assert metrics.gradient_norm == pytest.approx(float(expected_norm), 1e-4)


@pytest.mark.parametrize("is_tied", [False, True])
def test_a_huge_gradient_of_one_row_leaves_the_other_rows_resolved(tmp_path, is_tied):
    job, model = resolve_huge_row_job(tmp_path, is_tied)
    peer.compute_peer_loss(model, peer.read_step_samples(job, 1)).backward()

    def compute_embedding_gradient(gradient_version):
        trainer = ReferenceTrainer(replace(job, gradient_version=gradient_version), 1)
        trainer.run_step(1)
        directory = tmp_path / f"gradients{gradient_version}"
        gradients = peer.export_tensors(job, trainer.graph, trainer.gradients, directory)
        return gradients["model.embed_tokens.weight"]

    expected = model.get_input_embeddings().weight.grad
    expected[PAD_TOKEN_ID] = compute_embedding_gradient(1)[PAD_TOKEN_ID]  # PyTorch overflows there.
    assert expected[PAD_TOKEN_ID].norm() > 1e12
    errors = (compute_embedding_gradient(2) - expected).norm(dim=1)
    assert (errors <= 1e-3 * expected.norm(dim=1)).all()


@pytest.mark.parametrize(("strategy", "seed"), PLANS)
def test_every_plan_refines_the_other_rows_as_the_reference_does(tmp_path, strategy, seed):
    job, _ = resolve_huge_row_job(tmp_path, is_tied=True)
    assert run_engines(job, plan_job(job, build_cluster(3), strategy, seed)) == run_reference(job)


def test_the_row_of_a_frequent_token_is_refined(tmp_path):
    config = {"rms_norm_eps": 1e-36, "tie_word_embeddings": False}
    overrides = ["optimizer.max_gradient_norm=0", "training.token_block=32"]
    job, model = resolve_job_with_tiny_row(
        tmp_path, 1e-17, config, *overrides, token_ids=[PAD_TOKEN_ID, *[7] * 31]
    )
    peer.compute_peer_loss(model, peer.read_step_samples(job, 1)).backward()
    expected = model.get_input_embeddings().weight.grad[7]
    trainer = ReferenceTrainer(job, 1)
    trainer.run_step(1)
    gradients = peer.export_tensors(job, trainer.graph, trainer.gradients, tmp_path / "gradients")
    assert (gradients["model.embed_tokens.weight"][7] - expected).norm() < 1e-3 * expected.norm()


@pytest.mark.parametrize("token_count", [128, 1 << 22, 1 << 28])
def test_the_tolerance_excludes_the_omission_of_one_token(tmp_path, token_count):
    job = build_spike_job(tmp_path)
    graph = ReferenceTrainer(job, 1).graph
    block_limit = get_block_limit(token_count // job.token_block, graph.max_use_count)
    omitted = block_limit / job.token_block / token_count * 2.0**-FIXED_POINT_BITS
    assert (
        0
        < compute_refinement_tolerance(job, graph, TokenCounts(token_count, token_count), 16, 0)
        < omitted / 2
    )


def test_a_skipped_non_finite_gradient_ends_the_refinement_in_every_plan(tmp_path):
    config = {"num_hidden_layers": 2, "pad_token_id": 99, "rms_norm_eps": 1e-30}
    path = write_job_file(
        tmp_path, "qwen2", config=config | {"tie_word_embeddings": False}, steps=1
    )
    token_ids = [99, *range(31), 98, *range(31)]
    np.resize(token_ids, 8000).astype("uint16").tofile(tmp_path / "tokens.bin")
    torch.manual_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(
        transformers.AutoConfig.from_pretrained(tmp_path)
    )
    model.get_input_embeddings().weight.data[98] *= 1e-11
    model.save_pretrained(tmp_path / "base")
    job = resolve_job(path, ["model.config=", "model.init_from=base", "optimizer.epsilon=1e-30"])
    plan = plan_job(job, build_cluster(job.global_batch_size), "data")
    assert run_engines(job, plan) == run_reference(job)


def test_a_spike_is_refined_although_it_dominates_every_matrix(tmp_path):
    job = build_spike_job(tmp_path)
    assert changes_updates(
        job, magnitude_bits=40, tokens=TokenCounts(128, 128), exponent=32, clipping_factor=1
    )


def test_a_clipped_spike_is_not_refined(tmp_path):
    job = build_spike_job(tmp_path, max_gradient_norm=1.0)
    trainers = [CountingTrainer(item) for item in (job, replace(job, gradient_version=1))]
    assert trainers[0].run_step(1) == trainers[1].run_step(1)
    assert trainers[0].counts == trainers[1].counts


@pytest.mark.parametrize(("strategy", "seed"), PLANS[:6])
def test_every_plan_refines_a_spike_as_the_reference_does(tmp_path, strategy, seed):
    job = build_spike_job(tmp_path)
    assert run_engines(job, plan_job(job, build_cluster(3), strategy, seed)) == run_reference(job)


@pytest.mark.parametrize(("index", "family"), list(enumerate(FAMILY_CONFIGS)))
def test_every_family_is_refined_as_the_reference_is(tmp_path, index, family):
    job = resolve_small_job(tmp_path, family, f"training.precision={('fp32', 'bf16')[index % 2]}")
    plan = plan_job(job, build_cluster(3), *PLANS[index % len(PLANS)])
    assert run_engines(job, plan) == run_reference(job)


@pytest.mark.parametrize(("strategy", "seed"), PLANS[:4])
def test_a_refinement_that_overflows_ends_at_the_previous_exponent(tmp_path, strategy, seed):
    config = {"pad_token_id": PAD_TOKEN_ID, "initializer_range": 1e-6}
    path = write_job_file(tmp_path, "qwen2", config=config, steps=2)
    write_padded_tokens(tmp_path / "tokens.bin", range(240))
    job = resolve_job(path, ["optimizer.epsilon=1e-30", "optimizer.max_gradient_norm=0"])
    assert run_engines(job, plan_job(job, build_cluster(3), strategy, seed)) == run_reference(job)


def test_a_non_finite_activation_gradient_fails_the_refinement_of_final_parameters(tmp_path):
    trainer = ReferenceTrainer(build_spike_job(tmp_path), 1)
    scale = StepScale(0, is_inspected=True, final_parameters=frozenset(trainer.graph.parameters))
    assert not trainer.compute_gradients(1, scale).failed_refinement_count
    assert trainer.compute_gradients(1, scale._replace(exponent=-120)).failed_refinement_count


@pytest.mark.parametrize("has_huge_row", [False, True])
@pytest.mark.parametrize("fault_number", [1, 2])
def test_an_overflow_that_does_not_recur_changes_no_refinement(
    tmp_path, fault_number, has_huge_row
):
    class FaultyTrainer(ReferenceTrainer):
        fault_count = refinement_count = 0

        def compute_gradients(self, step, scale):
            totals = super().compute_gradients(step, scale)
            self.refinement_count += bool(scale.final_parameters)
            if self.refinement_count == fault_number and not self.fault_count:
                self.fault_count += 1
                for gradient in self.gradients:
                    gradient.fill(0)
                return totals._replace(failed_refinement_count=1)
            return totals

    job = resolve_huge_row_job(tmp_path, True)[0] if has_huge_row else build_spike_job(tmp_path)
    trainer = FaultyTrainer(job, 1)
    assert trainer.run_step(1) == ReferenceTrainer(job, 1).run_step(1)
    assert trainer.fault_count == 1


def test_a_gradient_whose_square_underflows_gets_no_huge_update(tmp_path):
    job = resolve_small_job(tmp_path, "llama", "optimizer.epsilon=1e-30")
    trainer = ReferenceTrainer(job, 1)
    before = np.concatenate([state.weights for state in trainer.states])
    metrics, _ = trainer.run_step(1)
    after = np.concatenate([state.weights for state in trainer.states])
    assert np.abs(after - before).max() < 1.01 * metrics.learning_rate

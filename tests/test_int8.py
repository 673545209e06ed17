"""An int8 job computes nearly the gradient of float32, and no output depends on a later token."""

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone import reference
from soapstone.data.job_reader import JobReader
from soapstone.graph import grid
from soapstone.graph.batch import MicroBatch, Sample
from soapstone.models.non_finite import PassInspector
from soapstone.models.registry import FAMILIES
from soapstone.optimizer.adamw import get_mean_loss
from soapstone.optimizer.scale import StepScale
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import GradientOverflowError
from soapstone.spec.job import Optimizer
from soapstone.spec.precision import Precision
from tests.support import transformers_peer as peer
from tests.support.engines import run_reference
from tests.support.jobs import build_tiny_job
from tests.support.large_gradients import NON_FINITE_CONFIG, SPIKE_CONFIG, build_padded_job

WIDE_CONFIG = {
    "hidden_size": 200,
    "intermediate_size": 330,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "num_hidden_layers": 2,
    "vocab_size": 300,
}
"""Leaves with whole rotations and a remainder."""

WIDE_OPTIONS = {"sequence_length": 150, "token_block": 128, "feature_block": 256}
NO_DROPOUT = {"attn_pdrop": 0.0, "embd_pdrop": 0.0, "resid_pdrop": 0.0}


def build_int8_job(directory, family="llama", **options):
    return build_tiny_job(directory, family, precision=Precision.INT8, **options)


@pytest.mark.parametrize(
    ("family", "config", "options"),
    [
        ("llama", WIDE_CONFIG, WIDE_OPTIONS | {"z_loss": 0.01}),
        ("qwen2", WIDE_CONFIG, WIDE_OPTIONS | {"packing": "document"}),
        ("gpt2", NO_DROPOUT, {}),
        ("gemma3_text", {}, {}),
        ("olmo2", {}, {}),
    ],
)
def test_each_gradient_is_close_to_that_of_transformers(tmp_path, family, config, options):
    job = build_int8_job(tmp_path, family, config=config, **options)
    trainer = ReferenceTrainer(job, 1)
    trainer.run_step(1)  # The grid of step 2 comes from a second moment.
    model = peer.create_peer_model(tmp_path / "peer", job.model.config)
    weights = [state.weights for state in trainer.states]
    tensors = peer.export_tensors(job, trainer.graph, weights, tmp_path / "weights")
    model.load_state_dict(tensors, strict=False)
    metrics, _ = trainer.run_step(2)
    loss = peer.compute_peer_loss(model, peer.read_step_samples(job, 2), job.z_loss)
    loss.backward()
    assert metrics.loss == pytest.approx(loss.item(), rel=1e-3)
    gradients = peer.export_tensors(job, trainer.graph, trainer.gradients, tmp_path / "gradients")
    errors = {
        name: float((gradients[name] - parameter.grad).norm() / parameter.grad.norm())
        for name, parameter in model.named_parameters()
        if "k_proj.bias" not in name  # Without RoPE's effect, its gradient is zero.
    }
    assert max(errors.values()) < 0.07, errors


@pytest.mark.parametrize("family", FAMILIES)
def test_losses_follow_float32(tmp_path, family):
    job = build_tiny_job(tmp_path, family, last_step=6, validation_token_count=200)
    exact, rounded = (
        [metrics for metrics, _ in run_reference(replace(job, precision=precision))]
        for precision in (Precision.FLOAT32, Precision.INT8)
    )
    assert [row.loss for row in rounded] == pytest.approx([row.loss for row in exact], rel=5e-3)
    assert rounded[-1].validation_loss == pytest.approx(exact[-1].validation_loss, rel=5e-3)
    assert rounded[0].gradient_norm == pytest.approx(exact[0].gradient_norm, rel=2e-2)


def test_weights_alone_give_the_validation_loss_of_the_job(tmp_path):
    """`soapstone eval` has neither moments nor a grid."""
    job = build_int8_job(tmp_path, "gpt2", last_step=1, validation_token_count=200)
    trainer = ReferenceTrainer(job, 1)
    metrics, _ = trainer.run_step(1)

    def load_weights(_, arrays):
        for number, array in arrays.items():
            array[:] = trainer.states[number].weights

    evaluator = ReferenceTrainer(job, 1, load_weights=load_weights)
    totals = evaluator.compute_validation_totals(1, StepScale(), 0)
    assert get_mean_loss(totals.loss_sum, totals.target_tokens) == metrics.validation_loss


def record_forward_outputs(job, tokens, monkeypatch):
    """Return the bits of all that the forward passes write for one sample of `tokens`."""
    outputs = []

    def record_pass(self, context, work, rows, reads, writes):
        if not work.is_gradient:
            outputs.extend(write.view(np.uint32).copy() for write in writes)

    monkeypatch.setattr(PassInspector, "check_pass", record_pass)
    monkeypatch.setattr(JobReader, "read_samples", lambda *_: [Sample(0, 0, tokens)])
    ReferenceTrainer(job, 1).compute_gradients(1, StepScale(is_inspected=True))
    return outputs


@pytest.mark.parametrize("family", ["llama", "gpt2", "mistral"])
def test_no_output_bit_depends_on_a_later_token(tmp_path, monkeypatch, family):
    config = None if family == "gpt2" else WIDE_CONFIG
    job = build_int8_job(tmp_path, family, config=config, global_batch_size=1, **WIDE_OPTIONS)
    tokens = np.random.default_rng(0).integers(1, 100, 151)
    tokens[:3] = 7  # A change at position 1 or 2 ends this run of leading rows earlier.
    expected = record_forward_outputs(job, tokens, monkeypatch)
    for position in (2, 4, 63, 65, 129):
        changed = np.concatenate([tokens[:position], tokens[position:] + 1])
        actual = record_forward_outputs(job, changed, monkeypatch)
        # The row before `position` has it as its target, which only the last write contains.
        for first, second in zip(actual[:-1], expected[:-1], strict=True):
            assert np.array_equal(first[:position], second[:position])
        assert np.array_equal(actual[-1][: position - 1], expected[-1][: position - 1])
        assert not np.array_equal(actual[-2][position:], expected[-2][position:])


def test_leading_rows_are_each_documents_first_token_and_its_direct_repeats():
    samples = [
        Sample(0, 0, np.array([5, 5, 6, 5, 5, 9])),
        Sample(0, 1, np.array([5, 1, 2, 2, 2, 3, 2, 9]), document_starts=np.array([3])),
    ]
    batch = MicroBatch(samples, token_block=4)
    assert batch.leading_rows.tolist() == [0, 1, 5, 8, 9]
    assert batch.get_leading_rows(range(4, 9)).tolist() == [1, 4]


def set_block_count(monkeypatch, block_count):
    """Give the reference the limits of a step of `block_count` token blocks."""
    get_block_limit = reference.get_block_limit
    monkeypatch.setattr(reference, "get_block_limit", lambda _, n: get_block_limit(block_count, n))
    monkeypatch.setattr(
        reference, "GradientGrid", lambda m, n, _, bits: grid.GradientGrid(m, n, block_count, bits)
    )


def test_the_limits_of_16m_tokens_neither_repeat_nor_saturate_ordinary_gradients(
    tmp_path, monkeypatch
):
    job = build_int8_job(tmp_path, "qwen2", token_block=32)
    trainer = ReferenceTrainer(job, 1)
    for step in (1, 2):
        trainer.run_step(step)
    trainer.compute_gradients(3, StepScale())
    expected = np.concatenate(trainer.gradients)
    set_block_count(monkeypatch, 32768)
    assert not trainer.compute_gradients(3, StepScale()).has_overflow
    assert np.array_equal(np.concatenate(trainer.gradients), expected)


@pytest.mark.parametrize("term_count", [1, 128, 129, 32768, 3 * 32768, 2**31 - 1])
def test_saturated_terms_sum_within_int32(term_count):
    limit = grid.get_term_limit(term_count)
    assert 0 < limit * term_count < 2**31
    assert np.float32(limit) == limit


def test_a_gradient_far_above_its_moment_saturates_with_its_sign(tmp_path):
    job = build_int8_job(
        tmp_path, global_batch_size=1, token_block=32, optimizer=Optimizer(epsilon=1e-18)
    )
    trainer = ReferenceTrainer(job, 1)
    trainer.compute_gradients(1, StepScale())
    expected = [gradient.copy() for gradient in trainer.gradients]
    for state in trainer.states:
        state.second_moment.fill(1e-36)
    assert not trainer.compute_gradients(1, StepScale()).has_overflow
    for chunk in trainer.graph.chunks:
        if chunk.parameter.is_quantized and chunk.parameter.name.startswith("layers"):
            actual = trainer.gradients[chunk.number]
            is_resolved = np.abs(expected[chunk.number]) > 1e-5
            assert np.abs(actual).max() < 1e-5
            assert np.array_equal(
                np.sign(actual[is_resolved]), np.sign(expected[chunk.number][is_resolved])
            )


@pytest.mark.parametrize("is_spike", [False, True])
def test_a_gradient_that_is_clipped_by_a_huge_factor_keeps_its_direction(tmp_path, is_spike):
    if is_spike:
        job, _ = build_padded_job(tmp_path, SPIKE_CONFIG, 2, precision=Precision.INT8)
    else:
        job = build_int8_job(tmp_path, optimizer=Optimizer(learning_rate=0.0))
    trainers = [ReferenceTrainer(replace(job, precision=item), 1) for item in ("fp32", "int8")]
    for trainer in () if is_spike else trainers:
        for chunk in trainer.graph.chunks:
            if chunk.parameter.name == "final_norm.weight":
                trainer.states[chunk.number].weights.fill(1e9)
    for step in (1, 2):
        exact, rounded = (trainer.run_step(step)[0] for trainer in trainers)
        assert rounded.gradient_norm == pytest.approx(exact.gradient_norm, rel=0.1)
    assert exact.gradient_norm > 1e6
    expected, actual = (np.concatenate(t.gradients).astype(np.float64) for t in trainers)
    assert expected @ actual > 0.95 * np.linalg.norm(expected) * np.linalg.norm(actual)


@pytest.mark.parametrize("exponent", [-32, 40])
def test_the_gradient_exponent_changes_no_quantized_gradient(tmp_path, exponent):
    trainer = ReferenceTrainer(build_int8_job(tmp_path), 1)
    numbers = [chunk.number for chunk in trainer.graph.chunks if chunk.parameter.is_quantized]
    gradients = []
    for scale in (StepScale(), StepScale(exponent)):
        trainer.compute_gradients(1, scale)
        gradients.append(np.concatenate([trainer.gradients[number] for number in numbers]))
    assert np.array_equal(*gradients)


def test_a_gradient_that_is_not_finite_fails_the_step(tmp_path):
    job, index = build_padded_job(tmp_path, NON_FINITE_CONFIG, 1, precision=Precision.INT8)
    with pytest.raises(GradientOverflowError, match=f"not finite.* sample {index} "):
        run_reference(job)

"""The reference's bits depend on the job alone."""

import msgspec
import numpy as np
import pytest

from soapstone import reference
from soapstone.kernels.threadpool import pool
from soapstone.models.build import build_graph
from soapstone.models.export import write_model
from soapstone.optimizer.state import ChunkState
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import DataChangedError, GradientOverflowError, InputError
from soapstone.spec.job import InitialState, Optimizer
from tests.support.jobs import TINY_CONFIGS, build_tiny_job, compute_reference_digests
from tests.support.models import read_model

STORED_DIGESTS = {
    ("gpt2", "fp32"): "597cc3323f14cef7ac2e1a1fad6ba0da",
    ("gpt2", "bf16"): "70fb8fcbcc7f543effe8db4604b98b3c",
    ("llama", "fp32"): "974e1dbb88c6ffc04e672482cf3bb8f3",
    ("llama", "bf16"): "7d914fea3050934ba5ccbfe2b90e3533",
    ("mistral", "fp32"): "7ab67346f441a2c5b7db2bd944dd6ef0",
    ("mistral", "bf16"): "e6b4cdaabb8ee59538c96f0bab8b8cca",
    ("qwen2", "fp32"): "aa4d34ff6a95004495bac06d4987e40a",
    ("qwen2", "bf16"): "793b3188f56f302a8aa9f4f448253e80",
    ("qwen3", "fp32"): "69f8910d83b7a37e511068e43a7e9bb8",
    ("qwen3", "bf16"): "38b25befae0fb442c1fd44101302bad0",
    ("smollm3", "fp32"): "27c74393f560937612c3340cc53defb6",
    ("smollm3", "bf16"): "2f5a9c6d58434854816eb00496f879f2",
    ("olmo2", "fp32"): "739a672a4b624925531bb7bd511205dc",
    ("olmo2", "bf16"): "afb07c3353de84fbd966066fd567dda3",
    ("gpt_neox", "fp32"): "aa82a9bae52f9439016d6e09f34cd878",
    ("gpt_neox", "bf16"): "f4f4afc5c40a279521ab5db297398b43",
    ("gemma3_text", "fp32"): "a1fdf85ca917995c45a4bfe9d921177a",
    ("gemma3_text", "bf16"): "44298156b9dd82ea6a4a15ddd261b9cf",
    ("gpt2", "int8"): "da108627a513230b818e314f97de621d",
    ("llama", "int8"): "ae4f6e94845509d75ef6a06053b1875c",
    ("qwen2", "int8"): "77f5af88b751bcd47549dcf715fd907c",
    ("gemma3_text", "int8"): "32438c8b2fb38a59dcaaf7a3b9950d7f",
}
"""The digests after 4 steps. Once released, they change only with ARITHMETIC_VERSION."""


@pytest.fixture(autouse=True)
def stop_threads():
    yield
    pool.start_threads(1)


@pytest.mark.parametrize("precision", ["fp32", "bf16", "int8"])
@pytest.mark.parametrize("family", TINY_CONFIGS)
def test_digests_ignore_threads_and_micro_batches(tmp_path, monkeypatch, family, precision):
    # More than 512 tokens a step, so that the loss runs in several tiles.
    job = build_tiny_job(
        tmp_path, family, packing="document", global_batch_size=60, precision=precision
    )
    expected = compute_reference_digests(job)

    monkeypatch.setattr(reference, "MICRO_BATCH_TOKENS", 45)
    trainer = ReferenceTrainer(job, thread_count=3)
    assert [trainer.run_step(step)[1] for step in range(1, 5)] == expected
    assert len(set(expected)) == 4


@pytest.mark.parametrize(("family", "precision"), STORED_DIGESTS)
def test_digests_equal_the_stored_ones(tmp_path, family, precision):
    job = build_tiny_job(
        tmp_path, family, packing="document", precision=precision, sequence_length=100
    )
    assert compute_reference_digests(job)[-1] == STORED_DIGESTS[family, precision]


def test_continues_from_given_states(tmp_path):
    job = build_tiny_job(tmp_path, "gpt2")
    first = ReferenceTrainer(job, thread_count=1)
    digests = [first.run_step(step)[1] for step in (1, 2)]

    second = ReferenceTrainer(job, thread_count=1, states=iter(first.states))
    assert second.compute_digest(2) == digests[-1]
    digests += [second.run_step(step)[1] for step in (3, 4)]
    assert digests == compute_reference_digests(job)


def test_continues_from_a_full_state_backup(tmp_path):
    job = build_tiny_job(tmp_path, "gpt2", last_step=2)
    first = ReferenceTrainer(job, thread_count=1)
    _, digest = first.run_step(1)
    parts = []
    for index, field in enumerate(ChunkState._fields):
        arrays = [state[index] for state in first.states]
        write_model(job, first.graph, lambda chunk, a=arrays: a[chunk.number], tmp_path / field)
        parts.append(read_model(init_from=str(tmp_path / field)).weights)

    def resume(expected_digest):
        backup = InitialState(*parts, expected_digest)
        resumed = msgspec.structs.replace(job, start_step=1, start_position=8, initial_state=backup)
        return ReferenceTrainer(resumed, thread_count=1)

    assert resume(digest).run_step(2) == first.run_step(2)
    with pytest.raises(DataChangedError, match=digest):
        resume("0" * 32)


def test_seed_changes_digests_and_validation_does_not(tmp_path):
    job = build_tiny_job(tmp_path, "gpt2", validation_token_count=500, validate_every=1)
    digests = compute_reference_digests(job)

    assert compute_reference_digests(msgspec.structs.replace(job, validation=None)) == digests
    assert not set(compute_reference_digests(msgspec.structs.replace(job, seed=2))) & set(digests)


def test_short_last_batch_counts_its_own_targets(tmp_path):
    trainer = ReferenceTrainer(build_tiny_job(tmp_path, last_step=2, stop_position=11), 1)
    assert [trainer.run_step(step)[0].target_tokens for step in (1, 2)] == [8 * 32, 3 * 32]


@pytest.mark.parametrize("family", TINY_CONFIGS)
def test_loss_falls_from_uniform(tmp_path, family):
    job = build_tiny_job(tmp_path, family, last_step=100, optimizer=Optimizer(learning_rate=1e-2))
    trainer = ReferenceTrainer(job, thread_count=1)
    losses = [trainer.run_step(step)[0].loss for step in range(1, 101)]
    assert losses[0] == pytest.approx(np.log(101), rel=0.02)
    assert np.mean(losses[-10:]) < 2.0


def test_non_finite_weights_stop_the_step_before_the_update(tmp_path):
    trainer = ReferenceTrainer(build_tiny_job(tmp_path), thread_count=1)
    trainer.states[-1].weights[0] = np.nan
    digest = trainer.compute_digest(0)
    with pytest.raises(GradientOverflowError, match="step 1"):
        trainer.run_step(1)
    assert trainer.compute_digest(0) == digest


def test_micro_batches_shrink_to_the_memory_until_one_sample_does_not_fit(tmp_path):
    job = build_tiny_job(tmp_path, "llama", global_batch_size=16)
    graph = build_graph(job)
    sizes = {rows: reference.estimate_memory_bytes(job, graph, rows, 1) for rows in (32, 128, 512)}
    for rows, memory_bytes in sizes.items():
        assert reference.choose_max_rows(job, graph, 1, memory_bytes) == rows
    trainer = ReferenceTrainer(job, 1, memory_bytes=sizes[32])
    assert trainer.run_step(1) == ReferenceTrainer(job, 1).run_step(1)
    with pytest.raises(InputError, match=r"needs 40\d\.\d MiB .* one sample of 32 tokens"):
        ReferenceTrainer(job, 1, memory_bytes=sizes[32] - 1)

"""Small gradients train at a larger scale, and ordinary or stored jobs keep their digests."""

from unittest.mock import Mock

import pytest
import torch
import transformers
from msgspec.structs import replace

from soapstone.controller.commands.idempotency import check_repetition, hash_submission
from soapstone.jobs.backup import Manifest, read_backup, write_backup
from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import plan_job
from soapstone.protocol.api import Specification, Submission
from soapstone.reference import ReferenceTrainer
from soapstone.spec.job import Optimizer
from tests.support import transformers_peer as peer
from tests.support.commands import write_job_file
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.gradient_scale import PLANS, CountingTrainer, list_exponents
from tests.support.jobs import FAMILY_CONFIGS, build_tiny_job
from tests.support.large_gradients import SPIKE_CONFIG, build_padded_job

SMALL_CONFIG = {"initializer_range": 3e-4}


def resolve_small_job(directory, *overrides, **options):
    return resolve_job(write_job_file(directory, config=SMALL_CONFIG), overrides, **options)


@pytest.mark.parametrize("deviation", [3e-4, 1e-3, 3e-3, 1e-2])
def test_each_update_equals_that_of_pytorch(tmp_path, deviation):
    settings = {"weight_decay": 0, "schedule": "constant", "learning_rate": 3e-4}
    path = write_job_file(tmp_path, config={"initializer_range": deviation}, optimizer=settings)
    job = resolve_job(path, ["steps=1", "training.global_batch_size=1"])
    trainer = ReferenceTrainer(job, 1)
    weights = [state.weights for state in trainer.states]
    initial = peer.export_tensors(job, trainer.graph, weights, tmp_path / "initial")
    initial = {name: tensor.double() for name, tensor in initial.items()}
    model_class = transformers.AutoModelForCausalLM
    model = model_class.from_pretrained(tmp_path / "initial", dtype=torch.float64)
    list(peer.train_peer(model, job))
    trainer.run_step(1)
    actual = peer.export_tensors(job, trainer.graph, weights, tmp_path / "trained")
    for name, expected in model.state_dict().items():
        if expected.ndim == 2:
            assert (actual[name] - expected).norm() < 1e-3 * (expected - initial[name]).norm(), name


@pytest.mark.parametrize("family", FAMILY_CONFIGS)
def test_an_ordinary_job_has_the_same_digests_in_both_versions(tmp_path, family):
    job = build_tiny_job(tmp_path, family, last_step=10, global_batch_size=1)
    assert run_reference(replace(job, gradient_version=2)) == run_reference(job)


def test_the_steps_after_a_spike_have_the_same_digests_in_both_versions(tmp_path):
    job, _ = build_padded_job(tmp_path, SPIKE_CONFIG | {"rms_norm_eps": 1e-10}, 2)
    expected = run_reference(job)
    assert list_exponents(expected)[2] == 8
    assert run_reference(replace(job, gradient_version=2)) == expected


def test_a_stored_job_keeps_its_version_and_the_digest_of_its_release(tmp_path):
    stored = replace(resolve_small_job(tmp_path), gradient_version=1)
    assert run_reference(resolve_small_job(tmp_path, previous=stored))[-1][1] == (
        "1631d361c8af1fb9aded0782f9934045"
    )
    assert resolve_small_job(tmp_path, origin=(stored, 2)).gradient_version == 3


def test_a_repeated_submission_finds_a_job_of_the_earlier_version(tmp_path):
    job = resolve_small_job(tmp_path)
    stored = replace(job, gradient_version=1)
    old, new = (Submission(Specification(item), "key") for item in (stored, job))
    check_repetition(
        new, Mock(job_id="job-1", origin=None, submission_hash=hash_submission(old)), stored
    )


def test_the_exponent_rises_again_and_only_the_first_step_is_repeated(tmp_path):
    trainer = CountingTrainer(resolve_small_job(tmp_path, "steps=30"))
    exponents = list_exponents(map(trainer.run_step, range(1, 31)))
    assert exponents[0] < exponents[-1]
    assert trainer.counts[1] == 2 and trainer.counts.total() <= 32


def test_a_small_epsilon_lowers_the_exponent(tmp_path):
    job = build_tiny_job(tmp_path, optimizer=Optimizer(epsilon=1e-15), gradient_version=2)
    assert max(list_exponents(run_reference(job))) < 0


def test_a_backup_continues_at_its_negative_exponent(tmp_path):
    job = resolve_small_job(tmp_path, "optimizer.learning_rate=1e-6")
    trainer = ReferenceTrainer(job, 1)
    _, digest = trainer.run_step(1)
    assert trainer.gradient_exponent < 0
    write_backup(
        Manifest(1, digest, job, trainer.gradient_exponent),
        trainer.graph,
        lambda chunk, part: getattr(trainer.states[chunk.number], part),
        tmp_path / "backup",
    )
    state = read_backup(tmp_path / "backup").state
    resumed = replace(job, start_step=1, start_position=8, initial_state=state)
    assert ReferenceTrainer(resumed, 1).run_step(2) == trainer.run_step(2)


@pytest.mark.parametrize(("strategy", "seed"), PLANS[:6])
def test_every_plan_takes_the_exponents_of_the_reference(tmp_path, strategy, seed):
    job = resolve_small_job(tmp_path, f"training.precision={('fp32', 'bf16')[seed]}")
    expected = run_reference(job)
    assert len(set(list_exponents(expected))) > 1
    with use_one_cpu():
        assert run_engines(job, plan_job(job, build_cluster(3), strategy, seed)) == expected

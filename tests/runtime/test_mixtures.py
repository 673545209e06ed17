"""Engines equal the reference on weighted sources, through phases that change the batch size."""

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data.schedule import SampleSchedule
from soapstone.data.sources import get_mixture
from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import plan_job
from soapstone.spec.job import Mixture, MixturePhase
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job
from tests.support.recipes import PHASES, VALIDATED_SOURCES, write_recipe


@pytest.mark.parametrize("strategy", ["data", "pipeline"])
def test_phases_give_the_digests_of_the_reference(tmp_path, strategy):
    job = build_tiny_job(tmp_path, packing="document", config={"attention_dropout": 0.1})
    sources = tuple(replace(get_mixture(job).sources[0], name=name) for name in ("web", "math"))
    phases = MixturePhase(1, 3, (0.7, 0.3)), MixturePhase(3, 13, (0.3, 0.7))
    job = replace(job, mixture=Mixture(sources, phases))
    assert run_engines(job, plan_job(job, build_cluster(2), strategy)) == run_reference(job)


@pytest.mark.parametrize(
    ("strategy", "names"),
    [
        ("fsdp", "web code"),
        ("pipeline", "web code"),
        ("tensor", "web math code"),
        ("random", "web math code"),
        ("search", "web math code"),
    ],
)
def test_a_recipe_gives_the_results_of_the_reference(tmp_path, strategy, names):
    sources = {name: VALIDATED_SOURCES[name] for name in names.split()}
    training = {"validate_every": 4, "validation_samples": 5}
    path = write_recipe(
        tmp_path, sources, family="gpt2", steps=26, phases=PHASES, training=training
    )
    job = resolve_job(path)  # Most of its tokens are in batches of 3, so those of 19 take 7 runs.
    plan = plan_job(job, build_cluster(2), strategy)
    job = replace(job, last_step=7)
    results = run_reference(job)
    assert run_engines(job, plan) == results
    assert [metrics.step for metrics, _ in results if metrics.validation_losses] == [4, 7]


@pytest.mark.parametrize("training", [{}, {"validation_samples": 3}])
def test_each_validation_loss_equals_that_of_a_job_with_only_that_source(tmp_path, training):
    settings = {"steps": 1, "optimizer": {"learning_rate": 0}, "training": training}
    job = resolve_job(write_recipe(tmp_path, VALIDATED_SOURCES, **settings))
    ((metrics, _),) = run_reference(job)
    expected = []
    for table in VALIDATED_SOURCES.values():
        data = {key: value for key, value in table.items() if key != "weight"}
        plain = resolve_job(write_recipe(tmp_path, {}, data=data, **settings))
        expected.append(run_reference(plain)[0][0].validation_loss)
    assert list(metrics.validation_losses) == expected
    assert min(expected) < metrics.validation_loss < max(expected)
    (samples,) = SampleSchedule(job).iterate_validation_batches(2)
    assert [sample.index for sample in samples] == list(range(0, 6, 2 if training else 1))


def test_a_validation_document_can_be_longer_than_every_training_document(tmp_path):
    np.array([3, 4, 5, 0] * 50, np.uint16).tofile(tmp_path / "short.bin")
    data = {"paths": ["short.bin"], "validation_paths": ["books.bin"]}
    data |= {"packing": "document", "eos_token_id": 0}
    job = resolve_job(write_recipe(tmp_path, {}, data=data, steps=1))
    assert run_engines(job, plan_job(job, build_cluster(2), "data")) == run_reference(job)

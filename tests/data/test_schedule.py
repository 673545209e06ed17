"""Weighted sources stay near their shares at every step, through phases and at any position."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data.interleaving import Interleaving
from soapstone.data.schedule import SampleSchedule
from soapstone.spec.errors import InputError
from soapstone.spec.job import EpochOrder, Mixture, MixturePhase, SampleSource
from soapstone.spec.job_checks import check_job_values
from tests.support.jobs import build_tiny_job
from tests.support.sample_order import list_sample_ids

FIBONACCI = [1, 1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144, 233, 377]


def build_schedule(directory, sample_counts, phases):
    sources = tuple(
        SampleSource((0,), count, EpochOrder(1), name=f"source-{index}")
        for index, count in enumerate(sample_counts)
    )
    return SampleSchedule(replace(build_tiny_job(directory), mixture=Mixture(sources, phases)))


def test_a_job_without_a_mixture_has_one_permutation_for_each_epoch(tmp_path):
    job = build_tiny_job(tmp_path, token_count=161, global_batch_size=12, stop_position=30)
    samples = [sample for step in (1, 2, 3) for sample in SampleSchedule(job).get_step(step)]
    assert samples == [(0, *pair) for pair in list_sample_ids(1, 5, range(30))]
    assert all(sample.epoch_key == sample.epoch for sample in samples)


@pytest.mark.parametrize("weights", [[7, 3], [0, 5, 0], FIBONACCI, [300] + [1] * 300])
def test_each_position_goes_to_one_source_and_keeps_all_near_their_shares(weights):
    interleaving = Interleaving([weights])
    positions = range(2 * sum(weights) + 1)
    counts = np.array([interleaving.get_counts(position) for position in positions])
    assert (np.diff(counts, axis=0) >= 0).all()
    assert counts.sum(axis=1).tolist() == list(positions)
    assert np.abs(counts - np.outer(positions, weights) / sum(weights)).max() < 1.68
    assert counts[sum(weights)].tolist() == weights


@pytest.mark.parametrize("source_count", [2, 7, 100])
def test_errors_do_not_add_up_over_phases(tmp_path, source_count):
    generator = np.random.default_rng(source_count)
    weights = generator.lognormal(0, 2, (60, source_count))
    weights[:, 1:] *= generator.random((60, source_count - 1)) < 0.8
    batch_sizes = generator.integers(1, 40, 60).tolist()
    phases = tuple(MixturePhase(1 + 3 * n, batch_sizes[n], tuple(weights[n])) for n in range(60))
    schedule = build_schedule(tmp_path, [11] * source_count, phases)
    errors = np.zeros(source_count)
    trained = []
    for index, samples in enumerate(schedule.get_steps(range(1, 181))):
        shares = weights[index // 3] / weights[index // 3].sum()
        counts = np.bincount([sample.source_index for sample in samples], minlength=source_count)
        assert len(samples) == batch_sizes[index // 3]
        assert not counts[shares == 0].any()
        errors += counts - shares * len(samples)
        assert np.abs(errors).max() < 2
        trained += samples
    assert len({(sample.epoch_key, sample.index) for sample in trained}) == len(trained)
    epochs = Counter(sample[:2] for sample in trained)
    assert all(epochs[source, epoch - 1] == 11 for source, epoch in epochs if epoch)


def test_a_late_step_of_a_thousand_sources_needs_no_replay(tmp_path):
    schedule = build_schedule(tmp_path, [10**9] * 1000, (MixturePhase(1, 2000, (0.1,) * 1000),))
    samples = schedule.get_step(10**12 + 1)
    assert Counter(sample[:2] for sample in samples) == {(n, 2000): 2 for n in range(1000)}
    assert len({sample.index for sample in samples}) == 2000  # The orders are independent.


@pytest.mark.parametrize("weights", [(1.0,), (0.0, 0.0)])
def test_refuses_a_phase_without_a_weight_for_each_source(tmp_path, weights):
    with pytest.raises(ValueError, match="needs 2 weights that are not all 0"):
        build_schedule(tmp_path, [5, 5], (MixturePhase(1, 8, weights),))


@pytest.mark.parametrize(("files", "sample_count"), [((1,), 5), ((0,), 0)])
def test_refuses_a_submitted_mixture_without_files_or_samples(tmp_path, files, sample_count):
    mixture = Mixture((SampleSource(files, sample_count, EpochOrder(1)),))
    with pytest.raises(InputError, match=r"mixture\.sources"):
        check_job_values(replace(build_tiny_job(tmp_path), mixture=mixture))

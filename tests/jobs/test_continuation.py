"""Chains of `--resume-from` count each sample once in each epoch, whatever changes."""

import json
import random
from collections import defaultdict

import msgspec
import numpy as np
import pytest

from soapstone.data import dataset as dataset_module
from soapstone.data import fingerprints
from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleSchedule
from soapstone.jobs.compare import list_changes
from soapstone.jobs.continuation import is_continuation
from soapstone.jobs.resolve import resolve_job
from soapstone.jobs.resume_report import describe_resume
from soapstone.optimizer.schedule import get_learning_rate
from soapstone.spec.errors import InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job import Job
from soapstone.spec.mode import Mode
from tests.support.commands import write_job_file
from tests.support.token_files import write_megatron

FILE_ID_COUNT = 4000
"""File n has ids from n * FILE_ID_COUNT on, each once, so an id tells where a token is from."""


class Corpus:
    """Token files with `token_counts` tokens, and a job file that can name any of them."""

    def __init__(self, directory, token_counts):
        self.directory = directory
        self.job_path = write_job_file(
            directory, config={"vocab_size": 32000}, data={"sequence_length": 8}
        )
        self.documents = []
        for index, token_count in enumerate(token_counts):
            tokens = index * FILE_ID_COUNT + np.arange(token_count)
            cuts = np.random.default_rng(index).integers(1, token_count, token_count // 12)
            self.documents.append(np.split(tokens, np.unique(cuts)))
            for prefix in ("", "renamed-"):
                write_megatron(directory / f"{prefix}{index}.bin", self.documents[-1])

    def resolve_job(self, files, *overrides, prefix="", **options):
        paths = json.dumps([f"{prefix}{index}.bin" for index in files])
        job = resolve_job(self.job_path, [f"data.paths={paths}", *overrides], **options)
        return msgspec.json.decode(msgspec.json.encode(job), type=Job)


@pytest.fixture
def corpus(tmp_path):
    return Corpus(tmp_path, [801, 401, 1601])  # 100, 50 and 200 samples.


def read_steps(job, last_step=None):
    """Return each step's samples, as (logged epoch, logged index, tokens)."""
    schedule = SampleSchedule(job)
    reader = JobReader(job, Mode.TRAINING)
    return [
        [
            (*label, tuple(tokens.tolist()))
            for label, (_, _, tokens, *_) in zip(
                schedule.list_labels(samples), reader.read_samples(samples), strict=True
            )
        ]
        for samples in schedule.get_steps(
            range(job.start_step + 1, (job.last_step if last_step is None else last_step) + 1)
        )
    ]


def read_samples(job, last_step=None):
    return [sample for samples in read_steps(job, last_step) for sample in samples]


def check_whole_epoch(corpus, targets, files, packing, length):
    for index in files:
        if packing == "document":
            expected = {token for document in corpus.documents[index] for token in document[1:]}
        else:  # A sample at a file's end may touch a removed file, or be the final partial one.
            expected = set(np.concatenate(corpus.documents[index])[length:-length])
        assert not expected - targets


@pytest.mark.parametrize("packing", ["concatenate", "document"])
@pytest.mark.parametrize("seed", range(30))
def test_no_sample_is_repeated_or_missing_in_a_chain_of_resumes(tmp_path, packing, seed):
    generator = random.Random(seed)
    corpus = Corpus(tmp_path, [generator.choice([40, 64, 97, 300, 700]) for _ in range(6)] + [3])
    files = [0, 1, 2]
    settings = {"seed": 0, "training.global_batch_size": 4, "data.sequence_length": 8}
    samples = []
    last_settings = {}
    origin = None
    epoch = 0
    for link in range(12):
        overrides = [f"{key}={value}" for key, value in settings.items()]
        overrides += [f"data.packing={packing}", f"epochs={epoch + 3}"]
        prefix = generator.choice(["", "renamed-"])
        job = corpus.resolve_job(
            files, *overrides, prefix=prefix, origin=origin, continues_epoch=True
        )
        assert origin is None or is_continuation(job, origin[0])
        rerun = corpus.resolve_job(files, *overrides, previous=job)
        assert compute_job_fingerprint(rerun) == compute_job_fingerprint(job)
        if origin and "a new epoch starts" in describe_resume(job, origin[0]):
            last_settings.pop(job.mixture.interrupted_epoch, None)
        first_epoch = job.mixture.epoch if origin and job.mixture != origin[0].mixture else epoch
        for later_epoch in range(first_epoch, epoch + 3):
            last_settings[later_epoch] = list(files), packing, job.data.sequence_length
        step_count = generator.randint(0, (job.last_step - job.start_step) // 5)
        step = job.last_step if link == 11 else job.start_step + step_count
        trained = read_samples(job, step)
        assert {token // FILE_ID_COUNT for *_, tokens in trained for token in tokens} <= set(files)
        samples += trained
        epoch = max([first_epoch, *(sample[0] for sample in trained)])
        origin = job, step
        files = change_job(generator, files, settings)
    assert len({sample[:2] for sample in samples}) == len(samples)
    targets = defaultdict(list)
    for epoch, _, tokens in samples:
        targets[epoch] += tokens[1:]
    assert all(len(set(tokens)) == len(tokens) for tokens in targets.values())
    for epoch, values in last_settings.items():
        check_whole_epoch(corpus, set(targets[epoch]), *values)


def change_job(generator, files, settings):
    """Change `settings` at random, and return `files` with some added, removed or reordered."""
    for key, values, probability in (
        ("seed", range(3), 0.5),
        ("training.global_batch_size", [1, 3, 4, 16], 0.5),
        ("data.sequence_length", [8, 16], 0.1),
    ):
        if generator.random() < probability:
            settings[key] = generator.choice(values)
    changed = set(files) ^ set(generator.sample(range(7), generator.choice([0, 0, 1, 1, 2, 5])))
    if changed <= {6} or (changed == set(files) and generator.random() < 0.5):
        return files
    return generator.sample(sorted(changed), len(changed))


def test_a_new_seed_orders_the_rest_of_the_epoch_and_later_epochs(corpus):
    origin = corpus.resolve_job([0], "epochs=2")
    job = corpus.resolve_job([0], "epochs=2", "seed=7", origin=(origin, 5))
    samples = read_samples(job)
    remaining = read_samples(origin)[40:100]
    assert samples[:60] != remaining
    assert sorted(samples[:60]) == sorted(remaining)
    assert samples[60:] == read_samples(corpus.resolve_job([0], "epochs=2", "seed=7"))[100:]
    assert describe_resume(job, origin).splitlines() == [
        "resuming after step 5: 20 steps remaining, to step 25; data position 40 of 100 samples "
        "in epoch 0; learning rate 0.002714 (was 0.002814)",
        "changed: seed (was 1, now 7)",
        "the new seed orders the 60 samples that remain in this epoch, and later epochs",
    ]


def test_added_files_are_interleaved_so_that_both_epochs_end_together(corpus):
    origin = corpus.resolve_job([0], "epochs=2")
    job = corpus.resolve_job([1, 0], "epochs=2", origin=(origin, 5))
    added_counts = np.cumsum([sum(s[1] >= 100 for s in step) for step in read_steps(job)])
    positions = np.minimum(8 * np.arange(1, len(added_counts) + 1), 260)
    assert np.abs(added_counts - np.interp(positions, [0, 110, 260], [0, 50, 100])).max() <= 0.5
    assert "1.bin: a further source of 50 samples" in describe_resume(job, origin)


def test_a_finished_job_trains_added_files_for_its_epochs(corpus):
    origin = corpus.resolve_job([0], "epochs=1")
    job = corpus.resolve_job([0, 1], "epochs=1", origin=(origin, origin.last_step))
    assert sorted(s[:2] for s in read_samples(job)) == [(0, index) for index in range(100, 150)]
    with pytest.raises(InputError, match="epochs = 1: leaves nothing to train after step 13"):
        corpus.resolve_job([0], "epochs=1", "seed=2", origin=(origin, origin.last_step))


def test_steps_lose_exactly_the_samples_that_touch_a_removed_file(corpus):
    origin = corpus.resolve_job([0, 1, 2], "epochs=2")
    job = corpus.resolve_job([0, 2], "epochs=2", origin=(origin, 5))
    assert read_steps(job) == [
        [sample for sample in step if all(token // FILE_ID_COUNT != 1 for token in sample[2])]
        for step in read_steps(origin)[5:]
    ]
    assert "51 of each epoch's 350 samples touch removed files" in describe_resume(job, origin)


@pytest.mark.parametrize("old_check", ["full", "hash", "probes"])
@pytest.mark.parametrize("new_check", ["full", "hash", "probes"])
def test_renamed_and_reordered_files_keep_the_order(corpus, monkeypatch, old_check, new_check):
    def resolve_with_check(check, *arguments, **options):
        monkeypatch.setattr(dataset_module, "FULL_SCAN_BYTES", 10**9 * (check == "full"))
        monkeypatch.setattr(fingerprints, "MAX_HASHED_BYTES", 10**9 * (check == "hash"))
        return corpus.resolve_job(*arguments, "epochs=2", "data.full_hash=false", **options)

    origin = resolve_with_check(old_check, [0, 1, 2])
    job = resolve_with_check(new_check, [2, 0, 1], prefix="renamed-", origin=(origin, 5))
    assert read_steps(job) == read_steps(origin)[5:]


def test_an_unchanged_resume_of_a_changed_one_continues_it(corpus):
    changes = [0, 1], "epochs=3", "seed=3"
    origin = corpus.resolve_job(*changes, origin=(corpus.resolve_job([0]), 4))
    job = corpus.resolve_job(*changes, origin=(origin, 30))
    assert read_steps(job) == read_steps(origin)[26:]


@pytest.mark.parametrize(
    ("files", "overrides"), [([2], []), ([0], ["data.sequence_length=16"]), ([2], ["seed=5"])]
)
def test_other_data_has_the_order_and_dropout_of_a_new_job(corpus, files, overrides):
    job = corpus.resolve_job(
        files, *overrides, "steps=43", origin=(corpus.resolve_job([0]), 3), continues_epoch=True
    )
    new_job = corpus.resolve_job(files, *overrides, "steps=40")
    expected = SampleSchedule(new_job).get_steps(range(1, 41))
    assert SampleSchedule(job).get_steps(range(4, 44)) == expected


@pytest.mark.parametrize(
    ("files", "overrides", "last_step"),
    [
        ([2], [], 40),
        ([0, 1, 2], ["seed=9"], 40),
        ([2], ["training.global_batch_size=4"], 50),
        ([0, 1], ["data.sequence_length=16"], 35),
        ([0], [], 45),  # A third of the samples are dropped.
    ],
)
def test_tokens_stay_a_total(corpus, files, overrides, last_step):
    origin = corpus.resolve_job([0, 1], "tokens=2560")
    job = corpus.resolve_job(
        files, "tokens=2560", *overrides, origin=(origin, 30), continues_epoch=True
    )
    assert (origin.last_step, job.last_step) == (40, last_step)
    assert (get_learning_rate(job, 31) == get_learning_rate(origin, 31)) == (last_step == 40)
    job = corpus.resolve_job(files, "tokens=2560", *overrides, "seed=4", origin=(job, 33))
    assert job.last_step == last_step


@pytest.mark.parametrize(("epoch_count", "expected_epochs"), [(1, [1]), (2, [1]), (3, [1, 2])])
def test_another_sequence_length_starts_a_new_epoch(corpus, epoch_count, expected_epochs):
    origin = corpus.resolve_job([0], f"epochs={epoch_count}")
    overrides = f"epochs={epoch_count}", "data.sequence_length=16"
    job = corpus.resolve_job([0], *overrides, origin=(origin, 5))
    expected = [(epoch, index) for epoch in expected_epochs for index in range(50)]
    assert sorted(sample[:2] for sample in read_samples(job)) == expected
    assert "new epoch starts, epoch 1; epoch 0 ends 60 samples" in describe_resume(job, origin)


def test_equal_job_files_with_different_histories_are_different_jobs(corpus):
    first, second = (
        corpus.resolve_job(
            [0], "steps=9", "seed=1", origin=(corpus.resolve_job([0], f"seed={seed}"), 2)
        )
        for seed in (2, 3)
    )
    assert [change.key for change in list_changes(first, second)] == ["--resume-from"]
    rerun = corpus.resolve_job([1, 2], "tokens=576", previous=first)
    assert [change.key for change in list_changes(first, rerun)] == ["data.paths"]

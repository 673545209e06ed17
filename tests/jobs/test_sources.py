"""`[[data.sources]]` and `[[phases]]`: shares, lengths, refusals and chains of resumes."""

import random
import re
import warnings
from collections import Counter, defaultdict

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data.job_reader import JobReader
from soapstone.data.roots import iterate_job_urls
from soapstone.data.schedule import SampleSchedule
from soapstone.jobs.compare import list_changes
from soapstone.jobs.resolve import resolve_job
from soapstone.jobs.resume_report import describe_resume
from soapstone.jobs.source_usage import describe_source_usage
from soapstone.outputs.protection import check_text_outputs
from soapstone.planner.planning import plan_job
from soapstone.spec.errors import DataChangedError, InputError, InputWarning
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job_checks import check_job_values
from soapstone.spec.mode import Mode
from soapstone.spec.step_sizes import compute_remaining_ratio
from tests.support.engines import build_cluster
from tests.support.recipes import (
    PHASES,
    PLAIN_DATA,
    SOURCES,
    VALIDATED_SOURCES,
    resolve_recipe,
)


def read_steps(job, last_step=None):
    """Return each step's samples, as (label, tokens)."""
    schedule = SampleSchedule(job)
    reader = JobReader(job, Mode.TRAINING)
    return [
        [
            (label, tuple(sample[2].tolist()))
            for label, sample in zip(
                schedule.list_labels(samples), reader.read_samples(samples), strict=True
            )
        ]
        for samples in schedule.get_steps(
            range(job.start_step + 1, (last_step or job.last_step) + 1)
        )
    ]


def count_sources(steps):
    return Counter(label[2] for samples in steps for label, _ in samples)


def test_sources_keep_their_shares_layouts_and_epochs_through_phases(tmp_path):
    job = resolve_recipe(tmp_path, steps=120, phases=PHASES)
    steps = read_steps(job)
    assert [len(samples) for samples in steps[:7]] == [8, 8, 19, 19, 19, 3, 3]
    weights = np.array([(6, 3, 1)] * 4 + [(0, 3, 4)] + [(1, 3, 4)] * 115)
    counts = np.array([[count_sources([step])[name] for name in SOURCES] for step in steps])
    shares = weights * (counts.sum(axis=1) / weights.sum(axis=1))[:, None]
    assert np.abs((counts - shares).cumsum(axis=0)).max() < 2
    assert counts[4, 0] == 0
    samples = dict(sample for step in steps for sample in step)
    assert len(samples) == counts.sum()
    code = np.fromfile(tmp_path / "code.bin", np.uint32).tolist()
    for epoch in range(counts[:, 2].sum() // 13):
        for index in range(13):
            assert samples[epoch, index, "code"] == tuple(code[32 * index : 32 * index + 33])
    assert not any(0 in tokens[:-1] for label, tokens in samples.items() if label[2] == "math")


def test_reports_the_epochs_of_each_source(tmp_path):
    sources = {"web": SOURCES["web"] | {"weight": 3}, "code": SOURCES["code"]}
    assert describe_source_usage(resolve_recipe(tmp_path, sources, steps=13)) == (
        "source web: 0.97 epochs, 78 samples, 75.0% of the tokens\n"
        "source code: 2.00 epochs, 26 samples, 25.0% of the tokens\n"
    )


@pytest.mark.parametrize(
    ("length", "last_step", "last_count"),
    [({"tokens": 32 * 41 + 1}, 6, 10), ({"epochs": 1}, 10, 6)],
)
def test_a_batch_ramp_keeps_the_order_and_the_length_of_a_plain_job(
    tmp_path, length, last_step, last_count
):
    phases = [{"start_step": 1, "global_batch_size": 2}, {"start_step": 3, "global_batch_size": 10}]
    job = resolve_recipe(tmp_path, {}, data=PLAIN_DATA, phases=phases, **length)
    steps = read_steps(job)
    assert (job.last_step, len(steps[0]), len(steps[-1])) == (last_step, 2, last_count)
    plain = resolve_recipe(tmp_path, {}, data=PLAIN_DATA, epochs=1)
    samples = [sample for step in steps for sample in step]
    expected = [sample for step in read_steps(plain) for sample in step]
    assert samples == expected[: len(samples)]
    unramped = resolve_recipe(tmp_path, {}, data=PLAIN_DATA, epochs=1, origin=(job, 3))
    assert [sample for step in read_steps(unramped) for sample in step] == expected[14:]


def test_plans_and_time_estimates_follow_the_batch_ramp(tmp_path):
    phases = [{"start_step": 5, "global_batch_size": 32}]
    job = resolve_recipe(tmp_path, {}, data=PLAIN_DATA, phases=phases, steps=10)
    plan = plan_job(job, build_cluster(2), "data")
    assert plan.schedule.micro_batch_count * plan.strategy.micro_batch_tokens == 32 * 32
    assert plan.predicted.job_seconds == pytest.approx(7 * plan.predicted.step_seconds)
    assert compute_remaining_ratio(job, 2) == (2 + 6 * 4) / 8


@pytest.mark.parametrize("step", [1, 3, 4, 5, 20])
def test_an_unchanged_resume_has_the_samples_of_the_uninterrupted_job(tmp_path, step):
    job = resolve_recipe(tmp_path, tokens=4000, phases=PHASES)
    resumed = resolve_recipe(tmp_path, tokens=4000, phases=PHASES, origin=(job, step))
    assert read_steps(resumed) == read_steps(job)[step:]


@pytest.mark.parametrize("seed", range(12))
def test_a_chain_of_resumes_trains_each_sample_once_in_each_epoch(tmp_path, seed):
    generator = random.Random(seed)
    tables = SOURCES | {"books": {"paths": ["books.bin"]}}
    origin = None
    step = 0
    samples = []
    sample_counts = {}
    for _ in range(8):
        names = generator.sample(sorted(tables), generator.randint(1, 4))
        sources = {name: tables[name] | {"weight": generator.random()} for name in names}
        phases = [{"start_step": step + 3, "weights": {names[0]: 2}, "global_batch_size": 11}]
        settings = {"seed": generator.randint(1, 2), "steps": 100, "phases": phases}
        job = resolve_recipe(tmp_path, sources, origin=origin, **settings)
        assert origin is None or f"after step {step}" in describe_resume(job, origin[0])
        step += generator.randint(1, 9)
        samples += [sample for items in read_steps(job, step) for sample in items]
        sample_counts |= {part.name: part.sample_count for part in job.data.parts}
        origin = job, step
    epochs = defaultdict(list)
    contents = {}
    for (epoch, index, name), tokens in samples:
        assert contents.setdefault((name, index), tokens) == tokens
        epochs[name].append(epoch)
    assert len(set(samples)) == len(samples)
    for name, values in epochs.items():
        assert values == [position // sample_counts[name] for position in range(len(values))]


@pytest.mark.parametrize("seed", [0, 3, 4])
def test_rounding_errors_do_not_add_up_over_resumes(tmp_path, seed):
    generator = random.Random(seed)
    origin = None
    step = 0
    errors = np.zeros(len(SOURCES))
    for _ in range(30):
        weights = [generator.random() * scale for scale in (1, 1, 0.05)]
        overrides = [f"data.sources[{n}].weight={weight}" for n, weight in enumerate(weights)]
        job = resolve_recipe(tmp_path, SOURCES, *overrides, steps=100, origin=origin)
        step += generator.randint(1, 3)
        for samples in read_steps(job, step):
            errors += [count_sources([samples])[name] for name in SOURCES]
            errors -= len(samples) * np.array(weights) / sum(weights)
            assert np.abs(errors).max() < 2
        origin = job, step


def test_a_source_continues_the_order_of_data_paths_and_takes_added_files(tmp_path):
    plain = resolve_recipe(tmp_path, {}, data=PLAIN_DATA)
    sources = {"code": SOURCES["code"], "web": {"paths": ["books.bin", "web-[0-9].bin"]}}
    job = resolve_recipe(tmp_path, sources, steps=20, origin=(plain, 4))
    assert "source web: renamed, at position 32 of 96 samples" in describe_resume(job, plain)
    steps = read_steps(plain) + read_steps(job)
    labels = [label[:2] for step in steps for label, _ in step if "code" not in label]
    assert sorted(labels) == [(0, index) for index in range(96)]


def test_refuses_a_resume_that_divides_a_corpus_among_sources(tmp_path):
    plain = resolve_recipe(tmp_path, {}, data=PLAIN_DATA)
    sources = {name: {"paths": [f"{name}.bin"]} for name in ("web-0", "web-1")}
    with pytest.raises(InputError, match=r"moved from data\.paths to source 'web-.*trained again"):
        resolve_recipe(tmp_path, sources, steps=6, origin=(plain, 4))


def test_a_new_sequence_length_starts_a_new_epoch_of_a_removed_source_too(tmp_path):
    first = resolve_recipe(tmp_path)
    data = {"sequence_length": 64}
    web = {"web": SOURCES["web"]}
    second = resolve_recipe(tmp_path, web, steps=6, data=data, origin=(first, 4))
    report = describe_resume(second, first)
    assert "source web: data.sequence_length (was 32, now 64): a new epoch starts" in report
    assert "source math: removed" in report
    third = resolve_recipe(tmp_path, steps=8, data=data, origin=(second, 6))
    labels = [label for job in (second, third) for step in read_steps(job) for label, _ in step]
    assert len(set(labels)) == 32
    assert {(epoch, name) for epoch, _, name in labels} == {(1, name) for name in SOURCES}


@pytest.mark.parametrize(
    ("override", "key"),
    [
        ("data.sources.web.weight=5", "data.sources.web.weight"),
        ("data.sources.math.packing=concatenate", "data.sources.math.packing"),
        ("data.sources.math.paths=books.bin", "data.sources.math.paths"),
        ("data.sources[1].name=algebra", "data.sources"),
        ("data.sources.code.validation_paths=", "data.sources.code.validation_paths"),
        ("phases[0].start_step=2", "phases[0].start_step"),
        ("phases[1].weights.code=5", "phases[1].weights.code"),
        ("phases=", "phases[0].global_batch_size"),
        ("training.validation_samples=2", "training.validation_samples"),
    ],
)
def test_train_names_a_changed_key(tmp_path, override, key):
    job = resolve_recipe(tmp_path, VALIDATED_SOURCES, steps=9, phases=PHASES)
    with warnings.catch_warnings(action="ignore", category=InputWarning):
        changed = resolve_job(tmp_path / "job.toml", [override], previous=job)
    assert key in [change.key for change in list_changes(job, changed)]
    assert compute_job_fingerprint(changed) != compute_job_fingerprint(job)


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("data.paths=books.bin", "excludes [[data.sources]]"),
        ("epochs=1", "counts its own epochs"),
        ("data.sources.math.name=web", "data.sources[0] has the same name"),
        ("data.sources.math.weight=-1", "data.sources[1].weight = -1"),
        ("data.sources.math.weight=inf", "expected a finite number"),
        ("data.sources.math.paths=[]", "expected at least one path"),
        ("data.sources.math.paths=missing-*.bin", "data.sources.math.paths"),
        ("data.sources.math.eos_token_id=", "source 'math'"),
        ("data.sources.math.dtype=uint32", "outside the vocabulary"),
        ("data.sources.maths.weight=1", "sources.maths is not a table"),
        ("phases[3].start_step=9", "phases[3] is not a table"),
        ("phases[1].start_step=3", "expected a step after phases[0].start_step = 3"),
        ("phases[1].weights.maths=1", "none of [[data.sources]] has this name"),
        ("phases[1].weights.math=inf", "expected a finite number"),
        ("phases[1].weights={web=0, math=0, code=0}", "from step 5 on"),
        ("phases[0].global_batch_size=", "expected weights or global_batch_size"),
        ("training.validation_samples=4", "requires data.validation_paths"),
    ],
)
def test_refuses_bad_keys(tmp_path, override, message):
    with pytest.raises(InputError, match=re.escape(message)):
        resolve_recipe(tmp_path, SOURCES, override, steps=9, phases=PHASES)


def test_a_glob_skips_the_validation_file_of_another_source(tmp_path):
    sources = {"web": {"paths": ["web-0*.bin"]}, "books": {"paths": ["books.bin"]}}
    sources["books"]["validation_paths"] = ["web-0-validation.bin"]
    with pytest.warns(InputWarning, match="books.validation_paths both match .* validation only"):
        job = resolve_recipe(tmp_path, sources)
    assert [len(part.file_indices) for part in job.data.parts] == [1, 1]


@pytest.mark.parametrize("name", ["code.bin", "code-validation.bin"])
def test_the_checks_of_input_files_cover_the_last_source(tmp_path, name):
    job = resolve_recipe(tmp_path, VALIDATED_SOURCES)
    path = tmp_path / name
    assert ("data.sources", str(path)) in iterate_job_urls(job)
    with pytest.raises(InputError, match="would overwrite the input"):
        check_text_outputs({"--output": path}, job, {})
    np.fromfile(path, np.uint32)[::-1].tofile(path)
    with pytest.raises(InputError, match=f"{name} has changed"):
        resolve_job(tmp_path / "job.toml", previous=job)
    samples = next(SampleSchedule(job).iterate_validation_batches(2))
    with pytest.raises(DataChangedError, match=name):
        JobReader(job, Mode.TRAINING if name == "code.bin" else Mode.VALIDATION).read_samples(
            samples
        )


@pytest.mark.parametrize(
    "changes",
    [{"stop_file": 9}, {"start_file": 1}, {"sample_count": 0}, {"name": "math"}, {"name": "other"}],
)
def test_refuses_a_submitted_job_with_an_inconsistent_part(tmp_path, changes):
    job = resolve_recipe(tmp_path)
    parts = (replace(job.data.parts[0], **changes), *job.data.parts[1:])
    with pytest.raises(InputError, match=r"data\.parts|mixture\.sources"):
        check_job_values(replace(job, data=replace(job.data, parts=parts)))

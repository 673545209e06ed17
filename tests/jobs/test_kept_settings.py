"""A resume keeps its source's settings, reports the others, and can warm up again."""

import shutil
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.jobs.compare import list_changes
from soapstone.jobs.phases import list_phase_settings
from soapstone.jobs.resolve import resolve_job
from soapstone.jobs.resume_report import describe_resume
from soapstone.jobs.update import update_settings
from soapstone.models.registry import parse_architecture
from soapstone.optimizer.schedule import get_learning_rate
from soapstone.spec.errors import InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job import Invocation
from soapstone.spec.precision import Precision
from soapstone.spec.redaction import redact_job
from tests.support.commands import write_job_file
from tests.support.recipes import SOURCES, write_recipe

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")

OVERRIDES = ["model.overrides.rope_theta=1e6", "optimizer.weight_decay=0.5", "training.z_loss=0.1"]


def get_values(job):
    theta = parse_architecture(job.model.config).rotary.theta
    return theta, job.optimizer.weight_decay, job.z_loss


def list_changed_lines(job, origin):
    return [line for line in describe_resume(job, origin).splitlines() if "changed: " in line]


def test_overrides_last_through_a_chain_until_a_command_sets_them(tmp_path):
    path = write_job_file(tmp_path, steps=9)
    first = resolve_job(path, OVERRIDES)
    second = resolve_job(path, origin=(first, 2))
    assert get_values(second) == (1e6, 0.5, 0.1)
    assert "kept: training.z_loss=0.1" in describe_resume(second, first)
    assert not list_changed_lines(second, first)
    third = resolve_job(path, ["optimizer.weight_decay=", "training.z_loss=0.2"], None, (second, 3))
    assert list_changed_lines(third, second) == [
        "changed: training.z_loss (was 0.1, now 0.2)",
        "changed: optimizer.weight_decay (was 0.5, now 0.1)",
    ]
    assert get_values(resolve_job(path, origin=(third, 4))) == (1e6, 0.1, 0.2)


def test_an_edit_of_the_job_file_replaces_only_that_override(tmp_path):
    path = write_job_file(tmp_path, steps=9, training={"z_loss": 0.3})
    first = resolve_job(path, OVERRIDES)
    write_job_file(tmp_path, steps=9, training={"z_loss": 0.3}, optimizer={"weight_decay": 0.2})
    second = resolve_job(path, origin=(first, 2))
    assert get_values(second) == (1e6, 0.2, 0.1)
    write_job_file(tmp_path, steps=9)
    assert get_values(resolve_job(path, origin=(second, 3))) == (1e6, 0.1, 0.0)


def test_the_same_command_resolves_a_resumed_job_without_its_source(tmp_path):
    path = write_job_file(tmp_path, steps=9)
    overrides = ["optimizer.warmup_steps=2"]
    job = resolve_job(path, overrides, origin=(resolve_job(path, OVERRIDES), 3))
    assert resolve_job(path, overrides, previous=job) == job


@pytest.mark.parametrize(
    ("overrides", "step", "last_step"), [([], 2, 5), ([], 5, 9), (["tokens=1536"], 2, 6)]
)
def test_a_length_is_kept_until_it_is_reached_or_replaced(tmp_path, overrides, step, last_step):
    path = write_job_file(tmp_path, steps=9)
    origin = resolve_job(path, ["steps=5"]), step
    assert resolve_job(path, overrides, origin=origin).last_step == last_step


def test_the_override_of_a_source_ends_with_that_source(tmp_path):
    path = write_recipe(tmp_path, steps=9)
    origin = resolve_job(path, ["data.sources.code.weight=7", "data.sources.web.weight=2"]), 2
    write_recipe(tmp_path, {name: SOURCES[name] for name in ("math", "web")}, steps=9)
    job = resolve_job(path, origin=origin)
    assert job.mixture.phases[-1].weights == (2, 3, 0)


def test_updated_settings_are_kept(tmp_path):
    path = write_job_file(tmp_path, steps=9, resources={"priority": 1})
    overrides = ["resources.priority=3", "training.skip_steps=[7]"]
    updated = update_settings(resolve_job(path, ["resources.priority=2"]), overrides)
    job = resolve_job(path, origin=(updated, 2))
    assert (job.resources.priority, job.skip_steps) == (3, (7,))


@pytest.mark.parametrize("config", [{}, {"rope_parameters": {"rope_theta": 5e4}}])
def test_a_job_of_an_earlier_release_passes_on_what_the_file_does_not_set(tmp_path, config):
    path = write_job_file(tmp_path, steps=9, config=config)
    stored = resolve_job(path, [*OVERRIDES, "optimizer.learning_rate=0.1"])
    stored = replace(stored, invocation=Invocation(), gradient_version=1)
    with pytest.raises(InputError, match=r"learning_rate \(was 0.1, now 0.003\). State each"):
        resolve_job(path, origin=(stored, 2))
    stated = ["optimizer.learning_rate=0.003"]
    job = resolve_job(path, stated, origin=(stored, 2))
    assert get_values(job) == (1e6, 0.5, 0.1)
    assert list_changed_lines(job, stored) == [
        "changed: optimizer.learning_rate (was 0.1, now 0.003)",
        "changed: gradient_version (was 1, now 3)",
    ]
    write_job_file(tmp_path, steps=9, config=config, model={"overrides": {"rope_theta": 2e6}})
    with pytest.raises(InputError, match=r"model\.overrides\.rope"):
        resolve_job(path, stated, origin=(stored, 2))
    stated.append("model.overrides.rope_theta=2e6")
    assert get_values(resolve_job(path, stated, origin=(stored, 2))) == (2e6, 0.5, 0.1)


def test_an_error_names_the_kept_keys(tmp_path):
    path = write_job_file(tmp_path, steps=9)
    origin = resolve_job(path, ["optimizer.min_learning_rate=1e-3"]), 2
    with pytest.raises(InputError, match=r"kept from the source.*optimizer\.min_learning_rate"):
        resolve_job(path, ["optimizer.learning_rate=1e-4"], origin=origin)


def test_a_job_stores_no_value_of_its_file_and_has_the_same_fingerprint(tmp_path):
    job = resolve_job(write_job_file(tmp_path), OVERRIDES)
    assert b"tokens.bin" not in msgspec.json.encode(job.invocation)
    unrecorded = replace(job, invocation=Invocation())
    assert compute_job_fingerprint(job) == compute_job_fingerprint(unrecorded)


@pytest.mark.parametrize(
    ("warmup_steps", "expected"),
    [(2, [1, 1, 1]), (4, [0.25, 0.5, 0.75]), (10, [0.1, 0.2, 0.3]), (20, [0.55, 0.6, 0.65])],
)
def test_a_changed_warmup_that_would_have_ended_starts_at_the_resume(
    tmp_path, warmup_steps, expected
):
    optimizer = {"learning_rate": 1.0, "warmup_steps": 2, "schedule": "constant"}
    path = write_job_file(tmp_path, steps=40, optimizer=optimizer)
    overrides = [f"optimizer.warmup_steps={warmup_steps}"]
    job = resolve_job(path, overrides, origin=(resolve_job(path), 10))
    assert [get_learning_rate(job, step) for step in (11, 12, 13)] == expected
    later = resolve_job(path, origin=(job, 11))
    assert [get_learning_rate(later, step) for step in (12, 13)] == expected[1:]


def test_the_decay_follows_a_new_warmup(tmp_path):
    path = write_job_file(tmp_path, steps=40)
    job = resolve_job(path, ["optimizer.warmup_steps=5"], origin=(resolve_job(path), 10))
    new_job = resolve_job(path, ["optimizer.warmup_steps=5", "steps=30"])
    for step in range(1, 31):
        assert get_learning_rate(job, 10 + step) == get_learning_rate(new_job, step)


def test_what_a_program_has_changed_is_kept_until_the_file_changes(tmp_path):
    path = write_job_file(tmp_path, steps=9, checkpoint={"keep_every": 2})
    job = resolve_job(path, ["resources.priority=2"])
    resources = replace(job.resources, priority=3, time_limit_seconds=60.0)
    checkpoint = replace(job.checkpoint, keep_every=None, keep_steps=(8,))
    origin = replace(job, skip_steps=(7,), resources=resources, checkpoint=checkpoint)
    for step in (2, 3):
        origin = resolve_job(path, origin=(origin, step))
        assert (origin.skip_steps, origin.resources, origin.checkpoint) == (
            (7,),
            resources,
            checkpoint,
        )
        assert resolve_job(path, previous=origin) == origin
    write_job_file(tmp_path, steps=9, checkpoint={"keep_every": 4})
    job = resolve_job(path, ["training.skip_steps=[8]"], origin=(origin, 4))
    assert (job.skip_steps, job.checkpoint.keep_every) == ((8,), 4)


def test_an_override_whose_credentials_are_not_stored_must_be_repeated(tmp_path):
    path = write_job_file(tmp_path, steps=9)
    setting = "checkpoint.backup_url=s3://user:secret@bucket/backups"
    origin = redact_job(resolve_job(path, [setting])), 2
    with pytest.raises(InputError, match=r"--set checkpoint\.backup_url, with a URL"):
        resolve_job(path, origin=origin)
    assert "secret" in resolve_job(path, [setting], origin=origin).checkpoint.backup_url


def test_an_update_gives_unchanged_files_another_location(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    path = write_job_file(tmp_path, steps=9)
    job = resolve_job(path)
    moved = (tmp_path / "tokens.bin").rename(tmp_path / "moved.bin")
    updated = update_settings(job, ["data.paths=mov*.bin"])
    assert [item.file.url for item in updated.data.files] == [str(moved)]
    assert compute_job_fingerprint(updated) == compute_job_fingerprint(job)
    assert resolve_job(path, origin=(updated, 2)).data.files == updated.data.files
    (tmp_path / "other.bin").write_bytes(moved.read_bytes()[2:])
    with pytest.raises(InputError, match="other files than the job's"):
        update_settings(job, ["data.paths=other.bin"])


def test_an_update_moves_several_sources_at_once(tmp_path):
    job = resolve_job(write_recipe(tmp_path / "old", steps=9))
    (tmp_path / "old").rename(tmp_path / "new")
    overrides = []
    for key, data in (("paths", job.data), ("validation_paths", job.validation)):
        for part in data.list_parts() if data else ():
            urls = [data.files[n].file.url.replace("/old/", "/new/") for n in part.file_indices]
            overrides.append(f"{part.table_key}.{key}={urls}")
    assert len(overrides) > 1
    updated = update_settings(job, overrides)
    assert compute_job_fingerprint(updated) == compute_job_fingerprint(job)
    assert all("/new/" in file.url for file in updated.data.list_input_files())
    path = write_recipe(tmp_path / "old", steps=9)
    assert resolve_job(path, origin=(updated, 2)).data.files == updated.data.files


@pytest.mark.parametrize("file_url", [None, "backups", "s3://user:secret@bucket/a"])
def test_a_backup_location_is_kept_only_if_a_program_has_changed_it(tmp_path, file_url):
    checkpoint = {"backup_url": file_url} if file_url else {}
    job = resolve_job(write_job_file(tmp_path / "old", steps=9, checkpoint=checkpoint))
    path = write_job_file(tmp_path / "new", steps=9, checkpoint=checkpoint)
    saving = replace(job.checkpoint, backup_url=job.checkpoint.backup_url or "/run/saves")
    origin = redact_job(replace(job, checkpoint=saving))
    assert resolve_job(path, origin=(origin, 2)).checkpoint == resolve_job(path).checkpoint
    changed = replace(job.checkpoint, backup_url="/other", backup_every=3)
    origin = replace(job, checkpoint=changed, plan=replace(job.plan, splits={"a.*": {"b": 2}}))
    job = resolve_job(path, origin=(origin, 2))
    assert (job.checkpoint, job.plan) == (changed, origin.plan)


def test_the_settings_of_a_source_outlast_a_new_source(tmp_path):
    web = {key: value for key, value in SOURCES["web"].items() if key != "weight"}
    path = write_recipe(tmp_path, {"web": web, "code": SOURCES["code"]}, steps=9)
    job = resolve_job(path, ["data.sources.web.weight=9"])
    part = job.data.parts[0]
    (tmp_path / "copies").mkdir()
    for file in (f for n in part.file_indices for f in job.data.files[n].list_files()):
        shutil.copy(file.url, tmp_path / "copies")
    urls = [
        str(tmp_path / "copies" / Path(job.data.files[n].file.url).name) for n in part.file_indices
    ]
    updated = update_settings(job, [f"data.sources.web.paths={urls}"])
    write_recipe(tmp_path, SOURCES | {"web": web}, steps=9)
    kept_overrides = resolve_job(path, origin=(updated, 2)).invocation.kept_overrides
    assert kept_overrides == updated.invocation.overrides and len(kept_overrides) == 2


@pytest.mark.parametrize(
    ("names", "weights"),
    [
        (("code", "web", "math"), {"code": 1, "web": 10, "math": 3}),
        (("math", "web"), {"math": 3, "web": 10}),
        (("math",), {"math": 3}),
    ],
)
def test_an_indexed_override_stays_with_its_source(tmp_path, names, weights):
    path = write_recipe(tmp_path, {name: SOURCES[name] for name in ("web", "math")}, steps=9)
    job = resolve_job(path, ["data.sources[0].weight=10"])
    write_recipe(tmp_path, {name: SOURCES[name] for name in names}, steps=9)
    for step in (2, 3):
        job = resolve_job(path, origin=(job, step))
        assert list_phase_settings(job)[-1].weights == weights


@pytest.mark.parametrize(("steps", "expected"), [((3, 5), 5), ((6,), 6), ((5, 7), 5)])
def test_an_indexed_override_stays_with_its_phase(tmp_path, steps, expected):
    def write_phases(steps):
        phases = [{"start_step": step, "weights": {"web": step}} for step in steps]
        return write_recipe(tmp_path, steps=9, phases=phases)

    origin = resolve_job(write_phases([5]), ["phases[0].global_batch_size=24"]), 1
    phases = list_phase_settings(resolve_job(write_phases(steps), origin=origin))
    assert min(phase.start_step for phase in phases if phase.global_batch_size == 24) == expected


def test_an_indexed_override_without_recorded_rows_must_be_repeated_after_an_edit(tmp_path):
    path = write_recipe(tmp_path, steps=9)
    job = resolve_job(path, ["data.sources[0].weight=10"])
    hashes = {key: value for key, value in job.invocation.file_hashes.items() if key[-1] != "]"}
    origin = replace(job, invocation=replace(job.invocation, file_hashes=hashes)), 2
    assert list_phase_settings(resolve_job(path, origin=origin))[-1].weights["web"] == 10
    write_recipe(tmp_path, dict(reversed(SOURCES.items())), steps=9)
    with pytest.raises(InputError, match=r"--set data\.sources\[0\]\.weight, and .* have changed"):
        resolve_job(path, origin=origin)
    job = resolve_job(path, ["data.sources.web.weight=10"], origin=origin)
    assert list_phase_settings(job)[-1].weights == {"code": 1, "math": 3, "web": 10}


@pytest.mark.parametrize(("old_steps", "new_steps"), [((5,), (6, 8)), ((4, 6), (6, 8))])
def test_the_override_of_an_ambiguous_phase_must_be_repeated(tmp_path, old_steps, new_steps):
    def write_phases(steps):
        phases = [{"start_step": step, "weights": {"web": step}} for step in steps]
        return write_recipe(tmp_path, steps=9, phases=phases)

    overrides = [f"phases[{len(old_steps) - 1}].global_batch_size=24"]
    origin = resolve_job(write_phases(old_steps), overrides), 1
    path = write_phases(new_steps)
    with pytest.raises(InputError, match=r"--set phases\[.\]\.global_batch_size, and"):
        resolve_job(path, origin=origin)
    job = resolve_job(path, ["phases[1].global_batch_size=24"], origin=origin)
    assert [p.start_step for p in list_phase_settings(job) if p.global_batch_size == 24] == [8]


def test_the_batch_size_of_a_removed_first_phase_is_not_kept(tmp_path):
    path = write_job_file(tmp_path, steps=9, phases=[{"start_step": 1, "global_batch_size": 3}])
    origin = resolve_job(path), 2
    expected = resolve_job(write_job_file(tmp_path, steps=9)).global_batch_size
    assert resolve_job(path, origin=origin).global_batch_size == expected != 3


def test_a_change_of_the_batch_size_of_a_begun_phase_is_reported(tmp_path):
    path = write_job_file(tmp_path, steps=9, phases=[{"start_step": 2, "global_batch_size": 6}])
    stored = replace(resolve_job(path, ["phases[0].global_batch_size=3"]), invocation=Invocation())
    with pytest.raises(InputError, match=r"global_batch_size \(was 3, now 6\)"):
        resolve_job(path, origin=(stored, 4))
    job = resolve_job(path, ["phases[0].global_batch_size=6"], origin=(stored, 4))
    assert "changed: training.global_batch_size (was 3, now 6)" in list_changed_lines(job, stored)


def test_a_source_with_a_dot_in_its_name_keeps_its_override(tmp_path):
    path = write_recipe(tmp_path, {"web": SOURCES["web"], "web.1.7": SOURCES["math"]}, steps=9)
    origin = resolve_job(path, ["data.sources.web.1.7.weight=9"]), 2
    job = resolve_job(path, origin=origin)
    assert list_phase_settings(job)[-1].weights == {"web": 6, "web.1.7": 9}


def test_training_settings_that_a_program_has_changed_are_kept(tmp_path):
    path = write_job_file(tmp_path, steps=9)
    settings = {"precision": Precision.BFLOAT16, "z_loss": 0.25, "global_batch_size": 3}
    job = resolve_job(path, origin=(replace(resolve_job(path), **settings), 2))
    assert {name: getattr(job, name) for name in settings} == settings


@pytest.mark.parametrize(
    ("override", "keys"),
    [
        ("training.precision=int8", ["gradient_version"]),
        ("training.skip_steps=[2]", ["gradient_version"]),
        ("training.precision=bf16", []),
    ],
)
def test_a_job_of_an_earlier_release_differs_where_its_bits_can(tmp_path, override, keys):
    job = resolve_job(write_job_file(tmp_path, steps=9), [override])
    assert [change.key for change in list_changes(replace(job, gradient_version=2), job)] == keys

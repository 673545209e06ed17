"""A resumed job survives the loss of its sources, and never ignores other ones."""

import os
import shutil
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import Mock

import fsspec
import pytest
from msgspec.structs import replace

from soapstone.atomic_files import write_json
from soapstone.cli import samples
from soapstone.cli.origin import OriginOptions
from soapstone.data import fingerprints
from soapstone.data.tokenizer_files import list_tokenizer_files
from soapstone.jobs.backup import read_backup
from soapstone.jobs.compare import list_changes
from soapstone.jobs.resolve import resolve_job
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.export import PinnedStep
from soapstone.spec.errors import InputError, InputWarning
from soapstone.spec.job import Model
from tests.support.checkpoints import (
    read_relative_tree,
    write_constant_backup,
    write_constant_model,
)
from tests.support.commands import write_job_file
from tests.support.file_server import serve_directory


@pytest.fixture(autouse=True)
def base(tmp_path, monkeypatch):
    """A checkpoint with a SentencePiece tokenizer, which is copied without Transformers."""
    monkeypatch.chdir(tmp_path)
    job = resolve_job(write_job_file(tmp_path))
    files = {"tokenizer.model": b"first", "generation_config.json": b"{}"}
    directory = write_constant_model(job, tmp_path / "base", tokenizer_files=files)

    def refuse_download(*_, **__):
        raise RuntimeError("the hub is down\nDetails")

    monkeypatch.setattr("huggingface_hub.snapshot_download", refuse_download)
    return directory


def resolve_fine_tuning(*overrides, init_from="base", **options):
    overrides = ["model.config=", f"model.init_from={init_from}", *overrides]
    return resolve_job(Path("job.toml"), overrides, **options)


def remove_new_fields(job):
    """Return `job` as metadata version 1 stored it."""
    return replace(job, model=Model(job.model.config, job.model.weights, job.model.tokenizer))


@pytest.mark.parametrize("name", ["base", "./base"])
@pytest.mark.parametrize("convert", [replace, remove_new_fields])
@pytest.mark.parametrize("pattern", [None, "*", "model.*", "tokenizer.*"])
@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
def test_a_job_resumes_without_its_checkpoint(base, name, convert, pattern):
    job = convert(resolve_fine_tuning(init_from=name))
    if pattern is None:
        shutil.rmtree(base)
    for path in base.glob(pattern or "*"):
        path.unlink()
    for options in ({"previous": job}, {"origin": (job, 2)}):
        model = resolve_fine_tuning(init_from=name, **options).model
        assert model.sources == {"init_from": str(base)}
        assert (model.weights, model.tokenizer) == (job.model.weights, job.model.tokenizer)
        assert set(model.attachments) >= set(job.model.attachments)


@pytest.mark.parametrize("convert", [replace, remove_new_fields])
def test_a_job_resumes_without_a_checkpoint_that_is_also_its_tokenizer(base, convert):
    job = convert(resolve_fine_tuning("model.tokenizer=base"))
    shutil.rmtree(base)
    with pytest.warns(InputWarning, match="continuing from the stored state"):
        resumed = resolve_fine_tuning("model.tokenizer=base", previous=job)
    assert resumed.model.tokenizer == str(base)


@pytest.mark.parametrize("convert", [replace, remove_new_fields])
def test_a_job_resumes_without_its_config_file(convert):
    job = convert(resolve_job(Path("job.toml")))
    Path("config.json").write_text("{")
    with pytest.raises(InputError, match="not valid JSON"):
        resolve_job(Path("job.toml"), previous=job)
    Path("config.json").unlink()
    with pytest.warns(InputWarning, match="continuing from the stored state"):
        assert resolve_job(Path("job.toml"), previous=job).model.config == job.model.config


def test_jobs_from_different_origins_differ():
    job = resolve_job(Path("job.toml"))
    (change,) = list_changes(*(replace(job, origin_digest=digest) for digest in "ab"))
    assert "--resume-from" in change.key


def test_a_version_1_job_exports_its_weights_without_its_tokenizer(base):
    job = remove_new_fields(resolve_fine_tuning())
    shutil.rmtree(base)
    with pytest.warns(InputWarning, match="no tokenizer"):
        directory = write_constant_model(job, Path("a"))
    assert sorted(read_relative_tree(directory)) == ["config.json", "model.safetensors"]


def test_an_export_of_a_version_1_job_keeps_the_last_copy_of_its_tokenizer(base):
    job = resolve_fine_tuning()
    for name in ("run/model", "other"):
        write_constant_model(job, Path(name))
    write_json(Path("run/job.json"), job)
    Path("run/steps.jsonl").write_text("{}\n")
    shutil.rmtree(base)
    client = Mock(**{"get_job.return_value": remove_new_fields(job)})
    client.list_jobs.return_value = []
    for train_path, output in ((None, "run/model"), (Path("run"), "new")):
        with pytest.warns(InputWarning, match="run/model"):
            files = PinnedStep(client, "job", None, train_path)._collect_tokenizer(Path(output))
        assert files == {"tokenizer.model": b"first"}
    with pytest.warns(InputWarning), pytest.raises(InputError, match="last copy"):
        PinnedStep(client, "job").write_model(Path("other"))


@pytest.mark.parametrize("has_earlier_export", [False, True])
@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
def test_a_version_1_job_exports_no_tokenizer_that_replaced_its_own(base, has_earlier_export):
    job = remove_new_fields(resolve_fine_tuning())
    if has_earlier_export:
        write_constant_backup(resolve_fine_tuning(), Path("output"))
    (base / "tokenizer.model").write_text("second")
    client = Mock(**{"read_attachment_block.return_value": None})
    client.get_job.return_value = resolve_fine_tuning(previous=job)
    files = PinnedStep(client, "job")._collect_tokenizer(Path("output"))
    assert files == ({"tokenizer.model": b"first"} if has_earlier_export else {})


def test_a_failed_listing_of_chat_templates_is_an_error(base):
    def refuse_listing(request):
        return (403, b"", {}) if "additional_chat_templates" in request.path else None

    with serve_directory(base) as server:
        assert list_tokenizer_files(server.url) == ["tokenizer.model"]
        server.override_answer = refuse_listing
        with pytest.raises(InputError, match="additional_chat_templates"):
            list_tokenizer_files(server.url)


@pytest.mark.parametrize("status", [400, 403, 503])
def test_a_server_may_deny_all_listings(base, status):
    def refuse_listing(request):
        return (status, b"", {}) if request.path.endswith("/") else None

    with serve_directory(base) as server:
        server.override_answer = refuse_listing
        if status == 503:
            with pytest.raises(InputError, match="additional_chat_templates"):
                list_tokenizer_files(server.url)
            return
        assert list_tokenizer_files(server.url) == ["tokenizer.model"]
        (base / "chat_template.jinja").touch()
        with pytest.warns(InputWarning, match="lists no directories"):
            list_tokenizer_files(server.url)


def test_chat_templates_are_listed_with_the_signature_of_a_url(base):
    (base / "additional_chat_templates").mkdir()
    (base / "additional_chat_templates/tools.jinja").touch()
    with serve_directory(base.parent) as server:
        server.override_answer = lambda r: None if r.path.endswith("?sig=a") else (403, b"", {})
        names = list_tokenizer_files(f"{server.url}/base?sig=a")
    assert names == ["tokenizer.model", "additional_chat_templates/tools.jinja"]


def test_an_edited_tokenizer_is_refused_and_another_one_takes_effect(base):
    job = resolve_fine_tuning()
    (base / "tokenizer.model").write_text("second")
    with pytest.raises(InputError, match=r"tokenizer\.model has changed since submission"):
        resolve_fine_tuning(previous=job)
    shutil.copytree(base, "copy")
    with pytest.warns(InputWarning, match="the tokenizer changes"):
        changed = resolve_fine_tuning("model.tokenizer=copy", previous=job)
    assert (write_constant_model(changed, Path("a")) / "tokenizer.model").read_text() == "second"


@pytest.mark.parametrize("max_hashed_bytes", [1 << 31, 0])
def test_other_initial_weights_are_refused(base, monkeypatch, max_hashed_bytes):
    monkeypatch.setattr(fingerprints, "MAX_HASHED_BYTES", max_hashed_bytes)
    job = resolve_fine_tuning("data.full_hash=false")
    path = shutil.copytree(base, Path("merged")) / "model.safetensors"
    content = bytearray(path.read_bytes())
    content[len(content) // 32 * 4] ^= 1
    path.write_bytes(content)
    os.utime(path, (1, 1))
    merged = resolve_fine_tuning("data.full_hash=false", init_from="merged")
    assert merged.model.weights[0].fingerprint == job.model.weights[0].fingerprint
    assert bool(list_changes(job, merged)) == bool(max_hashed_bytes)
    with pytest.raises(InputError, match=r"merged/model\.safetensors has changed"):
        resolve_fine_tuning(init_from="merged", previous=job)


@pytest.mark.parametrize("names", [[], ["job.json"], ["state", "logs"]])
def test_an_output_directory_does_not_hide_a_hub_id(base, monkeypatch, names):
    Path("gpt2").mkdir()
    for name in names:
        Path("gpt2", name).touch()
    with pytest.raises(InputError, match=r"init_from = 'gpt2' .*: the hub is down$"):
        resolve_fine_tuning(init_from="gpt2")
    with monkeypatch.context() as patch:
        patch.setattr("huggingface_hub.snapshot_download", lambda *_, **__: str(base))
        job = resolve_fine_tuning("model.tokenizer=gpt2", init_from="gpt2")
    resumed = resolve_fine_tuning("model.tokenizer=gpt2", init_from="gpt2", previous=job)
    assert resumed.model == job.model
    other = replace(job, model=replace(job.model, sources={"init_from": "owner/gpt2"}))
    with pytest.raises(InputError, match="the hub is down"):
        resolve_fine_tuning(init_from="gpt2", previous=other)


def test_a_rerun_accepts_only_its_own_origin():
    job = resolve_job(Path("job.toml"))
    state = read_backup(write_constant_backup(job, Path("a"), 1)).state
    write_constant_backup(job, Path("b"), 2)
    shutil.copytree("a", "copy")
    directory = OutputDirectory(Path("run"))
    OriginOptions("a", None, None, None).record_origin(directory)

    def check_origin(reference):
        previous = replace(job, start_step=1, initial_state=state)
        OriginOptions(reference, None, None, None).check_same_origin(directory, previous)

    for reference in (None, "a", "copy"):
        check_origin(reference)
    for reference in ("b", "absent"):
        with pytest.raises(InputError, match=reference):
            check_origin(reference)
    write_constant_backup(job, Path("a"), 2)
    with pytest.raises(InputError, match="starts a new job"):
        check_origin("a")
    shutil.rmtree("a")
    with pytest.warns(InputWarning, match="without --resume-from"):
        check_origin("a")


@pytest.mark.parametrize("protocol", ["memory", "file"])
def test_the_origin_may_be_the_url_of_a_backup(tmp_path, protocol):
    directory = write_constant_backup(resolve_job(Path("job.toml")), tmp_path / "backup", 3)
    fsspec.filesystem("memory").put(f"{directory}/", str(directory), recursive=True)
    with OriginOptions(f"{protocol}://{directory}/", 3, None, None).open_origin() as backup:
        (file,) = backup.state.second_moment
    assert file.fingerprint == read_backup(directory).state.second_moment[0].fingerprint
    assert file.url.startswith("memory://" if protocol == "memory" else "/")


def test_samples_takes_an_unrecorded_tokenizer_from_the_export(base, monkeypatch):
    job = remove_new_fields(resolve_fine_tuning())
    client = Mock(**{"get_job.return_value": job})
    monkeypatch.setattr(samples, "open_job", lambda *_: nullcontext((client, "job")))
    monkeypatch.setattr(samples, "is_train_directory", lambda _: True)
    shutil.copytree(base, "run/model")
    with pytest.warns(InputWarning, match="present files of .*run/model"):
        samples.run_samples("run", 1)

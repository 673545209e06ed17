"""A job of the first release exports no tokenizer that has replaced its own."""

import shutil
import time
from bisect import bisect_left
from email.utils import formatdate
from pathlib import Path

import fsspec
import pytest
from msgspec.structs import replace

from soapstone.models.attachments import collect_tokenizer
from soapstone.spec.errors import InputWarning
from tests.data.test_remote import s3_server  # noqa: F401
from tests.jobs.test_model_sources import wait_for_next_file_time
from tests.support.file_server import serve_directory
from tests.support.jobs import build_tiny_job

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")

FILES = {"tokenizer.model": b"present"}


def collect_from_url(directory, url, **options):
    job = build_tiny_job(directory)
    return collect_tokenizer(replace(job, model=replace(job.model, tokenizer=url)), **options)


@pytest.mark.parametrize("protocol", ["memory", "s3"])
def test_an_object_that_is_newer_than_the_job_is_not_exported(tmp_path, request, protocol):
    url = f"memory://{tmp_path}/tokenizer"
    if protocol == "s3":
        request.getfixturevalue("s3_server").upload()
        url = "s3://corpus/tokenizer"
    fsspec.filesystem(protocol).pipe(f"{url}/tokenizer.model", FILES["tokenizer.model"])
    assert collect_from_url(tmp_path, url, submitted_at=time.time() - 600) == {}
    assert collect_from_url(tmp_path, url, submitted_at=time.time() + 600) == FILES


def test_a_web_server_is_no_source_whatever_time_it_reports(tmp_path):
    (tmp_path / "tokenizer.model").write_bytes(FILES["tokenizer.model"])
    (tmp_path / "export").mkdir()
    (tmp_path / "export/tokenizer.model").write_bytes(b"exported")
    with serve_directory(tmp_path) as server:
        with pytest.warns(InputWarning, match="copy its files into the export"):
            assert collect_from_url(tmp_path, server.url, submitted_at=1001) == {}
        server.get_headers = lambda: {"Last-Modified": formatdate(1000, usegmt=True)}
        assert collect_from_url(tmp_path, server.url, submitted_at=999) == {}
        assert collect_from_url(tmp_path, server.url, submitted_at=1001) == {}
        files = collect_from_url(tmp_path, server.url, earlier_exports=[str(tmp_path / "export")])
        assert files == {"tokenizer.model": b"exported"}


def prepare_projects(directory):
    """Write a tokenizer into `project` and into `other`, and return a later Unix time."""
    for name, content in (("project", FILES["tokenizer.model"]), ("other", b"other")):
        (directory / name / "tokenizer").mkdir(parents=True)
        (directory / name / "tokenizer/tokenizer.model").write_bytes(content)
    return wait_for_next_file_time(directory / "clock")


@pytest.mark.parametrize("is_linked", [False, True])
def test_a_replaced_parent_directory_is_detected(tmp_path, is_linked):
    submitted_at = prepare_projects(tmp_path)
    source = str(tmp_path / "project/tokenizer")
    assert collect_from_url(tmp_path, source, submitted_at=submitted_at) == FILES
    (tmp_path / "project").rename(tmp_path / "old")
    if is_linked:
        (tmp_path / "project").symlink_to("other")
    else:
        (tmp_path / "other").rename(tmp_path / "project")
    assert collect_from_url(tmp_path, source, submitted_at=submitted_at) == {}


@pytest.mark.parametrize("change", ["rename", "new_entry", "new_corpus", "deleted_corpus"])
def test_an_older_corpus_shows_a_rename_that_a_new_entry_hides(tmp_path, change):
    job = build_tiny_job(tmp_path / "project")
    job = replace(job, model=replace(job.model, tokenizer=str(tmp_path / "project/tokenizer")))
    corpus_path = Path(job.data.files[0].file.url)
    other_tokens = corpus_path.read_bytes()[::-1]
    (tmp_path / "other").mkdir()
    (tmp_path / "other" / corpus_path.name).write_bytes(other_tokens)
    submitted_at = prepare_projects(tmp_path)
    if change == "rename":
        (tmp_path / "project").rename(tmp_path / "old")
        (tmp_path / "other").rename(tmp_path / "project")
    elif change == "new_corpus":
        corpus_path.write_bytes(other_tokens)
    elif change == "deleted_corpus":
        corpus_path.unlink()
    for directory in (tmp_path, tmp_path / "project"):
        (directory / "notes.txt").touch()
    expected = {} if change == "rename" else FILES
    assert collect_tokenizer(job, submitted_at=submitted_at) == expected


def build_project_job(directory):
    job = build_tiny_job(directory / "project/data")
    return replace(job, model=replace(job.model, tokenizer=str(directory / "project/tokenizer")))


def replace_project(directory):
    """Rename `other` to `project`, and add an entry, which overwrites the times of the rename."""
    (directory / "project").rename(directory / "old")
    (directory / "other").rename(directory / "project")
    (directory / "project/notes.txt").touch()


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_chmod_of_the_corpus_directory_hides_no_replaced_tokenizer(tmp_path, is_deleted):
    job = build_project_job(tmp_path)
    corpus_path = Path(job.data.files[0].file.url)
    (tmp_path / "other/data").mkdir(parents=True)
    (tmp_path / "other/data" / corpus_path.name).write_bytes(corpus_path.read_bytes()[::-1])
    submitted_at = prepare_projects(tmp_path)
    replace_project(tmp_path)
    if is_deleted:
        shutil.rmtree(tmp_path / "old")
        time.sleep(0.2)  # Longer than the times that one rename sets can differ.
    (tmp_path / "project/data").chmod(0o750)
    assert collect_tokenizer(job, submitted_at=submitted_at) == {}


@pytest.mark.parametrize("name", ["project", "link"])
def test_a_project_without_a_job_input_is_a_source_until_it_is_replaced(tmp_path, name):
    (tmp_path / "link").symlink_to("project")
    submitted_at = prepare_projects(tmp_path)
    source = str(tmp_path / name / "tokenizer")
    for directory in (tmp_path, tmp_path / "project"):
        (directory / "notes.txt").touch()
    assert collect_from_url(tmp_path, source, submitted_at=submitted_at) == FILES
    (tmp_path / "project").rename(tmp_path / "old")
    (tmp_path / "other").rename(tmp_path / "project")
    with pytest.warns(InputWarning, match="copy its files into the export"):
        assert collect_from_url(tmp_path, source, submitted_at=submitted_at) == {}


@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("old_name", ["old", "project/old"])
def test_a_renamed_corpus_directory_does_not_exclude_the_tokenizer(tmp_path, old_name, has_backup):
    job, data_directory = build_project_job(tmp_path), tmp_path / "project/data"
    (tmp_path / "corpus").mkdir()
    (tmp_path / "corpus" / Path(job.data.files[0].file.url).name).write_bytes(bytes(100))
    submitted_at = prepare_projects(tmp_path)
    if has_backup:
        shutil.copytree(tmp_path / "project", tmp_path / "backup")
    data_directory.rename(tmp_path / old_name)
    (tmp_path / "corpus").rename(data_directory)
    assert collect_tokenizer(job, submitted_at=submitted_at) == FILES


def run_replacement(directory, replaces_project):
    """Replace the project or only its corpus. Return the exported files and the resulting tree.

    Each time in the tree is given as the index of the operation that set it.
    """
    root = directory / "root"
    job, project = build_project_job(root), root / "project"
    corpus_path = Path(job.data.files[0].file.url)
    (root / "other/data").mkdir(parents=True)
    (root / "other/data").chmod(0o700 if replaces_project else 0o750)
    (root / "other/data" / corpus_path.name).write_bytes(corpus_path.read_bytes()[::-1])
    prepare_projects(root)
    if not replaces_project:
        (project / "tokenizer/tokenizer.model").write_bytes(b"other")
    times = [wait_for_next_file_time(directory / "clock")]
    name = "" if replaces_project else "data"
    (project / name).rename(root / "old")
    (root / "other" / name).rename(project / name)
    if replaces_project:
        (project / "data").chmod(0o750)
    else:
        shutil.rmtree(root / "other")
    times.append(wait_for_next_file_time(directory / "clock"))
    (project / "log.txt").touch()
    shutil.rmtree(root / "old")
    tree = {}
    for path in (root, *root.rglob("*")):
        status = path.stat()
        indices = [bisect_left(times, item) for item in (status.st_mtime, status.st_ctime)]
        content = path.is_file() and path.read_bytes()
        tree[path.relative_to(root)] = status.st_mode, status.st_nlink, indices, content
    return collect_tokenizer(job, submitted_at=times[0]), tree


def test_a_replaced_and_deleted_corpus_excludes_no_tokenizer_although_it_is_ambiguous(tmp_path):
    files, tree = run_replacement(tmp_path / "corpus", replaces_project=False)
    assert files == {"tokenizer.model": b"other"}
    assert tree == run_replacement(tmp_path / "project", replaces_project=True)[1]

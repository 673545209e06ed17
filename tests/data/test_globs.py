"""A glob matches what a shell matches, on every file system, or fails by name."""

import errno
import glob
import os
from pathlib import Path
from urllib.parse import unquote

import fsspec
import pytest

from soapstone.data.listing import expand_pattern
from soapstone.spec.errors import InputError, InputWarning
from tests.support.file_selection import select_files, select_names, write_files
from tests.support.file_server import serve_directory

NAMES = [
    "a.bin",
    "httpd.bin",
    "split=val é+1%.bin",
    "it's [1]&2.bin",
    ".hidden.bin",
    ".cache/a.bin",
    "code/a.bin",
    "code/.a.bin.Xk3p9Q",
    "https/a.bin",
    "https/deep/er/b.bin",
]
PATTERNS = [
    "*",
    "**",
    "*.bin",
    ".*",
    "*/*.bin",
    "*/a.bin",
    "**/*.bin",
    "**/**/b.*",
    "**/deep/**",
    "[ch]*/*",
    "split=*",
    ".cache/*",
]


@pytest.fixture
def file_server(tmp_path):
    with serve_directory(tmp_path) as server:
        yield server


@pytest.mark.parametrize("location", ["local", "file_server", "http_server", "s3_server"])
def test_a_glob_matches_the_files_that_a_shell_matches(tmp_path, request, location):
    write_files(tmp_path / "corpus", *NAMES)
    (tmp_path / "corpus/empty").mkdir()
    root = f"{tmp_path}/corpus/"
    if location != "local":
        server = request.getfixturevalue(location)
        root = f"{server.url}/corpus/"
    if location == "s3_server":
        server.upload()
        for marker in ("corpus/", "corpus/code/", "corpus/empty/"):
            fsspec.filesystem("s3").call_s3("put_object", Bucket="corpus", Key=marker)
    for pattern in PATTERNS:
        matches = glob.glob(pattern, root_dir=tmp_path / "corpus", recursive=True)  # noqa: PTH207
        expected = {name for name in matches if name in NAMES}
        names = [url.removeprefix(root) for url in expand_pattern(root + pattern)]
        names = list(map(unquote, names)) if root.startswith("http") else names
        assert sorted(names) == sorted(expected), pattern


def fail_listings(monkeypatch, directory_name, error_number):
    def scan_directory(path):
        if Path(path).name == directory_name:
            raise OSError(error_number, os.strerror(error_number))
        return original_scandir(path)

    original_scandir = os.scandir
    monkeypatch.setattr(os, "scandir", scan_directory)


@pytest.mark.parametrize("pattern", ["*/*.bin", "**/*.bin"])
@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EIO])
def test_refuses_an_unreadable_directory(tmp_path, monkeypatch, pattern, error_number):
    write_files(tmp_path, *NAMES)
    fail_listings(monkeypatch, "code", error_number)
    with pytest.raises(InputError, match=f"{tmp_path}/code: {os.strerror(error_number)}"):
        expand_pattern(f"{tmp_path}/{pattern}")
    assert expand_pattern(f"{tmp_path}/h*/*.bin") == [f"{tmp_path}/https/a.bin"]


def test_skips_an_unreadable_lost_and_found(tmp_path, monkeypatch):
    write_files(tmp_path, "code/a.bin", "lost+found/a.bin")
    fail_listings(monkeypatch, "lost+found", errno.EACCES)
    monkeypatch.setattr(os, "access", lambda *_: False)
    assert expand_pattern(f"{tmp_path}/**/*.bin") == [f"{tmp_path}/code/a.bin"]


def test_refuses_a_link_to_an_unmounted_directory(tmp_path):
    write_files(tmp_path, "code/a.bin")
    (tmp_path / "web").symlink_to("unmounted/web")
    with pytest.raises(InputError, match=f"cannot list {tmp_path}/web"):
        expand_pattern(f"{tmp_path}/*/*.bin")


@pytest.mark.parametrize(
    "answer",
    [
        (403, b"", {}),
        (404, b"", {}),
        (200, b"<html><a href='/status'>Down for maintenance</a>", {"Content-Type": "text/html"}),
        (200, b'[{"name": "a.bin"}]', {"Content-Type": "application/json"}),
    ],
    ids=["403", "404", "page", "json"],
)
def test_refuses_a_failed_http_listing(tmp_path, file_server, answer):
    write_files(tmp_path, *NAMES)
    file_server.override_answer = lambda request: request.path.rstrip("/") == "/code" and answer
    with pytest.raises(InputError, match=f"{file_server.url}/code/"):
        expand_pattern(f"{file_server.url}/*/*.bin")


def test_refuses_a_failed_s3_listing(tmp_path, s3_server, monkeypatch):
    async def list_prefix(filesystem, path, *arguments, **options):
        if path.rstrip("/") == "corpus/code":
            raise OSError(errno.EBUSY, "SlowDown")
        return await original_list(filesystem, path, *arguments, **options)

    write_files(tmp_path, *NAMES)
    s3_server.upload()
    filesystem_class = fsspec.get_filesystem_class("s3")
    original_list = filesystem_class._lsdir
    with monkeypatch.context() as patch:
        patch.setattr(filesystem_class, "_lsdir", list_prefix)
        with pytest.raises(InputError, match="s3://corpus/code: SlowDown"):
            expand_pattern("s3://corpus/*/*.bin")


@pytest.mark.parametrize("name", ["split=val.bin", "split%3dval.bin", "./split=val.bin"])
def test_a_validation_url_is_not_trained_in_another_spelling(tmp_path, file_server, name):
    write_files(tmp_path, "train.bin", "split=val.bin")
    with pytest.warns(InputWarning, match="validation only"):
        selection = select_files([f"{file_server.url}/*.bin"], [f"{file_server.url}/{name}"])
    assert selection.training == [f"{file_server.url}/train.bin"]


def test_an_s3a_validation_url_is_not_trained(tmp_path, s3_server):
    write_files(tmp_path, "train.bin", "val.bin")
    s3_server.upload()
    with pytest.warns(InputWarning, match="validation only"):
        selection = select_files(["s3a://corpus/*.bin"], ["s3a://corpus/val.bin"])
    assert selection.training == ["s3://corpus/train.bin"]


def test_a_wider_validation_glob_is_compared_with_each_training_pattern(tmp_path):
    write_files(tmp_path, "web/train.bin", "web/val.bin", "code/train.bin")
    with pytest.warns(InputWarning, match="training only"):
        selection = select_names(tmp_path, ["web/train*", "code/*"], ["web/*"])
    assert selection == (["web/train.bin", "code/train.bin"], ["web/val.bin"])


def test_a_key_may_have_an_empty_segment(tmp_path, s3_server):
    s3_server.upload()
    keys = ["a//a.bin", "a//b//c.bin", "a//b/d.bin", "a///e.bin", "a/f.bin"]
    for key in (*keys, "a/", "a//"):
        fsspec.filesystem("s3").call_s3("put_object", Bucket="corpus", Key=key, Body=b"ab")
    assert expand_pattern("s3://corpus/**/*.bin") == sorted(f"s3://corpus/{key}" for key in keys)
    assert expand_pattern("s3://corpus/a/*") == ["s3://corpus/a/f.bin"]
    assert expand_pattern("s3://corpus/a//*.bin") == ["s3://corpus/a//a.bin"]
    assert expand_pattern("s3://corpus/*//b/*.bin") == ["s3://corpus/a//b/d.bin"]


def test_a_bucket_pattern_matches_its_number_of_slashes(s3_server):
    keys = ["a/1.bin", "a//2.bin", "a///3.bin", "a/////4.bin", "a//b/5.bin", "a///b//6.bin"]
    for key in (*keys, "a//", "a///", "a///b/"):
        fsspec.filesystem("s3").call_s3("put_object", Bucket="corpus", Key=key, Body=b"ab")
    urls = sorted(f"s3://corpus/{key}" for key in keys)
    assert expand_pattern("s3://corpus/**") == urls
    for url in urls:
        assert expand_pattern(url.rpartition("/")[0] + "/*.bin") == [url]


def test_an_http_pattern_ignores_repeated_slashes(tmp_path, file_server):
    write_files(tmp_path, "web/a.bin", "web/old/b.bin")
    assert expand_pattern(f"{file_server.url}/web//*.bin") == [f"{file_server.url}/web/a.bin"]


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [("[^v]*", ["[^v", "^", "train"]), ("[v^]*", ["^", "val"]), ("[[]^*", ["[^v"])],
)
def test_a_caret_negates_a_set(tmp_path, pattern, expected):
    write_files(tmp_path, "train", "val", "^", "[^v")
    assert [Path(url).name for url in expand_pattern(f"{tmp_path}/{pattern}")] == expected


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("[!0].bin", ["1.bin"]),
        ("?.bin", ["0.bin", "1.bin"]),
        ("a?.bin", ["a0.bin"]),
        ("a[0].bin", ["a[0].bin"]),
        ("0.bin?signature", ["0.bin?signature"]),
        ("0.bin?part[]=1", ["0.bin?part[]=1"]),
    ],
)
def test_an_http_glob_needs_no_asterisk(tmp_path, file_server, pattern, expected):
    write_files(tmp_path, "0.bin", "1.bin", "a0.bin", "a[0].bin")
    urls = expand_pattern(f"{file_server.url}/{pattern}")
    assert urls == [f"{file_server.url}/{name}" for name in expected]


@pytest.mark.parametrize(
    ("pattern", "expected"), [("a?", "a0"), ("a?*", "a0"), ("b?.txt", "b0.txt")]
)
def test_a_question_mark_with_matches_starts_no_query(tmp_path, file_server, pattern, expected):
    write_files(tmp_path, "a", "a0", "b/c", "b0.txt")
    assert expand_pattern(f"{file_server.url}/{pattern}") == [f"{file_server.url}/{expected}"]


@pytest.mark.parametrize("status", [200, 401, 403, 404, 503])
def test_a_query_needs_no_listing_unless_that_fails_transiently(tmp_path, file_server, status):
    write_files(tmp_path, "a")
    file_server.override_answer = lambda request: request.path == "/" and (status, b"<p>Hi</p>", {})
    url = f"{file_server.url}/a?signature"
    if status == 503:
        with pytest.raises(InputError, match="503"):
            expand_pattern(url)
    else:
        assert expand_pattern(url) == [url]

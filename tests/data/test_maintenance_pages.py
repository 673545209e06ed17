"""A server's maintenance page is never taken for an input file."""

import itertools

import pytest

from soapstone.data.files import read_file
from soapstone.data.fingerprints import Check, freeze_file
from soapstone.data.tokenize import tokenize_files
from soapstone.spec.errors import DataUnavailableError, InputError
from tests.support.file_server import serve_directory

PAGE = "<!DOCTYPE html>\n<html><h1>Down for maintenance</h1></html>"
TEXTS = {"short.txt": "Shorter than the page.", "long.txt": "Longer than the page. " * 9}
MAX_REQUEST_COUNT = 14


@pytest.fixture
def server(tmp_path):
    for name, text in (TEXTS | {"page.html": PAGE}).items():
        (tmp_path / name).write_text(text)
    with serve_directory(tmp_path) as server:
        server.get_headers = lambda: {"Content-Type": "text/html"}
        yield server


def redirect_requests(server, indices, target="/page.html"):
    counter = itertools.count()
    server.override_answer = lambda request: (
        request.path != target and next(counter) in indices and (302, b"", {"Location": target})
    )


@pytest.mark.parametrize("options", [{}, {"skips_invalid": True, "text_format": "text"}])
def test_no_period_of_maintenance_changes_the_tokens(tmp_path, server, options):
    urls = [f"{server.url}/{name}" for name in TEXTS]
    tokenize_files(urls, "bytes", tmp_path / "expected.bin", **options)
    for start, stop in itertools.combinations(range(MAX_REQUEST_COUNT + 1), 2):
        redirect_requests(server, range(start, stop))
        output = tmp_path / f"{start}-{stop}.bin"
        try:
            tokenize_files(urls, "bytes", output, **options)
        except InputError:
            assert not output.exists()
        else:
            assert output.read_bytes() == (tmp_path / "expected.bin").read_bytes()


def test_an_html_file_and_a_redirected_text_are_tokenized(tmp_path, server):
    redirect_requests(server, range(MAX_REQUEST_COUNT), "/long.txt")
    result = tokenize_files([f"{server.url}/moved.txt"], "bytes", tmp_path / "a.bin")
    assert result.token_count == len(TEXTS["long.txt"]) + 1
    redirect_requests(server, ())
    result = tokenize_files([f"{server.url}/page.html"], "bytes", tmp_path / "b.bin")
    assert result.token_count == len(PAGE) + 1


def test_a_page_is_no_tokenizer_file(server):
    redirect_requests(server, range(MAX_REQUEST_COUNT))
    with pytest.raises(InputError, match=r"chat_template\.jinja.*HTML page"):
        read_file(f"{server.url}/chat_template.jinja")


@pytest.mark.parametrize("media_type", ["text/plain", "application/json"])
def test_a_short_message_in_place_of_tokens_pauses_the_job(tmp_path, server, media_type):
    (tmp_path / "tokens.bin").write_bytes(bytes(100))
    server.get_headers = dict
    file = freeze_file(f"{server.url}/tokens.bin", Check.FULL)
    server.override_answer = lambda _: (200, b'"maintenance"', {"Content-Type": media_type})
    with pytest.raises(DataUnavailableError, match="a page of 13 bytes"):
        file.read(0, 4)


@pytest.mark.parametrize(
    ("name", "target", "content"),
    [
        ("a.txt", "status", "<meta><p>Down"),
        ("a.txt", "page.html", "Down"),
        ("a.html", "page.html", PAGE),
    ],
)
def test_a_redirect_to_another_html_page_is_refused(tmp_path, server, name, target, content):
    (tmp_path / target).write_text(content)
    redirect_requests(server, range(MAX_REQUEST_COUNT), f"/{target}")
    with pytest.raises(InputError, match="HTML page"):
        tokenize_files([f"{server.url}/{name}"], "bytes", tmp_path / "a.bin")


def test_plain_text_may_start_with_an_html_tag(tmp_path, server):
    (tmp_path / "README.md").write_text(text := "<h1>Project</h1>")
    server.get_headers = lambda: {"Content-Type": "text/plain"}
    result = tokenize_files([f"{server.url}/README.md"], "bytes", tmp_path / "a.bin")
    assert result.token_count == len(text) + 1

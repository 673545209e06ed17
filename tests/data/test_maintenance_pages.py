"""A server's maintenance page is never read as an input file."""

import itertools

import numpy as np
import pytest

from soapstone.data.file_status import ABSENT_NAME_PREFIX
from soapstone.data.files import read_file
from soapstone.data.fingerprints import Check, freeze_file
from soapstone.data.tokenize import tokenize_files
from soapstone.data.tokenizer_files import TOKENIZER_FILES, read_tokenizer_files
from soapstone.spec.errors import DataUnavailableError, InputError
from tests.support.file_server import serve_directory

PAGE = "<!DOCTYPE html>\n<html><h1>Down for maintenance</h1></html>"
TEXTS = {"short.txt": "Shorter than the page.", "long.txt": "Longer than the page. " * 9}
MAX_REQUEST_COUNT = 14
SIGNED_PATH = "/blobs/0f3a?X-Amz-Expires=60&X-Amz-Signature=9c1e"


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
        request.path != target
        and ABSENT_NAME_PREFIX not in request.path
        and next(counter) in indices
        and (302, b"", {"Location": target})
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


@pytest.mark.parametrize("is_redirected", [False, True])
def test_a_plain_text_page_for_every_name_is_refused(tmp_path, server, is_redirected):
    page = 200, b"Down for maintenance", {"Content-Type": "text/plain"}
    redirect = 302, b"", {"Location": "/down.txt"}
    server.get_headers = dict
    server.override_answer = lambda r: redirect if is_redirected and r.path != "/down.txt" else page
    with pytest.raises(InputError, match="same 20 bytes for a file that does not exist"):
        tokenize_files([f"{server.url}/long.txt"], "bytes", tmp_path / "a.bin")


def test_a_page_is_no_tokenizer_file(server):
    redirect_requests(server, range(MAX_REQUEST_COUNT))
    with pytest.raises(InputError, match=r"chat_template\.jinja.*HTML page"):
        read_file(f"{server.url}/chat_template.jinja")


def test_a_served_json_file_of_a_tokenizer_must_parse(tmp_path, server):
    (tmp_path / "tokenizer_config.json").write_text("Down for maintenance")
    server.get_headers = dict
    with pytest.raises(InputError, match=r"tokenizer_config\.json is not valid JSON"):
        read_tokenizer_files(server.url)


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


def read_with_tokenize(url, directory):
    result = tokenize_files([url], "bytes", directory / "tokens.bin")
    return bytes(np.fromfile(result.path, result.dtype)[:-1].tolist())


@pytest.fixture(params=["corpus", "tokenizer"])
def read_response(request, tmp_path):
    """Return a function that reads `requested_path`, which redirects to another `served_path`."""

    def read_text(requested_path, served_path, media_type, text):
        def build_response(http_request):
            if ABSENT_NAME_PREFIX in http_request.path:
                return 404, b"", {}
            if http_request.path != served_path:
                return 302, b"", {"Location": served_path}
            return 200, text.encode(), {"Content-Type": media_type}

        with serve_directory(tmp_path) as server:
            server.override_answer = build_response
            url = server.url + requested_path
            is_corpus = request.param == "corpus"
            return (read_with_tokenize(url, tmp_path) if is_corpus else read_file(url)).decode()

    return read_text


@pytest.mark.parametrize(
    ("requested_path", "served_path", "media_type", "text"),
    [
        ("/a.txt", "/maintenance", "text/html", "Down for maintenance.<br>"),
        ("/a.txt", "/maintenance", "text/plain", PAGE),
        ("/a.txt", "/maintenance?from=/a.txt", "Text/HTML; charset=utf-8", "Down"),
        ("/a.txt", "/", "text/html", "Down"),
        ("/a.txt", "/a.txt", "text/html", "<h1>Down</h1>"),
        ("/a.txt", "/a.txt", "text/html", "<!-- Maintenance -->\n<p>Down"),
        ("/a.txt", "/a.txt", "text/plain", PAGE),
        ("/a.txt", "/a.txt", "application/octet-stream", '<html lang="en">Down'),
        ("/a.txt", SIGNED_PATH, "text/html", PAGE),
        ("/a.html", "/maintenance", "text/plain", PAGE),
        ("/a.html", "/login?next=/a.html", "text/html", PAGE),
        ("/guide/a.html", "/guide/", "text/html", PAGE),
        ("/guide/index.html", "/", "text/html", PAGE),
        ("/a.html?token=ab", "/maintenance.html?token=ab", "text/html", PAGE),
        ("/a.html?token=ab", "/maintenance?token=ab", "text/plain", PAGE),
        ("/a.html?X-Amz-Signature=9c1e", "/maintenance?X-Amz-Signature=9c1e", "text/html", PAGE),
        ("/a.html", "/maintenance.html?X-Amz-Signature=9c1e", "text/html", PAGE),
        ("/a.html", "/login?csrf_token=ab", "text/html", PAGE),
        ("/a.html", "/login?token=ab", "text/html", PAGE),
        ("/a.html", "/login?token=ab", "application/xhtml+xml", PAGE),
        ("/a.html", "/sso?SAMLRequest=ab&Signature=cd", "text/html", PAGE),
        ("/a.txt?token=ab", "/maintenance.html?token=ab", "text/html", "Down"),
        ("/latest", "/maintenance.txt", "text/html", "<p>Down"),
        *(
            ("/a.txt", "/a.txt", "text/html", f"<{name}>Down</{name}>")
            for name in ("header", "article", "strong", "app-root")
        ),
        *(
            pytest.param(
                "/a.txt", "/a.txt", "text/plain", f"<!--{'x' * size}-->{PAGE}", id=str(size)
            )
            for size in (4084, 4089, 5000)
        ),
        *((f"/{name}", f"/{name}", "text/plain", "<h1>Down</h1>") for name in TOKENIZER_FILES),
        ("/vocab.txt", "/vocab.txt", "text/plain", "<div>\nDown for maintenance\n</div>\n"),
    ],
)
def test_a_page_in_place_of_a_file_is_refused(
    read_response, requested_path, served_path, media_type, text
):
    with pytest.raises(InputError, match="HTML page"):
        read_response(requested_path, served_path, media_type, text)


@pytest.mark.parametrize(
    ("requested_path", "served_path", "media_type", "text"),
    [
        ("/guide/index.html", "/guide/", "text/html", PAGE),
        ("/index.html", "/", "text/html", PAGE),
        ("/latest", "/corpus-v2.txt", "text/html", "Some text."),
        ("/a.html", "/blobs/0f3a?sv=1&sig=ab", "text/html", PAGE),
        pytest.param("/a.md", "/a.md", "text/html", "<!-- a -->" + "Text. " * 900, id="comment"),
        ("/a.html", "/a/", "text/html", PAGE),
        ("/a.html", "/mirror/a.html", "text/html", PAGE),
        ("/a.html", SIGNED_PATH, "text/html", PAGE),
        ("/a.html", "/blobs/0f3a?token=1", "application/octet-stream", PAGE),
        ("/a.txt", "/a.txt", "text/html", "<|endoftext|> Some text."),
        ("/a.txt", "/a.txt", "text/html", '<doc id="12">Some text.'),
        ("/a.txt", "/a.txt", "text/html", "<s>[INST] Some text."),
        ("/a.txt", SIGNED_PATH, "text/html", "Some text."),
        ("/a.txt", SIGNED_PATH, "application/octet-stream", "Some text."),
        ("/README.md", "/blobs/0f3a?token=1", "text/plain", "<h1>Project</h1>"),
        ("/vocab.txt", "/vocab.txt", "text/plain", "<title>\n<div>\nword\n"),
        ("/chat_template.jinja", SIGNED_PATH, "application/octet-stream", "<meta>{{ date }}"),
    ],
)
def test_a_file_that_resembles_a_page_is_read(
    read_response, requested_path, served_path, media_type, text
):
    assert read_response(requested_path, served_path, media_type, text) == text

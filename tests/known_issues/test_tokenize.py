"""Open bugs in how `tokenize` distinguishes a maintenance page from its input."""

import pytest

from soapstone.data.tokenize import tokenize_files
from soapstone.spec.errors import InputError
from tests.data.test_maintenance_pages import PAGE
from tests.support.file_server import serve_directory


def tokenize_response(directory, requested_path, served_path, media_type, text):
    """Tokenize `requested_path`, which redirects to `served_path` unless they are equal."""

    def build_response(request):
        if request.path != served_path:
            return 302, b"", {"Location": served_path}
        return 200, text.encode(), {"Content-Type": media_type}

    with serve_directory(directory) as server:
        server.override_answer = build_response
        return tokenize_files([server.url + requested_path], "bytes", directory / "tokens.bin")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the redirect is ignored")
@pytest.mark.parametrize(
    ("media_type", "text"),
    [("text/html", "Down for maintenance.<br>"), ("text/plain", PAGE)],
    ids=["html", "plain"],
)
def test_a_redirect_to_a_maintenance_page_is_refused(tmp_path, media_type, text):
    with pytest.raises(InputError, match="HTML page"):
        tokenize_response(tmp_path, "/a.txt", "/maintenance", media_type, text)


@pytest.mark.xfail(strict=True, raises=InputError, reason="the directory counts as another page")
def test_an_index_page_may_redirect_to_its_directory(tmp_path):
    result = tokenize_response(tmp_path, "/guide/index.html", "/guide/", "text/html", PAGE)
    assert result.token_count == len(PAGE) + 1


@pytest.mark.xfail(strict=True, raises=InputError, reason="any leading `<` counts as an HTML tag")
def test_text_that_is_labelled_html_may_start_with_a_special_token(tmp_path):
    text = "<|endoftext|> Some text."
    result = tokenize_response(tmp_path, "/a.txt", "/a.txt", "text/html", text)
    assert result.token_count == len(text) + 1

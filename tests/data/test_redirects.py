"""A server under a data root cannot redirect a node out of the roots, or into a backup."""

import pytest

from soapstone.data import file_status, files, roots
from soapstone.runtime.failure_kinds import classify_failure
from soapstone.spec.errors import DataUnavailableError, InputError
from tests.support.file_server import serve_directory

BACKUP = "root/job-0123456789ab/step-1"
READS = {
    "read_file": files.read_file,
    "exists": file_status.exists,
    "read_ranges": lambda url: files.read_ranges(url, [(0, 4)]),
}


@pytest.fixture
def server(tmp_path):
    for name in ("root", "private", BACKUP):
        (tmp_path / name).mkdir(parents=True)
        (tmp_path / name / "file").write_text("data")
    with serve_directory(tmp_path) as server:
        roots.restrict_process((f"{server.url}/root",))
        yield server
    roots.restrict_process(())


def add_redirects(server, location):
    """Redirect /root/first to `location` in two hops. Return the list of the requested paths."""
    paths = []
    locations = {"/root/first": "second", "/root/second": location}

    def answer_request(request):
        paths.append(request.path)
        return request.path in locations and (302, b"", {"Location": locations[request.path]})

    server.override_answer = answer_request
    return paths


@pytest.mark.parametrize("name", READS)
@pytest.mark.parametrize(
    "location",
    ["URL/private/file", "../private/file", "/root/%2e%2e/private/file", f"/{BACKUP}/file"],
)
def test_a_redirect_out_of_the_roots_is_not_followed(server, name, location):
    paths = add_redirects(server, location.replace("URL", server.url) + "?signature=secret")
    error_type = DataUnavailableError if name == "read_ranges" else InputError
    with pytest.raises(error_type, match="redirects to") as error:
        READS[name](f"{server.url}/root/first")
    assert set(paths) == {"/root/first", "/root/second"}
    assert "secret" not in str(error.value)


def test_a_redirect_within_the_roots_is_followed(server):
    add_redirects(server, "file")
    assert files.read_file(f"{server.url}/root/first") == b"data"


@pytest.mark.parametrize("read", [file_status.read_status, READS["read_ranges"]])
def test_a_refused_redirect_pauses_the_job(server, read):
    add_redirects(server, "/maintenance.html")
    with pytest.raises(DataUnavailableError, match=r"redirects to .*/maintenance\.html") as error:
        read(f"{server.url}/root/first")
    assert classify_failure(error.value) == "data_unavailable"

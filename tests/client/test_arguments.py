"""`Client` refuses an invalid token or `ca_file` with InputError, before any request."""

import pytest

from soapstone.client import Client
from soapstone.spec.errors import InputError

ADDRESS = "https://127.0.0.1:1"


@pytest.mark.parametrize("token", ["secret\n", "\ufeffsecret"])
def test_an_invalid_token_is_refused_without_its_value(token):
    with pytest.raises(InputError, match=r"^token: expected one line of printable ASCII \w+$"):
        Client(ADDRESS, token)


@pytest.mark.parametrize(("name", "reason"), [("absent", "No such file"), ("text", "PEM format")])
def test_an_invalid_ca_file_is_refused(tmp_path, name, reason):
    (tmp_path / "text").write_text("no certificate")
    with pytest.raises(InputError, match=f"ca_file .*{name}: .*{reason}"):
        Client(ADDRESS, "secret", ca_file=tmp_path / name)


def test_an_address_with_credentials_is_refused():
    with pytest.raises(InputError, match="is not of the form"):
        Client("https://user@127.0.0.1:1", "secret")


@pytest.mark.parametrize("host", ["127.0.0..1", ".example", "a" * 64])
def test_an_address_with_an_invalid_label_is_refused(host):
    with pytest.raises(InputError, match="is not of the form"):
        Client(f"{ADDRESS},{host}:1", "secret")

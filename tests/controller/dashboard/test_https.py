"""The page over HTTPS, in a browser that trusts the authority of `init`."""

import pytest
from playwright.sync_api import Error, expect

from tests.support.browser import issue_trusted_certificate, open_page, sign_in
from tests.support.controllers import TOKEN, ControllerProcess

pytestmark = pytest.mark.process

OWN_NAME = "soapstone.lab.example"
OTHER_NAME = "bank.example"


@pytest.mark.parametrize("name", [OWN_NAME, OTHER_NAME])
def test_the_authority_vouches_only_for_the_names_of_its_site(tmp_path, name):
    files = issue_trusted_certificate(tmp_path, OWN_NAME, name)
    with (
        ControllerProcess(tmp_path / "controller", **files) as server,
        open_page(tmp_path, [f"--host-resolver-rules=MAP {name} 127.0.0.1"]) as page,
    ):
        url = server.address.replace("127.0.0.1", name)
        if name == OTHER_NAME:
            with pytest.raises(Error, match="ERR_CERT"):
                page.goto(url)
            return
        page.goto(url)
        sign_in(page, TOKEN)
        expect(page.locator("main")).to_contain_text("No job is running or waiting.")

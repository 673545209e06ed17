"""The page over HTTPS, in a browser that trusts the authority of `init`."""

import os
import shutil
import subprocess

import pytest
from playwright.sync_api import Error, expect, sync_playwright

from soapstone.transport.certificates import create_authority, extend_authority, issue_certificate
from tests.controller.dashboard.conftest import BROWSER_ARGUMENTS
from tests.support.controllers import TOKEN, ControllerProcess

pytestmark = pytest.mark.process

OWN_NAME = "soapstone.lab.example"
OTHER_NAME = "bank.example"


def trust_authority(home_directory, certificate):
    database = home_directory / ".pki/nssdb"
    database.mkdir(parents=True)
    command = ["certutil", "-d", f"sql:{database}"]
    subprocess.run([*command, "-N", "--empty-password"], check=True)
    subprocess.run([*command, "-A", "-a", "-t", "C,,", "-n", "lab"], input=certificate, check=True)


@pytest.mark.parametrize("name", [OWN_NAME, OTHER_NAME])
def test_the_authority_vouches_only_for_the_names_of_its_site(tmp_path, name):
    authority = extend_authority(create_authority(), ["127.0.0.1"], [OWN_NAME])
    trust_authority(tmp_path, authority.certificate)
    files = {"certificate_file": tmp_path / "host.crt", "key_file": tmp_path / "host.key"}
    host = issue_certificate(authority, "127.0.0.1", [name])
    for path, content in zip(files.values(), host, strict=True):
        path.write_bytes(content)
    with ControllerProcess(tmp_path / "controller", **files) as server, sync_playwright() as tools:
        browser = tools.chromium.launch(
            executable_path=shutil.which("chromium"),
            args=[
                *BROWSER_ARGUMENTS,
                "--no-proxy-server",
                f"--host-resolver-rules=MAP {name} 127.0.0.1",
            ],
            env=os.environ | {"HOME": str(tmp_path)},
        )
        page, url = browser.new_page(), server.address.replace("127.0.0.1", name)
        if name == OTHER_NAME:
            with pytest.raises(Error, match="ERR_CERT"):
                page.goto(url)
            return
        page.goto(url)
        page.fill("#token", TOKEN)
        page.press("#token", "Enter")
        expect(page.locator("main")).to_contain_text("No job is running or waiting.")

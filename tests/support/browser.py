"""A Chromium browser for tests of the web page."""

import contextlib
import os
import shutil
import subprocess

import requests
from playwright.sync_api import sync_playwright
from prometheus_client.parser import text_string_to_metric_families

from soapstone.transport.certificates import create_authority, extend_authority, issue_certificate

BROWSER_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-sync", "--no-proxy-server"]


def issue_trusted_certificate(home_directory, own_name, name):
    """Return the options of a controller `name`, whose authority is made for `own_name`.

    A browser with `home_directory` trusts that authority.
    """
    authority = extend_authority(create_authority(), ["127.0.0.1"], [own_name])
    database = home_directory / ".pki/nssdb"
    database.mkdir(parents=True)
    command = ["certutil", "-d", f"sql:{database}"]
    subprocess.run([*command, "-N", "--empty-password"], check=True)
    arguments = ["-A", "-a", "-t", "C,,", "-n", "lab"]
    subprocess.run([*command, *arguments], input=authority.certificate, check=True)
    certificate, key = issue_certificate(authority, "127.0.0.1", [name])
    (home_directory / "host.crt").write_bytes(certificate + authority.certificate)
    (home_directory / "host.key").write_bytes(key)
    return {
        "certificate_file": home_directory / "host.crt",
        "key_file": home_directory / "host.key",
    }


def send_get(url, token):
    return requests.get(url, headers={"Authorization": f"Bearer {token}"}, timeout=60)


def read_metrics(address, token):
    families = text_string_to_metric_families(send_get(f"{address}/metrics", token).text)
    samples = [sample for family in families for sample in family.samples]
    return {(sample.name, *sorted(sample.labels.values())): sample.value for sample in samples}


def sign_in(page, token):
    page.fill("#token", token)
    page.press("#token", "Enter")


@contextlib.contextmanager
def open_page(home_directory=None, arguments=()):
    """Yield a tab that fails the test if a script raises or the page breaks its security policy."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"),
            args=[*BROWSER_ARGUMENTS, *arguments],
            env=os.environ | ({"HOME": str(home_directory)} if home_directory else {}),
        )
        page = browser.new_page(viewport={"width": 1280, "height": 800})
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: errors.append(message.text))
        yield page
        assert [error for error in errors if "Failed to load resource" not in str(error)] == []

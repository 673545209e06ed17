"""The browser of the web page's tests."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

BROWSER_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-sync"]

expect.set_options(timeout=120_000)


@pytest.fixture
def page():
    """A tab that fails the test if a script raises or the page breaks its security policy."""
    with sync_playwright() as playwright:
        path = shutil.which("chromium")
        browser = playwright.chromium.launch(executable_path=path, args=BROWSER_ARGUMENTS)
        page, errors = browser.new_page(viewport={"width": 1280, "height": 800}), []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: errors.append(message.text))
        yield page
        assert [error for error in errors if "Failed to load resource" not in str(error)] == []

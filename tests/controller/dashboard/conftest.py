"""The browser of the web page's tests."""

import pytest
from playwright.sync_api import expect

from tests.support.browser import open_page

expect.set_options(timeout=120_000)


@pytest.fixture
def page():
    with open_page() as page:
        yield page

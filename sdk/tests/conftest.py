import shutil
from collections.abc import Iterator

import pytest
from playwright.sync_api import Page, expect, sync_playwright
from postgres import Postgres, start_postgres
from support import TEST_TIMEOUT_S, start_localnet

expect.set_options(timeout=TEST_TIMEOUT_S * 1000)


@pytest.fixture(scope="session")
def localnet(tmp_path_factory):
    """Two shards of four validators, one of which lies in each. Only the tests move buckets."""
    directory = tmp_path_factory.mktemp("localnet") / "network"
    with start_localnet(directory, "--shards", 2, "--byzantine", "lie", "--emulate-link", "20,0,0") as localnet:
        yield localnet
    shutil.rmtree(directory)


@pytest.fixture
def postgres() -> Iterator[Postgres]:
    with start_postgres() as server:
        yield server


@pytest.fixture
def page() -> Iterator[Page]:
    executable = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable, args=["--disable-quic"]).new_page(has_touch=True)
        errors: list[Exception] = []
        page.on("pageerror", errors.append)
        yield page
        assert errors == []

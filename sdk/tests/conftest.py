import shutil
from collections.abc import Iterator

import pytest
from postgres import Postgres, start_postgres
from support import start_localnet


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

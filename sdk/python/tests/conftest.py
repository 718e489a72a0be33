from collections.abc import Iterator
from typing import Any

import pytest
from mock_gateway import start_gateway
from vectors import NETWORK

import mojave_ledger as mojave


@pytest.fixture
def gateway() -> Iterator[Any]:
    with start_gateway() as server:
        yield server


@pytest.fixture
def ledger(gateway: Any) -> Iterator[mojave.Ledger]:
    with mojave.Ledger(gateway.url, NETWORK.id) as ledger:
        yield ledger

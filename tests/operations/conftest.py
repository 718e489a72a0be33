from collections.abc import Iterator
from pathlib import Path

import pytest

from deployment import Deployment


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[Deployment]:
    deployment = Deployment(tmp_path)
    yield deployment
    deployment.close()
    # Pytest shows it after a failure.
    for path in tmp_path.glob("*.log"):
        print(f"== {path.name}", *path.read_text().splitlines()[-10:], sep="\n")

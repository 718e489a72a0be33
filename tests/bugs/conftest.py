import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--control", action="store_true", help="leave out each script's trigger, and require a pass")

"""A script's arguments, waits and verdict.

test_scripts.py starts each script as `SCRIPT PATH_OF_MOJAVE [--control] [--protocol-5]`, with its own ports, processes
and temporary directory, so a script needs no clean-up. It exits with 0 after `PASS:`, with 1 after `FAIL:`, and
otherwise with 2.
"""

import os
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn, TypeVar

Value = TypeVar("Value")
CommandResult = subprocess.CompletedProcess[str]
Popen = subprocess.Popen[bytes]

MOJAVE = sys.argv[1]
IS_CONTROL = "--control" in sys.argv[2:]
# None stands for the newest version.
PROTOCOL_VERSION = 5 if "--protocol-5" in sys.argv[2:] else None
# For a condition that must become true. It is reached only by a failure, so it allows for a saturated machine.
SETUP_TIMEOUT_S = 300
STARTED_AT = time.monotonic()


class SetupError(Exception):
    """The script has not reached the behavior that it tests."""


def require(value: Value, message: str) -> Value:
    if not value:
        raise SetupError(message)
    return value


def wait_until(condition: Callable[[], Value], timeout_s: float = SETUP_TIMEOUT_S, interval_s: float = 0.2) -> Value:
    """Returns the first true result of `condition`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def wait_or_raise(condition: Callable[[], Value], description: str, timeout_s: float = SETUP_TIMEOUT_S) -> Value:
    return require(wait_until(condition, timeout_s), f"timeout of {timeout_s} s while waiting for {description}")


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def print_step(*values: object) -> None:
    print(f"[{time.monotonic() - STARTED_AT:5.1f} s]", *values)


def report_result(is_correct: bool, summary: str) -> NoReturn:
    print("PASS:" if is_correct else "FAIL:", " ".join(summary.split()))
    # `sys.exit` would wait for the script's threads.
    os._exit(0 if is_correct else 1)


def run_script(main: Callable[[], tuple[bool, str]]) -> NoReturn:
    """`main` returns the arguments of `report_result`."""
    report_result(*main())


def report_setup_failure(_kind: object, error: BaseException, _trace: object) -> NoReturn:
    for path in sorted(Path(tempfile.gettempdir()).glob("*/*.log")):
        print(f"{path.name} ends with:", *path.read_text(errors="replace").splitlines()[-3:], sep="\n    ")
    traceback.print_exception(error)
    print(f"SETUP FAILED: {error!r}"[:2000])
    os._exit(2)


sys.excepthook = report_setup_failure

"""Runs each file of scripts/ in namespaces of its own.

The script of an open bug sets `EXPECTED_FAILURE` to a regular expression, and must fail with a summary that has a
match. A pass, another summary or an exception fails the test. A script without that constant must pass.
A script that sets `PROTOCOL_5_FAILURE` runs a second time, under that protocol, and must then fail in the same way.
"""

import ast
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
SCRIPT_TIMEOUT_S = 1200
# The shell stays as process 1, where it reaps the children of killed processes. Its exit ends all other processes.
# No script tests durability, and tmpfs keeps a busy disk from delaying them.
NAMESPACE_COMMAND = 'ip link set lo up && mount -t tmpfs tmpfs "$TMPDIR" && cd "$TMPDIR" && "$@"; exit $?'


def read_expected_failure(script_path: Path, is_protocol_5: bool) -> str | None:
    name = "PROTOCOL_5_FAILURE" if is_protocol_5 else "EXPECTED_FAILURE"
    for statement in ast.parse(script_path.read_text()).body:
        if isinstance(statement, ast.Assign) and ast.unparse(statement.targets[0]) == name:
            return str(ast.literal_eval(statement.value))
    return None


def run_in_namespaces(script_path: Path, options: list[str]) -> tuple[int | None, str]:
    """Returns the exit code, which is None after `SCRIPT_TIMEOUT_S`, and the output."""
    command = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    if os.geteuid() != 0:
        # PostgreSQL refuses to run under --map-root-user.
        command += ["--map-current-user", "--keep-caps"]
    command += ["sh", "-c", NAMESPACE_COMMAND, "sh", sys.executable, "-B", "-u", str(script_path)]
    command += [os.environ["MOJAVE_EXECUTABLE"], *options]
    with tempfile.TemporaryDirectory(prefix="mojave-bug-") as directory:
        environment = {
            "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin",
            "PYTHONPATH": f"{DIRECTORY}:{DIRECTORY.parents[1]}/sdk/python/src",
            "HOME": directory,
            "TMPDIR": directory,
            "NO_COLOR": "1",
        }
        with subprocess.Popen(
            command, env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        ) as process:
            try:
                output, exit_code = process.communicate(timeout=SCRIPT_TIMEOUT_S)[0], process.returncode
            except subprocess.TimeoutExpired:
                process.kill()
                output, exit_code = process.communicate()[0], None
    return exit_code, output.decode(errors="replace")


def list_cases() -> list[object]:
    paths = sorted(DIRECTORY.glob("scripts/*.py"))
    return [pytest.param(path, False, id=path.stem) for path in paths] + [
        pytest.param(path, True, id=f"{path.stem}-protocol_5") for path in paths if read_expected_failure(path, True)
    ]


@pytest.mark.parametrize(("script_path", "is_protocol_5"), list_cases())
def test_script(script_path: Path, is_protocol_5: bool, request: pytest.FixtureRequest) -> None:
    is_control = request.config.getoption("--control")
    expected_failure = None if is_control else read_expected_failure(script_path, is_protocol_5)
    exit_code, output = run_in_namespaces(script_path, ["--control"] * is_control + ["--protocol-5"] * is_protocol_5)
    print(output)
    verdict = next((line for line in output.splitlines() if line.startswith(("PASS: ", "FAIL: "))), "")
    if not verdict or "Traceback (most recent call last)" in output:
        pytest.fail(f"the script has raised an exception or has no verdict; its exit code is {exit_code}", False)
    if expected_failure is None:
        assert exit_code == 0, verdict
        return
    assert exit_code == 1, f"the bug does not show; if it is fixed, delete EXPECTED_FAILURE. {verdict}"
    assert re.search(expected_failure, verdict), f"the verdict has no match for {expected_failure!r}. {verdict}"
    pytest.xfail(verdict)

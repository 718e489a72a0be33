"""Extracts the examples of the manual's pages, and runs those for a shell."""

import contextlib
import os
import re
import signal
import subprocess
import textwrap
from pathlib import Path

from support import EXECUTABLE, TEST_TIMEOUT_S

REPOSITORY = Path(__file__).parents[2]
HEADING_OR_BLOCK = re.compile(r"^#+ (?P<heading>[^\n]+)|^ *```(?P<language>\w*)\n(?P<code>.*?)^ *```$", re.M | re.S)


def list_examples(page: str, language: str) -> list[tuple[str, str]]:
    """Returns the heading and the code of each of the page's blocks in `language`."""
    examples, heading = [], ""
    for match in HEADING_OR_BLOCK.finditer((REPOSITORY / page).read_text()):
        heading = match["heading"] or heading
        if match["language"] == language:
            examples.append((heading, textwrap.dedent(match["code"])))
    return examples


def list_scripts(page: str) -> list[str]:
    """Returns the page's shell examples. Tests unpack the whole list, so that an added example fails them."""
    return [code for _, code in list_examples(page, "sh")]


class Shell:
    """Runs scripts with the tested `mojave` on the path. Leaving `exit_stack` kills their remaining processes."""

    def __init__(self, exit_stack: contextlib.ExitStack, program_directory: Path, **variables: object) -> None:
        program_directory.mkdir()
        (program_directory / "mojave").symlink_to(EXECUTABLE)
        self.exit_stack, self.program_directory = exit_stack, program_directory
        inherited = {name: value for name, value in os.environ.items() if not name.startswith("MOJAVE_")}
        self.environment = {**inherited, "PATH": f"{program_directory}:{os.environ['PATH']}", **variables}

    def start_script(self, script: str, directory: Path, **variables: object) -> subprocess.Popen[str]:
        process = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script],
            cwd=directory,
            env={name: str(value) for name, value in {**self.environment, **variables}.items()},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            text=True,
            process_group=0,
        )
        self.exit_stack.callback(stop_process, process, signal.SIGKILL)
        return process

    def run_script(self, script: str, directory: Path, **variables: object) -> str:
        return wait_for_success(self.start_script(script, directory, **variables))


def wait_for_success(process: subprocess.Popen[str]) -> str:
    """Returns the standard output."""
    output, _ = process.communicate(timeout=TEST_TIMEOUT_S)
    assert process.returncode == 0, f"{process.args!r} exited with {process.returncode} after printing:\n{output}"
    return output


def stop_process(process: subprocess.Popen[str], signal_number: int = signal.SIGTERM) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal_number)
        process.communicate(timeout=TEST_TIMEOUT_S)

"""Runs the current and the released guides on the installed packages while buckets move and validators lie."""

import contextlib
import itertools
import os
import re
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support import TEST_TIMEOUT_S, list_feed

SDK_DIRECTORY = Path(__file__).parents[1]


def extract_program(guide, language, path):
    path.write_text("\n".join(re.findall(rf"^```{language}\n(.*?)^```$", guide, re.MULTILINE | re.DOTALL)))
    return path


def prepare_python(guide, directory):
    program = extract_program(guide, "python", directory / "guide.py")
    subprocess.run([sys.executable, "-m", "mypy", "--strict", program], cwd=directory, check=True)
    return [sys.executable, program]


def prepare_typescript(guide, directory):
    modules = SDK_DIRECTORY / "typescript/node_modules"
    (directory / "package.json").write_text("{}")
    subprocess.run(["npm", "install", "--prefer-offline", os.environ["MOJAVE_NPM_PACKAGE"]], cwd=directory, check=True)
    program = extract_program(guide, "typescript", directory / "guide.mts")
    options = ["--strict", "--module", "nodenext", "--types", "node", "--typeRoots", modules / "@types"]
    subprocess.run([modules / ".bin/tsc", *options, program], cwd=directory, check=True)
    return ["node", directory / "guide.mjs"]


@contextlib.contextmanager
def move_active_buckets(localnet, cursor):
    """Moves the buckets of the accounts that have entries after `cursor` back and forth between the shards."""
    stopped = threading.Event()

    def move_until_stopped():
        for destination in itertools.cycle([0, 1]):
            if stopped.is_set():
                return
            accounts = {entry.account for entry in list_feed(localnet.ledger, cursor)}
            localnet.run_command("plan", "submit", localnet.treasury.account, *accounts, "--to", destination)

    with ThreadPoolExecutor(1) as executor:
        moves = executor.submit(move_until_stopped)
        try:
            yield
        finally:
            stopped.set()
        moves.result()


@pytest.mark.parametrize("prepare_program", [prepare_python, prepare_typescript])
@pytest.mark.parametrize("guide_path", ["docs/guide.md", "sdk/tests/guide-0.1.0.txt", "sdk/tests/guide-protocol-4.txt"])
def test_guide_runs_while_its_buckets_move(localnet, tmp_path, prepare_program, guide_path):
    guide = (SDK_DIRECTORY.parent / guide_path).read_text()
    if guide_path.endswith("protocol-4.txt"):
        # The changelog's upgrade step: a statement of all entries so far has no end, instead of one in the future.
        guide = guide.replace(", until_ms=until_ms)", ")").replace(", { untilMs })", ")")
    command = prepare_program(guide, tmp_path)
    environment = {**os.environ, "MOJAVE_NETWORK": str(localnet.directory), "MOJAVE_GATEWAY": localnet.url}
    # Every run must pass. They repeat until one has had an account on both shards.
    for _ in range(10):
        cursor = localnet.ledger.get_end_cursor()
        with move_active_buckets(localnet, cursor):
            output = subprocess.check_output(command, env=environment, text=True, timeout=TEST_TIMEOUT_S)
        assert output == "The guide is complete.\n"
        locations = {(entry.account, entry.shard) for entry in list_feed(localnet.ledger, cursor)}
        if len(locations) > len({account for account, _ in locations}):
            return
    pytest.fail("no account moved during the guide")

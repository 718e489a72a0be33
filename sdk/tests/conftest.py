import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest
from support import Localnet, start_server


@pytest.fixture(scope="session")
def localnet(tmp_path_factory):
    """Two shards of four validators, one of which lies in each. Only the tests move buckets."""
    directory = tmp_path_factory.mktemp("localnet") / "network"
    options = ["--shards", 2, "--byzantine", "lie", "--no-planner", "--emulate-link", "20,0,0"]
    with start_server("localnet", "--network", directory, *options) as process:
        localnet = Localnet(directory, process.url)
        with localnet.ledger:
            yield localnet
    shutil.rmtree(directory)


@pytest.fixture
def postgres_url():
    """A new PostgreSQL server on loopback. The server refuses to run as root."""
    initdb = shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
    user = "postgres" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as directory:
        if user:
            shutil.chown(directory, user)
        with socket.create_server(("127.0.0.1", 0)) as reservation:
            port = reservation.getsockname()[1]

        def run_tool(name, *arguments):
            command = [Path(initdb).resolve().with_name(name), "-D", f"{directory}/data", *arguments]
            subprocess.run(command, user=user, cwd=directory, check=True)

        run_tool("initdb", "--username=mojave", "--auth=trust", "--no-sync", "--no-locale")
        run_tool("pg_ctl", "start", "-l", f"{directory}/log", "-o", f"-h 127.0.0.1 -p {port} -k {directory}")
        try:
            yield f"postgresql://mojave@127.0.0.1:{port}/postgres"
        finally:
            run_tool("pg_ctl", "stop", "-m", "immediate")

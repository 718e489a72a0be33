"""PostgreSQL and pgbouncer on loopback. Both refuse to run as root."""

import contextlib
import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from support import list_child_processes, wait_until

USER = "postgres" if os.geteuid() == 0 else None


def find_free_port() -> int:
    """Leaves the port in TIME_WAIT, so that the kernel assigns it to no other socket before a server binds it."""
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()):
        listener.accept()[0].close()
        return listener.getsockname()[1]


def find_tool(name: str) -> Path:
    initdb = shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
    return Path(initdb).resolve().with_name(name)


class Postgres:
    def __init__(self, directory: Path) -> None:
        self.directory, self.port = directory, find_free_port()
        self.url = f"postgresql://mojave@127.0.0.1:{self.port}/postgres"

    def run_command(self, *command: object) -> None:
        subprocess.run(list(map(str, command)), user=USER, cwd=self.directory, check=True)

    def control_server(self, action: str, settings: str = "") -> None:
        options = f"-h 127.0.0.1 -p {self.port} -k {self.directory} {settings}"
        self.run_command(find_tool("pg_ctl"), action, "-D", "data", "-l", "log", "-m", "immediate", "-o", options)

    def list_processes(self) -> list[int]:
        postmaster = int((self.directory / "data/postmaster.pid").read_text().split()[0])
        return [postmaster, *list_child_processes(postmaster)]

    def create_certificate(self, name: str, subject: str, issuer: str = "", *extensions: str, days: int = 2) -> None:
        """Writes NAME.crt and NAME.key. Without extensions, it is of X.509 version 1. Negative `days` expire it."""
        key_options = f"-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {name}.key"
        self.run_command("openssl", "req", *key_options.split(), "-subj", f"/CN={subject}", "-out", "request")
        options = f"-CA {issuer}.crt -CAkey {issuer}.key -CAcreateserial" if issuer else f"-signkey {name}.key"
        if extensions:
            (self.directory / "extensions").write_text("\n".join(extensions))
            options += " -extfile extensions"
        options += f" -days {days} -in request -out {name}.crt"
        self.run_command("openssl", "x509", "-req", *options.split())

    @contextlib.contextmanager
    def hold_transaction(self, sql: str) -> Iterator[None]:
        command = [find_tool("psql"), "-qAt", self.url]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as session:
            print(f"BEGIN; {sql}; SELECT 1;", file=session.stdin, flush=True)
            assert session.stdout.readline() == "1\n"
            yield

    @contextlib.contextmanager
    def start_pooler(self) -> Iterator[str]:
        """Yields the URL of a transaction pooler that uses its server connections in turn."""
        port = find_free_port()
        (self.directory / "pgbouncer.ini").write_text(
            f"[databases]\npostgres = host=127.0.0.1 port={self.port} user=mojave\n[pgbouncer]\n"
            f"listen_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\nauth_type = any\n"
            "pool_mode = transaction\ndefault_pool_size = 3\nmin_pool_size = 3\nserver_round_robin = 1\n"
        )
        command = [shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", "-q", "pgbouncer.ini"]
        url = f"postgresql://mojave@127.0.0.1:{port}/postgres"
        with subprocess.Popen(command, user=USER, cwd=self.directory) as pooler:
            try:
                wait_until(lambda: run_query(url, "SELECT 1") == "1")
                yield url
            finally:
                pooler.kill()


def run_query(url: str, sql: str) -> str:
    return subprocess.run([find_tool("psql"), "-qAt", url, "-c", sql], capture_output=True, text=True).stdout.strip()


@contextlib.contextmanager
def start_postgres() -> Iterator[Postgres]:
    with tempfile.TemporaryDirectory() as directory:
        if USER:
            shutil.chown(directory, USER)
        server = Postgres(Path(directory))
        server.run_command(find_tool("initdb"), "data", "--username=mojave", "--auth=trust", "--no-sync", "--no-locale")
        server.control_server("start")
        try:
            yield server
        finally:
            server.control_server("stop")

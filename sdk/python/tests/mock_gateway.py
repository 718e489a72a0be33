"""A scripted gateway."""

import contextlib
import inspect
import json
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from vectors import NETWORK, VECTORS


def build_error(code: str) -> dict[str, Any]:
    return {"error": {"code": code, "message": "scripted", "retry_after_ms": 1}}


def build_subject(target: str, network_id: str = NETWORK.id) -> dict[str, Any]:
    return {"subject": {"network_id": network_id, "target": target}}


def build_account(target: str) -> dict[str, Any]:
    account = target.partition("?")[0].rpartition("/")[2]
    fields = {"id": account, "bucket": 0, "balance": "1", "key": "", "recovery_key": None, "is_frozen": False}
    return {**build_subject(target), **fields}


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self) -> None:
        # A client that is closed or has timed out no longer reads its response.
        with contextlib.suppress(ConnectionError):
            super().handle()

    def send_json(self, status: int, document: Any, headers: dict[str, str] | None = None) -> None:
        body = json.dumps(document).encode()
        self.send_response_only(status)
        for name, value in {"content-length": str(len(body)), **(headers or {})}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def send_lines(self, lines: Iterator[dict[int, Any]]) -> None:
        """Each line maps indexes to results."""
        self.send_response_only(200)
        self.send_header("content-type", "application/x-ndjson")
        self.send_header("connection", "close")
        self.end_headers()
        for line in lines:
            document = {"indexes": [*line], "results": [*line.values()], "certificates": [VECTORS["certificate"]]}
            self.wfile.write(json.dumps(document).encode() + b"\n")

    def run_step(self) -> None:
        """A step is a list of results, a proxy's HTTP status, a function from the target to the arguments of
        `send_json`, a generator function from the requests to the lines of a stream, or None to close the connection.
        The last step repeats.
        """
        step = self.server.script.pop(0) if len(self.server.script) > 1 else self.server.script[0]
        if isinstance(step, list):
            self.send_json(200, {"results": step, "certificates": [VECTORS["certificate"]]})
        elif inspect.isgeneratorfunction(step):
            self.send_lines(step(self.requests))
        elif callable(step):
            self.send_json(*step(self.path))
        elif step:
            self.send_json(step, "proxy error")
        else:
            self.close_connection = True

    def do_GET(self) -> None:
        self.server.last_headers = self.headers
        if self.path != "/v1/network":
            self.run_step()
        elif self.server.connect_statuses[:1] == [None]:
            self.server.connect_statuses.pop(0)
            self.close_connection = True
        elif self.server.connect_statuses:
            self.send_json(self.server.connect_statuses.pop(0), "proxy error")
        else:
            self.send_json(200, {"genesis": VECTORS["genesis"], **self.server.network_fields})

    def do_CONNECT(self) -> None:
        self.server.last_headers = self.headers
        self.send_json(self.server.connect_statuses.pop(0), "proxy error")

    def do_POST(self) -> None:
        self.server.last_headers = self.headers
        self.requests = json.loads(self.rfile.read(int(self.headers["content-length"])))["requests"]
        self.server.received.append(self.requests)
        self.run_step()


@contextlib.contextmanager
def start_gateway() -> Iterator[ThreadingHTTPServer]:
    ThreadingHTTPServer.request_queue_size = 1024
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.received, server.connect_statuses, server.url = [], [], f"http://127.0.0.1:{server.server_port}"
        server.network_fields = {}
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()

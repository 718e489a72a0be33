"""A dishonest gateway: an HTTP proxy on loopback that edits the JSON responses of a real one."""

import http.server
import json
import threading
import urllib.error
import urllib.request
from collections.abc import Callable
from typing import Any


def start_proxy(upstream_url: str, edit_response: Callable[[str, Any], None]) -> str:
    """`edit_response` gets the path and each JSON document. Returns the proxy's URL."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_call(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0))) or None
            headers = {name: self.headers[name] for name in ("accept", "content-type") if name in self.headers}
            try:
                response = urllib.request.urlopen(urllib.request.Request(upstream_url + self.path, body, headers))
            except urllib.error.HTTPError as error:
                response = error
            documents = [json.loads(line) for line in response.read().splitlines() if line.strip()]
            for document in documents:
                edit_response(self.path, document)
            data = "".join(json.dumps(document, separators=(",", ":")) + "\n" for document in documents).encode()
            self.send_response(response.status)
            self.send_header("content-type", response.headers["content-type"])
            self.send_header("content-length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_POST = forward_call  # noqa: N815

        def log_message(self, *_: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def swap_duplicate_codes(_path: str, document: Any) -> None:
    """An `edit_response` that swaps `duplicate_reference` and `reference_released`."""
    for result in document.get("results", []):
        error = result.get("error", {})
        if error.get("code") == "duplicate_reference":
            error["code"], result["duplicate_outcome"] = "reference_released", result.pop("outcome")
        elif error.get("code") == "reference_released":
            error["code"], result["outcome"] = "duplicate_reference", result.pop("duplicate_outcome")

"""Resending and distrust, against a scripted gateway."""

import json
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from vectors import NETWORK, OTHER, SIGNER, VECTORS

import mojave_ledger as mojave

TRANSFER, OTHER_REQUEST = (mojave.SignedRequest(bytes.fromhex(VECTORS["requests"][i]["signed"])) for i in (1, 2))
SAVED, SETTLED, REJECTED = (
    {"outcome": {"certificate_index": 0, "proven_entry": entry["proven_entry"]}} for entry in VECTORS["entries"][:3]
)


def build_error(code):
    return {"error": {"code": code, "message": "scripted", "retry_after_ms": 1}}


class Handler(BaseHTTPRequestHandler):
    def send_json(self, status, document):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())

    def do_GET(self):
        self.send_json(200, {"genesis": VECTORS["genesis"]})

    def do_POST(self):
        """A step is a list of results, an HTTP status, or None to close the connection. The last step repeats."""
        self.server.received.append(json.loads(self.rfile.read(int(self.headers["content-length"])))["requests"])
        step = self.server.script.pop(0) if len(self.server.script) > 1 else self.server.script[0]
        if isinstance(step, list):
            self.send_json(200, {"results": step, "certificates": [VECTORS["certificate"]]})
        elif step:
            self.send_json(step, "proxy error")


@pytest.fixture
def gateway():
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.received, server.url = [], f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.fixture
def ledger(gateway):
    with mojave.Ledger(gateway.url, NETWORK.id) as ledger:
        yield ledger


def test_same_bytes_are_resent_until_settled(gateway, ledger):
    gateway.script = [None, 502, [build_error("overloaded")], [SAVED], [SETTLED]]
    assert ledger.submit(TRANSFER).status == "settled"
    assert gateway.received == [[TRANSFER.data.hex()]] * 5


def test_only_unresolved_requests_are_resent(gateway, ledger):
    gateway.script = [[build_error("unknown_key"), build_error("timeout")], [REJECTED]]
    results = ledger.submit_batch([OTHER_REQUEST, TRANSFER])
    assert [(type(result), result.code) for result in results] == [
        (mojave.UnresolvedError, "unknown_key"),
        (mojave.RejectedError, "insufficient_funds"),
    ]
    assert gateway.received[1:] == [[TRANSFER.data.hex()]]


def test_saved_is_enough_only_if_asked_for(gateway, ledger):
    gateway.script = [[SAVED], [SAVED], [build_error("outcome_unknown")]]
    assert ledger.submit(TRANSFER, wait_for="saved").status == "saved"
    with pytest.raises(mojave.UnresolvedError) as raised:
        ledger.submit(TRANSFER)
    assert (raised.value.saved.status, raised.value.request) == ("saved", TRANSFER)


def test_resending_ends_at_the_timeout(gateway):
    gateway.script = [[build_error("timeout")]]
    with mojave.Ledger(gateway.url, NETWORK, timeout_s=2) as ledger, pytest.raises(mojave.UnresolvedError):
        ledger.submit(TRANSFER)


@pytest.mark.parametrize(
    ("request_sent", "results", "code"),
    [
        (TRANSFER, [build_error("insufficient_funds")], "insufficient_funds"),
        (TRANSFER, [{"outcome": {"certificate_index": 0, "proven_entry": "00"}}], "invalid_proof"),
        (OTHER_REQUEST, [SETTLED], "invalid_proof"),
        (TRANSFER, [], "invalid_response"),
    ],
)
def test_claim_without_a_matching_proof_resolves_nothing(gateway, ledger, request_sent, results, code):
    gateway.script = [results]
    with pytest.raises(mojave.UnresolvedError, match=code):
        ledger.submit(request_sent)


def test_proof_of_another_body_is_an_id_conflict(gateway, ledger):
    gateway.script = [[SETTLED]]
    with pytest.raises(mojave.RejectedError, match="id_conflict"):
        ledger.submit(ledger.sign(SIGNER, mojave.Transfer(OTHER, 1), request_id=TRANSFER.request_id))


def test_gateway_of_another_network_is_refused(gateway):
    with pytest.raises(mojave.LedgerError, match="wrong_network"):
        mojave.Ledger(gateway.url, "00" * 32)

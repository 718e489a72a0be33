"""Resending and distrust, against a scripted gateway."""

import pickle
from dataclasses import replace

import pytest
from mock_gateway import build_error
from vectors import EVENT, NETWORK, OTHER, SIGNER, VECTORS

import mojave_ledger as mojave
from mojave_ledger import _wire
from mojave_ledger._codec import Reader, read_value

TRANSFER, OTHER_REQUEST = (mojave.SignedRequest(bytes.fromhex(VECTORS["requests"][i]["signed"])) for i in (1, 2))
FREEZE = mojave.FreezeAccount()
UUID4 = "9b1deb4d3b7d4bad9bdd2b0d7b3dcb6d"
SAVED, SETTLED, REJECTED = (
    {"outcome": {"certificate_index": 0, "proven_entry": entry["proven_entry"]}} for entry in VECTORS["entries"][:3]
)


def test_same_bytes_are_resent_until_settled(gateway, ledger):
    gateway.script = [None, 502, [build_error("overloaded")], [SAVED], [SETTLED]]
    assert ledger.submit(TRANSFER).status == "settled"
    assert gateway.received == [[TRANSFER.data.hex()]] * 5


def test_request_from_any_buffer_equals_that_from_bytes() -> None:
    for buffer in (memoryview(TRANSFER.data).cast("c"), bytearray(TRANSFER.data)):
        request = mojave.SignedRequest(buffer)
        assert (request.decode_body(), hash(request)) == (TRANSFER.decode_body(), hash(TRANSFER))
    with pytest.raises(TypeError, match="data must be bytes"):
        mojave.SignedRequest(TRANSFER.data.hex())


def test_result_of_a_duplicate_follows_the_proof_of_the_claimant_that_it_names(gateway, ledger):
    entries = VECTORS["entries"]
    settled, duplicate, expired_duplicate, saved = entries[-4:]
    rejected = next(entry for entry in entries if entry["request_id"] == saved["request_id"] and entry["rejection"])
    unproven = (mojave.UnresolvedError, "invalid_proof")
    for entry, claimant, reported_code, expected in [
        (duplicate, settled, "reference_released", (mojave.RejectedError, "duplicate_reference")),
        (duplicate, rejected, "duplicate_reference", (mojave.RejectedError, "reference_released")),
        (duplicate, saved, "duplicate_reference", unproven),
        (duplicate, entries[1], "duplicate_reference", unproven),
        (duplicate, None, "duplicate_reference", (mojave.RejectedError, "insufficient_funds")),
        (expired_duplicate, None, "duplicate_reference", (mojave.RejectedError, "duplicate_reference")),
        (expired_duplicate, None, "reference_released", (mojave.RejectedError, "reference_released")),
    ]:
        proofs = {
            name: {"certificate_index": 0, "proven_entry": vector["proven_entry"]}
            for name, vector in (("outcome", entry), ("claimant_outcome", claimant))
            if vector
        }
        # A result without a proof causes a resend, which gets `insufficient_funds`.
        gateway.script = [[{**proofs, **build_error(reported_code)}], [REJECTED]]
        [result] = ledger.submit_batch([TRANSFER])
        assert (type(result), result.code) == expected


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


def find_result(is_expected_receipt):
    for entry in VECTORS["entries"]:
        step = read_value(_wire.Entry, Reader(bytes.fromhex(entry["proven_entry"]))).step
        if isinstance(step, _wire.ReceiptStep) and is_expected_receipt(step.value):
            return {"outcome": {"certificate_index": 0, "proven_entry": entry["proven_entry"]}}
    raise LookupError("the vectors have no such receipt")


def test_allocated_needs_the_sellers_entry_of_an_order_with_seats(gateway, ledger, monkeypatch):
    order = find_result(lambda body: isinstance(body, _wire.OrderReceiptBody))
    leg = find_result(
        lambda body: isinstance(body, _wire.CartReceiptBody) and isinstance(body.value, _wire.LegCartReceipt)
    )
    gateway.script = [[order], [leg], [order]]
    saved = NETWORK.verify_entry(bytes.fromhex(VECTORS["certificate"]), bytes.fromhex(SAVED["outcome"]["proven_entry"]))
    seat_lists = iter([[], [6], [7]])
    monkeypatch.setattr(ledger.network, "verify_entry", lambda *_: replace(saved, seats=next(seat_lists)))
    assert ledger.submit(TRANSFER, wait_for="allocated").seats == [7]


def test_saved_leg_has_bought_no_ticket():
    saved = NETWORK.verify_entry(bytes.fromhex(VECTORS["certificate"]), bytes.fromhex(SAVED["outcome"]["proven_entry"]))
    cart = mojave.Cart([mojave.PurchaseLeg(OTHER, EVENT, mojave.AnySeats(1), 10)])
    assert mojave.list_cart_tickets(cart, replace(saved, seats=[7])) == []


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


def sign_unchecked(operation, request_id=None, network_id=NETWORK.id, expires_at_ms=None):
    """Signs what `Ledger.sign` refuses, as release 0.1.0 did."""
    body = mojave.Request(SIGNER.account, request_id or mojave.create_request_id(), expires_at_ms, operation)
    return mojave.SignedRequest.sign(network_id, SIGNER.key, body)


@pytest.mark.parametrize(
    "seats",
    [*map(mojave.NamedSeats, [[3, 2], [2, 2], [], list(range(9))]), mojave.AnySeats(0), mojave.AnySeats(9)],
)
def test_malformed_seats_are_refused_at_signing_and_rejected_if_stored(gateway, ledger, seats):
    purchase = mojave.Purchase(OTHER, EVENT, seats, 1)
    with pytest.raises(ValueError, match="seats: .* must be 1 to 8"):
        ledger.sign(SIGNER, purchase)
    gateway.script = [[build_error("malformed")]]
    with pytest.raises(mojave.RejectedError, match="malformed: seats"):
        ledger.submit(sign_unchecked(purchase))


@pytest.mark.parametrize("request_id", [UUID4, "00000000000040008000000000000000", ""])
def test_id_without_a_current_time_is_refused_at_signing(ledger, request_id):
    with pytest.raises(ValueError, match="request_id"):
        ledger.sign(SIGNER, FREEZE, request_id=request_id)


def test_stored_uuid4_is_rejected_only_if_its_time_is_outside_the_lifetime_of_the_network(gateway, ledger, monkeypatch):
    monkeypatch.setattr(ledger.network, "created_at_ms", NETWORK.parameters.record_retention_ms + 1)
    gateway.script = [[build_error("id_in_future"), *[build_error("outcome_unknown")] * 2]]
    request_ids = [UUID4, *(f"{time_ms:012x}{UUID4[12:]}" for time_ms in (0, 1))]
    results = ledger.submit_batch([sign_unchecked(FREEZE, request_id) for request_id in request_ids])
    assert list(map(type, results)) == [mojave.RejectedError, mojave.RejectedError, mojave.UnresolvedError]


def test_id_of_another_format_with_a_current_time_is_signed(ledger):
    request_id = mojave.create_request_id()[:12] + "0" * 20
    assert ledger.sign(SIGNER, FREEZE, request_id=request_id).request_id == request_id


@pytest.mark.parametrize(
    ("code", "request_sent"),
    [
        ("expired", sign_unchecked(FREEZE, expires_at_ms=1)),
        ("id_in_future", sign_unchecked(FREEZE, UUID4[:12] + "7" + UUID4[13:])),
        ("outcome_unknown", sign_unchecked(FREEZE, "00" * 16)),
        ("bad_signature", sign_unchecked(FREEZE, network_id="00" * 32)),
        ("malformed", mojave.SignedRequest(TRANSFER.data[:-1])),
    ],
)
def test_refusal_is_final_only_if_the_request_confirms_it(gateway, ledger, code, request_sent):
    gateway.script = [[build_error(code)] * 2]
    results = ledger.submit_batch([request_sent, ledger.sign(SIGNER, FREEZE)])
    assert [(result.code, result.is_final) for result in results] == [(code, True), (code, False)]


def test_unknown_wait_for_is_named(ledger):
    with pytest.raises(ValueError, match="wait_for must be 'saved', 'allocated' or 'settled', got 'save'"):
        ledger.submit(TRANSFER, wait_for="save")


def test_errors_and_networks_survive_pickling(gateway, ledger):
    gateway.script = [[REJECTED, {**SAVED, **build_error("unknown_key")}]]
    for error in [*ledger.submit_batch([TRANSFER, TRANSFER]), mojave.LedgerError("overloaded", "text", 5)]:
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
    assert pickle.loads(pickle.dumps(NETWORK)).id == NETWORK.id

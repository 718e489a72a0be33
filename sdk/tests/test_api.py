"""The HTTP API against a network with lying validators."""

import contextlib
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest
from support import TEST_TIMEOUT_S, Localnet, start_localnet, wait_until

import mojave_ledger as mojave


def post_request(localnet, data):
    body = {"request": data.hex(), "timeout_ms": 60_000}
    return httpx.post(f"{localnet.url}/v1/requests", json=body, timeout=TEST_TIMEOUT_S)


def test_each_result_has_its_status_and_finality(localnet):
    ledger, [wallet] = localnet.ledger, localnet.open_wallets(1, 100)
    transfer = mojave.Transfer(localnet.treasury.account, 1)
    settled = ledger.sign(wallet, transfer)
    response = post_request(localnet, settled.data)
    assert (response.status_code, response.json()["outcome"]["status"]) == (200, "settled")
    for data, expected in [
        (ledger.sign(wallet, mojave.Transfer(wallet.account, 2**64 - 1)).data, (422, "insufficient_funds", True, True)),
        (ledger.sign(wallet, mojave.Transfer("00" * 16, 1)).data, (422, "unknown_recipient", True, True)),
        (ledger.sign(wallet, transfer, expires_at_ms=1).data, (422, "expired", True, True)),
        (
            ledger.sign(wallet, mojave.FreezeAccount(), request_id=settled.request_id).data,
            (409, "id_conflict", True, True),
        ),
        (ledger.sign(wallet, transfer).data[:-64] + settled.data[-64:], (400, "bad_signature", True, False)),
        (ledger.sign(mojave.Signer(wallet.account), transfer).data, (403, "unknown_key", False, False)),
        (ledger.sign(wallet, transfer, request_id="7f" * 16).data, (409, "id_in_future", False, False)),
        (ledger.sign(wallet, transfer, request_id="00" * 6 + "70" * 10).data, (410, "outcome_unknown", True, False)),
    ]:
        response = post_request(localnet, data)
        error = response.json()["error"]
        assert (response.status_code, error["code"], error["is_final"], "outcome" in response.json()) == expected
        assert ("retry-after" in response.headers) != error["is_final"]
    assert httpx.get(f"{localnet.url}/v1/accounts/{wallet.account}", timeout=TEST_TIMEOUT_S).json()["balance"] == "99"
    record = ledger.get_request(wallet.account, settled.request_id)
    assert (record.status, record.digest) == ("settled", settled.digest)
    assert ledger.get_request(wallet.account, mojave.create_request_id()) is None
    assert ledger.get_account("00" * 16) is None


def test_pages_have_every_ticket_and_seat_once(localnet):
    ledger, [issuer, buyer] = localnet.ledger, localnet.open_wallets(2, 100)
    event, first_seat = mojave.EventId(issuer.account, 2**32 - 1), 2**32 - 2009
    seat_range = mojave.SeatRange(first_seat, 2008, mojave.TicketTerms(1, 0, 2**64 - 1))
    localnet.settle_operations(issuer, [mojave.IssueTickets(event.number, seat_range)])
    localnet.settle_operations(buyer, [mojave.Purchase(issuer.account, event, mojave.AnySeats(8), 8)])
    assert ledger.get_event(event) == mojave.Event(event, [seat_range], 2000, False)
    for page_size in (3, 4, 1000):
        seats = [ticket.id.seat for ticket in ledger.list_tickets(buyer.account, page_size=page_size)]
        assert seats == list(range(first_seat, first_seat + 8))
    for page_size in (999, 1000):
        assert list(ledger.list_unsold_seats(event, page_size=page_size)) == list(range(first_seat + 8, 2**32 - 1))


def test_request_of_a_replaced_key_ends(localnet: Localnet) -> None:
    ledger, [wallet] = localnet.ledger, localnet.open_wallets(1, 100)
    transfer = mojave.Transfer(localnet.treasury.account, 1)
    expiring = ledger.sign(wallet, transfer, expires_at_ms=time.time_ns() // 1_000_000)
    executed, pending = ledger.sign(wallet, transfer), ledger.sign(wallet, transfer)
    ledger.submit(executed)
    new_key = mojave.SecretKey()
    localnet.settle_operations(wallet, [mojave.RotateKey(new_key.public_key)])
    with pytest.raises(mojave.UnresolvedError, match="unknown_key"):
        ledger.submit(pending)
    for request in (executed, pending):
        signed_again = mojave.SignedRequest.sign(ledger.network.id, new_key, request.decode_body())
        assert ledger.submit(signed_again).status == ledger.submit(request).status == "settled"
    assert ledger.get_account(wallet.account).balance == 98
    [refusal] = ledger.submit_batch([expiring])
    assert (refusal.code, refusal.is_final) == ("expired", True)
    with pytest.raises(mojave.RejectedError, match="expired"):
        ledger.submit(mojave.SignedRequest.sign(ledger.network.id, new_key, expiring.decode_body()))


def test_stored_request_with_a_uuid4_is_rejected(localnet):
    ledger, signer = localnet.ledger, localnet.treasury
    for request_id in ("9b1deb4d3b7d4bad9bdd2b0d7b3dcb6d", "001deb4d3b7d4bad9bdd2b0d7b3dcb6d"):
        body = mojave.Request(signer.account, request_id, None, mojave.Transfer(localnet.registrar.account, 1))
        [result] = ledger.submit_batch([mojave.SignedRequest.sign(ledger.network.id, signer.key, body)])
        assert (type(result), result.code, result.outcome) == (mojave.RejectedError, "malformed", None)


def test_statement_of_a_seller_has_the_reason_of_each_failure(localnet: Localnet) -> None:
    ledger, [seller, buyer] = localnet.ledger, localnet.open_wallets(2, 100)
    event = mojave.EventId(seller.account, 1)
    ranges = [mojave.SeatRange(seat, 1, mojave.TicketTerms(price, 0, 9)) for seat, price in [(1, 5), (2, 0)]]
    localnet.settle_operations(seller, [mojave.IssueTickets(1, seat_range) for seat_range in ranges])
    orders = [(buyer, mojave.Purchase(seller.account, event, mojave.AnySeats(2), total)) for total in (4, 5, 5)]
    refunds = [(buyer, mojave.RefundTicket(mojave.TicketId(event, seat))) for seat in (1, 2)]
    for signer, operation in [*orders, *refunds, (seller, mojave.CancelEvent(1)), *refunds]:
        ledger.submit_batch([ledger.sign(signer, operation)])
    wait_until(lambda: [entry.kind for entry in ledger.list_statement(buyer.account)].count("refund") == 2)
    entries = [entry for entry in ledger.list_statement(seller.account) if entry.sender == buyer.account]
    assert [(entry.kind, entry.status, entry.rejection) for entry in reversed(entries)] == [
        ("order", "rejected", "price_too_high"),
        ("order", "saved", None),
        ("order", "rejected", "seat_unavailable"),
        *[("refund_claim", "rejected", "event_not_cancelled")] * 2,
        *[("refund_claim", "saved", None)] * 2,
    ]


def test_buyer_learns_the_seats_before_their_delivery(tmp_path: Path) -> None:
    """The buyers' shard loses its quorum after it has saved the orders, so no final outcome can arrive first."""
    with start_localnet(tmp_path / "network", "--shards", 2, "--no-indexer") as localnet, ThreadPoolExecutor() as pool:
        ledger, wallets = localnet.ledger, localnet.open_wallets(48, 100)
        # Bucket b starts on shard b modulo 2.
        buyers, [seller, *_] = ([w for w in wallets if ledger.get_account(w.account).bucket % 2 == s] for s in (0, 1))
        seats = mojave.SeatRange(1, len(buyers), mojave.TicketTerms(1, 0, 1))
        localnet.settle_operations(seller, [mojave.IssueTickets(1, seats)])
        purchase = mojave.Purchase(seller.account, mojave.EventId(seller.account, 1), mojave.AnySeats(1), 1)
        orders = [ledger.sign(buyer, purchase) for buyer in buyers]
        with contextlib.ExitStack() as buyers_pause:
            with localnet.pause_validators("1-0", "1-1"):
                call = pool.submit(ledger.submit_batch, orders, wait_for="allocated")
                wait_until(lambda: all(ledger.get_account(buyer.account).balance == 99 for buyer in buyers))
                # Every validator that signs this block has certified the orders, and can relay them.
                localnet.settle_operations(buyers[0], [mojave.Transfer(buyers[1].account, 1)])
                buyers_pause.enter_context(localnet.pause_validators("0-0", "0-1"))
            results = call.result()
        assert [getattr(result, "status", result) for result in results] == ["saved"] * len(buyers)
        for result, final in zip(results, ledger.submit_batch(orders), strict=True):
            assert (final.status, len(final.seats), final.seats) == ("settled", 1, result.seats)


def test_allocation_has_the_final_seats_or_the_rejection(localnet: Localnet) -> None:
    ledger, [seller, *buyers] = localnet.ledger, localnet.open_wallets(33, 100)
    event = mojave.EventId(seller.account, 1)
    localnet.settle_operations(seller, [mojave.IssueTickets(1, mojave.SeatRange(1, 31, mojave.TicketTerms(1, 0, 1)))])
    orders = [ledger.sign(buyer, mojave.Purchase(seller.account, event, mojave.AnySeats(1), 1)) for buyer in buyers]
    results = ledger.submit_batch(orders, wait_for="allocated")
    assert [result.code for result in results if not isinstance(result, mojave.Outcome)] == ["seat_unavailable"]
    for result, final in zip(results, ledger.submit_batch(orders), strict=True):
        if isinstance(result, mojave.Outcome):
            assert (final.status, len(final.seats), final.seats) == ("settled", 1, result.seats)


def test_batch_read_equals_single_reads(localnet: Localnet) -> None:
    ledger = localnet.ledger
    ids = [wallet.account for balance in (1, 2, 3) for wallet in localnet.open_wallets(2, balance)] + ["ab" * 16]
    expected = [ledger.get_account(account) for account in ids]
    assert ledger.get_accounts(ids * 300) == expected * 300
    assert ledger.get_accounts([]) == []
    for invalid_ids, message in [(",".join(ids * 29), "203 items, expected at most 200"), (f"{ids[0]},x", "ids[1]")]:
        response = httpx.get(f"{localnet.url}/v1/accounts", params={"ids": invalid_ids})
        assert response.status_code == 400 and message in response.json()["error"]["message"]


def test_command_line_verifies_the_proof_of_an_sdk(localnet, tmp_path):
    ledger = localnet.ledger
    outcome = ledger.submit(
        ledger.sign(localnet.treasury, mojave.Transfer(localnet.registrar.account, 1)), wait_for="saved"
    )
    (tmp_path / "proof").write_text(outcome.proof.hex())
    assert outcome.request_id in localnet.run_command("verify", tmp_path / "proof").stdout


def test_schemathesis_finds_no_violation(localnet, tmp_path):
    ledger, [issuer] = localnet.ledger, localnet.open_wallets(1, 100)
    event = mojave.EventId(issuer.account, 1)
    localnet.settle_operations(issuer, [mojave.IssueTickets(1, mojave.SeatRange(1, 5, mojave.TicketTerms(1, 0, 1)))])
    [purchase] = localnet.settle_operations(issuer, [mojave.Purchase(issuer.account, event, mojave.AnySeats(1), 1)])
    values = {
        "ACCOUNT": issuer.account,
        "REQUEST_ID": purchase.request_id,
        "SETTLING": ledger.sign(issuer, mojave.Transfer(issuer.account, 1)).data.hex(),
        "REJECTED": ledger.sign(issuer, mojave.Transfer(issuer.account, 1000)).data.hex(),
    }
    config = Path(__file__).with_name("schemathesis.toml").read_text()
    for name, value in values.items():
        config = config.replace(name, value)
    (tmp_path / "schemathesis.toml").write_text(config)
    command = [Path(sys.executable).with_name("schemathesis"), "run", f"{localnet.url}/openapi.json"]
    subprocess.run(command, cwd=tmp_path, check=True)

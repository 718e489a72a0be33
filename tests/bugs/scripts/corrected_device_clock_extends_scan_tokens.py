"""A device connects while its clock is 3 hours slow. NTP then corrects the clock, and the device signs a scan token
with a lifetime of 1 s and a payment.

The SDK must no longer add 3 hours. Control: the clock is always correct."""

import time
from unittest import mock

import mojave_ledger as mojave

from support.accounts import describe_result
from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S

CLOCK_OFFSET_NS = 0 if IS_CONTROL else -3 * 3600 * 10**9


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", shard_count=1)
    issuer, fan, scanner = deployment.open_wallets(3, 100)
    deployment.settle_operations(issuer, [mojave.IssueTickets(1, mojave.SeatRange(1, 4, mojave.TicketTerms(7, 0, 7)))])
    event = mojave.EventId(issuer.account, 1)
    deployment.settle_operations(fan, [mojave.Purchase(issuer.account, event, mojave.NamedSeats([1]), 7)])
    # The gateway fetches its newest certificate every 5 s.
    time.sleep(7)
    with mock.patch("time.time_ns", lambda: time.clock_gettime_ns(time.CLOCK_REALTIME) + CLOCK_OFFSET_NS):
        ledger = mojave.Ledger(deployment.url, deployment.network, SETUP_TIMEOUT_S)
    ticket = mojave.TicketId(event, 1)
    ledger.get_ticket(fan.account, ticket)
    token = ledger.create_scan_token(fan, ticket, scanner.account, lifetime_ms=1000)
    [payment] = ledger.submit_batch([ledger.sign(fan, mojave.Transfer(issuer.account, 1))])
    time.sleep(15)
    try:
        scan = deployment.ledger.scan_ticket(scanner, event, token, 1).status
    except mojave.LedgerError as error:
        scan = error.code
    results = (describe_result(payment), scan)
    return results != ("settled", "token_expired"), "the payment is {}; after 15 s, a token for 1 s is {}".format(
        *results
    )


run_scenario(run_case)

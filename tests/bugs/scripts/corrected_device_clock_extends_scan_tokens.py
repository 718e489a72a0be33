"""A device connects while its clock is 3 hours slow. NTP then corrects the clock, and the device signs a scan token
with a lifetime of 1 s and a payment. Another device's clock is set by hand, 20 s short, and it signs a token at once.

The SDK must no longer add 3 hours. Control: the clock is always correct."""

import contextlib
import time
from unittest import mock

import mojave_ledger as mojave

from support.accounts import describe_result
from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S

CLOCK_OFFSET_NS = 0 if IS_CONTROL else -3 * 3600 * 10**9


def shift_clock(offset_ns: int) -> contextlib.AbstractContextManager[object]:
    return mock.patch("time.time_ns", lambda: time.clock_gettime_ns(time.CLOCK_REALTIME) + offset_ns)


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", shard_count=1)
    issuer, fan, scanner = deployment.open_wallets(3, 100)
    deployment.settle_operations(issuer, [mojave.IssueTickets(1, mojave.SeatRange(1, 4, mojave.TicketTerms(7, 0, 7)))])
    event = mojave.EventId(issuer.account, 1)
    deployment.settle_operations(fan, [mojave.Purchase(issuer.account, event, mojave.NamedSeats([1]), 7)])
    # The gateway fetches its newest certificate every 5 s.
    time.sleep(7)
    with shift_clock(CLOCK_OFFSET_NS):
        ledger, other_ledger = (mojave.Ledger(deployment.url, deployment.network, SETUP_TIMEOUT_S) for _ in range(2))
    ticket = mojave.TicketId(event, 1)
    ledger.get_ticket(fan.account, ticket)
    tokens = [ledger.create_scan_token(fan, ticket, scanner.account, lifetime_ms=1000)]
    with shift_clock(0 if IS_CONTROL else -20 * 10**9):
        tokens.append(other_ledger.create_scan_token(fan, ticket, scanner.account, lifetime_ms=1000))
    [payment] = ledger.submit_batch([ledger.sign(fan, mojave.Transfer(issuer.account, 1))])
    time.sleep(15)
    scans = []
    for token in tokens:
        try:
            scans.append(deployment.ledger.scan_ticket(scanner, event, token, 1).status)
        except mojave.LedgerError as error:
            scans.append(error.code)
    has_bug = (describe_result(payment), set(scans)) != ("settled", {"token_expired"})
    return has_bug, f"the payment is {describe_result(payment)}; after 15 s, the tokens for 1 s are {scans}"


run_scenario(run_case)

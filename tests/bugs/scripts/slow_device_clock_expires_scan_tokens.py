"""A device whose clock is 10 minutes slow buys a ticket, and every scan token that it creates is `token_expired`.

The SDK has just verified an outcome with the current ledger time. The control has a correct clock."""

import time
from unittest import mock

import mojave_ledger as mojave

from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S

CLOCK_OFFSET_NS = 0 if IS_CONTROL else -600 * 10**9


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", shard_count=1)
    issuer, fan = deployment.open_wallets(2, 100)
    deployment.settle_operations(issuer, [mojave.IssueTickets(1, mojave.SeatRange(1, 4, mojave.TicketTerms(7, 0, 7)))])
    event = mojave.EventId(issuer.account, 1)
    purchase = mojave.Purchase(issuer.account, event, mojave.AnySeats(1), 7)
    with mock.patch("time.time_ns", lambda: time.clock_gettime_ns(time.CLOCK_REALTIME) + CLOCK_OFFSET_NS):
        ledger = mojave.Ledger(deployment.url, deployment.network, SETUP_TIMEOUT_S)
        outcome = ledger.submit(ledger.sign(fan, purchase))
        token = ledger.create_scan_token(fan, mojave.TicketId(event, outcome.seats[0]), issuer.account)
    try:
        status = deployment.ledger.scan_ticket(issuer, event, token, 1).status
    except mojave.RejectedError as error:
        status = error.code
    return status != "settled", f"the scan of a new token is {status}, expected settled"


run_scenario(run_case)

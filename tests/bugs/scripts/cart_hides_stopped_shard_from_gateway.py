"""A call must not wait for a stopped shard, and its error must name that shard (docs/gateway.md, Stopped shards).

The shop's shard is down, and those of the fan and the promoter run. The fan sends the recipe's cart: a seat, and then a
booking fee. The control puts the booking fee first.
"""

import json
import urllib.error
import urllib.request

import mojave_ledger as mojave

from support.script import IS_CONTROL, SETUP_TIMEOUT_S, run_script, wait_or_raise
from support.validator_network import Network


def post_request(network: Network, signer: mojave.Signer, operation: mojave.Operation) -> str:
    """Returns the status of the call and the message of its error."""
    body = json.dumps({"request": network.ledger.sign(signer, operation).data.hex()}).encode()
    call = urllib.request.Request(f"{network.url}/v1/requests", body, {"Content-Type": "application/json"})
    try:
        response = urllib.request.urlopen(call, timeout=SETUP_TIMEOUT_S)
    except urllib.error.HTTPError as error:
        response = error
    return f"{response.status}: {json.load(response).get('error', {}).get('message')}"


def main() -> tuple[bool, str]:
    with Network(3) as network:
        network.connect_ledger("gateway")
        [promoter], [shop] = network.open_accounts(1, shard=1), network.open_accounts(1, shard=2)
        [fan] = network.open_accounts(1, shard=0, balance=10_000)
        network.send_request(
            promoter, mojave.IssueTickets(1, mojave.SeatRange(1, 10, mojave.TicketTerms(1000, 0, 2000)))
        )
        purchase = mojave.PurchaseLeg(promoter.account, mojave.EventId(promoter.account, 1), mojave.AnySeats(1), 1000)
        legs = [purchase, mojave.PaymentLeg(shop.account, 150)]
        network.kill_shard(2)
        wait_or_raise(
            lambda: "shard 2" in post_request(network, fan, mojave.Transfer(shop.account, 1)),
            "the gateway to notice the outage",
        )
        result = post_request(network, fan, mojave.Cart(legs[::-1] if IS_CONTROL else legs))
        return "shard 2" in result, f"the cart gets {result}"


run_script(main)

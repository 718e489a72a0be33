"""The issuer's order rate lasts "until a day after the event's last opening time" (docs/oversubscription.md, The order
rate).

The promoter issues seats that open in an hour, sets a rate of 2 orders/s, and then postpones the opening by two
days. The whole network restarts with its clocks just after the new opening, and 400 fans order at once. The control
sets the rate after the postponement.
"""

import collections
import glob
import time

import mojave_ledger as mojave

from support.script import IS_CONTROL, PROTOCOL_VERSION, SETUP_TIMEOUT_S, get_time_ms, run_script
from support.validator_network import ENVIRONMENT, Network

PROTOCOL_5_FAILURE = r"\d{3} of 400 orders reached the issuer"
FAN_COUNT, ORDERS_PER_S, HOUR_S = 400, 2, 3600


def main() -> tuple[bool, str]:
    with Network(2, protocol_version=PROTOCOL_VERSION) as network:
        network.url, gateway = network.start_server("gateway")
        network.ledger = mojave.Ledger(network.url, network.genesis, SETUP_TIMEOUT_S)
        [promoter], fans = network.open_accounts(1, shard=0), network.open_accounts(FAN_COUNT, shard=1, balance=1000)
        event, now_ms = mojave.EventId(promoter.account, 1), get_time_ms()
        network.send_request(
            promoter,
            mojave.IssueTickets(1, mojave.SeatRange(1, 1000, mojave.TicketTerms(100, 0, 200), now_ms + HOUR_S * 1000)),
        )
        operations = [
            mojave.SetOrderLimits(1, mojave.OrderLimits(ORDERS_PER_S)),
            mojave.UpdateSeats(1, mojave.SeatSpan(1, 1000), opens_at_ms=now_ms + 49 * HOUR_S * 1000),
        ]
        for operation in operations[::-1] if IS_CONTROL else operations:
            network.send_request(promoter, operation)
        network.send_request(promoter, mojave.Transfer(fans[0].account, 0))
        time.sleep(2)

        gateway.kill()
        for shard in range(2):
            network.kill_shard(shard)
        ENVIRONMENT.update(
            LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            FAKETIME=f"+{49 * HOUR_S}",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
        )
        for shard in range(2):
            network.start_shard(shard)
        assert network.wait_until_ready(), "the validators did not restart"
        ledger = network.connect_ledger("gateway")

        def sign_request(signer: mojave.Signer, operation: mojave.Operation) -> mojave.SignedRequest:
            return ledger.sign(
                signer, operation, request_id=mojave.create_request_id(get_time_ms() + 49 * HOUR_S * 1000)
            )

        ledger.submit(sign_request(fans[0], mojave.Transfer(promoter.account, 1)))
        assert ledger.get_order_limits(event).orders_per_s == ORDERS_PER_S, "the event has lost its limits"
        requests = [
            sign_request(fan, mojave.Purchase(promoter.account, event, mojave.AnySeats(1), 100)) for fan in fans
        ]
        started_at = time.monotonic()
        counts = collections.Counter(getattr(result, "code", "settled") for result in ledger.submit_batch(requests))
        duration_s = time.monotonic() - started_at
        print(f"results after {duration_s:.1f} s: {dict(counts)}")
        assert set(counts) <= {"settled", "oversubscribed"}, "unexpected results"
        max_count = int(ORDERS_PER_S * (duration_s + 1))
        return (
            counts["settled"] <= max_count,
            f"{counts['settled']} of {FAN_COUNT} orders reached the "
            f"issuer in {duration_s:.1f} s (expected at most {max_count})",
        )


run_script(main)

"""A retry follows the return of a rejected cart's seats (docs/carts.md), also if its buyer has moved in between.

Each buyer's cart with a held seat is rejected for its payment leg while the seller's shard is paused. The buyers of
shards 2 and 3 then swap shards, and send the corrected carts. Whichever channel the seller's shard executes first has
retries whose `LegReturn` is in the other one. The control moves no bucket.
"""

import collections
import signal
import time

import mojave_ledger as mojave

from support.accounts import compute_bucket, describe_result
from support.script import IS_CONTROL, print_step, require, run_script
from support.validator_network import Network

BUYERS_PER_SHARD = 5


def main() -> tuple[bool, str]:
    with Network(4) as network:
        ledger = network.connect_ledger("gateway")
        [promoter], [shop] = network.open_accounts(1, shard=1), network.open_accounts(1, shard=0)
        groups = {shard: network.open_accounts(BUYERS_PER_SHARD, shard=shard, balance=10**4) for shard in (2, 3)}
        buyers, event = groups[2] + groups[3], mojave.EventId(promoter.account, 1)
        network.send_request(
            promoter, mojave.IssueTickets(1, mojave.SeatRange(1, 100, mojave.TicketTerms(1000, 0, 2000)))
        )
        network.send_request(promoter, mojave.SetSaleRules(1, mojave.SaleRules(4, hold_ms=600_000)))
        holds = network.settle_requests((buyer, mojave.HoldSeats(event, mojave.AnySeats(1), 1000)) for buyer in buyers)

        def sign_carts(payee: mojave.Signer) -> list[bytes]:
            legs = [mojave.PurchaseLeg(promoter.account, event, mojave.HeldSeats(hold.seats), 1000) for hold in holds]
            carts = [mojave.Cart([leg, mojave.PaymentLeg(payee.account, 150)]) for leg in legs]
            return [ledger.sign(buyer, cart) for buyer, cart in zip(buyers, carts, strict=True)]

        # The seller's offers must arrive before the payee's refusals.
        carts = sign_carts(network.create_signer(0))
        network.signal_shard(0, signal.SIGSTOP)
        ledger.submit_batch(carts, wait_for="saved")
        time.sleep(3)
        network.signal_shard(1, signal.SIGSTOP)
        network.signal_shard(0, signal.SIGCONT)
        codes = set(map(describe_result, ledger.submit_batch(carts)))
        require(codes == {"unknown_recipient"}, f"the first carts are {codes}")
        for shard, group in () if IS_CONTROL else groups.items():
            buckets = {compute_bucket(bytes.fromhex(buyer.account)) for buyer in group}
            result = network.run_command("plan", "submit", *buckets, "--to", 5 - shard)
            require(result.returncode == 0, result.stdout)
        retries = sign_carts(shop)
        results = mojave.Ledger(network.url, network.genesis, 10).submit_batch(retries, wait_for="saved")
        print_step("before the seller resumes:", dict(collections.Counter(map(describe_result, results))))
        network.signal_shard(1, signal.SIGCONT)
        counts = dict(collections.Counter(map(describe_result, ledger.submit_batch(retries))))
        print_step(
            "third carts:", dict(collections.Counter(map(describe_result, ledger.submit_batch(sign_carts(shop)))))
        )
        return set(counts) == {"settled"}, f"expected {len(buyers)} settled retries, got {counts}"


run_script(main)

"""A resend must return the recorded outcome (docs/guarantees.md). The record is on the sender's shard, which runs.

A purchase settles. The seller's shard then stops, and payments to it fill the channel. `max_channel_backlog_bytes` is
64 KiB, to need fewer payments. The control has the default limit, which those payments do not reach.
"""

import collections

import mojave_ledger as mojave

from support.accounts import describe_result
from support.script import IS_CONTROL, print_step, run_script
from support.validator_network import Network

PAYMENT_COUNT = 1680


def main() -> tuple[bool, str]:
    with Network(2, {} if IS_CONTROL else {"max_channel_backlog_bytes": 65536}) as network:
        ledger = network.connect_ledger("gateway")
        other_url, _ = network.start_server("gateway")
        [promoter], (buyer, *payers) = (
            network.open_accounts(1, shard=1),
            network.open_accounts(21, shard=0, balance=10**6),
        )
        network.send_request(
            promoter, mojave.IssueTickets(1, mojave.SeatRange(1, 100, mojave.TicketTerms(1000, 0, 2000)))
        )
        purchase = ledger.sign(
            buyer, mojave.Purchase(promoter.account, mojave.EventId(promoter.account, 1), mojave.AnySeats(1), 1000)
        )
        ledger.submit(purchase)
        network.kill_shard(1)
        filler, saved_count, refused_batch_count = mojave.Ledger(network.url, network.genesis, 15), 0, 0
        # A slow shard saves nothing either, so a local payment must settle between the refused batches.
        while saved_count < PAYMENT_COUNT and refused_batch_count < 2:
            payments = [filler.sign(payer, mojave.Transfer(promoter.account, 1)) for payer in payers * 10]
            codes = list(map(describe_result, filler.submit_batch(payments, wait_for="saved")))
            print_step(dict(collections.Counter(codes)))
            saved_count += codes.count("saved")
            refused_batch_count = 0 if "saved" in codes else refused_batch_count + 1
            network.send_request(buyer, mojave.Transfer(payers[0].account, 1))
        codes = list(map(describe_result, mojave.Ledger(other_url, network.genesis, 20).submit_batch([purchase])))
        return codes == ["settled"], f"expected ['settled'] from the resends, got {codes}"


run_script(main)

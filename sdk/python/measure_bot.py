"""Measures other callers' transfers beside one bot on a gateway of `mojave localnet`.

Usage: python measure_bot.py DIR URL sold-out|bad-signature|duplicate [BOT_CONNECTIONS]
"""

import asyncio
import itertools
import json
import multiprocessing
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import mojave_ledger as mojave

RANGE_COUNT, FAN_COUNT, BOT_REQUEST_COUNT, DURATION_S = 256, 200, 200_000, 10

directory, url, flood_kind = sys.argv[1:4]
connection_count = int(sys.argv[4]) if len(sys.argv) > 4 else 64
network = mojave.Network.load(f"{directory}/genesis.json")
registrar, treasury = (mojave.Signer.load(f"{directory}/keys/{name}.key") for name in ("registrar", "treasury"))
seller, bot, *fans = (mojave.Signer() for _ in range(FAN_COUNT + 2))
event = mojave.EventId(seller.account, 1)
order = mojave.Purchase(seller.account, event, mojave.AnySeats(1), 1)


def prepare_flood() -> list[bytes]:
    """Sells the event out, and returns the bodies of the bot's calls."""
    with mojave.Ledger(url, network) as ledger:

        def settle_operations(signer: mojave.Signer, operations: list[mojave.Operation]) -> None:
            results = ledger.submit_batch([ledger.sign(signer, operation) for operation in operations])
            assert all(isinstance(result, mojave.Outcome) for result in results), results

        wallets, terms = [seller, bot, *fans], mojave.TicketTerms(1, 0, 1)
        settle_operations(registrar, [mojave.OpenAccount(w.account, w.key.public_key) for w in wallets])
        settle_operations(treasury, [mojave.Transfer(wallet.account, 1_000_000) for wallet in wallets])
        ranges = [mojave.SeatRange(2 * index, 1, terms) for index in range(RANGE_COUNT)]
        settle_operations(seller, [mojave.IssueTickets(event.number, seats) for seats in ranges])
        settle_operations(bot, [order] * RANGE_COUNT)
        count = 1000 if flood_kind == "duplicate" else BOT_REQUEST_COUNT
        requests = [ledger.sign(bot, order).data for _ in range(count)]
    if flood_kind == "bad-signature":
        requests = [data[:-32] + bytes([data[-32] ^ 1]) + data[-31:] for data in requests]
    batches = ([data.hex() for data in requests[start : start + 1000]] for start in range(0, count, 1000))
    return [json.dumps({"requests": batch}).encode() for batch in batches]


def run_bot(bodies: list[bytes]) -> None:
    def post_batches() -> None:
        for body in next_bodies:
            call = urllib.request.Request(f"{url}/v1/batches", body, {"content-type": "application/json"})
            urllib.request.urlopen(call).read()

    next_bodies = itertools.cycle(bodies)
    with ThreadPoolExecutor(connection_count) as executor:
        for _ in range(connection_count):
            executor.submit(post_batches)


async def measure_transfers() -> list[float]:
    async def time_transfer(index: int) -> float:
        await asyncio.sleep(index * DURATION_S / FAN_COUNT)
        started_at = time.monotonic()
        try:
            await ledger.submit(ledger.sign(fans[index], mojave.Transfer(fans[index - 1].account, 1)))
        except mojave.UnresolvedError:
            return float("inf")
        return time.monotonic() - started_at

    async with await mojave.AsyncLedger.connect(url, network, timeout_s=10) as ledger:
        return sorted(await asyncio.gather(*map(time_transfer, range(FAN_COUNT))))


bot_process = multiprocessing.get_context("fork").Process(target=run_bot, args=[prepare_flood()], daemon=True)
bot_process.start()
latencies_s = asyncio.run(measure_transfers())
timeout_count = latencies_s.count(float("inf"))
p50_s, p99_s = (latencies_s[FAN_COUNT * percent // 100] for percent in (50, 99))
print(f"{flood_kind}: {timeout_count} of {FAN_COUNT} transfers timed out, p50 {p50_s:.2f} s, p99 {p99_s:.2f} s")

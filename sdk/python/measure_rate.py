"""Measures one Python process against `mojave localnet`, with signing and verification.

Usage: python measure_rate.py DIR URL [COUNT [CONCURRENCY]]
"""

import asyncio
import statistics
import sys
import threading
import time
from collections.abc import Callable

import mojave_ledger as mojave

directory, url = sys.argv[1:3]
count = int(sys.argv[3]) if len(sys.argv) > 3 else 30_000
concurrency = int(sys.argv[4]) if len(sys.argv) > 4 else 256
network = mojave.Network.load(f"{directory}/genesis.json")
treasury = mojave.Signer.load(f"{directory}/keys/treasury.key")
transfer = mojave.Transfer(network.registrar, 1)


def submit_from_threads(latencies_s: list[float]) -> None:
    def submit_repeatedly() -> None:
        for _ in range(count // concurrency):
            started_at = time.perf_counter()
            assert ledger.submit(ledger.sign(treasury, transfer)).status == "settled"
            latencies_s.append(time.perf_counter() - started_at)

    with mojave.Ledger(url, network) as ledger:
        threads = [threading.Thread(target=submit_repeatedly) for _ in range(concurrency)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()


async def submit_from_tasks(latencies_s: list[float]) -> None:
    async def submit_repeatedly() -> None:
        for _ in range(count // concurrency):
            started_at = time.perf_counter()
            assert (await ledger.submit(ledger.sign(treasury, transfer))).status == "settled"
            latencies_s.append(time.perf_counter() - started_at)

    async with await mojave.AsyncLedger.connect(url, network) as ledger:
        await asyncio.gather(*(submit_repeatedly() for _ in range(concurrency)))


def submit_one_batch(latencies_s: list[float]) -> None:
    with mojave.Ledger(url, network) as ledger:
        started_at = time.perf_counter()
        results = ledger.submit_batch([ledger.sign(treasury, transfer) for _ in range(count)])
        latencies_s += [time.perf_counter() - started_at] * count
    assert all(isinstance(result, mojave.Outcome) and result.status == "settled" for result in results)


def report_rate(name: str, submit_requests: Callable[[list[float]], None]) -> None:
    latencies_s: list[float] = []
    started_at, cpu_started_at = time.perf_counter(), time.process_time()
    submit_requests(latencies_s)
    rate = len(latencies_s) / (time.perf_counter() - started_at)
    cpu_us = 1e6 * (time.process_time() - cpu_started_at) / len(latencies_s)
    print(f"{name}: {rate:.0f}/s, {cpu_us:.0f} µs of CPU each, p50 {1000 * statistics.median(latencies_s):.1f} ms")


report_rate(f"submit from {concurrency} threads", submit_from_threads)
report_rate(f"submit from {concurrency} tasks", lambda latencies_s: asyncio.run(submit_from_tasks(latencies_s)))
report_rate("submit_batch", submit_one_batch)

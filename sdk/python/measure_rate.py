"""Measures one Python process against `mojave localnet`: python measure_rate.py DIR URL [COUNT]"""

import sys
import time

import mojave_ledger as mojave

directory, url = sys.argv[1:3]
count = int(sys.argv[3]) if len(sys.argv) > 3 else 50_000
treasury = mojave.Signer.load(f"{directory}/keys/treasury.key")
with mojave.Ledger(url, mojave.Network.load(f"{directory}/genesis.json")) as ledger:
    started_at = time.perf_counter()
    requests = [ledger.sign(treasury, mojave.Transfer(ledger.network.registrar, 1)) for _ in range(count)]
    signed_at = time.perf_counter()
    results = ledger.submit_batch(requests)
    finished_at = time.perf_counter()
assert all(isinstance(result, mojave.Outcome) and result.status == "settled" for result in results)
print(
    f"signed {count / (signed_at - started_at):.0f}/s, settled and verified {count / (finished_at - signed_at):.0f}/s, "
    f"both {count / (finished_at - started_at):.0f}/s"
)

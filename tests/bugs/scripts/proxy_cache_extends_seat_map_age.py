"""A cache that ignores `Age`, as nginx does, serves a seat map for up to twice the `max_age_ms` that its caller
allowed.

docs/availability.md lets a cache add 1 s. The control reads a map that the gateway has not cached.
"""

import re
import time
import urllib.error
import urllib.request

import mojave_ledger as mojave

from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, wait_or_raise

MAX_AGE_MS = 10_000


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network("--no-indexer", shard_count=1)
    [issuer] = deployment.open_wallets(1, 100)
    deployment.settle_operations(issuer, [mojave.IssueTickets(1, mojave.SeatRange(1, 4, mojave.TicketTerms(7, 0, 7)))])
    url = f"{deployment.url}/v1/events/{issuer.account}/1/availability?max_age_ms={MAX_AGE_MS}"

    def fetch_ages() -> tuple[int, int] | None:
        """Returns the map's age in ms and its lifetime in a cache in s, once it is 2 s old."""
        # Frequent calls would keep the gateway's map fresh.
        time.sleep(2)
        with urllib.request.urlopen(url, timeout=SETUP_TIMEOUT_S) as response:
            age_ms, cache_control = int(response.headers["Mojave-Age-Ms"]), response.headers["Cache-Control"]
        return (age_ms, int(re.findall(r"max-age=(\d+)", cache_control)[0])) if IS_CONTROL or age_ms >= 2000 else None

    age_ms, lifetime_s = wait_or_raise(fetch_ages, "a map from the gateway's cache")
    return (
        age_ms + 1000 * lifetime_s > MAX_AGE_MS + 1000,
        f"the map is {age_ms} ms old, and a cache may keep it for {lifetime_s} s more",
    )


run_scenario(run_case)

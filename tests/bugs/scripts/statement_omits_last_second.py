"""`mojave statement --until ...:59+05:45` and the next period's `--since ...:00+05:45` both omit the entries of that
second.

A day in another time zone than UTC can only be given as such times. `--control` writes the end as `:59.999`.
"""

import datetime
import time

import mojave_ledger as mojave

from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, SetupError

TIME_ZONE = datetime.timezone(datetime.timedelta(hours=5, minutes=45))


def run_case(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network(shard_count=1)
    [wallet] = deployment.open_wallets(1, 0)
    times_ms = []
    while len(times_ms) < 12:
        times_ms.append(
            deployment.settle_operations(deployment.treasury, [mojave.Transfer(wallet.account, 1)])[0].ledger_time_ms
        )
        time.sleep(0.2)
    last_second = next(time_ms for time_ms in times_ms[3:] if time_ms % 1000) // 1000

    def format_time(time_s: int, fraction: str = "") -> str:
        return datetime.datetime.fromtimestamp(time_s, TIME_ZONE).isoformat().replace("+", f"{fraction}+")

    def count_credits(*options: object) -> int:
        return deployment.run_command("statement", wallet.account, *options, "--timeout", SETUP_TIMEOUT_S).stdout.count(
            ",credit,"
        )

    until, since = format_time(last_second, ".999" if IS_CONTROL else ""), format_time(last_second + 1)
    if count_credits() != len(times_ms):
        raise SetupError("the whole statement lacks credits")
    counts = count_credits("--until", until), count_credits("--since", since)
    return sum(counts) != len(times_ms), f"--until {until} and --since {since} have {counts} of {len(times_ms)} credits"


run_scenario(run_case)

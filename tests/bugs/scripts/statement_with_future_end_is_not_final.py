"""`mojave statement --until` and the SDKs return an unfinished statement, without a notice, if its end is over 10
minutes ahead.

The end is in one hour, as the end of the current day usually is. The control also passes a start.
"""

import time

import mojave_ledger as mojave

from support.localnet import Deployment, run_scenario
from support.script import IS_CONTROL, get_time_ms


def run_test(deployment: Deployment) -> tuple[bool, str]:
    deployment.start_network()
    [wallet] = deployment.open_wallets(1, 1000)
    until_ms, since_ms = get_time_ms() + 3_600_000, 1 if IS_CONTROL else None
    options = ("--until-ms", until_ms, *(("--since-ms", since_ms) if IS_CONTROL else ()))
    command_counts, sdk_counts, notices = [], [], ""
    for _ in range(2):
        time.sleep(1)
        result = deployment.run_command("statement", wallet.account, *options, "--timeout", 30, check=False)
        command_counts.append(len(result.stdout.splitlines()) - 1 if result.returncode == 0 else None)
        notices += result.stderr
        try:
            sdk_counts.append(
                len(list(deployment.ledger.list_statement(wallet.account, since_ms=since_ms, until_ms=until_ms)))
            )
        except mojave.LedgerError:
            sdk_counts.append(None)
        deployment.settle_operations(wallet, [mojave.Transfer(deployment.treasury.account, 1)])
    print("standard error:", notices.strip() or "empty")
    has_bug = (len(set(command_counts)) > 1 and not notices) or len(set(sdk_counts)) > 1
    return has_bug, f"for one end, the command gave {command_counts} rows and the SDK {sdk_counts} (None: refused)"


run_scenario(run_test)

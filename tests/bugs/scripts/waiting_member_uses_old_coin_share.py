"""A replacement must be planned twice, because another proposal has taken its number. The new member already runs and
waits, and takes part in the second ceremony with `member approve`. After the handover, the shard must tolerate one
stopped validator.

Control: the new member restarts between the second ceremony and the handover.
"""

import re

import mojave_ledger as mojave

from support.real_network import Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, print_step, require, run_script, wait_or_raise


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        network.start_server("gateway", 8640)
        ledger = network.connect_ledger(8640)
        wallets = network.open_wallets(ledger, 2)
        # Without --key, `member replace` leaves its proposal for the operators to approve later.
        former, operator = network.replace_members(["0-3"], operator_keys=[])
        operator.wait(SETUP_TIMEOUT_S)
        new_host = network.directories["0-3"]
        network.apply_proposal("--set=fee_bps=100")
        candidate = re.findall(r"^candidate +(\S+)", network.read_log(f"{new_host}-join"), re.M)[0]
        operator = network.start_process(
            "replace", "member", "replace", candidate, "--exchange", "second", "--network", "operator"
        )
        [digest] = wait_or_raise(lambda: re.findall(r"^plan +(\S+)\n", network.read_log("replace"), re.M), "the plan")
        approvals = [
            network.start_process(
                f"approve-{host}",
                "member",
                "approve",
                "--directory",
                host,
                "--network",
                host,
                "--exchange",
                "second",
                "--plan",
                digest,
            )
            for host in network.list_hosts()
        ]
        if any(process.wait(SETUP_TIMEOUT_S) for process in approvals):
            return "in use" in network.read_log(
                f"approve-{new_host}"
            ), f"approve prints: {network.read_log(f'approve-{new_host}')[-300:]}"
        operator.wait(SETUP_TIMEOUT_S)
        if IS_CONTROL:
            network.stop_process(new_host)
            network.start_host(new_host)
        network.run_checked("proposal", "approve", "second/proposal.json", "--key", "operator")
        network.run_checked("proposal", "submit", "second/proposal.json", "--timeout", SETUP_TIMEOUT_S)
        print_step(network.run_checked("member", "status", "--wait", "--timeout", SETUP_TIMEOUT_S))
        network.remove_validator(former["0-3"], "0-3")

        def count_settled(count: int) -> int:
            for index in range(count):
                try:
                    ledger.submit(ledger.sign(wallets[0], mojave.Transfer(wallets[1].account, 1)))
                except mojave.LedgerError:
                    return index
            return count

        require(count_settled(30) == 30, "payments fail with all validators up")
        status = network.run_command("status").stdout
        print_step(status)
        network.kill_process(network.directories["0-0"])
        ledger = network.connect_ledger(8640, timeout_s=30)
        settled_count, is_accused = count_settled(60), "misbehaving" in status
        description = (
            f"the new member is {'' if is_accused else 'not '}reported as misbehaving, "
            f"and with 3 of 4 validators up {settled_count} of 60 payments settle"
        )
        return settled_count == 60 and not is_accused, description


run_script(main)

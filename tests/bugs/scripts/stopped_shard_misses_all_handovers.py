"""Shard 1 is down while all four members of shard 0 are replaced in turn. It returns with its first genesis.json, so it
knows no key of shard 0. Payments between the shards must settle.

The control replaces only three members.
"""

import json
from pathlib import Path

import mojave_ledger as mojave

from support.real_network import Network
from support.script import IS_CONTROL, require, run_script, wait_or_raise


def main() -> tuple[bool, str]:
    with Network(shard_count=2, host_count=8) as network:
        network.start_hosts()
        network.start_server("gateway", 8640)
        wallets = network.open_wallets(network.connect_ledger(8640), 16)
        network.kill_process("gateway8640")
        stopped_hosts = network.list_hosts(1)
        require(not set(stopped_hosts) & set(network.list_hosts(0)), "the shards share a host")
        for host in stopped_hosts:
            network.stop_process(host)
        genesis_path, members = Path(network.root, "operator/genesis.json"), [f"0-{index}" for index in range(4)]
        for count, validator in enumerate(members[:3] if IS_CONTROL else members, 1):
            former, operator = network.replace_members([validator])
            # The command installs a complete handover, and then waits for shard 1 in vain.
            wait_or_raise(
                lambda count=count: len(json.loads(genesis_path.read_text()).get("handovers", [])) == count,
                f"the handover of {validator}",
            )
            operator.kill()
            network.remove_validator(former[validator], validator)
        for host in stopped_hosts:
            network.start_host(host)
        network.start_server("gateway", 8641, directory="operator")
        ledger = network.connect_ledger(8641, "operator/genesis.json", timeout_s=120)
        requests = [
            ledger.sign(wallet, mojave.Transfer(wallets[index - 1].account, 1)) for index, wallet in enumerate(wallets)
        ]
        count = sum(isinstance(result, Exception) for result in ledger.submit_batch(requests))
        return count == 0, f"{count} of {len(requests)} payments have no outcome after shard 1 has returned"


run_script(main)

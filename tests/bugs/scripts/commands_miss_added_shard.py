"""`mojave member status` runs with the genesis.json from before a shard was added, and must report its handover.

The new member has never started. The control has the operator's current genesis.json.
"""

import shutil
from typing import Any

from support.real_network import Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require, run_script, wait_or_raise


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        require(network.wait_until_ready(network.add_shard()), "the added shard did not start")
        network.replace_members(["1-1"], should_start=False)
        wait_or_raise(lambda: "applied" in network.read_log(network.directories["1-1"] + "-replace"), "the handover")

        def read_report() -> Any:
            """Returns None while a shard is slow to answer. The command updates genesis.json, so it gets a new copy."""
            source = "operator/genesis.json" if IS_CONTROL else "first-genesis.json"
            shutil.copy(f"{network.root}/{source}", f"{network.root}/services/genesis.json")
            report = network.read_json("member", "status", "--timeout", SETUP_TIMEOUT_S, directory="services")
            return report if report["is_complete"] or len(report["shards"]) == 2 else None

        if wait_or_raise(read_report, "a report")["is_complete"]:
            return False, "`member status` reports is_complete, although the new member 1-1 has never started"
        return True, "`member status` reports the handover of the added shard"


run_script(main)

"""`mojave member status` runs with the genesis.json from before a shard was added, and must report its handover.

The new member has never started. The control has the operator's current genesis.json.
"""

from support.real_network import Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require, run_script, wait_or_raise

EXPECTED_FAILURE = r"`member status` reports is_complete"


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        require(network.wait_until_ready(network.add_shard()), "the added shard did not start")
        network.replace_members(["1-1"], should_start=False)
        wait_or_raise(lambda: "applied" in network.read_log(network.directories["1-1"] + "-replace"), "the handover")
        if IS_CONTROL:
            network.distribute_genesis(["services"])
        if network.read_json("member", "status", "--timeout", SETUP_TIMEOUT_S, directory="services")["is_complete"]:
            return False, "`member status` reports is_complete, although the new member 1-1 has never started"
        return True, "`member status` reports the handover of the added shard"


run_script(main)

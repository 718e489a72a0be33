"""`mojave member approve` must work on a host whose genesis.json is from before a shard was added.

The control gives each host the operator's current genesis.json.
"""

from support.real_network import Network
from support.script import IS_CONTROL, SetupError, require, run_script


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        require(network.wait_until_ready(network.add_shard()), "the added shard did not start")
        network.complete_handover(["1-0"])
        try:
            network.replace_members(["0-0"], should_update_hosts=IS_CONTROL)
        except SetupError as error:
            return False, str(error)
        return True, "every host has approved the plan"


run_script(main)

"""A gateway that has followed the replacement of every member must find the committee again after a restart.

The control gives it the current genesis.json.
"""

from support.real_network import Network, fetch_json
from support.script import IS_CONTROL, run_script, wait_or_raise, wait_until


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        network.start_server("gateway", 8640)
        for index in range(4):
            network.complete_handover([f"0-{index}"])
            wait_or_raise(
                lambda count=index + 1: len(fetch_json(8640, "/v1/network")[1].get("handovers", [])) == count,
                "the gateway's handover",
            )
        network.stop_process("gateway8640")
        if IS_CONTROL:
            network.distribute_genesis(["services"])
        network.start_server("gateway", 8640)
        path = f"/v1/accounts/{network.treasury.account}"
        is_answered = wait_until(lambda: fetch_json(8640, path)[0] == 200, 120)
        return is_answered, f"the restarted gateway answers {fetch_json(8640, path)}"


run_script(main)

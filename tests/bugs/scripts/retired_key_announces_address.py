"""The key of a retired shard's validator announces an address. The ledger must refuse it, as it does a replaced
member's.

Control: the key of a replaced member announces it.
"""

import shutil

from support.real_network import FAST_DRAIN_PARAMETERS, Network
from support.script import IS_CONTROL, print_step, require, run_script


def main() -> tuple[bool, str]:
    with Network(shard_count=2, host_count=8, parameters=FAST_DRAIN_PARAMETERS) as network:
        network.start_hosts()
        network.start_archiver()
        network.start_planner()
        shutil.copy2(f"{network.root}/{network.get_key_path('1-0')}", f"{network.root}/former.key")
        if IS_CONTROL:
            network.complete_handover(["1-0"])
        else:
            network.apply_proposal("--retire-shard=1")
            require(network.wait_until_retired(1), "shard 1 did not retire")

        def get_epoch() -> int:
            return network.read_json("status")["shards"][0]["epoch"]

        first_epoch = get_epoch()
        results = [
            network.run_command(
                "proposal", "announce", f"127.0.0.1:{port}", "--key", "former.key", directory="services"
            )
            for port in (1, 2, 3)
        ]
        print_step(results[-1].stdout)
        applied_count = sum(result.returncode == 0 for result in results)
        return (
            applied_count == 0,
            f"{applied_count} of 3 announcements were applied, and the epoch went from {first_epoch} to {get_epoch()}",
        )


run_script(main)

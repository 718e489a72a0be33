"""A new index of a network with a retired shard starts without `--archive`. It must say that it needs that option.

The control passes `--archive`.
"""

import time

from support.real_network import FAST_DRAIN_PARAMETERS, Network, fetch_json
from support.script import IS_CONTROL, require, run_script, wait_until

OBSERVATION_S = 30


def main() -> tuple[bool, str]:
    with Network(shard_count=2, host_count=8, parameters=FAST_DRAIN_PARAMETERS) as network:
        network.start_hosts()
        network.start_archiver()
        network.start_planner()
        network.apply_proposal("--retire-shard=1")
        require(network.wait_until_retired(1), "shard 1 did not retire")
        if IS_CONTROL:
            time.sleep(20)
        for host in network.list_hosts(1):
            network.kill_process(host)
        network.run_checked("proposal", "install")
        network.distribute_genesis(["services"])
        options = ["--archive", "archive"] if IS_CONTROL else []
        network.start_server("indexer", 8640, "--database", "index.sqlite", *options)
        if wait_until(
            lambda: fetch_json(8640, "/ready")[0] == 200 or "--archive" in network.read_log("indexer8640"),
            OBSERVATION_S,
        ):
            return True, "the indexer is ready, or names --archive"
        return False, f"the indexer waits without naming --archive: {network.read_log('indexer8640')[-400:]}"


run_script(main)

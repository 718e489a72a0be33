"""An indexer that has followed an added shard cannot restart while shard 0 is down, unless its genesis.json was
replaced.

The control gives the indexer the genesis.json that `proposal submit` has updated.
"""

from support.real_network import Network, fetch_json
from support.script import IS_CONTROL, run_script, wait_or_raise, wait_until

EXPECTED_FAILURE = r"shard must be below 1, got 1"


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        network.start_server("indexer", 8640, "--database", "index.sqlite")
        network.add_shard()

        def list_heights() -> list[int]:
            return [shard["height"] for shard in fetch_json(8640, "/v1/index")[1].get("shards", [])]

        wait_or_raise(lambda: any(list_heights()[1:]), "a block of the added shard in the index")
        for name in ["indexer8640", *network.list_hosts(0)]:
            network.kill_process(name)
        if IS_CONTROL:
            network.distribute_genesis(["services"])
        indexer = network.start_server("indexer", 8640, "--database", "index.sqlite")
        wait_until(lambda: indexer.poll() is not None, 120)
        return (
            indexer.poll() is None,
            f"the indexer's exit code is {indexer.poll()}: {network.read_log('indexer8640').splitlines()[-1]}",
        )


run_script(main)

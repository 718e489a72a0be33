"""An indexer that has followed an added shard cannot restart while shard 0 is down, unless its genesis.json was
replaced. It must know the added shard from its stored view, and keep running without that file too.

The control gives the indexer the genesis.json that `proposal submit` has updated.
"""

from pathlib import Path

from support.real_network import Network, fetch_json
from support.script import IS_CONTROL, run_script, wait_or_raise, wait_until


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        network.start_server("indexer", 8640, "--database", "index.sqlite")
        network.add_shard()

        def list_heights() -> list[int]:
            return [shard["height"] for shard in fetch_json(8640, "/v1/index")[1].get("shards", [])]

        wait_or_raise(lambda: any(list_heights()[1:]), "a block of the added shard in the index")
        view_path = Path(network.root, "services/known-network.json")
        wait_until(view_path.exists, 60)
        for name in ["indexer8640", *network.list_hosts(0)]:
            network.kill_process(name)
        if IS_CONTROL:
            network.distribute_genesis(["services"])
        indexer = network.start_server("indexer", 8640, "--database", "index.sqlite")
        addition_count = len(fetch_json(8640, "/v1/network")[1].get("shard_additions", []))
        if addition_count != 1:
            return False, f"it lists {addition_count} added shards: {network.read_log('indexer8640')[-300:]}"

        network.kill_process("indexer8640")
        view_path.unlink()
        indexer = network.start_server("indexer", 8640, "--database", "index.sqlite")
        statuses = [fetch_json(8640, path, 60)[0] for path in ("/v1/index", "/ready", "/metrics", "/v1/changes")]
        for host in network.list_hosts(0):
            network.start_host(host)
        is_ready = wait_until(lambda: indexer.poll() is not None or fetch_json(8640, "/ready")[0] == 200)
        return (
            is_ready and indexer.poll() is None and 0 not in statuses,
            f"statuses {statuses}, exit code {indexer.poll()}: {network.read_log('indexer8640').splitlines()[-1]}",
        )


run_script(main)

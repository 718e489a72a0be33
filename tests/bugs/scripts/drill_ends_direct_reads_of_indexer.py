"""A drill with production's keys has written to production's archive. `indexer --archive` must still read from there.

The validators have neither the first blocks nor the archive, so only direct reads fill the index. The control has no
drill.
"""

import glob
import os
import shutil

from support.host_network import Network, describe_command, settle_transfers
from support.script import IS_CONTROL, require, run_script, wait_until


def run_drill(network: Network) -> None:
    """Restores and runs the stopped `network`, and then puts its earlier directories back."""
    directories = [network.directory, *map(network.get_host_directory, range(4))]
    for directory in directories:
        shutil.copytree(directory, f"{directory}.production")
    result = network.run_restore()
    require(result.returncode == 0, describe_command(result))
    network.start_archiver()
    require(network.start_hosts(), "the drill's validators did not become ready")
    network.open_accounts(network.start_server().client, [7])
    network.wait_for_archive()
    network.stop_hosts()
    network.stop_process(network.archiver)
    for directory in directories:
        shutil.rmtree(directory)
        os.rename(f"{directory}.production", directory)


def main() -> tuple[bool, str]:
    with Network(1, "[parameters]\nsnapshot_interval_ms=300\n") as network:
        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        gateway = network.start_server()
        sender, recipient = network.open_accounts(gateway.client, [0, 1], 1000)
        settle_transfers(gateway.client, sender, recipient, 1, 5)
        # A restart executes the blocks since the last snapshot again, so those must be later ones.
        settle_transfers(gateway.client, sender, sender, 1, 20, 0.1)
        network.wait_for_archive()
        network.stop_hosts()
        for process in (network.archiver, gateway):
            network.stop_process(process)
        if not IS_CONTROL:
            run_drill(network)
        for path in glob.glob(f"{network.root}/h*/validators/*/data/archive/*"):
            os.remove(path)
        location, network.archive = network.archive, None
        require(network.start_hosts(), "production's validators did not become ready")
        indexer = network.start_server("indexer", "--archive", location, "--database", f"{network.root}/index.sqlite")

        def read_changes() -> list[int]:
            page = indexer.client.call_json(f"/v1/accounts/{recipient.id.hex()}/statement?limit=100")
            return sorted(change for entry in page.get("items", []) if (change := int(entry["balance_change"])))

        expected = [1] * 5 + [1000]
        wait_until(lambda: indexer.poll() is not None or read_changes() == expected)
        changes = read_changes()
        return changes == expected, f"expected {expected}, got {changes}: {network.read_log(indexer.log_name)[-300:]}"


run_script(main)

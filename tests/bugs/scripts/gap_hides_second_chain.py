"""An archive has one chain before a gap, and another after it. A rehearsal must report the discarded blocks of the
first.

The hosts run from old disks with a second archive, and the script joins the two as a lost segment would. In the control
the commits of the second chain stay in place of its checkpoints, and reach back to the first.
"""

import json
import os
import shutil

from support.host_network import Network, copy_data_directories, put_back_data_directories, settle_transfers
from support.script import IS_CONTROL, require, run_script, wait_or_raise

EXPECTED_FAILURE = r"shows no fork, and keeps the second chain"


def get_first_height(segment_path: str) -> int:
    return int(os.path.basename(segment_path).split("-")[0])


def main() -> tuple[bool, str]:
    with Network(1, "[parameters]\nsnapshot_interval_ms=300\n") as network:
        require(network.start_hosts(), "the validators did not become ready")
        gateway = network.start_server()
        sender, recipient = network.open_accounts(gateway.client, [0, 1], 1000)
        network.stop_hosts()
        copy_data_directories(network, [0])
        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        settle_transfers(gateway.client, sender, recipient, 900, 1)
        network.wait_for_archive()
        network.stop_hosts()
        for process in (network.archiver, gateway):
            network.stop_process(process)
        first_chain_paths, last_height = network.list_segments(0), network.get_archived_height(0)

        put_back_data_directories(network, [0])
        network.archive = f"{network.root}/second"
        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        client = network.start_server().client

        def find_gap_end() -> int | None:
            settle_transfers(client, sender, sender, 1, 1)
            return next(
                (height for height in map(get_first_height, network.list_segments(0)) if height > last_height + 1), None
            )

        gap_end = wait_or_raise(find_gap_end, "a segment after the first chain")

        def has_later_checkpoint() -> bool:
            settle_transfers(client, sender, sender, 1, 1)
            return any(get_first_height(path) > gap_end for path in network.list_objects("inputs/0/checkpoints/*/*/*"))

        # A start stores a checkpoint.
        network.stop_process(network.archiver)
        network.start_archiver()
        wait_or_raise(has_later_checkpoint, "a checkpoint after the gap")
        network.wait_for_archive()
        network.stop_hosts()
        network.stop_process(network.archiver)
        for path in network.list_segments(0):
            if get_first_height(path) < gap_end:
                os.remove(path)
        for path in network.list_objects("inputs/0/checkpoints/*/*/*" if IS_CONTROL else "inputs/0/c*/*/*/*"):
            if IS_CONTROL or get_first_height(path) < gap_end:
                os.remove(path)
        directory = os.path.dirname(network.list_segments(0)[0])
        for path in first_chain_paths:
            shutil.copy(path, directory)
        report = json.loads(network.rehearse_restore("--json", "--max-discarded-blocks", 10000).stdout)["shards"][0]
        return report["has_fork"] or report["height"] <= last_height, (
            f"the rehearsal shows {'a' if report['has_fork'] else 'no'} fork, and keeps the "
            f"{'second' if report['height'] > last_height else 'first'} chain up to block {report['height']}"
        )


run_script(main)

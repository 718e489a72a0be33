"""At light load, the archiver must store no checkpoint before the blocks up to it. A restore would keep that gap.

Each start of the archiver stores a checkpoint. The control has no load at those starts.
"""

import os

from support.host_network import Network, TransferLoad
from support.script import IS_CONTROL, require, run_script, wait_or_raise, wait_until

START_COUNT = 3


def main() -> tuple[bool, str]:
    with Network(1, "[parameters]\nsnapshot_interval_ms=300\n") as network:

        def find_checkpoint_height() -> int:
            paths = network.list_objects("inputs/0/checkpoints/*/*/*")
            return max((int(os.path.basename(path).split("-")[0]) for path in paths), default=0)

        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        gateway = network.start_server()
        load = TransferLoad(gateway.port, network.open_accounts(gateway.client, [0, 1], 10**6), 1, 1, 0.02)
        wait_or_raise(find_checkpoint_height, "the first checkpoint")
        if IS_CONTROL:
            load.stop()
        heights = []
        for _ in range(0 if IS_CONTROL else START_COUNT):
            network.stop_process(network.archiver)
            previous_height = find_checkpoint_height()
            network.start_archiver()
            is_stored = wait_until(lambda height=previous_height: find_checkpoint_height() > height, interval_s=0.02)
            require(is_stored, "the archiver has stored no checkpoint")
            heights.append((find_checkpoint_height(), network.get_archived_height(0)))
        network.wait_for_archive()
        heights.append((find_checkpoint_height(), network.get_archived_height(0)))
        return all(checkpoint <= block for checkpoint, block in heights), f"the checkpoints and blocks end at {heights}"


run_script(main)

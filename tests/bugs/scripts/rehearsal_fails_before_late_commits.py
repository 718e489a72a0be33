"""The archive gets further blocks during a rehearsal, and the commits of earlier ones only after its first wait.

The rehearsal must wait again, and pass. The script adds the objects in place of an archiver. In the control, the
commits arrive during the first wait.
"""

import os
import shutil

from support.host_network import Network, settle_transfers
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require, run_script, wait_or_raise


def main() -> tuple[bool, str]:
    with Network() as network:
        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        gateway = network.start_server()
        sender, recipient = network.open_accounts(gateway.client, [0, 1], 1000)
        network.wait_for_archive()
        early_segments = network.list_segments(0)
        settle_transfers(gateway.client, sender, recipient, 1, 1)
        network.wait_for_archive()
        network.stop_hosts()
        network.stop_process(network.archiver)
        segment_paths = sorted(set(network.list_segments(0)) - set(early_segments))
        input_paths = network.list_objects("inputs")
        for path in segment_paths + input_paths:
            shutil.move(path, f"{network.root}/late-{os.path.basename(path)}")

        arguments = ["restore", "--dry-run", "--directory", network.directory, "--archive", network.archive]
        rehearsal = network.spawn_process("rehearsal", arguments)
        for wait_index, paths in enumerate([input_paths] if IS_CONTROL else [segment_paths, input_paths]):
            wait_or_raise(
                lambda count=wait_index: (
                    network.read_log("rehearsal").count("Waiting for the archiver") > count
                    or rehearsal.poll() is not None
                ),
                "the next wait of the rehearsal",
            )
            for path in paths:
                shutil.move(f"{network.root}/late-{os.path.basename(path)}", path)
        exit_code = rehearsal.wait(SETUP_TIMEOUT_S)
        return exit_code == 0, f"the rehearsal exits with {exit_code}: {network.read_log('rehearsal')[-400:]}"


run_script(main)

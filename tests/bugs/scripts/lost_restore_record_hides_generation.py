"""The store loses the records of a restore and of a handover, as when its mount is missing while they are written.

A rehearsal with the genesis.json from before that restore must fail, and not pass without the later payments.
`archive verify` must name both records, and an archiver must store them again. The control loses nothing.
"""

import os
import shutil

from support.host_network import Network, describe_command, settle_transfers
from support.script import IS_CONTROL, print_step, require, run_script, wait_until


def main() -> tuple[bool, str]:
    with Network() as network:
        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        gateway = network.start_server()
        (account,) = network.open_accounts(gateway.client, [0], 1000)
        network.wait_for_archive()
        shutil.copytree(network.directory, backup_directory := f"{network.root}/backup")
        network.stop_process(gateway)
        network.stop_hosts()
        network.stop_process(network.archiver)
        result = network.run_restore()
        require(result.returncode == 0, describe_command(result))
        network.start_archiver()
        require(network.start_hosts(), "the restored validators did not become ready")
        network.replace_host(3, "successor", range(3), 26100)
        settle_transfers(network.start_server().client, network.treasury, account, 1, 3)
        network.wait_for_archive()
        network.kill_process(network.archiver)

        def list_records() -> list[str]:
            paths = network.list_objects("restores/*") + network.list_objects("handovers/*")
            # The name of an unfinished write has a `#`.
            return [path for path in paths if "#" not in path]

        require(len(list_records()) == 2, f"expected two records, got {list_records()}")
        for path in [] if IS_CONTROL else list_records():
            os.remove(path)
        rehearsal = network.run_command(
            "restore", "--dry-run", "--directory", backup_directory, "--archive", network.archive
        )
        print_step("rehearsal:", describe_command(rehearsal))
        verification = network.run_client_command("archive", "verify", "--archive", network.archive)
        print_step("verification:", describe_command(verification))
        is_refused = rehearsal.returncode != 0 and "restore 1, which genesis.json lacks" in rehearsal.stderr
        reported_count = verification.stdout.count("record of")
        if not is_refused or reported_count != (0 if IS_CONTROL else 2):
            return False, f"the rehearsal exits with {rehearsal.returncode}, and {reported_count} records are reported"

        # A start stores both with its first segment. A running archiver must do so too.
        network.start_archiver()
        for _ in range(2):
            if not wait_until(lambda: len(list_records()) == 2):
                return False, f"the archiver has stored only {list_records()}"
            for path in list_records():
                os.remove(path)
        return True, "the loss is reported and repaired"


run_script(main)

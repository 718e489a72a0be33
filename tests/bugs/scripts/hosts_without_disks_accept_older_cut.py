"""Every disk is lost, and the plan's signer removes the newest objects of the archive. The hosts install that older
cut.

They see what an honest restore after an earlier loss shows them, so no check of theirs can refuse it. The control
removes nothing.
"""

import shutil

from support.host_network import Network, describe_command, settle_transfers
from support.script import IS_CONTROL, print_step, require, run_script

EXPECTED_FAILURE = r"the hosts have installed a cut without the archived payment"


def main() -> tuple[bool, str]:
    with Network() as network:
        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        gateway = network.start_server()
        sender, recipient = network.open_accounts(gateway.client, [0, 1], 1000)
        network.wait_for_archive()
        network.stop_process(network.archiver)
        shutil.copytree(network.archive, f"{network.root}/older")
        network.start_archiver()
        settle_transfers(gateway.client, sender, recipient, 1, 1)
        network.wait_for_archive()
        network.kill_hosts()
        for process in (network.archiver, gateway):
            network.kill_process(process)
        for host in range(4):
            network.delete_data(host)
        if not IS_CONTROL:
            shutil.rmtree(network.archive)
            shutil.move(f"{network.root}/older", network.archive)
        result = network.run_restore("--max-discarded-blocks", 1000)
        print_step(describe_command(result))
        if result.returncode:
            return not IS_CONTROL, "the hosts have refused the plan"
        network.start_archiver()
        require(network.start_hosts(), "the restored validators did not become ready")
        has_payment = network.start_server().client.get_balance(recipient) == 1001
        return (
            has_payment,
            f"the hosts have installed a cut {'with' if has_payment else 'without'} the archived payment",
        )


run_script(main)

"""Host 3 misses a lossless restore and stays stopped. It takes part in the next one with its old directory.

In the control, it takes part in both.
"""

from support.host_network import Network, describe_command, settle_transfers
from support.script import IS_CONTROL, require, run_script


def main() -> tuple[bool, str]:
    with Network(2) as network:
        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        sender, recipient = network.open_accounts(network.start_server().client, [0, 1], 1000)
        network.wait_for_archive()
        network.stop_hosts()
        network.stop_process(network.archiver)
        result = network.run_restore() if IS_CONTROL else network.run_restore("--exclude", "0-3,1-3", hosts=range(3))
        require(result.returncode == 0, describe_command(result))
        network.start_archiver()
        require(network.start_hosts(range(3)), "the restored validators did not become ready")
        settle_transfers(network.start_server().client, sender, recipient, 1, 3)
        network.stop_hosts()
        network.stop_process(network.archiver)
        result = network.run_restore()
        return result.returncode == 0, f"the second plan has {describe_command(result)}"


run_script(main)

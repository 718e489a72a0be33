"""After an activation, the archive has every block and a checkpoint of each shard, but no commit that continues those.

Validators must keep refusing the new operations, a new archiver must not report the blocks as restorable, and the
replay of entries must stay possible. The control's archive is complete, so that validators accept those operations.
"""

import glob
import re
import shutil
import time

from support.host_network import HttpClient, Network, describe_command, settle_transfers
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require, run_script, wait_or_raise, wait_until

METRICS_PORT = 25000
# Longer than the interval between a validator's reads of the archive.
GATE_TIMEOUT_S = 12


def read_recovery_heights() -> list[float]:
    text = HttpClient(METRICS_PORT, 6).call_raw("/metrics")[1].decode()
    return [float(value) for value in re.findall(r"^mojave_archiver_recovery_height{.*} (\S+)", text, re.M)]


def main() -> tuple[bool, str]:
    with Network(2, "protocol_version=4\n") as network:
        own_archive, complete_archive = network.archive, f"{network.root}/complete"
        require(network.start_hosts(), "the validators did not become ready")
        network.archive = complete_archive
        network.start_archiver()
        gateway = network.start_server()
        sender, recipient = network.open_accounts(gateway.client, [0, 1], 1000)
        network.require_client_command("protocol", "activate", 6)
        settle_transfers(gateway.client, sender, recipient, 1, 5)
        network.wait_for_archive()

        def count_closed_gates() -> int:
            return len(glob.glob(f"{network.root}/h*/validators/*/data/awaits-checkpoints.json"))

        def settle_unique_reference() -> None:
            arguments = ("--from", "treasury", "--to", sender.id.hex(), "--amount", 1, "--timeout", SETUP_TIMEOUT_S)
            network.require_client_command("transfer", *arguments, "--reference", "order-1", "--unique-reference")

        wait_or_raise(lambda: count_closed_gates() == 8, "the activation on every validator")
        if IS_CONTROL:
            wait_or_raise(lambda: network.list_objects("restorable-*"), "the record of a consistent cut")
        network.stop_process(network.archiver)
        omitted_names = () if IS_CONTROL else ("commits", "restorable-*")
        shutil.copytree(complete_archive, own_archive, ignore=shutil.ignore_patterns(*omitted_names))
        network.archive = own_archive
        if IS_CONTROL:
            settle_unique_reference()
            return wait_until(lambda: count_closed_gates() == 0), f"{count_closed_gates()} gates are closed"
        time.sleep(GATE_TIMEOUT_S)
        closed_count = count_closed_gates()

        network.kill_hosts()
        network.start_archiver("--metrics-listen", f"127.0.0.1:{METRICS_PORT}")
        time.sleep(5)
        heights = wait_or_raise(read_recovery_heights, "the archiver's metrics")
        network.stop_process(network.archiver)
        for host in range(4):
            network.delete_data(host)
        directories = [network.get_host_directory(host) for host in range(4)]
        with open(nonces_path := f"{network.root}/nonces.txt", "w") as file:
            file.writelines(network.require_command("restore-nonces", "--directory", path) for path in directories)
        options = ("--nonces", nonces_path, "--archive", network.archive, "--max-discarded-blocks", 1000)
        results = [network.run_command("restore", "--directory", path, *options) for path in directories]
        balance = None
        if not any(result.returncode for result in results):
            shutil.copy(f"{directories[0]}/genesis.json", network.directory)
            network.start_archiver()
            require(network.start_hosts(), "the restored validators did not become ready")
            balance = network.start_server().client.get_balance(recipient)
            settle_unique_reference()
        return (closed_count, max(heights), balance) == (8, 0, 1005), (
            f"{closed_count} of 8 gates are closed, the recovery heights are {heights}, and the balance is {balance} "
            f"after a restore with {describe_command(results[0])[:300]}"
        )


run_script(main)

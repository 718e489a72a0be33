"""Under protocol 4, a drill with production's keys has written to production's archive. Production's
`archive snapshot` must still succeed.

The control has no drill.
"""

import os
import shutil
from pathlib import Path

from support.host_network import Network, describe_command
from support.script import IS_CONTROL, require, run_script

EXPECTED_FAILURE = r"genesis.json lacks restore 1"


def run_network(network: Network, bucket: int) -> None:
    """Starts `network`, archives the opening of an account in `bucket`, and stops it."""
    network.start_archiver()
    require(network.start_hosts(), "the validators did not become ready")
    gateway = network.start_server()
    network.open_accounts(gateway.client, [bucket])
    network.wait_for_archive()
    network.kill_process(gateway)
    network.stop_hosts()
    network.stop_process(network.archiver)


def run_drill(network: Network) -> None:
    hosts = [*map(network.get_host_directory, range(4))]
    for directory in (network.directory, *hosts):
        shutil.copytree(directory, f"{directory}.production")
    nonces = "".join(network.require_command("restore-nonces", "--directory", host) for host in hosts)
    Path(network.root, "nonces.txt").write_text(nonces)
    for host in hosts:
        network.require_command("restore", "--nonces=nonces.txt", "--archive", network.archive, "--directory", host)
    shutil.copy(f"{hosts[0]}/genesis.json", network.directory)
    run_network(network, 2)
    for directory in (network.directory, *hosts):
        shutil.rmtree(directory)
        os.rename(f"{directory}.production", directory)


def main() -> tuple[bool, str]:
    with Network(1, "protocol_version=4\n") as network:
        run_network(network, 1)
        if not IS_CONTROL:
            run_drill(network)
        network.start_archiver()
        require(network.start_hosts(), "production's validators did not become ready")
        credential_path = f"{network.root}/archiver-{network.id.hex()[:8]}.credential.key"
        result = network.run_client_command(
            "archive", "snapshot", "--archive", network.archive, "--credential", credential_path
        )
        return result.returncode == 0, f"archive snapshot: {describe_command(result)}"


run_script(main)

"""A store answers each read of an object after 12 s. `archive verify` must take longer, and pass.

The control's store answers after 1 s.
"""

from support.host_network import Network, describe_command
from support.s3_server import S3Server
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require, run_script

EXPECTED_FAILURE = r"the store has not answered within 10 s"


def main() -> tuple[bool, str]:
    server = S3Server()
    with Network(1) as network:
        network.archive, network.environment = "s3://bucket/ledger", server.list_variables()
        network.start_archiver()
        require(network.start_hosts(), "the validators did not become ready")
        network.open_accounts(network.start_server().client, [1])
        network.wait_for_archive()
        server.read_delay_s = 1 if IS_CONTROL else 12
        result = network.run_client_command(
            "archive", "verify", "--archive", network.archive, timeout_s=2 * SETUP_TIMEOUT_S
        )
        return result.returncode == 0, f"archive verify: {describe_command(result)}"


run_script(main)

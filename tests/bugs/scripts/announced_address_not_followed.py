"""Two hosts change their addresses one after the other, exactly as "Change an address" of docs/reconfiguration.md says.

While the second one is stopped, 3 of the 4 validators are up, so its announcement and a gateway must work.
Control: the first host's genesis.json is copied everywhere in between, which that procedure does not mention.
"""

import shutil
import time

from support.real_network import Network, fetch_json
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, print_step, require, run_script, wait_or_raise


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        network.start_server("gateway", 8640)
        first_host, second_host = network.directories["0-0"], network.directories["0-1"]
        network.announce_address("0-0")
        require(network.wait_until_ready(), "validator 0-0 did not return")
        if IS_CONTROL:
            for directory in ("services", second_host):
                shutil.copy(f"{network.root}/{first_host}/genesis.json", f"{network.root}/{directory}")
        time.sleep(3)
        network.stop_process(second_host)
        path = f"/v1/accounts/{network.treasury.account}?timeout_ms=10000"
        wait_or_raise(lambda: fetch_json(8640, path)[0] == 200, "a quorum of the shard")
        network.start_server("gateway", 8642)
        read_status = fetch_json(8642, path, SETUP_TIMEOUT_S)[0]
        options = ["--credential", "services/credential.key", "--timeout", "10"]
        installation = network.run_command("proposal", "install", *options, directory=second_host)
        announcement = network.run_command(
            "proposal",
            "announce",
            f"127.0.0.1:{network.allocate_ports()}",
            "--key",
            network.get_key_path("0-1"),
            *options,
            directory=second_host,
        )
        print_step("proposal install:", installation.stdout.strip())
        print_step("proposal announce:", announcement.stdout.strip())
        description = (
            f"with 3 of 4 validators up, a newly started gateway reads "
            f"with status {read_status}, `proposal install` exits with "
            f"{installation.returncode}, and the second `proposal announce` with {announcement.returncode}"
        )
        return (read_status, installation.returncode, announcement.returncode) == (200, 0, 0), description


run_script(main)

"""A credential is revoked after shard 1 has retired. Shard 1's validators still run, and must refuse it.

--control revokes it before the retirement.
"""

import json
import os
import shutil
import time
from typing import Any

from support.real_network import SHORT_RETENTION, Network
from support.script import IS_CONTROL, print_step, require, run_script

EXPECTED_FAILURE = r"reads the heights \[[1-9]"


def main() -> tuple[bool, str]:
    with Network(shard_count=2, parameters=SHORT_RETENTION) as network:
        network.start_hosts()
        network.start_archiver()
        network.start_planner()
        network.start_server("gateway", 8640)
        network.open_wallets(network.connect_ledger(8640), 10)
        os.mkdir(f"{network.root}/partner")
        shutil.copy(f"{network.root}/first-genesis.json", f"{network.root}/partner/genesis.json")
        network.run_checked("credential", "issue", "partner", "--output", "partner/credential.key")

        def revoke_credential() -> Any:
            return print_step(network.run_checked("credential", "revoke", "partner/credential.key"))

        if IS_CONTROL:
            revoke_credential()
        network.apply_proposal("--retire-shard=1")
        require(network.wait_until_retired(1), "shard 1 did not retire")
        time.sleep(3)
        if not IS_CONTROL:
            revoke_credential()
        time.sleep(5)
        # Shard 0 would refuse the credential and so end the command. The client gets unused ports for it.
        with open(f"{network.root}/partner/genesis.json") as file:
            genesis = json.load(file)
        for index, validator in enumerate(genesis["committees"][0]["validators"]):
            validator["address"] = f"127.0.0.1:{9000 + index}"
        with open(f"{network.root}/partner/genesis.json", "w") as file:
            json.dump(genesis, file)
        status = network.run_command("status", "--timeout", 15, directory="partner").stdout
        print_step(status)
        report = (
            network.read_json("status", "--timeout", 15, directory="partner")
            if "revoked" not in status
            else {"shards": []}
        )
        heights = [shard.get("height") for shard in report["shards"] if shard["shard"] == 1]
        return not any(
            heights
        ), f"with the revoked credential, `status` reads the heights {heights} from shard 1 (expected a refusal)"


run_script(main)

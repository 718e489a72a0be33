"""A credential is revoked after shard 1 has retired. Shard 1's validators still run, and must refuse it.

--control revokes it before the retirement.
"""

import json
import os
import shutil
import time

from support.real_network import FAST_DRAIN_PARAMETERS, Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require, run_script, wait_or_raise, wait_until


def main() -> tuple[bool, str]:
    with Network(shard_count=2, parameters=FAST_DRAIN_PARAMETERS) as network:
        network.start_hosts()
        network.start_archiver()
        network.start_planner()
        os.mkdir(f"{network.root}/partner")
        shutil.copy(f"{network.root}/first-genesis.json", f"{network.root}/partner/genesis.json")
        network.run_checked("credential", "issue", "partner", "--output", "partner/credential.key")

        def revoke_credential() -> None:
            network.run_checked("credential", "revoke", "partner/credential.key", "--timeout", SETUP_TIMEOUT_S)

        if IS_CONTROL:
            revoke_credential()
        network.apply_proposal("--retire-shard=1")
        require(network.wait_until_retired(1), "shard 1 did not retire")
        time.sleep(3)
        if not IS_CONTROL:
            revoke_credential()
        # Shard 0 would refuse the credential and so end the command. The client gets unused ports for it.
        with open(f"{network.root}/partner/genesis.json") as file:
            genesis = json.load(file)
        for index, validator in enumerate(genesis["committees"][0]["validators"]):
            validator["address"] = f"127.0.0.1:{9000 + index}"
        with open(f"{network.root}/partner/genesis.json", "w") as file:
            json.dump(genesis, file)

        def read_result() -> str | None:
            output = network.run_command("status", "--json", "--timeout", 10, directory="partner").stdout
            if "revoked" in output:
                return "a refusal"
            report = json.JSONDecoder().raw_decode(output[output.index("{") :])[0]
            height = report["shards"][1].get("height")
            return f"the height {height}" if height else None

        # A revocation reaches every shard only after the command has ended.
        wait_until(lambda: read_result() == "a refusal", 90)
        result = wait_or_raise(read_result, "an answer of shard 1")
        return result == "a refusal", f"with the revoked credential, `status` gets {result} from shard 1"


run_script(main)

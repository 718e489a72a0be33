"""1-3 is down while its shard drains and retires, and a credential is revoked. It returns after the other validators
of that shard have stopped, and must refuse that credential.

The control revokes it before 1-3 stops.
"""

import json
from pathlib import Path

from support.real_network import FAST_DRAIN_PARAMETERS, Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require, run_script, wait_until


def main() -> tuple[bool, str]:
    with Network(shard_count=1, parameters=FAST_DRAIN_PARAMETERS) as network:
        network.start_hosts()
        # An added shard has hosts of its own.
        require(network.wait_until_ready(network.add_shard()), "the added shard did not start")
        network.start_archiver()
        network.start_planner()
        # The client reaches only shard 1, since the refusals of shard 0 would end its command.
        genesis = json.loads(Path(network.root, "operator/genesis.json").read_text())
        for index, validator in enumerate(genesis["committees"][0]["validators"]):
            validator["address"] = f"127.0.0.1:{9000 + index}"
        Path(network.root, "partner").mkdir()
        Path(network.root, "partner/genesis.json").write_text(json.dumps(genesis))
        network.run_checked("credential", "issue", "partner", "--output", "partner/credential.key")
        absent_host = network.directories["1-3"]

        def revoke_credential() -> None:
            network.run_checked("credential", "revoke", "partner/credential.key", "--timeout", SETUP_TIMEOUT_S)

        def is_refused() -> bool:
            network.run_command("status", "--timeout", 3, directory="partner")
            lines = network.read_log(absent_host).splitlines()
            return any("refused a client's credential" in line and "Revoked" in line for line in lines)

        if IS_CONTROL:
            revoke_credential()
            require(wait_until(is_refused, 90), "the revocation did not reach 1-3")
        network.stop_process(absent_host)
        network.apply_proposal("--retire-shard=1")
        require(network.wait_until_retired(1), "shard 1 did not retire")
        if not IS_CONTROL:
            revoke_credential()
        for validator in ("1-0", "1-1", "1-2"):
            network.stop_process(network.directories[validator])
        network.start_host(absent_host)
        if wait_until(is_refused, 90):
            return True, "the returning validator refuses the revoked credential"
        return False, "the returning validator accepts the revoked credential"


run_script(main)

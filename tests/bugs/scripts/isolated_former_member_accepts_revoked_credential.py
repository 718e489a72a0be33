"""0-3 is down while all four members are replaced, and a credential is revoked. It returns with its first
genesis.json, which lists no running member, and must refuse that credential.

The control revokes it before 0-3 stops.
"""

import json
from pathlib import Path

from support.real_network import Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require, run_script, wait_until

EXPECTED_FAILURE = r"accepts the revoked credential"


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        # The client reaches only the former 0-3, since the refusals of the others would end its command.
        genesis = json.loads(Path(network.root, "first-genesis.json").read_text())
        for index, validator in enumerate(genesis["committees"][0]["validators"][:3]):
            validator["address"] = f"127.0.0.1:{9000 + index}"
        Path(network.root, "partner").mkdir()
        Path(network.root, "partner/genesis.json").write_text(json.dumps(genesis))
        network.run_checked("credential", "issue", "partner", "--output", "partner/credential.key")
        former_host = network.directories["0-3"]

        def revoke_credential() -> None:
            network.run_checked("credential", "revoke", "partner/credential.key", "--timeout", SETUP_TIMEOUT_S)

        def is_refused() -> bool:
            network.run_command("status", "--timeout", 3, directory="partner")
            lines = network.read_log(former_host).splitlines()
            return any("refused a client's credential" in line and "Revoked" in line for line in lines)

        if IS_CONTROL:
            revoke_credential()
        network.stop_process(former_host)
        _, operator = network.replace_members(["0-3"])
        require(operator.wait(SETUP_TIMEOUT_S) == 0, "`member replace` has failed")
        for validator in ("0-2", "0-1", "0-0"):
            network.complete_handover([validator])
        if not IS_CONTROL:
            revoke_credential()
        network.start_host(former_host)
        if wait_until(is_refused, 90 if IS_CONTROL else 20):
            return True, "the former member refuses the revoked credential"
        return False, "the former member accepts the revoked credential"


run_script(main)

"""A credential is revoked after a member was replaced. That member still runs, and must refuse it, also once it has
restarted without its peers.

The control revokes it before the handover.
"""

import json
from pathlib import Path

from support.real_network import Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require, run_script, wait_or_raise, wait_until


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        # The client reaches only 0-3, since the refusals of the others would end its command.
        genesis = json.loads(Path(network.root, "first-genesis.json").read_text())
        for index, validator in enumerate(genesis["committees"][0]["validators"][:3]):
            validator["address"] = f"127.0.0.1:{9000 + index}"
        Path(network.root, "partner").mkdir()
        Path(network.root, "partner/genesis.json").write_text(json.dumps(genesis))
        network.run_checked("credential", "issue", "partner", "--output", "partner/credential.key")

        def count_refusals() -> int:
            network.run_command("status", "--timeout", 3, directory="partner")
            lines = network.read_log(former_host).splitlines()
            return sum("refused a client's credential" in line and "Revoked" in line for line in lines)

        former_host = network.directories["0-3"]
        require(count_refusals() == 0, "the valid credential is refused")
        if IS_CONTROL:
            network.run_checked("credential", "revoke", "partner/credential.key")
        _, operator = network.replace_members(["0-3"])
        require(operator.wait(SETUP_TIMEOUT_S) == 0, "`member replace` has failed")
        if not IS_CONTROL:
            network.run_checked("credential", "revoke", "partner/credential.key")
        if not wait_until(count_refusals, 90):
            return False, "the former member accepts the revoked credential"

        path = Path(network.root, former_host, "validators/0-3/data/access-reports.json")

        def count_stored_revocations() -> int:
            reports = json.loads(path.read_text()) if path.exists() else {}
            return sum(len(report["rules"]["revoked_credentials"]) for report in reports.values())

        wait_or_raise(lambda: count_stored_revocations() >= 2, "the stored reports")
        for host in [former_host, *network.list_hosts()]:
            network.stop_process(host)
        Path(network.root, f"{former_host}.log").unlink()
        network.start_host(former_host)
        if not wait_until(count_refusals, 90):
            return False, "after a restart, the former member accepts the revoked credential"
        return True, "the former member refuses the revoked credential"


run_script(main)

"""The operator key is replaced while shard 1 has no quorum, and the services get credentials of the new key.
The archiver and the indexer must keep serving shard 0, and continue with shard 1 when it returns.

Control: shard 1 stops only after it has applied the proposal.
"""

import os
import time

from support.real_network import Network, fetch_json
from support.script import IS_CONTROL, print_step, run_script, wait_until


def main() -> tuple[bool, str]:
    with Network(shard_count=2, host_count=8) as network:
        network.start_hosts()

        def stop_shard() -> None:
            for host in network.list_hosts(1)[:2]:
                network.kill_process(host)

        if not IS_CONTROL:
            stop_shard()
        network.run_setup("keygen", "role", "operator/keys/new.key")
        network.apply_proposal(
            "--operator-keys=new", extra_keys=["new"], options=["--credential", "services/credential.key"]
        )
        time.sleep(3)
        if IS_CONTROL:
            stop_shard()
        network.distribute_genesis(["services", *network.list_hosts()])
        for name, options in (("credential", []), ("archiver", ["--archiver"])):
            os.remove(f"{network.root}/services/{name}.key")
            network.run_checked(
                "credential", "issue", name, "--from", "new", *options, "--output", f"services/{name}.key"
            )
        network.start_archiver()
        network.start_server("indexer", 8641, "--database", "index.sqlite")
        names = ("archiver", "indexer8641")

        def list_exit_codes() -> list[int | None]:
            return [network.processes[name].poll() for name in names]

        def is_refused(name: str) -> bool:
            return "was not issued by the operator" in network.read_log(name)

        has_refusals = IS_CONTROL or wait_until(lambda: all(map(is_refused, names)))
        for host in network.list_hosts(1)[:2]:
            network.start_host(host)
        are_ready = wait_until(
            lambda: any(list_exit_codes()) or all(fetch_json(port, "/ready")[0] == 200 for port in (8700, 8641))
        )
        print_step([network.read_log(name).splitlines()[-1:] for name in names])
        return (
            has_refusals and are_ready and list_exit_codes() == [None, None],
            f"refused: {has_refusals}, ready: {are_ready}, exit codes of {names}: {list_exit_codes()}",
        )


run_script(main)

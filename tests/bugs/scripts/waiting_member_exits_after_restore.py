"""A new member waits for its handover while the network is restored. With the new genesis.json it must start again, and
take over once the handover is proposed.

Control: its data directory and its genesis store are deleted first.
"""

import shutil

from support.real_network import Network
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, require, run_script, wait_until

WAITING_LINE = "waiting for the handover"


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        network.start_archiver()
        # Without --key, `member replace` leaves its proposal for the operators to approve later.
        former, operator = network.replace_members(["0-3"], operator_keys=[])
        operator.wait(SETUP_TIMEOUT_S)
        new_host, proposal_path = network.directories["0-3"], f"exchange-{network.file_count}/proposal.json"
        require(wait_until(lambda: WAITING_LINE in network.read_log(new_host)), "the new member does not wait")
        network.stop_process(new_host)
        network.directories.update(former)
        require(network.restore_network().returncode == 0, "the restore has failed")
        require(network.wait_until_ready(), "the validators did not become ready")
        network.distribute_genesis([new_host])
        if IS_CONTROL:
            shutil.rmtree(f"{network.root}/{new_host}/validators/0-3/data")
            shutil.rmtree(f"{network.root}/{new_host}/genesis-stores")
        log_offset = len(network.read_log(new_host))
        network.start_host(new_host)

        def read_new_log() -> str:
            return network.read_log(new_host)[log_offset:]

        wait_until(lambda: WAITING_LINE in read_new_log() or "has missed it" in read_new_log())
        if WAITING_LINE not in read_new_log():
            return False, f"the new member exits: {read_new_log()[-300:]}"
        network.run_checked("proposal", "approve", proposal_path, "--key", "operator")
        network.run_checked("proposal", "submit", proposal_path, "--timeout", SETUP_TIMEOUT_S)
        result = network.run_command("member", "status", "--wait", "--timeout", SETUP_TIMEOUT_S - 10)
        return result.returncode == 0, f"`member status --wait` exits with {result.returncode}: {result.stdout}"


run_script(main)

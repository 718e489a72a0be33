"""The plan never dials a new member whose handover only that member knows, so a restore with f+1 intact disks loses
payments.

0-3 and the archiver are down while 0-0 is replaced. 30 payments settle under the new committee. The former member, 0-1
and 0-2 lose their disks; 0-3 and the new member (f+1) keep theirs, and run `mojave restore`. The operator's
genesis.json has the applied proposal, with the new key and address. --control runs `mojave member status` before the
failure, which adds the handover to that file.
"""

import json
import os
import re
from typing import Any

from support.host_network import Network, describe_command, settle_transfers
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, Popen, print_step, report_result, wait_until

with Network() as network:
    network.start_archiver()
    assert network.start_hosts()
    gateway = network.start_server()
    (account,) = network.open_accounts(gateway.client, [5], 1000)
    network.wait_for_archive()
    network.stop_process(network.archiver)
    directory, exchange = network.get_host_directory("successor"), f"{network.root}/exchange"
    os.makedirs(directory)
    network.distribute_genesis(["successor"])

    def read_value(process: Popen, label: str) -> Any:
        match = wait_until(lambda: re.search(rf"^{label} +(\S+)\n", network.read_log(process.log_name), re.M))
        assert match, network.read_log(process.log_name)
        return match[1]

    joining = network.spawn_process(
        "join",
        [
            "member",
            "join",
            f"{network.list_validators(0)[0]}=127.0.0.1:26100",
            "--directory",
            directory,
            "--exchange",
            exchange,
            "--network",
            directory,
        ],
    )
    operator = network.spawn_process(
        "replace",
        [
            "member",
            "replace",
            read_value(joining, "candidate"),
            "--key",
            "operator",
            "--exchange",
            exchange,
            "--network",
            network.directory,
        ],
    )
    digest = read_value(operator, "plan")
    network.kill_hosts([3])
    approvals = [
        network.spawn_process(
            f"approve-{host}",
            [
                "member",
                "approve",
                "--directory",
                network.get_host_directory(host),
                "--exchange",
                exchange,
                "--plan",
                digest,
                "--network",
                network.get_host_directory(host),
            ],
        )
        for host in (1, 2, 3)
    ]
    assert [process.wait(SETUP_TIMEOUT_S) for process in (*approvals, joining)] == [0] * 4
    assert network.start_hosts(["successor"])
    settle_transfers(gateway.client, network.treasury, account, 1, 30, 0.1)
    if IS_CONTROL:
        network.require_client_command("member", "status")
    print_step("member replace:", operator.poll(), network.read_log("replace")[-200:])
    network.kill_process(operator)
    network.kill_process(gateway)
    network.kill_hosts()
    genesis = network.read_genesis()
    print_step(
        "genesis.json has the successor:",
        "127.0.0.1:26100" in json.dumps(genesis["governance"]),
        "and its handover:",
        bool(genesis.get("handovers")),
    )
    for host in (0, 1, 2):
        network.delete_data(host)
    result = network.run_restore(hosts=[0, 1, 2, 3, "successor"])
    print_step("plan:", describe_command(result))
    if result.returncode != 0:
        assert "discard" in result.stdout + result.stderr or "handover" in result.stdout + result.stderr
        report_result(True, "the plan refused")
    network.start_archiver()
    assert network.start_hosts([1, 2, 3])
    balance = network.start_server().client.get_balance(account)
    report_result(balance == 1030, f"the plan exited with 0; expected the balance 1030, got {balance}")

"""A restore needs the archived inputs of a shard that every other shard knows as retired, and nothing can store them
again.

The network began with protocol 4. Shard 1 retires, and its hosts stop running it. Its `inputs/1` are then deleted, of
which docs/proposals.md says that a restore does not need them. All disks of shard 0 are intact. --control keeps
`inputs/1`.
"""

import json
import shutil
import time

from support.host_network import Network, describe_command
from support.script import IS_CONTROL, print_step, report_result, wait_until

with Network(2, "protocol_version=4\n[parameters]\nmax_concurrent_moves=4096\nsnapshot_interval_ms=2000\n") as network:
    network.start_archiver()
    assert network.start_hosts()
    time.sleep(2)
    network.require_client_command("protocol", "activate", 5)
    assert wait_until(lambda: network.read_log("archiver").count("stored a checkpoint") >= 2)
    network.apply_proposal("--retire-shard", 1)
    network.require_client_command("plan", "submit", *range(1, 4096, 2), "--to", 0, "--no-wait")
    assert wait_until(
        lambda: json.loads(network.require_client_command("proposal", "show", "--json"))["retired_shards"]
    )
    network.require_client_command("proposal", "install")
    network.distribute_genesis(range(4))
    time.sleep(3)
    gateway = network.start_server()
    (account,) = network.open_accounts(gateway.client, [1], 1000)
    network.wait_for_archive()
    assert wait_until(lambda: network.rehearse_restore().returncode == 0)
    network.stop_hosts()
    network.stop_process(network.archiver)
    if not IS_CONTROL:
        shutil.rmtree(f"{network.archive}/{network.id.hex()}/inputs/1")
    result = network.run_restore()
    print_step("plan:", describe_command(result))
    report_result(
        result.returncode == 0,
        f"with 4 intact disks of the only live shard, expected exit code 0, "
        f"got {result.returncode}: {result.stderr[-300:]}",
    )

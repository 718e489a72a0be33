"""With a genesis.json from before a restore, `mojave archive snapshot` rehearses only the former generation, and exits
with 0.

The archive lacks every commit of the running generation, so no new payment is restorable. Expected: an error. --control
gives the command the current genesis.json.
"""

import shutil

from support.host_network import Network, describe_command, settle_transfers
from support.script import IS_CONTROL, print_step, report_result

with Network() as network:
    network.start_archiver()
    assert network.start_hosts()
    gateway = network.start_server()
    (account,) = network.open_accounts(gateway.client, [5], 1000)
    network.wait_for_archive()
    timer_directory = shutil.copytree(network.directory, f"{network.root}/timer")
    network.kill_process(gateway)
    network.stop_hosts()
    network.stop_process(network.archiver)
    assert network.run_restore().returncode == 0
    network.start_archiver()
    assert network.start_hosts()
    settle_transfers(network.start_server().client, network.treasury, account, 1, 20)
    network.wait_for_archive()
    network.stop_process(network.archiver)
    for path in network.list_objects("inputs/0/commits/000001"):
        shutil.rmtree(path)
    if IS_CONTROL:
        shutil.copy(f"{network.directory}/genesis.json", timer_directory)
    result = network.run_command("archive", "snapshot", "--network", timer_directory, "--archive", network.archive)
    print_step(describe_command(result))
    report_result(result.returncode != 0, f"expected a failed rehearsal, got exit code {result.returncode}")

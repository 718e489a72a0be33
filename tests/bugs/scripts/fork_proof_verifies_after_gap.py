"""The proof of a payment that a rollback has lost must not verify with the genesis.json of a later restore.

A payment of 900 settles while the archiver is down. The hosts then run from old disks, and the archiver stores that
chain. Then every disk is lost, and so is one later segment, between the last stored tree of headers and the last
checkpoint, so that nothing fills its gap. --control loses no segment.
"""

import json
import os

import mojave_ledger as mojave

from support.host_network import (
    Network,
    copy_data_directories,
    describe_command,
    put_back_data_directories,
    settle_transfers,
)
from support.losses import IDLE_LOSS_OPTIONS, list_losses
from support.script import IS_CONTROL, print_step, report_result, require, wait_until

with Network(1, "[parameters]\nsnapshot_interval_ms=2000\n") as network:
    os.makedirs(network.archive)
    assert network.start_hosts()
    gateway = network.start_server()
    sender, recipient, victim = network.open_accounts(gateway.client, [2, 4, 6], 1000)
    network.stop_hosts()
    copy_data_directories(network, [0])
    assert network.start_hosts()
    proof_path = f"{network.root}/proof.json"
    network.require_client_command(
        "transfer", "--from", "treasury", "--to", victim.id.hex(), "--amount", 900, "--proof", proof_path
    )
    ledger = mojave.Ledger(f"http://127.0.0.1:{gateway.port}", mojave.Network.load(f"{network.directory}/genesis.json"))
    lost_outcome = ledger.submit(
        ledger.sign(mojave.Signer.load(f"{network.directory}/keys/treasury.key"), mojave.Transfer(victim.id.hex(), 90))
    )
    network.stop_hosts()
    network.kill_process(gateway)
    put_back_data_directories(network, [0])
    network.start_archiver()
    assert network.start_hosts()
    gateway = network.start_server()
    network.wait_for_archive()
    # The gap must follow the heights of the two lost payments.
    settle_transfers(gateway.client, sender, recipient, 1, lost_outcome.height)
    network.wait_for_archive()
    settle_transfers(gateway.client, sender, recipient, 1, 1)
    network.wait_for_archive()
    lost_path = network.list_segments(0)[-1]
    gap_end = int(os.path.basename(lost_path).split("-")[1])

    def has_later_checkpoint() -> bool:
        settle_transfers(gateway.client, sender, recipient, 1, 1)
        result = network.rehearse_restore("--json", "--max-discarded-blocks", 1000)
        return json.loads(result.stdout)["shards"][0]["checkpoint_height"] > gap_end

    require(wait_until(has_later_checkpoint), "the archive has no checkpoint after the gap")
    archived = network.wait_for_archive("--json")
    network.kill_process(gateway)
    network.stop_hosts()
    network.stop_process(network.archiver)
    if not IS_CONTROL:
        os.remove(lost_path)
        print_step("the store has lost the blocks", os.path.basename(lost_path).split("-")[:2])
    for host in range(4):
        network.delete_data(host)
    result = network.run_restore(*IDLE_LOSS_OPTIONS)
    print_step("plan:", describe_command(result))
    assert result.returncode == 0 and not list_losses(archived, result)
    first_height = network.read_genesis()["restores"][0]["manifest"][0]["kept_headers"]["first_height"]
    require(first_height == (1 if IS_CONTROL else gap_end + 1), f"the kept headers start at {first_height}")
    network.start_archiver()
    assert network.start_hosts()
    balance = network.start_server().client.get_balance(victim)
    assert balance == 1000, f"expected the payment to be lost, got a balance of {balance}"
    verification = network.run_client_command("verify", proof_path, "--archive", network.archive)
    print_step("verify:", describe_command(verification))
    try:
        sdk_result = mojave.Network.load(f"{network.directory}/genesis.json").verify_proof(lost_outcome.proof).status
    except mojave.LedgerError as error:
        sdk_result = error.code
    report_result(
        verification.returncode == 1 and sdk_result == "missing_path",
        f"the ledger lacks both payments; `mojave verify` exits with {verification.returncode} (expected 1), and the "
        f"SDK gives {sdk_result} (expected missing_path)",
    )

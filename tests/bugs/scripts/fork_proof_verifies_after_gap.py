"""The proof of a payment that a rollback has lost must not verify with the genesis.json of a later restore.

A payment of 900 settles while the archiver is down. The hosts then run from old disks, and the archiver stores that
chain. The store loses one later segment, above the last stored tree of headers, just before the restore. --control
loses no segment.
"""

import os

import mojave_ledger as mojave

from support.host_network import (
    Network,
    TransferLoad,
    copy_data_directories,
    describe_command,
    put_back_data_directories,
)
from support.script import IS_CONTROL, print_step, report_result, wait_until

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
    sdk_proof = ledger.submit(
        ledger.sign(mojave.Signer.load(f"{network.directory}/keys/treasury.key"), mojave.Transfer(victim.id.hex(), 90))
    ).proof
    network.stop_hosts()
    network.kill_process(gateway)
    put_back_data_directories(network, [0])
    network.start_archiver()
    assert network.start_hosts()
    gateway = network.start_server()
    load = TransferLoad(gateway.port, [sender, recipient], 1, 5, 0.5)
    assert wait_until(lambda: len(network.list_segments(0)) >= 5), "too few segments"
    load.stop()
    network.wait_for_archive()
    network.kill_process(gateway)
    network.stop_hosts()
    network.stop_process(network.archiver)
    if not IS_CONTROL:
        os.remove(lost_path := network.list_segments(0)[2])
        print_step("the store has lost the blocks", os.path.basename(lost_path).split("-")[:2])
    result = network.run_restore()
    print_step("plan:", describe_command(result))
    assert result.returncode == 0
    network.start_archiver()
    assert network.start_hosts()
    balance = network.start_server().client.get_balance(victim)
    assert balance == 1000, f"expected the payment to be lost, got a balance of {balance}"
    verification = network.run_client_command("verify", proof_path, "--archive", network.archive)
    print_step("verify:", describe_command(verification))
    try:
        print_step(
            "the SDK returns", mojave.Network.load(f"{network.directory}/genesis.json").verify_proof(sdk_proof).status
        )
    except mojave.LedgerError as error:
        print_step("the SDK raises", repr(error))
    report_result(
        verification.returncode != 0,
        f"the ledger lacks the payment of 900, and `mojave verify` of "
        f"its proof exits with {verification.returncode} (expected 1)",
    )

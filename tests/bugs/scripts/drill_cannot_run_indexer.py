"""A drill must pass `archive verify`, and its indexer must have the entries from before the copy and those after it.

Control: production itself is restored instead.
"""

from support.host_network import Account, Network, describe_command, settle_transfers
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, report_result, wait_until

with Network(2) as production, Network(2, first_port=28000, name="drill") as drill:
    production.start_archiver()
    assert production.start_hosts()
    client = production.start_server().client
    first, second = production.open_accounts(client, [0, 1], 1000)
    settle_transfers(client, first, second, 1, 10)
    production.wait_for_archive()
    source_options = [f"--as-new-network={production.directory}/genesis.json", f"--source-archive={production.archive}"]
    network, options = (production, []) if IS_CONTROL else (drill, source_options)
    if IS_CONTROL:
        production.stop_hosts()
        production.stop_process(production.archiver)
    assert network.run_restore(*options, "--max-discarded-blocks", 1000).returncode == 0
    if not IS_CONTROL:
        # The copy must not take these from production's archive.
        settle_transfers(client, first, second, 100, 3)
        production.wait_for_archive()
    network.start_archiver()
    assert network.start_hosts()
    client = network.start_server().client
    network_id = bytes.fromhex(client.call_json("/v1/network")["network_id"])
    settle_transfers(client, Account(network_id, first.id, first.key.private_bytes_raw()), second, 1, 2)
    path = f"{network.root}/index.sqlite"
    indexer = network.start_server("indexer", "--archive", network.archive, "--database", path)

    def read_changes() -> list[int]:
        page = indexer.client.call_json(f"/v1/accounts/{second.id.hex()}/statement?limit=100")
        return sorted(change for entry in page.get("items", []) if (change := int(entry["balance_change"])))

    expected = [1] * 12 + [1000]
    wait_until(lambda: indexer.poll() is not None or read_changes() == expected)
    if read_changes() != expected:
        report_result(False, f"expected {expected}, got {read_changes()}: {network.read_log(indexer.log_name)[-300:]}")
    result = network.run_client_command(
        "archive", "verify", "--archive", network.archive, "--wait", SETUP_TIMEOUT_S - 10
    )
    report_result(result.returncode == 0, f"`archive verify` has {describe_command(result)}")

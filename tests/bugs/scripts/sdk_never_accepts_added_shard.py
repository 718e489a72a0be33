"""A shard is added, and later one member of shard 0 is replaced. A gateway and an application, both with the first
genesis.json, then start during a short outage of shard 0. After the outage, the application's payments must settle.

Control: they start without the outage.
"""

import mojave_ledger as mojave

from support.real_network import Network, fetch_json
from support.script import IS_CONTROL, SETUP_TIMEOUT_S, print_step, require, run_script, wait_until


def main() -> tuple[bool, str]:
    with Network(shard_count=1) as network:
        network.start_hosts()
        network.start_server("gateway", 8640)
        wallets = network.open_wallets(network.connect_ledger(8640), 20)
        require(network.wait_until_ready(network.add_shard()), "the added shard did not start")
        network.run_checked(
            "plan", "submit", "--timeout", SETUP_TIMEOUT_S, "--to", "1", *(wallet.account for wallet in wallets[:10])
        )
        network.complete_handover(["0-0"])
        network.kill_process("gateway8640")
        stopped_hosts = [] if IS_CONTROL else [network.directories[name] for name in ("0-0", "0-1")]
        for host in stopped_hosts:
            network.kill_process(host)
        network.start_server("gateway", 8640)
        require(
            wait_until(lambda: fetch_json(8640, "/v1/network")[1].get("handovers")), "the gateway lacks the handover"
        )
        print_step(
            "the gateway lists",
            {
                key: len(value)
                for key, value in fetch_json(8640, "/v1/network")[1].items()
                if key in ("handovers", "shard_additions")
            },
        )
        ledger = network.connect_ledger(8640)
        for host in stopped_hosts:
            network.start_host(host)
        require(network.wait_until_ready(), "a validator is not ready")
        require(
            wait_until(lambda: fetch_json(8640, "/v1/network")[1].get("shard_additions")),
            "the gateway lacks the addition",
        )

        def list_error_codes(ledger: mojave.Ledger) -> list[str]:
            results = ledger.submit_batch(
                [ledger.sign(wallet, mojave.Transfer(wallet.account, 1)) for wallet in wallets]
            )
            errors = [result for result in results if isinstance(result, mojave.LedgerError)]
            print_step(f"{len(errors)} of {len(results)} fail", errors[:1])
            return sorted({error.code for error in errors})

        require(not list_error_codes(network.connect_ledger(8640)), "a new SDK object fails too")
        codes = list_error_codes(ledger)
        return not codes, f"with all validators up, payments fail as {codes}"


run_script(main)

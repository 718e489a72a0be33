"""The example programs, and account controls through the CLI and the index."""

import json
import os
import subprocess

import pytest
from support import TEST_TIMEOUT_S, wait_until
from test_guide import SDK_DIRECTORY, prepare_python, prepare_typescript

import mojave_ledger as mojave


@pytest.mark.parametrize(
    ("prepare_program", "language", "name"),
    [(prepare_python, "python", "marketplace.py"), (prepare_typescript, "typescript", "marketplace.mts")],
)
def test_example_runs(localnet, tmp_path, prepare_program, language, name):
    command = prepare_program(f"```{language}\n{(SDK_DIRECTORY / 'examples' / name).read_text()}```", tmp_path)
    environment = {**os.environ, "MOJAVE_NETWORK": str(localnet.directory), "MOJAVE_GATEWAY": localnet.url}
    output = subprocess.check_output(command, env=environment, text=True, timeout=TEST_TIMEOUT_S)
    assert output == "The books balance.\n"


def test_command_line_controls_an_account(localnet):
    def run_json(*arguments, check=True):
        return json.loads(localnet.run_command(*arguments, "--json", check=check).stdout)

    ledger, treasury, by_treasury = localnet.ledger, localnet.treasury, ["controlled", "--from", "treasury"]
    result = localnet.run_command("account", "open", "controlled", "--controller", "ab" * 16, check=False)
    assert "does not exist" in result.stderr
    run_json("account", "open", "controlled", "--controller", "treasury", "--block", "transfers,issuing")
    fan = mojave.Signer.load(localnet.directory / "keys/controlled.key")
    restrictions = mojave.Restrictions(blocks_transfers=True, blocks_issuing=True)
    assert ledger.get_controls(fan.account) == mojave.AccountControls(treasury.account, restrictions, False, False)
    assert ledger.get_controls(treasury.account) is None
    transfer = ["transfer", "--from", "controlled", "--to", "treasury", "--amount", 0]
    assert run_json(*transfer, check=False)["code"] == "account_restricted"
    run_json("control", "restrict", *by_treasury, "--block", "nothing")
    run_json(*transfer)

    [issuer] = localnet.open_wallets(1, 0)
    event = mojave.EventId(issuer.account, 1)
    localnet.settle_operations(issuer, [mojave.IssueTickets(1, mojave.SeatRange(1, 1, mojave.TicketTerms(0, 0, 9)))])
    localnet.settle_operations(fan, [mojave.Purchase(issuer.account, event, mojave.AnySeats(1), 0)])
    localnet.settle_operations(fan, [mojave.ListTicket(mojave.TicketId(event, 1), 9)])
    localnet.settle_operations(treasury, [mojave.Transfer(fan.account, 7)])
    wait_until(lambda: list(ledger.list_listings(event)))
    run_json("control", "close", *by_treasury)
    assert run_json("control", "show", "controlled")["is_closed"]
    assert run_json("account", "show", "controlled")["is_closed"]
    assert "closed    yes" in localnet.run_command("account", "show", "controlled").stdout
    wait_until(lambda: not list(ledger.list_listings(event)))
    debit = ["control", "debit", *by_treasury, "--amount", 10]
    assert run_json(*debit, check=False)["code"] == "insufficient_funds"
    run_json(*debit, "--partial")
    rows = run_json("statement", "controlled")[:2]
    assert [(row["kind"], row["status"], row["balance_change"]) for row in rows] == [
        ("debit", "saved", "-7"),
        ("debit", "rejected", "0"),
    ]
    for action in ("reopen", "unfreeze"):
        run_json("control", action, *by_treasury)
    wait_until(lambda: list(ledger.list_listings(event)))


def test_controller_releases_the_escrow_of_a_closed_issuer(localnet):
    def run_json(*arguments):
        return json.loads(localnet.run_command(*arguments, "--json").stdout)

    ledger, by_treasury = localnet.ledger, ["closed-issuer", "--from", "treasury"]
    run_json("account", "open", "closed-issuer", "--controller", "treasury")
    issuer = mojave.Signer.load(localnet.directory / "keys/closed-issuer.key")
    event = mojave.EventId(issuer.account, 1)
    localnet.settle_operations(issuer, [mojave.IssueTickets(1, mojave.SeatRange(1, 1, mojave.TicketTerms(5000, 0, 0)))])
    localnet.settle_operations(issuer, [mojave.SetSaleRules(1, mojave.SaleRules(escrow_until_ms=1))])
    run_json(
        "ticket", "set-resale-cap", "--from", "closed-issuer", "--event", 1, "--seats", "1-1", "--resale-cap", 7000
    )
    assert ledger.get_event(event).ranges[0].terms.resale_cap == 7000
    [fan] = localnet.open_wallets(1, 5000)
    localnet.settle_operations(fan, [mojave.Purchase(issuer.account, event, mojave.AnySeats(1), 5000)])

    localnet.settle_operations(issuer, [mojave.FreezeAccount()])
    assert "state       frozen until its holder" in localnet.run_command("control", "show", "closed-issuer").stdout
    assert run_json("control", "show", "closed-issuer")["is_frozen"]
    assert not run_json("account", "show", "closed-issuer")["is_closed"]
    run_json("control", "close", *by_treasury)
    run_json("control", "release-escrow", *by_treasury, "--event", 1)
    fee = 5000 * ledger.network.fee_bps // 10_000
    run_json("control", "debit", *by_treasury, "--amount", 5000 - fee)
    assert ledger.get_account(issuer.account).balance == 0
    releases = [row for row in run_json("statement", "closed-issuer") if row["kind"] == "control" and row["event"]]
    assert [int(row["balance_change"]) for row in releases] == [-fee]

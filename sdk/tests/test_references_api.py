"""References through the CLI, the gateway and the index."""

import csv
import json
import uuid

from support import start_server, wait_until

import mojave_ledger as mojave


def read_statement(localnet, *arguments):
    return list(csv.DictReader(localnet.run_command("statement", *arguments).stdout.splitlines()))


def test_cli_and_sdk_share_a_unique_reference(localnet):
    ledger, treasury, [wallet] = localnet.ledger, localnet.treasury, localnet.open_wallets(1, 0)
    charge = f"ch_é/{uuid.uuid4()}"
    options = ["--reference", charge, "--reference-code", 7]
    command = ["transfer", "--from", "treasury", "--to", wallet.account, "--amount", 5, "--unique-reference", "--json"]
    assert ledger.get_reference_claim(treasury.account, charge, code=7) is None
    request_id = json.loads(localnet.run_command(*command, *options).stdout)["id"]

    reference = mojave.create_reference(charge, code=7, is_unique=True)
    requests = [ledger.sign(treasury, mojave.Transfer(wallet.account, n), reference=reference) for n in (5, 6)]
    assert [error.code for error in ledger.submit_batch(requests)] == ["duplicate_reference", "reference_conflict"]
    assert ledger.get_reference_claim(treasury.account, charge, code=7) == request_id
    assert json.loads(localnet.run_command("request", "treasury", *options, "--json").stdout)["id"] == request_id
    assert ledger.get_account(wallet.account).balance == 5

    wait_until(lambda: len(list(ledger.list_reference_entries(treasury.account, charge, page_size=3))) == 4)
    hops = ledger.list_request_entries(treasury.account, request_id)
    assert [(hop.kind, hop.reference) for hop in hops] == [("transfer", reference), ("credit", reference)]
    assert list(ledger.list_reference_entries(wallet.account, charge)) == []
    rows = read_statement(localnet, "treasury", "--request", request_id)
    assert [row["account"] for row in rows] == [treasury.account, wallet.account]
    assert len(read_statement(localnet, "treasury", "--reference", charge)) == 4


def test_payout_file_passes_its_column(localnet, tmp_path):
    [wallet], path = localnet.open_wallets(1, 0), tmp_path / "payouts.csv"
    command = ["transfer", "--from", "treasury", "--file", path, "--batch", wallet.account]
    command += ["--reference-column", "Invoice", "--reference-code", 3]
    for text, expected in [
        ("to,amount\n{0},1\n", 'no header row has a column "Invoice"'),
        ("invoice,to,amount\n1.23457E+17,{0},1\n", "is a rounded number"),
        ("invoice,to,amount\n1.23457e+17,{0},1\n", "is a rounded number"),
    ]:
        path.write_text(text.format(wallet.account))
        assert expected in localnet.run_command(*command, check=False).stderr
    path.write_text(f'invoice,to,amount\nINV-1,{wallet.account},1\n,{wallet.account},2\n"=a,b",{wallet.account},3\n')
    localnet.run_command(*command)
    cells = {
        row["amount"]: (row["reference"], row["reference_code"]) for row in read_statement(localnet, wallet.account)
    }
    assert [cells[amount] for amount in "123"] == [("INV-1", "3"), ("", ""), ("'=a,b", "3")]


def test_postgres_finds_a_request_by_id_and_by_reference(localnet, postgres):
    treasury, text = localnet.treasury, str(uuid.uuid4())
    transfer = mojave.Transfer(treasury.account, 1)
    outcome = localnet.ledger.submit(localnet.ledger.sign(treasury, transfer, reference=mojave.create_reference(text)))
    options = ["--network", localnet.directory, "--database", postgres.url, "--listen", "127.0.0.1:0"]
    with start_server("indexer", *options) as indexer, mojave.Ledger(indexer.url, localnet.ledger.network) as ledger:
        hops = wait_until(lambda: ledger.list_request_entries(treasury.account, outcome.request_id))
        assert [hop.kind for hop in hops] == ["transfer", "credit"]
        assert list(ledger.list_reference_entries(treasury.account, text)) == hops[::-1]

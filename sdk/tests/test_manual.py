"""Runs the examples of the manual that need only a local network. test_guide.py runs those of the tutorial."""

import contextlib
import json
import os
import subprocess
import sys

import pytest
from manual_examples import Shell, list_examples, list_scripts
from support import TEST_TIMEOUT_S, start_localnet
from test_guide import move_active_buckets, prepare_python, prepare_typescript

import mojave_ledger as mojave

SIGNER_PROGRAM = """#!{python}
import sys
import mojave_ledger as mojave

key = mojave.SecretKey(bytes.fromhex("{seed}"))
for line in sys.stdin:
    print(key.sign_message(bytes.fromhex(line)).hex(), flush=True)
"""


@pytest.fixture(scope="module")
def localnet(tmp_path_factory):
    """Replaces the shared network, since the examples have fixed key names and use the default directory."""
    with start_localnet(tmp_path_factory.mktemp("manual") / "mojave-network", "--shards", 2) as localnet:
        yield localnet


@pytest.fixture
def shell(tmp_path):
    with contextlib.ExitStack() as exit_stack:
        yield Shell(exit_stack, tmp_path / "bin")


@pytest.mark.parametrize(
    ("prepare_program", "language"), [(prepare_python, "python"), (prepare_typescript, "typescript")]
)
def test_programs_run_while_their_buckets_move(localnet, tmp_path, prepare_program, language):
    [connection] = [code for heading, code in list_examples("docs/guide.md", language) if heading == "Connect"]
    pages = ["docs/outcomes.md", "docs/recipes.md", "docs/signers.md"]
    blocks = [code for page in pages for _, code in list_examples(page, language)]
    command = prepare_program(f"```{language}\n{''.join([connection, *blocks])}```", tmp_path)
    environment = {**os.environ, "MOJAVE_NETWORK": str(localnet.directory), "MOJAVE_GATEWAY": localnet.url}
    with move_active_buckets(localnet, localnet.ledger.get_end_cursor()):
        subprocess.run(command, env=environment, check=True, timeout=TEST_TIMEOUT_S)


def test_readme_makes_a_transfer(localnet, shell):
    _build_and_test, transfer = list_scripts("README.md")
    shell.run_script(transfer, localnet.directory.parent)
    alice = mojave.Signer.load(localnet.directory / "keys/alice.key")
    assert localnet.ledger.get_account(alice.account).balance == 2500


def test_recipe_pays_a_file(localnet, shell):
    [payout] = list_scripts("docs/recipes.md")
    shell.run_script(payout, localnet.directory.parent)
    seller = mojave.Signer.load(localnet.directory / "keys/seller.key")
    assert localnet.ledger.get_account(seller.account).balance == 48_210
    for name in ("statement.csv", "balances.csv"):
        assert "48210" in (localnet.directory.parent / name).read_text()


def test_command_signs_with_an_external_key(localnet, shell):
    key, program = mojave.SecretKey(), shell.program_directory / "sign-with-kms"
    program.write_text(SIGNER_PROGRAM.format(python=sys.executable, seed=key.seed.hex()))
    program.chmod(0o700)
    [transfer] = list_scripts("docs/signers.md")
    assert "settled" in shell.run_script(transfer, localnet.directory.parent, public_key=key.public_key)


def test_operator_spreads_a_promoter(localnet, shell):
    *_, spread = list_scripts("docs/operations.md")
    accounts = [wallet.account for wallet in localnet.open_wallets(8, 0)]
    shell.run_script(spread, localnet.directory.parent, promoter_accounts=" ".join(accounts))
    views = [json.loads(localnet.run_command("account", "show", account, "--json").stdout) for account in accounts]
    assert {view["shard"] for view in views} == {0, 1}


def test_command_reference_sells_a_ticket(tmp_path, shell):
    [sale] = list_scripts("docs/cli.md")
    with start_localnet(tmp_path / "mojave-network", "--shards", 1):
        assert "Balanced" in shell.run_script(sale, tmp_path)

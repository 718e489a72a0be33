"""Proofs across a restore and a drill, through real gateways."""

import shutil
import subprocess

import pytest
from support import EXECUTABLE, TEST_TIMEOUT_S, start_localnet

import mojave_ledger as mojave


def settle_payment(localnet):
    return localnet.settle_operations(localnet.treasury, [mojave.Transfer(localnet.registrar.account, 1)])[0]


def restore_network(directory):
    subprocess.run([EXECUTABLE, "restore", "--directory", directory], check=True, timeout=TEST_TIMEOUT_S)


def test_only_the_proofs_of_kept_and_new_blocks_verify_after_a_restore(tmp_path):
    production, drill, fork = (tmp_path / name for name in ("production", "drill", "fork"))
    with start_localnet(production, "--shards", 1) as localnet:
        original = localnet.ledger.network
        first = settle_payment(localnet)
        localnet.wait_for_first_archived_blocks()
    for copy in (drill, fork):
        shutil.copytree(production, copy)
    with start_localnet(fork) as localnet:
        fork_outcome = settle_payment(localnet)
    restore_network(drill)
    with start_localnet(drill) as localnet:
        drill_outcome = settle_payment(localnet)
    with pytest.raises(mojave.LedgerError, match="from restore 1"):
        original.verify_proof(drill_outcome.proof)

    kept = [first]
    with start_localnet(production) as localnet:
        while kept[-1].height <= fork_outcome.height:
            kept.append(settle_payment(localnet))
    restore_network(production)
    with start_localnet(production) as localnet:
        ledger = localnet.ledger
        assert ledger.network.verify_proof(settle_payment(localnet).proof).status == "settled"
        for outcome in kept:
            with pytest.raises(mojave.LedgerError, match="missing_path"):
                ledger.network.verify_proof(outcome.proof)
            (tmp_path / "proof.txt").write_text(ledger.verify_proof(outcome.proof).proof.hex())
            localnet.run_command("verify", tmp_path / "proof.txt", "--archive", tmp_path / "missing")
        for outcome in (fork_outcome, drill_outcome):
            with pytest.raises(mojave.LedgerError, match="invalid_proof"):
                ledger.verify_proof(outcome.proof)
        with pytest.raises(mojave.LedgerError, match="wrong_network"):
            mojave.Ledger(localnet.url, original)

"""Proofs of blocks that a restore has discarded, and the restores that a client learns of."""

import json
import pickle
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from mock_gateway import build_subject
from vectors import NETWORK, VECTORS

import mojave_ledger as mojave
from mojave_ledger._restores import Cut, Restores

PROOF = bytes.fromhex(VECTORS["certificate"] + VECTORS["entries"][0]["proven_entry"])
HEIGHT, LEDGER_TIME_MS = 42, 1_800_000_000_123
RESTORED = VECTORS["restored"]


def load_restored_network(directory: Path) -> mojave.Network:
    (directory / "genesis.json").write_text(RESTORED["genesis_json"], encoding="utf-8")
    return pickle.loads(pickle.dumps(mojave.Network.load(directory / "genesis.json")))


def build_header(shard: int, generation: int, height: int) -> Any:
    return SimpleNamespace(shard=shard, epoch=generation * 1_000_000_000, height=height, ledger_time_ms=0)


@pytest.mark.parametrize("network", [NETWORK.id, NETWORK])
def test_restore_that_the_gateway_reports_is_honored(gateway: Any, network: Any) -> None:
    gateway.network_fields = {"restores": [{"heights": [0, HEIGHT]}]}
    with mojave.Ledger(gateway.url, network) as ledger:
        assert ledger.network.verify_proof(PROOF).height == HEIGHT
    gateway.network_fields = {"restores": [{"heights": [0, HEIGHT - 1]}]}
    with mojave.Ledger(gateway.url, network) as ledger, pytest.raises(mojave.LedgerError, match="discarded"):
        ledger.network.verify_proof(PROOF)
    assert NETWORK.verify_proof(PROOF).height == HEIGHT


def test_verifier_that_was_told_of_no_restore_accepts_the_old_bytes(gateway: Any, tmp_path: Path) -> None:
    fork_proof = bytes.fromhex(RESTORED["fork_proof"])
    with mojave.Ledger(gateway.url, NETWORK.id) as ledger:
        assert ledger.verify_proof(fork_proof).height == HEIGHT
    with pytest.raises(mojave.LedgerError, match="wrong_network"):
        mojave.Ledger(gateway.url, load_restored_network(tmp_path))


def test_gateway_cannot_take_back_a_pinned_restore(gateway: Any) -> None:
    gateway.network_fields = {"restores": [{"heights": [0, HEIGHT]}] * 2}
    network = mojave.Network(bytes.fromhex(VECTORS["genesis"]), [[0, HEIGHT - 1]])
    with mojave.Ledger(gateway.url, network) as ledger, pytest.raises(mojave.LedgerError, match="discarded"):
        ledger.network.verify_proof(PROOF)


@pytest.mark.parametrize("restores", [None, [1], [{}], [{"heights": [0]}], [{"heights": [0, "1"]}]])
def test_malformed_restores_are_an_invalid_response(gateway: Any, restores: Any) -> None:
    gateway.network_fields = {"restores": restores}
    with pytest.raises(mojave.LedgerError, match="invalid_response"):
        mojave.Ledger(gateway.url, NETWORK.id)


def test_block_at_a_kept_height_with_a_later_time_is_refused(tmp_path: Path) -> None:
    def load_restored(time_ms: int) -> mojave.Network:
        restores = [{"heights": [0, 99], "ledger_time_ms": 0, "shard_times_ms": [0, time_ms]}]
        document = {**json.loads(VECTORS["genesis_json"]), "restores": restores}
        (tmp_path / "genesis.json").write_text(json.dumps(document), encoding="utf-8")
        return pickle.loads(pickle.dumps(mojave.Network.load(tmp_path / "genesis.json")))

    assert load_restored(LEDGER_TIME_MS).verify_proof(PROOF).height == HEIGHT
    with pytest.raises(mojave.LedgerError, match="discarded"):
        load_restored(LEDGER_TIME_MS - 1).verify_proof(PROOF)


def test_certified_block_of_a_later_generation_discards_a_cached_certificate() -> None:
    network = mojave.Network(bytes.fromhex(VECTORS["genesis"]))
    for header in (build_header(0, 1, 1), build_header(1, 1, HEIGHT + 1)):
        network._restores.add_certified_header(header)
        assert network.verify_proof(PROOF).height == HEIGHT
    network._restores.add_certified_header(build_header(1, 1, HEIGHT))
    with pytest.raises(mojave.LedgerError, match="discarded"):
        network.verify_proof(PROOF)


def test_generation_has_no_block_at_or_below_its_first_cut() -> None:
    restores = Restores([Cut([5], []), Cut([9], [])])
    assert [restores.is_discarded(build_header(0, 1, height)) for height in (5, 6, 9, 10)] == [True, False, False, True]


def test_block_verifies_only_with_the_manifest_of_its_restore(tmp_path: Path) -> None:
    restored = load_restored_network(tmp_path)
    later_proof, drill_proof = (bytes.fromhex(RESTORED[name]) for name in ("later_proof", "drill_proof"))
    assert restored.verify_proof(later_proof).height == HEIGHT + 2
    with pytest.raises(mojave.LedgerError, match="signature in the certificate is invalid"):
        restored.verify_proof(drill_proof)
    with pytest.raises(mojave.LedgerError, match="from restore 2"):
        NETWORK.verify_proof(drill_proof)
    assert NETWORK.verify_proof(PROOF).height == HEIGHT


def test_gateway_cannot_install_a_manifest(gateway: Any) -> None:
    restores = json.loads(RESTORED["genesis_json"])["restores"]
    gateway.network_fields = {"restores": restores, "committee_records": RESTORED["committee_records"]}
    with pytest.raises(mojave.LedgerError, match="wrong_network"):
        mojave.Ledger(gateway.url, NETWORK.id)
    gateway.network_fields = {"restores": restores}
    with mojave.Ledger(gateway.url, NETWORK.id) as ledger, pytest.raises(mojave.LedgerError, match="from restore 2"):
        ledger.verify_proof(bytes.fromhex(RESTORED["later_proof"]))


def test_proof_from_before_a_gap_in_the_kept_headers_does_not_verify(tmp_path: Path) -> None:
    genesis = json.loads(RESTORED["genesis_json"])
    for shard in genesis["restores"][-1]["manifest"]:
        shard["kept_headers"]["first_height"] = shard["kept_headers"]["last"]["height"]
    (tmp_path / "genesis.json").write_text(json.dumps(genesis), encoding="utf-8")
    with pytest.raises(mojave.LedgerError, match="missing_path"):
        mojave.Network.load(tmp_path / "genesis.json").verify_proof(bytes.fromhex(RESTORED["fork_proof"]))


def test_proof_from_before_a_restore_needs_the_path_of_its_own_header(gateway: Any, tmp_path: Path) -> None:
    restored, path = load_restored_network(tmp_path), bytes.fromhex(RESTORED["path"])
    forged_path = path[:-1] + bytes([path[-1] ^ 1])
    for suffix in (b"", forged_path):
        with pytest.raises(mojave.LedgerError, match="missing_path"):
            restored.verify_proof(PROOF + suffix)
    gateway.network_fields = {"committee_records": RESTORED["committee_records"]}
    gateway.script = [lambda target: (200, {**build_subject(target), "path": RESTORED["path"]})]
    with mojave.Ledger(gateway.url, restored) as ledger:
        assert ledger.verify_proof(PROOF + forged_path).proof == PROOF + path
        assert restored.verify_proof(ledger.verify_proof(PROOF).proof).height == HEIGHT
        with pytest.raises(mojave.LedgerError, match="discarded"):
            ledger.verify_proof(bytes.fromhex(RESTORED["fork_proof"]))

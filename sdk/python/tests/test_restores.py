"""Proofs of blocks that a restore has discarded, and the restores that a client learns of."""

import json
import pickle
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from vectors import NETWORK, VECTORS

import mojave_ledger as mojave
from mojave_ledger._restores import Cut, Restores

PROOF = bytes.fromhex(VECTORS["certificate"] + VECTORS["entries"][0]["proven_entry"])
HEIGHT, LEDGER_TIME_MS = 42, 1_800_000_000_123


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the network id does not cover restores")
def test_restore_that_the_gateway_hides_is_honored(gateway: Any) -> None:
    restored = mojave.Network(bytes.fromhex(VECTORS["genesis"]), [[0, HEIGHT - 1]])
    with mojave.Ledger(gateway.url, restored.id) as ledger, pytest.raises(mojave.LedgerError, match="discarded"):
        ledger.network.verify_proof(PROOF)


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

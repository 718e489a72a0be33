"""Proofs of committees that have taken over from others, and of retired keys."""

import json
import pickle
from pathlib import Path
from typing import Any

import pytest
from vectors import NETWORK, VECTORS

import mojave_ledger as mojave
from mojave_ledger._committees import Addition

HANDOVERS, ENTRY = VECTORS["handovers"], VECTORS["entries"][0]["proven_entry"]
OLD_PROOF, CURRENT_PROOF = VECTORS["certificate"] + ENTRY, HANDOVERS["current_proof"]
TRANSFER = mojave.SignedRequest(bytes.fromhex(VECTORS["requests"][1]["signed"]))


def load_network(directory: Path, text: str) -> mojave.Network:
    (directory / "genesis.json").write_text(text, encoding="utf-8")
    return pickle.loads(pickle.dumps(mojave.Network.load(directory / "genesis.json")))


def build_reply(proof: str) -> Any:
    result = {"outcome": {"certificate_index": 0, "proven_entry": ENTRY}}
    return lambda _: (200, {"results": [result], "certificates": [proof.removesuffix(ENTRY)]})


def test_each_height_needs_its_own_committee(tmp_path: Path) -> None:
    network = load_network(tmp_path, HANDOVERS["genesis_json"])
    assert [network.verify_proof(bytes.fromhex(proof)).height for proof in (OLD_PROOF, CURRENT_PROOF)] == [42, 46]
    for proof in HANDOVERS["retired_proofs"]:
        with pytest.raises(mojave.LedgerError, match="invalid_proof"):
            network.verify_proof(bytes.fromhex(proof))
    with pytest.raises(mojave.LedgerError, match="invalid_proof"):
        NETWORK.verify_proof(bytes.fromhex(CURRENT_PROOF))


def test_restore_continues_with_the_committee_of_its_cut(tmp_path: Path) -> None:
    network = load_network(tmp_path, HANDOVERS["restored_genesis_json"])
    assert network.verify_proof(bytes.fromhex(HANDOVERS["restored_proof"])).height == 47
    with pytest.raises(mojave.LedgerError, match="invalid_proof"):
        network.verify_proof(bytes.fromhex(CURRENT_PROOF))


def test_open_ledger_follows_handovers_and_then_resends_after_a_proof_of_retired_keys(gateway: Any) -> None:
    with mojave.Ledger(gateway.url, NETWORK.id) as ledger, mojave.Ledger(gateway.url, NETWORK.id) as verifier:
        gateway.network_fields = {"handovers": HANDOVERS["encoded"]}
        gateway.script = [build_reply(proof) for proof in (CURRENT_PROOF, OLD_PROOF, CURRENT_PROOF)]
        assert [ledger.submit(TRANSFER, wait_for="saved").height for _ in range(2)] == [46, 46]
        assert len(gateway.received) == 3
        assert verifier.verify_proof(bytes.fromhex(CURRENT_PROOF)).height == 46


def test_added_shard_needs_a_quorum_of_a_committee_that_is_not_known_to_be_retired(
    gateway: Any, tmp_path: Path
) -> None:
    added = VECTORS["added_shard"]
    proof, handovers = bytes.fromhex(added["proof"]), [added["control_handover"], added["own_handover"]]
    with mojave.Ledger(gateway.url, NETWORK.id) as ledger:
        for name in ("applied_addition_without_quorum", "applied_addition_of_former_committee"):
            gateway.network_fields = {"handovers": handovers, "applied_additions": [added[name]]}
            with pytest.raises(mojave.LedgerError, match="shard 2 is unknown"):
                ledger.verify_proof(proof)
        gateway.network_fields["applied_additions"] = [added["applied_addition"]]
        assert ledger.verify_proof(proof).shard == 2
    restored = load_network(tmp_path, added["restored_genesis_json"])
    assert restored.verify_proof(bytes.fromhex(added["restored_proof"])).shard == 2


def test_addition_that_the_ledger_has_not_applied_is_refused(gateway: Any) -> None:
    """The gateway shows only the approvals, which an abandoned proposal has too."""
    added = VECTORS["added_shard"]
    with mojave.Ledger(gateway.url, NETWORK.id) as ledger:
        additions = dict.fromkeys(("shard_additions", "applied_additions"), (added["addition"],))
        gateway.network_fields = {"handovers": [added["own_handover"]], **additions}
        with pytest.raises(mojave.LedgerError, match="shard 2 is unknown"):
            ledger.verify_proof(bytes.fromhex(added["proof"]))


def test_addresses_of_an_added_shard_may_be_edited(tmp_path: Path) -> None:
    added = VECTORS["added_shard"]
    document = json.loads(added["restored_genesis_json"])
    proposal = document["governance"]["additions"][0]["proposal"]
    digest = Addition.decode(bytes.fromhex(added["addition"])).digest
    document["governance"]["applied_digests"] = [digest] * (proposal["number"] + 1)
    proposal["changes"][0]["add_shard"]["members"][0]["address"] = "edited:1"
    assert load_network(tmp_path, json.dumps(document)).verify_proof(bytes.fromhex(added["restored_proof"])).shard == 2


def test_proof_of_a_retired_shard_is_valid_but_superseded(tmp_path: Path) -> None:
    added = VECTORS["added_shard"]
    document, proof = json.loads(added["restored_genesis_json"]), bytes.fromhex(added["restored_proof"])
    for retired_shards, expected in [({}, False), ({"1": {"shard": 1}}, False), ({"2": {"shard": 2}}, True)]:
        document["governance"]["retired_shards"] = retired_shards
        network = load_network(tmp_path, json.dumps(document))
        assert network.is_superseded(network.verify_proof(proof)) == expected


def test_gateway_cannot_forge_or_skip_a_handover(gateway: Any) -> None:
    first, second = HANDOVERS["encoded"]
    with_other_member = first[:-1] + ("1" if first.endswith("0") else "0")
    for handovers in ([second], [with_other_member], [first[:-2]], [1], None):
        gateway.network_fields = {"handovers": handovers}
        with pytest.raises(mojave.LedgerError, match="invalid_response"):
            mojave.Ledger(gateway.url, NETWORK.id)

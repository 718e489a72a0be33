import pickle
import time
import uuid
from pathlib import Path

import pytest
from vectors import NETWORK, OPERATIONS, OTHER, SIGNER, VECTORS

import mojave_ledger as mojave


def test_genesis_file_and_bytes_give_the_network_id(tmp_path):
    (tmp_path / "genesis.json").write_text(VECTORS["genesis_json"], encoding="utf-8")
    assert mojave.Network.load(tmp_path / "genesis.json").id == NETWORK.id == VECTORS["network_id"]
    assert NETWORK.fee_bps == 250


def test_genesis_file_without_a_protocol_version_keeps_its_id():
    network = mojave.Network.load(Path(__file__).parents[3] / "crates/indexer/tests/v1/genesis.json")
    assert network.id == "8f6516730eff2a12839b7a4718ad86a012fbacf668e5bb3f4b69ef92c6283f4f"


@pytest.mark.parametrize(("operation", "vector"), list(zip(OPERATIONS, VECTORS["requests"], strict=True)))
def test_signed_bytes_match(operation, vector):
    body = mojave.Request(SIGNER.account, vector["request_id"], vector["expires_at_ms"], operation)
    request = mojave.SignedRequest.sign(NETWORK.id, SIGNER.key, body)
    assert (request.data.hex(), request.digest) == (vector["signed"], vector["digest"])
    assert request.decode_body() == body


def test_every_kind_of_entry_verifies():
    for vector in VECTORS["entries"]:
        proof = bytes.fromhex(VECTORS["certificate"] + vector["proven_entry"])
        outcome = NETWORK.verify_proof(proof)
        for name in ("request_id", "digest", "status", "rejection", "seats"):
            assert getattr(outcome, name) == vector[name]
        assert (outcome.shard, outcome.height, outcome.proof) == (1, 42, proof)


@pytest.mark.parametrize("vector", VECTORS["other_valid_proofs"], ids=lambda vector: vector["name"])
def test_unusual_certificate_verifies(vector):
    assert NETWORK.verify_proof(bytes.fromhex(vector["proof"])).status == "saved"


@pytest.mark.parametrize("vector", VECTORS["invalid_proofs"], ids=lambda vector: vector["name"])
def test_invalid_proof_is_refused(vector):
    with pytest.raises(mojave.LedgerError, match="invalid_proof"):
        NETWORK.verify_proof(bytes.fromhex(vector["proof"]))


def test_truncated_or_extended_proof_is_refused():
    proof = bytes.fromhex(VECTORS["certificate"] + VECTORS["entries"][0]["proven_entry"])
    for data in [proof + b"\0", *(proof[:length] for length in range(len(proof)))]:
        with pytest.raises(mojave.LedgerError, match="invalid_proof"):
            NETWORK.verify_proof(data)


@pytest.mark.parametrize(
    ("operation", "message"),
    [
        (mojave.Transfer(OTHER, -1), "amount: must be an integer from 0"),
        (mojave.Transfer(OTHER, 2**64), "amount: must be an integer from 0"),
        (mojave.Transfer(OTHER, 19.99), "got 19.99"),
        (mojave.Transfer("alice", 1), "to: must be 32 hexadecimal digits, got 'alice'"),
        ("transfer", "operation: must be one of OpenAccount"),
    ],
)
def test_invalid_field_is_named(operation, message):
    with pytest.raises(ValueError, match=message):
        mojave.SignedRequest.sign(NETWORK.id, SIGNER.key, mojave.Request(OTHER, OTHER, None, operation))


def test_request_ids_are_distinct_uuid7s_of_the_current_time():
    start_ms = time.time_ns() // 1_000_000
    ids = {uuid.UUID(mojave.create_request_id()) for _ in range(1000)}
    assert len(ids) == 1000
    for request_id in ids:
        assert (request_id.version, request_id.variant) == (7, uuid.RFC_4122)
        assert start_ms <= request_id.int >> 80 <= time.time_ns() // 1_000_000


def test_proof_from_a_block_that_a_restore_has_discarded_is_refused(tmp_path: Path) -> None:
    def load_restored(height: int) -> mojave.Network:
        restores = f'{{"restores": [{{"heights": [0, {height}], "ledger_time_ms": 0}}],'
        (tmp_path / "genesis.json").write_text(VECTORS["genesis_json"].replace("{", restores, 1), encoding="utf-8")
        return pickle.loads(pickle.dumps(mojave.Network.load(tmp_path / "genesis.json")))

    proof = bytes.fromhex(VECTORS["certificate"] + VECTORS["entries"][0]["proven_entry"])
    assert load_restored(42).verify_proof(proof).height == 42
    with pytest.raises(mojave.LedgerError, match="discarded"):
        load_restored(41).verify_proof(proof)

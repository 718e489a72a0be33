"""The verification of a draw's seed, and the times that follow from it."""

import dataclasses

import pytest
from vectors import SIGNER, VECTORS

import mojave_ledger as mojave
from mojave_ledger._codec import convert_json

NETWORK = mojave.Network(bytes.fromhex(VECTORS["draws"]["genesis"]))
ADMISSIONS = [convert_json(mojave.Admission, admission) for admission in VECTORS["draws"]["admissions"]]
DRAW, SEED = ADMISSIONS[0].draw, ADMISSIONS[0].draw.seed


@pytest.mark.parametrize("admission", ADMISSIONS)
def test_seed_rank_and_time_equal_those_of_the_ledger(admission):
    NETWORK.verify_draw(admission.draw)
    assert admission.draw.compute_rank(SIGNER.account) == admission.rank
    assert admission.draw.compute_admission_time_ms(SIGNER.account, admission.opened_at_ms) == admission.admitted_at_ms


def replace_first_share(**changes):
    return {"shares": [dataclasses.replace(SEED.shares[0], **changes), *SEED.shares[1:]]}


@pytest.mark.parametrize(
    "changes",
    [
        {"value": "00" * 32},
        dataclasses.asdict(ADMISSIONS[1].draw.seed) | {"shares": ADMISSIONS[1].draw.seed.shares},
        {"shares": SEED.shares[1:]},
        {"shares": [SEED.shares[1], *SEED.shares[1:]]},
        replace_first_share(index=1),
        replace_first_share(index=-7),
        replace_first_share(index=7),
        replace_first_share(share="ff" * 128),
        replace_first_share(share="00"),
        replace_first_share(share=SEED.shares[0].share[:192] + "00" * 32),
    ],
)
def test_forged_seed_is_refused(changes):
    with pytest.raises(mojave.LedgerError) as raised:
        NETWORK.verify_draw(dataclasses.replace(DRAW, seed=dataclasses.replace(SEED, **changes)))
    assert raised.value.code == "invalid_proof"


def test_open_draw_has_no_times():
    draw = dataclasses.replace(DRAW, seed=None)
    NETWORK.verify_draw(draw)
    assert (draw.compute_rank(SIGNER.account), draw.compute_admission_time_ms(SIGNER.account)) == (None, None)


def test_copy_of_the_network_verifies_the_seeds_up_to_its_cut(tmp_path):
    def load_network(name):
        (tmp_path / "genesis.json").write_text(VECTORS["draws"][name])
        return mojave.Network.load(tmp_path / "genesis.json")

    network = load_network("copy_genesis_json")
    assert network.id != NETWORK.id
    network.verify_draw(DRAW)
    forged = dataclasses.replace(DRAW, seed=dataclasses.replace(SEED, value="00" * 32))
    for verifier, draw in [(network, forged), (load_network("earlier_copy_genesis_json"), DRAW)]:
        with pytest.raises(mojave.LedgerError) as raised:
            verifier.verify_draw(draw)
        assert raised.value.code == "invalid_proof"

"""The recorded history keeps every promise, and has the cases that make this meaningful."""

from collections import Counter
from collections.abc import Callable
from itertools import pairwise

import mojave_ledger as mojave
import pytest

from checks import CHECKS
from cluster import Cluster
from history import History

PROOF_SAMPLE_COUNT = 20


@pytest.mark.parametrize("check", CHECKS)
def test_promise_holds(history: History, check: Callable[[History], None]) -> None:
    check(history)


def test_proofs_verify_offline_and_altered_ones_do_not(history: History, cluster: Cluster) -> None:
    network = mojave.Network.load(cluster.directory / "genesis.json")
    outcomes = history.list_outcomes()
    path = cluster.directory / "proof.hex"
    for index, outcome in enumerate(outcomes[:: len(outcomes) // PROOF_SAMPLE_COUNT]):
        assert network.verify_proof(outcome.proof) == outcome
        path.write_text(outcome.proof.hex())
        cluster.require_command("verify", str(path))
        altered = bytearray(outcome.proof)
        altered[index * len(altered) // PROOF_SAMPLE_COUNT % len(altered)] ^= 1
        path.write_text(altered.hex())
        assert cluster.run_command("verify", str(path)).returncode == 1
        with pytest.raises(mojave.LedgerError):
            network.verify_proof(bytes(altered))


def test_history_has_the_hard_cases(history: History) -> None:
    counts = Counter(entry.kind for entry in history.feed)
    counts.update(answer.error_code for answer in history.answers if answer.error_code)
    for statement in history.statements.values():
        counts["move"] += sum(newer.shard != older.shard for newer, older in pairwise(statement))
    counts.update(request=len(history.submissions), answer=len(history.answers), entry=len(history.feed))
    counts.update(read=len(history.reads), lookup=len(history.lookups))
    print(dict(counts))
    expected = {"move", "read", "lookup", "delivery", "return", "ticket", "royalty", "fee", "redeem_ticket"}
    expected |= {"id_conflict", "timeout", "outcome_unknown", "seat_unavailable", "ticket_not_held"}
    assert expected - set(+counts) == set()

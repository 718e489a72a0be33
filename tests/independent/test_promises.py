"""The recorded history keeps every promise, and has the cases that make this meaningful."""

from collections import Counter
from collections.abc import Callable
from itertools import pairwise

import mojave_ledger as mojave
import pytest
from mojave_ledger.network import split_proof

from checks import CHECKS
from cluster import Cluster
from history import SEALED_AGE_MS, History, SeatStates
from model import replay_history

MIN_CASE_COUNT = 10


@pytest.mark.parametrize("check", CHECKS)
def test_promise_holds(history: History, check: Callable[[History], None]) -> None:
    check(history)


def test_proofs_verify_offline_and_altered_ones_do_not(history: History, cluster: Cluster) -> None:
    network = mojave.Network.load(cluster.directory / "genesis.json")
    outcomes = history.verified_outcomes
    path = cluster.directory / "proof.hex"
    for index, outcome in enumerate(outcomes):
        assert network.verify_proof(outcome.proof) == outcome
        path.write_text(outcome.proof.hex())
        cluster.require_command("verify", str(path))
        # The path, which follows a proof from before a restore, is short, so it gets a flipped bit of its own.
        path_offset = len(split_proof(outcome.proof)[1])
        for part in filter(None, (range(path_offset), range(path_offset, len(outcome.proof)))):
            altered, offset = bytearray(outcome.proof), part[index * len(part) // len(outcomes)]
            altered[offset] ^= 1
            with pytest.raises(mojave.LedgerError):
                network.verify_proof(bytes(altered))
            path.write_text(altered.hex())
            # Given the archive, the command would replace a wrong path.
            options = [] if offset < path_offset else ["--archive", str(cluster.directory / "no-archive")]
            assert cluster.run_command("verify", str(path), *options).returncode == 1


@pytest.mark.usefixtures("require_rare_cases")
def test_history_has_the_hard_cases(history: History) -> None:
    counts = Counter(entry.kind for entry in history.feed)
    counts.update(answer.error_code for answer in history.answers if answer.error_code)
    for statement in history.statements.values():
        counts["move"] += sum(newer.shard != older.shard for newer, older in pairwise(statement))
    counts.update(request=len(history.submissions), answer=len(history.answers), entry=len(history.feed))
    counts.update(read=len(history.reads), lookup=len(history.lookups))
    counts.update(payout_row=len(history.payout_rows), segment=sum("/segments/" in n for n in history.object_hashes))
    counts.update(returned_payout=len(history.list_returned_payouts()))
    counts.update(range_merge=sum(event.sale.merge_count for event in replay_history(history).events.values()))
    counts.update(
        period=len(history.period_reads), availability=sum(isinstance(r.value, SeatStates) for r in history.reads)
    )
    counts.update(lost_answer=sum(len(restore.lost_answers) for restore in history.restores))
    print(dict(counts))
    expected = {"move", "read", "lookup", "delivery", "return", "ticket", "royalty", "fee", "redeem_ticket"}
    expected |= {"id_conflict", "timeout", "outcome_unknown", "seat_unavailable", "ticket_not_held"}
    expected |= {"payout", "returned_payout", "already_paid", "batch_changed", "payout_row", "segment"}
    expected |= {"seat_hold", "oversubscribed", "hold_limit_exceeded", "recalled", "range_merge"}
    expected |= {"schedule_draw", "before_admission"}
    expected |= {"duplicate_reference", "reference_conflict"}
    expected |= {"cart_settlement", "cart_rejection", "leg_payment", "leg_return", "list_ticket_for_buyer"}
    expected |= {"debited", "captured", "account_closed", "account_restricted"}
    expected |= {"period", "availability"}
    if history.restores:
        expected |= {"lost_answer"}
    if "overload_shards" in dict(history.faults):
        expected |= {"overloaded"}
    assert expected - set(+counts) == set()


@pytest.mark.usefixtures("require_rare_cases")
def test_history_has_sealed_ids(history: History, cluster: Cluster) -> None:
    hops = history.group_feed_by_request()
    counts = Counter(archived_volume=len(list(cluster.archive_directory.rglob("manifest-2"))))
    for answer in history.answers:
        submission = history.submissions[answer.digest]
        if answer.outcome is None or submission.kind != "valid":
            continue
        if submission.id_age_ms > SEALED_AGE_MS:
            counts["late_conflict" if answer.error_code == "id_conflict" else "late_submission"] += 1
        elif 1000 * (answer.finished_at - submission.created_at) > SEALED_AGE_MS:
            has_moved = all(hop.shard != answer.outcome.shard for hop in hops[submission.key])
            counts["old_resend_after_move" if has_moved else "old_resend"] += 1
    print(dict(counts))
    cases = ("archived_volume", "late_conflict", "late_submission", "old_resend", "old_resend_after_move")
    assert [case for case in cases if counts[case] < MIN_CASE_COUNT] == []

"""A history with restores has real losses, and each check of a restore fails on a copy with one planted error."""

import copy
import math
from collections.abc import Callable
from dataclasses import replace

import pytest

import checks
import restore_checks
from cluster import Cluster
from history import History, Restore, ViolationError, get_key


@pytest.fixture
def history_copy(history: History) -> History:
    if not history.restores:
        pytest.skip("this schedule has no restore")
    result = replace(history, **{name: copy.copy(value) for name, value in vars(history).items()})
    result.restores = [copy.copy(restore) for restore in history.restores]
    return result


def find_largest_loss(history: History) -> Restore:
    return max(history.restores, key=lambda restore: len(restore.lost_answers))


def test_lost_requests_were_resent_and_executed(history_copy: History) -> None:
    restore, hops = find_largest_loss(history_copy), history_copy.group_feed_by_request()
    first_hops = [hops[key][0] for a in restore.lost_answers if a.outcome and (key := get_key(a.outcome)) in hops]
    assert any(hop.balance_change and not restore.keeps_height(hop.shard, hop.height) for hop in first_hops)
    assert history_copy.lost_proof_codes


def test_command_refuses_lost_proofs(history_copy: History, cluster: Cluster) -> None:
    path = cluster.directory / "lost.hex"
    for answers in (restore.lost_answers for restore in history_copy.restores):
        for outcome in (answer.outcome for answer in answers[:: len(answers) // 5 + 1] if answer.outcome):
            path.write_text(outcome.proof.hex())
            result = cluster.run_command("verify", str(path))
            assert (result.returncode, "discarded" in result.stderr) == (1, True), result.stderr


def lose_a_block_of_intact_survivors(history: History) -> None:
    find_largest_loss(history).durable_until = math.inf


def lose_the_last_durable_answer(history: History) -> None:
    restore = find_largest_loss(history)
    answer = [item for item in history.answers if item.outcome and item.finished_at < restore.durable_until][-1]
    restore.lost_answers = [*restore.lost_answers, answer]


def end_below_the_recovery_point(history: History) -> None:
    restore = history.restores[0]
    restore.recovery_heights = {0: restore.cuts[0].height + 1}
    restore.cuts = {**restore.cuts, 0: replace(restore.cuts[0], has_lost_dependency=False)}


def report_no_loss(history: History) -> None:
    restore = find_largest_loss(history)
    restore.cuts = {
        shard: replace(cut, known_height=cut.height, may_have_later_blocks=False, fork_heights=range(0))
        for shard, cut in restore.cuts.items()
    }


def count_a_lost_block_without_listing_it(history: History) -> None:
    restore = find_largest_loss(history)
    restore.cuts = {shard: replace(cut, known_height=2**63, unlisted_heights=[]) for shard, cut in restore.cuts.items()}
    restore.discarded_hops = set()


def omit_a_request_in_transit(history: History) -> None:
    first, *_ = next(hops for hops in history.group_feed_by_request().values() if hops[0].shard != hops[-1].shard)
    restore = history.restores[0]
    restore.cuts = {
        shard: replace(cut, height=first.height * (shard == first.shard)) for shard, cut in restore.cuts.items()
    }


def accept_a_lost_proof(history: History) -> None:
    history.lost_proof_codes.append(None)


def keep_a_lost_outcome(history: History) -> None:
    history.answers += find_largest_loss(history).lost_answers


def execute_a_resend_twice(history: History) -> None:
    keys = {get_key(answer.outcome) for answer in find_largest_loss(history).lost_answers if answer.outcome}
    history.feed.append(next(e for e in history.feed if get_key(e) in keys and e.balance_change < 0))


def keep_a_credit_without_its_debit(history: History) -> None:
    credit = next(entry for entry in history.feed if entry.kind == "credit" and entry.balance_change)
    account = history.accounts[credit.account]
    history.accounts[account.id] = replace(account, balance=account.balance + credit.balance_change)


def keep_a_delivery_without_its_sale(history: History) -> None:
    ticket = next(ticket.id for tickets in history.tickets.values() for ticket in tickets)
    history.unsold_seats[ticket.event] = [*history.unsold_seats[ticket.event], ticket.seat]


@pytest.mark.parametrize(
    ("corrupt_history", "check"),
    [
        (lose_a_block_of_intact_survivors, restore_checks.check_recovery_point),
        (lose_the_last_durable_answer, restore_checks.check_recovery_point),
        (end_below_the_recovery_point, restore_checks.check_recovery_point),
        (report_no_loss, restore_checks.check_declared_losses),
        (count_a_lost_block_without_listing_it, restore_checks.check_declared_losses),
        (omit_a_request_in_transit, restore_checks.check_requests_in_transit),
        (accept_a_lost_proof, restore_checks.check_lost_proofs),
        (keep_a_lost_outcome, checks.check_saved_never_reverts),
        (execute_a_resend_twice, checks.check_execution),
        (keep_a_credit_without_its_debit, checks.check_conservation),
        (keep_a_delivery_without_its_sale, checks.check_conservation),
    ],
)
def test_check_detects_wrong_restore(
    history_copy: History, corrupt_history: Callable[[History], None], check: Callable[[History], None]
) -> None:
    corrupt_history(history_copy)
    with pytest.raises(ViolationError):
        check(history_copy)

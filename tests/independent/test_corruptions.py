"""Each check fails on a copy of the recorded history with one planted error."""

import copy
import math
from collections.abc import Callable
from dataclasses import replace

import mojave_ledger as mojave
import pytest

import checks
import index_checks
import restore_checks
from history import History, Lookup, Read, Restore, SeatStates, ViolationError, get_key


def find_entry(history: History, kind: str) -> int:
    """Returns the index of the last entry of `kind` that changes a balance."""
    return max(index for index, entry in enumerate(history.feed) if entry.kind == kind and entry.balance_change)


def find_last_outcome(history: History) -> mojave.Outcome:
    return [outcome for outcome in history.list_outcomes() if outcome.status == "settled"][-1]


def append_outcome(history: History, outcome: mojave.Outcome) -> None:
    history.answers.append(replace(history.answers[-1], outcome=outcome))


def reject_a_settled_request(history: History) -> None:
    append_outcome(history, replace(find_last_outcome(history), status="rejected", rejection="expired"))


def execute_both_conflicting_bodies(history: History) -> None:
    answer = next(answer for answer in history.answers if answer.error_code == "id_conflict")
    assert answer.outcome
    append_outcome(history, replace(answer.outcome, digest=answer.digest))


def revert_a_saved_request(history: History) -> None:
    key = get_key(find_last_outcome(history))
    history.feed = [entry for entry in history.feed if get_key(entry) != key]


def fork_a_block(history: History) -> None:
    outcome = find_last_outcome(history)
    append_outcome(history, replace(outcome, proof=outcome.proof[:10] + bytes(32) + outcome.proof[42:]))


def repeat_a_credit(history: History) -> None:
    history.feed.append(history.feed[find_entry(history, "credit")])


def lose_the_payment_of_a_leg(history: History) -> None:
    del history.feed[find_entry(history, "leg_payment")]


def keep_the_seats_of_a_rejected_cart(history: History) -> None:
    del history.feed[max(index for index, entry in enumerate(history.feed) if entry.kind == "leg_return")]


def lose_a_fee(history: History) -> None:
    del history.feed[find_entry(history, "fee")]


def reject_before_the_cancellation_is_signed(history: History) -> None:
    for digest, submission in history.submissions.items():
        if isinstance(submission.body.operation, mojave.CancelEvent):
            history.submissions[digest] = replace(submission, created_at=history.answers[-1].finished_at)


def mint_one_unit(history: History) -> None:
    account = history.accounts[history.fee_account]
    history.accounts[account.id] = replace(account, balance=account.balance + 1)


def give_a_ticket_two_holders(history: History) -> None:
    history.tickets[history.registrar] = next(tickets for tickets in history.tickets.values() if tickets)[:1]


def keep_the_payment_of_a_rejected_order(history: History) -> None:
    hops = history.group_feed_by_request().values()
    returned = next(entries[-1] for entries in hops if (entries[0].kind, entries[-1].kind) == ("purchase", "return"))
    history.feed.remove(returned)


def pay_a_slot_twice(history: History) -> None:
    index, entry = next((i, e) for i, e in enumerate(history.feed) if is_already_paid(history, e))
    history.feed[index] = replace(entry, status="saved", rejection=None)


def pay_a_returned_slot_under_protocol_3(history: History) -> None:
    history.payout_protocol_version = 3
    executed = history.find_executed_submissions()
    history.feed.append(next(entry for entry in history.list_returned_payouts() if get_key(entry) in executed))


def is_already_paid(history: History, entry: mojave.Entry) -> bool:
    return entry.rejection == "already_paid" and entry.sender != history.fee_account


def pay_a_row_twice(history: History) -> None:
    keys = history.find_payout_file_keys()
    history.feed.append(next(entry for entry in history.feed if get_key(entry) in keys and entry.balance_change > 0))


def skip_a_row(history: History) -> None:
    history.payout_rows.append(replace(history.payout_rows[0], amount=len(history.payout_rows) + 1))


def rewrite_an_object(history: History) -> None:
    name, hashes = history.object_hashes.popitem()
    history.object_hashes[name] = {*hashes, ""}


def lose_an_archived_entry(history: History) -> None:
    history.rebuilt_statements[history.fee_account] = history.rebuilt_statements[history.fee_account][:-1]


def drop_a_statement_entry(history: History) -> None:
    history.statements[history.fee_account] = history.statements[history.fee_account][1:]


def omit_sale_amounts_after_delivery(history: History) -> None:
    index = find_entry(history, "order")
    history.feed[index] = replace(history.feed[index], sale=None)


def omit_final_sale_amounts(history: History) -> None:
    index = find_entry(history, "order")
    history.final_feed[index] = replace(history.final_feed[index], sale=None)


def forget_a_request(history: History) -> None:
    history.lookups.append(Lookup(get_key(find_last_outcome(history)), None, history.answers[-1].finished_at + 1))


def read_a_stale_balance(history: History) -> None:
    """The fee account is the treasury, which has its genesis balance only until the first top-up."""
    account = history.accounts[history.fee_account]
    stale_account = replace(account, balance=history.genesis_accounts[account.id][1])
    history.reads.append(replace(history.reads[0], account=account.id, value=stale_account))


def read_a_future_balance(history: History) -> None:
    history.reads.append(Read(history.fee_account, history.accounts[history.fee_account], 1e-3, 2e-3))


def exceed_an_order_rate(history: History) -> None:
    """Ledger time then stands still, so no credit accrues for the holds that pass."""
    history.feed = [replace(e, ledger_time_ms=1) if e.kind == "hold_seats" else e for e in history.feed]


def reject_an_admitted_buyer(history: History) -> None:
    index = next(index for index, entry in enumerate(history.feed) if entry.rejection == "before_admission")
    history.feed[index] = replace(history.feed[index], ledger_time_ms=2**53)


def admit_a_buyer_early(history: History) -> None:
    """The first rejection shows that the shard has the schedule."""
    indexes = [index for index, entry in enumerate(history.feed) if entry.rejection == "before_admission"]
    for index in indexes[len(indexes) // 2 :]:
        history.feed[index] = replace(history.feed[index], status="saved", rejection=None)


def leave_a_range_split(history: History) -> None:
    event, ranges = max(history.seat_ranges.items(), key=lambda item: item[0].number)
    parts = [replace(ranges[0], seat_count=1), replace(ranges[0], first_seat=ranges[0].first_seat + 1)]
    history.seat_ranges[event] = parts + ranges[1:]


def pay_a_duplicate_top_up(history: History) -> None:
    index = next(index for index, entry in enumerate(history.feed) if entry.rejection == "duplicate_reference")
    history.feed[index] = replace(history.feed[index], status="saved", rejection=None)


def drop_a_reference_from_a_hop(history: History) -> None:
    history.feed = [replace(entry, reference=None) if entry.kind == "credit" else entry for entry in history.feed]


def credit_a_closed_account(history: History) -> None:
    keys = {get_key(entry) for entry in history.feed if (entry.kind, entry.rejection) == ("return", "account_closed")}
    history.feed = [
        replace(e, status="settled") if e.kind == "credit" and get_key(e) in keys else e for e in history.feed
    ]


def invert_every_closure(history: History) -> None:
    history.controls = {name: replace(item, is_closed=not item.is_closed) for name, item in history.controls.items()}


def omit_a_hop_from_a_lookup(history: History) -> None:
    history.request_entries = {key: entries[1:] for key, entries in history.request_entries.items()}


def charge_the_former_fee(history: History) -> None:
    """The proposal is moved to the start of the run, after which no sale may have the fee of genesis."""
    history.fee_changes[0] = replace(history.fee_changes[0], started_at=0.0, finished_at=0.0)


def charge_a_fee_without_a_proposal(history: History) -> None:
    history.fee_changes.pop()


def lose_a_durable_block(history: History) -> None:
    history.restores.append(
        Restore(math.inf, lost_answers=[replace(history.answers[-1], outcome=find_last_outcome(history))])
    )


def refuse_a_recent_id_as_expired(history: History) -> None:
    history.answers.append(replace(history.answers[0], outcome=None, error_code="outcome_unknown"))


def end_a_period_early(history: History) -> None:
    read = next(read for read in history.period_reads if read.entries)
    history.period_reads.append(replace(read, entries=read.entries[:-1]))


def omit_a_balance_from_a_list(history: History) -> None:
    history.balance_lists = {time_ms: rows[1:] for time_ms, rows in history.balance_lists.items()}


def index_another_holder(history: History) -> None:
    history.holdings = {
        event: [replace(item, holder=history.registrar) for item in items] for event, items in history.holdings.items()
    }


def list_a_ticket_that_is_not_for_sale(history: History) -> None:
    event, listings = history.listings.popitem()
    history.listings[event] = [*listings, mojave.Listing(0, history.registrar, 1)]


def read_stale_availability(history: History) -> None:
    """The seats were read before their event was cancelled, and the copy of that read follows the whole run."""
    seat_reads = [(read, read.value) for read in history.reads if isinstance(read.value, SeatStates)]
    cancelled = {entry.event for entry in history.feed if entry.kind == "cancellation"}
    read = next(
        r for r, v in seat_reads if mojave.EventId(r.account, v.event_number) in cancelled and not v.is_cancelled
    )
    time = history.answers[-1].finished_at + 1
    history.reads.append(replace(read, started_at=time, finished_at=time + 1))


@pytest.mark.parametrize(
    ("corrupt_history", "check"),
    [
        (reject_a_settled_request, checks.check_single_outcome),
        (execute_both_conflicting_bodies, checks.check_single_outcome),
        (revert_a_saved_request, checks.check_saved_never_reverts),
        (fork_a_block, checks.check_saved_never_reverts),
        (repeat_a_credit, checks.check_execution),
        (lose_the_payment_of_a_leg, checks.check_execution),
        (keep_the_seats_of_a_rejected_cart, checks.check_execution),
        (lose_a_fee, checks.check_execution),
        (exceed_an_order_rate, checks.check_execution),
        (reject_an_admitted_buyer, checks.check_execution),
        (admit_a_buyer_early, checks.check_execution),
        (leave_a_range_split, checks.check_execution),
        (reject_before_the_cancellation_is_signed, checks.check_execution),
        (mint_one_unit, checks.check_conservation),
        (mint_one_unit, checks.check_statements),
        (give_a_ticket_two_holders, checks.check_conservation),
        (keep_the_payment_of_a_rejected_order, checks.check_purchases),
        (pay_a_slot_twice, checks.check_payout_slots),
        (pay_a_returned_slot_under_protocol_3, checks.check_payout_slots),
        (pay_a_slot_twice, checks.check_execution),
        (pay_a_row_twice, checks.check_payout_files),
        (skip_a_row, checks.check_payout_files),
        (rewrite_an_object, checks.check_archive),
        (lose_an_archived_entry, checks.check_archive),
        (drop_a_statement_entry, checks.check_statements),
        (omit_sale_amounts_after_delivery, checks.check_statements),
        (omit_final_sale_amounts, checks.check_statements),
        (pay_a_duplicate_top_up, checks.check_execution),
        (drop_a_reference_from_a_hop, checks.check_execution),
        (credit_a_closed_account, checks.check_execution),
        (invert_every_closure, checks.check_execution),
        (omit_a_hop_from_a_lookup, checks.check_references),
        (charge_the_former_fee, checks.check_execution),
        (charge_a_fee_without_a_proposal, checks.check_execution),
        (lose_a_durable_block, restore_checks.check_recovery_point),
        (refuse_a_recent_id_as_expired, checks.check_single_outcome),
        (end_a_period_early, index_checks.check_periods),
        (omit_a_balance_from_a_list, index_checks.check_balance_lists),
        (index_another_holder, index_checks.check_holdings),
        (list_a_ticket_that_is_not_for_sale, index_checks.check_holdings),
        (read_stale_availability, checks.check_linearizability),
        (forget_a_request, checks.check_lookups),
        (read_a_stale_balance, checks.check_linearizability),
        (read_a_future_balance, checks.check_linearizability),
    ],
)
@pytest.mark.usefixtures("require_rare_cases")
def test_check_detects_corruption(
    history: History, corrupt_history: Callable[[History], None], check: Callable[[History], None]
) -> None:
    corrupted = replace(history, **{name: copy.copy(value) for name, value in vars(history).items()})
    corrupt_history(corrupted)
    with pytest.raises(ViolationError):
        check(corrupted)

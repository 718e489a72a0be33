"""One function per promise of docs/guarantees.md and docs/indexer.md. Each raises `ViolationError`."""

import hashlib
from bisect import bisect_right
from collections import Counter, defaultdict
from dataclasses import replace

import mojave_ledger as mojave

from history import (
    HEADER_BYTES,
    History,
    Read,
    ReadValue,
    RequestKey,
    SeatStates,
    ViolationError,
    get_key,
    is_failed_hop,
    require_equal,
)
from index_checks import check_balance_lists, check_holdings, check_periods
from model import AccountState, Version, replay_history
from restore_checks import check_declared_losses, check_lost_proofs, check_recovery_point, check_requests_in_transit

# The layout of a block header, with which a proof starts (docs/wire-format.md).
PARENT_HASH = slice(10, 42)
# The age of an id is the sum of two clocks' readings, between which a thread may be descheduled.
CLOCK_ERROR_MS = 30_000
FINAL_ERROR_CODES = ("bad_signature", "malformed", "invalid_parameter", "invalid_proof", "outcome_unknown")


def check_single_outcome(history: History) -> None:
    """Across resends, conflicting bodies, restarts and moves, a key has one body and one final outcome."""
    digests: dict[RequestKey, str] = {}
    final_outcomes: dict[RequestKey, object] = {}
    for outcome in history.list_outcomes():
        key = get_key(outcome)
        require_equal(outcome.digest, digests.setdefault(key, outcome.digest), ("the digest of", key))
        if outcome.status != "saved":
            result = (outcome.status, outcome.rejection, outcome.seats, outcome.leg_index)
            require_equal(result, final_outcomes.setdefault(key, result), ("the outcome of", key))
    for answer in history.answers:
        submission = history.submissions[answer.digest]
        id_age_ms = submission.id_age_ms + 1000 * (answer.finished_at - submission.created_at)
        is_pruned = answer.error_code == "outcome_unknown" and id_age_ms > history.record_retention_ms - CLOCK_ERROR_MS
        if submission.kind != "forged" and answer.error_code in FINAL_ERROR_CODES and not is_pruned:
            raise ViolationError(f"the valid request {submission.body} was refused as {answer.error_code}")
    for submission in history.submissions.values():
        if submission.kind == "valid" and submission.key not in final_outcomes:
            raise ViolationError(f"{submission.body} has no final outcome")


def check_saved_never_reverts(history: History) -> None:
    """Every certified outcome is in the final log, whose blocks form one chain per shard."""
    hops = history.group_feed_by_request()
    headers: dict[tuple[int, int], bytes] = {}
    for outcome in history.list_outcomes():
        results = [(hop.status, hop.rejection) for hop in hops.get(get_key(outcome), [])]
        if (outcome.status, outcome.rejection) not in results:
            raise ViolationError(f"{outcome} is not among the request's hops {results}")
        header = outcome.proof[:HEADER_BYTES]
        require_equal(header, headers.setdefault((outcome.shard, outcome.height), header), ("the header of", outcome))
    for (shard, height), header in headers.items():
        if parent := headers.get((shard, height - 1)):
            parent_hash = hashlib.sha256(b"mojave/header:" + parent).digest()
            require_equal(header[PARENT_HASH], parent_hash, f"the parent of block {height} of shard {shard}")


def check_execution(history: History) -> None:
    """Every entry, every sold seat and the final state equal the model's."""
    model = replay_history(history)
    for outcome in history.list_outcomes():
        if outcome.status == "settled":
            require_equal(outcome.seats, model.sold_seats.get(get_key(outcome), []), ("the seats of", outcome))
    require_equal(set(history.accounts), set(model.accounts), "the accounts")
    for name, state in model.accounts.items():
        for value in (history.accounts[name], history.tickets[name]):
            if not matches_state(value, state):
                raise ViolationError(f"the final state of {name}: expected {state}, got {value}")
    require_equal(history.controls, model.controls.by_account, "the controls")
    for name, reserves in history.reserves.items():
        require_equal((reserves.total, reserves.escrow), (model.controls.sum_holds(name), 0), ("the reserves of", name))
    expected_seats = {event: sorted(state.unsold_seats) for event, state in model.events.items()}
    require_equal(history.unsold_seats, expected_seats, "the unsold seats")
    for event, event_state in model.events.items():
        require_equal(history.seat_ranges[event], event_state.sale.ranges, ("the ranges of", event))


def check_conservation(history: History) -> None:
    """The final balances add up to the supply, and each issued seat exists exactly once."""
    supply = sum(balance for _, balance in history.genesis_accounts.values())
    require_equal(sum(account.balance for account in history.accounts.values()), supply, "the total balance")
    surplus = Counter(ticket.id for tickets in history.tickets.values() for ticket in tickets)
    surplus.update(mojave.TicketId(event, seat) for event, seats in history.unsold_seats.items() for seat in seats)
    for digest in {outcome.digest for outcome in history.list_outcomes() if outcome.status == "settled"}:
        body = history.submissions[digest].body
        if isinstance(body.operation, mojave.IssueTickets):
            event, seats = mojave.EventId(body.sender, body.operation.event_number), body.operation.range
            surplus.subtract(mojave.TicketId(event, seats.first_seat + index) for index in range(seats.seat_count))
    require_equal({ticket: count for ticket, count in surplus.items() if count}, {}, "surplus tickets")


def check_purchases(history: History) -> None:
    """A buyer pays if and only if the tickets are delivered. No price in the workload is 0."""
    hops = history.group_feed_by_request()
    for outcome in history.list_outcomes():
        if isinstance(history.submissions[outcome.digest].body.operation, mojave.Purchase):
            if outcome.status == "saved":
                continue
            buyer_hops = [hop for hop in hops.get(get_key(outcome), []) if hop.kind != "order"]
            payment = -sum(hop.balance_change for hop in buyer_hops)
            seats = [ticket.seat for hop in buyer_hops if hop.kind == "delivery" for ticket in hop.tickets]
            is_settled = outcome.status == "settled"
            require_equal((payment != 0, bool(seats), seats), (is_settled, is_settled, outcome.seats), buyer_hops)


def check_payout_slots(history: History) -> None:
    """Under any request ids, an index of a batch is debited once. From protocol 4 on, a return frees it."""
    executed = history.find_executed_submissions()
    paid_slots: dict[RequestKey, tuple[str, str, int]] = {}
    for entry in history.feed:
        if entry.kind == "return" and history.frees_returned_payouts():
            paid_slots.pop(get_key(entry), None)
        elif entry.kind == "payout" and entry.status != "rejected" and (submission := executed.get(get_key(entry))):
            if not isinstance(payout := submission.body.operation, mojave.Payout):
                raise ViolationError(f"{entry} belongs to {submission.body}")
            slot = (entry.sender, payout.slot.batch, payout.slot.index)
            if slot in paid_slots.values():
                raise ViolationError(f"slot {slot} was paid twice, the second time by {entry}")
            paid_slots[get_key(entry)] = slot


def check_payout_files(history: History) -> None:
    """Concurrent, killed and repeated runs of `mojave transfer --file` debit and credit each row exactly once."""
    keys = history.find_payout_file_keys()
    surplus = Counter((e.account, e.balance_change) for e in history.feed if get_key(e) in keys and e.balance_change)
    for row in history.payout_rows:
        surplus.subtract([(history.fee_account, -row.amount), (row.recipient, row.amount)])
    require_equal({change: count for change, count in surplus.items() if count}, {}, "surplus balance changes")


def check_archive(history: History) -> None:
    """A name only ever receives the same bytes, and an index that is built from the archive has every entry."""
    require_equal([name for name, hashes in history.object_hashes.items() if len(hashes) > 1], [], "rewritten objects")
    for name, statement in history.statements.items():
        # Sequence numbers depend on the order in which an indexer read the shards.
        rebuilt = [replace(entry, sequence=0) for entry in history.rebuilt_statements[name]]
        if rebuilt != [replace(entry, sequence=0) for entry in statement]:
            raise ViolationError(f"the rebuilt statement of {name} differs from the original")


def compute_sale(entry: mojave.Entry, hops: list[mojave.Entry], royalty: int) -> mojave.SaleAmounts | None:
    """Returns the amounts of a successful order, from what its other hops have debited and credited."""
    if entry.kind == "leg_payment":
        # `check_execution` compares it with the offer.
        return entry.sale
    if entry.kind != "order" or entry.status == "rejected":
        return None
    gross = -sum(hop.balance_change for hop in hops if hop.kind in ("purchase", "delivery"))
    return mojave.SaleAmounts(gross=gross, fee=gross - royalty - entry.balance_change, royalty=royalty)


def check_statements(history: History) -> None:
    """The feed has no gap, and each statement is the account's part of it and adds up to the balance."""
    entries, hops = defaultdict(list), history.group_feed_by_request()
    royalties = {get_key(entry): entry.balance_change for entry in history.feed if entry.kind == "royalty"}
    require_equal(len(history.final_feed), len(history.feed), "the length of the final feed")
    for index, entry in enumerate(history.feed):
        require_equal(entry.sequence, history.feed[0].sequence + index, ("the sequence of", entry))
        rejection = hops[get_key(entry)][-1].rejection if is_failed_hop(entry) else entry.rejection
        sale = compute_sale(entry, hops[get_key(entry)], royalties.get(get_key(entry), 0))
        require_equal(entry.sale, sale, ("the amounts of", entry))
        require_equal(history.final_feed[index].sale, sale, ("the final amounts of", entry))
        entries[entry.account].append(replace(entry, rejection=rejection, sale=sale))
    for name, account in history.accounts.items():
        if history.statements[name][::-1] != entries[name]:
            raise ViolationError(f"the statement of {name} differs from the feed")
        balance = history.genesis_accounts.get(name, ("", 0))[1]
        for entry in entries[name]:
            balance += entry.balance_change
            require_equal(entry.balance, balance, ("the running balance of", entry))
        require_equal(account.balance, balance, f"the balance of {name}")


def check_lookups(history: History) -> None:
    """A look-up shows the executed body, and is at least as far along as any outcome received before it began."""
    hops = history.group_feed_by_request()
    executed = history.find_executed_submissions()
    answers = defaultdict(list)
    for answer in history.answers:
        if answer.outcome:
            answers[get_key(answer.outcome)].append((answer.finished_at, answer.outcome.status))
    for lookup in history.lookups:
        known_statuses = {status for time, status in answers[lookup.key] if time < lookup.started_at}
        record = lookup.record
        if known_statuses and (record is None or (record.status == "saved" and known_statuses != {"saved"})):
            raise ViolationError(f"{lookup} is older than the known statuses {known_statuses}")
        if record:
            if (record.status, record.rejection) not in [(h.status, h.rejection) for h in hops.get(lookup.key, [])]:
                raise ViolationError(f"{lookup} matches no hop")
            require_equal(record.digest, executed[lookup.key].signed.digest, lookup)


def check_references(history: History) -> None:
    """The index finds exactly the hops of a request or a reference, and the ledger has the model's claims."""
    by_request, by_reference = defaultdict(list), defaultdict(list)
    for entry in history.feed:
        by_request[get_key(entry)].append(entry.sequence)
        if entry.reference:
            by_reference[entry.sender, entry.reference.id].append(entry.sequence)
    for key, entries in history.request_entries.items():
        require_equal([entry.sequence for entry in entries], by_request[key], ("the hops of", key))
    for key, entries in history.reference_entries.items():
        require_equal([entry.sequence for entry in entries], by_reference[key][::-1], ("the hops with", key))
    claims = {key: body.request_id for key, body in replay_history(history).claims.requests.items()}
    for claim_key, request_id in history.reference_claims.items():
        require_equal(request_id, claims.get(claim_key), ("the claim of", claim_key))


def matches_state(value: ReadValue, state: AccountState | None) -> bool:
    if isinstance(value, SeatStates):
        return state is not None and state.seat_states.get(value.event_number) == value
    if isinstance(value, list):
        tickets = state.tickets if state else {}
        return len(value) == len(tickets) and {ticket.id: ticket for ticket in value} == tickets
    if value is None or state is None:
        return value is None and state is None
    actual = (value.balance, value.key, value.recovery_key, value.is_frozen)
    return actual == (state.balance, state.key, state.recovery_key, state.is_frozen)


class VersionIndex:
    """Finds an account's newest version that is in a given prefix of each shard's log."""

    def __init__(self, versions: list[Version]) -> None:
        self._versions = versions
        self._indexes: dict[int, list[int]] = defaultdict(list)
        for index, version in enumerate(versions):
            self._indexes[version.shard].append(index)

    def find_newest(self, heights: dict[int, int]) -> int:
        newest = 0
        for shard, indexes in self._indexes.items():
            if count := bisect_right(indexes, heights.get(shard, 0), key=lambda index: self._versions[index].height):
                newest = max(newest, indexes[count - 1])
        return newest

    def match_read(self, read: Read, heights: dict[int, int]) -> Version:
        """Returns the oldest version that explains `read`, which constrains later reads the least."""
        first = self.find_newest(heights)
        for index in range(first, len(self._versions)):
            version = self._versions[index]
            if version.not_before > read.finished_at:
                break
            if matches_state(read.value, version.state):
                return version
        raise ViolationError(f"{read} matches no version from {self._versions[first]} to the end of the read")


def check_linearizability(history: History) -> None:
    """Sweeps over time with the heights that any answer or read has revealed. Later calls must respect them."""
    model = replay_history(history)
    hops = history.group_feed_by_request()
    indexes = {name: VersionIndex(versions) for name, versions in model.versions.items()}
    executed = [item for item in history.find_executed_submissions().values() if item.key in hops]
    events = [(read.started_at, "start_read", index) for index, read in enumerate(history.reads)]
    events += [(read.finished_at, "stop_read", index) for index, read in enumerate(history.reads)]
    events += [(answer.finished_at, "receive", index) for index, answer in enumerate(history.answers)]
    events += [(submission.created_at, "create", index) for index, submission in enumerate(executed)]
    heights: dict[int, int] = {}
    matches: dict[int, Version] = {}
    for _, event, index in sorted(events):
        revealed: list[Version | mojave.Outcome | mojave.Entry] = []
        if event == "start_read":
            matches[index] = indexes[history.reads[index].account].match_read(history.reads[index], heights)
        elif event == "stop_read":
            revealed = [matches.pop(index)]
        elif event == "create":
            first_hop = hops[executed[index].key][0]
            if first_hop.height <= heights.get(first_hop.shard, 0):
                raise ViolationError(f"{first_hop} is in a block that was certified before the request was signed")
        elif outcome := history.answers[index].outcome:
            revealed = [outcome, *hops[get_key(outcome)][: 1 if outcome.status == "saved" else None]]
        for block in revealed:
            heights[block.shard] = max(heights.get(block.shard, 0), block.height)


CHECKS = (
    check_single_outcome,
    check_saved_never_reverts,
    check_recovery_point,
    check_declared_losses,
    check_requests_in_transit,
    check_lost_proofs,
    check_execution,
    check_conservation,
    check_purchases,
    check_payout_slots,
    check_payout_files,
    check_archive,
    check_statements,
    check_periods,
    check_balance_lists,
    check_holdings,
    check_lookups,
    check_references,
    check_linearizability,
)

"""A sequential ledger, written from docs/requests.md. It takes only the order of hops and their time from the feed."""

import functools
import math
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace

import mojave_ledger as mojave

from cart_model import Carts, LegReturns, Offer, find_ordered_events, get_account, sum_max_totals
from cluster import SHARD_COUNT
from control_model import Controls
from draw_model import Draws
from fee_model import BASIS_POINTS, Fees
from history import History, RequestKey, SeatStates, Submission, ViolationError, get_key, is_failed_hop, require_equal
from reference_model import ReferenceClaims
from sale_model import OrderRates, RejectionError, SaleState, reject_if

# These receipts meet a missing account only after a restore has lost its opening.
MISSING_ACCOUNT_CODES = {"debit": "not_authorized", "capture": "hold_not_found"}
MAX_PAYOUT_ROWS = 10_000_000
KEY_OPERATIONS = (mojave.RotateKey, mojave.FreezeAccount, mojave.UnfreezeAccount, mojave.AcceptController)
TicketOperation = (
    mojave.ListTicket
    | mojave.ListTicketForBuyer
    | mojave.CancelListing
    | mojave.RedeemTicket
    | mojave.TransferTicket
    | mojave.RefundTicket
)


@dataclass(frozen=True, slots=True)
class AccountState:
    balance: int
    key: str
    recovery_key: str | None = None
    is_frozen: bool = False
    tickets: dict[mojave.TicketId, mojave.Ticket] = field(default_factory=dict)
    # By event number, for the events whose availability was read.
    seat_states: dict[int, SeatStates] = field(default_factory=dict)


@dataclass(frozen=True, slots=True)
class Version:
    """An account's state at the end of a block that has an entry on it."""

    shard: int
    height: int
    state: AccountState | None
    not_before: float


@dataclass
class EventState:
    issued_seats: set[int] = field(default_factory=set)
    unsold_seats: dict[int, mojave.SeatRange] = field(default_factory=dict)
    opening_times_ms: list[int] = field(default_factory=list)
    is_cancelled: bool = False
    sale: SaleState = field(default_factory=SaleState)

    def get_seat_state(self, seat: int) -> str:
        return "sold" if seat not in self.unsold_seats else "held" if seat in self.sale.holders else "available"


@dataclass
class PayoutBatch:
    manifest_hash: int = 0
    checksum: int = 0
    paid_indexes: set[int] = field(default_factory=set)


@dataclass(frozen=True, slots=True)
class Receipt:
    kind: str
    account: str
    amount: int = 0
    tickets: tuple[mojave.Ticket, ...] = ()
    rejection: str | None = None


def mark_held(ticket: mojave.Ticket) -> mojave.Ticket:
    return replace(ticket, state="held", price=None)


class Cancellations:
    """Which shards know of which cancellations. The feed does not show when one reaches another shard."""

    def __init__(self, history: History) -> None:
        self._hops = history.group_feed_by_request()
        self._informed_shards: set[tuple[mojave.EventId, int]] = set()
        # When a client first saw each cancellation settled.
        self._settled_at: dict[mojave.EventId, float] = {}
        self._signed_at: dict[mojave.EventId, float] = {}
        # When a client first saw each request rejected because of a cancellation.
        self._rejected_at: dict[RequestKey, float] = {}
        for answer in history.answers:
            if answer.outcome and answer.outcome.rejection == "event_cancelled":
                self._rejected_at.setdefault(get_key(answer.outcome), answer.finished_at)
            elif answer.outcome and answer.outcome.status == "settled":
                submission = history.submissions[answer.outcome.digest]
                if isinstance(operation := submission.body.operation, mojave.CancelEvent):
                    event = mojave.EventId(submission.body.sender, operation.event_number)
                    self._settled_at.setdefault(event, answer.finished_at)
                    self._signed_at[event] = submission.created_at

    def inform_shard(self, event: mojave.EventId, shard: int) -> None:
        self._informed_shards.add((event, shard))

    def is_known(
        self, event: mojave.EventId, entry: mojave.Entry, created_at: float, is_rejected: bool | None = None
    ) -> bool:
        """A shard may know once the cancellation is signed, must know once it has settled, and never forgets."""
        if event not in self._settled_at:
            return False
        if is_rejected is None:
            may_know = self._rejected_at.get(get_key(entry), math.inf) > self._signed_at[event]
            is_rejected = may_know and self._hops[get_key(entry)][-1].rejection == "event_cancelled"
        if is_rejected or self._settled_at[event] < created_at:
            self.inform_shard(event, entry.shard)
        return (event, entry.shard) in self._informed_shards


class Model:
    """Replays a history's feed, and raises `ViolationError` at the first entry that differs from its own."""

    def __init__(self, history: History) -> None:
        self.accounts = {name: AccountState(balance, key) for name, (key, balance) in history.genesis_accounts.items()}
        self.events: dict[mojave.EventId, EventState] = {}
        self.versions = {name: [Version(0, 0, state, 0.0)] for name, state in self.accounts.items()}
        self.sold_seats: dict[RequestKey, list[int]] = {}
        self.controls = Controls()
        self.claims = ReferenceClaims()
        self._history = history
        self._cancellations = Cancellations(history)
        self._carts = Carts(self, history.feed)
        # The buyer of each ticket's last listing, if that was reserved.
        self._leg_returns = LegReturns()
        self.reserved_buyers: dict[mojave.TicketId, str | None] = {}
        self._submissions = history.find_executed_submissions()
        rates = {
            mojave.EventId(item.body.sender, operation.event_number): operation.limits.orders_per_s or 0
            for item in self._submissions.values()
            if isinstance(operation := item.body.operation, mojave.SetOrderLimits)
        }
        self._order_rates = OrderRates(rates, SHARD_COUNT)
        self._draws = Draws(history.draws)
        self._fees = Fees(history)
        self._watched_events = {
            mojave.EventId(read.account, read.value.event_number)
            for read in history.reads
            if isinstance(read.value, SeatStates)
        }
        self._congested_keys = {get_key(entry) for entry in history.feed if entry.rejection == "route_congested"}
        # None marks a finished request.
        self._next_receipts: dict[RequestKey, Receipt | None] = {}
        # A royalty or a fee may precede its sale in the feed, so these are matched at the end.
        self._unmatched_shares: Counter[tuple[RequestKey, str, str, int]] = Counter()
        self._payout_batches: defaultdict[tuple[str, str], PayoutBatch] = defaultdict(PayoutBatch)
        self._frees_returned_payouts = history.frees_returned_payouts()
        payout_file_keys = history.find_payout_file_keys()
        for entry in history.feed:
            if get_key(entry) in payout_file_keys:
                # `check_payout_files` compares these entries with the files.
                self._update_account(entry.account, entry.balance_change)
                self._append_version(entry, 0.0)
            else:
                self._replay_entry(entry)
        self._carts.require_finished()
        require_equal({key: item for key, item in self._next_receipts.items() if item}, {}, "lost receipts")
        require_equal({key: count for key, count in self._unmatched_shares.items() if count}, {}, "unmatched shares")

    def _replay_entry(self, entry: mojave.Entry) -> None:
        submission = self._submissions.get(get_key(entry))
        if submission is None or submission.kind == "forged":
            raise ViolationError(f"no valid request has a certificate for {entry}")
        require_equal(entry.reference, submission.body.reference, ("the reference of", entry))
        balance_before = self._get_balance(entry.account)
        result = self._apply_hop(entry, submission)
        balance = self._get_balance(entry.account)
        # The feed can deliver a failed hop before its reason is indexed. `check_statements` requires the reason.
        rejection = entry.rejection or (result[1] if is_failed_hop(entry) else None)
        actual = (entry.status, rejection, entry.balance_change, entry.balance)
        require_equal(actual, (*result, balance - balance_before, balance), (entry, submission.body))
        if entry.event in self._watched_events and entry.event in self.events and entry.account == entry.event.issuer:
            self._update_seat_states(entry.event)
        self._append_version(entry, submission.created_at)

    def _update_seat_states(self, event_id: mojave.EventId) -> None:
        event, state = self.events[event_id], self.accounts[event_id.issuer]
        by_seat = {seat: event.get_seat_state(seat) for seat in event.issued_seats}
        seats = SeatStates(event_id.number, event.is_cancelled, by_seat)
        self.accounts[event_id.issuer] = replace(state, seat_states={**state.seat_states, event_id.number: seats})

    def _append_version(self, entry: mojave.Entry, created_at: float) -> None:
        versions = self.versions.setdefault(entry.account, [Version(0, 0, None, 0.0)])
        not_before = max(versions[-1].not_before, created_at)
        if (versions[-1].shard, versions[-1].height) == (entry.shard, entry.height):
            versions.pop()
        versions.append(Version(entry.shard, entry.height, self.accounts.get(entry.account), not_before))

    def _apply_hop(self, entry: mojave.Entry, submission: Submission) -> tuple[str, str | None]:
        """Returns the hop's status and rejection code."""
        key = submission.key
        if entry.kind in ("royalty", "fee"):
            self._unmatched_shares[key, entry.kind, entry.account, entry.balance_change] -= 1
            self._update_account(entry.account, entry.balance_change)
            return "saved", None
        if self._carts.has_cart(key):
            if entry.kind == "cart_rejection":
                self.claims.remove_claim(submission.body)
            return self._carts.apply_hop(entry)
        receipt = self._next_receipts.get(key)
        if key in self._next_receipts and receipt is None:
            raise ViolationError(f"a finished request was applied again: {entry}")
        operation_name = re.sub(r"\B([A-Z])", r"_\1", type(submission.body.operation).__name__).lower()
        expected_hop = (receipt.kind, receipt.account) if receipt else (operation_name, submission.body.sender)
        require_equal((entry.kind, entry.account), expected_hop, entry)
        self._next_receipts[key] = None
        try:
            if receipt:
                self._next_receipts[key] = self._apply_receipt(receipt, submission, entry)
            else:
                self._next_receipts[key] = self._apply_request(submission, entry)
                self.claims.add_claim(submission.body)
        except RejectionError as error:
            if receipt:
                self.claims.remove_claim(submission.body)
            return "rejected", str(error)
        emitted = self._next_receipts[key]
        if emitted and emitted.rejection:
            return "rejected", emitted.rejection
        return "saved" if emitted or self._carts.has_cart(key) else "settled", None

    def _get_balance(self, account: str) -> int:
        return self.accounts[account].balance if account in self.accounts else 0

    def _get_available_balance(self, account: str) -> int:
        return self.accounts[account].balance - self._carts.reserved_amounts[account]

    def _update_account(
        self,
        account: str,
        balance_change: int = 0,
        stored: tuple[mojave.Ticket, ...] = (),
        removed: tuple[mojave.Ticket, ...] = (),
    ) -> None:
        state = self.accounts[account]
        tickets = dict(state.tickets) if stored or removed else state.tickets
        for ticket in removed:
            del tickets[ticket.id]
        tickets.update((ticket.id, ticket) for ticket in stored)
        self.accounts[account] = replace(state, balance=state.balance + balance_change, tickets=tickets)

    def _apply_request(self, submission: Submission, entry: mojave.Entry) -> Receipt | None:
        sender, operation, expiry_ms = submission.body.sender, submission.body.operation, submission.body.expires_at_ms
        state = self.accounts.get(sender)
        if state is None or submission.public_key not in (state.key, state.recovery_key):
            raise ViolationError(f"key {submission.public_key} does not control the sender of {submission.body}")
        reject_if(expiry_ms is not None and entry.ledger_time_ms > expiry_ms, "expired")
        self.controls.check_open(sender)
        if not isinstance(operation, KEY_OPERATIONS):
            reject_if(state.is_frozen, "account_frozen")
            reject_if(submission.public_key != state.key, "not_authorized")
        self.controls.check_restrictions(sender, operation)
        self.claims.check_request(submission.body)
        if isinstance(operation, mojave.Transfer):
            reject_if(state.balance - self.controls.sum_holds(sender) < operation.amount, "insufficient_funds")
        is_restricted = state.recovery_key not in (None, submission.public_key)
        match operation:
            case mojave.OpenAccount():
                reject_if(sender != self._history.registrar, "not_authorized")
                return Receipt("open", operation.account)
            case mojave.Transfer(to=account, amount=amount) | mojave.Purchase(seller=account, max_total=amount):
                reject_if(self._get_available_balance(sender) < amount, "insufficient_funds")
                if isinstance(operation, mojave.Purchase) and account == operation.event.issuer:
                    self._check_order(operation.event, isinstance(operation.seats, mojave.HeldSeats), entry)
                self._update_account(sender, -amount)
                return Receipt("credit" if isinstance(operation, mojave.Transfer) else "order", account, amount)
            case mojave.Cart(legs):
                reject_if(self._get_available_balance(sender) < sum_max_totals(legs), "insufficient_funds")
                # No cart of the workload has two events with a draw.
                for event_id in find_ordered_events(legs).intersection(self._history.draws):
                    self._draws.check_order(event_id, False, entry)
                self._order_rates.check_cart(find_ordered_events(legs), entry)
                self._carts.start_cart(legs, entry)
            case mojave.OpenControlledAccount():
                reject_if(sender != self._history.registrar, "not_authorized")
                return Receipt("open_controlled", operation.account)
            case mojave.AcceptController():
                reject_if(is_restricted, "not_authorized")
                reject_if(sender in self.controls.by_account, "invalid_argument")
                self.controls.add_controller(sender, self._history.registrar, mojave.Restrictions())
                self.controls.lock_disputed_freeze(sender, state.is_frozen)
            case mojave.DebitAccount():
                return Receipt("debit", operation.account)
            case mojave.ControlAccount():
                return Receipt("control", operation.account)
            case mojave.HoldFunds():
                self.controls.add_hold(sender, state.balance, submission.body.request_id, operation)
            case mojave.CaptureFunds():
                return Receipt("capture", operation.payer)
            case mojave.Payout():
                return self._apply_payout(sender, operation)
            case mojave.HoldSeats(event=event_id, max_total=max_total):
                reject_if(self._get_available_balance(sender) < max_total, "insufficient_funds")
                self._check_order(event_id, False, entry)
                return Receipt("seat_hold", event_id.issuer)
            case mojave.ReleaseSeats(event=event_id):
                return Receipt("seat_release", event_id.issuer)
            case mojave.RecallTicket():
                return self._start_recall(operation, entry)
            case mojave.SetSaleRules(number, rules):
                self._get_sale(sender, number).allows_holds = rules.hold_ms is not None
            case mojave.ScheduleDraw(number, schedule):
                self._get_sale(sender, number)
                self._draws.schedule_draw(mojave.EventId(sender, number), schedule, entry.shard)
            case mojave.SetOrderLimits(number, limits):
                self._get_sale(sender, number).max_hold_count = limits.max_holds_per_account
            case mojave.UpdateSeats(number, span, opens_at_ms=int(opens_at_ms)):
                self._get_sale(sender, number).update_seats(span, opens_at_ms)
            case mojave.SetRows(number, first_seat, row_lengths):
                self._get_sale(sender, number).set_rows(first_seat, list(row_lengths))
            case mojave.FreezeAccount():
                self.accounts[sender] = replace(state, is_frozen=True)
                self.controls.lock_disputed_freeze(sender, True)
            case mojave.UnfreezeAccount():
                reject_if(is_restricted or self.controls.is_locked(sender), "not_authorized")
                self.accounts[sender] = replace(state, is_frozen=False)
            case mojave.RotateKey(key, recovery_key):
                reject_if(is_restricted and (state.is_frozen or recovery_key is not None), "not_authorized")
                self.accounts[sender] = replace(state, key=key, recovery_key=recovery_key or state.recovery_key)
            case mojave.IssueTickets(number, seat_range):
                event = self.events.setdefault(mojave.EventId(sender, number), EventState())
                seats = range(seat_range.first_seat, seat_range.first_seat + seat_range.seat_count)
                reject_if(event.is_cancelled, "event_cancelled")
                reject_if(not event.issued_seats.isdisjoint(seats), "seats_already_issued")
                event.issued_seats.update(seats)
                event.unsold_seats.update(dict.fromkeys(seats, seat_range))
                event.opening_times_ms.append(seat_range.opens_at_ms)
                event.sale.add_range(seat_range)
            case mojave.CancelEvent(number):
                self._get_running_event(mojave.EventId(sender, number)).is_cancelled = True
                self._cancellations.inform_shard(mojave.EventId(sender, number), entry.shard)
                return Receipt("cancellation", sender)
            case _:
                assert isinstance(operation, TicketOperation), f"the workload sends no {operation}"
                return self._apply_ticket_operation(sender, operation, entry)
        return None

    def _check_order(self, event: mojave.EventId, is_confirmation: bool, entry: mojave.Entry) -> None:
        self._draws.check_order(event, is_confirmation, entry)
        self._order_rates.check_order(event, is_confirmation, entry)

    def _apply_payout(self, sender: str, payout: mojave.Payout) -> Receipt:
        slot, batch = payout.slot, self._payout_batches[sender, payout.slot.batch]
        reject_if(slot.index >= MAX_PAYOUT_ROWS, "invalid_argument")
        reject_if(batch.manifest_hash != slot.manifest_hash and batch.checksum != slot.base_checksum, "batch_changed")
        reject_if(slot.index in batch.paid_indexes, "already_paid")
        reject_if(self.accounts[sender].balance < payout.amount, "insufficient_funds")
        batch.paid_indexes.add(slot.index)
        batch.manifest_hash = slot.manifest_hash
        batch.checksum = (batch.checksum + slot.payment_hash) % 2**64
        self._update_account(sender, -payout.amount)
        return Receipt("credit", payout.to, payout.amount)

    def _free_slot(self, sender: str, slot: mojave.PayoutSlot) -> None:
        batch = self._payout_batches[sender, slot.batch]
        batch.paid_indexes.remove(slot.index)
        batch.checksum = (batch.checksum - slot.payment_hash + 1) % 2**64
        if batch.manifest_hash != slot.manifest_hash:
            batch.manifest_hash = 0

    def _get_running_event(self, event: mojave.EventId) -> EventState:
        reject_if(event not in self.events, "unknown_event")
        reject_if(self.events[event].is_cancelled, "event_cancelled")
        return self.events[event]

    def _get_sale(self, issuer: str, event_number: int) -> SaleState:
        return self._get_running_event(mojave.EventId(issuer, event_number)).sale

    def _start_recall(self, recall: mojave.RecallTicket, entry: mojave.Entry) -> Receipt:
        ticket, amount = recall.ticket, recall.refund + recall.premium
        reject_if(ticket.event not in self.events, "unknown_event")
        issuer, sale = self.accounts[ticket.event.issuer], self.events[ticket.event].sale
        if ticket.seat in sale.seats_in_recall:
            raise ViolationError(f"{entry} was not refused, although a recall of its seat is in transit")
        reject_if(ticket in issuer.tickets and issuer.tickets[ticket].state == "void", "ticket_not_held")
        reject_if(issuer.balance < amount, "insufficient_funds")
        sale.seats_in_recall.add(ticket.seat)
        self._update_account(ticket.event.issuer, -amount)
        return Receipt("recall", recall.holder, amount)

    def _continue_recall(self, receipt: Receipt, ticket_id: mojave.TicketId) -> Receipt | None:
        """The workload refunds exactly the face price."""
        issuer, event = ticket_id.event.issuer, self.events[ticket_id.event]
        if receipt.kind == "recall":
            ticket = self.accounts[receipt.account].tickets.get(ticket_id)
            if ticket is None or ticket.state == "void":
                return Receipt("recall_return", issuer, receipt.amount, rejection="ticket_not_held")
            self._update_account(receipt.account, receipt.amount, removed=(ticket,))
            return Receipt("recalled", issuer, tickets=(ticket,))
        event.sale.seats_in_recall.remove(ticket_id.seat)
        if receipt.rejection:
            self._update_account(issuer, receipt.amount)
            raise RejectionError(receipt.rejection)
        if event.is_cancelled:
            self._update_account(issuer, stored=(replace(mark_held(receipt.tickets[0]), state="void"),))
        else:
            event.unsold_seats[ticket_id.seat] = event.sale.find_range(ticket_id.seat)
        return None

    def _hold_seats(self, key: RequestKey, hold: mojave.HoldSeats, time_ms: int) -> None:
        sale = self._get_running_event(hold.event).sale
        reject_if(not sale.allows_holds, "not_authorized")
        sale.check_hold_limit(key[0], time_ms)
        tickets = self._select_unsold_tickets(key[0], hold, time_ms)
        reject_if(sum(ticket.terms.face_price for ticket in tickets) > hold.max_total, "price_too_high")
        sale.add_hold(key[0], [ticket.id.seat for ticket in tickets])
        self.sold_seats[key] = [ticket.id.seat for ticket in tickets]

    def _reject_if_cancelled(self, event: mojave.EventId, entry: mojave.Entry) -> None:
        reject_if(self.is_cancellation_known(event, entry, None), "event_cancelled")

    def _apply_ticket_operation(self, sender: str, operation: TicketOperation, entry: mojave.Entry) -> Receipt | None:
        ticket = self.accounts[sender].tickets.get(operation.ticket)
        if ticket is None or ticket.state == "void":
            raise RejectionError("ticket_not_held")
        reject_if(ticket.state == "redeemed", "ticket_redeemed")
        if isinstance(operation, mojave.CancelListing):
            reject_if(ticket.state == "held", "ticket_not_listed")
            self._update_account(sender, stored=(mark_held(ticket),))
            return None
        reject_if(ticket.state == "listed" and not isinstance(operation, mojave.ListTicketForBuyer), "ticket_listed")
        match operation:
            case mojave.ListTicket(price=price) | mojave.ListTicketForBuyer(price=price):
                self._reject_if_cancelled(ticket.id.event, entry)
                reject_if(sender == ticket.id.event.issuer, "not_authorized")
                reject_if(price > ticket.terms.resale_cap, "above_resale_cap")
                self.reserved_buyers[ticket.id] = (
                    operation.buyer if isinstance(operation, mojave.ListTicketForBuyer) else None
                )
                self._update_account(sender, stored=(replace(ticket, state="listed", price=price),))
            case mojave.RedeemTicket():
                self._reject_if_cancelled(ticket.id.event, entry)
                self._update_account(sender, stored=(replace(ticket, state="redeemed"),))
            case mojave.TransferTicket(to=recipient):
                self._update_account(sender, removed=(ticket,))
                return Receipt("ticket", recipient, tickets=(ticket,))
            case mojave.RefundTicket():
                self._update_account(sender, removed=(ticket,))
                return Receipt("refund_claim", ticket.id.event.issuer, tickets=(ticket,))
        return None

    def _apply_receipt(self, receipt: Receipt, submission: Submission, entry: mojave.Entry) -> Receipt | None:
        sender, operation = submission.body.sender, submission.body.operation
        if isinstance(operation, mojave.OpenAccount | mojave.OpenControlledAccount):
            reject_if(receipt.account in self.accounts, "account_exists")
            self.accounts[receipt.account] = AccountState(0, operation.key, operation.recovery_key)
            if isinstance(operation, mojave.OpenControlledAccount):
                self.controls.add_controller(receipt.account, operation.controller, operation.restrictions)
            self._draws.open_account(entry)
            return None
        if isinstance(operation, mojave.ControlAccount):
            reject_if(receipt.account not in self.accounts, "not_authorized")
            state = self.accounts[receipt.account]
            is_frozen = self.controls.apply_action(sender, operation, state.is_frozen)
            self.accounts[receipt.account] = replace(state, is_frozen=is_frozen)
            return None
        if isinstance(operation, mojave.RecallTicket):
            return self._continue_recall(receipt, operation.ticket)
        if isinstance(operation, mojave.HoldSeats):
            self._hold_seats(submission.key, operation, entry.ledger_time_ms)
            return None
        if isinstance(operation, mojave.ReleaseSeats):
            reject_if(operation.event not in self.events, "unknown_event")
            self.events[operation.event].sale.require_holds(sender, list(operation.seats))
            self.events[operation.event].sale.remove_holds(list(operation.seats))
            return None
        try:
            missing_account_code = MISSING_ACCOUNT_CODES.get(receipt.kind, "unknown_recipient")
            reject_if(receipt.account not in self.accounts, missing_account_code)
            if receipt.kind in ("credit", "ticket"):
                self.controls.check_open(receipt.account)
            if receipt.kind in ("debit", "capture"):
                return self._take_funds(receipt.account, sender, operation)
            if receipt.kind == "order" and isinstance(operation, mojave.Purchase):
                return self._apply_order(submission.key, operation, entry)
            if receipt.kind == "refund_claim":
                return self._apply_refund_claim(sender, receipt.tickets[0])
        except RejectionError as error:
            kind = "return_ticket" if receipt.tickets else "return"
            return replace(receipt, kind=kind, account=sender, rejection=str(error))
        self._update_account(receipt.account, receipt.amount, stored=receipt.tickets)
        if receipt.rejection:
            if isinstance(operation, mojave.Payout) and self._frees_returned_payouts:
                self._free_slot(sender, operation.slot)
            raise RejectionError(receipt.rejection)
        return None

    def _take_funds(self, account: str, sender: str, operation: mojave.Operation) -> Receipt:
        state = self.accounts[account]
        if isinstance(operation, mojave.CaptureFunds):
            receipt = Receipt("captured", sender, self.controls.capture_hold(sender, operation, state.is_frozen))
        else:
            assert isinstance(operation, mojave.DebitAccount)
            receipt = Receipt("debited", sender, self.controls.compute_debit(sender, operation, state.balance))
        self._update_account(account, -receipt.amount)
        return receipt

    def _apply_refund_claim(self, holder: str, ticket: mojave.Ticket) -> Receipt:
        issuer, price = ticket.id.event.issuer, ticket.terms.face_price
        reject_if(not self.events[ticket.id.event].is_cancelled, "event_not_cancelled")
        reject_if(self.accounts[issuer].is_frozen or self._get_available_balance(issuer) < price, "issuer_cannot_pay")
        self._update_account(issuer, -price, stored=(replace(ticket, state="void"),))
        return Receipt("refund", holder, price)

    def _select_unsold_tickets(
        self, buyer: str, order: mojave.Purchase | mojave.PurchaseLeg | mojave.HoldSeats, time_ms: int
    ) -> tuple[mojave.Ticket, ...]:
        event = self._get_running_event(order.event)
        unsold = event.unsold_seats
        if isinstance(order.seats, mojave.NamedSeats):
            seats = order.seats.numbers
            for seat in seats:
                reject_if(seat not in unsold, "seat_unavailable")
                reject_if(time_ms < unsold[seat].opens_at_ms, "sale_not_open")
        elif isinstance(order.seats, mojave.HeldSeats):
            seats = order.seats.numbers
            event.sale.require_holds(buyer, list(seats))
        elif isinstance(order.seats, mojave.AdjacentSeats):
            seats = event.sale.find_adjacent_seats(unsold.keys() - event.sale.holders.keys(), order.seats.count)
        else:
            assert isinstance(order.seats, mojave.AnySeats)
            reject_if(time_ms < min(event.opening_times_ms), "sale_not_open")
            seats = sorted(seat for seat in unsold if time_ms >= unsold[seat].opens_at_ms)[: order.seats.count]
            reject_if(len(seats) < order.seats.count, "seat_unavailable")
        return tuple(
            mojave.Ticket(mojave.TicketId(order.event, seat), unsold[seat].terms, "held", None) for seat in seats
        )

    def _select_listed_tickets(
        self, buyer: str, order: mojave.Purchase | mojave.PurchaseLeg
    ) -> tuple[mojave.Ticket, ...]:
        if not isinstance(order.seats, mojave.NamedSeats):
            raise RejectionError("seat_unavailable")
        held = self.accounts[order.seller].tickets
        ids = [mojave.TicketId(order.event, seat) for seat in order.seats.numbers]
        reject_if(any(ticket not in held or held[ticket].state != "listed" for ticket in ids), "seat_unavailable")
        reject_if(any(self.reserved_buyers[ticket] not in (None, buyer) for ticket in ids), "seat_unavailable")
        return tuple(held[ticket] for ticket in ids)

    def _take_seats(
        self, order: mojave.Purchase | mojave.PurchaseLeg, entry: mojave.Entry, is_cancelled: bool | None = None
    ) -> Offer:
        """Applies the checks of an order, and removes its seats from the seller."""
        reject_if(self.accounts[order.seller].is_frozen, "seat_unavailable")
        is_primary = order.seller == order.event.issuer
        is_hold = is_primary and isinstance(order, mojave.PurchaseLeg) and not isinstance(order.seats, mojave.HeldSeats)
        if is_hold:
            self._get_running_event(order.event).sale.check_hold_limit(entry.sender, entry.ledger_time_ms)
        if isinstance(order, mojave.PurchaseLeg) and isinstance(order.seats, mojave.NamedSeats):
            for seat in order.seats.numbers:
                ticket = self.accounts[order.seller].tickets.get(mojave.TicketId(order.event, seat))
                if ticket and ticket.state == "listed":
                    self._leg_returns.check_leg(ticket.id, entry)
        if is_primary:
            tickets = self._select_unsold_tickets(entry.sender, order, entry.ledger_time_ms)
        else:
            reject_if(self.is_cancellation_known(order.event, entry, is_cancelled), "event_cancelled")
            tickets = self._select_listed_tickets(entry.sender, order)
        total = sum(ticket.terms.face_price if ticket.price is None else ticket.price for ticket in tickets)
        reject_if(total > order.max_total, "price_too_high")
        royalty = sum((ticket.price or 0) * ticket.terms.royalty_bps // BASIS_POINTS for ticket in tickets)
        fee = self._fees.compute_fee(entry, total, royalty)
        if not is_primary:
            self._update_account(order.seller, removed=tickets)
            buyers = tuple(self.reserved_buyers[ticket.id] for ticket in tickets)
            return Offer(total, tickets, royalty, fee, reserved_buyers=buyers)
        event, seats = self.events[order.event], [ticket.id.seat for ticket in tickets]
        event.sale.hold_counts[entry.sender] += is_hold and event.sale.max_hold_count is not None
        held_seats = tuple(seat for seat in seats if seat in event.sale.holders)
        event.sale.remove_holds(seats)
        for seat in seats:
            del event.unsold_seats[seat]
        return Offer(total, tickets, royalty, fee, held_seats)

    def _expect_shares(self, key: RequestKey, offer: Offer) -> None:
        for ticket in offer.tickets[:1]:
            for share in (
                ("royalty", ticket.id.event.issuer, offer.royalty),
                ("fee", self._history.fee_account, offer.fee),
            ):
                self._unmatched_shares[(key, *share)] += share[2] > 0

    def _apply_order(self, key: RequestKey, order: mojave.Purchase, entry: mojave.Entry) -> Receipt:
        reject_if(self._history.may_have_congestion and key in self._congested_keys, "route_congested")
        offer = self._take_seats(order, entry)
        self.credit_account(order.seller, offer.total - offer.royalty - offer.fee)
        self.sold_seats[key] = [ticket.id.seat for ticket in offer.tickets]
        self._expect_shares(key, offer)
        return Receipt("delivery", key[0], order.max_total - offer.total, tuple(map(mark_held, offer.tickets)))

    def is_cancellation_known(self, event: mojave.EventId, entry: mojave.Entry, is_rejected: bool | None) -> bool:
        return self._cancellations.is_known(event, entry, self._submissions[get_key(entry)].created_at, is_rejected)

    def credit_account(self, account: str, amount: int) -> None:
        self._update_account(account, amount)

    def offer_leg(self, leg: mojave.CartLeg, entry: mojave.Entry, is_cancelled: bool) -> Offer:
        reject_if(get_account(leg) not in self.accounts, "unknown_recipient")
        return self._take_seats(leg, entry, is_cancelled) if isinstance(leg, mojave.PurchaseLeg) else Offer(leg.amount)

    def restore_leg(self, leg: mojave.PurchaseLeg, offer: Offer, entry: mojave.Entry) -> None:
        if leg.seller != leg.event.issuer:
            for ticket in offer.tickets:
                self._leg_returns.add_return(ticket.id, entry)
            self._update_account(leg.seller, stored=offer.tickets)
            self.reserved_buyers.update(
                zip((ticket.id for ticket in offer.tickets), offer.reserved_buyers, strict=True)
            )
            return
        event = self.events[leg.event]
        event.unsold_seats.update((ticket.id.seat, event.sale.find_range(ticket.id.seat)) for ticket in offer.tickets)
        event.sale.restore_holds(entry.sender, offer.held_seats)
        if not offer.held_seats:
            event.sale.return_hold(entry.sender, entry.ledger_time_ms)

    def deliver_legs(self, key: RequestKey, offers: list[Offer]) -> None:
        tickets = tuple(mark_held(ticket) for offer in offers for ticket in offer.tickets)
        self._update_account(key[0], -sum(offer.total for offer in offers), stored=tickets)
        self.sold_seats[key] = [ticket.id.seat for ticket in tickets]
        for offer in offers:
            self._expect_shares(key, offer)


@functools.lru_cache(maxsize=1)
def replay_history(history: History) -> Model:
    """`history` must not change afterwards."""
    return Model(history)

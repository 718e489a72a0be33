"""The hops of carts, written from docs/carts.md. No event of the workload has an escrow or a limit on tickets."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Protocol

import mojave_ledger as mojave

from history import RequestKey, ViolationError, get_key, require_equal
from sale_model import RejectionError, reject_if

TIMEOUT_MS = 20_000
RETURN_SERIES_TIMEOUT_MS = 600_000
RETURN_COOLDOWN_MS = 30_000
HopResult = tuple[str, str | None]
"""The status and the rejection code."""


@dataclass(frozen=True, slots=True)
class Offer:
    """`tickets` are as the seller had them, and `held_seats` are those that the buyer had on hold."""

    total: int
    tickets: tuple[mojave.Ticket, ...] = ()
    royalty: int = 0
    fee: int = 0
    held_seats: tuple[int, ...] = ()
    reserved_buyers: tuple[str | None, ...] = ()


class LegReturns:
    """The time and the buyer of each return of a listed ticket, by its holder and its id."""

    def __init__(self) -> None:
        self._returns: defaultdict[tuple[str, mojave.TicketId], list[tuple[int, str]]] = defaultdict(list)

    def _get_series(self, ticket: mojave.TicketId, entry: mojave.Entry) -> list[tuple[int, str]]:
        returns = self._returns[entry.account, ticket]
        if returns and entry.ledger_time_ms - returns[-1][0] >= RETURN_SERIES_TIMEOUT_MS:
            returns.clear()
        return returns

    def add_return(self, ticket: mojave.TicketId, entry: mojave.Entry) -> None:
        self._get_series(ticket, entry).append((entry.ledger_time_ms, entry.sender))

    def check_leg(self, ticket: mojave.TicketId, entry: mojave.Entry) -> None:
        series = self._get_series(ticket, entry)[-512:]
        buyers = [buyer for _, buyer in series]
        is_in_cooldown = len(series) >= 4 and entry.ledger_time_ms - series[-1][0] < RETURN_COOLDOWN_MS
        reject_if(buyers.count(entry.sender) >= 2 or is_in_cooldown, "hold_limit_exceeded")


class CartLedger(Protocol):
    """The rules for single accounts, which `Model` has."""

    def offer_leg(self, leg: mojave.CartLeg, entry: mojave.Entry, is_cancelled: bool) -> Offer: ...

    def restore_leg(self, leg: mojave.PurchaseLeg, offer: Offer, entry: mojave.Entry) -> None: ...

    def deliver_legs(self, key: RequestKey, offers: list[Offer]) -> None: ...

    def credit_account(self, account: str, amount: int) -> None: ...

    def is_cancellation_known(self, event: mojave.EventId, entry: mojave.Entry, is_rejected: bool) -> bool: ...


def get_account(leg: mojave.CartLeg) -> str:
    return leg.seller if isinstance(leg, mojave.PurchaseLeg) else leg.to


def find_ordered_events(legs: list[mojave.CartLeg]) -> set[mojave.EventId]:
    """Returns the events whose draw and order rate apply to the cart."""
    purchases = [leg for leg in legs if isinstance(leg, mojave.PurchaseLeg) and leg.seller == leg.event.issuer]
    return {leg.event for leg in purchases if not isinstance(leg.seats, mojave.HeldSeats)}


def sum_max_totals(legs: list[mojave.CartLeg]) -> int:
    return sum(leg.max_total if isinstance(leg, mojave.PurchaseLeg) else leg.amount for leg in legs)


@dataclass
class CartState:
    legs: list[mojave.CartLeg]
    request: mojave.Entry
    # The kind and the leg of each receipt that is emitted and not applied.
    receipts: set[tuple[str, int | None]]
    offers: dict[int, Offer] = field(default_factory=dict)
    refusals: dict[int, str] = field(default_factory=dict)
    answered_indexes: set[int] = field(default_factory=set)
    decision: HopResult | None = None


class Carts:
    def __init__(self, ledger: CartLedger, feed: list[mojave.Entry]) -> None:
        self.reserved_amounts: Counter[str] = Counter()
        self._ledger = ledger
        self._carts: dict[RequestKey, CartState] = {}
        # The feed does not show when a shard learns of a cancellation, so these are the evidence for that.
        self._cancellations = {
            (get_key(entry), entry.kind, entry.leg_index) for entry in feed if entry.rejection == "event_cancelled"
        }

    def has_cart(self, key: RequestKey) -> bool:
        return key in self._carts

    def start_cart(self, legs: list[mojave.CartLeg], entry: mojave.Entry) -> None:
        self.reserved_amounts[entry.sender] += sum_max_totals(legs)
        self._carts[get_key(entry)] = CartState(legs, entry, {("leg", index) for index in range(len(legs))})

    def require_finished(self) -> None:
        unfinished = {key: cart for key, cart in self._carts.items() if cart.receipts or cart.decision is None}
        require_equal(unfinished, {}, "partial carts")

    def apply_hop(self, entry: mojave.Entry) -> HopResult:
        cart, index = self._carts[get_key(entry)], entry.leg_index
        if entry.kind == "cart_timeout":
            elapsed_ms = entry.ledger_time_ms - cart.request.ledger_time_ms
            if cart.decision or (entry.shard == cart.request.shard and elapsed_ms < TIMEOUT_MS):
                raise ViolationError(f"{entry} is early, or its cart is decided")
            self._reject_cart(cart, min(set(range(len(cart.legs))) - cart.answered_indexes), "leg_timed_out")
            return "saved", None
        if (entry.kind, index) not in cart.receipts:
            raise ViolationError(f"{entry} is not among the cart's receipts {cart.receipts}")
        cart.receipts.remove((entry.kind, index))
        if index is not None and entry.kind in ("leg", "leg_payment", "leg_return"):
            require_equal(entry.account, get_account(cart.legs[index]), entry)
            self._apply_leg_hop(cart, index, entry)
            return "saved", None
        require_equal(entry.account, entry.sender, entry)
        if index is not None and entry.kind in ("leg_offer", "leg_refusal"):
            return self._apply_answer(cart, index, entry)
        return self._apply_decision(cart, entry)

    def _apply_leg_hop(self, cart: CartState, index: int, entry: mojave.Entry) -> None:
        leg = cart.legs[index]
        if entry.kind == "leg":
            is_cancelled = (get_key(entry), "leg_refusal", index) in self._cancellations
            try:
                cart.offers[index] = self._ledger.offer_leg(leg, entry, is_cancelled)
            except RejectionError as error:
                cart.refusals[index] = str(error)
            cart.receipts.add(("leg_offer" if index in cart.offers else "leg_refusal", index))
        offer = cart.offers.get(index, Offer(0))
        require_equal(entry.tickets, [ticket.id for ticket in offer.tickets], ("the tickets of", entry))
        if entry.kind == "leg_payment":
            amounts = mojave.SaleAmounts(offer.total, offer.fee, offer.royalty) if offer.tickets else None
            require_equal(entry.sale, amounts, ("the amounts of", entry))
            self._ledger.credit_account(entry.account, offer.total - offer.royalty - offer.fee)
        elif entry.kind == "leg_return" and isinstance(leg, mojave.PurchaseLeg):
            self._ledger.restore_leg(leg, offer, entry)

    def _reject_cart(self, cart: CartState, index: int, code: str) -> None:
        cart.decision = "rejected", code
        cart.receipts.add(("cart_rejection", index))

    def _apply_answer(self, cart: CartState, index: int, entry: mojave.Entry) -> HopResult:
        cart.answered_indexes.add(index)
        if index in cart.refusals:
            if not cart.decision:
                self._reject_cart(cart, index, cart.refusals[index])
            return "rejected", cart.refusals[index]
        if cart.decision:
            cart.receipts.update([("leg_return", index)] if cart.offers[index].tickets else [])
        elif len(cart.answered_indexes) == len(cart.legs):
            for leg_index, leg in enumerate(cart.legs):
                is_rejected = (get_key(entry), "cart_rejection", leg_index) in self._cancellations
                if isinstance(leg, mojave.PurchaseLeg) and self._ledger.is_cancellation_known(
                    leg.event, entry, is_rejected
                ):
                    self._reject_cart(cart, leg_index, "event_cancelled")
                    break
            else:
                cart.decision = "settled", None
                cart.receipts.add(("cart_settlement", None))
        return "saved", None

    def _apply_decision(self, cart: CartState, entry: mojave.Entry) -> HopResult:
        assert cart.decision
        self.reserved_amounts[entry.sender] -= sum_max_totals(cart.legs)
        offers = {index: cart.offers[index] for index in sorted(cart.answered_indexes) if index in cart.offers}
        if entry.kind == "cart_settlement":
            self._ledger.deliver_legs(get_key(entry), list(offers.values()))
            cart.receipts.update(("leg_payment", index) for index in offers)
        else:
            cart.receipts.update(("leg_return", index) for index, offer in offers.items() if offer.tickets)
        return cart.decision

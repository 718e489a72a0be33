"""Holds, order rates, draws, seat updates and recalls, on a series of small events that are cancelled in turn."""

import random
import time
from collections import deque

import mojave_ledger as mojave

FIRST_EVENT_NUMBER = 1000
OPERATIONS_PER_EVENT = 400
SEATS_PER_RANGE = 40
FACE_PRICE = 150
ORDERS_PER_S = 3
HOLD_MS = 3_600_000
# By event in turn. The long one rejects orders however slow the machine is.
ADMISSION_DURATIONS_MS = (None, 3_600_000, None, 6000, None, 3000, None, 6000)


class SaleWorkload:
    def __init__(self, wallets: list[mojave.Signer], issuer: mojave.Signer, generator: random.Random) -> None:
        self._wallets = wallets
        self._signers = {wallet.account: wallet for wallet in wallets}
        self._issuer = issuer
        self._random = generator
        self._operation_count = 0
        self._schedules: dict[int, mojave.DrawSchedule] = {}
        self._holds: deque[tuple[mojave.Signer, mojave.EventId, list[int]]] = deque(maxlen=6)
        self._holdings: deque[tuple[str, mojave.TicketId]] = deque(maxlen=12)

    def observe_settlement(self, body: mojave.Request, seats: list[int]) -> None:
        match body.operation:
            case mojave.HoldSeats(event=event):
                self._holds.append((self._signers[body.sender], event, seats))
            case mojave.Purchase(event=event) if event.number >= FIRST_EVENT_NUMBER:
                self._holdings.extend((body.sender, mojave.TicketId(event, seat)) for seat in seats)

    def _create_setup(self, number: int, draw: float) -> mojave.Operation:
        """An issue and a cancellation are repeated, and only the first succeeds."""
        if draw < 0.4:
            first_seat = self._random.choice([0, SEATS_PER_RANGE])
            terms = mojave.TicketTerms(FACE_PRICE, 500, 300)
            return mojave.IssueTickets(number, mojave.SeatRange(first_seat, SEATS_PER_RANGE, terms, 0))
        if draw < 0.65:
            return mojave.SetSaleRules(number, mojave.SaleRules(hold_ms=HOLD_MS))
        duration_ms = ADMISSION_DURATIONS_MS[(number - FIRST_EVENT_NUMBER) % len(ADMISSION_DURATIONS_MS)]
        if draw < 0.75 and duration_ms:
            now_ms = time.time_ns() // 1_000_000
            schedule = self._schedules.setdefault(number, mojave.DrawSchedule(now_ms, now_ms, now_ms + duration_ms))
            return mojave.ScheduleDraw(number, schedule)
        if draw < 0.9:
            return mojave.SetOrderLimits(number, mojave.OrderLimits(ORDERS_PER_S, self._random.choice([None, 1, 1])))
        return mojave.CancelEvent(number - 1)

    def get_current_event(self) -> mojave.EventId:
        return mojave.EventId(self._issuer.account, FIRST_EVENT_NUMBER + self._operation_count // OPERATIONS_PER_EVENT)

    def create_order(self) -> tuple[mojave.Signer, mojave.Purchase]:
        """Returns a confirmation, or an order in the current event."""
        if self._holds and self._random.random() < 0.5:
            buyer, event, seats = self._random.choice(self._holds)
            return buyer, mojave.Purchase(event.issuer, event, mojave.HeldSeats(seats), len(seats) * FACE_PRICE)
        event = self.get_current_event()
        return self._random.choice(self._wallets[:12]), mojave.Purchase(
            event.issuer, event, mojave.AdjacentSeats(1, None), FACE_PRICE
        )

    def create_operation(self) -> tuple[mojave.Signer, mojave.Operation]:
        index, offset = divmod(self._operation_count, OPERATIONS_PER_EVENT)
        self._operation_count += 1
        event = mojave.EventId(self._issuer.account, FIRST_EVENT_NUMBER + index)
        draw, first_seat = self._random.random(), self._random.randrange(2 * SEATS_PER_RANGE)
        if offset < 20 or draw < 0.08:
            return self._issuer, self._create_setup(event.number, self._random.random())
        if draw < 0.16:
            span = mojave.SeatSpan(first_seat, self._random.randint(1, 20))
            return self._issuer, mojave.UpdateSeats(event.number, span, None, self._random.randrange(2), None)
        if draw < 0.19:
            return self._issuer, mojave.SetRows(event.number, first_seat, self._random.choices(range(1, 9), k=3))
        if draw < 0.31 and self._holdings:
            holder, ticket = self._random.choice(self._holdings)
            return self._issuer, mojave.RecallTicket(ticket, holder, FACE_PRICE, 1)
        if draw < 0.45 and self._holds:
            buyer, event, seats = self._random.choice(self._holds)
            confirmation = mojave.Purchase(event.issuer, event, mojave.HeldSeats(seats), len(seats) * FACE_PRICE)
            return buyer, mojave.ReleaseSeats(event, seats) if draw < 0.34 else confirmation
        buyer, count = self._random.choice(self._wallets[:12]), self._random.randint(1, 3)
        choice, max_total = mojave.AdjacentSeats(count, None), count * FACE_PRICE - (self._random.random() < 0.1)
        if draw < 0.85:
            return buyer, mojave.HoldSeats(event, choice, max_total)
        return buyer, mojave.Purchase(event.issuer, event, choice, max_total)

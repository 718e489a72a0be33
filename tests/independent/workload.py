"""Random requests on a few contended accounts. Outcomes supply hints, so most ticket operations find their ticket."""

import random
import time
from collections import deque
from dataclasses import replace

import mojave_ledger as mojave

from cluster import LARGE_BUCKET_ACCOUNT
from control_workload import ControlWorkload
from history import SEALED_AGE_MS, Submission, SubmissionKind
from sale_workload import SaleWorkload

WALLET_COUNT = 60
GUARDED_WALLET_COUNT = 4
PROMOTER_COUNT = 3
LARGE_BUCKET_WALLET_INDEX = 6
INITIAL_BALANCE = 200_000
SEATS_PER_RANGE = 12
RANGES_PER_EVENT = 40
HINT_COUNT = 150
PAYOUTS_PER_BATCH = 30
# They lie on both sides of a page boundary and of the limit.
PAYOUT_INDEXES = [*range(506, 518), 9_999_999, 10_000_000]


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def create_old_id(age_ms: int) -> str:
    return f"{get_time_ms() - age_ms:012x}{mojave.create_request_id()[12:]}"


class Workload:
    """Not thread-safe. Only guarded wallets have a recovery key, are frozen and rotate their key."""

    def __init__(self, network_id: str, record_retention_ms: int, seed: int) -> None:
        self._network_id = network_id
        self._record_retention_ms = record_retention_ms
        self._random = random.Random(seed)
        self.wallets = [self._create_signer() for _ in range(WALLET_COUNT)]
        index = LARGE_BUCKET_WALLET_INDEX
        self.wallets[index] = mojave.Signer(LARGE_BUCKET_ACCOUNT, self.wallets[index].key)
        self.recovery_signers = [self._create_signer(wallet.account) for wallet in self.wallets[-GUARDED_WALLET_COUNT:]]
        self._promoters = self.wallets[:PROMOTER_COUNT]
        self._signers = {wallet.account: wallet for wallet in self.wallets}
        self._unknown_signer = self._create_signer()
        self.is_payout_enabled = False
        self._sales = SaleWorkload(self.wallets, self._promoters[1], self._random)
        self._payout_count = 0
        self._charge_count = 0
        self._controls: ControlWorkload | None = None
        self._range_count = 0
        self._holdings: deque[tuple[mojave.Signer, mojave.TicketId]] = deque(maxlen=HINT_COUNT)
        self._listings: deque[tuple[mojave.Signer, mojave.TicketId]] = deque(maxlen=HINT_COUNT // 5)

    def _create_signer(self, account: str | None = None) -> mojave.Signer:
        return mojave.Signer(account or self._random.randbytes(16).hex(), mojave.SecretKey(self._random.randbytes(32)))

    def sign_request(
        self,
        signer: mojave.Signer,
        operation: mojave.Operation,
        request_id: str | None = None,
        kind: SubmissionKind = "valid",
        expires_at_ms: int | None = None,
        reference: mojave.Reference | None = None,
    ) -> Submission:
        request_id = request_id or mojave.create_request_id()
        body = mojave.Request(signer.account, request_id, expires_at_ms, operation, reference=reference)
        signed = mojave.SignedRequest.sign(self._network_id, signer.key, body)
        id_age_ms = get_time_ms() - int(body.request_id[:12], 16)
        return Submission(signed, body, signer.key.public_key, kind, time.monotonic(), id_age_ms)

    def create_openings(self, registrar: mojave.Signer) -> list[Submission]:
        self._controls = ControlWorkload(registrar, self.wallets[20:26], self._random)
        keys = {signer.account: signer.key.public_key for signer in self.recovery_signers}
        operations = [mojave.OpenAccount(w.account, w.key.public_key, keys.get(w.account)) for w in self.wallets]
        return [self.sign_request(registrar, operation) for operation in operations]

    def create_key_restorations(self) -> list[Submission]:
        return [self.sign_request(signer, self._create_rotation(signer, True)) for signer in self.recovery_signers]

    def observe_settlement(self, body: mojave.Request, seats: list[int]) -> None:
        self._sales.observe_settlement(body, seats)
        if self._controls:
            self._controls.observe_settlement(body)
        match body.operation:
            case mojave.Purchase(event=event):
                self._holdings.extend((self._signers[body.sender], mojave.TicketId(event, seat)) for seat in seats)
            case mojave.TransferTicket(ticket, recipient):
                self._holdings.append((self._signers[recipient], ticket))
            case mojave.ListTicket(ticket):
                self._listings.append((self._signers[body.sender], ticket))
            case mojave.ListTicketForBuyer(ticket):
                self._listings.append((self._signers[body.sender], ticket))

    def create_requests(self) -> list[Submission]:
        """Returns one request, or two that conflict and should be sent separately."""
        draw, wallet = self._random.random(), self._pick_wallet()
        if draw < 0.05:
            request_id = mojave.create_request_id()
            return [
                self.sign_request(wallet, item, request_id) for item in (self._create_transfer(), self._create_order())
            ]
        if draw < 0.07:
            return self._create_forgery(wallet)
        if draw < 0.10:
            request_id = create_old_id(self._record_retention_ms - self._random.randrange(8000))
            return [self.sign_request(wallet, self._create_transfer(), request_id, "backdated")]
        if draw < 0.15 and self._holdings:
            holder, ticket = self._random.choice(self._holdings)
            return [self.sign_request(holder, self._create_ticket_operation(ticket)) for _ in range(2)]
        if draw < 0.19 and self.is_payout_enabled:
            return self._create_top_ups()
        if draw < 0.25 and self.is_payout_enabled and self._controls:
            return [self.sign_request(*self._controls.create_operation())]
        expires_at_ms = get_time_ms() + self._random.randrange(-200, 500) if draw > 0.95 else None
        reference = None
        if self.is_payout_enabled and self._random.random() < 0.1:
            reference = mojave.create_reference(self._random.randbytes(12).hex(), is_unique=draw > 0.6)
        return [self.sign_request(*self._create_operation(wallet), expires_at_ms=expires_at_ms, reference=reference)]

    def _create_top_ups(self) -> list[Submission]:
        """Returns two deliveries of a new or an old charge. Some lack funds, return, or differ from the first."""
        self._charge_count += 1
        number = self._random.choice([self._charge_count, self._random.randint(0, self._charge_count)])
        reference = mojave.create_reference(f"charge {number // 2}", code=number % 2, is_unique=True)
        recipient = self.wallets[number % WALLET_COUNT].account
        transfers = [
            mojave.Transfer(recipient, 2),
            mojave.Transfer(recipient, 3),
            mojave.Transfer(recipient, 2**60),
            mojave.Transfer(self._unknown_signer.account, 2),
        ]
        choices = self._random.choices(transfers, weights=[5, 1, 1, 1], k=2)
        return [self.sign_request(self.wallets[number // 2 % 8], item, reference=reference) for item in choices]

    def create_burst(self, request_count: int) -> list[Submission]:
        """Returns requests of one sender, so that they share a block."""
        wallet = self._random.choice(self.wallets[:-GUARDED_WALLET_COUNT])
        transfers = [mojave.Transfer(self._pick_recipient(), 2) for _ in range(request_count)]
        return [self.sign_request(wallet, transfer) for transfer in transfers]

    def create_flood(self, request_count: int) -> list[Submission]:
        """Returns payments from all wallets without a recovery key. Three quarters are for one account."""
        senders, hot_account = self.wallets[:-GUARDED_WALLET_COUNT], self._random.choice(self.wallets).account
        recipients = (hot_account if index % 4 else self._pick_recipient() for index in range(request_count))
        return [self.sign_request(self._random.choice(senders), mojave.Transfer(to, 2)) for to in recipients]

    def get_sale_event(self) -> mojave.EventId:
        return self._sales.get_current_event()

    def create_late_requests(self, old: Submission) -> list[Submission]:
        """Returns a first submission whose id is live, frozen or sealed, and another body for it or for `old`."""
        request_id = create_old_id(self._random.randrange(2 * SEALED_AGE_MS))
        late = self.sign_request(*self._create_operation(self._pick_wallet()), request_id)
        is_reusable = old.kind == "valid" and old.body.sender in self._signers
        sender, request_id = (old if is_reusable and self._random.random() < 0.5 else late).key
        return [late, self.sign_request(self._signers[sender], self._create_transfer(), request_id)]

    def _create_forgery(self, wallet: mojave.Signer) -> list[Submission]:
        """Returns a forged request and a valid one, whose id it must not consume."""
        valid = self.sign_request(wallet, self._create_transfer())
        theft = mojave.Transfer(self._pick_wallet().account, 1)
        signer = mojave.Signer(wallet.account, self._unknown_signer.key)
        forged = self.sign_request(signer, theft, valid.body.request_id, "forged")
        if self._random.random() < 0.5:
            data = forged.signed.data[:-96] + bytes.fromhex(wallet.key.public_key) + forged.signed.data[-64:]
            forged = replace(forged, signed=mojave.SignedRequest(data), public_key=wallet.key.public_key)
        return [forged, valid]

    def _pick_wallet(self) -> mojave.Signer:
        return self.wallets[int(WALLET_COUNT * self._random.random() ** 2)]

    def _pick_recipient(self) -> str:
        return (self._unknown_signer if self._random.random() < 0.04 else self._pick_wallet()).account

    def _get_range(self, index: int) -> tuple[mojave.Signer, mojave.EventId, int]:
        """Returns the issuer, the event and the first seat of a seat range."""
        number, offset = divmod(max(index, 0), RANGES_PER_EVENT)
        promoter = self._promoters[number % PROMOTER_COUNT]
        return promoter, mojave.EventId(promoter.account, number), offset * SEATS_PER_RANGE

    def _create_transfer(self) -> mojave.Transfer:
        limit = INITIAL_BALANCE if self._random.random() < 0.05 else 1000
        return mojave.Transfer(self._pick_recipient(), self._random.randrange(2, limit))

    def _create_payout(self) -> tuple[mojave.Signer, mojave.Payout]:
        """Half of the payouts belong to any earlier batch. The hashes are few, so that a changed manifest may match."""
        self._payout_count += 1
        number = self._payout_count // PAYOUTS_PER_BATCH
        number = self._random.choice([number, self._random.randint(0, number)])
        manifest_hash = 1 if self._random.random() < 0.8 else 2
        base_checksum, payment_hash = self._random.choices([0, 2**63], k=2)
        index = self._random.choice(PAYOUT_INDEXES)
        slot = mojave.PayoutSlot(f"{number:032x}", index, manifest_hash, base_checksum, payment_hash)
        transfer = self._create_transfer()
        return self.wallets[number % WALLET_COUNT], mojave.Payout(transfer.to, transfer.amount, slot)

    def _create_order(self) -> mojave.Purchase:
        _, event, first_seat = self._get_range(self._range_count - self._random.randrange(1, 12))
        count = self._random.randint(1, 3)
        named = sorted(self._random.sample(range(first_seat, first_seat + SEATS_PER_RANGE), count))
        seats = mojave.AnySeats(count) if self._random.random() < 0.6 else mojave.NamedSeats(named)
        return mojave.Purchase(event.issuer, event, seats, count * self._random.randrange(170, 400))

    def _create_ticket_operation(self, ticket: mojave.TicketId) -> mojave.Operation:
        operations: list[mojave.Operation] = [
            mojave.ListTicket(ticket, self._random.randrange(100, 330)),
            mojave.TransferTicket(ticket, self._pick_recipient()),
            mojave.RefundTicket(ticket),
            mojave.RedeemTicket(ticket),
            mojave.CancelListing(ticket),
        ]
        return self._random.choices(operations, weights=[4, 3, 2, 1, 1])[0]

    def _create_cart(self, wallet: mojave.Signer) -> tuple[mojave.Signer, mojave.Operation]:
        """Returns a cart, or a listing that is reserved for the busiest wallet. No seat is named twice."""
        if self._holdings and self._random.random() < 0.2:
            holder, ticket = self._random.choice(self._holdings)
            return holder, mojave.ListTicketForBuyer(ticket, self._random.randrange(100, 330), self.wallets[0].account)
        orders = [self._create_order()]
        if self._listings and self._random.random() < 0.4:
            seller, ticket = self._random.choice(self._listings)
            orders.append(mojave.Purchase(seller.account, ticket.event, mojave.NamedSeats([ticket.seat]), 400))
        if self._random.random() < 0.4:
            buyer, operation = self._sales.create_order()
            wallet, orders = buyer, [*orders, operation]
        legs: list[mojave.CartLeg] = [
            mojave.PurchaseLeg(order.seller, order.event, order.seats, order.max_total)
            for order in {order.event: order for order in orders}.values()
        ]
        transfers = [self._create_transfer() for _ in range(self._random.randrange(3))]
        legs += [mojave.PaymentLeg(transfer.to, transfer.amount) for transfer in transfers]
        return wallet, mojave.Cart(self._random.sample(legs, len(legs)))

    def _create_rotation(self, signer: mojave.Signer, is_restored: bool) -> mojave.RotateKey:
        return mojave.RotateKey(
            (self._signers[signer.account] if is_restored else self._create_signer()).key.public_key
        )

    def _create_operation(self, wallet: mojave.Signer) -> tuple[mojave.Signer, mojave.Operation]:
        # Payouts start once protocol 5 is active.
        if self.is_payout_enabled and self._random.random() < 0.15:
            return self._sales.create_operation()
        if self.is_payout_enabled and self._random.random() < 0.08:
            return self._create_cart(wallet)
        draw = self._random.random()
        if draw < 0.03:
            is_overlap = self._random.random() < 0.1
            promoter, event, first_seat = self._get_range(self._range_count - is_overlap)
            self._range_count += not is_overlap
            terms = mojave.TicketTerms(self._random.randrange(100, 200), self._random.randrange(2000), 300)
            opens_at_ms = get_time_ms() + self._random.randrange(-1000, 500)
            seats = mojave.SeatRange(first_seat, SEATS_PER_RANGE, terms, opens_at_ms)
            return promoter, mojave.IssueTickets(event.number, seats)
        if draw < 0.034:
            promoter, event, _ = self._get_range(self._range_count - RANGES_PER_EVENT * 3 // 4)
            return promoter, mojave.CancelEvent(event.number)
        if draw < 0.045:
            signer = self._random.choice(self.recovery_signers)
            rotation = self._create_rotation(signer, self._random.random() < 0.8)
            operations: list[mojave.Operation] = [mojave.FreezeAccount(), mojave.UnfreezeAccount(), rotation]
            return signer, self._random.choices(operations, weights=[1, 3, 2])[0]
        if draw < 0.25:
            return wallet, self._create_order()
        if draw < 0.50 and self._holdings:
            holder, ticket = self._random.choice(self._holdings)
            return holder, self._create_ticket_operation(ticket)
        if draw < 0.60 and self._listings:
            seller, ticket = self._random.choice(self._listings)
            seats_named = mojave.NamedSeats([ticket.seat])
            return wallet, mojave.Purchase(seller.account, ticket.event, seats_named, self._random.randrange(200, 400))
        if draw > 0.90 and self.is_payout_enabled:
            return self._create_payout()
        return wallet, self._create_transfer()

"""The shared test vectors, and the operations that they sign."""

import json
from pathlib import Path

import mojave_ledger as mojave
from mojave_ledger._scan_tokens import sign_permit

VECTORS = json.loads((Path(__file__).parents[2] / "test-vectors.json").read_bytes())
NETWORK = mojave.Network(bytes.fromhex(VECTORS["genesis"]))
SIGNER = mojave.Signer("a1" * 16, mojave.SecretKey(bytes.fromhex(VECTORS["seed"])))
OTHER = "b2" * 16
EVENT = mojave.EventId(OTHER, 4_000_000_000)
TICKET = mojave.TicketId(EVENT, 17)
TOKEN = sign_permit(NETWORK.id, SIGNER.key, mojave.ScanPermit(SIGNER.account, TICKET, OTHER, 1_800_000_060_000))
OPERATIONS = [
    mojave.OpenAccount(OTHER, VECTORS["public_key"]),
    mojave.Transfer(OTHER, 2**53 + 1),
    mojave.IssueTickets(7, mojave.SeatRange(1, 500, mojave.TicketTerms(5000, 1000, 2**64 - 1), 1_800_000_000_000)),
    mojave.ListTicket(TICKET, 6000),
    mojave.CancelListing(TICKET),
    mojave.Purchase(OTHER, EVENT, mojave.NamedSeats([3, 17]), 10_000),
    mojave.Purchase(OTHER, EVENT, mojave.AnySeats(8), 0),
    mojave.TransferTicket(TICKET, OTHER),
    mojave.RedeemTicket(TICKET),
    mojave.CancelEvent(7),
    mojave.RefundTicket(TICKET),
    mojave.RotateKey(VECTORS["public_key"], VECTORS["public_key"]),
    mojave.FreezeAccount(),
    mojave.UnfreezeAccount(),
    mojave.Payout(OTHER, 2**53 + 1, mojave.PayoutSlot("c3" * 16, 600, 2**64 - 1, 2, 3)),
    mojave.ScanTicket(TOKEN, 4),
    mojave.RepriceListing(TICKET, 6000),
    mojave.SetSaleRules(7, mojave.SaleRules(4, 8000, None, 1_800_000_060_000, "resale_price")),
    mojave.AdmitAccounts(7, [OTHER], True),
    mojave.UpdateSeats(7, mojave.SeatSpan(1, 40), face_price=2**53 + 1, is_withdrawn=False),
    mojave.SetRows(7, 1, [20, 300]),
    mojave.HoldSeats(EVENT, mojave.AdjacentSeats(4, mojave.SeatSpan(1, 40)), 9),
    mojave.Purchase(OTHER, EVENT, mojave.HeldSeats([3]), 9),
    mojave.ReleaseSeats(EVENT, [3, 17]),
    mojave.HoldFunds(OTHER, 2**53 + 1, 1_800_000_060_000),
    mojave.CaptureFunds(OTHER, "c3" * 16, 2**53 + 1),
    mojave.RecallTicket(TICKET, OTHER, 5000, 1),
    mojave.OpenControlledAccount(
        OTHER, VECTORS["public_key"], SIGNER.account, mojave.Restrictions(blocks_listings=True), VECTORS["public_key"]
    ),
    mojave.AcceptController(),
    mojave.DebitAccount(OTHER, 2**53 + 1, allows_partial=True),
    mojave.ControlAccount(OTHER, mojave.VoidHoldsAction()),
    mojave.ControlAccount(OTHER, mojave.CloseAction()),
    mojave.ReleaseEscrow(7),
    mojave.SetOrderLimits(7, mojave.OrderLimits(orders_per_s=2000)),
    mojave.Cart([mojave.PurchaseLeg(OTHER, EVENT, mojave.NamedSeats([3, 17]), 9), mojave.PaymentLeg(OTHER, 2**53 + 1)]),
    mojave.ListTicketForBuyer(TICKET, 6000, OTHER),
    mojave.ScheduleDraw(7, mojave.DrawSchedule(1000, 2000, 3000)),
    mojave.SetResaleCap(7, mojave.SeatSpan(1, 40), 2**53 + 1),
    mojave.ControlAccount(OTHER, mojave.ReleaseEscrowAction(7)),
]

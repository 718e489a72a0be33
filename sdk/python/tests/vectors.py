"""The shared test vectors, and the operations that they sign."""

import json
from pathlib import Path

import mojave_ledger as mojave

VECTORS = json.loads((Path(__file__).parents[2] / "test-vectors.json").read_bytes())
NETWORK = mojave.Network(bytes.fromhex(VECTORS["genesis"]))
SIGNER = mojave.Signer("a1" * 16, mojave.SecretKey(bytes.fromhex(VECTORS["seed"])))
OTHER = "b2" * 16
EVENT = mojave.EventId(OTHER, 4_000_000_000)
TICKET = mojave.TicketId(EVENT, 17)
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
]

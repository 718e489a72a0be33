# A fully refunded escrow was charged a fee

**Found** by the tester of the ledger's rules. Holders claimed refunds while `refund-event` ran. All tickets were refunded, yet `ReleaseEscrow` charged a fee.

**Cause.** A recall of a ticket that had just been claimed took money from the escrow. Later refunds found the escrow empty and used the issuer's other money. The
failed recall then refilled the escrow.

**Fix.** In protocol 4, the event remembers what its issuer has advanced in this way, and a failed recall repays that first. An escrow has the face price of every sold
ticket, so the advance is 0 again once no recall is in transit.

**Cost.** One row per event while it has an advance, and one more read per failed recall.

**Test.** `recall_that_fails_leaves_no_fee_on_refunded_tickets_from_protocol_4_on`.

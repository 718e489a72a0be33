# A duplicate's entry names its claimant

**Problem.** Callers take `duplicate_reference` as a success, but the ledger gives it while the first request is in transit too. A gateway [could lie](../bugs/gateway-swaps-results-of-duplicate.md) about how that one ended.
The first response was to document that trust, which broke the promise that a gateway forges no outcome.

Only the chosen option was built. The others were ruled out by reading the code.

| Option | Result |
|---|---|
| The sender's shard decides when it executes the duplicate | It never learns that a transfer has settled. An acknowledgement would add a hop to each transfer with a unique reference, and the duplicate would have to wait for it. |
| The gateway adds the first request's proof, with no change of protocol | A replay has neither the reference nor the operation, and its digest covers an expiry that nobody knows. So any settled request of the sender would pass. A gateway could also always say that the record has expired. |
| The SDK requires a proof in every case | A claim lasts for good, and a record for a day. A webhook that comes days late would never be acknowledged. |
| Validators sign the reads of the claim and of the channels | It covers expired claims. Both SDKs would have to verify the drain of all shards across moves, and validators need a new signed message. |
| The duplicate's entry names the claimant, and whether its record has expired | Chosen. The ledger has already compared the operations, so any final proof of that id decides. The gateway cannot claim an expiry. |

The id is in `seats`, like a debit's amount, since the released formats of entries and records have no other field. A released SDK reads the first element of a rejection as a leg's index, so that is 0, which every cart has.

**What remains.** An expired claimant has no proof, so the SDKs take the gateway's word, but only if the entry or its certified time shows the expiry. A false `duplicate_reference` then needs a claimant that was in transit until its expiry,
or a caller that resends one duplicate until then. Closing that needs the signed reads.

The first version refused the resend with `invalid_proof` in the second case. That also hit an honest gateway, and broke the promise that a resend within the retention gets its outcome.
The time is compared with the retention in genesis. If the operator shortens it, such a resend is `unavailable`, and a new request resolves it.

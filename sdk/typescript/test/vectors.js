// The shared test vectors, and the operations that they sign.

import { readFileSync } from "node:fs";
import { Network, SecretKey } from "mojave-ledger";

export const vectors = JSON.parse(readFileSync(new URL("../../test-vectors.json", import.meta.url), "utf8"));
export const network = new Network(Buffer.from(vectors.genesis, "hex"));
export const signer = { account: "a1".repeat(16), key: new SecretKey(Buffer.from(vectors.seed, "hex")) };
export const other = "b2".repeat(16);

const event = { issuer: other, number: 4_000_000_000 };
const ticket = { event, seat: 17 };
const terms = { face_price: 5000n, royalty_bps: 1000, resale_cap: 2n ** 64n - 1n };
export const operations = [
  { type: "open_account", account: other, key: vectors.public_key, recovery_key: null },
  { type: "transfer", to: other, amount: 2n ** 53n + 1n },
  {
    type: "issue_tickets",
    event_number: 7,
    range: { first_seat: 1, seat_count: 500, terms, opens_at_ms: 1_800_000_000_000 },
  },
  { type: "list_ticket", ticket, price: 6000n },
  { type: "cancel_listing", ticket },
  { type: "purchase", seller: other, event, seats: { type: "named", numbers: [3, 17] }, max_total: 10_000n },
  { type: "purchase", seller: other, event, seats: { type: "any", count: 8 }, max_total: 0n },
  { type: "transfer_ticket", ticket, to: other },
  { type: "redeem_ticket", ticket },
  { type: "cancel_event", event_number: 7 },
  { type: "refund_ticket", ticket },
  { type: "rotate_key", key: vectors.public_key, recovery_key: vectors.public_key },
  { type: "freeze_account" },
  { type: "unfreeze_account" },
  {
    type: "payout",
    to: other,
    amount: 2n ** 53n + 1n,
    slot: { batch: "c3".repeat(16), index: 600, manifest_hash: 2n ** 64n - 1n, base_checksum: 2n, payment_hash: 3n },
  },
];

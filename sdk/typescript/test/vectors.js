// The shared test vectors, and the operations that they sign.

import { readFileSync } from "node:fs";
import { Network, SecretKey, SignedRequest } from "mojave-ledger";

export const vectors = JSON.parse(readFileSync(new URL("../../test-vectors.json", import.meta.url), "utf8"));
export const network = new Network(Buffer.from(vectors.genesis, "hex"));
export const signer = { account: "a1".repeat(16), key: new SecretKey(Buffer.from(vectors.seed, "hex")) };
export const other = "b2".repeat(16);

const event = { issuer: other, number: 4_000_000_000 };
const ticket = { event, seat: 17 };
const terms = { face_price: 5000n, royalty_bps: 1000, resale_cap: 2n ** 64n - 1n };
const span = { first_seat: 1, seat_count: 40 };
const permit = { holder: signer.account, ticket, scanner: other, expires_at_ms: 1_800_000_060_000 };
const { signature } = new SignedRequest(Buffer.from(vectors.requests[15].signed, "hex")).decodeBody().operation.token;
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
  { type: "scan_ticket", token: { permit, public_key: vectors.public_key, signature }, gate: 4 },
  { type: "reprice_listing", ticket, price: 6000n },
  {
    type: "set_sale_rules",
    event_number: 7,
    rules: {
      max_tickets_per_account: 4,
      hold_ms: 8000,
      presale_ends_at_ms: null,
      escrow_until_ms: 1_800_000_060_000,
      refund_policy: "resale_price",
    },
  },
  { type: "admit_accounts", event_number: 7, accounts: [other], is_admitted: true },
  {
    type: "update_seats",
    event_number: 7,
    seats: span,
    face_price: 2n ** 53n + 1n,
    opens_at_ms: null,
    is_withdrawn: false,
  },
  { type: "set_rows", event_number: 7, first_seat: 1, row_lengths: [20, 300] },
  { type: "hold_seats", event, seats: { type: "adjacent", count: 4, within: span }, max_total: 9n },
  { type: "purchase", seller: other, event, seats: { type: "held", numbers: [3] }, max_total: 9n },
  { type: "release_seats", event, seats: [3, 17] },
  { type: "hold_funds", to: other, amount: 2n ** 53n + 1n, until_ms: 1_800_000_060_000 },
  { type: "capture_funds", payer: other, hold: "c3".repeat(16), amount: 2n ** 53n + 1n },
  { type: "recall_ticket", ticket, holder: other, refund: 5000n, premium: 1n },
  {
    type: "open_controlled_account",
    account: other,
    key: vectors.public_key,
    controller: signer.account,
    restrictions: { blocks_transfers: false, blocks_purchases: false, blocks_listings: true, blocks_issuing: false },
    recovery_key: vectors.public_key,
  },
  { type: "accept_controller" },
  { type: "debit_account", account: other, amount: 2n ** 53n + 1n, allows_partial: true },
  { type: "control_account", account: other, action: { type: "void_holds", hold: null } },
  { type: "control_account", account: other, action: { type: "close" } },
  { type: "release_escrow", event_number: 7 },
  { type: "set_order_limits", event_number: 7, limits: { orders_per_s: 2000, max_holds_per_account: null } },
  {
    type: "cart",
    legs: [
      { type: "purchase", seller: other, event, seats: { type: "named", numbers: [3, 17] }, max_total: 9n },
      { type: "payment", to: other, amount: 2n ** 53n + 1n },
    ],
  },
  { type: "list_ticket_for_buyer", ticket, price: 6000n, buyer: other },
  { type: "schedule_draw", event_number: 7, schedule: { closes_at_ms: 1000, starts_at_ms: 2000, ends_at_ms: 3000 } },
  { type: "set_resale_cap", event_number: 7, seats: { first_seat: 1, seat_count: 40 }, resale_cap: 2n ** 53n + 1n },
  { type: "control_account", account: other, action: { type: "release_escrow", event_number: 7 } },
];

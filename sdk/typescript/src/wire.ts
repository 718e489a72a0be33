/** The layout of requests, genesis, certificates and entries (docs/wire-format.md). Order is significant. */

import {
  type Codec,
  type Decoded,
  defineEnum,
  defineHex,
  defineList,
  defineOption,
  defineStruct,
  defineUnion,
  flag,
  milliseconds,
  u8,
  u16,
  u32,
  u64,
  utf8String,
} from "./codec.js";
import type { Operation, Request } from "./operations.js";

const id = defineHex(16);
const key = defineHex(32);
const digest = defineHex(32);
const signature = defineHex(64);

const event = defineStruct({ issuer: id, number: u32 });
const ticket = defineStruct({ event, seat: u32 });
const terms = defineStruct({ face_price: u64, royalty_bps: u16, resale_cap: u64 });
const range = defineStruct({ first_seat: u32, seat_count: u32, terms, opens_at_ms: milliseconds });
const seatChoice = defineUnion({ named: { numbers: defineList(u32) }, any: { count: u8 } });

const operation: Codec<Operation> = defineUnion({
  open_account: { account: id, key, recovery_key: defineOption(key) },
  transfer: { to: id, amount: u64 },
  issue_tickets: { event_number: u32, range },
  list_ticket: { ticket, price: u64 },
  cancel_listing: { ticket },
  purchase: { seller: id, event, seats: seatChoice, max_total: u64 },
  transfer_ticket: { ticket, to: id },
  redeem_ticket: { ticket },
  cancel_event: { event_number: u32 },
  refund_ticket: { ticket },
  rotate_key: { key, recovery_key: defineOption(key) },
  freeze_account: {},
  unfreeze_account: {},
});

export const request: Codec<Request> = defineStruct({
  sender: id,
  request_id: id,
  expires_at_ms: defineOption(milliseconds),
  operation,
});
export const signedRequest = defineStruct({ request, public_key: key, signature });

export const genesis = defineStruct({
  format_version: u16,
  name: utf8String,
  is_test_network: flag,
  created_at_ms: u64,
  parameters: defineStruct({
    record_retention_ms: u64,
    max_id_lead_ms: u64,
    fee_bps: u16,
    snapshot_interval_ms: u64,
    snapshot_interval_entries: u64,
    max_channel_backlog_bytes: u64,
    load_report_interval_ms: u64,
    max_concurrent_moves: u32,
    max_moving_bytes: u64,
    move_cooldown_ms: u64,
    staging_grace_ms: u64,
  }),
  committees: defineList(defineStruct({ validators: defineList(defineStruct({ public_key: key, coin_key: key })) })),
  planner_key: key,
  operator_key: key,
  registrar: id,
  fee_account: id,
  accounts: defineList(defineStruct({ id, key, recovery_key: defineOption(key), balance: u64 })),
  population: defineOption(
    defineStruct({
      seed: u64,
      wallet_count: u32,
      initial_balance: u64,
      promoter_accounts: defineList(defineStruct({ bucket: u16, ticket_count: u32, extra_wallet_count: u32 })),
    }),
  ),
});

const value = defineStruct({ money: u64, tickets: u64 });
export const header = defineStruct({
  shard: u16,
  height: u64,
  parent: digest,
  epoch: u64,
  ledger_time_ms: u64,
  eligible: u32,
  entries_root: digest,
  channels_root: digest,
  events_hash: digest,
  write_set_hash: digest,
  totals: defineStruct({ held: value, parked: value, sent: value, received: value, issued_tickets: u64 }),
});
export const certificate = defineStruct({
  header,
  descendants: defineList(header),
  signers: u32,
  signatures: defineList(signature),
});

const code = defineEnum([
  "expired",
  "account_frozen",
  "not_authorized",
  "invalid_argument",
  "insufficient_funds",
  "unknown_recipient",
  "account_exists",
  "unknown_event",
  "seats_already_issued",
  "event_cancelled",
  "event_not_cancelled",
  "sale_not_open",
  "seat_unavailable",
  "price_too_high",
  "ticket_not_held",
  "ticket_listed",
  "ticket_not_listed",
  "ticket_redeemed",
  "above_resale_cap",
  "issuer_cannot_pay",
  "route_congested",
]);
export type RejectCode = Decoded<typeof code>;

const seat = defineStruct({ number: u32, terms });
const receipt = defineUnion({
  open: { key, recovery_key: defineOption(key) },
  credit: { amount: u64 },
  ticket: { event, seat },
  order: { event, seats: seatChoice, payment: u64 },
  delivery: { event, seats: defineList(seat), change: u64 },
  refund_claim: { event, seat },
  refund: { amount: u64 },
  return: { amount: u64, code },
  return_ticket: { event, seat, code },
  royalty: { amount: u64 },
  fee: { amount: u64 },
});

export const entry = defineStruct({
  sender: id,
  request_id: id,
  digest,
  account: id,
  step: defineUnion({
    request: { expires_at_ms: defineOption(u64), operation },
    receipt: { body: receipt },
    replay: {},
  }),
  status: defineUnion({ saved: {}, settled: {}, rejected: { code } }),
  balance_change_bits: u64,
  balance: u64,
  seats: defineList(u32),
});
export const merklePath = defineStruct({ index: u32, siblings: defineList(digest) });

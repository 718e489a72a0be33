// Generated from the Rust types by `cargo run --release -p mojave-sdk-codegen`. Do not edit.
/** The layout of requests, genesis, certificates and entries (docs/wire-format.md). */

import * as codec from "./codec.js";
import * as operations from "./operations.js";

export const accountId: codec.Codec<operations.AccountId> = codec.defineHex(16);

export const requestId: codec.Codec<operations.RequestId> = codec.defineHex(16);

export const referenceId: codec.Codec<operations.ReferenceId> = codec.defineHex(16);

export const reference: codec.Codec<operations.Reference> = codec.defineStruct({
  id: referenceId,
  code: codec.u16,
  is_unique: codec.flag,
});

export const publicKey: codec.Codec<operations.PublicKey> = codec.defineHex(32);

export const amount: codec.Codec<operations.Amount> = codec.u64;

export const ticketTerms: codec.Codec<operations.TicketTerms> = codec.defineStruct({
  face_price: amount,
  royalty_bps: codec.u16,
  resale_cap: amount,
});

export const seatRange: codec.Codec<operations.SeatRange> = codec.defineStruct({
  first_seat: codec.u32,
  seat_count: codec.u32,
  terms: ticketTerms,
  opens_at_ms: codec.milliseconds,
});

export const eventId: codec.Codec<operations.EventId> = codec.defineStruct({
  issuer: accountId,
  number: codec.u32,
});

export const ticketId: codec.Codec<operations.TicketId> = codec.defineStruct({
  event: eventId,
  seat: codec.u32,
});

export const seatSpan: codec.Codec<operations.SeatSpan> = codec.defineStruct({
  first_seat: codec.u32,
  seat_count: codec.u32,
});

export const seatChoice: codec.Codec<operations.SeatChoice> = codec.defineUnion({
  named: { numbers: codec.defineList(codec.u32) },
  any: { count: codec.u8 },
  adjacent: { count: codec.u8, within: codec.defineOption(seatSpan) },
  held: { numbers: codec.defineList(codec.u32) },
});

export const payoutBatchId: codec.Codec<operations.PayoutBatchId> = codec.defineHex(16);

export const payoutSlot: codec.Codec<operations.PayoutSlot> = codec.defineStruct({
  batch: payoutBatchId,
  index: codec.u32,
  manifest_hash: codec.u64,
  base_checksum: codec.u64,
  payment_hash: codec.u64,
});

export const scanPermit: codec.Codec<operations.ScanPermit> = codec.defineStruct({
  holder: accountId,
  ticket: ticketId,
  scanner: accountId,
  expires_at_ms: codec.milliseconds,
});

export const signature: codec.Codec<operations.Signature> = codec.defineHex(64);

export const scanToken: codec.Codec<operations.ScanToken> = codec.defineStruct({
  permit: scanPermit,
  public_key: publicKey,
  signature: signature,
});

export const refundPolicy: codec.Codec<operations.RefundPolicy> = codec.defineEnum([
  "face_price",
  "resale_price",
]);

export const saleRules: codec.Codec<operations.SaleRules> = codec.defineStruct({
  max_tickets_per_account: codec.defineOption(codec.u32),
  hold_ms: codec.defineOption(codec.u32),
  presale_ends_at_ms: codec.defineOption(codec.milliseconds),
  escrow_until_ms: codec.defineOption(codec.milliseconds),
  refund_policy: codec.defineOption(refundPolicy),
});

export const orderLimits: codec.Codec<operations.OrderLimits> = codec.defineStruct({
  orders_per_s: codec.defineOption(codec.u32),
  max_holds_per_account: codec.defineOption(codec.u32),
});

export const cartLeg: codec.Codec<operations.CartLeg> = codec.defineUnion({
  purchase: { seller: accountId, event: eventId, seats: seatChoice, max_total: amount },
  payment: { to: accountId, amount: amount },
});

export const drawSchedule: codec.Codec<operations.DrawSchedule> = codec.defineStruct({
  closes_at_ms: codec.milliseconds,
  starts_at_ms: codec.milliseconds,
  ends_at_ms: codec.milliseconds,
});

export const restrictions: codec.Codec<operations.Restrictions> = codec.defineStruct({
  blocks_transfers: codec.flag,
  blocks_purchases: codec.flag,
  blocks_listings: codec.flag,
  blocks_issuing: codec.flag,
});

export const accountAction: codec.Codec<operations.AccountAction> = codec.defineUnion({
  void_holds: { hold: codec.defineOption(requestId) },
  restrict: { restrictions: restrictions },
  freeze: {},
  unfreeze: {},
  close: {},
  reopen: {},
  set_controller: { controller: accountId },
  release_escrow: { event_number: codec.u32 },
});

export const operation: codec.Codec<operations.Operation> = codec.defineUnion({
  open_account: { account: accountId, key: publicKey, recovery_key: codec.defineOption(publicKey) },
  transfer: { to: accountId, amount: amount },
  issue_tickets: { event_number: codec.u32, range: seatRange },
  list_ticket: { ticket: ticketId, price: amount },
  cancel_listing: { ticket: ticketId },
  purchase: { seller: accountId, event: eventId, seats: seatChoice, max_total: amount },
  transfer_ticket: { ticket: ticketId, to: accountId },
  redeem_ticket: { ticket: ticketId },
  cancel_event: { event_number: codec.u32 },
  refund_ticket: { ticket: ticketId },
  rotate_key: { key: publicKey, recovery_key: codec.defineOption(publicKey) },
  freeze_account: {},
  unfreeze_account: {},
  payout: { to: accountId, amount: amount, slot: payoutSlot },
  scan_ticket: { token: scanToken, gate: codec.u32 },
  reprice_listing: { ticket: ticketId, price: amount },
  set_sale_rules: { event_number: codec.u32, rules: saleRules },
  admit_accounts: { event_number: codec.u32, accounts: codec.defineList(accountId), is_admitted: codec.flag },
  update_seats: { event_number: codec.u32, seats: seatSpan, face_price: codec.defineOption(amount), opens_at_ms: codec.defineOption(codec.milliseconds), is_withdrawn: codec.defineOption(codec.flag) },
  set_rows: { event_number: codec.u32, first_seat: codec.u32, row_lengths: codec.defineList(codec.u16) },
  hold_seats: { event: eventId, seats: seatChoice, max_total: amount },
  release_seats: { event: eventId, seats: codec.defineList(codec.u32) },
  hold_funds: { to: accountId, amount: amount, until_ms: codec.milliseconds },
  capture_funds: { payer: accountId, hold: requestId, amount: amount },
  recall_ticket: { ticket: ticketId, holder: accountId, refund: amount, premium: amount },
  release_escrow: { event_number: codec.u32 },
  set_order_limits: { event_number: codec.u32, limits: orderLimits },
  cart: { legs: codec.defineList(cartLeg) },
  list_ticket_for_buyer: { ticket: ticketId, price: amount, buyer: accountId },
  schedule_draw: { event_number: codec.u32, schedule: drawSchedule },
  open_controlled_account: { account: accountId, key: publicKey, controller: accountId, restrictions: restrictions, recovery_key: codec.defineOption(publicKey) },
  accept_controller: {},
  debit_account: { account: accountId, amount: amount, allows_partial: codec.flag },
  control_account: { account: accountId, action: accountAction },
  set_resale_cap: { event_number: codec.u32, seats: seatSpan, resale_cap: amount },
});

export const request: codec.Codec<operations.Request> = codec.defineStruct({
  sender: accountId,
  request_id: requestId,
  expires_at_ms: codec.defineOption(codec.milliseconds),
  reference: codec.defineTaggedOption(operations.REFERENCE_TAG, reference),
  operation: operation,
});

export const digest: codec.Codec<operations.Digest> = codec.defineHex(32);

export const signedRequest = codec.defineStruct({
  request: request,
  public_key: publicKey,
  signature: signature,
});
export type SignedRequest = codec.Decoded<typeof signedRequest>;

export const protocolVersion = codec.u16;
export type ProtocolVersion = codec.Decoded<typeof protocolVersion>;

export const parameters = codec.defineStruct({
  record_retention_ms: codec.u64,
  max_id_lead_ms: codec.u64,
  fee_bps: codec.u16,
  snapshot_interval_ms: codec.u64,
  snapshot_interval_entries: codec.u64,
  max_channel_backlog_bytes: codec.u64,
  load_report_interval_ms: codec.u64,
  max_concurrent_moves: codec.u32,
  max_moving_bytes: codec.u64,
  move_cooldown_ms: codec.u64,
  staging_grace_ms: codec.u64,
});
export type Parameters = codec.Decoded<typeof parameters>;

export const validatorInfo = codec.defineStruct({
  public_key: publicKey,
  coin_key: codec.defineHex(32),
}, ["address"]);
export type ValidatorInfo = codec.Decoded<typeof validatorInfo>;

export const committee = codec.defineStruct({
  validators: codec.defineList(validatorInfo),
});
export type Committee = codec.Decoded<typeof committee>;

export const genesisAccount = codec.defineStruct({
  id: accountId,
  key: publicKey,
  recovery_key: codec.defineOption(publicKey),
  balance: amount,
});
export type GenesisAccount = codec.Decoded<typeof genesisAccount>;

export const bucketId = codec.u16;
export type BucketId = codec.Decoded<typeof bucketId>;

export const promoterAccount = codec.defineStruct({
  bucket: bucketId,
  ticket_count: codec.u32,
  extra_wallet_count: codec.u32,
});
export type PromoterAccount = codec.Decoded<typeof promoterAccount>;

export const population = codec.defineStruct({
  seed: codec.u64,
  wallet_count: codec.u32,
  initial_balance: amount,
  promoter_accounts: codec.defineList(promoterAccount),
});
export type Population = codec.Decoded<typeof population>;

export const genesis = codec.defineStruct({
  protocol_version: protocolVersion,
  name: codec.utf8String,
  is_test_network: codec.flag,
  created_at_ms: codec.u64,
  parameters: parameters,
  committees: codec.defineList(committee),
  planner_key: publicKey,
  operator_key: publicKey,
  registrar: accountId,
  fee_account: accountId,
  accounts: codec.defineList(genesisAccount),
  population: codec.defineOption(population),
}, ["format_version", "restores", "governance", "handovers", "source_coins"]);
export type Genesis = codec.Decoded<typeof genesis>;

export const shardId = codec.u16;
export type ShardId = codec.Decoded<typeof shardId>;

export const height = codec.u64;
export type Height = codec.Decoded<typeof height>;

export const epoch = codec.u64;
export type Epoch = codec.Decoded<typeof epoch>;

export const validatorSet = codec.u32;
export type ValidatorSet = codec.Decoded<typeof validatorSet>;

export const value = codec.defineStruct({
  money: codec.u64,
  tickets: codec.u64,
});
export type Value = codec.Decoded<typeof value>;

export const totals = codec.defineStruct({
  held: value,
  parked: value,
  sent: value,
  received: value,
  issued_tickets: codec.u64,
});
export type Totals = codec.Decoded<typeof totals>;

export const blockHeader = codec.defineStruct({
  shard: shardId,
  height: height,
  parent: digest,
  epoch: epoch,
  ledger_time_ms: codec.u64,
  eligible: validatorSet,
  entries_root: digest,
  channels_root: digest,
  events_hash: digest,
  write_set_hash: digest,
  totals: totals,
});
export type BlockHeader = codec.Decoded<typeof blockHeader>;

export const certificate = codec.defineStruct({
  header: blockHeader,
  descendants: codec.defineList(blockHeader),
  signers: validatorSet,
  signatures: codec.defineList(signature),
});
export type Certificate = codec.Decoded<typeof certificate>;

export const seat = codec.defineStruct({
  number: codec.u32,
  terms: ticketTerms,
});
export type Seat = codec.Decoded<typeof seat>;

export const rejectCode = codec.defineEnum([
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
  "quota_exceeded",
  "already_paid",
  "batch_changed",
  "invalid_token",
  "token_expired",
  "not_admitted",
  "ticket_limit_exceeded",
  "hold_not_found",
  "escrow_locked",
  "oversubscribed",
  "hold_limit_exceeded",
  "duplicate_reference",
  "reference_conflict",
  "leg_timed_out",
  "before_admission",
  "account_closed",
  "account_restricted",
  "range_limit_exceeded",
]);
export type RejectCode = codec.Decoded<typeof rejectCode>;

export const seatOrigin = codec.defineUnion({
  unsold: {},
  held: { until_ms: codec.u64 },
  listed: { price: amount, is_reserved: codec.flag },
});
export type SeatOrigin = codec.Decoded<typeof seatOrigin>;

export const offeredSeat = codec.defineStruct({
  seat: seat,
  origin: seatOrigin,
});
export type OfferedSeat = codec.Decoded<typeof offeredSeat>;

export const legSale = codec.defineStruct({
  event: eventId,
  seats: codec.defineList(offeredSeat),
  royalty: amount,
  fee: amount,
  is_escrowed: codec.flag,
  is_counted: codec.flag,
});
export type LegSale = codec.Decoded<typeof legSale>;

export const legOffer = codec.defineStruct({
  leg_index: codec.u8,
  account: accountId,
  total: amount,
  sale: codec.defineOption(legSale),
});
export type LegOffer = codec.Decoded<typeof legOffer>;

export const cartReceipt = codec.defineUnion({
  leg: { leg_index: codec.u8, leg: cartLeg },
  leg_offer: { offer: legOffer },
  leg_refusal: { leg_index: codec.u8, code: rejectCode },
  timeout: {},
  settlement: { offers: codec.defineList(legOffer), reserved_amount: amount },
  rejection: { leg_index: codec.u8, code: rejectCode },
  leg_payment: { offer: legOffer },
  leg_return: { offer: legOffer },
});
export type CartReceipt = codec.Decoded<typeof cartReceipt>;

export const receiptBody = codec.defineUnion({
  open: { key: publicKey, recovery_key: codec.defineOption(publicKey) },
  credit: { amount: amount },
  ticket: { event: eventId, seat: seat },
  order: { event: eventId, seats: seatChoice, payment: amount },
  delivery: { event: eventId, seats: codec.defineList(seat), change: amount },
  refund_claim: { event: eventId, seat: seat },
  refund: { amount: amount },
  return: { amount: amount, code: rejectCode },
  return_ticket: { event: eventId, seat: seat, code: rejectCode },
  royalty: { amount: amount },
  fee: { amount: amount },
  cancellation: { event: eventId },
  scan: { ticket: ticketId, gate: codec.u32, expires_at_ms: codec.u64, public_key: publicKey },
  seat_hold: { event: eventId, seats: seatChoice, max_total: amount },
  seat_release: { event: eventId, seats: codec.defineList(codec.u32) },
  capture: { hold: requestId, amount: amount },
  captured: { amount: amount },
  recall: { ticket: ticketId, refund: amount, premium: amount, escrowed: amount },
  recalled: { event: eventId, seat: seat },
  recall_return: { event: eventId, amount: amount, escrowed: amount, code: rejectCode },
  seat_grant: { event: eventId, seats: codec.defineList(seat), until_ms: codec.u64 },
  cart: { value: cartReceipt },
  open_controlled: { key: publicKey, controller: accountId, restrictions: restrictions, recovery_key: codec.defineOption(publicKey) },
  debit: { amount: amount, allows_partial: codec.flag },
  debited: { amount: amount },
  control: { action: accountAction },
});
export type ReceiptBody = codec.Decoded<typeof receiptBody>;

export const step = codec.defineUnion({
  request: { expires_at_ms: codec.defineOption(codec.u64), operation: operation },
  receipt: { value: receiptBody },
  replay: {},
});
export type Step = codec.Decoded<typeof step>;

export const status = codec.defineUnion({
  saved: {},
  settled: {},
  rejected: { value: rejectCode },
});
export type Status = codec.Decoded<typeof status>;

export const entry = codec.defineStruct({
  sender: accountId,
  request_id: requestId,
  digest: digest,
  account: accountId,
  reference: codec.defineTaggedOption(operations.REFERENCE_TAG, reference),
  step: step,
  status: status,
  balance_change: codec.i64,
  balance: amount,
  seats: codec.defineList(codec.u32),
});
export type Entry = codec.Decoded<typeof entry>;

export const merklePath = codec.defineStruct({
  index: codec.u32,
  siblings: codec.defineList(digest),
});
export type MerklePath = codec.Decoded<typeof merklePath>;

export const committeeRecord = codec.defineStruct({
  shard: shardId,
  committee: committee,
  first_height: height,
  previous: digest,
  link: digest,
});
export type CommitteeRecord = codec.Decoded<typeof committeeRecord>;

export const member = codec.defineStruct({
  address: codec.utf8String,
  public_key: publicKey,
  coin_key: codec.defineHex(32),
});
export type Member = codec.Decoded<typeof member>;

export const handover = codec.defineStruct({
  certificate: certificate,
  members: codec.defineList(member),
});
export type Handover = codec.Decoded<typeof handover>;

export const shardStart = codec.defineStruct({
  shard: shardId,
  generation: codec.u32,
  protocol_version: protocolVersion,
  records: codec.defineList(committeeRecord),
});
export type ShardStart = codec.Decoded<typeof shardStart>;

export const shardAddition = codec.defineStruct({
  members: codec.defineList(member),
  start: shardStart,
});
export type ShardAddition = codec.Decoded<typeof shardAddition>;

export const approval = codec.defineStruct({
  key: publicKey,
  signature: signature,
});
export type Approval = codec.Decoded<typeof approval>;

export const headerPath = codec.defineStruct({
  height: height,
  header_hash: digest,
  siblings: codec.defineList(digest),
});
export type HeaderPath = codec.Decoded<typeof headerPath>;

export const headerTree = codec.defineStruct({
  first_height: height,
  last: headerPath,
});
export type HeaderTree = codec.Decoded<typeof headerTree>;

export const validatorIndex = codec.u8;
export type ValidatorIndex = codec.Decoded<typeof validatorIndex>;

export const restoreNonce = codec.defineStruct({
  index: validatorIndex,
  value: digest,
});
export type RestoreNonce = codec.Decoded<typeof restoreNonce>;

export const shardManifest = codec.defineStruct({
  kept_headers: headerTree,
  is_executed: codec.flag,
  nonces: codec.defineList(restoreNonce),
});
export type ShardManifest = codec.Decoded<typeof shardManifest>;

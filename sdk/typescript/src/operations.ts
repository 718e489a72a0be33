// Generated from the Rust types by `cargo run --release -p mojave-sdk-codegen`. Do not edit.
/** What a request can do. Fields have the names that the HTTP API and docs/requests.md use. */

export const MAX_SEATS_PER_PURCHASE = 8;

export type AccountId = string; // 32 hexadecimal digits

/** A UUIDv7. The ledger interprets only its first 48 bits, a time in milliseconds since the Unix epoch. */
export type RequestId = string; // 32 hexadecimal digits

export type PublicKey = string; // 64 hexadecimal digits

/** Minor units of the currency. The supply is at most `i64::MAX`. */
export type Amount = bigint;

/** Conditions fixed at issue. They travel with the ticket. */
export interface TicketTerms {
  /** The primary price, and the refund after a cancellation. */
  face_price: Amount;
  /** The issuer's share of each resale, in basis points, rounded down. */
  royalty_bps: number;
  /** The highest listing price. */
  resale_cap: Amount;
}

/** `seat_count` consecutive seats from `first_seat`. */
export interface SeatRange {
  first_seat: number;
  seat_count: number;
  terms: TicketTerms;
  /** The ledger time from which the primary sale is open. */
  opens_at_ms: number;
}

export interface EventId {
  issuer: AccountId;
  number: number;
}

export interface TicketId {
  event: EventId;
  seat: number;
}

export type SeatChoice =
  /** Distinct seats in ascending order. */
  | { type: "named"; numbers: Array<number> }
  /** This many of the issuer's lowest unsold seats whose sale is open. Primary sale only. */
  | { type: "any"; count: number };

/** Identifies a batch among those of one payer. */
export type PayoutBatchId = string; // 32 hexadecimal digits

/** The position of a payment in a batch. The ledger only compares and adds its hashes. */
export interface PayoutSlot {
  batch: PayoutBatchId;
  /** Each index of a batch is paid at most once. */
  index: number;
  /** Identifies the list of payments to which the index refers. */
  manifest_hash: bigint;
  /** The checksum that the batch must have if its last payment had another manifest. A new batch has 0. */
  base_checksum: bigint;
  /** It is added to the checksum of the batch, modulo 2^64. */
  payment_hash: bigint;
}

export type Operation =
  /** Only the registrar may send it. */
  | { type: "open_account"; account: AccountId; key: PublicKey; recovery_key?: PublicKey | null }
  | { type: "transfer"; to: AccountId; amount: Amount }
  /** The sender is the issuer. */
  | { type: "issue_tickets"; event_number: number; range: SeatRange }
  | { type: "list_ticket"; ticket: TicketId; price: Amount }
  | { type: "cancel_listing"; ticket: TicketId }
  /** Debits `max_total`; the change returns with the tickets. */
  | { type: "purchase"; seller: AccountId; event: EventId; seats: SeatChoice; max_total: Amount }
  | { type: "transfer_ticket"; ticket: TicketId; to: AccountId }
  | { type: "redeem_ticket"; ticket: TicketId }
  /** The sender is the issuer. */
  | { type: "cancel_event"; event_number: number }
  | { type: "refund_ticket"; ticket: TicketId }
  /** Replaces the key. `recovery_key` replaces the recovery key if present. */
  | { type: "rotate_key"; key: PublicKey; recovery_key?: PublicKey | null }
  | { type: "freeze_account" }
  | { type: "unfreeze_account" }
  /** A transfer that is made at most once per slot. Check first that `to` exists: a return frees no slot. */
  | { type: "payout"; to: AccountId; amount: Amount; slot: PayoutSlot };

/** The body of a request. */
export interface Request {
  sender: AccountId;
  request_id: RequestId;
  /** A request first executed at a later ledger time is rejected as `expired`. */
  expires_at_ms?: number | null;
  operation: Operation;
}

/** A 256-bit hash. */
export type Digest = string; // 64 hexadecimal digits

/** What a request can do. Fields have the names that the HTTP API and docs/requests.md use. */

/** 32 hexadecimal digits. */
export type AccountId = string;
/** A UUIDv7 as 32 hexadecimal digits. */
export type RequestId = string;
/** 64 hexadecimal digits. */
export type PublicKey = string;
/** 64 hexadecimal digits. */
export type Digest = string;
/** Minor units of the currency. */
export type Amount = bigint;

export interface EventId {
  issuer: AccountId;
  number: number;
}

export interface TicketId {
  event: EventId;
  seat: number;
}

export interface TicketTerms {
  face_price: Amount;
  /** The issuer's share of a resale, in basis points. */
  royalty_bps: number;
  resale_cap: Amount;
}

export interface SeatRange {
  first_seat: number;
  seat_count: number;
  terms: TicketTerms;
  opens_at_ms: number;
}

/** 1 to 8 distinct seats in ascending order, or in a primary sale, the 1 to 8 lowest unsold seats. */
export type SeatChoice = { type: "named"; numbers: number[] } | { type: "any"; count: number };

export type Operation =
  | { type: "open_account"; account: AccountId; key: PublicKey; recovery_key?: PublicKey | null }
  | { type: "transfer"; to: AccountId; amount: Amount }
  | { type: "issue_tickets"; event_number: number; range: SeatRange }
  | { type: "list_ticket"; ticket: TicketId; price: Amount }
  | { type: "cancel_listing"; ticket: TicketId }
  | { type: "purchase"; seller: AccountId; event: EventId; seats: SeatChoice; max_total: Amount }
  | { type: "transfer_ticket"; ticket: TicketId; to: AccountId }
  | { type: "redeem_ticket"; ticket: TicketId }
  | { type: "cancel_event"; event_number: number }
  | { type: "refund_ticket"; ticket: TicketId }
  | { type: "rotate_key"; key: PublicKey; recovery_key?: PublicKey | null }
  | { type: "freeze_account" }
  | { type: "unfreeze_account" };

/** The signed body. The ledger executes at most one body per `sender` and `request_id`. */
export interface Request {
  sender: AccountId;
  request_id: RequestId;
  expires_at_ms?: number | null;
  operation: Operation;
}

/** What calls return. Only `Outcome` carries a proof; the gateway checks reads against a quorum. */

import type {
  AccountId,
  Amount,
  Digest,
  EventId,
  PublicKey,
  Reference,
  RequestId,
  Restrictions,
  SaleRules,
  SeatRange,
  TicketId,
  TicketTerms,
} from "./operations.js";
import type { RejectCode } from "./wire.js";

export type Status = "saved" | "settled" | "rejected";

/** A verified entry of a certified block. */
export interface Outcome {
  sender: AccountId;
  request_id: RequestId;
  digest: Digest;
  status: Status;
  rejection: RejectCode | null;
  seats: number[];
  shard: number;
  height: number;
  ledger_time_ms: number;
  /** In hexadecimal. It is what `mojave verify` reads. */
  proof: string;
  /** The leg that has caused the rejection of a cart. */
  leg_index?: number;
  /** What a settled debit has taken. */
  debited_amount?: Amount;
}

export interface Account {
  id: AccountId;
  bucket: number;
  balance: Amount;
  key: PublicKey;
  recovery_key: PublicKey | null;
  is_frozen: boolean;
}

export interface AccountControls {
  controller: AccountId;
  restrictions: Restrictions;
  /** Whether the account is frozen, and only the controller can unfreeze it. */
  is_freeze_locked: boolean;
  is_closed: boolean;
}

export interface RequestRecord {
  digest: Digest;
  status: Status;
  rejection: RejectCode | null;
  seats: number[];
  /** The leg that has caused the rejection of a cart. */
  leg_index?: number;
  /** What a settled debit has taken. */
  debited_amount?: Amount;
}

export interface Scan {
  gate: number;
  time_ms: number;
}

export interface Ticket {
  id: TicketId;
  terms: TicketTerms;
  state: "held" | "listed" | "redeemed" | "void";
  /** The asking price of a listed ticket. */
  price: Amount | null;
  /** Its redemption by a scanner. */
  scan: Scan | null;
}

export interface Event {
  id: EventId;
  ranges: SeatRange[];
  unsold_count: number;
  is_cancelled: boolean;
}

export interface Sale {
  rules: SaleRules;
  escrow: Amount;
}

export interface SeatStatus {
  seat: number;
  state: "available" | "held" | "sold" | "withdrawn";
  is_row_start: boolean;
}

export interface Buyer {
  is_admitted: boolean;
  bought_count: number;
  holds: { seat: number; terms: TicketTerms; until_ms: number }[];
}

export interface Reserves {
  /** The part of the balance that cannot be spent. */
  total: Amount;
  escrow: Amount;
  holds: { id: RequestId; to: AccountId; amount: Amount; until_ms: number }[];
}

export interface Listing {
  seat: number;
  seller: AccountId;
  price: Amount;
}

/** The balance of `account`, or with a `request_id`, the money in flight of that request of it. */
export interface BalanceRow {
  account: AccountId;
  request_id: RequestId | null;
  amount: Amount;
}

export interface Holding {
  seat: number;
  holder: AccountId;
  state: "held" | "listed" | "redeemed" | "in_flight" | "returned";
  face_price: Amount;
  /** The price of its last resale, or 0. */
  resale_price: Amount;
}

/** One hop of one request, on one account. docs/indexer.md describes the fields. */
export interface Entry {
  sequence: number;
  shard: number;
  height: number;
  ledger_time_ms: number;
  account: AccountId;
  sender: AccountId;
  request_id: RequestId;
  reference?: Reference;
  kind: string;
  status: Status;
  rejection: RejectCode | null;
  counterparty: AccountId | null;
  event: EventId | null;
  amount: Amount | null;
  balance_change: bigint;
  balance: Amount;
  tickets: TicketId[];
  price: Amount | null;
  sale?: { gross: Amount; fee: Amount; royalty: Amount };
  leg_index?: number;
}

/** Store `next_cursor` in the transaction that processes `items`, and no entry is missed or repeated. */
export interface ChangePage {
  items: Entry[];
  next_cursor: string;
}

// Generated from the Rust types by `cargo run --release -p mojave-sdk-codegen`. Do not edit.
/** What a request can do. Fields have the names that the HTTP API and docs/requests.md use. */

export const MAX_SEATS_PER_PURCHASE = 8;

export const MAX_ACCOUNTS_PER_ADMISSION = 32;

export const MAX_ROWS_PER_UPDATE = 256;

export const MAX_CART_LEGS = 16;

export const MAX_CART_SEATS = 64;

export const MAX_SIGNED_REQUEST_BYTES = 1236;

export const REFERENCE_TAG = 254;

export type AccountId = string; // 32 hexadecimal digits

/** A UUIDv7. The ledger interprets only its first 48 bits, a time in milliseconds since the Unix epoch. */
export type RequestId = string; // 32 hexadecimal digits

export type ReferenceId = string; // 32 hexadecimal digits

/** The sender's own name for a request. It is signed, and every hop shows it. */
export interface Reference {
  id: ReferenceId;
  /** The sender's category, such as a top-up or a chargeback. */
  code: number;
  /** Whether at most one request of the sender ever succeeds with this `id` and `code`. */
  is_unique: boolean;
}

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

/** `seat_count` consecutive seat numbers from `first_seat`, issued or not. */
export interface SeatSpan {
  first_seat: number;
  seat_count: number;
}

export type SeatChoice =
  /** Distinct seats in ascending order. */
  | { type: "named"; numbers: Array<number> }
  /** This many of the issuer's lowest unsold seats whose sale is open. Primary sale only. */
  | { type: "any"; count: number }
  /** The lowest `count` available neighbors in one row, optionally `within` a span. Primary sale only. */
  | { type: "adjacent"; count: number; within?: SeatSpan | null }
  /** Seats that the buyer has on hold, distinct and in ascending order. It confirms their hold. */
  | { type: "held"; numbers: Array<number> };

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

/** The permission of `holder` for the account `scanner` to redeem `ticket`. */
export interface ScanPermit {
  holder: AccountId;
  ticket: TicketId;
  scanner: AccountId;
  /** The last ledger time at which it is valid. */
  expires_at_ms: number;
}

export type Signature = string; // 128 hexadecimal digits

/** A permit with the signature of the holder's key. */
export interface ScanToken {
  permit: ScanPermit;
  public_key: PublicKey;
  signature: Signature;
}

/** What the issuer pays for a ticket of a cancelled event. The ledger enforces the face price as the minimum. */
export type RefundPolicy = "face_price" | "resale_price";

/** The rules of a primary sale. An absent rule does not apply. */
export interface SaleRules {
  /** The most seats that one account buys and has on hold. Only purchases under a limit count. */
  max_tickets_per_account?: number | null;
  /** The duration of a seat hold. Without it, seats cannot be held. */
  hold_ms?: number | null;
  /** Before this ledger time, only admitted accounts buy or hold seats. */
  presale_ends_at_ms?: number | null;
  /** The proceeds stay reserved for refunds until `ReleaseEscrow`, which needs this ledger time. */
  escrow_until_ms?: number | null;
  /** The default is the face price. */
  refund_policy?: RefundPolicy | null;
}

/** An issuer's limits for an oversubscribed event. `docs/oversubscription.md` defines them. */
export interface OrderLimits {
  /** The primary orders and holds per second that reach the issuer. Without it, the rate is automatic. */
  orders_per_s?: number | null;
  /** The most holds that one account is ever granted. Only holds under a limit count. */
  max_holds_per_account?: number | null;
}

/** One part of a cart, with the fields of a `Purchase` or of a `Transfer`. */
export type CartLeg =
  | { type: "purchase"; seller: AccountId; event: EventId; seats: SeatChoice; max_total: Amount }
  | { type: "payment"; to: AccountId; amount: Amount };

/** The ledger times of a draw, in ascending order. */
export interface DrawSchedule {
  /** The seed is drawn at this time. An account that is opened later comes last. */
  closes_at_ms: number;
  /** The admission time of the lowest rank. */
  starts_at_ms: number;
  /** From this time on, every account is admitted. */
  ends_at_ms: number;
}

/** What a controlled account may not do. */
export interface Restrictions {
  /** Transfers of money and tickets, payouts and holds of money. */
  blocks_transfers: boolean;
  /** Purchases and holds of seats. */
  blocks_purchases: boolean;
  /** New and repriced listings. */
  blocks_listings: boolean;
  blocks_issuing: boolean;
}

export type AccountAction =
  /** Ends one hold of money, or without `hold` all of them. */
  | { type: "void_holds"; hold?: RequestId | null }
  /** Replaces all restrictions. */
  | { type: "restrict"; restrictions: Restrictions }
  /** Only the controller can undo it. */
  | { type: "freeze" }
  | { type: "unfreeze" }
  /** Freezes the account, voids its holds and makes transfers to it return. Its balance and its escrows stay. */
  | { type: "close" }
  /** Undoes a closure, but not its freeze. */
  | { type: "reopen" }
  /** Passes all rights of the controller to another account. */
  | { type: "set_controller"; controller: AccountId }
  /** Sends `ReleaseEscrow` on behalf of the account, with the same checks and the same fee. */
  | { type: "release_escrow"; event_number: number };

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
  /** A transfer that is made at most once per slot. A return frees the slot, but not under protocol 3. */
  | { type: "payout"; to: AccountId; amount: Amount; slot: PayoutSlot }
  /** Redeems the ticket of `token`. The sender is the token's scanner. */
  | { type: "scan_ticket"; token: ScanToken; gate: number }
  | { type: "reprice_listing"; ticket: TicketId; price: Amount }
  /** Replaces all rules of the sender's event. */
  | { type: "set_sale_rules"; event_number: number; rules: SaleRules }
  /** Admits accounts to the presale of the sender's event, or ends their admission. */
  | { type: "admit_accounts"; event_number: number; accounts: Array<AccountId>; is_admitted: boolean }
  /** Changes the given properties for later sales of the sender's seats. */
  | { type: "update_seats"; event_number: number; seats: SeatSpan; face_price?: Amount | null; opens_at_ms?: number | null; is_withdrawn?: boolean | null }
  /** Divides the sender's seats from `first_seat` on into consecutive rows. */
  | { type: "set_rows"; event_number: number; first_seat: number; row_lengths: Array<number> }
  /** Takes unsold seats off sale for the event's `hold_ms`. It checks the funds and debits nothing. */
  | { type: "hold_seats"; event: EventId; seats: SeatChoice; max_total: Amount }
  /** Ends the hold of `seats`, which are distinct and in ascending order. */
  | { type: "release_seats"; event: EventId; seats: Array<number> }
  /** Reserves `amount` for `to` until the ledger time `until_ms`. The request's id identifies the hold. */
  | { type: "hold_funds"; to: AccountId; amount: Amount; until_ms: number }
  /** Takes `amount` from a hold for the sender, and frees the rest. An amount of 0 voids the hold. */
  | { type: "capture_funds"; payer: AccountId; hold: RequestId; amount: Amount }
  /** The issuer takes `ticket` from `holder` and pays `refund`, at most the face price, plus `premium`. */
  | { type: "recall_ticket"; ticket: TicketId; holder: AccountId; refund: Amount; premium: Amount }
  /** Ends the escrow of the sender's event, and pays the fee on it. */
  | { type: "release_escrow"; event_number: number }
  /** Replaces the order rate and the limit on holds of the sender's event. */
  | { type: "set_order_limits"; event_number: number; limits: OrderLimits }
  /** Purchases and payments that all take effect, or none does. */
  | { type: "cart"; legs: Array<CartLeg> }
  /** Lists a held or listed ticket that only `buyer` can purchase. */
  | { type: "list_ticket_for_buyer"; ticket: TicketId; price: Amount; buyer: AccountId }
  /** Orders the buyers of the sender's event by a draw, or changes the times of that draw. */
  | { type: "schedule_draw"; event_number: number; schedule: DrawSchedule }
  /** Like `OpenAccount`, for an account that `controller` may debit, restrict, freeze and close. */
  | { type: "open_controlled_account"; account: AccountId; key: PublicKey; controller: AccountId; restrictions: Restrictions; recovery_key?: PublicKey | null }
  /** Makes the registrar the sender's controller, for good. */
  | { type: "accept_controller" }
  /** The controller of `account` takes `amount` from it, or with `allows_partial` as much of that as is available. */
  | { type: "debit_account"; account: AccountId; amount: Amount; allows_partial: boolean }
  /** The sender is the controller of `account`. */
  | { type: "control_account"; account: AccountId; action: AccountAction }
  /** Replaces the `resale_cap` of `seats` in the sender's event. Sold and held seats keep theirs. */
  | { type: "set_resale_cap"; event_number: number; seats: SeatSpan; resale_cap: Amount };

/** The body of a request. */
export interface Request {
  sender: AccountId;
  request_id: RequestId;
  /** A request first executed at a later ledger time is rejected as `expired`. */
  expires_at_ms?: number | null;
  reference?: Reference | null;
  operation: Operation;
}

/** A 256-bit hash. */
export type Digest = string; // 64 hexadecimal digits

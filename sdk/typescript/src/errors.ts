/** Errors. Only `RejectedError` proves anything about a request. */

import type { SignedRequest } from "./signing.js";
import type { Outcome, Scan } from "./views.js";

/** `code` is stable. docs/gateway.md lists the gateway's codes, and docs/sdks.md those of the SDK. */
export class LedgerError extends Error {
  constructor(
    readonly code: string,
    readonly detail: string,
    readonly retryAfterMs = 0,
  ) {
    super(`${code}: ${detail}`);
    this.name = new.target.name;
  }
}

/**
 * The request had no effect and never will.
 * `outcome` is the certificate. It is undefined only for the code `malformed`, which the SDK verifies itself.
 */
export class RejectedError extends LedgerError {
  constructor(
    code: string,
    detail: string,
    readonly request: SignedRequest,
    readonly outcome: Outcome | undefined,
  ) {
    super(code, detail);
  }
}

/**
 * The request may have been executed, or may be later. Never sign a replacement under a new id.
 * Submit `request` again unless `isFinal`, which means that no resend can resolve it.
 * `saved` is the certificate of its first hop, if one arrived.
 */
export class UnresolvedError extends LedgerError {
  constructor(
    cause: LedgerError,
    readonly request: SignedRequest,
    public saved?: Outcome,
    readonly isFinal = false,
  ) {
    super(cause.code, cause.detail, cause.retryAfterMs);
  }
}

/** A scan of a used ticket. `firstScan` is null if no scanner redeemed it, or if it cannot be read. */
export class TicketRedeemedError extends RejectedError {
  constructor(
    cause: RejectedError,
    readonly firstScan: Scan | null,
  ) {
    const detail = firstScan ? `, at gate ${firstScan.gate} at ${firstScan.time_ms} ms` : "";
    super(cause.code, `the ticket is already redeemed${detail}`, cause.request, cause.outcome);
  }
}

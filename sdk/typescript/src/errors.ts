/** Errors. Only `RejectedError` proves anything about a request. */

import type { Outcome } from "./network.js";
import type { SignedRequest } from "./signing.js";

/** `code` is stable. docs/gateway.md lists the gateway's codes, and docs/guide.md those of the SDK. */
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

/** A certificate shows that the request had no effect and never will. */
export class RejectedError extends LedgerError {
  constructor(
    code: string,
    detail: string,
    readonly request: SignedRequest,
    readonly outcome: Outcome,
  ) {
    super(code, detail);
  }
}

/**
 * The request may have been executed, or may be later. Submit `request` again; never sign a replacement.
 * `saved` is the certificate of its first hop, if one arrived.
 */
export class UnresolvedError extends LedgerError {
  constructor(
    cause: LedgerError,
    readonly request: SignedRequest,
    public saved?: Outcome,
  ) {
    super(cause.code, cause.detail, cause.retryAfterMs);
  }
}

/** References from the identifiers of other systems (docs/references.md). */

import { requireKnownKeys } from "./codec.js";
import { hashTagged } from "./crypto.js";
import type { Reference } from "./operations.js";

const HEXADECIMAL_ID = /^(?:[0-9a-f]{32}|[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})$/i;
const SHORT_TEXT = /^[ -~]{1,16}$/;

export interface ReferenceOptions {
  code?: number;
  /** Whether at most one request of the sender ever succeeds with this text and `code`. */
  isUnique?: boolean;
}

function convertText(text: string): string {
  if (HEXADECIMAL_ID.test(text)) return text.replaceAll("-", "").toLowerCase();
  if (SHORT_TEXT.test(text)) return Buffer.from(text).toString("hex").padEnd(32, "0");
  return hashTagged("mojave/reference:", Buffer.from(text)).slice(0, 32);
}

/** `text` is any identifier, such as an order number, a UUID or the id of a card charge. */
export function createReference(text: string, options: ReferenceOptions = {}): Reference {
  requireKnownKeys(options, ["code", "isUnique"], "option");
  if (typeof text !== "string" || text === "") {
    throw new RangeError(`text must be a string of at least 1 character, got ${JSON.stringify(text)}`);
  }
  return { id: convertText(text), code: options.code ?? 0, is_unique: options.isUnique ?? false };
}

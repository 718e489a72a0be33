/** Signs requests for a mojave ledger, resends them safely and verifies their certificates. */

export { type AsyncKey, type AsyncSigner, WebCryptoKey } from "./async-keys.js";
export type { Availability, RangeAvailability, SeatCounts, SeatState } from "./availability.js";
export { getSeatState, listSeatsInState } from "./availability.js";
export { listCartTickets } from "./carts.js";
export type { Admission, Draw, DrawSeed } from "./draws.js";
export { computeAdmissionTimeMs, computeRank } from "./draws.js";
export * from "./errors.js";
export * from "./ledger.js";
export { Network } from "./network.js";
export type * from "./operations.js";
export * from "./references.js";
export * from "./signing.js";
export type { SubmitResult, WaitFor } from "./submission.js";
export type * from "./views.js";
export type { RejectCode } from "./wire.js";

// Resending and distrust, against a scripted gateway.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createRequestId, Ledger, listCartTickets, SignedRequest } from "mojave-ledger";
import { Reader } from "../dist/codec.js";
import { entry } from "../dist/wire.js";
import { buildError, startGateway } from "./mock-gateway.js";
import { network, other, signer, vectors } from "./vectors.js";

const transferHex = vectors.requests[1].signed;
const [transfer, otherRequest] = [1, 2].map(
  (index) => new SignedRequest(Buffer.from(vectors.requests[index].signed, "hex")),
);
const [saved, settled, rejected] = vectors.entries.map(({ proven_entry }) => ({
  outcome: { certificate_index: 0, proven_entry },
}));

test("same bytes are resent until settled", async (context) => {
  const { ledger, received } = await startGateway(context, [null, 502, [buildError("overloaded")], [saved], [settled]]);
  assert.equal((await ledger.submit(transfer)).status, "settled");
  assert.deepEqual(received, Array(5).fill([transferHex]));
});

test("only unresolved requests are resent", async (context) => {
  const { ledger, received } = await startGateway(context, [
    [buildError("unknown_key"), buildError("timeout")],
    [rejected],
  ]);
  const results = await ledger.submitBatch([otherRequest, transfer]);
  assert.deepEqual(
    results.map(({ name, code }) => `${name} ${code}`),
    ["UnresolvedError unknown_key", "RejectedError insufficient_funds"],
  );
  assert.deepEqual(received.slice(1), [[transferHex]]);
});

test("saved is enough only if asked for", async (context) => {
  const { ledger } = await startGateway(context, [[saved], [saved], [buildError("outcome_unknown")]]);
  assert.equal((await ledger.submit(transfer, { waitFor: "saved" })).status, "saved");
  await assert.rejects(
    ledger.submit(transfer),
    (error) => error.saved.status === "saved" && error.request === transfer,
  );
});

test("resending ends at the timeout", async (context) => {
  const { ledger } = await startGateway(context, [[buildError("timeout")]], { timeoutMs: 2000 });
  await assert.rejects(ledger.submit(transfer), { name: "UnresolvedError" });
});

test("claim without a matching proof resolves nothing", async (context) => {
  for (const [request, results, code] of [
    [transfer, [buildError("insufficient_funds")], "insufficient_funds"],
    [transfer, [{ outcome: { certificate_index: 0, proven_entry: "00" } }], "invalid_proof"],
    [otherRequest, [settled], "invalid_proof"],
    [transfer, [], "invalid_response"],
  ]) {
    const { ledger } = await startGateway(context, [results]);
    await assert.rejects(ledger.submit(request), { name: "UnresolvedError", code });
  }
});

test("proof of another body is an id conflict", async (context) => {
  const { ledger } = await startGateway(context, [[settled]]);
  const request = ledger.sign(signer, { type: "transfer", to: other, amount: 1n }, { requestId: transfer.requestId });
  await assert.rejects(ledger.submit(request), { name: "RejectedError", code: "id_conflict" });
});

test("duplicate whose reference is released has its own code", async (context) => {
  const { proven_entry } = vectors.entries.find(({ rejection }) => rejection === "duplicate_reference");
  const result = { duplicate_outcome: { certificate_index: 0, proven_entry }, ...buildError("reference_released") };
  const { ledger } = await startGateway(context, [[result]]);
  await assert.rejects(ledger.submit(transfer), { name: "RejectedError", code: "reference_released" });
});

test("result of a duplicate follows the proof of the claimant that it names", async (context) => {
  const [claimantSettled, duplicate, expiredDuplicate, claimantSaved] = vectors.entries.slice(-4);
  const isClaimantRejected = (entry) => entry.request_id === claimantSaved.request_id && entry.status === "rejected";
  const prove = (entry) => entry && { certificate_index: 0, proven_entry: entry.proven_entry };
  for (const [entry, claimant, reportedCode, name, code] of [
    [duplicate, claimantSettled, "reference_released", "RejectedError", "duplicate_reference"],
    [duplicate, vectors.entries.find(isClaimantRejected), "duplicate_reference", "RejectedError", "reference_released"],
    [duplicate, claimantSaved, "duplicate_reference", "UnresolvedError", "invalid_proof"],
    [duplicate, vectors.entries[1], "duplicate_reference", "UnresolvedError", "invalid_proof"],
    [duplicate, undefined, "duplicate_reference", "RejectedError", "insufficient_funds"],
    [expiredDuplicate, undefined, "duplicate_reference", "RejectedError", "duplicate_reference"],
    [expiredDuplicate, undefined, "reference_released", "RejectedError", "reference_released"],
  ]) {
    const result = { outcome: prove(entry), claimant_outcome: prove(claimant), ...buildError(reportedCode) };
    // A result without a proof causes a resend, which gets `insufficient_funds`.
    const { ledger } = await startGateway(context, [[result], [rejected]]);
    await assert.rejects(ledger.submit(transfer), { name, code });
  }
});

test("gateway of another network is refused", async (context) => {
  const { url } = await startGateway(context, []);
  await assert.rejects(Ledger.connect(url, "00".repeat(32)), { code: "wrong_network" });
});

const freeze = { type: "freeze_account" };
const uuid4 = "9b1deb4d3b7d4bad9bdd2b0d7b3dcb6d";

/** Signs what `Ledger.sign` refuses, as release 0.1.0 did. */
function signUnchecked(operation, request_id = createRequestId(), networkId = network.id) {
  return SignedRequest.sign(networkId, signer.key, { sender: signer.account, request_id, operation });
}

test("malformed seats are refused at signing and rejected if stored", async (context) => {
  const { ledger } = await startGateway(context, [[buildError("malformed")]]);
  const named = [[3, 2], [2, 2], [], [0, 1, 2, 3, 4, 5, 6, 7, 8]].map((numbers) => ({ type: "named", numbers }));
  for (const seats of [...named, { type: "any", count: 0 }, { type: "any", count: 9 }]) {
    const purchase = { type: "purchase", seller: other, event: { issuer: other, number: 1 }, seats, max_total: 1n };
    assert.throws(() => ledger.sign(signer, purchase), /seats: .* must be 1 to 8/);
    await assert.rejects(ledger.submit(signUnchecked(purchase)), { name: "RejectedError", code: "malformed" });
  }
});

test("id is signed only if it is a UUIDv7 or starts with a current time", async (context) => {
  const { ledger } = await startGateway(context, []);
  for (const requestId of [uuid4, "00000000000040008000000000000000"]) {
    assert.throws(() => ledger.sign(signer, freeze, { requestId }), /requestId must be a UUIDv7/);
  }
  const requestId = createRequestId().slice(0, 12).padEnd(32, "0");
  assert.equal(ledger.sign(signer, freeze, { requestId }).requestId, requestId);
});

test("stored UUIDv4 is rejected only if its time is outside the lifetime of the network", async (context) => {
  const { ledger } = await startGateway(context, [
    ["id_in_future", "outcome_unknown", "outcome_unknown"].map((code) => buildError(code)),
  ]);
  const { createdAtMs } = ledger.network;
  context.after(() => Object.assign(ledger.network, { createdAtMs }));
  ledger.network.createdAtMs = network.recordRetentionMs + 1;
  const requestIds = [uuid4, ...["0", "1"].map((time) => time.padStart(12, "0") + uuid4.slice(12))];
  const results = await ledger.submitBatch(requestIds.map((requestId) => signUnchecked(freeze, requestId)));
  assert.deepEqual(
    results.map((result) => result.name),
    ["RejectedError", "RejectedError", "UnresolvedError"],
  );
});

test("refusal is final only if the request confirms it", async (context) => {
  for (const [code, request] of [
    ["expired", SignedRequest.sign(network.id, signer.key, { ...transfer.decodeBody(), expires_at_ms: 1 })],
    ["id_in_future", signUnchecked(freeze, `${uuid4.slice(0, 12)}7${uuid4.slice(13)}`)],
    ["outcome_unknown", signUnchecked(freeze, "00".repeat(16))],
    ["bad_signature", signUnchecked(freeze, createRequestId(), "00".repeat(32))],
    ["malformed", new SignedRequest(transfer.data.subarray(0, -1))],
  ]) {
    const { ledger } = await startGateway(context, [[buildError(code), buildError(code)]]);
    const results = await ledger.submitBatch([request, ledger.sign(signer, freeze)]);
    assert.deepEqual(
      results.map((result) => `${result.code} ${result.isFinal}`),
      [`${code} true`, `${code} false`],
    );
  }
});

test("unknown fields and options are named", async (context) => {
  const { ledger, url } = await startGateway(context, []);
  const key = signer.key.publicKey;
  const ticket = { event: { issuer: other, number: 1 }, seat: 1 };
  for (const [call, expected] of [
    [() => ledger.sign(signer, freeze, { expires_at_ms: 1 }), /unknown option expires_at_ms; .*expiresAtMs/],
    [
      () => ledger.sign(signer, freeze, 1),
      /expected an object with the options expiresAtMs, requestId, reference, got number/,
    ],
    [() => ledger.sign(signer, { ...freeze, expires_at_ms: 1 }), /operation: unknown field expires_at_ms/],
    [() => ledger.sign(signer, { type: "open_account", account: other, key, recoveryKey: key }), /field recoveryKey/],
    [() => ledger.sign(signer, { type: "redeem_ticket", ticket: { ...ticket, row: 2 } }), /ticket: unknown field row/],
    [() => SignedRequest.sign(network.id, signer.key, { ...transfer.decodeBody(), expiresAtMs: 1 }), /expiresAtMs/],
    [() => ledger.submit(transfer, { wait_for: "saved" }), /unknown option wait_for/],
    [() => ledger.submit(transfer, { waitFor: "save" }), /waitFor must be "saved", "allocated" or "settled", got save/],
    [() => ledger.listTickets(other, { limit: 1 }), /unknown option limit/],
    [() => ledger.listUnsoldSeats(ticket.event, { limit: 1 }), /unknown option limit/],
    [() => ledger.listStatement(other, { limit: 1 }), /unknown option limit/],
    [() => ledger.listTicketHistory(ticket, { limit: 1 }), /unknown option limit/],
    [() => ledger.readChanges(null, { account: other }), /unknown option account/],
    [() => Ledger.connect(url, network, { timeout: 5 }), /unknown option timeout/],
    [() => Ledger.connect(url, network, { timeoutMs: Number.NaN }), /timeoutMs must be a positive number/],
  ]) {
    await assert.rejects(async () => call(), expected);
  }
});

function findResult(isExpectedReceipt) {
  const { proven_entry } = vectors.entries.find(({ proven_entry }) => {
    const { step } = entry.read(new Reader(Buffer.from(proven_entry, "hex")));
    return step.type === "receipt" && isExpectedReceipt(step.value);
  });
  return { outcome: { certificate_index: 0, proven_entry } };
}

test("allocated needs the seller's entry of an order with seats", async (context) => {
  const order = findResult(({ type }) => type === "order");
  const leg = findResult(({ type, value }) => type === "cart" && value.type === "leg");
  const { ledger, received } = await startGateway(context, [[order], [leg], [order]]);
  const outcome = ledger.network.verifyEntry(vectors.certificate, saved.outcome.proven_entry);
  const seatLists = [[], [6], [7]];
  context.mock.method(ledger.network, "verifyEntry", () => ({ ...outcome, seats: seatLists.shift() }));
  const { status, seats } = await ledger.submit(transfer, { waitFor: "allocated" });
  assert.deepEqual([status, seats, received.length], ["saved", [7], 3]);
});

test("a saved leg has bought no ticket", () => {
  const outcome = network.verifyEntry(vectors.certificate, saved.outcome.proven_entry);
  const legs = [{ type: "purchase", event: { issuer: other, number: 1 }, seats: { type: "any", count: 1 } }];
  assert.deepEqual(listCartTickets({ legs }, { ...outcome, seats: [7] }), []);
});

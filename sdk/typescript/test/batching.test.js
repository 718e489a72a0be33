// Concurrent calls share their HTTP calls, and nothing else.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { SignedRequest } from "mojave-ledger";
import { buildError, startGateway } from "./mock-gateway.js";
import { signer, vectors } from "./vectors.js";

const [transfer, otherRequest] = [1, 2].map(
  (index) => new SignedRequest(Buffer.from(vectors.requests[index].signed, "hex")),
);
const settled = { outcome: { certificate_index: 0, proven_entry: vectors.entries[1].proven_entry } };
/** Refuses each request, last first, with its own id as the message. */
const echoRequests = {
  listLines: (requests) =>
    requests
      .map((text, index) => ({ [index]: { error: { code: "unknown_key", message: text.slice(32, 64) } } }))
      .reverse(),
};

test("concurrent calls share a call unless they differ", async (context) => {
  const { ledger, received } = await startGateway(context, [echoRequests]);
  const requests = Array.from({ length: 1004 }, () => ledger.sign(signer, { type: "freeze_account" }));
  requests.push(new SignedRequest(Buffer.alloc(20_000)));
  const calls = requests.map((request, index) => ledger.submit(request, { waitFor: index < 3 ? "saved" : "settled" }));
  assert.deepEqual(
    (await Promise.allSettled(calls)).map(({ reason }) => reason.detail),
    requests.map((request) => request.requestId),
  );
  assert.deepEqual(
    received.map((texts) => texts.length).sort((left, right) => left - right),
    [1, 1, 3, 1000],
  );
});

test("largest requests share calls below 1 MiB", async (context) => {
  const { ledger, received } = await startGateway(context, [echoRequests]);
  const rows = { type: "set_rows", event_number: 1, first_seat: 1, row_lengths: Array(256).fill(1) };
  const requests = Array.from({ length: 1000 }, () => ledger.sign(signer, rows, { expiresAtMs: 2 ** 50 }));
  assert.deepEqual(
    (await ledger.submitBatch(requests)).map((error) => error.detail),
    requests.map((request) => request.requestId),
  );
  assert.equal(received.length, 2);
  assert.ok(received.every((texts) => JSON.stringify(texts).length < 2 ** 20 - 100));
});

test("content type of a stream may have parameters", async (context) => {
  const listLines = () => [{ 1: settled }, { 0: settled }];
  const { ledger } = await startGateway(context, [{ listLines, contentType: "Application/X-NDJSON ; charset=utf-8" }]);
  const statuses = (await ledger.submitBatch([transfer, transfer])).map((result) => result.status);
  assert.deepEqual(statuses, ["settled", "settled"]);
});

test("slow request delays no other and is resent after a cut stream", async (context) => {
  const events = new EventEmitter();
  async function* listLines() {
    yield { 1: settled };
    await once(events, "end");
  }
  const { ledger, received } = await startGateway(context, [{ listLines }, echoRequests]);
  const [slow, fast] = [otherRequest, transfer].map((request) => ledger.submit(request));
  assert.equal((await fast).status, "settled");
  events.emit("end");
  await assert.rejects(slow, { code: "unknown_key" });
  assert.deepEqual(received.slice(1), [[vectors.requests[2].signed]]);
});

test("invalid line leaves no caller waiting", async (context) => {
  for (const line of [{ 5: settled }, { x: settled }]) {
    const { ledger } = await startGateway(context, [{ listLines: () => [line] }]);
    const codes = (await ledger.submitBatch([transfer, transfer])).map((result) => result.code);
    assert.deepEqual(codes, ["invalid_response", "invalid_response"]);
  }
});

test("overloaded requests share a budget of resends", async (context) => {
  const listLines = (requests) => [{ ...requests.map(() => buildError("overloaded")) }];
  const { ledger, received } = await startGateway(context, [{ listLines }], { timeoutMs: 3000 });
  const startedAt = performance.now();
  await ledger.submitBatch(Array(1000).fill(transfer));
  const [sentCount, maxCount] = [received.flat().length, 1100 + (performance.now() - startedAt) / 10];
  assert.ok(sentCount >= 1000 && sentCount <= maxCount, `sentCount is ${sentCount}`);
});

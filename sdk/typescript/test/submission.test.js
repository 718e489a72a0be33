// Resending and distrust, against a scripted gateway.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { Ledger, SignedRequest } from "mojave-ledger";
import { network, other, signer, vectors } from "./vectors.js";

const transferHex = vectors.requests[1].signed;
const [transfer, otherRequest] = [1, 2].map(
  (index) => new SignedRequest(Buffer.from(vectors.requests[index].signed, "hex")),
);
const [saved, settled, rejected] = vectors.entries.map(({ proven_entry }) => ({
  outcome: { certificate_index: 0, proven_entry },
}));
const buildError = (code) => ({ error: { code, message: "scripted", retry_after_ms: 1 } });

/** A step is a list of results, an HTTP status, or null to close the connection. The last step repeats. */
async function startGateway(context, script, options) {
  const received = [];
  const server = createServer(async (request, response) => {
    if (request.method === "GET") return response.end(JSON.stringify({ genesis: vectors.genesis }));
    received.push((await json(request)).requests);
    const step = script.length > 1 ? script.shift() : script[0];
    if (step === null) return response.destroy();
    if (typeof step === "number") return response.writeHead(step).end("proxy error");
    response.end(JSON.stringify({ results: step, certificates: [vectors.certificate] }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${server.address().port}`;
  return { url, received, ledger: await Ledger.connect(url, network.id, options) };
}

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

test("gateway of another network is refused", async (context) => {
  const { url } = await startGateway(context, []);
  await assert.rejects(Ledger.connect(url, "00".repeat(32)), { code: "wrong_network" });
});

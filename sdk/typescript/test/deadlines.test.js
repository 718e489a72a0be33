// Every call ends, even if `fetch` ignores its abort signal.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { startGateway } from "./mock-gateway.js";
import { network, other, signer } from "./vectors.js";

/** Only a call that hangs reaches it. */
const HANG_TIMEOUT_MS = 60_000;

test("process stays alive until a connection that never settles has timed out", async () => {
  const program = `
    globalThis.fetch = () => new Promise(() => {});
    import("mojave-ledger")
      .then(({ Ledger }) => Ledger.connect("http://127.0.0.1", "${network.id}", { timeoutMs: 100 }))
      .catch((error) => console.log(error.code));`;
  const { stdout } = await promisify(execFile)(process.execPath, ["--eval", program], { timeout: HANG_TIMEOUT_MS });
  assert.equal(stdout.trim(), "unreachable");
});

test("body that never ends times out", { timeout: HANG_TIMEOUT_MS }, async (context) => {
  const { ledger } = await startGateway(context, [], { timeoutMs: 5000 });
  const fetch = context.mock.method(globalThis, "fetch", async (_, { method }) => {
    const headers = { "content-type": method === "POST" ? "application/x-ndjson" : "application/json" };
    return new Response(new ReadableStream(), { headers });
  });
  const calls = [ledger.submit(ledger.sign(signer, { type: "freeze_account" })), ledger.getAccount(other)];
  await Promise.all(calls.map((call) => assert.rejects(call, { code: "unreachable" })));
  assert.ok(fetch.mock.calls.every((call) => call.arguments[1].signal.aborted));
});

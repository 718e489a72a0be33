// Misdirected responses, proxies, secrets and timeouts, against a scripted gateway.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { Ledger } from "mojave-ledger";
import { RetryTimer } from "../dist/retry.js";
import { buildError, buildSubject, startGateway } from "./mock-gateway.js";
import { network, other, signer } from "./vectors.js";

const answerRead = (target) => [200, { ...buildSubject(target), next_cursor: target }];
const submitFreeze = async (ledger) => (await ledger.submitBatch([ledger.sign(signer, { type: "freeze_account" })]))[0];

test("response about another call or network is refused", async (context) => {
  const otherTarget = `/v1/accounts/${other}?timeout_ms=10000`;
  for (const [step, code] of [
    [() => answerRead(otherTarget), "invalid_response"],
    [() => [404, { ...buildSubject(otherTarget), ...buildError("not_found") }], "invalid_response"],
    [() => [404, buildError("not_found")], "invalid_response"],
    [() => [200, { id: signer.account, items: [] }], "invalid_response"],
    [(target) => [200, buildSubject(target, "00".repeat(32))], "wrong_network"],
    [(target) => [404, { ...buildError("not_found"), ...buildSubject(target, "00".repeat(32)) }], "wrong_network"],
  ]) {
    const { ledger } = await startGateway(context, [step]);
    await assert.rejects(ledger.getAccount(signer.account), { code });
    await assert.rejects(ledger.listStatement(signer.account).next(), { code });
  }
});

test("transient status of a proxy is retried", async (context) => {
  for (const status of [408, 429, 502, 503]) {
    for (const body of [buildError("rate_limited"), { error: "slow down" }, null]) {
      const refuse = () => [status, body];
      const gateway = await startGateway(context, [refuse, answerRead, refuse, [buildError("unknown_key")]]);
      gateway.connectStatuses.push(status);
      const ledger = await Ledger.connect(gateway.url, network);
      assert.deepEqual(await ledger.readChanges(), {
        next_cursor: "/v1/changes?limit=1000&wait_ms=0&timeout_ms=10000",
      });
      assert.equal((await submitFreeze(ledger)).code, "unknown_key");
    }
  }
});

test("Retry-After, login and redirect of a proxy are reported", async (context) => {
  const script = [() => [429, {}, { "retry-after": "120" }], 401, () => [307, {}, { location: "/login" }], answerRead];
  const { ledger } = await startGateway(context, script);
  await assert.rejects(ledger.getAccount(other), { code: "unavailable", retryAfterMs: 120_000 });
  await assert.rejects(ledger.getAccount(other), { code: "unauthorized" });
  await assert.rejects(ledger.getAccount(other), /invalid_response: HTTP status 307/);
});

test("token and headers are sent", async (context) => {
  process.env.MOJAVE_GATEWAY_TOKEN = "default";
  context.after(() => delete process.env.MOJAVE_GATEWAY_TOKEN);
  const gateway = await startGateway(context, [[buildError("unknown_key")]]);
  assert.equal(gateway.lastHeaders.authorization, "Bearer default");
  for (const headers of [{ "X-Api-Key": "key" }, new Headers({ "X-Api-Key": "key" })]) {
    const url = gateway.url.replace("//", "//user:p%2Fw@");
    await submitFreeze(await Ledger.connect(url, network, { token: "explicit\n", headers }));
    const values = ["authorization", "mojave-token", "x-api-key"].map((name) => gateway.lastHeaders[name]);
    assert.deepEqual(values, [`Basic ${btoa("user:p/w")}`, "explicit", "key"]);
  }
});

test("connect retries an unreachable gateway", async (context) => {
  const { url } = await startGateway(context, []);
  const fetch = context.mock.method(globalThis, "fetch");
  fetch.mock.mockImplementationOnce(() => Promise.reject(new TypeError("fetch failed")));
  const ledger = await Ledger.connect(url, network.id);
  assert.equal(ledger.network.id, network.id);
  assert.ok(fetch.mock.callCount() > 1);
});

test("errors omit secrets", async (context) => {
  const { url } = await startGateway(context, [null]);
  for (const [userInfo, options] of [
    ["user:hunter2@", {}],
    ["user:hunter2/x@", {}],
    ["user:1#hunter2@", {}],
    ["", { token: "hunter2\nx" }],
    ["", { headers: { "x-key: hunter2": "" } }],
  ]) {
    const connection = Ledger.connect(url.replace("//", `//${userInfo}`), network, { timeoutMs: 500, ...options });
    const read = connection.then((ledger) => ledger.getAccount(other));
    await assert.rejects(read, (error) => !inspect(error, { depth: null }).includes("hunter2"));
  }
});

test("timeouts need not be integers", async (context) => {
  for (const timeoutMs of [60_000.5, Number.POSITIVE_INFINITY]) {
    const { ledger } = await startGateway(context, [answerRead, [buildError("unknown_key")]], { timeoutMs });
    const page = await ledger.readChanges(null, { waitMs: 0.5 });
    assert.equal(page.next_cursor, "/v1/changes?limit=1000&wait_ms=1&timeout_ms=10000");
    assert.equal((await submitFreeze(ledger)).code, "unknown_key");
  }
});

test("attempt timeout doubles after each timeout", async (context) => {
  const timeoutsMs = [];
  context.mock.method(performance, "now", () => timeoutsMs.reduce((sum, timeoutMs) => sum + timeoutMs, 0));
  const timer = new RetryTimer(100_000);
  context.mock.method(Math, "random", () => 0);
  while (timer.planRetry(0) !== undefined) timeoutsMs.push(timer.getGatewayTimeoutMs());
  assert.deepEqual(timeoutsMs, [10_000, 20_000, 40_000, 30_000]);
});

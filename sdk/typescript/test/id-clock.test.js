// The times of new request ids while a shard's ledger time is ahead of the clock.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Ledger, SignedRequest } from "mojave-ledger";
import { buildError, buildSubject, startGateway } from "./mock-gateway.js";
import { network, other, signer, vectors } from "./vectors.js";

const LEDGER_TIME_MS = 1_800_000_000_123;
const WALL_TIME_MS = LEDGER_TIME_MS - 48 * 3_600_000;
const SIGNER_BUCKET = 1925;
const lead = { certificate: vectors.certificate, buckets: [SIGNER_BUCKET] };
const freeze = { type: "freeze_account" };

const getIdTimeMs = (ledger, account) =>
  Number.parseInt(ledger.sign({ ...signer, account }, freeze).requestId.slice(0, 12), 16);

test("id has the certified time of the sender's shard, after a connection or a refusal", async (context) => {
  context.mock.method(Date, "now", () => WALL_TIME_MS);
  const gateway = await startGateway(context, [[buildError("outcome_unknown")]]);
  gateway.networkFields = { ledger_leads: [lead] };
  assert.equal(getIdTimeMs(gateway.ledger, signer.account), WALL_TIME_MS);
  await assert.rejects(gateway.ledger.submit(gateway.ledger.sign(signer, freeze)), { code: "outcome_unknown" });
  for (const ledger of [gateway.ledger, await Ledger.connect(gateway.url, network)]) {
    assert.equal(getIdTimeMs(ledger, signer.account), LEDGER_TIME_MS);
    assert.equal(getIdTimeMs(ledger, other), WALL_TIME_MS);
  }
});

test("id follows a lead that has gained a millisecond", async (context) => {
  context.mock.method(Date, "now", () => WALL_TIME_MS);
  const settled = { outcome: { certificate_index: 0, proven_entry: vectors.entries[1].proven_entry } };
  const gateway = await startGateway(context, [[settled]]);
  gateway.networkFields = { ledger_leads: [{ ...lead, time_ms: LEDGER_TIME_MS - 1 }] };
  const ledger = await Ledger.connect(gateway.url, network);
  gateway.networkFields = { ledger_leads: [lead] };
  await ledger.submit(new SignedRequest(Buffer.from(vectors.requests[1].signed, "hex")));
  assert.equal(getIdTimeMs(ledger, signer.account), LEDGER_TIME_MS);
});

test("outcome with a later ledger time, or a read after 30 s, corrects the clock", async (context) => {
  context.mock.method(Date, "now", () => WALL_TIME_MS);
  const transfer = new SignedRequest(Buffer.from(vectors.requests[1].signed, "hex"));
  const settled = { outcome: { certificate_index: 0, proven_entry: vectors.entries[1].proven_entry } };
  const readLater = (ledger) => {
    const now = performance.now.bind(performance);
    context.mock.method(performance, "now", () => now() + 30_000);
    return ledger.getAccount(other);
  };
  for (const [step, call] of [
    [[settled], (ledger) => ledger.submit(transfer)],
    [[settled], (ledger) => ledger.submitBatch([transfer])],
    [(target) => [200, buildSubject(target)], readLater],
  ]) {
    const gateway = await startGateway(context, [step]);
    gateway.networkFields = { ledger_leads: [lead] };
    await call(gateway.ledger);
    assert.equal(getIdTimeMs(gateway.ledger, signer.account), LEDGER_TIME_MS);
  }
});

test("id_in_future drops the lead of a shard that the sender has left", async (context) => {
  context.mock.method(Date, "now", () => WALL_TIME_MS);
  const gateway = await startGateway(context, [[buildError("id_in_future")]]);
  gateway.networkFields = { ledger_leads: [lead] };
  const ledger = await Ledger.connect(gateway.url, network);
  gateway.networkFields = {};
  await assert.rejects(ledger.submit(ledger.sign(signer, freeze)), { code: "id_in_future" });
  assert.equal(getIdTimeMs(ledger, signer.account), WALL_TIME_MS);
});

test("gateway cannot date ids without a valid certificate", async (context) => {
  const gateway = await startGateway(context, []);
  const certificate = vectors.certificate.replace("7b505c18a3010000", "7c505c18a3010000");
  gateway.networkFields = { ledger_leads: [{ ...lead, certificate }] };
  await assert.rejects(Ledger.connect(gateway.url, network), { code: "invalid_proof" });
});

test("id has the time of a moved bucket, up to the certified time", async (context) => {
  context.mock.method(Date, "now", () => WALL_TIME_MS);
  const gateway = await startGateway(context, []);
  for (const offsetMs of [-3_600_000, 3_600_000]) {
    gateway.networkFields = { ledger_leads: [{ ...lead, time_ms: LEDGER_TIME_MS + offsetMs }] };
    const ledger = await Ledger.connect(gateway.url, network);
    assert.equal(getIdTimeMs(ledger, signer.account), LEDGER_TIME_MS + Math.min(offsetMs, 0));
  }
});

test("time is the median of the device's, the gateway's and the ledger's", async (context) => {
  context.mock.method(Date, "now", () => WALL_TIME_MS);
  const gateway = await startGateway(context, []);
  for (const [gatewayTimeMs, certificate, expectedMs] of [
    [LEDGER_TIME_MS + 5, vectors.certificate, LEDGER_TIME_MS],
    [WALL_TIME_MS + 600_000, vectors.certificate, WALL_TIME_MS + 600_000],
    [LEDGER_TIME_MS, "00", WALL_TIME_MS],
    [WALL_TIME_MS - 600_000, vectors.certificate, WALL_TIME_MS],
    [WALL_TIME_MS - 600_000, null, WALL_TIME_MS - 600_000],
  ]) {
    gateway.networkFields = { time_ms: gatewayTimeMs, newest_certificate: certificate };
    assert.equal(getIdTimeMs(await Ledger.connect(gateway.url, network), signer.account), expectedMs);
  }
});

test("gateway cannot date an id near the end of its retention", async (context) => {
  context.mock.method(Date, "now", () => WALL_TIME_MS);
  const gateway = await startGateway(context, []);
  for (const gatewayTimeMs of [WALL_TIME_MS - 24 * 3_600_000 + 1000, -1]) {
    gateway.networkFields = { time_ms: gatewayTimeMs };
    const ledger = await Ledger.connect(gateway.url, network);
    assert.equal(getIdTimeMs(ledger, signer.account), WALL_TIME_MS - 2 * 3_600_000);
  }
});

test("offset shrinks by each correction of the device's clock", async (context) => {
  const gateway = await startGateway(context, []);
  const [deviceClock, startedAt] = [context.mock.method(Date, "now"), performance.now()];
  context.mock.method(performance, "now", () => startedAt);
  for (const [offsetMs, stepMs, expectedOffsetMs] of [
    [3_600_000, 3_600_000, 0],
    [3_600_000, 3_580_000, 20_000],
    [3_600_000, 60_000, 3_540_000],
    [-3_600_000, -3_600_000, 0],
  ]) {
    deviceClock.mock.mockImplementation(() => WALL_TIME_MS);
    const certificate = offsetMs > 0 ? vectors.certificate : null;
    gateway.networkFields = { time_ms: WALL_TIME_MS + offsetMs, newest_certificate: certificate };
    const ledger = await Ledger.connect(gateway.url, network);
    deviceClock.mock.mockImplementation(() => WALL_TIME_MS + stepMs);
    assert.equal(getIdTimeMs(ledger, signer.account), WALL_TIME_MS + stepMs + expectedOffsetMs);
  }
});

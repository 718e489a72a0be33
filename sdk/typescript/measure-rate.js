// Measures one Node.js process against `mojave localnet`, with signing and verification.
// Usage: node measure-rate.js DIR URL [COUNT [CONCURRENCY]]

import assert from "node:assert/strict";
import { Ledger, loadSigner, Network } from "mojave-ledger";

const [directory, url] = process.argv.slice(2);
const [count = 50_000, concurrency = 1000] = process.argv.slice(4).map(Number);
const treasury = loadSigner(`${directory}/keys/treasury.key`);
const ledger = await Ledger.connect(url, Network.load(`${directory}/genesis.json`));
const signTransfer = () => ledger.sign(treasury, { type: "transfer", to: ledger.network.registrar, amount: 1n });

/** @param {number[]} latenciesMs */
async function submitRepeatedly(latenciesMs) {
  for (let index = 0; index < count / concurrency; index++) {
    const startedAt = performance.now();
    assert.equal((await ledger.submit(signTransfer())).status, "settled");
    latenciesMs.push(performance.now() - startedAt);
  }
}

/** @param {number[]} latenciesMs */
async function submitOneBatch(latenciesMs) {
  const startedAt = performance.now();
  for (const result of await ledger.submitBatch(Array.from({ length: count }, signTransfer))) {
    assert.equal(result.status, "settled");
    latenciesMs.push(performance.now() - startedAt);
  }
}

/**
 * @param {string} name
 * @param {(latenciesMs: number[]) => Promise<unknown>} submitRequests
 */
async function reportRate(name, submitRequests) {
  const [latenciesMs, startedAt, cpuAtStart] = [[], performance.now(), process.cpuUsage()];
  await submitRequests(latenciesMs);
  const rate = Math.round((1000 * latenciesMs.length) / (performance.now() - startedAt));
  const { user, system } = process.cpuUsage(cpuAtStart);
  const cpuUs = Math.round((user + system) / latenciesMs.length);
  const medianMs = latenciesMs.sort((left, right) => left - right)[latenciesMs.length >> 1];
  console.log(`${name}: ${rate}/s, ${cpuUs} µs of CPU each, p50 ${medianMs.toFixed(1)} ms`);
}

await reportRate(`submit from ${concurrency} callers`, (latenciesMs) =>
  Promise.all(Array.from({ length: concurrency }, () => submitRepeatedly(latenciesMs))),
);
await reportRate("submitBatch", submitOneBatch);

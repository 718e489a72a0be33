// Measures one Node.js process against `mojave localnet`: node measure-rate.js DIR URL [COUNT]

import assert from "node:assert/strict";
import { Ledger, loadSigner, Network } from "mojave-ledger";

const [directory, url, count = 50_000] = process.argv.slice(2);
const treasury = loadSigner(`${directory}/keys/treasury.key`);
const ledger = await Ledger.connect(url, Network.load(`${directory}/genesis.json`));
const transfer = { type: "transfer", to: ledger.network.registrar, amount: 1n };
const startedAt = performance.now();
const requests = Array.from({ length: Number(count) }, () => ledger.sign(treasury, transfer));
const signedAt = performance.now();
const results = await ledger.submitBatch(requests);
const finishedAt = performance.now();
assert.ok(results.every((result) => result.status === "settled"));
/** @param {number} durationMs */
const formatRate = (durationMs) => `${Math.round((1000 * requests.length) / durationMs)}/s`;
console.log(
  `signed ${formatRate(signedAt - startedAt)}, settled and verified ${formatRate(finishedAt - signedAt)}, both ${formatRate(finishedAt - startedAt)}`,
);

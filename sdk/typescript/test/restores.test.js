// Proofs of blocks that a restore has discarded, and the restores that a client learns of.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Ledger, Network } from "mojave-ledger";
import { Restores } from "../dist/restores.js";
import { startGateway } from "./mock-gateway.js";
import { network, vectors } from "./vectors.js";

const proof = vectors.certificate + vectors.entries[0].proven_entry;
const HEIGHT = 42;
const LEDGER_TIME_MS = 1_800_000_000_123;

const buildHeader = (shard, generation, height) => ({
  shard,
  epoch: generation * 1_000_000_000n,
  height,
  ledger_time_ms: 0n,
});

test("restore that the gateway reports is honored", async (context) => {
  const gateway = await startGateway(context, []);
  const verifyProof = async (pinned, restores) => {
    gateway.networkFields = { restores };
    return (await Ledger.connect(gateway.url, pinned)).network.verifyProof(proof);
  };
  for (const pinned of [network.id, network]) {
    assert.equal((await verifyProof(pinned, [{ heights: [0, HEIGHT] }])).height, HEIGHT);
    await assert.rejects(verifyProof(pinned, [{ heights: [0, HEIGHT - 1] }]), /discarded/);
  }
  assert.equal(network.verifyProof(proof).height, HEIGHT);
  const restored = new Network(Buffer.from(vectors.genesis, "hex"), [[0n, BigInt(HEIGHT - 1)]]);
  await assert.rejects(verifyProof(restored, Array(2).fill({ heights: [0, HEIGHT] })), /discarded/);
  for (const restores of [null, [1], [{}], [{ heights: [0] }], [{ heights: [0, "x"] }]]) {
    await assert.rejects(verifyProof(network.id, restores), { code: "invalid_response" });
  }
});

test("block at a kept height with a later time is refused", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "mojave-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const loadRestored = (timeMs) => {
    const restores = `{"restores": [{"heights": [0, 99], "ledger_time_ms": 0, "shard_times_ms": [0, ${timeMs}]}],`;
    writeFileSync(join(directory, "genesis.json"), vectors.genesis_json.replace("{", restores));
    return Network.load(join(directory, "genesis.json"));
  };
  assert.equal(loadRestored(LEDGER_TIME_MS).verifyProof(proof).height, HEIGHT);
  assert.throws(() => loadRestored(LEDGER_TIME_MS - 1).verifyProof(proof), /discarded/);
});

test("certified block of a later generation discards earlier ones from its height on", () => {
  const restores = new Restores([]);
  for (const height of [9n, 7n, 8n]) restores.addCertifiedHeader(buildHeader(1, 1n, height));
  const headers = [buildHeader(1, 0n, 7n), buildHeader(1, 0n, 6n), buildHeader(0, 0n, 7n), buildHeader(1, 1n, 7n)];
  assert.deepEqual(
    headers.map((header) => restores.isDiscarded(header)),
    [true, false, false, false],
  );
});

test("generation has no block at or below its first cut", () => {
  const restores = new Restores([[5n, 9n].map((height) => ({ heights: [height], timesMs: [] }))]);
  assert.deepEqual(
    [5n, 6n, 9n, 10n].map((height) => restores.isDiscarded(buildHeader(0, 1n, height))),
    [true, false, false, true],
  );
});

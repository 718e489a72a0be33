// Proofs of blocks that a restore has discarded, and the restores that a client learns of.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Ledger, Network } from "mojave-ledger";
import { Restores } from "../dist/restores.js";
import { buildSubject, startGateway } from "./mock-gateway.js";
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

function loadRestoredNetwork(context, genesisJson = vectors.restored.genesis_json) {
  const directory = mkdtempSync(join(tmpdir(), "mojave-"));
  context.after(() => rmSync(directory, { recursive: true }));
  writeFileSync(join(directory, "genesis.json"), genesisJson);
  return Network.load(join(directory, "genesis.json"));
}

test("block verifies only with the manifest of its restore", (context) => {
  const restored = loadRestoredNetwork(context);
  assert.equal(restored.verifyProof(vectors.restored.later_proof).height, HEIGHT + 2);
  assert.throws(() => restored.verifyProof(vectors.restored.drill_proof), /signature in the certificate is invalid/);
  assert.throws(() => network.verifyProof(vectors.restored.drill_proof), /from restore 2/);
  assert.equal(network.verifyProof(proof).height, HEIGHT);
});

test("gateway can neither install nor hide a manifest", async (context) => {
  const gateway = await startGateway(context, []);
  await assert.rejects(Ledger.connect(gateway.url, loadRestoredNetwork(context)), { code: "wrong_network" });
  const { restores } = JSON.parse(vectors.restored.genesis_json);
  gateway.networkFields = { restores, committee_records: vectors.restored.committee_records };
  await assert.rejects(Ledger.connect(gateway.url, network.id), { code: "wrong_network" });
  gateway.networkFields = { restores };
  const ledger = await Ledger.connect(gateway.url, network.id);
  await assert.rejects(ledger.verifyProof(vectors.restored.later_proof), /from restore 2/);
});

test("proof from before a gap in the kept headers does not verify", (context) => {
  const treeStart = /"first_height":\s*\d+(?=,\s*"last":\s*\{\s*"height":\s*(\d+))/g;
  const restored = loadRestoredNetwork(context, vectors.restored.genesis_json.replace(treeStart, '"first_height":$1'));
  assert.throws(() => restored.verifyProof(vectors.restored.fork_proof), { code: "missing_path" });
});

test("proof from before a restore needs the path of its own header", async (context) => {
  const restored = loadRestoredNetwork(context);
  const { path, committee_records, fork_proof: forkProof } = vectors.restored;
  const forgedPath = path.slice(0, -1) + (path.endsWith("0") ? "1" : "0");
  for (const suffix of ["", forgedPath]) {
    assert.throws(() => restored.verifyProof(proof + suffix), { code: "missing_path" });
  }
  const gateway = await startGateway(context, [(target) => [200, { ...buildSubject(target), path }]]);
  gateway.networkFields = { committee_records };
  const ledger = await Ledger.connect(gateway.url, restored);
  assert.equal((await ledger.verifyProof(proof + forgedPath)).proof, proof + path);
  assert.equal(restored.verifyProof((await ledger.verifyProof(proof)).proof).height, HEIGHT);
  await assert.rejects(ledger.verifyProof(forkProof), /discarded/);
});

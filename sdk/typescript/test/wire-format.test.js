import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { createRequestId, Network, SignedRequest } from "mojave-ledger";
import { network, operations, other, signer, vectors } from "./vectors.js";

const formatHex = (bytes) => Buffer.from(bytes).toString("hex");

test("genesis file and bytes give the network id", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "mojave-"));
  context.after(() => rmSync(directory, { recursive: true }));
  writeFileSync(join(directory, "genesis.json"), vectors.genesis_json);
  assert.equal(Network.load(join(directory, "genesis.json")).id, vectors.network_id);
  assert.deepEqual([network.id, network.feeBps], [vectors.network_id, 250]);
});

test("genesis file without a protocol version keeps its id", () => {
  const path = new URL("../../../crates/indexer/tests/v1/genesis.json", import.meta.url);
  assert.equal(Network.load(path).id, "8f6516730eff2a12839b7a4718ad86a012fbacf668e5bb3f4b69ef92c6283f4f");
});

test("signed bytes match", () => {
  assert.equal(operations.length, vectors.requests.length);
  assert.equal(formatHex(signer.key.exportSeed()), vectors.seed);
  vectors.requests.forEach(({ request_id, expires_at_ms, signed, digest }, index) => {
    const body = { sender: signer.account, request_id, expires_at_ms, operation: operations[index] };
    const request = SignedRequest.sign(network.id, signer.key, body);
    assert.deepEqual([formatHex(request.data), request.digest], [signed, digest]);
    assert.deepEqual(request.decodeBody(), body);
  });
});

test("every kind of entry verifies", () => {
  for (const { proven_entry, ...expected } of vectors.entries) {
    const proof = vectors.certificate + proven_entry;
    const block = { shard: 1, height: 42, ledger_time_ms: 1_800_000_000_123 };
    if (expected.debited_amount) expected.debited_amount = BigInt(expected.debited_amount);
    assert.deepEqual(network.verifyProof(proof), { ...expected, ...block, sender: signer.account, proof });
  }
});

for (const { name, proof } of vectors.other_valid_proofs) {
  test(`verifies: ${name}`, () => assert.equal(network.verifyProof(proof).status, "saved"));
}

for (const { name, proof } of vectors.invalid_proofs) {
  test(`refuses: ${name}`, () => assert.throws(() => network.verifyProof(proof), { code: "invalid_proof" }));
}

test("truncated or extended proof is refused", () => {
  const proof = vectors.certificate + vectors.entries[0].proven_entry;
  const prefixes = Array.from(proof, (_, length) => proof.slice(0, length));
  for (const text of [`${proof}00`, `${proof}zz`, ...prefixes]) {
    assert.throws(() => network.verifyProof(text), { code: "invalid_proof" });
  }
});

test("invalid field is named", () => {
  for (const [operation, message] of [
    [{ type: "transfer", to: other, amount: -1n }, /amount: must be an exact integer from 0/],
    [{ type: "transfer", to: other, amount: 2n ** 64n }, /amount: must be an exact integer from 0/],
    [{ type: "transfer", to: other, amount: 19.99 }, /got 19.99/],
    [{ type: "transfer", to: other, amount: 2 ** 53 }, /amount: must be an exact integer/],
    [{ type: "transfer", to: "alice", amount: 1n }, /to: must be 32 hexadecimal digits, got alice/],
    [{ type: "pay" }, /operation: must be one of open_account/],
  ]) {
    assert.throws(
      () => SignedRequest.sign(network.id, signer.key, { sender: other, request_id: other, operation }),
      message,
    );
  }
});

test("request ids are distinct UUIDv7s of the current time", () => {
  const startMs = Date.now();
  const ids = new Set(Array.from({ length: 1000 }, createRequestId));
  assert.equal(ids.size, 1000);
  for (const id of ids) {
    assert.match(id, /^[0-9a-f]{12}7[0-9a-f]{3}[89ab][0-9a-f]{15}$/);
    const timeMs = Number.parseInt(id.slice(0, 12), 16);
    assert.ok(startMs <= timeMs && timeMs <= Date.now());
  }
});

test("proof from a block that a restore has discarded is refused", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "mojave-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const loadRestored = (height) => {
    const restores = `{"restores": [{"heights": [0, ${height}], "ledger_time_ms": 0}],`;
    writeFileSync(join(directory, "genesis.json"), vectors.genesis_json.replace("{", restores));
    return Network.load(join(directory, "genesis.json"));
  };
  const proof = vectors.certificate + vectors.entries[0].proven_entry;
  assert.equal(loadRestored(42).verifyProof(proof).height, 42);
  assert.throws(() => loadRestored(41).verifyProof(proof), /discarded/);
});

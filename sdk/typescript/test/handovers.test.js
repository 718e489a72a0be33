// Proofs of committees that have taken over from others, and of retired keys.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Ledger, Network, SignedRequest } from "mojave-ledger";
import { startGateway } from "./mock-gateway.js";
import { network, vectors } from "./vectors.js";

const { handovers } = vectors;
const { proven_entry } = vectors.entries[0];
const [oldProof, currentProof] = [vectors.certificate + proven_entry, handovers.current_proof];
const transfer = new SignedRequest(Buffer.from(vectors.requests[1].signed, "hex"));

function loadNetwork(context, text) {
  const directory = mkdtempSync(join(tmpdir(), "mojave-"));
  context.after(() => rmSync(directory, { recursive: true }));
  writeFileSync(join(directory, "genesis.json"), text);
  return Network.load(join(directory, "genesis.json"));
}

const buildReply = (proof) => () => [
  200,
  {
    results: [{ outcome: { certificate_index: 0, proven_entry } }],
    certificates: [proof.slice(0, -proven_entry.length)],
  },
];

test("each height needs its own committee", (context) => {
  const current = loadNetwork(context, handovers.genesis_json);
  assert.equal(current.verifyProof(oldProof).height, 42);
  assert.equal(current.verifyProof(currentProof).height, 46);
  for (const proof of handovers.retired_proofs)
    assert.throws(() => current.verifyProof(proof), { code: "invalid_proof" });
  assert.throws(() => network.verifyProof(currentProof), { code: "invalid_proof" });
});

test("restore continues with the committee of its cut", (context) => {
  const restored = loadNetwork(context, handovers.restored_genesis_json);
  assert.equal(restored.verifyProof(handovers.restored_proof).height, 47);
  assert.throws(() => restored.verifyProof(currentProof), { code: "invalid_proof" });
});

test("open ledger follows handovers, and then resends after a proof of retired keys", async (context) => {
  const gateway = await startGateway(context, [currentProof, oldProof, currentProof].map(buildReply));
  const verifier = await Ledger.connect(gateway.url, network.id);
  gateway.networkFields = { handovers: handovers.encoded };
  for (const _ of [0, 1]) assert.equal((await gateway.ledger.submit(transfer, { waitFor: "saved" })).height, 46);
  assert.equal(gateway.received.length, 3);
  assert.equal((await verifier.verifyProof(currentProof)).height, 46);
});

test("added shard needs the word of a current committee that the ledger has applied it", async (context) => {
  const { added_shard: added } = vectors;
  const gateway = await startGateway(context, []);
  const handovers = [added.own_handover, added.control_handover];
  // The first has only the approvals, which an abandoned proposal has too.
  for (const [addition, handoverCount] of [
    [added.addition, 1],
    [added.applied_addition_without_quorum, 1],
    [added.applied_addition_of_former_committee, 2],
  ]) {
    const additions = { shard_additions: [addition], applied_additions: [addition] };
    gateway.networkFields = { handovers: handovers.slice(0, handoverCount), ...additions };
    await assert.rejects(gateway.ledger.verifyProof(added.proof), /shard 2 is unknown/);
  }
  gateway.networkFields = { handovers, applied_additions: [added.applied_addition] };
  assert.equal((await gateway.ledger.verifyProof(added.proof)).shard, 2);
  assert.equal(loadNetwork(context, added.restored_genesis_json).verifyProof(added.restored_proof).shard, 2);
});

test("addresses of an added shard may be edited", (context) => {
  const { added_shard: added } = vectors;
  // Three approvals of 96 bytes and their count follow the proposal.
  const proposal = Buffer.from(added.addition, "hex").subarray(0, -(3 * 96 + 4));
  const digest = createHash("sha256").update("mojave/proposal:").update(proposal).digest("hex");
  const json = added.restored_genesis_json
    .replace(/("applied_digests":\s*)\[\]/, `$1${JSON.stringify(Array(4).fill(digest))}`)
    .replace(/("add_shard":\s*\{\s*"members":\s*\[\s*\{\s*"address":\s*)""/, '$1"edited:1"');
  assert.match(json, /edited:1/);
  assert.equal(loadNetwork(context, json).verifyProof(added.restored_proof).shard, 2);
});

test("proof of a retired shard is valid but superseded", (context) => {
  const { added_shard: added } = vectors;
  const results = ["{}", '{"1": {"shard": 1}}', '{"2": {"shard": 2}}'].map((shards) => {
    const json = added.restored_genesis_json.replace(/("retired_shards":\s*)\{\}/, `$1${shards}`);
    const pinned = loadNetwork(context, json);
    return pinned.isSuperseded(pinned.verifyProof(added.restored_proof));
  });
  assert.deepEqual(results, [false, false, true]);
});

test("gateway cannot forge or skip a handover", async (context) => {
  const gateway = await startGateway(context, []);
  const [first, second] = handovers.encoded;
  const withOtherMember = first.slice(0, -1) + (first.endsWith("0") ? "1" : "0");
  for (const list of [[second], [withOtherMember], [first.slice(0, -2)], [1], null]) {
    gateway.networkFields = { handovers: list };
    await assert.rejects(Ledger.connect(gateway.url, network.id), { code: "invalid_response" });
  }
});

// The verification of a draw's seed, and the times that follow from it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { computeAdmissionTimeMs, computeRank, Network } from "mojave-ledger";
import { buildSubject, startGateway } from "./mock-gateway.js";
import { vectors } from "./vectors.js";

const account = "a1".repeat(16);
const { genesis, admissions } = vectors.draws;
const network = new Network(Buffer.from(genesis, "hex"));
const { draw } = admissions[0];

test("the seed, the rank and the time equal those of the ledger", () => {
  for (const { draw, opened_at_ms, rank, admitted_at_ms } of admissions) {
    network.verifyDraw(draw);
    assert.equal(computeRank(draw, account), rank);
    assert.equal(computeAdmissionTimeMs(draw, account, opened_at_ms), admitted_at_ms);
  }
  assert.equal(computeAdmissionTimeMs({ ...draw, seed: null }, account), null);
});

test("a forged seed is refused", () => {
  const [first, ...others] = draw.seed.shares;
  const replaceFirstShare = (changes) => ({ shares: [{ ...first, ...changes }, ...others] });
  const forgeries = [
    { value: "00".repeat(32) },
    admissions[1].draw.seed,
    { shares: others },
    { shares: [others[0], ...others] },
    ...[1, -7, 7, "0"].map((index) => replaceFirstShare({ index })),
    ...["ff".repeat(128), "00", first.share.slice(0, 192).padEnd(256, "0")].map((share) =>
      replaceFirstShare({ share }),
    ),
  ];
  for (const changes of forgeries) {
    assert.throws(() => network.verifyDraw({ ...draw, seed: { ...draw.seed, ...changes } }), { code: "invalid_proof" });
  }
});

test("reads refuse the draw of another network or event", async (context) => {
  const { ledger } = await startGateway(context, [
    (target) => [200, { ...admissions[0], ...draw, ...buildSubject(target) }],
  ]);
  await assert.rejects(ledger.getDraw(draw.event), { code: "invalid_proof" });
  await assert.rejects(ledger.getAdmission(draw.event, account), { code: "invalid_proof" });
  await assert.rejects(ledger.getDraw({ ...draw.event, number: 9 }), { code: "invalid_response" });
});

test("a copy of the network verifies the seeds up to its cut", () => {
  const copy = Network.parse(vectors.draws.copy_genesis_json);
  assert.notEqual(copy.id, network.id);
  copy.verifyDraw(draw);
  const forged = { ...draw, seed: { ...draw.seed, value: "00".repeat(32) } };
  assert.throws(() => copy.verifyDraw(forged), { code: "invalid_proof" });
  const earlierCopy = Network.parse(vectors.draws.earlier_copy_genesis_json);
  assert.throws(() => earlierCopy.verifyDraw(draw), { code: "invalid_proof" });
});

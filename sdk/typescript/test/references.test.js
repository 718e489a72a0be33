import assert from "node:assert/strict";
import { test } from "node:test";
import { createReference, SignedRequest } from "mojave-ledger";
import { network, signer } from "./vectors.js";

test("text gives the documented id", () => {
  for (const [text, id] of [
    ["01234567-89AB-cdef-0123-456789abcdef", "0123456789abcdef".repeat(2)],
    ["0123456789ABCDEF".repeat(2), "0123456789abcdef".repeat(2)],
    ["INV-1042", "494e562d313034320000000000000000"],
    ["ch_3MtwBwLkdIwHu7ix28a3tqPa", "702fcfdf85e015482096650764b67958"],
  ]) {
    assert.deepEqual(createReference(text), { id, code: 0, is_unique: false });
  }
});

test("missing text and a misspelled option are errors", () => {
  for (const text of ["", undefined, 1042]) assert.throws(() => createReference(text), /text must be a string/);
  assert.throws(() => createReference("a", { unique: true }), /unknown option unique/);
});

test("reference precedes the operation", () => {
  const reference = createReference("c3".repeat(16), { code: 258, isUnique: true });
  const operation = { type: "freeze_account" };
  const body = { sender: signer.account, request_id: "00".repeat(16), expires_at_ms: null, reference, operation };
  const request = SignedRequest.sign(network.id, signer.key, body);
  assert.equal(Buffer.from(request.data.subarray(32, -96)).toString("hex"), `00fe${"c3".repeat(16)}0201010b`);
  assert.deepEqual(request.decodeBody(), body);
});

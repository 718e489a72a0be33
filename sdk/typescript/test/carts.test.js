import assert from "node:assert/strict";
import { test } from "node:test";
import { listCartTickets } from "mojave-ledger";
import { describeMalformedOperation } from "../dist/validity.js";
import { network, other, vectors } from "./vectors.js";

const [concert, parking] = [1, 2].map((number) => ({ issuer: other, number }));
const payment = { type: "payment", to: other, amount: 1n };
const outcomes = vectors.entries.map((vector) => network.verifyProof(vectors.certificate + vector.proven_entry));
const buildLeg = (seats, event = concert) => ({ type: "purchase", seller: other, event, seats, max_total: 9n });
const buildAnyLeg = (count) => buildLeg({ type: "any", count });

test("a malformed cart is described", () => {
  const repeatedSeat = ["named", "held"].map((type) => buildLeg({ type, numbers: [3] }));
  for (const [legs, message] of [
    [[], "legs: length must be 1 to 16, got 0"],
    [Array(17).fill(payment), "legs: length must be 1 to 16, got 17"],
    [[payment, buildAnyLeg(9)], "legs[1]: seats: count must be 1 to 8, got 9"],
    [Array(13).fill(buildAnyLeg(5)), "legs must have at most 64 seats in total, got 65"],
    [repeatedSeat, "legs[1]: seat 3 is in an earlier leg too"],
    [Array(16).fill(buildAnyLeg(4)), null],
  ]) {
    assert.equal(describeMalformedOperation({ type: "cart", legs }, network.id), message);
  }
});

test("only the rejection of a cart names a leg", () => {
  const named = outcomes.filter((outcome) => "leg_index" in outcome);
  assert.deepEqual(
    named.map((outcome) => [outcome.rejection, outcome.leg_index, outcome.seats]),
    [1, 0].map((legIndex) => ["unknown_recipient", legIndex, []]),
  );
});

test("the seats of an outcome belong to the legs in order", () => {
  const cart = { type: "cart", legs: [buildAnyLeg(2), payment, buildLeg({ type: "named", numbers: [1] }, parking)] };
  assert.deepEqual(listCartTickets(cart, { ...outcomes[1], seats: [7, 8, 1] }), [
    { event: concert, seat: 7 },
    { event: concert, seat: 8 },
    { event: parking, seat: 1 },
  ]);
  assert.deepEqual(listCartTickets(cart, outcomes[2]), []);
});

test("a debit and its replay have the amount taken", () => {
  const listAmounts = (items) => items.flatMap(({ debited_amount: amount }) => (amount ? [BigInt(amount)] : []));
  assert.deepEqual(listAmounts(outcomes), listAmounts(vectors.entries));
  assert.equal(listAmounts(outcomes).length, 2);
  assert.deepEqual(outcomes.at(-1).seats, []);
});

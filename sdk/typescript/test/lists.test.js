// A list never reports its end because of an error.

import assert from "node:assert/strict";
import { test } from "node:test";
import { buildSubject, startGateway } from "./mock-gateway.js";
import { other } from "./vectors.js";

const event = { issuer: other, number: 1 };

function answerPage(target) {
  const [items, next_cursor] = target.includes("cursor=second") ? [[3], null] : [[1, 2], "second"];
  return [200, { ...buildSubject(target), items, next_cursor }];
}

test("iteration resumes after an error", async (context) => {
  const { ledger } = await startGateway(context, [answerPage, 401, answerPage]);
  const iterator = ledger.listUnsoldSeats(event);
  const seats = [];
  const readSeats = async () => {
    for await (const seat of iterator) seats.push(seat);
  };
  await assert.rejects(readSeats(), { code: "unauthorized" });
  await readSeats();
  assert.deepEqual(seats, [1, 2, 3]);
});

test("a shared iterator ends only after the last item", async (context) => {
  const { ledger } = await startGateway(context, [answerPage, answerPage]);
  const iterator = ledger.listUnsoldSeats(event);
  const results = await Promise.all(Array.from({ length: 4 }, () => iterator.next()));
  assert.deepEqual(
    results.map((result) => result.value),
    [1, 2, 3, undefined],
  );
});

test("reads bypass a browser's cache", async (context) => {
  const { ledger } = await startGateway(context, [answerPage]);
  const { mock } = context.mock.method(globalThis, "fetch");
  await ledger.listUnsoldSeats(event).next();
  assert.equal(mock.calls[0].arguments[1].cache, "no-store");
});

test("a statement with an end fails unless it is final", async (context) => {
  const answerFinalPage = (target) => [200, { ...answerPage(target)[1], is_final: true }];
  const { ledger } = await startGateway(context, [answerPage, answerFinalPage]);
  const iterator = ledger.listStatement(other, { untilMs: 7 });
  await assert.rejects(iterator.next(), { code: "invalid_parameter" });
  assert.equal((await iterator.next()).value, 1);
});

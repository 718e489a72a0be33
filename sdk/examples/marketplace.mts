// A marketplace's month: top-ups, a cart, an accepted offer, a chargeback, a closure and the books.
//
// Start `mojave localnet --listen 127.0.0.1:8640`, and run this program in the same directory.

import assert from "node:assert/strict";
import * as mojave from "mojave-ledger";

// The marketplace's own categories of references.
const [TOP_UP, ORDER, CHARGEBACK] = [1, 2, 3];

const directory = process.env.MOJAVE_NETWORK ?? "mojave-network";
const url = process.env.MOJAVE_GATEWAY ?? "http://127.0.0.1:8640";
const ledger = await mojave.Ledger.connect(url, mojave.Network.load(`${directory}/genesis.json`));
const registrar = mojave.loadSigner(`${directory}/keys/registrar.key`);
const treasury = mojave.loadSigner(`${directory}/keys/treasury.key`);

function sendRequest(signer: mojave.Signer, operation: mojave.Operation, reference?: mojave.Reference) {
  return ledger.submit(ledger.sign(signer, operation, { reference }));
}

/** Returns "settled", or the code of the rejection. */
async function tryRequest(signer: mojave.Signer, operation: mojave.Operation, reference?: mojave.Reference) {
  try {
    return (await sendRequest(signer, operation, reference)).status;
  } catch (error) {
    if (error instanceof mojave.RejectedError) return error.code;
    throw error;
  }
}

async function getBalance(signer: mojave.Signer): Promise<bigint | undefined> {
  return (await ledger.getAccount(signer.account))?.balance;
}

async function collectItems<T>(items: AsyncIterable<T>): Promise<T[]> {
  const array = [];
  for await (const item of items) array.push(item);
  return array;
}

// `cashier` pays top-ups, and `risk` controls the wallets. Fans may buy and resell, but not issue tickets.
const [cashier, risk, promoter, garage, alice, bob] = Array.from({ length: 6 }, () => mojave.createSigner());
for (const { account, key } of [cashier, risk, promoter, garage]) {
  await sendRequest(registrar, { type: "open_account", account, key: key.publicKey });
}
const restrictions = { blocks_transfers: false, blocks_purchases: false, blocks_listings: false, blocks_issuing: true };
let monthStartMs = 0;
for (const { account, key } of [alice, bob]) {
  const opening = { account, key: key.publicKey, controller: risk.account, restrictions };
  monthStartMs = (await sendRequest(registrar, { type: "open_controlled_account", ...opening })).ledger_time_ms;
}

/** Returns the HTTP status. It keeps no state: the ledger pays each charge once, however late it is repeated. */
async function handleChargeWebhook(chargeId: string, wallet: mojave.Signer, amount: bigint): Promise<number> {
  const reference = mojave.createReference(chargeId, { code: TOP_UP, isUnique: true });
  const result = await tryRequest(cashier, { type: "transfer", to: wallet.account, amount }, reference);
  return result === "settled" || result === "duplicate_reference" ? 200 : 503;
}

// The first delivery finds the cashier empty, the second pays, and the third changes nothing.
const chargeId = "ch_3MtwBwLkdIwHu7ix28a3tqPa";
assert.equal(await handleChargeWebhook(chargeId, alice, 20_000n), 503);
await sendRequest(treasury, { type: "transfer", to: cashier.account, amount: 100_000n });
assert.equal(await handleChargeWebhook(chargeId, alice, 20_000n), 200);
assert.equal(await handleChargeWebhook(chargeId, alice, 20_000n), 200);
assert.equal(await handleChargeWebhook("ch_3MtwC2LkdIwHu7ix0snN0B15", bob, 10_000n), 200);
assert.deepEqual([await getBalance(alice), await getBalance(bob)], [20_000n, 10_000n]);

// A cart of two seats and parking takes effect whole or not at all.
const event = { issuer: promoter.account, number: 1 };
const terms = { face_price: 5000n, royalty_bps: 0, resale_cap: 8000n };
const range = { first_seat: 1, seat_count: 10, terms, opens_at_ms: 0 };
await sendRequest(promoter, { type: "issue_tickets", event_number: 1, range });

function buildCart(numbers: number[]): Extract<mojave.Operation, { type: "cart" }> {
  const max_total = 5000n * BigInt(numbers.length);
  return {
    type: "cart",
    legs: [
      { type: "purchase", seller: promoter.account, event, seats: { type: "named", numbers }, max_total },
      { type: "payment", to: garage.account, amount: 1500n },
    ],
  };
}

const order = mojave.createReference("order-1042", { code: ORDER, isUnique: true });
assert.equal(await tryRequest(alice, buildCart([10, 11]), order), "seat_unavailable");
const cart = buildCart([1, 2]);
const [ticket] = mojave.listCartTickets(cart, await sendRequest(alice, cart, order));
assert.equal(await getBalance(alice), 8500n);

// Alice accepts Bob's offer. Nobody else can buy the ticket at that price.
await sendRequest(alice, { type: "list_ticket_for_buyer", ticket, price: 6000n, buyer: bob.account });
const seats: mojave.SeatChoice = { type: "named", numbers: [ticket.seat] };
const resale: mojave.Operation = { type: "purchase", seller: alice.account, event, seats, max_total: 6000n };
assert.equal(await tryRequest(cashier, resale), "seat_unavailable");
await sendRequest(bob, resale);

// The card's issuer reverses Alice's charge. The controller stops her spending, and takes back what is left, once.
const account = alice.account;
await sendRequest(risk, { type: "control_account", account, action: { type: "freeze" } });
await sendRequest(risk, { type: "control_account", account, action: { type: "void_holds" } });
const remainder = await getBalance(alice);
const dispute = mojave.createReference(chargeId, { code: CHARGEBACK, isUnique: true });
const debit: mojave.Operation = { type: "debit_account", account, amount: 20_000n, allows_partial: true };
assert.equal(await tryRequest(risk, debit, dispute), "settled");
assert.equal(await tryRequest(risk, debit, dispute), "duplicate_reference");
assert.deepEqual([await getBalance(alice), await getBalance(risk)], [0n, remainder]);

// Once her account is closed, a payment to it returns.
await sendRequest(risk, { type: "control_account", account, action: { type: "close" } });
assert.ok((await ledger.getControls(account))?.is_closed);
assert.equal(await tryRequest(bob, { type: "transfer", to: account, amount: 1000n }), "account_closed");
assert.equal(await getBalance(bob), 4000n);
const sweep = await sendRequest(risk, { type: "transfer", to: cashier.account, amount: remainder ?? 0n });
const monthEndMs = sweep.ledger_time_ms;

// The books balance: all accounts and the money in flight add up to the same supply at both ends of the month,
// and each statement explains the change of its account.
const openingRows = await collectItems(ledger.listBalances(monthStartMs));
const closingRows = await collectItems(ledger.listBalances(monthEndMs));
const sumAmounts = (rows: mojave.BalanceRow[]) => rows.reduce((sum, row) => sum + row.amount, 0n);
assert.equal(sumAmounts(openingRows), sumAmounts(closingRows));
for (const { account } of [cashier, risk, promoter, garage, alice, bob]) {
  const isOwnBalance = (row: mojave.BalanceRow) => row.account === account && !row.request_id;
  const entries = await collectItems(ledger.listStatement(account, { sinceMs: monthStartMs + 1, untilMs: monthEndMs }));
  const change = entries.reduce((sum, entry) => sum + entry.balance_change, 0n);
  assert.equal(sumAmounts(openingRows.filter(isOwnBalance)) + change, sumAmounts(closingRows.filter(isOwnBalance)));
}

// The charge's id finds all three deliveries of its webhook, and the one that paid.
const hops = await collectItems(ledger.listReferenceEntries(cashier.account, chargeId));
const rejections = hops.filter((hop) => hop.kind === "transfer").map((hop) => hop.rejection);
assert.deepEqual(rejections, ["duplicate_reference", null, "insufficient_funds"]);
const requestId = await ledger.getReferenceClaim(cashier.account, chargeId, { code: TOP_UP });
assert.ok(requestId);
const changes = (await ledger.listRequestEntries(cashier.account, requestId)).map((hop) => hop.balance_change);
assert.deepEqual(changes, [-20_000n, 20_000n]);

console.log("The books balance.");

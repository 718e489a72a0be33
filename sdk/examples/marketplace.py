"""A marketplace's month: top-ups, a cart, an accepted offer, a chargeback, a closure and the books.

Start `mojave localnet --listen 127.0.0.1:8640`, and run this program in the same directory.
"""

import os

import mojave_ledger as mojave

# The marketplace's own categories of references.
TOP_UP, ORDER, CHARGEBACK = 1, 2, 3

directory = os.environ.get("MOJAVE_NETWORK", "mojave-network")
url = os.environ.get("MOJAVE_GATEWAY", "http://127.0.0.1:8640")
ledger = mojave.Ledger(url, mojave.Network.load(f"{directory}/genesis.json"))
registrar = mojave.Signer.load(f"{directory}/keys/registrar.key")
treasury = mojave.Signer.load(f"{directory}/keys/treasury.key")


def send_request(
    signer: mojave.Signer, operation: mojave.Operation, reference: mojave.Reference | None = None
) -> mojave.Outcome:
    return ledger.submit(ledger.sign(signer, operation, reference=reference))


def try_request(signer: mojave.Signer, operation: mojave.Operation, reference: mojave.Reference | None = None) -> str:
    """Returns "settled", or the code of the rejection."""
    try:
        return send_request(signer, operation, reference).status
    except mojave.RejectedError as error:
        return error.code


def get_balance(signer: mojave.Signer) -> int | None:
    account = ledger.get_account(signer.account)
    return account.balance if account else None


# `cashier` pays top-ups, and `risk` controls the wallets. Fans may buy and resell, but not issue tickets.
cashier, risk, promoter, garage, alice, bob = (mojave.Signer() for _ in range(6))
for business in (cashier, risk, promoter, garage):
    send_request(registrar, mojave.OpenAccount(business.account, business.key.public_key))
restrictions = mojave.Restrictions(blocks_issuing=True)
for fan in (alice, bob):
    opening = mojave.OpenControlledAccount(fan.account, fan.key.public_key, risk.account, restrictions)
    month_start_ms = send_request(registrar, opening).ledger_time_ms


def handle_charge_webhook(charge_id: str, wallet: mojave.Signer, amount: int) -> int:
    """Returns the HTTP status. It keeps no state: the ledger pays each charge once, however late it is repeated."""
    reference = mojave.create_reference(charge_id, code=TOP_UP, is_unique=True)
    result = try_request(cashier, mojave.Transfer(wallet.account, amount), reference)
    return 200 if result in ("settled", "duplicate_reference") else 503


# The first delivery finds the cashier empty, the second pays, and the third changes nothing.
charge_id = "ch_3MtwBwLkdIwHu7ix28a3tqPa"
assert handle_charge_webhook(charge_id, alice, 20_000) == 503
send_request(treasury, mojave.Transfer(cashier.account, 100_000))
assert [handle_charge_webhook(charge_id, alice, 20_000) for _ in range(2)] == [200, 200]
assert handle_charge_webhook("ch_3MtwC2LkdIwHu7ix0snN0B15", bob, 10_000) == 200
assert (get_balance(alice), get_balance(bob)) == (20_000, 10_000)

# A cart of two seats and parking takes effect whole or not at all.
event = mojave.EventId(promoter.account, 1)
send_request(promoter, mojave.IssueTickets(1, mojave.SeatRange(1, 10, mojave.TicketTerms(5000, 0, 8000))))


def build_cart(seats: list[int]) -> mojave.Cart:
    purchase = mojave.PurchaseLeg(promoter.account, event, mojave.NamedSeats(seats), 5000 * len(seats))
    return mojave.Cart([purchase, mojave.PaymentLeg(garage.account, 1500)])


order = mojave.create_reference("order-1042", code=ORDER, is_unique=True)
assert try_request(alice, build_cart([10, 11]), order) == "seat_unavailable"
cart = build_cart([1, 2])
ticket, _ = mojave.list_cart_tickets(cart, send_request(alice, cart, order))
assert get_balance(alice) == 8500

# Alice accepts Bob's offer. Nobody else can buy the ticket at that price.
send_request(alice, mojave.ListTicketForBuyer(ticket, 6000, bob.account))
resale = mojave.Purchase(alice.account, event, mojave.NamedSeats([ticket.seat]), 6000)
assert try_request(cashier, resale) == "seat_unavailable"
send_request(bob, resale)

# The card's issuer reverses Alice's charge. The controller stops her spending, and takes back what is left, once.
send_request(risk, mojave.ControlAccount(alice.account, mojave.FreezeAction()))
send_request(risk, mojave.ControlAccount(alice.account, mojave.VoidHoldsAction()))
remainder = get_balance(alice)
dispute = mojave.create_reference(charge_id, code=CHARGEBACK, is_unique=True)
debit = mojave.DebitAccount(alice.account, 20_000, allows_partial=True)
assert [try_request(risk, debit, dispute) for _ in range(2)] == ["settled", "duplicate_reference"]
assert (get_balance(alice), get_balance(risk)) == (0, remainder)

# Once her account is closed, a payment to it returns.
send_request(risk, mojave.ControlAccount(alice.account, mojave.CloseAction()))
controls = ledger.get_controls(alice.account)
assert controls and controls.is_closed
assert try_request(bob, mojave.Transfer(alice.account, 1000)) == "account_closed"
assert get_balance(bob) == 4000
month_end_ms = send_request(risk, mojave.Transfer(cashier.account, remainder or 0)).ledger_time_ms

# The books balance: all accounts and the money in flight add up to the same supply at both ends of the month,
# and each statement explains the change of its account.
opening_rows, closing_rows = (list(ledger.list_balances(time_ms)) for time_ms in (month_start_ms, month_end_ms))
assert sum(row.amount for row in opening_rows) == sum(row.amount for row in closing_rows)
for signer in (cashier, risk, promoter, garage, alice, bob):
    opening_balance, closing_balance = (
        sum(row.amount for row in rows if (row.account, row.request_id) == (signer.account, None))
        for rows in (opening_rows, closing_rows)
    )
    entries = ledger.list_statement(signer.account, since_ms=month_start_ms + 1, until_ms=month_end_ms)
    assert opening_balance + sum(entry.balance_change for entry in entries) == closing_balance

# The charge's id finds all three deliveries of its webhook, and the one that paid.
hops = list(ledger.list_reference_entries(cashier.account, charge_id))
assert [hop.rejection for hop in hops if hop.kind == "transfer"] == ["duplicate_reference", None, "insufficient_funds"]
request_id = ledger.get_reference_claim(cashier.account, charge_id, code=TOP_UP)
assert request_id
assert [hop.balance_change for hop in ledger.list_request_entries(cashier.account, request_id)] == [-20_000, 20_000]

ledger.close()
print("The books balance.")

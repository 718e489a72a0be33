"""The promises of docs/indexer.md about periods, past balances, holdings and listings."""

from collections import Counter, defaultdict
from dataclasses import replace
from itertools import accumulate

import mojave_ledger as mojave

from cluster import IDLE_ACCOUNT_COUNT
from history import History, get_key, require_equal
from model import replay_history


def list_timed_entries(history: History) -> dict[str, list[tuple[int, mojave.Entry]]]:
    """Returns each account's entries, each with the lowest ledger time among itself and the later ones."""
    timed_entries: dict[str, list[tuple[int, mojave.Entry]]] = defaultdict(list)
    for name, statement in history.statements.items():
        times_ms = accumulate((entry.ledger_time_ms for entry in statement), min)
        timed_entries[name] = list(zip(times_ms, statement, strict=True))[::-1]
    return timed_entries


def check_periods(history: History) -> None:
    """A statement with an end and a past balance are final, although they were read just after that time."""
    timed_entries = list_timed_entries(history)
    for read in history.period_reads:
        earlier = [(time_ms, entry) for time_ms, entry in timed_entries[read.account] if time_ms <= read.until_ms]
        subject = f"the period {read.since_ms} to {read.until_ms} of {read.account}"
        # Sequence numbers change when the index is rebuilt after a restore.
        expected = [replace(entry, sequence=0) for time_ms, entry in earlier if time_ms >= read.since_ms]
        require_equal([replace(entry, sequence=0) for entry in read.entries], expected, subject)
        require_equal(read.balance, earlier[-1][1].balance if earlier else 0, f"the balance after {subject}")


def check_balance_lists(history: History) -> None:
    """A list has each account's past balance and each request's money in flight, which add up to the supply."""
    timed_entries = list_timed_entries(history)
    for list_time_ms, rows in history.balance_lists.items():
        expected: Counter[tuple[str, str | None]] = Counter()
        expected.update({(name, None): balance for name, (_, balance) in history.genesis_accounts.items()})
        for entry in (e for items in timed_entries.values() for time_ms, e in items if time_ms <= list_time_ms):
            expected[entry.account, None] += entry.balance_change
            expected[get_key(entry)] -= entry.balance_change
        for row in rows:
            expected[row.account, row.request_id] -= row.amount
        require_equal({key: amount for key, amount in expected.items() if amount}, {}, f"omitted at {list_time_ms}")
        # Genesis adds a promoter's account to them.
        require_equal(history.idle_account_counts[list_time_ms], IDLE_ACCOUNT_COUNT + 1, "the number of idle accounts")


def check_holdings(history: History) -> None:
    """The index has the model's holder of each ticket, and lists exactly the offers that anyone can buy."""
    model = replay_history(history)
    holdings: dict[mojave.EventId, dict[int, tuple[str, str]]] = defaultdict(dict)
    listings: dict[mojave.EventId, set[mojave.Listing]] = defaultdict(set)
    for name, state in model.accounts.items():
        for ticket in (ticket for ticket in state.tickets.values() if ticket.state != "void"):
            event = ticket.id.event
            holdings[event][ticket.id.seat] = name, ticket.state
            is_for_sale = not (
                state.is_frozen or model.events[event].is_cancelled or model.reserved_buyers.get(ticket.id)
            )
            if ticket.price is not None and is_for_sale:
                listings[event].add(mojave.Listing(ticket.id.seat, name, ticket.price))
    for event in model.events:
        actual = {item.seat: (item.holder, item.state) for item in history.holdings[event] if item.state != "returned"}
        require_equal(actual, holdings[event], ("the holdings of", event))
        require_equal(set(history.listings[event]), listings[event], ("the listings of", event))
        prices = [listing.price for listing in history.listings[event]]
        require_equal(prices, sorted(listing.price for listing in listings[event]), ("the order of listings of", event))

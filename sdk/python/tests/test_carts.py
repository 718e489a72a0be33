"""Carts are checked before they are signed, and their outcomes name the tickets or the leg that failed."""

from dataclasses import replace

import pytest
from vectors import EVENT, NETWORK, OTHER, VECTORS

import mojave_ledger as mojave
from mojave_ledger._validity import describe_malformed_operation

PAYMENT = mojave.PaymentLeg(OTHER, 1)
OUTCOMES = [
    NETWORK.verify_proof(bytes.fromhex(VECTORS["certificate"] + vector["proven_entry"]))
    for vector in VECTORS["entries"]
]


def build_leg(seats, event=EVENT):
    return mojave.PurchaseLeg(OTHER, event, seats, 9)


@pytest.mark.parametrize(
    ("legs", "message"),
    [
        ([], "legs: length must be 1 to 16, got 0"),
        ([PAYMENT] * 17, "legs: length must be 1 to 16, got 17"),
        ([PAYMENT, build_leg(mojave.AnySeats(9))], "legs[1]: seats: count must be 1 to 8, got 9"),
        ([build_leg(mojave.AnySeats(5))] * 13, "legs must have at most 64 seats in total, got 65"),
        (
            [build_leg(mojave.NamedSeats([3])), build_leg(mojave.HeldSeats([3]))],
            "legs[1]: seat 3 is in an earlier leg too",
        ),
        ([build_leg(mojave.AnySeats(4))] * 16, None),
    ],
)
def test_malformed_cart_is_described(legs, message):
    assert describe_malformed_operation(mojave.Cart(legs), NETWORK.id) == message


def test_only_the_rejection_of_a_cart_names_a_leg():
    assert [(item.rejection, item.leg_index, item.seats) for item in OUTCOMES if item.leg_index is not None] == [
        ("unknown_recipient", 1, []),
        ("unknown_recipient", 0, []),
    ]


def test_seats_of_an_outcome_belong_to_the_legs_in_order():
    parking = mojave.EventId(OTHER, 2)
    cart = mojave.Cart([build_leg(mojave.AnySeats(2)), PAYMENT, build_leg(mojave.NamedSeats([1]), parking)])
    expected = [mojave.TicketId(EVENT, 7), mojave.TicketId(EVENT, 8), mojave.TicketId(parking, 1)]
    assert mojave.list_cart_tickets(cart, replace(OUTCOMES[1], seats=[7, 8, 1])) == expected
    assert mojave.list_cart_tickets(cart, OUTCOMES[2]) == []


def test_debit_and_its_replay_have_the_amount_taken():
    expected = [int(entry["debited_amount"]) for entry in VECTORS["entries"] if "debited_amount" in entry]
    assert [item.debited_amount for item in OUTCOMES if item.debited_amount is not None] == expected
    assert len(expected) == 2
    assert OUTCOMES[-1].seats == []

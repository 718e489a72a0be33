"""The result of a cart."""

from .operations import AdjacentSeats, AnySeats, Cart, PurchaseLeg, SeatChoice, TicketId
from .views import Outcome


def count_seats(choice: SeatChoice) -> int:
    return choice.count if isinstance(choice, AnySeats | AdjacentSeats) else len(choice.numbers)


def list_cart_tickets(cart: Cart, outcome: Outcome) -> list[TicketId]:
    """Returns the tickets that `cart` has bought, in the order of its legs. There are none unless it is settled."""
    if outcome.status != "settled":
        return []
    events = [leg.event for leg in cart.legs if isinstance(leg, PurchaseLeg) for _ in range(count_seats(leg.seats))]
    return [TicketId(event, seat) for event, seat in zip(events, outcome.seats, strict=True)]

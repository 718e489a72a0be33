/** The result of a cart. */

import type { CartLeg, SeatChoice, TicketId } from "./operations.js";
import type { Outcome } from "./views.js";

export function countSeats(choice: SeatChoice): number {
  return "numbers" in choice ? choice.numbers.length : choice.count;
}

/** Returns the tickets that `cart` has bought, in the order of its legs. There are none unless it is settled. */
export function listCartTickets(cart: { legs: CartLeg[] }, outcome: Outcome): TicketId[] {
  if (outcome.status !== "settled") return [];
  const seats = [...outcome.seats];
  return cart.legs.flatMap((leg) =>
    leg.type === "purchase" ? seats.splice(0, countSeats(leg.seats)).map((seat) => ({ event: leg.event, seat })) : [],
  );
}

# A cheaper recall in transit counted as a full refund

**Found** by the tester of the finance fixes. A run of `refund-event --max-refund 100` left a recall in transit, and the holder gave the ticket away.
A run without the option then paid the premium with the money of another cancelled event, whose holder got `issuer_cannot_pay`.

**Cause.** The [previous fix](refund-reported-false-shortfall.md) counted a seat with any recall in transit as paid in full. That recall can fail, and then returns only what it carried.

**Fix.** A recall in transit lowers the face price and the premium that are owed only by its own `refund` and `premium`.

**Cost.** If the cheaper recall will succeed, the command asks for too much until it has arrived.

**Test.** `cheaper_recall_in_transit_leaves_the_rest_of_the_premium_owed`.

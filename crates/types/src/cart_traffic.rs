//! Draws carts and reserved listings on the scene of `sale_traffic`.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use crate::sale_traffic::SaleScene;
use crate::{AccountId, CartLeg, EventId, Operation, ProtocolVersion, SeatChoice};

impl SaleScene<'_> {
    /// Sometimes returns a sender and its operation. `seat_hold` is a hold that probably exists.
    ///
    /// A network that began under an older protocol draws no number here, so that its traffic stays as it was released.
    pub(crate) fn draw_cart_operation(
        &self,
        seat_hold: Option<&(AccountId, EventId, Vec<u32>)>,
        rng: &mut impl Rng,
    ) -> Option<(AccountId, Operation)> {
        if self.network.genesis.protocol_version < ProtocolVersion::V5 || !rng.random_bool(0.25) {
            return None;
        }
        let (&Self { event, ticket, face_price, .. }, holder) = (self, self.holder.0);
        // Half of the carts come from the account for which listings are reserved.
        let reserved_buyer = self.accounts[ticket.seat as usize % self.accounts.len()];
        if rng.random_bool(0.2) {
            let price = rng.random_range(0..=face_price / 2);
            return Some((holder, Operation::ListTicketForBuyer { ticket, price, buyer: reserved_buyer }));
        }
        let max_total = rng.random_range(2..6) * face_price;
        let build_purchase = |seller, event, seats| CartLeg::Purchase { seller, event, seats, max_total };
        let mut sender = if rng.random() { reserved_buyer } else { *self.accounts.choose(rng)? };
        let mut legs = Vec::new();
        if let Some((buyer, event, seats)) = seat_hold.filter(|_| rng.random_bool(0.3)) {
            sender = *buyer;
            legs.push(build_purchase(event.issuer, *event, SeatChoice::Held(seats.clone())));
        }
        for _ in 0..rng.random_range(1..4) {
            let leg = match rng.random_range(0..10) {
                0..4 => CartLeg::Payment {
                    to: *self.accounts.choose(rng)?,
                    amount: rng.random_range(0..face_price),
                },
                4..6 => build_purchase(holder, ticket.event, SeatChoice::Named(vec![ticket.seat])),
                _ => build_purchase(event.issuer, event, self.draw_choice(rng)),
            };
            legs.push(leg);
            if crate::cart::check_cart_form(&legs).is_err() {
                legs.pop();
            }
        }
        Some((sender, Operation::Cart { legs }))
    }
}

//! Draws the operations and reads of `docs/sales.md` on a few seats and accounts, so that they conflict often.

use mojave_crypto::SecretKey;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use crate::{
    AccountId, Amount, DrawSchedule, Entry, EventId, Network, Operation, OrderLimits, ProtocolVersion, Query,
    ReceiptBody, RefundPolicy, RequestKey, SaleRules, ScanPermit, SeatChoice, SeatSpan, Status, Step,
    TicketId,
};

/// What the caller's traffic has to act on.
pub struct SaleScene<'a> {
    pub network: &'a Network,
    pub now_ms: u64,
    pub event: EventId,
    /// The event's seats are below it.
    pub end_seat: u32,
    pub face_price: Amount,
    pub accounts: &'a [AccountId],
    pub ticket: TicketId,
    /// The probable holder of `ticket`, and its key.
    pub holder: (AccountId, &'a SecretKey),
}

/// The holds that probably exist, oldest first.
#[derive(Default)]
pub struct SaleTraffic {
    seat_holds: Vec<(AccountId, EventId, Vec<u32>)>,
    /// Each has the payee.
    funds_holds: Vec<(RequestKey, AccountId)>,
}

fn choose_recent<'a, T>(items: &'a [T], rng: &mut impl Rng) -> Option<&'a T> {
    items[items.len().saturating_sub(3)..].choose(rng)
}

impl SaleScene<'_> {
    pub fn draw_rules(&self, rng: &mut impl Rng) -> Operation {
        let rules = SaleRules {
            max_tickets_per_account: rng.random_bool(0.5).then(|| rng.random_range(2..40)),
            hold_ms: rng.random_bool(0.95).then(|| rng.random_range(0..2000)),
            presale_ends_at_ms: rng.random_bool(0.3).then_some(self.now_ms + 300),
            escrow_until_ms: rng.random_bool(0.8).then(|| self.now_ms + rng.random_range(0..600)),
            refund_policy: rng.random_bool(0.5).then_some(RefundPolicy::ResalePrice),
        };
        Operation::SetSaleRules { event_number: self.event.number, rules }
    }

    /// A network that began under an older protocol never gets one, so that its traffic stays as it was released.
    fn draw_limits(&self, rng: &mut impl Rng) -> Option<Operation> {
        (self.network.genesis.protocol_version >= ProtocolVersion::V5 && rng.random_bool(0.2)).then(|| {
            if rng.random_bool(0.4) {
                return self.draw_schedule(rng);
            }
            if rng.random_bool(0.2) {
                let (seats, resale_cap) = (self.draw_span(rng), self.face_price * rng.random_range(1..4));
                return Operation::SetResaleCap { event_number: self.event.number, seats, resale_cap };
            }
            let limits = OrderLimits {
                orders_per_s: rng.random_bool(0.6).then(|| rng.random_range(0..16)),
                max_holds_per_account: rng.random_bool(0.4).then(|| rng.random_range(0..4)),
            };
            Operation::SetOrderLimits { event_number: self.event.number, limits }
        })
    }

    /// A close cannot be postponed, so only the constant one lets an event have many schedules.
    fn draw_schedule(&self, rng: &mut impl Rng) -> Operation {
        let starts_at_ms = self.now_ms + rng.random_range(0..300);
        let closes_at_ms = if rng.random() {
            self.network.genesis.created_at_ms
        } else {
            self.now_ms + rng.random_range(0..100)
        };
        let schedule =
            DrawSchedule { closes_at_ms, starts_at_ms, ends_at_ms: starts_at_ms + rng.random_range(0..1500) };
        Operation::ScheduleDraw { event_number: self.event.number, schedule }
    }

    fn draw_span(&self, rng: &mut impl Rng) -> SeatSpan {
        SeatSpan {
            first_seat: rng.random_range(0..self.end_seat),
            seat_count: rng.random_range(0..=self.end_seat / 4),
        }
    }

    pub(crate) fn draw_choice(&self, rng: &mut impl Rng) -> SeatChoice {
        let count = rng.random_range(1..5);
        match rng.random_range(0..6) {
            0 => SeatChoice::Any(count),
            1 => SeatChoice::Named(vec![rng.random_range(0..self.end_seat)]),
            _ => SeatChoice::Adjacent { count, within: rng.random_bool(0.3).then(|| self.draw_span(rng)) },
        }
    }

    fn draw_issuer_operation(&self, account: AccountId, rng: &mut impl Rng) -> Operation {
        let event_number = self.event.number;
        match rng.random_range(0..10) {
            0..3 => self.draw_rules(rng),
            3 => Operation::AdmitAccounts {
                event_number,
                accounts: vec![account],
                is_admitted: rng.random_bool(0.8),
            },
            4..7 => Operation::UpdateSeats {
                event_number,
                seats: self.draw_span(rng),
                face_price: rng.random_bool(0.3).then_some(self.face_price / 2),
                opens_at_ms: rng.random_bool(0.3).then_some(self.now_ms + 200),
                is_withdrawn: rng.random_bool(0.6).then(|| rng.random_bool(0.4)),
            },
            7..9 => Operation::SetRows {
                event_number,
                first_seat: rng.random_range(0..self.end_seat) / 2,
                row_lengths: (0..6).map(|_| rng.random_range(1..12)).collect(),
            },
            _ => Operation::ReleaseEscrow { event_number },
        }
    }

    pub fn draw_query(&self, rng: &mut impl Rng) -> Query {
        let (event, account) = (self.event, self.accounts[rng.random_range(0..self.accounts.len())]);
        match rng.random_range(0..4) {
            0 if account < self.holder.0 => Query::OrderLimits(event),
            0 => Query::Sale(event),
            1 if account < self.holder.0 && self.network.genesis.protocol_version >= ProtocolVersion::V5 => {
                Query::Draw { event, account }
            }
            1 => Query::Buyer { event, account },
            2 => match rng.random_range(0..self.end_seat) {
                seat if seat % 2 == 0 => Query::SeatMap { event, first_seat: seat / 4, limit: 100 },
                seat => Query::Availability { event, page: (seat % 16 == 15).into() },
            },
            _ => Query::Reserves(if rng.random() { account } else { event.issuer }),
        }
    }
}

impl SaleTraffic {
    pub fn observe_entry(&mut self, entry: &Entry) {
        match (&entry.step, entry.status) {
            (Step::Receipt(ReceiptBody::SeatHold { event, .. }), Status::Settled) => {
                self.seat_holds.push((entry.key.account, *event, entry.seats.clone()));
            }
            (Step::Request { operation: Operation::HoldFunds { to, .. }, .. }, Status::Settled) => {
                self.funds_holds.push((entry.key, *to));
            }
            _ => {}
        }
    }

    /// Returns a sender and its operation.
    pub fn draw_operation(&self, scene: &SaleScene<'_>, rng: &mut impl Rng) -> (AccountId, Operation) {
        if let Some(choice) = scene.draw_cart_operation(self.seat_holds.last(), rng) {
            return choice;
        }
        let SaleScene {
            network,
            now_ms,
            event,
            face_price,
            accounts,
            ticket,
            holder: (holder, holder_key),
            ..
        } = *scene;
        let [sender, other] = [(); 2].map(|()| accounts[rng.random_range(0..accounts.len())]);
        let (max_total, amount) = (rng.random_range(2..6) * face_price, rng.random_range(0..3) * face_price);
        let seat_hold = choose_recent(&self.seat_holds, rng).cloned();
        match (rng.random_range(0..100), seat_hold, choose_recent(&self.funds_holds, rng)) {
            (0..14, Some((buyer, event, seats)), _) => (
                buyer,
                Operation::Purchase {
                    seller: event.issuer,
                    event,
                    seats: SeatChoice::Held(seats),
                    max_total,
                },
            ),
            (14..20, Some((buyer, event, seats)), _) => (buyer, Operation::ReleaseSeats { event, seats }),
            (0..40, ..) => (sender, Operation::HoldSeats { event, seats: scene.draw_choice(rng), max_total }),
            (40..46, ..) => (
                sender,
                Operation::Purchase { seller: event.issuer, event, seats: scene.draw_choice(rng), max_total },
            ),
            (46..54, _, Some(&(key, payee))) => {
                (payee, Operation::CaptureFunds { payer: key.account, hold: key.id, amount })
            }
            (46..62, ..) => (
                sender,
                Operation::HoldFunds { to: other, amount, until_ms: now_ms + rng.random_range(0..2000) },
            ),
            (62..68, ..) => {
                let scanner = if rng.random_bool(0.9) { sender } else { other };
                let permit =
                    ScanPermit { holder, ticket, scanner, expires_at_ms: now_ms + rng.random_range(0..1000) };
                (sender, Operation::ScanTicket { token: Box::new(permit.sign(network, holder_key)), gate: 7 })
            }
            (68..72, ..) => (holder, Operation::RepriceListing { ticket, price: amount }),
            (72..80, ..) => (
                ticket.event.issuer,
                Operation::RecallTicket { ticket, holder, refund: amount, premium: amount % 7 },
            ),
            _ => (
                event.issuer,
                scene.draw_limits(rng).unwrap_or_else(|| scene.draw_issuer_operation(other, rng)),
            ),
        }
    }
}

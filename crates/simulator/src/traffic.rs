//! Draws requests and reads of every kind on a few accounts, so that they conflict often.

use std::collections::BTreeMap;

use mojave_crypto::SecretKey;
use mojave_types::testing::{SaleScene, SaleTraffic, derive_key};
use mojave_types::{
    AccountId, Entry, EventId, Micros, Network, Operation, PayoutBatchId, PayoutSlot, ProtocolVersion, Query,
    Reference, ReferenceId, Request, RequestId, RequestKey, SeatChoice, SeatRange, SignedRequest, Status,
    TicketId, TicketTerms, list_cart_tickets,
};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha20Rng;

use crate::control_traffic::draw_control_request;
use crate::setup::{ACCOUNT_COUNT, get_account_id, get_key_name, get_recovery_key_name};

/// The first accounts issue one event each.
const ISSUER_COUNT: usize = 2;
const SEAT_COUNT: u32 = 8;
const FACE_PRICE: u64 = 100;
/// The last accounts also rotate keys and freeze.
const FIRST_ROTATING_ACCOUNT: usize = ACCOUNT_COUNT - 2;

pub struct Traffic {
    rng: ChaCha20Rng,
    /// Whether some ids are dated before the watermark or in the future.
    dates_ids_freely: bool,
    sent: Vec<SignedRequest>,
    /// The probable holder of each sold ticket, as an account index.
    holders: BTreeMap<TicketId, usize>,
    listed: Vec<(TicketId, usize)>,
    key_generations: [usize; ACCOUNT_COUNT],
    sales: SaleTraffic,
}

fn find_account_index(id: AccountId) -> Option<usize> {
    (0..ACCOUNT_COUNT).find(|index| get_account_id(*index) == id)
}

/// Returns one of a few slots, so that indexes and manifests conflict.
fn derive_payout_slot(seed: u64) -> PayoutSlot {
    PayoutSlot {
        batch: PayoutBatchId::default(),
        index: (seed % 8 * 100) as u32,
        manifest_hash: seed / 8 % 2,
        base_checksum: seed / 16 % 3,
        payment_hash: 1,
    }
}

/// Gives three in eight requests one of a few references, most of them unique, so that they conflict.
fn derive_reference(network: &Network, seed: u8) -> Option<Reference> {
    let reference = Reference {
        id: ReferenceId([seed / 8 % 2; 16]),
        code: (seed / 16 % 2).into(),
        is_unique: !seed.is_multiple_of(8),
    };
    (network.genesis.protocol_version >= ProtocolVersion::V5 && seed % 8 < 3).then_some(reference)
}

impl Traffic {
    pub fn new(dates_ids_freely: bool, rng: ChaCha20Rng) -> Self {
        Self {
            rng,
            dates_ids_freely,
            sent: Vec::new(),
            holders: BTreeMap::new(),
            listed: Vec::new(),
            key_generations: [0; ACCOUNT_COUNT],
            sales: SaleTraffic::default(),
        }
    }

    /// Learns from the final `entry` of `request` who holds which ticket and key.
    pub fn observe_outcome(&mut self, request: &Request, entry: &Entry) {
        self.sales.observe_entry(entry);
        let Some(sender) =
            find_account_index(request.key.account).filter(|_| entry.status == Status::Settled)
        else {
            return;
        };
        match request.operation {
            Operation::Purchase { event, .. } => {
                self.holders.extend(entry.seats.iter().map(|seat| (TicketId { event, seat: *seat }, sender)));
            }
            Operation::TransferTicket { ticket, to } => {
                self.holders.extend(find_account_index(to).map(|index| (ticket, index)))
            }
            Operation::Cart { ref legs } => self
                .holders
                .extend(list_cart_tickets(legs, &entry.seats).into_iter().map(|ticket| (ticket, sender))),
            Operation::ListTicket { ticket, .. } | Operation::ListTicketForBuyer { ticket, .. } => {
                self.listed.push((ticket, sender))
            }
            Operation::RotateKey { .. } => self.key_generations[sender] = 1,
            Operation::OpenAccount { .. }
            | Operation::Transfer { .. }
            | Operation::Payout { .. }
            | Operation::IssueTickets { .. }
            | Operation::CancelListing { .. }
            | Operation::RedeemTicket { .. }
            | Operation::CancelEvent { .. }
            | Operation::RefundTicket { .. }
            | Operation::FreezeAccount
            | Operation::OpenControlledAccount { .. }
            | Operation::AcceptController
            | Operation::DebitAccount { .. }
            | Operation::ControlAccount { .. }
            | Operation::UnfreezeAccount
            | Operation::ScanTicket { .. }
            | Operation::RepriceListing { .. }
            | Operation::SetSaleRules { .. }
            | Operation::AdmitAccounts { .. }
            | Operation::UpdateSeats { .. }
            | Operation::SetResaleCap { .. }
            | Operation::SetRows { .. }
            | Operation::HoldSeats { .. }
            | Operation::ReleaseSeats { .. }
            | Operation::HoldFunds { .. }
            | Operation::CaptureFunds { .. }
            | Operation::RecallTicket { .. }
            | Operation::ReleaseEscrow { .. }
            | Operation::SetOrderLimits { .. }
            | Operation::ScheduleDraw { .. } => {}
        }
    }

    /// Returns an account that sometimes does not exist, unless the registrar has opened it.
    fn draw_recipient(&mut self) -> AccountId {
        get_account_id(self.rng.random_range(0..ACCOUNT_COUNT + 2))
    }

    fn draw_event(&mut self) -> EventId {
        EventId { issuer: get_account_id(self.rng.random_range(0..ISSUER_COUNT)), number: 0 }
    }

    fn draw_ticket(&mut self) -> (TicketId, usize) {
        let known: Vec<_> = self.holders.iter().map(|(ticket, holder)| (*ticket, *holder)).collect();
        known
            .choose(&mut self.rng)
            .copied()
            .unwrap_or_else(|| (TicketId { event: self.draw_event(), seat: 0 }, 0))
    }

    fn draw_purchase(&mut self) -> Operation {
        let max_total = self.rng.random_range(90..400);
        if let Some((ticket, holder)) =
            self.listed.choose(&mut self.rng).copied().filter(|_| self.rng.random_bool(0.5))
        {
            let seats = SeatChoice::Named(vec![ticket.seat]);
            return Operation::Purchase {
                seller: get_account_id(holder),
                event: ticket.event,
                seats,
                max_total,
            };
        }
        let (event, seat) = (self.draw_event(), self.rng.random_range(0..SEAT_COUNT));
        let seats = match self.rng.random_range(0..4) {
            0 => SeatChoice::Any(self.rng.random_range(1..3)),
            1 => SeatChoice::Named(vec![seat, seat + 1]),
            _ => SeatChoice::Named(vec![seat]),
        };
        Operation::Purchase { seller: event.issuer, event, seats, max_total }
    }

    fn build_issue(first_seat: u32) -> Operation {
        let terms = TicketTerms { face_price: FACE_PRICE, royalty_bps: 1000, resale_cap: 200 };
        Operation::IssueTickets {
            event_number: 0,
            range: SeatRange { first_seat, seat_count: SEAT_COUNT, terms, opens_at_ms: 0 },
        }
    }

    /// Returns the index of a sender and its operation.
    fn draw_operation(&mut self) -> (usize, Operation) {
        let sender = self.rng.random_range(0..ACCOUNT_COUNT);
        let issuer = sender % ISSUER_COUNT;
        let rotating = FIRST_ROTATING_ACCOUNT + sender % 2;
        let (ticket, holder) = self.draw_ticket();
        match self.rng.random_range(0..100) {
            _ if self.sent.len() < ISSUER_COUNT => (self.sent.len(), Self::build_issue(0)),
            0..30 => (
                sender,
                Operation::Transfer { to: self.draw_recipient(), amount: self.rng.random_range(0..1500) },
            ),
            30..58 => (sender, self.draw_purchase()),
            58..68 => (holder, Operation::ListTicket { ticket, price: self.rng.random_range(50..220) }),
            68..70 => (holder, Operation::CancelListing { ticket }),
            70..79 => (holder, Operation::TransferTicket { ticket, to: self.draw_recipient() }),
            79..82 => (holder, Operation::RedeemTicket { ticket }),
            82..89 => (holder, Operation::RefundTicket { ticket }),
            89..92 => (issuer, Operation::CancelEvent { event_number: 0 }),
            92..94 => (issuer, Self::build_issue(self.rng.random_range(0..2 * SEAT_COUNT))),
            94..96 => (
                rotating,
                Operation::RotateKey {
                    key: derive_key(&get_key_name(rotating, 1)).public_key(),
                    recovery_key: None,
                },
            ),
            96..98 => (rotating, Operation::FreezeAccount),
            _ => (rotating, Operation::UnfreezeAccount),
        }
    }

    fn is_sale_turn(&mut self, network: &Network) -> bool {
        network.genesis.protocol_version >= ProtocolVersion::V3 && self.rng.random_bool(0.3)
    }

    /// Calls `draw` on the sale of one of the events.
    fn draw_for_sale<T>(
        &mut self,
        network: &Network,
        now: Micros,
        draw: impl FnOnce(&SaleTraffic, &SaleScene<'_>, &mut ChaCha20Rng) -> T,
    ) -> T {
        let (event, (ticket, holder)) = (self.draw_event(), self.draw_ticket());
        let scene = SaleScene {
            network,
            now_ms: now / 1000,
            event,
            end_seat: 2 * SEAT_COUNT,
            face_price: FACE_PRICE,
            accounts: &Vec::from_iter((0..ACCOUNT_COUNT).map(get_account_id)),
            ticket,
            holder: (get_account_id(holder), &self.choose_key(holder)),
        };
        draw(&self.sales, &scene, &mut self.rng)
    }

    /// Returns an operation of `docs/sales.md`. The first ones set rules, without which no seat is held.
    fn draw_sale_operation(&mut self, network: &Network, now: Micros) -> (usize, Operation) {
        let sets_rules = self.sent.len() < 5 * ISSUER_COUNT;
        let (sender, operation) = self.draw_for_sale(network, now, |sales, scene, rng| {
            if sets_rules {
                (scene.event.issuer, scene.draw_rules(rng))
            } else {
                sales.draw_operation(scene, rng)
            }
        });
        (find_account_index(sender).unwrap_or(0), operation)
    }

    fn choose_key(&mut self, sender: usize) -> SecretKey {
        let uses_recovery_key = sender >= FIRST_ROTATING_ACCOUNT && self.rng.random_bool(0.3);
        derive_key(&if uses_recovery_key {
            get_recovery_key_name(sender)
        } else {
            get_key_name(sender, self.key_generations[sender])
        })
    }

    /// Returns the bytes of an earlier request.
    pub fn draw_resend(&mut self) -> Option<SignedRequest> {
        self.sent.choose(&mut self.rng).cloned()
    }

    pub fn draw_request(&mut self, network: &Network, now: Micros) -> SignedRequest {
        let kind = if self.sent.len() < ISSUER_COUNT { u32::MAX } else { self.rng.random_range(0..100) };
        if kind < 15
            && let Some(resend) = self.draw_resend()
        {
            return resend;
        }
        let is_sale = kind != u32::MAX && self.is_sale_turn(network);
        let (sender, mut operation) =
            if is_sale { self.draw_sale_operation(network, now) } else { self.draw_operation() };
        if let Operation::Transfer { to, amount } = operation
            && amount % 5 == 0
            && network.genesis.protocol_version >= ProtocolVersion::V3
        {
            operation = Operation::Payout { to, amount, slot: derive_payout_slot(amount / 5) };
        }
        let mut key =
            RequestKey { account: get_account_id(sender), id: RequestId::new(now / 1000, self.rng.random()) };
        let mut secret_key = self.choose_key(sender);
        let mut expires_at_ms = None;
        match kind {
            15..20 => {
                key = self
                    .sent
                    .iter()
                    .rev()
                    .map(|sent| sent.request.key)
                    .find(|old| old.account == key.account)
                    .unwrap_or(key)
            }
            20..25 => expires_at_ms = Some(now / 1000 + self.rng.random_range(0..300)),
            25..27 => secret_key = derive_key("stranger"),
            27..31 => {
                let account = self.draw_recipient();
                operation =
                    Operation::OpenAccount { account, key: secret_key.public_key(), recovery_key: None };
                (key.account, secret_key) = (network.genesis.registrar, derive_key("registrar"));
            }
            88..100 if network.genesis.protocol_version >= ProtocolVersion::V5 => {
                (key.account, secret_key, operation) = draw_control_request(network, &mut self.rng);
            }
            35..43 if self.dates_ids_freely => {
                let parameters = &network.genesis.parameters;
                let oldest_ms = now / 1000 - 2 * parameters.record_retention_ms;
                let time_ms = self.rng.random_range(oldest_ms..now / 1000 + 2 * parameters.max_id_lead_ms);
                key.id = RequestId::new(time_ms, self.rng.random());
            }
            _ => {}
        }
        // The sale's setup and the rare operations would seldom pass a claimed reference.
        let reference = derive_reference(network, key.id.0[15]).map(|reference| Reference {
            is_unique: reference.is_unique && operation.get_counterparty().is_some(),
            ..reference
        });
        if let (Some(Reference { is_unique: true, code, .. }), Operation::Transfer { to, amount }) =
            (reference, &mut operation)
        {
            // Equal operations recur, and one recipient does not exist at first.
            (*to, *amount) = (get_account_id(ACCOUNT_COUNT - usize::from(code)), 100);
        }
        let mut signed = Request { key, expires_at_ms, reference, operation }.sign(network, &secret_key);
        if kind == 31 {
            // The mutating client changes at most 8 adjacent bytes, so it cannot restore both. The history lacks its
            // frames, and the checker would report a restored request as unsigned.
            signed.signature.0[40] ^= 1;
            signed.signature.0[52] ^= 1;
        }
        self.sent.push(signed.clone());
        signed
    }

    pub fn draw_query(&mut self, network: &Network, now: Micros) -> Query {
        if self.is_sale_turn(network) {
            return self.draw_for_sale(network, now, |_, scene, rng| scene.draw_query(rng));
        }
        let (ticket, holder) = self.draw_ticket();
        match self.rng.random_range(0..10) {
            0 => Query::Ticket { holder: get_account_id(holder), ticket },
            1 => Query::Event(ticket.event),
            2 => Query::Tickets { holder: get_account_id(holder), after: None, limit: 100 },
            3 if network.genesis.protocol_version >= ProtocolVersion::V5 => {
                let (id, code) = (ReferenceId([holder as u8 % 2; 16]), ticket.seat as u16 % 2);
                Query::ReferenceClaim { sender: self.draw_recipient(), id, code }
            }
            4 if network.genesis.protocol_version >= ProtocolVersion::V5 => {
                Query::AccountControls(self.draw_recipient())
            }
            _ => Query::Account(self.draw_recipient()),
        }
    }
}

/// Returns whether `unknown_key` is a possible answer: a stranger signed, or the account may have rotated its key.
pub fn may_have_unknown_key(signed: &SignedRequest) -> bool {
    signed.public_key == derive_key("stranger").public_key()
        || find_account_index(signed.request.key.account).is_some_and(|index| index >= FIRST_ROTATING_ACCOUNT)
}

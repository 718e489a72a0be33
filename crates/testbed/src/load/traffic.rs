//! Turns arrivals into operations according to the mixes of a workload.

mod carts;
mod checkouts;
mod draws;

use std::collections::BTreeMap;
use std::sync::OnceLock;

use mojave_types::{
    AccountId, Amount, BUCKET_COUNT, BucketId, DERIVED_TICKET_TERMS, EventId, Operation, Population,
    SeatChoice, TicketId,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use self::draws::WalletSet;
use super::checkout_report::RemainingHold;
use super::draw_queues::DrawQueue;
use super::sampling::{Arrival, Permutation, RankSampler, draw_weighted};
use crate::workload::{Phase, Promoter, Workload};

const RESALE_PRICE: Amount = 6000;
const MIN_BOT_SHARE: f64 = 1e-12;
/// The draws from which the load per bucket is estimated.
const LOAD_SAMPLE_COUNT: usize = 50_000;

/// The sender of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Actor {
    /// A wallet's rank in the Zipf distribution.
    Wallet(u32),
    /// An index of `Population::promoter_accounts`.
    Promoter(u32),
    /// An index among the wallets of bots, which follow all others.
    Bot(u32),
}

/// A ticket whose owner the generator knows from a settled request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    promoter_index: u32,
    issuer_index: u32,
    seat: u32,
    holder_rank: u32,
}

/// How a request changes the known tickets if it settles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TicketEffect {
    None,
    Hold(Holding),
    List(Holding),
    /// The seats are on hold. `Holding::seat` is not known yet.
    Checkout(Holding),
    /// Like `Hold`, for the purchase that ends a checkout.
    Confirm(Holding, RemainingHold),
    /// Like `None`, for the release that ends a checkout.
    Release(RemainingHold),
}

#[derive(Clone, Debug)]
pub struct Write {
    pub sender: Actor,
    pub operation: Operation,
    pub effect: TicketEffect,
}

#[derive(Clone, Debug)]
pub enum Action {
    Write { write: Write, is_background: bool },
    Read(AccountId),
}

/// The accounts and distributions of a workload. All generator threads share it.
pub struct TrafficModel {
    pub workload: Workload,
    pub population: Population,
    /// Each is set once its draw has a seed.
    pub draw_queues: BTreeMap<EventId, OnceLock<DrawQueue>>,
    ordering_wallets: WalletSet,
    wallet_ranks: RankSampler,
    wallet_permutation: Permutation,
    /// Indexed by promoter.
    ticket_permutations: Vec<Permutation>,
    first_account_indexes: Vec<u32>,
    /// Indexed by phase, then by promoter: the shares at the start and at the end, and the ticket ranks.
    promoter_phases: Vec<Vec<((f64, f64), RankSampler)>>,
}

impl TrafficModel {
    pub fn new(workload: &Workload) -> Self {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(!workload.seed);
        let wallets = workload.population;
        let promoters = &workload.promoters;
        let describe_phase = |phase: &Phase| {
            let describe = |promoter: &Promoter| {
                (
                    phase.get_shares(&promoter.name),
                    RankSampler::new(promoter.tickets, phase.ticket_zipf_exponent),
                )
            };
            promoters.iter().map(describe).collect()
        };
        let population = workload.build_population();
        Self {
            draw_queues: workload
                .list_draws(&population)
                .map(|(event, ..)| (event, OnceLock::new()))
                .collect(),
            ordering_wallets: WalletSet::new(population.wallet_count as usize),
            population,
            wallet_ranks: RankSampler::new(wallets.wallets, wallets.zipf_exponent),
            wallet_permutation: Permutation::new(wallets.wallets, &mut rng),
            ticket_permutations: promoters
                .iter()
                .map(|item| Permutation::new(item.tickets, &mut rng))
                .collect(),
            first_account_indexes: (0..promoters.len())
                .map(|index| workload.get_account_range(index).start as u32)
                .collect(),
            promoter_phases: workload.phases.iter().map(describe_phase).collect(),
            workload: workload.clone(),
        }
    }

    pub fn get_account(&self, actor: Actor) -> AccountId {
        match actor {
            Actor::Wallet(rank) => self.population.get_wallet_id(self.wallet_permutation.apply(rank)),
            Actor::Promoter(index) => self.population.get_promoter_id(index as usize),
            Actor::Bot(index) => self.population.get_wallet_id(self.workload.population.wallets + index),
        }
    }

    /// `wallet` must be a wallet of the population. Their ids ascend with their indexes.
    pub fn is_bot(&self, wallet: AccountId) -> bool {
        wallet >= self.get_account(Actor::Bot(0))
    }

    pub fn get_first_bucket(&self, promoter_index: usize) -> BucketId {
        self.population.promoter_accounts[self.first_account_indexes[promoter_index] as usize].bucket
    }

    /// Iterates over the shares of the promoters at `arrival`.
    pub fn list_shares(&self, arrival: Arrival) -> impl Iterator<Item = f64> {
        let promoters = self.promoter_phases[arrival.phase_index].iter();
        promoters.map(move |((start, end), _)| start + (end - start) * arrival.progress)
    }

    /// Returns, per bucket, a number proportional to the requests that touch it at `time_s`.
    pub fn estimate_bucket_loads(&self, time_s: f64) -> Vec<u32> {
        let arrival = Arrival::locate(&self.workload.phases, time_s);
        let mut traffic = Traffic::new(self, self.workload.seed);
        let mut loads = vec![0; BUCKET_COUNT];
        for _ in 0..LOAD_SAMPLE_COUNT {
            let mut count_account = |account: AccountId| loads[account.bucket().index()] += 1;
            match traffic.draw_unqueued_action(arrival) {
                Action::Write { write: Write { sender, operation, .. }, .. } => {
                    count_account(self.get_account(sender));
                    let later_legs = operation.get_legs().iter().skip(1).map(|leg| leg.get_account());
                    operation.get_counterparty().into_iter().chain(later_legs).for_each(count_account);
                }
                Action::Read(account) => count_account(account),
            }
        }
        loads
    }

    fn get_ticket(&self, holding: Holding) -> TicketId {
        let issuer = self.get_account(Actor::Promoter(holding.issuer_index));
        TicketId { event: EventId { issuer, number: 0 }, seat: holding.seat }
    }
}

/// The random state and the known tickets of one generator thread.
pub struct Traffic<'a> {
    model: &'a TrafficModel,
    pub rng: SmallRng,
    /// Indexed by promoter.
    held: Vec<Vec<Holding>>,
    listed: Vec<Holding>,
    /// Transfers drawn in place of an operation that had no ticket.
    pub substitution_count: u64,
    /// The accounts whose first primary order came from this thread.
    pub ordering_fan_count: u64,
    pub ordering_bot_count: u64,
}

fn take_random(holdings: &mut Vec<Holding>, rng: &mut SmallRng) -> Option<Holding> {
    (!holdings.is_empty()).then(|| holdings.swap_remove(rng.random_range(0..holdings.len())))
}

impl<'a> Traffic<'a> {
    pub fn new(model: &'a TrafficModel, seed: u64) -> Self {
        let held = vec![Vec::new(); model.workload.promoters.len()];
        Self {
            model,
            rng: SmallRng::seed_from_u64(seed),
            held,
            listed: Vec::new(),
            substitution_count: 0,
            ordering_fan_count: 0,
            ordering_bot_count: 0,
        }
    }

    pub fn apply_effect(&mut self, effect: TicketEffect) {
        match effect {
            TicketEffect::None | TicketEffect::Checkout(_) | TicketEffect::Release(_) => {}
            TicketEffect::Hold(holding) | TicketEffect::Confirm(holding, _) => {
                self.held[holding.promoter_index as usize].push(holding)
            }
            TicketEffect::List(holding) => self.listed.push(holding),
        }
    }

    /// Iterates over the owners of the known tickets.
    pub fn list_holders(&self) -> impl Iterator<Item = AccountId> {
        let holdings = self.listed.iter().chain(self.held.iter().flatten());
        holdings.map(|holding| self.model.get_account(Actor::Wallet(holding.holder_rank)))
    }

    pub fn draw_action(&mut self, arrival: Arrival) -> Action {
        match self.draw_unqueued_action(arrival) {
            Action::Write { write, is_background } => {
                Action::Write { write: self.assign_buyer(write, arrival), is_background }
            }
            read @ Action::Read(_) => read,
        }
    }

    fn draw_unqueued_action(&mut self, arrival: Arrival) -> Action {
        let mut point: f64 = self.rng.random();
        let promoter_index = self.model.list_shares(arrival).position(|share| {
            point -= share;
            point < 0.0
        });
        let write = match promoter_index {
            Some(promoter_index) => self.draw_promoter_write(arrival.phase_index, promoter_index),
            None => {
                let weights = self.model.workload.phases[arrival.phase_index].background_mix.get_weights();
                match draw_weighted(&weights, &mut self.rng) {
                    0 => Some(self.draw_transfer()),
                    1 => self.draw_resale_step(),
                    2 => self.take_any_ticket().map(|holding| self.draw_ticket_transfer(holding)),
                    4 => Some(self.draw_split_payment()),
                    _ => return Action::Read(self.draw_wallet().1),
                }
            }
        };
        let write = write.unwrap_or_else(|| {
            self.substitution_count += 1;
            self.draw_transfer()
        });
        Action::Write { write, is_background: promoter_index.is_none() }
    }

    /// Returns a rank and its account.
    fn draw_wallet(&mut self) -> (u32, AccountId) {
        let rank = self.model.wallet_ranks.draw_rank(&mut self.rng);
        (rank, self.model.get_account(Actor::Wallet(rank)))
    }

    fn draw_sender(&mut self) -> Actor {
        Actor::Wallet(self.model.wallet_ranks.draw_rank(&mut self.rng))
    }

    pub fn draw_transfer(&mut self) -> Write {
        create_transfer(self.draw_sender(), self.draw_wallet().1, self.rng.random_range(1..=500))
    }

    fn draw_promoter_write(&mut self, phase_index: usize, promoter_index: usize) -> Option<Write> {
        let model = self.model;
        let promoter = &model.workload.promoters[promoter_index];
        let first_account = model.first_account_indexes[promoter_index];
        let account = Actor::Promoter(first_account + self.rng.random_range(0..promoter.accounts));
        match draw_weighted(&model.workload.phases[phase_index].promoter_mix.get_weights(), &mut self.rng) {
            0 => (promoter.tickets > 0).then(|| self.draw_primary_purchase(phase_index, promoter_index)),
            1 => {
                let amount = self.rng.random_range(100..=1500);
                Some(create_transfer(self.draw_sender(), model.get_account(account), amount))
            }
            2 => Some(create_transfer(account, self.draw_wallet().1, DERIVED_TICKET_TERMS.face_price)),
            4 => self.draw_hold(promoter_index),
            5 => self.draw_cart(phase_index, promoter_index),
            _ => take_random(&mut self.held[promoter_index], &mut self.rng).map(|holding| Write {
                sender: Actor::Wallet(holding.holder_rank),
                operation: Operation::RedeemTicket { ticket: model.get_ticket(holding) },
                effect: TicketEffect::None,
            }),
        }
    }

    /// Returns an unsold seat or a sold one, by its popularity. The promoter must have tickets.
    fn draw_seat(&mut self, phase_index: usize, promoter_index: usize) -> Holding {
        let model = self.model;
        let account_count = model.workload.promoters[promoter_index].accounts;
        let rank = model.promoter_phases[phase_index][promoter_index].1.draw_rank(&mut self.rng);
        let ticket_index = model.ticket_permutations[promoter_index].apply(rank);
        Holding {
            promoter_index: promoter_index as u32,
            issuer_index: model.first_account_indexes[promoter_index] + ticket_index % account_count,
            seat: ticket_index / account_count,
            holder_rank: 0,
        }
    }

    fn draw_primary_purchase(&mut self, phase_index: usize, promoter_index: usize) -> Write {
        let holding = self.draw_seat(phase_index, promoter_index);
        self.draw_purchase(holding, Actor::Promoter(holding.issuer_index), DERIVED_TICKET_TERMS.face_price)
    }

    /// Chooses among the promoters with tickets by their shares, or evenly if those are all 0.
    fn draw_selling_promoter(&mut self, arrival: Arrival) -> usize {
        let workload = &self.model.workload;
        let weights: Vec<f64> = (self.model.list_shares(arrival).zip(&workload.promoters))
            .map(|(share, promoter)| if promoter.tickets > 0 { share.max(MIN_BOT_SHARE) } else { 0.0 })
            .collect();
        draw_weighted(&weights, &mut self.rng)
    }

    pub fn draw_event(&mut self, arrival: Arrival) -> EventId {
        let promoter_index = self.draw_selling_promoter(arrival);
        let promoter = &self.model.workload.promoters[promoter_index];
        // An account without a ticket has no event.
        let offset = self.rng.random_range(0..promoter.accounts.min(promoter.tickets));
        let issuer = Actor::Promoter(self.model.first_account_indexes[promoter_index] + offset);
        EventId { issuer: self.model.get_account(issuer), number: 0 }
    }

    pub fn draw_bot_purchase(&mut self, arrival: Arrival) -> Write {
        let (workload, promoter_index) = (&self.model.workload, self.draw_selling_promoter(arrival));
        let sender = Actor::Bot(self.rng.random_range(0..workload.phases[arrival.phase_index].bot_accounts));
        let operation = self.draw_primary_purchase(arrival.phase_index, promoter_index).operation;
        self.assign_buyer(Write { sender, operation, effect: TicketEffect::None }, arrival)
    }

    fn draw_purchase(&mut self, holding: Holding, seller: Actor, max_total: Amount) -> Write {
        let holder_rank = self.model.wallet_ranks.draw_rank(&mut self.rng);
        let ticket = self.model.get_ticket(holding);
        Write {
            sender: Actor::Wallet(holder_rank),
            operation: Operation::Purchase {
                seller: self.model.get_account(seller),
                event: ticket.event,
                seats: SeatChoice::Named(vec![ticket.seat]),
                max_total,
            },
            effect: TicketEffect::Hold(Holding { holder_rank, ..holding }),
        }
    }

    /// Buys a ticket whose listing has settled, or else lists one. Each arrival thus stays one request.
    fn draw_resale_step(&mut self) -> Option<Write> {
        if let Some(holding) = take_random(&mut self.listed, &mut self.rng) {
            return Some(self.draw_purchase(holding, Actor::Wallet(holding.holder_rank), RESALE_PRICE));
        }
        self.take_any_ticket().map(|holding| Write {
            sender: Actor::Wallet(holding.holder_rank),
            operation: Operation::ListTicket { ticket: self.model.get_ticket(holding), price: RESALE_PRICE },
            effect: TicketEffect::List(holding),
        })
    }

    fn take_any_ticket(&mut self) -> Option<Holding> {
        let counts: Vec<f64> = self.held.iter().map(|holdings| holdings.len() as f64).collect();
        take_random(self.held.get_mut(draw_weighted(&counts, &mut self.rng))?, &mut self.rng)
    }

    fn draw_ticket_transfer(&mut self, holding: Holding) -> Write {
        let (holder_rank, to) = self.draw_wallet();
        Write {
            sender: Actor::Wallet(holding.holder_rank),
            operation: Operation::TransferTicket { ticket: self.model.get_ticket(holding), to },
            effect: TicketEffect::Hold(Holding { holder_rank, ..holding }),
        }
    }

    /// Returns two writes of one sender that spend one ticket twice, or together exceed the initial balance.
    pub fn draw_conflicting_pair(&mut self) -> [Write; 2] {
        if let Some(holding) = self.rng.random_bool(0.5).then(|| self.take_any_ticket()).flatten() {
            return [(); 2].map(|()| self.draw_ticket_transfer(holding));
        }
        // The wallets are uniform, because a busy one would soon be too poor for its ordinary traffic.
        let population = self.model.workload.population;
        let [sender, first, second] =
            [(); 3].map(|()| Actor::Wallet(self.rng.random_range(0..population.wallets)));
        let amount = population.initial_balance / 5 * 3;
        [(first, amount + 1), (second, amount + 2)]
            .map(|(to, amount)| create_transfer(sender, self.model.get_account(to), amount))
    }
}

fn create_transfer(sender: Actor, to: AccountId, amount: Amount) -> Write {
    Write { sender, operation: Operation::Transfer { to, amount }, effect: TicketEffect::None }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_model() -> TrafficModel {
        TrafficModel::new(&Workload::parse(include_str!("../../../../workloads/fault-storm.toml")).unwrap())
    }

    #[test]
    fn operations_follow_the_mixes_once_tickets_have_settled() {
        let model = create_model();
        let mut traffic = Traffic::new(&model, 1);
        // Reads, transfers, primary purchases, listings and resale purchases, ticket transfers, redemptions.
        let mut counts = [0.0_f64; 6];
        for _ in 0..100_000 {
            let Action::Write { write, .. } =
                traffic.draw_action(Arrival::locate(&model.workload.phases, 1.0))
            else {
                counts[0] += 1.0;
                continue;
            };
            traffic.apply_effect(write.effect);
            counts[match write.operation {
                Operation::Transfer { .. } => 1,
                Operation::Purchase { max_total: 5000, .. } => 2,
                Operation::Purchase { max_total: 6000, .. } | Operation::ListTicket { price: 6000, .. } => 3,
                Operation::TransferTicket { .. } => 4,
                Operation::RedeemTicket { .. } => 5,
                other => panic!("unexpected {other:?}"),
            }] += 1.0;
        }
        for (count, expected) in
            counts.into_iter().zip([12_000.0_f64, 56_000.0, 22_000.0, 3000.0, 3000.0, 4000.0])
        {
            assert!((count - expected).abs() < 4.0 * expected.sqrt(), "{counts:?}");
        }
    }

    #[test]
    fn only_the_wallets_of_bots_count_as_bots() {
        let model = create_model();
        let is_bot = |actor| model.is_bot(model.get_account(actor));
        assert!(!(0..model.workload.population.wallets).map(Actor::Wallet).any(is_bot));
        assert!((0..10_000).map(Actor::Bot).all(is_bot));
    }

    #[test]
    fn operations_without_a_settled_ticket_become_transfers() {
        let model = create_model();
        let mut traffic = Traffic::new(&model, 1);
        for _ in 0..10_000 {
            if let Action::Write { write, .. } =
                traffic.draw_action(Arrival::locate(&model.workload.phases, 1.0))
            {
                assert!(matches!(write.operation, Operation::Transfer { .. } | Operation::Purchase { .. }));
            }
        }
        assert!((880..1120).contains(&traffic.substitution_count), "{}", traffic.substitution_count);
    }
}

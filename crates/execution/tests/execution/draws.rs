//! Draws. The issuer starts on shard 1, and wallet i on shard i modulo 3. Shard 0 is the control shard.

use std::sync::Arc;

use mojave_crypto::coin::{CoinSecret, deal};
use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Settled};
use mojave_types::testing::{certify_header, derive_key};
use mojave_types::*;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::harness::*;

const PRICE: Amount = 5000;
const SCHEDULE: DrawSchedule = DrawSchedule {
    closes_at_ms: START_TIME_MS + 10_000,
    starts_at_ms: START_TIME_MS + 100_000,
    ends_at_ms: START_TIME_MS + 1_100_000,
};

struct DrawnSale {
    test: TestNetwork,
    event: EventId,
    /// Indexed by shard and validator.
    secrets: Vec<Vec<CoinSecret>>,
}

impl DrawnSale {
    fn new() -> Self {
        let (mut genesis, mut rng) = (build_test_genesis(3, 1000), ChaCha20Rng::seed_from_u64(1));
        let secrets: Vec<_> = (0..3).map(|_| deal(4, 3, &mut rng)).collect();
        let validators = genesis.committees.iter_mut().flat_map(|committee| &mut committee.validators);
        for (validator, secret) in validators.zip(secrets.iter().flatten()) {
            validator.coin_key = secret.public_key();
        }
        let test = TestNetwork::from_genesis(genesis);
        Self { event: test.get_genesis_event(), test, secrets }
    }

    fn with_schedule() -> Self {
        let mut sale = Self::new();
        assert_eq!(sale.schedule_draw(SCHEDULE), Settled);
        sale
    }

    fn with_seed() -> Self {
        let mut sale = Self::with_schedule();
        sale.advance_time(SCHEDULE.closes_at_ms);
        sale.commit_shares(0, &[0, 1, 2]);
        sale
    }

    fn schedule_draw(&mut self, schedule: DrawSchedule) -> Status {
        self.test.run(self.event.issuer, Operation::ScheduleDraw { event_number: 0, schedule })
    }

    fn advance_time(&mut self, time_ms: u64) {
        self.test.now_ms = time_ms;
        self.test.drain();
    }

    fn create_share(&self, shard: u16, index: u8, event: EventId) -> ShareBytes {
        let base = create_draw_base(&self.test.network, event);
        self.secrets[usize::from(shard)][usize::from(index)].create_share(&base).0.into()
    }

    fn commit_share(&mut self, shard: u16, index: u8, share: ShareBytes) {
        let item = Item::DrawShare { event: self.event, share };
        self.test.commit_from(shard, vec![(ValidatorIndex(index), item)]);
        self.test.drain();
    }

    fn commit_shares(&mut self, shard: u16, indexes: &[u8]) {
        for &index in indexes {
            self.commit_share(shard, index, self.create_share(shard, index, self.event));
        }
    }

    /// Proposes a handover of the control shard to a new coin, and returns its secrets.
    fn replace_coin(&mut self) -> Vec<CoinSecret> {
        let validators = &self.test.network.genesis.committees[0].validators;
        let secrets = deal(4, 3, &mut ChaCha20Rng::seed_from_u64(2));
        let build_member = |(index, (info, secret)): (u16, (&ValidatorInfo, &CoinSecret))| Member {
            address: format!("127.0.0.1:{}", 7000 + index),
            public_key: info.public_key,
            coin_key: secret.public_key(),
        };
        let members = (0..).zip(validators.iter().zip(&secrets)).map(build_member).collect();
        self.test
            .propose_change(Change::ReplaceCommittee { shard: CONTROL_SHARD, members }, &["operator"], 4)
            .unwrap();
        secrets
    }

    /// Hands the control shard over before the close, and returns the seed under its new coin.
    fn draw_after_handover(&mut self) -> DrawSeed {
        self.secrets[0] = self.replace_coin();
        let block = self.test.shards[0].blocks.last().unwrap();
        let certificate = certify_header(&self.test.network, block.header.clone());
        let handover = Handover::from_block(&certificate, &block.events).unwrap();
        let genesis = Genesis { handovers: vec![handover], ..self.test.network.genesis.clone() };
        self.test.network = Arc::new(Network::new(genesis).unwrap());
        self.test.now_ms = SCHEDULE.closes_at_ms;
        for index in 0..3 {
            let share = Item::DrawShare { event: self.event, share: self.create_share(0, index, self.event) };
            self.test.commit_from(0, vec![(ValidatorIndex(index), share)]);
        }
        self.read_draw(self.test.get_wallet(0)).0.seed.unwrap()
    }

    fn read_draw(&mut self, account: AccountId) -> (Draw, u64) {
        match self.test.read(Query::Draw { event: self.event, account }) {
            Answer::Draw { draw: Some(draw), opened_at_ms } => (*draw, opened_at_ms),
            answer => panic!("expected a draw, got {answer:?}"),
        }
    }

    /// Returns the seed, on which all shards must agree.
    fn read_seed(&mut self) -> Option<DrawSeed> {
        let seeds = self.test.get_wallets::<3>().map(|wallet| self.read_draw(wallet).0.seed);
        assert!(seeds.iter().all(|seed| *seed == seeds[0]));
        seeds[0].clone()
    }

    fn read_admission_time_ms(&mut self, account: AccountId) -> u64 {
        let (draw, opened_at_ms) = self.read_draw(account);
        draw.compute_admission_time_ms(account, opened_at_ms)
    }

    fn build_purchase(&self, seats: SeatChoice) -> Operation {
        Operation::Purchase { seller: self.event.issuer, event: self.event, seats, max_total: PRICE }
    }

    /// The harness commits 5 ms after its clock.
    fn purchase_at(&mut self, buyer: AccountId, time_ms: u64) -> Status {
        self.test.now_ms = time_ms - 5;
        self.test.run(buyer, self.build_purchase(SeatChoice::Any(1)))
    }
}

#[test]
fn each_shard_admits_its_buyers_at_the_times_of_their_ranks() {
    let mut sale = DrawnSale::with_seed();
    let mut queue = sale.test.get_wallets::<30>().map(|wallet| (sale.read_admission_time_ms(wallet), wallet));
    queue.sort();
    assert!(queue[0].0 >= SCHEDULE.starts_at_ms && queue[29].0 - queue[0].0 > 500_000);
    for (index, (time_ms, wallet)) in queue.into_iter().enumerate() {
        let (time_ms, expected) =
            if index % 2 == 0 { (time_ms, Settled) } else { (time_ms - 1, Rejected(BeforeAdmission)) };
        assert_eq!(sale.purchase_at(wallet, time_ms), expected);
    }
    sale.test.verify_history();
}

#[test]
fn early_order_takes_one_hop_and_no_slot() {
    let mut sale = DrawnSale::with_schedule();
    let limits = OrderLimits { orders_per_s: Some(1), max_holds_per_account: None };
    sale.test.run(sale.event.issuer, Operation::SetOrderLimits { event_number: 0, limits });
    let hold = Operation::HoldSeats { event: sale.event, seats: SeatChoice::Any(1), max_total: PRICE };
    for index in 0..10 {
        let signed = sale.test.sign(sale.test.get_wallet(3 * index), hold.clone());
        assert_eq!(sale.test.settle(&signed).status, Rejected(BeforeAdmission));
        assert_eq!(sale.test.list_entries(signed.request.key).len(), 1);
    }
    let (buyer, EventId { issuer, .. }) = (sale.test.get_wallet(0), sale.event);
    let legs = vec![
        CartLeg::Payment { to: issuer, amount: 1 },
        CartLeg::Purchase { seller: issuer, event: sale.event, seats: SeatChoice::Any(1), max_total: PRICE },
    ];
    assert_eq!(sale.test.run(buyer, Operation::Cart { legs }), Rejected(BeforeAdmission));
    assert_eq!(sale.test.get_balance(buyer), INITIAL_BALANCE);
    assert_eq!(sale.test.run(buyer, sale.build_purchase(SeatChoice::Held(vec![1]))), Rejected(HoldNotFound));
    sale.test.verify_history();
}

#[test]
fn validators_do_not_count_an_early_order_against_its_channel() {
    let mut sale = DrawnSale::with_seed();
    let (buyer, purchase) = (sale.test.get_wallet(2), sale.build_purchase(SeatChoice::Any(1)));
    for (time_ms, class) in
        [(SCHEDULE.starts_at_ms - 10, OrderClass::RateLimited), (SCHEDULE.ends_at_ms, OrderClass::Ordinary)]
    {
        // The first commit after a snapshot evicts the row of the draw, and the second caches it again.
        sale.purchase_at(buyer, time_ms);
        sale.purchase_at(buyer, time_ms + 5);
        let signed = sale.test.sign(buyer, purchase.clone());
        assert_eq!(sale.test.get_executor(2).classify_request(&signed), class);
    }
}

#[test]
fn account_opened_after_the_close_comes_last_wherever_it_moves() {
    let mut sale = DrawnSale::with_schedule();
    let (registrar, key) = (sale.test.network.genesis.registrar, derive_key("fan"));
    let open_account = |sale: &mut DrawnSale, account| {
        let opening = Operation::OpenAccount { account, key: key.public_key(), recovery_key: None };
        assert_eq!(sale.test.run(registrar, opening), Settled);
        assert_eq!(sale.test.run(registrar, Operation::Transfer { to: account, amount: PRICE }), Settled);
    };
    let timely = get_unknown_account(0);
    open_account(&mut sale, timely);
    sale.advance_time(SCHEDULE.closes_at_ms);
    sale.commit_shares(0, &[0, 1, 2]);
    let seed = sale.read_seed().unwrap();
    let ground = (1..1000).map(get_unknown_account).min_by_key(|id| seed.compute_rank(*id)).unwrap();
    open_account(&mut sale, ground);
    let owner = sale.test.find_active_shard(ground.bucket()).unwrap();
    sale.test.move_bucket(ground.bucket(), (owner + 1) % 3);
    assert_eq!(sale.read_admission_time_ms(ground), SCHEDULE.ends_at_ms);

    sale.test.now_ms = SCHEDULE.ends_at_ms - 1000;
    let purchase = sale.build_purchase(SeatChoice::Any(1));
    assert_eq!(sale.test.run_with(timely, &key, purchase.clone()), Settled);
    assert_eq!(sale.test.run_with(ground, &key, purchase.clone()), Rejected(BeforeAdmission));
    sale.test.now_ms = SCHEDULE.ends_at_ms;
    assert_eq!(sale.test.run_with(ground, &key, purchase), Settled);
    sale.test.verify_history();
}

/// Validator 3 of every committee is faulty. The planner chooses the issuer's shard before the schedule, before the close
/// and after it.
#[test]
fn f_validators_and_the_planner_cannot_choose_between_two_seeds() {
    let expected = DrawnSale::with_seed().read_seed().unwrap().value;
    let placements = [[1, 1, 1], [0, 2, 1], [2, 0, 2], [1, 2, 0]];
    for (placement, tactic) in
        placements.into_iter().flat_map(|shards| (0..5).map(move |tactic| (shards, tactic)))
    {
        let mut sale = DrawnSale::new();
        let move_issuer = |sale: &mut DrawnSale, shard| {
            if sale.test.find_active_shard(sale.event.issuer.bucket()) != Some(shard) {
                sale.test.move_bucket(sale.event.issuer.bucket(), shard);
            }
        };
        move_issuer(&mut sale, placement[0]);
        assert_eq!(sale.schedule_draw(SCHEDULE), Settled);
        move_issuer(&mut sale, placement[1]);
        // No correct validator is asked for a share before the close, so the faulty ones know nothing when they act.
        assert!(sale.test.now_ms < SCHEDULE.closes_at_ms);
        assert!(
            (0..3).all(|shard| sale.test.get_executor(shard).list_share_tasks(ValidatorIndex(0)).is_empty())
        );
        sale.advance_time(SCHEDULE.closes_at_ms + 100 * tactic);
        move_issuer(&mut sale, placement[2]);
        sale.commit_shares(0, &[0, 1]);
        // The other committees have other coins, which must not count.
        (1..3).for_each(|shard| sale.commit_shares(shard, &[0, 1, 2, 3]));
        assert_eq!(sale.read_seed(), None);

        // Validator 3 now knows the seed.
        match tactic {
            0 => {}
            1 => sale.commit_shares(0, &[3]),
            2 => sale.commit_share(0, 3, sale.create_share(0, 3, EventId { number: 1, ..sale.event })),
            3 => sale.commit_share(0, 3, sale.create_share(0, 2, sale.event)),
            _ => {
                let mut share = sale.create_share(0, 3, sale.event);
                share.0[..32].copy_from_slice(&sale.create_share(1, 3, sale.event).0[..32]);
                sale.commit_share(0, 3, share);
            }
        }
        assert_eq!(sale.read_seed().is_some(), tactic == 1);
        assert_eq!(sale.test.get_executor(0).awaits_draw_seed(), tactic != 1);
        sale.commit_shares(0, &[2]);
        assert_eq!(
            sale.schedule_draw(DrawSchedule { ends_at_ms: SCHEDULE.starts_at_ms, ..SCHEDULE }),
            Settled
        );
        assert!(!sale.test.get_executor(0).awaits_draw_seed());
        assert_eq!(sale.read_seed().unwrap().value, expected, "{placement:?}, tactic {tactic}");
        sale.test.verify_history();
    }
}

#[test]
fn seed_verifies_only_unchanged_and_for_its_event() {
    let mut sale = DrawnSale::with_seed();
    let (seed, network) = (sale.read_seed().unwrap(), sale.test.network.clone());
    assert!(seed.verify(&network, sale.event));
    assert!(!seed.verify(&network, EventId { number: 1, ..sale.event }));
    let edits: [fn(&mut DrawSeed); 5] = [
        |seed| seed.value.0[0] ^= 1,
        |seed| _ = seed.shares.pop(),
        |seed| seed.shares[1] = seed.shares[0],
        |seed| seed.shares[2].index = ValidatorIndex(200),
        |seed| seed.shares[2].share.0[100] ^= 1,
    ];
    for edit_seed in edits {
        let mut forged = seed.clone();
        edit_seed(&mut forged);
        assert!(!forged.verify(&network, sale.event));
    }
}

#[test]
fn issuer_changes_the_admission_times_but_never_postpones_the_close() {
    let mut sale = DrawnSale::with_schedule();
    for schedule in [
        DrawSchedule { closes_at_ms: SCHEDULE.closes_at_ms + 1, ..SCHEDULE },
        DrawSchedule { starts_at_ms: SCHEDULE.closes_at_ms - 1, ..SCHEDULE },
        DrawSchedule { ends_at_ms: SCHEDULE.starts_at_ms - 1, ..SCHEDULE },
        DrawSchedule { ends_at_ms: u64::MAX, ..SCHEDULE },
    ] {
        assert_eq!(sale.schedule_draw(schedule), Rejected(InvalidArgument));
    }
    let unknown = Operation::ScheduleDraw { event_number: 9, schedule: SCHEDULE };
    assert_eq!(sale.test.run(sale.event.issuer, unknown), Rejected(UnknownEvent));

    let advanced = DrawSchedule { closes_at_ms: START_TIME_MS + 5000, ..SCHEDULE };
    assert_eq!(sale.schedule_draw(advanced), Settled);
    sale.advance_time(advanced.closes_at_ms);
    sale.commit_shares(0, &[1, 2, 3]);
    let seed = sale.read_seed().unwrap();
    assert_eq!(sale.schedule_draw(DrawSchedule { closes_at_ms: 0, ..advanced }), Rejected(InvalidArgument));
    sale.advance_time(SCHEDULE.closes_at_ms);
    assert!(!sale.test.get_executor(0).awaits_draw_seed());

    let (buyer, time_ms) = (sale.test.get_wallet(2), START_TIME_MS + 50_000);
    assert_eq!(sale.purchase_at(buyer, time_ms), Rejected(BeforeAdmission));
    assert_eq!(
        sale.schedule_draw(DrawSchedule { starts_at_ms: time_ms, ends_at_ms: time_ms, ..advanced }),
        Settled
    );
    assert_eq!(sale.purchase_at(buyer, time_ms + 1000), Settled);
    assert_eq!(sale.schedule_draw(advanced), Settled);
    assert_eq!(sale.purchase_at(buyer, time_ms + 2000), Rejected(BeforeAdmission));
    assert_eq!(sale.read_seed(), Some(seed));
    sale.test.verify_history();
}

#[test]
fn schedule_that_a_move_overtakes_does_not_replace_the_newer_one() {
    let mut sale = DrawnSale::new();
    let (issuer, newer) = (sale.event.issuer, DrawSchedule { ends_at_ms: SCHEDULE.starts_at_ms, ..SCHEDULE });
    sale.test.start_move(issuer.bucket(), 0);
    for (shard, schedule) in [(1, SCHEDULE), (0, newer)] {
        let signed = sale.test.sign(issuer, Operation::ScheduleDraw { event_number: 0, schedule });
        assert_eq!(sale.test.submit_to(shard, &signed).unwrap().status, Settled);
        for _ in 0..2 {
            sale.test.now_ms += sale.test.network.genesis.parameters.snapshot_interval_ms;
            sale.test.drain_shards(&[0, 1]);
        }
    }
    sale.test.drain_shards(&[0, 2]);
    sale.test.drain();
    assert_eq!(sale.read_draw(sale.test.get_wallet(2)).0.schedule, newer);
    sale.test.verify_history();
}

#[test]
fn many_draws_close_in_groups_across_restarts_and_state_sync() {
    let mut sale = DrawnSale::new();
    let Answer::Event(Some(Event { ranges, .. })) = sale.test.read(Query::Event(sale.event)) else {
        panic!()
    };
    let issuer = sale.test.get_wallet(1);
    for event_number in 0..40 {
        let range = SeatRange { seat_count: 1, ..ranges[0] };
        let closes_at_ms = SCHEDULE.closes_at_ms - u64::from(event_number % 7);
        let schedule = DrawSchedule { closes_at_ms, ..SCHEDULE };
        assert_eq!(sale.test.run(issuer, Operation::IssueTickets { event_number, range }), Settled);
        assert_eq!(sale.test.run(issuer, Operation::ScheduleDraw { event_number, schedule }), Settled);
    }
    sale.advance_time(SCHEDULE.closes_at_ms);
    for expected_count in [32, 8] {
        for index in 0..3 {
            sale.test.wait_for_snapshots();
            if index == 1 {
                sale.test.sync_secondary(0)
            } else {
                sale.test.restart_secondary(0)
            }
            let tasks = sale.test.get_executor(0).list_share_tasks(ValidatorIndex(index));
            assert_eq!(tasks.len(), expected_count);
            let shares = tasks.iter().map(|task| {
                let share = sale.create_share(0, index, task.event);
                (ValidatorIndex(index), Item::DrawShare { event: task.event, share })
            });
            sale.test.commit_from(0, shares.collect());
        }
        assert!(!sale.test.get_executor(0).awaits_draw_seed());
    }
    sale.test.drain();
    for number in 0..40 {
        sale.event = EventId { issuer, number };
        assert!(sale.read_seed().is_some());
    }
    sale.test.verify_history();
}

#[test]
fn handover_of_the_control_shard_waits_for_the_seed_of_a_closed_draw() {
    let mut sale = DrawnSale::with_schedule();
    sale.advance_time(SCHEDULE.closes_at_ms);
    sale.replace_coin();
    for index in 0..3 {
        assert!(!sale.test.get_executor(0).has_ended_term());
        let share = Item::DrawShare { event: sale.event, share: sale.create_share(0, index, sale.event) };
        sale.test.commit_from(0, vec![(ValidatorIndex(index), share)]);
    }
    assert!(sale.test.get_executor(0).has_ended_term());
    let seed = sale.read_draw(sale.test.get_wallet(0)).0.seed;
    assert_eq!(seed, DrawnSale::with_seed().read_seed());
}

/// Returns `network` with another id and another coin, as `restore --as-new-network` copies it at `cut_height`.
fn copy_network(network: &Network, cut_height: Height) -> Network {
    let mut genesis = Genesis { handovers: Vec::new(), ..network.genesis.clone() };
    genesis.name += "-copy";
    genesis.committees.rotate_left(1);
    Network::new(Genesis { source_coins: network.list_source_coins(cut_height), ..genesis }).unwrap()
}

#[test]
fn copy_of_a_network_verifies_the_seeds_up_to_its_cut() {
    let (mut first, mut handed_over) = (DrawnSale::with_seed(), DrawnSale::with_schedule());
    for (seed, sale) in
        [(first.read_seed().unwrap(), first), (handed_over.draw_after_handover(), handed_over)]
    {
        let (height, network) = (seed.closing_height, &sale.test.network);
        let copy = copy_network(network, height);
        assert!(seed.verify(&copy, sale.event) && seed.verify(&copy_network(&copy, height + 9), sale.event));
        assert!(!seed.verify(&copy, EventId { number: 1, ..sale.event }));
        assert!(!seed.verify(&copy_network(network, Height(height.0 - 1)), sale.event));
    }
}

/// Both networks have the same blocks up to the schedule, as if a restore had cut the first one there.
/// `journal/bugs/draw-after-restore.md` describes the limit.
#[test]
fn seed_after_a_discarded_handover_is_replaced_and_no_longer_verifies() {
    let mut discarded = DrawnSale::with_schedule();
    let discarded_seed = discarded.draw_after_handover();
    assert!(discarded_seed.verify(&discarded.test.network, discarded.event));
    let mut restored = DrawnSale::with_seed();
    let seed = restored.read_seed().unwrap();
    assert_ne!(seed.value, discarded_seed.value);
    assert!(seed.verify(&restored.test.network, restored.event));
    assert!(!discarded_seed.verify(&restored.test.network, restored.event));
}

/// An open bug: the seed depends on the coin key of the committee at the close.
#[test]
#[should_panic(expected = "the draw has two seeds")]
fn draw_keeps_its_seed_after_a_discarded_handover() {
    let discarded_seed = DrawnSale::with_schedule().draw_after_handover();
    let seed = DrawnSale::with_seed().read_seed().unwrap();
    assert_eq!(seed.value, discarded_seed.value, "the draw has two seeds");
}

/// An open bug: after a restore that has discarded the schedule, nothing shows that the event's seed is public.
#[test]
#[should_panic(expected = "the seed was public before the close")]
fn later_close_after_a_discarded_schedule_does_not_reuse_the_public_seed() {
    let public_seed = DrawnSale::with_seed().read_seed().unwrap();
    let (mut restored, closes_at_ms) = (DrawnSale::new(), SCHEDULE.closes_at_ms + 60_000);
    restored.advance_time(SCHEDULE.closes_at_ms + 1000);
    assert_eq!(restored.schedule_draw(DrawSchedule { closes_at_ms, ..SCHEDULE }), Settled);
    restored.advance_time(closes_at_ms);
    restored.commit_shares(0, &[0, 1, 2]);
    assert_ne!(
        restored.read_seed().unwrap().value,
        public_seed.value,
        "the seed was public before the close"
    );
}

/// Every fifth wallet is a bot, which orders in every step. A fan orders once: in the step after its admission, or without a
/// draw at a uniform time. There are seats for 250 accounts. Returns the number of bots among them.
fn count_winning_bots(mut sale: DrawnSale, draw: Option<Draw>) -> usize {
    const STEP_MS: u64 = 20_000;
    let rules = SaleRules { max_tickets_per_account: Some(8), ..SaleRules::default() };
    sale.test.run(sale.event.issuer, Operation::SetSaleRules { event_number: 0, rules });
    let (event, seats) = (sale.event, SeatChoice::Any(8));
    let purchase = Operation::Purchase { seller: event.issuer, event, seats, max_total: 8 * PRICE };
    let wallets = sale.test.get_wallets::<1000>();
    let get_fan_step = |index: usize| match &draw {
        Some(draw) => {
            (draw.compute_admission_time_ms(wallets[index], 0) - SCHEDULE.starts_at_ms) / STEP_MS + 1
        }
        None => index as u64 / 20 + 1,
    };
    for step in 0..20 {
        sale.test.now_ms = SCHEDULE.starts_at_ms + step * STEP_MS;
        let (bots, fans) = ((0..1000).step_by(5), (0..1000).filter(|index| index % 5 != 0));
        for indexes in [Vec::from_iter(bots), fans.filter(|index| get_fan_step(*index) == step).collect()] {
            for shard in 0..3 {
                let own = indexes.iter().filter(|index| *index % 3 == shard);
                let items = own
                    .map(|index| Item::Request(sale.test.sign(wallets[*index], purchase.clone())))
                    .collect();
                sale.test.commit(shard as u16, items);
            }
            sale.test.drain();
        }
    }
    let winners: Vec<_> =
        (0..1000).filter(|index| sale.test.get_balance(wallets[*index]) < INITIAL_BALANCE).collect();
    assert_eq!(winners.len(), 250);
    winners.into_iter().filter(|index| index % 5 == 0).count()
}

#[test]
fn fast_bots_win_only_in_proportion_to_their_accounts() {
    assert_eq!(count_winning_bots(DrawnSale::new(), None), 200);
    let mut sale = DrawnSale::with_seed();
    let (draw, _) = sale.read_draw(sale.event.issuer);
    let bot_count = count_winning_bots(sale, Some(draw));
    assert!(bot_count <= 75, "{bot_count} of 250 winners are bots, expected at most 1.5 times 50");
}

/// An open bug: the second network is what a restore leaves if it discards the schedule. Accounts can be opened for their ranks
/// until the later close.
#[test]
#[should_panic(expected = "the seed was public before the close")]
fn seed_is_secret_until_a_later_close_after_a_discarded_schedule() {
    let discarded_seed = DrawnSale::with_seed().read_seed().unwrap();
    let mut restored = DrawnSale::new();
    restored.advance_time(SCHEDULE.closes_at_ms);
    assert_eq!(
        restored.schedule_draw(DrawSchedule { closes_at_ms: SCHEDULE.starts_at_ms, ..SCHEDULE }),
        Settled
    );
    restored.advance_time(SCHEDULE.starts_at_ms);
    restored.commit_shares(0, &[0, 1, 2]);
    assert_ne!(
        restored.read_seed().unwrap().value,
        discarded_seed.value,
        "the seed was public before the close"
    );
}

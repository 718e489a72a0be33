//! Random operations while buckets move, bundles are delayed, repeated and reordered, and replicas restart.

mod histories;
mod index;
mod restores;

use mojave_execution::CacheConfig;
use mojave_types::testing::{SaleScene, SaleTraffic, derive_key};
use mojave_types::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;

const WALLET_COUNT: u32 = 8;
const STEP_COUNT: usize = 1200;

struct Run {
    test: TestNetwork,
    rng: ChaCha8Rng,
    shard_count: u16,
    accounts: Vec<AccountId>,
    requests: Vec<SignedRequest>,
    /// Tickets with an account that has held them.
    tickets: Vec<(AccountId, TicketId)>,
    /// Bundles with their destination. They stay here, so they are also repeated much later.
    bundles: Vec<(u16, Item)>,
    /// The share of the operations and reads that are those of `docs/sales.md`.
    sale_share: f64,
    sale_traffic: SaleTraffic,
    /// The replay of entries, which restores archives from before protocol 5, knows no carts and no draws.
    has_carts: bool,
    /// Whether controllers act and requests have references.
    has_controls: bool,
}

impl Run {
    fn new(seed: u64, protocol_version: ProtocolVersion) -> Self {
        Self::with_genesis(seed, |genesis| genesis.protocol_version = protocol_version)
    }

    fn with_genesis(seed: u64, edit_genesis: impl FnOnce(&mut Genesis)) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let shard_count = rng.random_range(2..=4);
        let parameters = Parameters {
            record_retention_ms: *[1500, 60_000].choose(&mut rng).unwrap(),
            max_id_lead_ms: 1000,
            fee_bps: 250,
            snapshot_interval_ms: 400,
            snapshot_interval_entries: 60,
            max_channel_backlog_bytes: *[3000, 1 << 20].choose(&mut rng).unwrap(),
            load_report_interval_ms: 300,
            staging_grace_ms: 50,
            ..Parameters::default()
        };
        let mut genesis = Genesis { parameters, ..build_test_genesis(shard_count, WALLET_COUNT) };
        edit_genesis(&mut genesis);
        let mut test = TestNetwork::from_genesis(genesis);
        if seed % 2 == 1 {
            // Budgets that fit some buckets, so that preloaded rows are evicted too.
            let config = CacheConfig {
                account_bytes: 900,
                preload_thread_count: 3,
                record_bytes: 20_000,
                record_age_ms: 700,
                row_bytes: 4000,
                version_retention_ms: 40,
                ..CacheConfig::default()
            };
            for (shard, state) in test.network.shards().zip(&mut test.shards) {
                state.secondary = Replica::new(&test.network, shard, config.clone());
            }
        }
        test.clock_lags_ms.fill_with(|| rng.random_range(0..300));
        let mut accounts: Vec<_> = (0..WALLET_COUNT).map(|index| test.get_wallet(index)).collect();
        accounts.extend([test.get_genesis_event().issuer, test.network.genesis.registrar]);
        accounts.extend((0..3).map(get_unknown_account));
        Self {
            test,
            rng,
            shard_count,
            accounts,
            requests: Vec::new(),
            tickets: Vec::new(),
            bundles: Vec::new(),
            sale_share: 0.0,
            sale_traffic: SaleTraffic::default(),
            has_carts: true,
            has_controls: false,
        }
    }

    fn with_sales(seed: u64) -> Self {
        Self::with_sales_under(seed, ProtocolVersion::LATEST)
    }

    fn with_sales_under(seed: u64, protocol_version: ProtocolVersion) -> Self {
        Self::new(seed, protocol_version).start_sales()
    }

    fn start_sales(self) -> Self {
        let mut run = Self { sale_share: 0.5, ..self };
        let rules = SaleRules {
            hold_ms: Some(500),
            escrow_until_ms: Some(START_TIME_MS + 4000),
            ..SaleRules::default()
        };
        let issuer = run.test.get_genesis_event().issuer;
        assert_eq!(run.test.run(issuer, Operation::SetSaleRules { event_number: 0, rules }), Status::Settled);
        run
    }

    fn choose_account(&mut self) -> AccountId {
        *self.accounts.choose(&mut self.rng).unwrap()
    }

    fn choose_event(&mut self) -> EventId {
        let events = [self.test.get_genesis_event(), EventId { issuer: self.accounts[2], number: 1 }];
        *events.choose(&mut self.rng).unwrap()
    }

    fn choose_ticket(&mut self) -> (AccountId, TicketId) {
        let fallback = (self.choose_account(), TicketId { event: self.choose_event(), seat: 0 });
        let recent = &self.tickets[self.tickets.len().saturating_sub(8)..];
        recent.choose(&mut self.rng).copied().unwrap_or(fallback)
    }

    /// Returns the result of `draw` with a probability of `sale_share`.
    fn draw_for_sale<T>(
        &mut self,
        draw: impl FnOnce(&SaleTraffic, &SaleScene<'_>, &mut ChaCha8Rng) -> T,
    ) -> Option<T> {
        if self.sale_share == 0.0 || !self.rng.random_bool(self.sale_share) {
            return None;
        }
        let (event, (holder, ticket)) = (self.choose_event(), self.choose_ticket());
        let signer = if self.rng.random_bool(0.9) { holder } else { self.choose_account() };
        let scene = SaleScene {
            network: &self.test.network,
            now_ms: self.test.now_ms,
            event,
            end_seat: 700,
            face_price: DERIVED_TICKET_TERMS.face_price,
            accounts: &self.accounts,
            ticket,
            holder: (holder, &self.test.get_genesis_key(signer)),
        };
        Some(draw(&self.sale_traffic, &scene, &mut self.rng))
    }

    fn choose_operation(&mut self) -> (AccountId, Operation) {
        if self.has_controls && self.rng.random_bool(0.05) {
            return self.choose_control_operation();
        }
        if let Some(choice) = self.draw_for_sale(|traffic, scene, rng| traffic.draw_operation(scene, rng))
            && (self.has_carts
                || !matches!(choice.1, Operation::Cart { .. } | Operation::ScheduleDraw { .. }))
        {
            return choice;
        }
        let (sender, to, event) = (self.choose_account(), self.choose_account(), self.choose_event());
        let (holder, ticket) = self.choose_ticket();
        let amount = self.rng.random_range(0..11_000);
        let first_seat = self.rng.random_range(0..700);
        let purchase = |seats| Operation::Purchase { seller: event.issuer, event, seats, max_total: amount };
        match self.rng.random_range(0..100) {
            0..8 if self.test.network.genesis.protocol_version >= ProtocolVersion::V3 => {
                let slot = PayoutSlot {
                    batch: PayoutBatchId([amount as u8 % 2; 16]),
                    index: first_seat / 100 * 100,
                    manifest_hash: amount / 2 % 2,
                    base_checksum: amount / 4 % 3,
                    payment_hash: amount / 12 % 2,
                };
                (sender, Operation::Payout { to, amount, slot })
            }
            0..25 => (sender, Operation::Transfer { to, amount }),
            25..33 => (event.issuer, Operation::Transfer { to, amount }),
            33..41 => (sender, purchase(SeatChoice::Named(vec![first_seat]))),
            41..51 => (sender, purchase(SeatChoice::Any(self.rng.random_range(1..4)))),
            51..61 => (sender, build_purchase(holder, ticket.event, &[ticket.seat], amount)),
            61..71 => (holder, Operation::ListTicket { ticket, price: amount / 3 }),
            71..74 => (holder, Operation::CancelListing { ticket }),
            74..82 => (holder, Operation::TransferTicket { ticket, to }),
            82..84 => (holder, Operation::RedeemTicket { ticket }),
            84..89 => (holder, Operation::RefundTicket { ticket }),
            89..92 => {
                let terms = TicketTerms { face_price: amount / 10, royalty_bps: 700, resale_cap: 3000 };
                let opens_at_ms = self.test.now_ms + self.rng.random_range(0..500);
                let range =
                    SeatRange { first_seat, seat_count: self.rng.random_range(0..90), terms, opens_at_ms };
                (self.accounts[2], Operation::IssueTickets { event_number: 1, range })
            }
            92 if self.requests.len() > 1000 => {
                (event.issuer, Operation::CancelEvent { event_number: event.number })
            }
            92..94 => (sender, Operation::FreezeAccount),
            94..98 => (sender, Operation::UnfreezeAccount),
            98 => {
                let key = self.test.get_genesis_key(sender).public_key();
                (sender, Operation::RotateKey { key, recovery_key: Some(key) })
            }
            _ => {
                let (key, recovery_key) =
                    (self.test.get_genesis_key(to).public_key(), derive_key("recovery").public_key());
                let operation = Operation::OpenAccount { account: to, key, recovery_key: Some(recovery_key) };
                (self.test.network.genesis.registrar, operation)
            }
        }
    }

    fn choose_items(&mut self, shard: u16) -> Vec<(ValidatorIndex, Item)> {
        let mut items = Vec::new();
        for _ in 0..self.rng.random_range(0..8) {
            let (sender, operation) = self.choose_operation();
            if self.test.get_executor(shard).check_route(sender.bucket()).is_ok() || self.rng.random_bool(0.1)
            {
                let request = Request {
                    reference: self.choose_reference(),
                    ..self.test.build_request(sender, operation)
                };
                self.requests.push(self.test.sign_with(request, &self.test.get_genesis_key(sender)));
                items.extend(self.requests.last().cloned().map(Item::Request));
            }
        }
        if let Some(signed) = self.requests.choose(&mut self.rng).cloned() {
            let key = signed.request.key;
            items.push(Item::Prove {
                key,
                account: signed.request.operation.get_counterparty().unwrap_or(key.account),
            });
            items.push(Item::Request(signed));
        }
        for source in (0..self.shard_count).filter(|source| *source != shard) {
            if self.test.shards[usize::from(source)].blocks.is_empty() || self.rng.random_bool(0.4) {
                continue;
            }
            let next_missing =
                self.test.get_executor(shard).get_channel_progress(ShardId(source)).next_missing;
            let first_sequence = next_missing + [0, 0, 0, 1, 3].choose(&mut self.rng).unwrap();
            let bundle =
                self.test.build_bundle(source, shard, first_sequence, self.rng.random_range(0..4000));
            self.bundles.push((shard, bundle.clone()));
            items.insert(self.rng.random_range(0..=items.len()), bundle);
        }
        items.extend(
            self.bundles.choose(&mut self.rng).filter(|(to, _)| *to == shard).map(|(_, item)| item.clone()),
        );
        if shard == 0 && self.rng.random_bool(0.2) {
            let action = self.choose_plan_action();
            items.insert(self.rng.random_range(0..=items.len()), self.test.build_plan(action));
        }
        let mut items: Vec<_> = items.into_iter().map(|item| (ValidatorIndex(0), item)).collect();
        for _ in 0..2 {
            items.extend(self.test.list_attestations(shard, self.rng.random_range(0..4)));
        }
        items
    }

    fn choose_plan_action(&mut self) -> PlanAction {
        let view = self.test.get_control_view();
        if let Some(status) = view.moves.choose(&mut self.rng)
            && self.rng.random_bool(0.2)
        {
            return PlanAction::Abort(status.id);
        }
        let bucket = self.choose_account().bucket();
        let source = view.ownership.get_owner(bucket);
        let destination = ShardId((source.0 + self.rng.random_range(1..self.shard_count)) % self.shard_count);
        PlanAction::Move(vec![BucketMove { bucket, source, destination }])
    }

    fn choose_query(&mut self) -> Query {
        if let Some(query) = self.draw_for_sale(|_, scene, rng| scene.draw_query(rng)) {
            return query;
        }
        let (account, event, (holder, ticket)) =
            (self.choose_account(), self.choose_event(), self.choose_ticket());
        let (limit, has_start) = (self.rng.random_range(0..6), self.rng.random_bool(0.5));
        let recent_requests = &self.requests[self.requests.len().saturating_sub(30)..];
        match (self.rng.random_range(0..8), recent_requests.choose(&mut self.rng)) {
            (0, Some(signed)) => {
                Query::Record { key: signed.request.key, account: signed.request.key.account }
            }
            (1, Some(signed)) => Query::Record { key: signed.request.key, account },
            (2, _) => Query::Ticket { holder, ticket },
            (3, _) => Query::Tickets { holder, after: has_start.then_some(ticket), limit },
            (4, _) => Query::Event(event),
            (5, _) => Query::UnsoldSeats { event, first_seat: ticket.seat, limit },
            (6, _) => {
                Query::Accounts { bucket: account.bucket(), after: has_start.then_some(account), limit }
            }
            _ if has_start => Query::PayoutBatch {
                payer: account,
                batch: PayoutBatchId::default(),
                first_page: u32::from(limit % 2),
            },
            _ => Query::Account(account),
        }
    }

    fn run_step(&mut self) {
        let shard = self.rng.random_range(0..self.shard_count);
        let items = self.choose_items(shard);
        let secondary = &mut self.test.shards[usize::from(shard)].secondary.executor;
        let records = secondary.plan_record_prefetch(items.iter().map(|(_, item)| item)).run();
        secondary.insert_prefetched(records);
        let prefetched = secondary.plan_prefetch(items.iter().map(|(_, item)| item)).run();
        for entry in self.test.commit_from(shard, items).iter().flat_map(|block| block.entries.iter()) {
            self.sale_traffic.observe_entry(&entry);
            if let (Step::Receipt(body), true) = (entry.step, entry.status.is_final()) {
                self.tickets.extend(body.list_tickets().into_iter().map(|ticket| (entry.account, ticket)));
            }
        }
        let secondary = &mut self.test.shards[usize::from(shard)].secondary;
        match self.rng.random_range(0..100) {
            0..30 => _ = secondary.flush_snapshot(),
            30..70 => secondary.executor.insert_prefetched(prefetched),
            70..72 => self.test.restart_secondary(shard),
            72..74 => self.test.sync_secondary(shard),
            _ => {}
        }
        for _ in 0..6 {
            let height =
                self.test.get_executor(shard).get_height().saturating_sub(self.rng.random_range(0..6));
            let query = self.choose_query();
            self.test.read_at(shard, height, query);
        }
    }
}

/// Returns the number of epochs of the run.
fn run_seed(seed: u64, protocol_version: ProtocolVersion) -> Epoch {
    finish_run(Run::new(seed, protocol_version))
}

fn finish_run(mut run: Run) -> Epoch {
    let protocol_version = run.test.network.genesis.protocol_version;
    for step_index in 0..STEP_COUNT {
        if protocol_version == ProtocolVersion::V1 && step_index == STEP_COUNT / 2 {
            run.test.start_activation();
        }
        run.run_step();
    }
    run.test.wait_for_snapshots();
    let view = run.test.get_control_view();
    assert_eq!(view.moves, []);
    for holder in run.accounts {
        run.test.read(Query::Accounts { bucket: holder.bucket(), after: None, limit: 100 });
        run.test.read(Query::Tickets { holder, after: None, limit: 1000 });
        (0..2).for_each(|number| _ = run.test.read(Query::NextEvent(EventId { issuer: holder, number })));
    }
    run.test.verify_history();
    view.ownership.epoch
}

/// `MOJAVE_TEST_SEED_COUNT` in the environment runs more seeds.
fn get_seed_count() -> u64 {
    std::env::var("MOJAVE_TEST_SEED_COUNT").map_or(6, |count| count.parse().unwrap())
}

#[test]
fn replicas_and_checker_agree_across_an_activation() {
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        assert!(run_seed(seed, ProtocolVersion::V1) >= Epoch(4), "seed {seed} moved too few buckets");
    }
}

#[test]
fn replicas_agree_with_each_other_and_with_the_checker() {
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        assert!(
            run_seed(seed, ProtocolVersion::LATEST) >= Epoch(3),
            "seed {seed} moved too few buckets to test anything"
        );
    }
}

#[test]
fn sales_agree_with_the_checker_while_buckets_move() {
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        let run = Run::with_sales(seed);
        assert!(finish_run(run) >= Epoch(3), "seed {seed} moved too few buckets to test anything");
    }
}

#[cfg(feature = "planted-bugs")]
#[test]
fn planted_bugs_are_caught() {
    use mojave_types::planted_bugs::{PlantedBug, select_bug};

    select_bug(Some(PlantedBug::LateOfferDropped));
    assert!((0..6).any(|seed| std::panic::catch_unwind(|| finish_run(Run::with_sales(seed))).is_err()));
    for bug in [PlantedBug::CutOffByOneBlock, PlantedBug::RecordsLeftBehind] {
        select_bug(Some(bug));
        assert!(
            (0..6).any(|seed| std::panic::catch_unwind(|| run_seed(seed, ProtocolVersion::LATEST)).is_err()),
            "{bug:?} was not caught"
        );
    }
}

//! Restores at random cuts of the random traffic, which then continues with resends and the bundles of the lost fork.

use std::collections::{BTreeMap, BTreeSet};

use mojave_execution::Replay;

use super::*;
use crate::seals::SealingNetwork;

impl Run {
    fn run_steps(&mut self, step_count: usize) {
        (0..step_count).for_each(|_| self.run_step());
    }

    fn count_blocks(&self) -> Vec<usize> {
        self.test.shards.iter().map(|shard| shard.blocks.len()).collect()
    }

    fn replay_blocks(&mut self, limits: &[usize]) -> Replay {
        self.test.replay_blocks(limits, |count| self.rng.random_range(0..count))
    }

    /// Returns every answer about the accounts and requests of the run whose bucket is active. A record that
    /// a move has left behind has no answer, since these runs finish no seal.
    fn read_everything(&mut self) -> Vec<(Query, Option<Answer>)> {
        let mut queries = Vec::new();
        for &account in &self.accounts {
            queries.extend([
                Query::Account(account),
                Query::Tickets { holder: account, after: None, limit: 1000 },
            ]);
            let batches = [0, 1].map(|byte| PayoutBatchId([byte; 16]));
            queries.extend(batches.map(|batch| Query::PayoutBatch { payer: account, batch, first_page: 0 }));
        }
        for event in [self.test.get_genesis_event(), EventId { issuer: self.accounts[2], number: 1 }] {
            queries.extend([
                Query::Event(event),
                Query::Sale(event),
                Query::NextEvent(event),
                Query::UnsoldSeats { event, first_seat: 0, limit: 1000 },
            ]);
        }
        for SignedRequest { request, .. } in &self.requests {
            let accounts = [request.key.account].into_iter().chain(request.operation.get_counterparty());
            queries.extend(accounts.map(|account| Query::Record { key: request.key, account }));
        }
        queries.retain(|query| self.test.find_active_shard(query.get_bucket().unwrap()).is_some());
        queries.into_iter().map(|query| (query.clone(), self.test.try_read(query))).collect()
    }

    /// Restores from all blocks, and expects the same answers before the first new block.
    fn restore_completely(&mut self) {
        let (expected_answers, counts) = (self.read_everything(), self.count_blocks());
        let replay = self.replay_blocks(&counts);
        self.test.restore_from(&replay);
        assert_eq!(self.count_blocks(), counts);
        for (query, mut expected) in expected_answers {
            // The restore finishes switched moves, and the new owner's ledger time may be later.
            let owner = self.test.find_active_shard(query.get_bucket().unwrap()).unwrap();
            let retention_ms = self.test.network.genesis.parameters.record_retention_ms;
            let watermark_ms = self.test.get_executor(owner).get_header().ledger_time_ms - retention_ms;
            if matches!(query, Query::Record { key, .. } if key.id.timestamp_ms() < watermark_ms) {
                expected = Some(Answer::Refused(Refusal::OutcomeUnknown));
            }
            let answer = self.test.read(query.clone());
            match expected {
                Some(expected) => assert_eq!(answer, expected, "{query:?}"),
                None => assert!(matches!(answer, Answer::Record(_)), "{query:?}"),
            }
        }
        self.start_shards();
    }

    fn start_shards(&mut self) {
        for shard in 0..self.shard_count {
            assert!(self.test.get_executor(shard).get_tick_deadline_ms().is_some());
            self.test.commit(shard, vec![Item::Tick]);
        }
    }

    /// Loses up to `max_lost_count` blocks of each shard, and returns the number of receipts in transit.
    fn restore_partly(&mut self, max_lost_count: usize) -> usize {
        let mut limits = self.count_blocks();
        limits
            .iter_mut()
            .for_each(|limit| *limit = limit.saturating_sub(self.rng.random_range(0..=max_lost_count)));
        let [replay, other_replay] = [(); 2].map(|()| self.replay_blocks(&limits));
        for shard in self.test.network.shards() {
            assert_eq!(
                list_rows(&replay, shard),
                list_rows(&other_replay, shard),
                "hosts must agree in any order"
            );
        }
        self.test.restore_from(&replay);
        self.start_shards();
        replay.list_receipts_in_transit().len()
    }

    /// Checks that the kept and the new blocks together execute each request once, finish it, and conserve value.
    fn verify_entries(&mut self) {
        self.test.drain();
        let (mut executed_keys, mut final_counts) = (BTreeSet::new(), BTreeMap::<RequestKey, usize>::new());
        let blocks = self.test.shards.iter().flat_map(|shard| &shard.blocks);
        for entry in blocks.flat_map(|block| block.entries.iter()).filter(|entry| entry.step != Step::Replay)
        {
            assert!(
                !matches!(entry.step, Step::Request { .. }) || executed_keys.insert(entry.key),
                "{entry:?}"
            );
            *final_counts.entry(entry.key).or_default() += usize::from(entry.status.is_final());
        }
        assert_eq!(final_counts, executed_keys.into_iter().map(|key| (key, 1)).collect());
        let totals: Vec<_> =
            (0..self.shard_count).map(|shard| self.test.get_executor(shard).get_header().totals).collect();
        let sum = |get: fn(&Totals) -> u64| totals.iter().map(get).sum::<u64>();
        assert_eq!(u128::from(sum(|totals| totals.held.money)), self.test.network.genesis.compute_supply());
        assert_eq!(sum(|totals| totals.held.tickets), sum(|totals| totals.issued_tickets));
        assert_eq!(sum(|totals| totals.sent.money), sum(|totals| totals.received.money));
        assert_eq!(sum(|totals| totals.parked.money + totals.parked.tickets), 0);
    }
}

fn list_rows(replay: &Replay, shard: ShardId) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    for mut piece in replay.build_shard(shard, Epoch::MAX, Vec::new()).rows {
        piece.visit_sorted(&mut |key, value| rows.push((key.to_vec(), value.unwrap().to_vec())));
    }
    rows
}

#[test]
fn a_restore_from_all_blocks_changes_no_answer() {
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        let version = if seed % 3 == 0 { ProtocolVersion::V1 } else { ProtocolVersion::LATEST };
        let mut run = Run::new(seed, version);
        run.run_steps(STEP_COUNT / 4);
        if version == ProtocolVersion::V1 {
            run.test.start_activation();
        }
        for _ in 0..3 {
            run.run_steps(STEP_COUNT / 4);
            run.restore_completely();
        }
        run.verify_entries();
    }
}

#[test]
fn restores_at_any_cut_execute_each_request_once_and_conserve_value() {
    let mut receipt_count = 0;
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        let mut run = Run::new(seed, ProtocolVersion::LATEST);
        // A short run after a restore lets the next one discard all or part of that generation.
        for step_count in [5, 400, 3, 400, 10, 400, 60] {
            run.run_steps(step_count);
            receipt_count += run.restore_partly(8);
        }
        run.run_steps(100);
        run.verify_entries();
        run.restore_completely();
    }
    assert!(receipt_count > 0);
}

#[test]
fn restores_keep_holds_and_escrow() {
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        let mut run = Run { has_carts: false, ..Run::with_sales(seed) };
        run.run_steps(STEP_COUNT / 2);
        run.restore_partly(8);
        run.run_steps(STEP_COUNT / 2);
        run.verify_entries();
        run.restore_completely();
    }
}

#[test]
fn replay_from_the_validators_state_ends_like_one_from_genesis() {
    for seed in 0..get_seed_count() {
        println!("seed {seed}");
        let mut run = match seed % 4 {
            0 => Run::new(seed, ProtocolVersion::V2),
            1 => Run::with_sales_under(seed, ProtocolVersion::V3),
            _ => Run { has_carts: false, ..Run::with_sales(seed) },
        };
        run.run_steps(STEP_COUNT / 2);
        let mut sealing = SealingNetwork::from_network(run.test);
        sealing.seal_residues();
        (0..3).for_each(|_| sealing.test.wait_for_snapshots());
        let imported = sealing.test.import_snapshots(&*sealing.volumes);
        run.test = sealing.test;
        let shards = run.test.network.shards();
        let limits: Vec<_> = shards.map(|shard| imported.get_header(shard).height.0 as usize).collect();
        let replay = run.replay_blocks(&limits);
        for shard in run.test.network.shards() {
            let [rows, expected_rows] =
                [&imported, &replay].map(|replay| BTreeSet::from_iter(list_rows(replay, shard)));
            let differences = rows.symmetric_difference(&expected_rows).map(|row| format!("{row:02x?}"));
            assert_eq!(Vec::from_iter(differences), Vec::<String>::new(), "shard {shard}");
        }
    }
}

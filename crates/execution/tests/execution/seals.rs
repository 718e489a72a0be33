//! Resends, first submissions, late hops and reads of ids that are frozen or sealed.

use mojave_storage::memory::MemoryDisk;
use mojave_types::Status::Settled;
use mojave_types::storage::{FIRST_EXPIRING_TABLE, get_row_time_ms};
use mojave_types::volume::{RecordWitness, SharedVolumeStore, VolumeKey};
use mojave_types::*;
use mojave_volume::{Extent, Output, VolumeService, read_pages};
use rand::{RngExt, SeedableRng};

use crate::harness::*;

/// A network and the volumes of all its shards.
pub struct SealingNetwork {
    pub test: TestNetwork,
    pub volumes: SharedVolumeStore,
}

impl SealingNetwork {
    fn new(record_retention_ms: u64) -> Self {
        Self::with_parameters(Parameters { record_retention_ms, ..Parameters::default() })
    }

    pub fn with_parameters(parameters: Parameters) -> Self {
        Self::from_network(TestNetwork::with_parameters(3, parameters))
    }

    pub fn from_network(test: TestNetwork) -> Self {
        Self { test, volumes: MemoryDisk::default().open().volumes }
    }

    pub fn has_pending_seal(&mut self, shard: u16) -> bool {
        self.test.get_executor(shard).borrow_sealed().get_pending_seal().is_some()
    }

    pub fn start_seal(&mut self, shard: u16) {
        assert!((0..20).any(|_| (self.test.wait_for_snapshots(), self.has_pending_seal(shard)).1));
    }

    /// Builds the volume of the pending seal on both replicas, which must agree.
    fn build_volume(&mut self, shard: u16) -> Item {
        let TestShard { primary, secondary, .. } = &mut self.test.shards[usize::from(shard)];
        let [first, second] = [primary, secondary].map(|replica| {
            while replica.flush_snapshot() {}
            let id = ValidatorId { shard: ShardId(shard), index: ValidatorIndex(0) };
            let mut service =
                VolumeService::open(&self.test.network, id, replica.store.clone(), self.volumes.clone());
            service.set_tasks(replica.executor.borrow_sealed().get_pending_seal(), &Default::default());
            loop {
                service.poll(Height::MAX, false, Micros::MAX);
                for output in service.take_outputs() {
                    match output {
                        Output::Run(job) => service.handle_completion(job(), 0),
                        Output::Sealed { height, root } => return Attestation::Sealed { height, root },
                        _ => panic!("expected a job or an attestation"),
                    }
                }
            }
        });
        assert_eq!(first, second);
        Item::Attestation(first)
    }

    pub fn finish_seal(&mut self, shard: u16) {
        let item = self.build_volume(shard);
        self.test.commit_from(shard, (1..4).map(|index| (ValidatorIndex(index), item.clone())).collect());
    }

    fn seal(&mut self, shard: u16) {
        self.start_seal(shard);
        self.finish_seal(shard);
        (0..2).for_each(|_| self.test.wait_for_snapshots());
    }

    /// Finishes all moves, and seals their residues.
    pub fn seal_residues(&mut self) {
        self.test.drain();
        for shard in 0..self.test.shards.len() as u16 {
            while self.test.get_executor(shard).borrow_sealed().has_unsealed_residue() {
                self.test.now_ms += 1000;
                self.test.drain();
                if self.has_pending_seal(shard) {
                    self.finish_seal(shard);
                }
            }
        }
        self.test.drain();
    }

    fn fetch_witness(&mut self, key: RequestKey, account: AccountId) -> Option<RecordWitness> {
        let bucket = account.bucket();
        let shard = self.test.find_active_shard(bucket)?;
        let executor = self.test.get_executor(shard);
        if let Some(range) = executor.borrow_sealed().find_missing_range(bucket, key) {
            let proof =
                read_pages(&*self.volumes, &range.root, VolumeKey::new(bucket, key), Extent::Page).unwrap();
            executor.insert_witness(RecordWitness { bucket, key, end_ms: range.end_ms, proof });
        }
        executor.borrow_sealed().find_witness(&Item::Prove { key, account }).cloned()
    }

    pub fn submit_with(
        &mut self,
        witness: Option<RecordWitness>,
        signed: &SignedRequest,
    ) -> Result<Entry, Refusal> {
        let shard = self.test.find_active_shard(signed.request.key.account.bucket()).unwrap();
        let items = witness.map(|witness| Item::Witness(Box::new(witness))).into_iter();
        let block = &self.test.commit(shard, items.chain([Item::Request(signed.clone())]).collect())[0];
        block.refusals.first().map_or_else(|| Ok(block.entries.get(0)), |refused| Err(refused.refusal))
    }

    pub fn submit(&mut self, signed: &SignedRequest) -> Result<Entry, Refusal> {
        let witness = self.fetch_witness(signed.request.key, signed.request.key.account);
        self.submit_with(witness, signed)
    }

    /// Returns two transfers of 7 from wallet 0 to wallet 1, of which the first has settled.
    pub fn sign_transfers(&mut self) -> [SignedRequest; 2] {
        let [sender, to] = self.test.get_wallets();
        let transfers = [(); 2].map(|()| self.test.sign(sender, Operation::Transfer { to, amount: 7 }));
        assert_eq!(self.test.settle(&transfers[0]).status, Settled);
        transfers
    }

    /// Returns the table of each expiring row in the newest snapshot.
    pub fn list_expiring_tables(&self, shard: usize) -> Vec<u8> {
        let replica = &self.test.shards[shard].primary;
        let rows = replica.read_partitions(&replica.live_partitions).0;
        rows.iter()
            .filter(|(key, _)| {
                get_row_time_ms(key).is_some() && replica.watermarks.find_passed_watermark_ms(key).is_none()
            })
            .map(|(key, _)| key[4])
            .collect()
    }
}

pub const DAY_MS: u64 = 86_400_000;

#[test]
fn sealed_record_leaves_the_state_and_each_old_id_still_executes_once() {
    let mut network = SealingNetwork::new(DAY_MS);
    let [sent, unsent] = network.sign_transfers();
    network.test.wait_for_snapshots();
    assert!(network.list_expiring_tables(0).contains(&FIRST_EXPIRING_TABLE));
    (0..2).for_each(|shard| network.seal(shard));
    assert!(!network.list_expiring_tables(0).contains(&FIRST_EXPIRING_TABLE));
    for signed in [&sent, &unsent] {
        assert_eq!(network.submit_with(None, signed), Err(Refusal::RecordUnavailable));
    }
    assert_eq!(network.submit(&sent).unwrap().step, Step::Replay);
    assert_eq!(network.submit_with(None, &sent), Err(Refusal::RecordUnavailable));
    assert!(matches!(network.submit(&unsent).unwrap().step, Step::Request { .. }));
    // The witness of its absence from the volume is still valid.
    assert_eq!(network.submit(&unsent).unwrap().step, Step::Replay);
    network.test.drain();
    let recipient = network.test.get_wallet(1);
    assert_eq!(network.test.get_balance(recipient), INITIAL_BALANCE + 14);
    for key in [sent.request.key, unsent.request.key] {
        network.fetch_witness(key, recipient);
        assert_eq!(network.test.get_record(key, recipient).unwrap().status, Settled);
    }

    network.test.now_ms += 2 * DAY_MS;
    (0..2).for_each(|_| network.test.wait_for_snapshots());
    assert_eq!(network.submit(&unsent), Err(Refusal::OutcomeUnknown));
    assert_eq!(network.list_expiring_tables(0), [0_u8; 0]);
    assert!(network.test.get_executor(0).borrow_sealed().get_volumes().is_empty());
    network.test.verify_history();
}

#[test]
fn late_records_count_across_seals_and_a_move_until_they_expire() {
    let mut network = SealingNetwork::new(DAY_MS);
    let sender = network.test.get_wallet(0);
    let estimate_bytes = |network: &mut SealingNetwork| -> u64 {
        (0..3).map(|shard| network.test.get_executor(shard).estimate_state_bytes()).sum()
    };
    let empty_bytes = estimate_bytes(&mut network);
    // Each is rejected, so it has one record.
    let operation = Operation::Transfer { to: network.test.get_wallet(1), amount: 2 * INITIAL_BALANCE };
    let requests: Vec<_> = (0..101).map(|_| network.test.sign(sender, operation.clone())).collect();
    network.test.settle(&requests[0]);
    network.seal(0);
    requests[1..].iter().for_each(|signed| drop(network.submit(signed).unwrap()));
    let expected = empty_bytes + 100 * 69..empty_bytes + 100 * 100;
    assert!(expected.contains(&estimate_bytes(&mut network)));
    network.test.run(sender, operation);
    network.seal(0);
    network.test.start_move(sender.bucket(), 2);
    while network.test.find_active_shard(sender.bucket()) != Some(2) {
        network.test.wait_for_snapshots();
        (0..3).for_each(|shard| _ = network.test.attest(shard));
        network.test.drain();
    }
    network.test.now_ms += DAY_MS * 9 / 10;
    network.test.wait_for_snapshots();
    assert!(expected.contains(&estimate_bytes(&mut network)));
    network.test.now_ms += 2 * DAY_MS;
    network.test.wait_for_snapshots();
    assert_eq!(estimate_bytes(&mut network), empty_bytes);
    network.test.verify_history();
}

#[test]
fn abandoned_seal_ignores_attestations_and_later_seals_have_its_records() {
    const RETENTION_MS: u64 = 3_600_000;
    let mut network = SealingNetwork::new(RETENTION_MS);
    network.sign_transfers();
    network.start_seal(0);
    let stale_attestation = network.build_volume(0);
    network.test.now_ms += RETENTION_MS / 2 - 120_000;
    let [sent, _] = network.sign_transfers();
    (0..12).for_each(|_| network.test.wait_for_snapshots());
    let attestations = (1..4).map(|index| (ValidatorIndex(index), stale_attestation.clone()));
    network.test.commit_from(0, attestations.collect());
    assert!(network.test.get_executor(0).borrow_sealed().get_volumes().is_empty());
    (0..2).for_each(|_| network.seal(0));
    assert_eq!(network.submit_with(None, &sent), Err(Refusal::RecordUnavailable));
    assert_eq!(network.submit(&sent).unwrap().step, Step::Replay);
    network.test.verify_history();
}

#[test]
fn witness_from_another_volume_or_with_an_altered_page_does_not_execute_a_request_again() {
    let mut network = SealingNetwork::new(DAY_MS);
    let [old, _] = network.sign_transfers();
    network.seal(0);
    let [newer, _] = network.sign_transfers();
    (0..2).for_each(|_| network.seal(0));
    let [valid, other] = [&old, &newer]
        .map(|signed| network.fetch_witness(signed.request.key, old.request.key.account).unwrap());
    let mut without_rows = valid.clone();
    without_rows.proof.pages[0] = [VolumeKey::MIN.0, VolumeKey::MAX.0].concat();
    for witness in [
        without_rows,
        RecordWitness { key: valid.key, ..other.clone() },
        RecordWitness { proof: other.proof.clone(), ..valid.clone() },
        RecordWitness { bucket: BucketId(u16::MAX), ..valid.clone() },
        RecordWitness { end_ms: 0, ..valid.clone() },
        RecordWitness { end_ms: u64::MAX, ..valid },
        other,
    ] {
        assert_eq!(network.submit_with(Some(witness), &old), Err(Refusal::RecordUnavailable));
    }
    network.test.verify_history();
}

#[test]
fn seal_needs_the_same_root_from_a_quorum() {
    let mut network = SealingNetwork::new(DAY_MS);
    network.sign_transfers();
    network.start_seal(0);
    let item = network.build_volume(0);
    let Item::Attestation(Attestation::Sealed { height, .. }) = item else {
        panic!("expected an attestation")
    };
    let false_item = Item::Attestation(Attestation::Sealed { height, root: Default::default() });
    for (index, item) in [(0, &false_item), (0, &item), (1, &item), (1, &item), (2, &item), (3, &item)] {
        assert!(network.has_pending_seal(0));
        network.test.commit_from(0, vec![(ValidatorIndex(index), item.clone())]);
    }
    assert!(!network.has_pending_seal(0));
}

/// Seals stay pending across moves, restarts, state syncs and the expiry of their records.
#[test]
fn random_seals_moves_and_old_requests_pass_the_history_check() {
    assert_eq!(run_random_seals(Parameters::default().snapshot_interval_entries), 0);
}

/// With few entries per snapshot, every move leaves a residue.
#[test]
fn random_seals_and_moves_with_residues_pass_the_history_check() {
    assert!(run_random_seals(100) > 20);
}

/// Returns how many requests were refused because their residue was not sealed yet.
fn run_random_seals(snapshot_interval_entries: u64) -> usize {
    let mut unavailable_count = 0;
    let (mut witnessed_counts, mut volume_count) = ([0; 2], 0);
    for seed in 0..16 {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let record_retention_ms = if seed % 2 == 0 { DAY_MS } else { 600_000 };
        let parameters =
            Parameters { record_retention_ms, snapshot_interval_entries, ..Parameters::default() };
        let mut network = SealingNetwork::with_parameters(parameters);
        let (wallets, event) = (network.test.get_wallets::<4>(), network.test.get_genesis_event());
        let mut requests = Vec::new();
        for seat in 0..400 {
            let ([sender, to], shard) =
                ([(); 2].map(|()| wallets[rng.random_range(0..4)]), rng.random_range(0..3));
            let operation = match rng.random_bool(0.5) {
                true => Operation::Transfer { to, amount: 3 },
                false => build_purchase(event.issuer, event, &[seat / 40], 5000),
            };
            requests.push(network.test.sign(sender, operation));
            network.test.now_ms += rng.random_range(0..15_000);
            let signed = &requests
                [if rng.random_bool(0.5) { seat as usize } else { rng.random_range(0..requests.len()) }];
            let (key, is_moving) = (signed.request.key, !network.test.get_control_view().moves.is_empty());
            match rng.random_range(0..16) {
                0 if network.has_pending_seal(shard) => network.finish_seal(shard),
                1 | 2 if !is_moving && network.test.find_active_shard(to.bucket()) != Some(shard) => {
                    network.test.start_move(to.bucket(), shard);
                }
                3 => network.test.restart_secondary(shard),
                4 if !is_moving => network.test.sync_secondary(shard),
                5 => network.test.drain(),
                6 if network.has_pending_seal(shard) => network.finish_seal(shard),
                _ => _ = network.test.relay(rng.random_range(0..3), shard) | network.test.attest(shard),
            }
            if let Some(owner) = network.test.find_active_shard(key.account.bucket()) {
                let has_witness = network.fetch_witness(key, key.account).is_some();
                match network.submit(signed) {
                    Ok(entry) => {
                        witnessed_counts[usize::from(entry.step == Step::Replay)] += u32::from(has_witness)
                    }
                    Err(Refusal::RecordUnavailable) => {
                        unavailable_count += 1;
                        continue;
                    }
                    Err(refusal) => assert_eq!(refusal, Refusal::OutcomeUnknown),
                }
                let (height, query) = (
                    network.test.get_executor(owner).get_height(),
                    Query::Record { key, account: key.account },
                );
                network.test.read_at(owner, height - 1, query.clone());
                assert!(network.test.read_at(owner, height, query).is_some());
            }
        }
        network.seal_residues();
        for signed in &requests {
            assert_ne!(network.submit(signed), Err(Refusal::RecordUnavailable));
        }
        volume_count += network.volumes.list_roots().len();
        network.test.verify_history();
    }
    assert!(
        witnessed_counts.iter().all(|count| *count > 200) && volume_count > 100,
        "{witnessed_counts:?}, {volume_count}"
    );
    unavailable_count
}

/// Returns the volume count of shard 0 before, and at the end of, `interval_count` snapshot intervals after a jump.
fn count_volumes_after_clock_jump(protocol_version: ProtocolVersion, interval_count: usize) -> [usize; 2] {
    let parameters = Parameters { record_retention_ms: 600_000, ..Parameters::default() };
    let test =
        TestNetwork::from_genesis(Genesis { parameters, protocol_version, ..build_test_genesis(3, 24) });
    let mut network = SealingNetwork { test, volumes: MemoryDisk::default().open().volumes };
    network.sign_transfers();
    network.seal(0);
    network.test.move_bucket(network.test.get_wallet(0).bucket(), 2);
    let count_volumes = |test: &mut TestNetwork| test.get_executor(0).borrow_sealed().get_volumes().len();
    let initial_count = count_volumes(&mut network.test);
    network.test.now_ms += 2 * DAY_MS;
    network.test.clock_lags_ms[1..].fill(2 * DAY_MS);
    for _ in 0..interval_count {
        network.test.wait_for_snapshots();
        network.test.restart_secondary(0);
    }
    [initial_count, count_volumes(&mut network.test)]
}

#[test]
fn clock_jump_deletes_no_volume_of_a_bucket_that_has_left() {
    assert_eq!(count_volumes_after_clock_jump(ProtocolVersion::V3, 2), [1, 0]);
    assert_eq!(count_volumes_after_clock_jump(ProtocolVersion::V4, 40), [1, 1]);
    assert_eq!(count_volumes_after_clock_jump(ProtocolVersion::V4, 90), [1, 0]);
}

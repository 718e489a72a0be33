//! Plans of a restore from the durable bytes of surviving disks, under traffic with moves.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use mojave_consensus::{Commit, LogReplay, SignedRecord, decode_position_floor};
use mojave_crypto::Digest;
use mojave_execution::{CacheConfig, Executor};
use mojave_recovery::{
    ArchivedCommit, Generations, InputSource, Origin, PlanEnvironment, PlanError, ReplayedCommit,
    ShardSources, open_chains, plan_restore,
};
use mojave_simulator::{Counter, Fault, Scenario, World};
use mojave_storage::memory::MemoryDisk;
use mojave_sync::{StateStore, StoredInputs, StoredRows};
use mojave_types::archive::ArchiveError;
use mojave_types::checkpoint::{CertifiedCheckpoint, CheckpointRoot, ManifestPage};
use mojave_types::storage::Log;
use mojave_types::{BlockId, Change, Governance, Height, Network, Round, ShardEvent, ShardId};
use mojave_validator::start_log_replay;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::support::{SECOND, Script, TestResult, create_forgetful_scenario};

const SAMPLE_INTERVAL: u64 = 137_000;

#[derive(Clone)]
struct TestSource {
    inputs: Arc<StoredInputs>,
    checkpoint_rows: Arc<Option<StoredRows>>,
    records: Vec<Vec<u8>>,
    commits: BTreeMap<Height, ArchivedCommit>,
    has_buckets: bool,
    corrupts_chunks: bool,
}

impl TestSource {
    /// Returns what the disk of `node` has after a loss of power.
    fn read_disk(world: &World, node: usize) -> Self {
        let (mut disk, config) = world.copy_disk(node);
        disk.crash();
        let (directory, mut records) = (disk.open(), Vec::new());
        directory.log.replay(&mut |_, record| records.push(record.to_vec()));
        let inputs = StoredInputs::open(&(directory.store as Arc<dyn StateStore>));
        let checkpoint_rows = inputs.get_checkpoint().map(|checkpoint| {
            let height = checkpoint.scope.height;
            inputs
                .hash_checkpoint(height, config.tuning.sync.chunk_bytes)
                .expect("the checkpoint is readable")
        });
        Self {
            inputs: inputs.into(),
            checkpoint_rows: checkpoint_rows.into(),
            records,
            commits: BTreeMap::new(),
            has_buckets: true,
            corrupts_chunks: false,
        }
    }

    fn find_rows(&self, root: Digest) -> Option<&StoredRows> {
        let checkpoint_rows = self.checkpoint_rows.iter().find(|rows| rows.manifest.get_root() == root);
        checkpoint_rows.or(self.inputs.find_bucket_by_root(root).filter(|_| self.has_buckets))
    }
}

fn flip_last_bit(bytes: &mut [u8]) {
    bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
}

impl InputSource for TestSource {
    fn list_checkpoints(&self) -> Result<Vec<CertifiedCheckpoint>, ArchiveError> {
        Ok(Vec::from_iter(self.inputs.get_checkpoint()))
    }

    fn read_manifest_page(&self, root: Digest, index: usize) -> Result<Option<ManifestPage>, ArchiveError> {
        Ok(self.find_rows(root).and_then(|rows| rows.manifest.get_page(index)))
    }

    fn read_chunk(&self, root: Digest, index: usize) -> Result<Option<Vec<u8>>, ArchiveError> {
        let mut chunk = self.find_rows(root).and_then(|rows| rows.read_chunk(index));
        chunk.iter_mut().filter(|_| self.corrupts_chunks).for_each(|bytes| flip_last_bit(bytes));
        Ok(chunk)
    }

    fn read_commits(&self, _: usize, height: Height) -> Result<Vec<Vec<ArchivedCommit>>, ArchiveError> {
        Ok(vec![self.commits.range(height..).map(|(_, archived)| archived.clone()).take(5).collect()])
    }

    fn read_log_records(&self, _: usize, first_index: usize) -> Result<Vec<Vec<u8>>, ArchiveError> {
        Ok(self.records.iter().skip(first_index).take(200).cloned().collect())
    }
}

/// The replayed commits of each shard, with their blocks.
type History = BTreeMap<ShardId, Vec<(Commit, Vec<BlockId>)>>;

/// What a host needs to verify the last commits of one shard, if they have no certificate.
#[derive(Default)]
struct SignedCommits {
    records: Vec<SignedRecord>,
    /// Each with an empty replay that starts before it, and the floor of that.
    commits: Vec<(Commit, LogReplay, Round)>,
}

impl SignedCommits {
    const MAX_COMMIT_COUNT: usize = 2;

    fn assert_records_decide_commits(self) {
        for (commit, mut logs, floor) in self.commits {
            let records = self.records.iter().filter(|record| record.round >= floor);
            records.for_each(|record| logs.insert_record(&record.bytes));
            commit.batches.iter().for_each(|(_, batch)| logs.insert_batch(batch.clone()));
            let derived = logs.next_commit().or_else(|| logs.peek_tentative_commit());
            assert_eq!(derived.map(|derived| derived.compute_digest()), Some(commit.compute_digest()));
        }
    }
}

/// The second field has the target heights, indexed by shard.
#[derive(Default)]
struct TestEnvironment(Mutex<History>, Vec<Height>, Mutex<BTreeMap<ShardId, SignedCommits>>);

impl TestEnvironment {
    fn update_signed_commits(&self, shard: ShardId, update: impl FnOnce(&mut SignedCommits)) {
        update(self.2.lock().expect("no thread has panicked").entry(shard).or_default())
    }
}

impl PlanEnvironment for TestEnvironment {
    fn create_store(&self, shard: ShardId) -> Result<Arc<dyn StateStore>, PlanError> {
        self.0.lock().expect("no thread has panicked").insert(shard, Vec::new());
        self.update_signed_commits(shard, |signed| *signed = SignedCommits::default());
        Ok(MemoryDisk::default().open().store)
    }

    fn get_cache_config(&self) -> CacheConfig {
        CacheConfig { account_bytes: 1 << 16, row_bytes: 1 << 16, ..CacheConfig::default() }
    }

    fn find_target_height(&self, shard: ShardId) -> Option<Height> {
        self.1.get(shard.index()).copied()
    }

    fn observe_next_commit(
        &self,
        network: &Network,
        executor: &Executor,
        commit: &Commit,
        origin: &Origin,
    ) -> Result<(), PlanError> {
        if !matches!(origin, Origin::Archived { .. })
            && let Some(Ok(logs)) = start_log_replay(network, executor, [0; 32])
        {
            let position = executor.get_position().filter(|_| !executor.has_ended_term());
            self.update_signed_commits(executor.get_header().shard, |signed| {
                signed
                    .commits
                    .insert(0, (commit.clone(), logs, position.map_or(Round(0), decode_position_floor)));
                signed.commits.truncate(SignedCommits::MAX_COMMIT_COUNT);
            });
        }
        Ok(())
    }

    fn observe_commit(&self, shard: ShardId, replayed: ReplayedCommit<'_>) -> Result<(), PlanError> {
        self.update_signed_commits(shard, |signed| signed.records.extend(replayed.signed_records));
        let ids = replayed.blocks.iter().map(|block| block.header.compute_id()).collect();
        self.0
            .lock()
            .expect("no thread has panicked")
            .entry(shard)
            .or_default()
            .push((replayed.commit.clone(), ids));
        Ok(())
    }
}

#[derive(Debug, PartialEq)]
struct ShardCut {
    checkpoint: Option<CheckpointRoot>,
    last_block: BlockId,
    tentative_blocks: Vec<BlockId>,
}

fn read_disks(world: &World, indexes: &[usize]) -> Vec<Vec<TestSource>> {
    let read_shard = |shard| {
        indexes.iter().map(|index| TestSource::read_disk(world, world.list_nodes(shard)[*index])).collect()
    };
    world.get_network().shards().map(read_shard).collect()
}

fn run_planner(
    network: &Arc<Network>,
    sources: &[Vec<TestSource>],
    environment: &TestEnvironment,
) -> Vec<mojave_recovery::ShardCut> {
    let (generations, rng) = (Generations::new(network), &mut ChaCha20Rng::seed_from_u64(0));
    let sources = sources
        .iter()
        .map(|sources| ShardSources::from_survivors(sources.iter().map(|source| source as _).collect()));
    let chains = open_chains(&generations, sources.collect(), rng).expect("no source fails");
    plan_restore(&chains, environment, rng).expect("each shard has a start").shards
}

fn plan_cut(world: &World, sources: &[Vec<TestSource>]) -> (Vec<ShardCut>, History) {
    plan_cut_in(TestEnvironment::default(), world, sources)
}

/// Also asserts that every channel can continue from the cut, and that hosts can verify its last commits.
fn plan_cut_in(
    environment: TestEnvironment,
    world: &World,
    sources: &[Vec<TestSource>],
) -> (Vec<ShardCut>, History) {
    let cuts = run_planner(world.get_network(), sources, &environment);
    for (sender, receiver) in
        cuts.iter().flat_map(|sender| cuts.iter().map(move |receiver| (sender, receiver)))
    {
        let sent = sender.replay.get_executor().get_channel_progress(receiver.get_header().shard);
        let received = receiver.replay.get_executor().get_channel_progress(sender.get_header().shard);
        assert!(
            sent.acknowledged_count <= received.received_count && received.next_missing <= sent.sent_count,
            "{:?} has {sent:?}, and {:?} has {received:?}",
            sender.get_header(),
            receiver.get_header()
        );
    }
    environment
        .2
        .into_inner()
        .expect("no thread has panicked")
        .into_values()
        .for_each(SignedCommits::assert_records_decide_commits);
    let summarize_cut = |cut: mojave_recovery::ShardCut| ShardCut {
        last_block: cut.get_header().compute_id(),
        checkpoint: cut.checkpoint.map(|(root, _)| root),
        tentative_blocks: cut.tentative_blocks,
    };
    (
        cuts.into_iter().map(summarize_cut).collect(),
        environment.0.into_inner().expect("no thread has panicked"),
    )
}

fn assert_certified_blocks_are_kept(world: &World, (cuts, history): &(Vec<ShardCut>, History)) {
    for (shard, cut) in world.get_network().shards().zip(cuts) {
        assert!(
            cut.last_block.height >= world.get_height(shard),
            "{cut:?} ends before {}",
            world.get_height(shard)
        );
        for id in history[&shard].iter().flat_map(|(_, ids)| ids) {
            let certified = world.get_blocks(shard).get(id.height.0 as usize - 1);
            assert!(
                certified.is_none_or(|block| block.certificate.header.compute_id() == *id),
                "{id:?} is not certified"
            );
        }
    }
}

/// Calls `check` before, during and after a move of bucket 1 from shard 1 to shard 2.
fn sample_move(scenario: Scenario, mut check: impl FnMut(&mut Script, usize) -> TestResult) -> TestResult {
    let mut script = Script::start(scenario)?;
    script.start_traffic();
    for sample_index in 0..40 {
        if sample_index == 8 {
            script.start_move(1, 1, 2);
        }
        script.run_for(SAMPLE_INTERVAL)?;
        check(&mut script, sample_index)?;
    }
    assert!(script.get_count(Counter::Moves) > 0);
    Ok(())
}

#[test]
fn two_survivors_of_four_keep_every_certified_block_although_one_is_far_behind() -> TestResult {
    let (mut checkpoint_count, mut tentative_count) = (0, 0);
    for seed in 0..4 {
        let mut scenario = Scenario { seed, ..create_forgetful_scenario(3) };
        scenario.parameters.staging_grace_ms = 200;
        sample_move(scenario, |script, sample_index| {
            if sample_index == 3 && seed % 2 == 0 {
                [3, 7, 11]
                    .into_iter()
                    .try_for_each(|node| script.inject_fault(Fault::SetStopped(node, true)))?;
            }
            let plan = plan_cut(script, &read_disks(script, &[3, sample_index % 3]));
            assert_certified_blocks_are_kept(script, &plan);
            checkpoint_count += plan.0.iter().filter(|cut| cut.checkpoint.is_some()).count();
            tentative_count += plan.0.iter().filter(|cut| !cut.tentative_blocks.is_empty()).count();
            Ok(())
        })?;
    }
    assert!(checkpoint_count > 0 && tentative_count > 0, "{checkpoint_count}, {tentative_count}");
    Ok(())
}

#[test]
fn survivor_with_corrupt_chunks_and_records_does_not_change_the_cut() -> TestResult {
    sample_move(create_forgetful_scenario(3), |script, _| {
        let mut sources = read_disks(script, &[0, 1]);
        let (expected, _) = plan_cut(script, &sources);
        for sources in &mut sources {
            let mut faulty = TestSource { corrupts_chunks: true, ..sources[0].clone() };
            faulty.records.iter_mut().for_each(|record| flip_last_bit(record));
            sources.insert(0, faulty);
        }
        assert_eq!(plan_cut(script, &sources).0, expected);
        Ok(())
    })
}

#[test]
fn loss_of_one_shard_takes_the_others_back_to_checkpoints_that_do_not_depend_on_it() -> TestResult {
    for lost_shard in 0..3 {
        let (mut sources, mut older_count) = (vec![Vec::new(); 3], 0);
        sample_move(create_forgetful_scenario(3), |script, sample_index| {
            for sender in 0..3 {
                let request = script.sign_transfer(sender, (sender + 1) % 3, 1);
                script.submit(request);
            }
            sources
                .iter_mut()
                .zip(read_disks(script, &[0]))
                .for_each(|(sources, disks)| sources.extend(disks));
            if sample_index > 10 && sample_index % 3 == 0 {
                let mut remaining = sources.clone();
                remaining[lost_shard].truncate(sample_index % 13 + 1);
                for (cut, sources) in plan_cut(script, &remaining).0.iter().zip(&remaining) {
                    let newest = sources.last().unwrap().inputs.get_checkpoint();
                    older_count += usize::from(
                        cut.checkpoint.map(|root| root.height) < newest.map(|newest| newest.scope.height),
                    );
                }
            }
            Ok(())
        })?;
        assert!(older_count > 0, "no checkpoint has depended on shard {lost_shard}");
    }
    Ok(())
}

#[test]
fn cut_ends_before_the_ready_of_a_bucket_that_no_source_has() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    script.transfer(1, 6, 1)?;
    script.move_bucket(1, 1, 2)?;
    let mut sources = read_disks(&script, &[0, 1]);
    assert_certified_blocks_are_kept(&script, &plan_cut(&script, &sources));
    sources[2].iter_mut().for_each(|source| source.has_buckets = false);
    let is_staged = |event: &ShardEvent| matches!(event, ShardEvent::BucketStaged { .. });
    let ready =
        script.get_blocks(ShardId(2)).iter().find(|block| block.events.iter().any(is_staged)).unwrap();
    let (cuts, _) = plan_cut(&script, &sources);
    assert_eq!(cuts[2].last_block.height + 1, ready.certificate.header.height);
    assert!(cuts[1].last_block.height < script.get_height(ShardId(1)));
    Ok(())
}

#[test]
fn archived_commits_replace_the_logs_and_a_forged_one_is_ignored() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    script.move_bucket(1, 1, 2)?;
    (0..5).try_for_each(|sender| script.transfer(sender, 6, 1).map(drop))?;
    // The attestations of a checkpoint may still be on their way.
    script.run_for(2 * SECOND)?;
    script.run_until("an idle network", |world| world.is_settled())?;
    let mut sources = read_disks(&script, &[0]);
    let (expected, history) = plan_cut(&script, &sources);
    for (shard, commits) in history {
        let archive = &mut sources[shard.index()][0];
        archive.records.clear();
        for (commit, ids) in commits {
            let certificate =
                script.get_blocks(shard)[ids.last().unwrap().height.0 as usize - 1].certificate.clone();
            let previous_height = ids[0].height - 1;
            archive.commits.insert(
                previous_height,
                ArchivedCommit { previous_height, commit, bucket_roots: Vec::new(), certificate },
            );
        }
        let mut forged = archive.clone();
        forged.commits.values_mut().skip(1).for_each(|archived| archived.commit.batches.clear());
        sources[shard.index()].insert(0, forged);
    }
    let plan = plan_cut(&script, &sources);
    assert_certified_blocks_are_kept(&script, &plan);
    assert!(plan.0.iter().map(|cut| cut.last_block).eq(expected.iter().map(|cut| cut.last_block)));
    Ok(())
}

const RETIRED_SHARD: ShardId = ShardId(2);

/// Returns the network with the shards that the control shard has added and retired, as `proposal install` writes it.
fn build_installed_network(world: &World) -> Arc<Network> {
    let mut governance = Governance::clone(&world.get_network().governance);
    for event in world.get_blocks(ShardId(0)).iter().flat_map(|block| &block.events) {
        if let ShardEvent::ShardRetired(retirement) = event {
            governance.retired_shards.insert(retirement.shard, **retirement);
        }
    }
    Arc::new(world.get_network().with_governance(governance))
}

/// Returns each shard's last header in the cut, and whether it has executed the retirement.
fn plan_retirement(world: &World, sources: &[Vec<TestSource>]) -> Vec<(mojave_types::BlockHeader, bool)> {
    let cuts = run_planner(&build_installed_network(world), sources, &TestEnvironment::default());
    let summarize_cut = |cut: mojave_recovery::ShardCut| {
        (cut.get_header().clone(), cut.replay.get_executor().get_network().is_retired(RETIRED_SHARD))
    };
    cuts.into_iter().map(summarize_cut).collect()
}

/// A payment from shard 1 reaches shard 0 only through a shard that then retires.
#[test]
fn cut_keeps_a_retirement_only_with_the_blocks_on_which_the_retired_shard_depends() -> TestResult {
    [false, true].into_iter().try_for_each(|has_checkpoints| {
        let mut scenario =
            if has_checkpoints { create_forgetful_scenario(2) } else { Scenario::create_quiet(2, 4) };
        (scenario.parameters.record_retention_ms, scenario.parameters.max_id_lead_ms) = (5000, 1000);
        scenario.parameters.snapshot_interval_ms = if has_checkpoints { 200 } else { 1000 };
        let mut script = Script::start(scenario)?;
        script.start_addition();
        script.run_until("the addition", World::is_addition_complete)?;
        script.move_bucket(2, 0, 2)?;
        let early_sources = read_disks(&script, &[0, 1]);

        script.set_filter(|from, to, _| from.shard.0 + to.shard.0 != 1);
        script.transfer(1, 2, 7)?;
        script.move_bucket(2, 2, 0)?;
        script.submit_change(Change::RetireShard(RETIRED_SHARD), None);
        script
            .run_until("the retirement", |world| build_installed_network(world).is_retired(RETIRED_SHARD))?;
        for _ in 0..if has_checkpoints { 20 } else { 0 } {
            script.transfer(0, 5, 1)?;
        }
        let add_disks = |script: &Script| {
            let pairs = read_disks(script, &[0, 1]).into_iter().zip(early_sources.clone());
            Vec::from_iter(pairs.map(|(current, early)| [current, early].concat()))
        };
        let mut sources = add_disks(&script);
        let cuts = plan_retirement(&script, &sources);
        assert_eq!([cuts[0].1, cuts[1].1], [true, false]);
        assert!(cuts.iter().all(|(header, _)| header.height >= script.get_height(header.shard)));

        sources[1].clone_from(&early_sources[1]);
        let cuts = plan_retirement(&script, &sources);
        let held_money: u128 = cuts.iter().map(|(header, _)| u128::from(header.totals.held.money)).sum();
        assert_eq!((held_money, cuts[0].1), (script.get_network().genesis.compute_supply(), false));

        // Once every shard has executed the retirement, the cut needs no input of the retired shard.
        script.set_filter(|_, _, _| true);
        script.transfer(0, 1, 1)?;
        let mut sources = add_disks(&script);
        sources[RETIRED_SHARD.index()].clear();
        let cuts = plan_retirement(&script, &sources);
        assert!(
            cuts[..2]
                .iter()
                .all(|(header, is_retired)| *is_retired && header.height >= script.get_height(header.shard))
        );
        Ok(())
    })
}

#[test]
fn plan_with_target_heights_ends_at_a_consistent_cut_before_its_sources_do() -> TestResult {
    let (mut targets, mut early_count) = (Vec::new(), 0);
    sample_move(create_forgetful_scenario(3), |script, sample_index| {
        let heights = Vec::from_iter(script.get_network().shards().map(|shard| script.get_height(shard)));
        if sample_index % 4 == 0 {
            targets = heights;
        } else if sample_index % 4 == 3 {
            let environment = TestEnvironment(Mutex::default(), targets.clone(), Mutex::default());
            let (cuts, _) = plan_cut_in(environment, script, &read_disks(script, &[0, 1]));
            assert!(
                cuts.iter().zip(&targets).all(|(cut, target)| cut.last_block.height >= *target),
                "{cuts:?}"
            );
            early_count +=
                cuts.iter().zip(heights).filter(|(cut, height)| cut.last_block.height < *height).count();
        }
        Ok(())
    })?;
    assert!(early_count > 0);
    Ok(())
}

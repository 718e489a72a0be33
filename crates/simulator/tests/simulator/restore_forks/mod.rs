//! Seeded plans of a restore from sources of two forks, with missing inputs.
//!
//! `MOJAVE_RESTORE_SEEDS=FIRST..END` selects other seeds.

mod branches;
mod sources;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use mojave_recovery::{ArchivedCommit, Generations, ShardCut, plan_restore, replay_shard};
use mojave_recovery::{ShardChain, ShardSources, open_chains};
use mojave_types::{
    Answer, BlockHeader, BlockId, Certificate, Genesis, HeaderTree, Height, Item, Network, Query, Restore,
    RestoreNonce, ShardBooks, ShardManifest, decode,
};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;

use self::branches::Branches;
use self::sources::{RecordedCommit, Recorder, Source};

/// Consecutive seeds share their runs, which cost far more than a plan.
const SEEDS_PER_RUN: u64 = 25;
const CI_SEEDS: Range<u64> = 0..100;

/// Returns an error with the text unless the condition holds.
macro_rules! require {
    ($condition:expr, $($text:tt)+) => {
        if !$condition {
            return Err(format!($($text)+));
        }
    };
}

struct ShardInputs {
    archive: Source,
    survivors: Vec<Source>,
}

struct Case<'a> {
    branches: &'a Branches,
    shards: Vec<ShardInputs>,
    /// Whether a source may be of the second run.
    has_second_run: bool,
    /// Whether each archive has every block, commit and bucket up to its last block.
    has_all_inputs: bool,
    /// Whether those archives are also of one run, and of its end.
    is_archive_complete: bool,
}

fn draw_heights(last_height: Height, rng: &mut ChaCha20Rng) -> Range<Height> {
    let first = rng.random_range(0..=last_height.0);
    Height(first)..Height(first + rng.random_range(1..=last_height.0 / 2 + 1))
}

fn delete_inputs(archive: &mut Source, rng: &mut ChaCha20Rng) {
    // The archiver deletes the inputs before an older checkpoint.
    if let Some(first_height) =
        archive.checkpoints.choose(rng).map(|checkpoint| checkpoint.scope.height).filter(|_| rng.random())
    {
        archive.checkpoints.retain(|checkpoint| checkpoint.scope.height >= first_height);
        archive.commit_lists[0].retain(|archived| archived.previous_height >= first_height);
    }
    for _ in 0..rng.random_range(0..3) {
        let heights = draw_heights(archive.block_height, rng);
        let (deletes_blocks, deletes_commits) = (rng.random::<bool>(), rng.random::<bool>());
        archive.certificates.retain(|height, _| !deletes_blocks || !heights.contains(height));
        archive.commit_lists[0]
            .retain(|archived| !deletes_commits || !heights.contains(&archived.get_height()));
    }
    // A deleted segment leaves no name, unlike a damaged one.
    if rng.random() {
        archive.block_height = archive.certificates.keys().next_back().copied().unwrap_or_default();
    }
    archive.checkpoints.retain(|_| rng.random_bool(0.8));
    archive.checkpoint_disks.retain(|_| rng.random_bool(0.8));
    if rng.random_bool(0.2) {
        archive.bucket_disks.clear();
    }
}

impl<'a> Case<'a> {
    fn draw(branches: &'a Branches, rng: &mut ChaCha20Rng) -> Self {
        let (has_all_inputs, is_one_run) = (rng.random_bool(0.3), rng.random_bool(0.7));
        // That of a source of the second run, for a shard whose archive is of the first.
        let fork_probability = [0.0, 0.15, 0.5][rng.random_range(0..3)];
        let is_archive_complete = has_all_inputs && is_one_run && rng.random();
        let draw_shard = |shard: mojave_types::ShardId| {
            let mut histories = branches.histories.each_ref().map(|shards| &shards[shard.index()]);
            if !is_one_run && rng.random() {
                histories.reverse();
            }
            let sample_count = histories[0].samples.len();
            let time_index =
                if is_archive_complete { sample_count - 1 } else { rng.random_range(0..sample_count) };
            let mut archive = histories[0].build_archive(time_index);
            if !has_all_inputs {
                delete_inputs(&mut archive, rng);
            }
            // The archiver of release 0.2.0 stores the inputs of any chain.
            if rng.random_bool(fork_probability) {
                let mut other = histories[1].build_archive(rng.random_range(0..sample_count));
                let first_height = if rng.random() { archive.block_height } else { Height(0) };
                other.commit_lists[0].retain(|archived| archived.previous_height >= first_height);
                archive.commit_lists.insert(rng.random_range(0..2), other.commit_lists.remove(0));
                archive.checkpoints.extend(other.checkpoints);
                archive.checkpoint_disks.extend(other.checkpoint_disks);
            }
            let survivors = (0..rng.random_range(0..4))
                .map(|_| {
                    histories[usize::from(rng.random_bool(fork_probability))]
                        .draw_survivor(rng.random_range(0..sample_count), rng)
                })
                .collect();
            ShardInputs { archive, survivors }
        };
        Self {
            branches,
            shards: branches.network.shards().map(draw_shard).collect(),
            has_second_run: !is_one_run || fork_probability > 0.0,
            has_all_inputs,
            is_archive_complete,
        }
    }
}

/// The result of a plan. Its vectors are indexed by shard.
struct Plan<'a> {
    case: &'a Case<'a>,
    cuts: Vec<ShardCut>,
    commits: Vec<Vec<RecordedCommit>>,
    /// The hashes of all kept blocks, also those before the checkpoint.
    kept_ids: BTreeSet<BlockId>,
}

fn list_dependencies(commit: &mojave_consensus::Commit) -> Vec<BlockId> {
    let items = commit
        .batches
        .iter()
        .flat_map(|(_, batch)| decode::<Vec<Item>>(batch.bytes()).expect("no author is faulty"));
    items.filter_map(|item| Some(item.get_bundle()?.certificate.header.compute_id())).collect()
}

fn get_start_height(cut: &ShardCut) -> Height {
    cut.checkpoint.as_ref().map_or(Height(0), |(root, _)| root.height)
}

impl<'a> Plan<'a> {
    fn create(case: &'a Case<'a>, recorder: Recorder, rng: &mut ChaCha20Rng) -> Result<Self, String> {
        let generations = Generations::new(&case.branches.network);
        let sources = case.shards.iter().map(|shard| ShardSources {
            archive: Some(&shard.archive),
            survivors: shard.survivors.iter().map(|survivor| survivor as _).collect(),
        });
        let chains = open_chains(&generations, sources.collect(), rng).map_err(|error| error.to_string())?;
        let cuts = plan_restore(&chains, &recorder, rng)
            .map_err(|error| format!("the plan has failed: {error}"))?
            .shards;
        let (commits, mut kept_ids) = (recorder.into_commits(), BTreeSet::new());
        for (cut, commits) in cuts.iter().zip(&commits) {
            let start = cut.checkpoint.as_ref().map(|(_, checkpoint)| &checkpoint.certificate.header);
            let replayed = commits.iter().flat_map(|recorded| {
                recorded.headers.iter().map(move |header| (header.compute_id(), recorded))
            });
            let mut last_id = start.map(BlockHeader::compute_id);
            for (id, recorded) in replayed {
                let is_certified = case.branches.list_histories(id).next().is_some();
                // The merged logs of two runs may decide a commit of neither.
                let may_be_new = recorded.is_tentative || case.has_second_run && !recorded.is_archived;
                require!(is_certified || may_be_new, "{id:?} is of neither run");
                last_id = is_certified.then_some(id).or(last_id);
                kept_ids.insert(id);
            }
            if let Some(id) = last_id {
                let history = case.branches.list_histories(id).next().expect("a checkpoint is certified");
                kept_ids.extend(
                    history.certificates[..id.height.0 as usize]
                        .iter()
                        .map(|certificate| certificate.header.compute_id()),
                );
            }
        }
        Ok(Self { case, cuts, commits, kept_ids })
    }

    /// Returns whether a source that the plan may use shows which block is kept at the height of `id`.
    fn is_decidable(&self, id: &BlockId) -> bool {
        id.height >= get_start_height(&self.cuts[id.shard.index()])
            || self.case.shards[id.shard.index()].archive.certificates.contains_key(&id.height)
    }

    fn check_archived_chain(&self) -> Result<(), String> {
        for (cut, inputs) in self.cuts.iter().zip(&self.case.shards) {
            let height = cut.get_header().height;
            require!(
                !self.case.is_archive_complete || height >= inputs.archive.block_height,
                "the cut ends at {:?}, but the complete archive at {}",
                cut.get_header().compute_id(),
                inputs.archive.block_height
            );
            // Nothing links a checkpoint after a gap to the blocks before it.
            let is_linked = cut.is_linked;
            let certificates =
                inputs.archive.certificates.range(..=height).map(|(_, certificate)| certificate);
            for id in certificates.map(|certificate| certificate.header.compute_id()).filter(|_| is_linked) {
                require!(self.kept_ids.contains(&id), "the cut contradicts the archived block {id:?}");
            }
        }
        Ok(())
    }

    fn check_dependencies(&self) -> Result<(), String> {
        for recorded in self.commits.iter().flatten() {
            for id in list_dependencies(&recorded.commit) {
                let is_linked = self.cuts[id.shard.index()].is_linked;
                require!(
                    self.kept_ids.contains(&id)
                        || !self.is_decidable(&id)
                        || !is_linked && id.height < get_start_height(&self.cuts[id.shard.index()]),
                    "a replayed commit depends on {id:?}, which is not kept"
                );
            }
        }
        // A checkpoint does not name its dependencies, so only the commits before it show them.
        let has_fork = self.cuts.iter().any(|cut| cut.discarded.has_fork);
        for cut in self.cuts.iter().filter(|_| has_fork && self.case.has_all_inputs) {
            let Some((root, checkpoint)) = &cut.checkpoint else { continue };
            let history =
                self.case.branches.list_histories(checkpoint.certificate.header.compute_id()).next();
            let archived_height = self.case.shards[cut.get_header().shard.index()].archive.block_height;
            let commits = history.iter().flat_map(|history| &history.commits);
            for archived in
                commits.take_while(|archived| archived.get_height() <= root.height.min(archived_height))
            {
                for id in list_dependencies(&archived.commit).into_iter().filter(|id| self.is_decidable(id)) {
                    let is_later = id.height > self.cuts[id.shard.index()].get_header().height;
                    require!(
                        self.kept_ids.contains(&id) || is_later,
                        "checkpoint {root:?} depends on {id:?}, which is not kept"
                    );
                }
            }
        }
        Ok(())
    }

    fn check_discarded_blocks(&self) -> Result<(), String> {
        for (cut, inputs) in self.cuts.iter().zip(&self.case.shards) {
            let mut ids = BTreeSet::new();
            for source in inputs.survivors.iter().chain([&inputs.archive]) {
                let checkpoints = source
                    .checkpoints
                    .iter()
                    .flat_map(|checkpoint| [&checkpoint.certificate, &checkpoint.proof.certificate]);
                let certificates =
                    source.certificates.values().chain(checkpoints).chain(source.find_last_certificate());
                ids.extend(certificates.map(|certificate| certificate.header.compute_id()));
            }
            let is_linked = cut.is_linked;
            ids.retain(|id| !self.kept_ids.contains(id) && self.is_decidable(id));
            ids.retain(|id| is_linked || id.height >= get_start_height(cut));
            let count = cut.discarded.count_blocks(cut.get_header().height);
            require!(
                count >= ids.len() as u64,
                "the cut {:?} from {} discards {:?}, but the sources have {ids:?}",
                cut.get_header().compute_id(),
                get_start_height(cut),
                cut.discarded
            );
            require!(self.case.has_second_run || !cut.discarded.has_fork, "one run counts as a fork");
            for id in &cut.discarded.fork_ids {
                require!(!self.kept_ids.contains(id), "the kept block {id:?} counts as one of a fork");
            }
        }
        Ok(())
    }

    /// Adds to each archive what a plan publishes, and replays its shard as a host does.
    fn check_hosts(&self, rng: &mut ChaCha20Rng) -> Result<(), String> {
        let (mut restore, members) =
            (Restore::default(), self.case.branches.network.committee_size.members());
        let nonces =
            Vec::from_iter(members.iter().map(|index| RestoreNonce { index, value: Default::default() }));
        for (cut, commits) in self.cuts.iter().zip(&self.commits) {
            let header = cut.get_header();
            restore.manifest.push(ShardManifest {
                kept_headers: HeaderTree::new(header),
                nonces: nonces.clone(),
                is_executed: true,
            });
            restore.heights.push(header.height);
            restore.shard_times_ms.push(header.ledger_time_ms);
            let ids = commits.iter().flat_map(|recorded| &recorded.headers).map(BlockHeader::compute_id);
            restore
                .uncertified_blocks
                .extend(ids.filter(|id| self.case.branches.list_histories(*id).next().is_none()));
        }
        let genesis = Genesis { restores: vec![restore], ..self.case.branches.network.genesis.clone() };
        let generations =
            Generations::new(&Arc::new(Network::new(genesis).map_err(|error| error.to_string())?));
        for ((cut, commits), inputs) in self.cuts.iter().zip(&self.commits).zip(&self.case.shards) {
            let (mut archive, header) = (inputs.archive.clone(), cut.get_header());
            let find_certificate =
                |header: &BlockHeader| match self.case.branches.list_histories(header.compute_id()).next() {
                    Some(history) => history.certificates[header.height.0 as usize - 1].clone(),
                    None => Certificate {
                        header: header.clone(),
                        descendants: Vec::new(),
                        signers: Default::default(),
                        signatures: Vec::new(),
                    },
                };
            let headers = commits.iter().flat_map(|recorded| &recorded.headers);
            archive.certificates.extend(headers.map(|header| (header.height, find_certificate(header))));
            archive.certificates.retain(|height, _| *height <= header.height);
            archive.block_height = header.height;
            archive.commit_lists.push(Vec::from_iter(commits.iter().map(|recorded| ArchivedCommit {
                previous_height: recorded.headers[0].height - 1,
                commit: recorded.commit.clone(),
                bucket_roots: recorded.bucket_roots.clone(),
                certificate: find_certificate(&recorded.headers[recorded.headers.len() - 1]),
            })));
            archive.checkpoints.extend(cut.checkpoint.iter().map(|(_, checkpoint)| checkpoint.clone()));
            for survivor in &inputs.survivors {
                archive.checkpoint_disks.extend(survivor.checkpoint_disks.clone());
                archive.bucket_disks.extend(survivor.bucket_disks.clone());
            }
            let replayed =
                ShardChain::open(&generations, header.shard, ShardSources::from_archive(&archive), rng)
                    .and_then(|chain| replay_shard(&chain, &Recorder::default(), rng));
            let replayed = replayed.map_err(|error| format!("a host has failed: {error}"))?;
            require!(
                replayed.get_header() == header,
                "a host has reached {:?} instead of {header:?}",
                replayed.get_header()
            );
        }
        Ok(())
    }

    /// The calculation of `mojave audit`.
    fn check_money(self) -> Result<(), String> {
        let read_books = |cut: ShardCut| {
            let height = cut.get_header().height;
            match cut.replay.into_executor().read(height, &Query::BOOKS) {
                Some(Answer::Books(books)) => *books,
                answer => panic!("expected books, got {answer:?}"),
            }
        };
        let (books, mut money): (Vec<ShardBooks>, u64) = (self.cuts.into_iter().map(read_books).collect(), 0);
        for (sender_index, sender) in books.iter().enumerate() {
            money += sender.header.totals.held.money + sender.header.totals.parked.money;
            for (channel, recipient) in sender.channels.iter().zip(&books) {
                let executed_count = recipient.channels[sender_index].executed_count;
                require!(
                    (channel.acknowledged_count..=channel.queued_count).contains(&executed_count),
                    "shard {} has executed {executed_count} segments of {channel:?}",
                    recipient.header.shard
                );
                let values = channel
                    .segment_values
                    .iter()
                    .skip((executed_count - channel.acknowledged_count) as usize);
                money += values.map(|value| value.total.money).sum::<u64>();
            }
        }
        let supply = self.case.branches.network.genesis.compute_supply();
        require!(u128::from(money) == supply, "the cut has {money} of the money, expected {supply}");
        Ok(())
    }
}

/// Returns the names of the states that the seed has reached.
fn check_seed(branches: &Branches, seed: u64, has_planted_bug: bool) -> Result<Vec<&'static str>, String> {
    let rng = &mut ChaCha20Rng::seed_from_u64(seed);
    let case = Case::draw(branches, rng);
    let plan = Plan::create(&case, Recorder::new(has_planted_bug), rng)?;
    plan.check_archived_chain()?;
    plan.check_dependencies()?;
    plan.check_discarded_blocks()?;
    plan.check_hosts(rng)?;
    let has_cut = |is_match: fn(&ShardCut) -> bool| plan.cuts.iter().any(is_match);
    let states = [
        ("fork", has_cut(|cut| cut.discarded.has_fork)),
        ("no fork", !has_cut(|cut| cut.discarded.has_fork)),
        ("unlinked checkpoint", has_cut(|cut| !cut.is_linked)),
        ("checkpoint", has_cut(|cut| cut.checkpoint.is_some())),
        ("blocked commit", has_cut(|cut| !cut.next_dependencies.is_empty())),
        ("tentative block", has_cut(|cut| !cut.tentative_blocks.is_empty())),
        ("complete archive", case.is_archive_complete),
    ];
    plan.check_money()?;
    Ok(states.into_iter().filter_map(|(name, is_reached)| is_reached.then_some(name)).collect())
}

/// Returns the result of each of `seeds`.
fn check_seeds(seeds: Range<u64>, has_planted_bug: bool) -> Vec<(u64, Result<Vec<&'static str>, String>)> {
    let check_run = |run_seed: u64| {
        let branches =
            Branches::run(run_seed).unwrap_or_else(|error| panic!("run {run_seed} has failed: {error}"));
        let run_seeds =
            (run_seed * SEEDS_PER_RUN..(run_seed + 1) * SEEDS_PER_RUN).filter(|seed| seeds.contains(seed));
        let check_plan = |seed| {
            let result =
                std::panic::catch_unwind(AssertUnwindSafe(|| check_seed(&branches, seed, has_planted_bug)));
            (seed, result.unwrap_or_else(|_| Err("the plan has panicked".to_owned())))
        };
        Vec::from_iter(run_seeds.map(check_plan))
    };
    (seeds.start / SEEDS_PER_RUN..seeds.end.div_ceil(SEEDS_PER_RUN))
        .into_par_iter()
        .flat_map_iter(check_run)
        .collect()
}

#[test]
fn plans_from_forks_with_missing_inputs_keep_one_chain_and_its_money() {
    let parse_seeds = |text: String| {
        let (first, end) = text.split_once("..").expect("MOJAVE_RESTORE_SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    };
    let seeds = std::env::var("MOJAVE_RESTORE_SEEDS").map_or(CI_SEEDS, parse_seeds);
    let (mut state_counts, mut failures) = (BTreeMap::<_, usize>::new(), Vec::new());
    for (seed, result) in check_seeds(seeds.clone(), false) {
        match result {
            Ok(states) => states.into_iter().for_each(|state| *state_counts.entry(state).or_default() += 1),
            Err(error) => failures.push(format!("seed {seed}: {error}")),
        }
    }
    println!("{state_counts:?}");
    assert!(failures.is_empty(), "{} seeds have failed:\n{}", failures.len(), failures.join("\n"));
    assert!(seeds != CI_SEEDS || state_counts.len() == 7, "the seeds have reached only {state_counts:?}");
}

#[cfg(feature = "planted-bugs")]
mod planted_bugs {
    #[test]
    fn comparison_of_dependencies_by_height_fails_a_seed() {
        let results = super::check_seeds(super::CI_SEEDS, true);
        let count = results.iter().filter(|(_, result)| result.is_err()).count();
        println!("{count} seeds have found it");
        assert!(count > 0);
    }
}

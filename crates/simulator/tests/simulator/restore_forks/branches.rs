//! Two runs of one seed that get different requests from some time on. Both have valid signatures, as have the chains
//! before and after a start from old disks.

use std::sync::Arc;

use mojave_recovery::{ArchivedCommit, Generations, plan_restore};
use mojave_recovery::{ShardSources, open_chains};
use mojave_simulator::Scenario;
use mojave_types::{BlockId, Certificate, Height, Network, ShardId};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::sources::{Disk, Recorder, Source};
use crate::support::{SECOND, Script, create_forgetful_scenario};

/// With this delay of a message, a run has several checkpoints.
const BASE_DELAY: u64 = 4000;
const STEP_DURATION: u64 = 37_000;
const STEPS_PER_SAMPLE: usize = 3;
const SAMPLE_COUNT: usize = 30;
/// The validators of each shard whose disks are read.
const SAMPLED_NODE_COUNT: usize = 2;

/// One shard in one run.
#[derive(Default)]
pub struct ShardHistory {
    /// From height 1 on.
    pub certificates: Vec<Certificate>,
    pub commits: Vec<ArchivedCommit>,
    /// Indexed by the time of the sample, and then by validator. The last sample is of the idle network.
    pub samples: Vec<Vec<Arc<Disk>>>,
}

impl ShardHistory {
    pub fn has_block(&self, id: &BlockId) -> bool {
        let certificate = id.height.0.checked_sub(1).map(|index| self.certificates.get(index as usize));
        certificate.is_none_or(|certificate| {
            certificate.is_some_and(|certificate| certificate.header.compute_id() == *id)
        })
    }

    fn list_certificates(&self, last_height: Height) -> impl Iterator<Item = (Height, Certificate)> {
        self.certificates[..last_height.0 as usize]
            .iter()
            .map(|certificate| (certificate.header.height, certificate.clone()))
    }

    /// Returns an archive that has everything up to the sample `time_index`.
    pub fn build_archive(&self, time_index: usize) -> Source {
        let block_height = self.samples[time_index][0].certified_height;
        let commits = self.commits.iter().filter(|archived| archived.get_height() <= block_height);
        let mut archive = Source {
            bucket_disks: self.samples.concat(),
            certificates: self.list_certificates(block_height).collect(),
            block_height,
            commit_lists: vec![commits.cloned().collect()],
            ..Source::default()
        };
        self.samples[..=time_index]
            .iter()
            .step_by(3)
            .for_each(|disks| archive.add_checkpoint(&disks[0], true));
        archive
    }

    /// Returns a survivor of the sample `time_index`. It may have deleted or skipped its first blocks.
    pub fn draw_survivor(&self, time_index: usize, rng: &mut ChaCha20Rng) -> Source {
        let disk = self.samples[time_index].choose(rng).expect("each sample has disks");
        let first_height = [0, rng.random_range(0..=disk.certified_height.0), disk.certified_height.0]
            [rng.random_range(0..3)];
        let mut survivor = Source {
            bucket_disks: vec![disk.clone()],
            log_disk: Some(disk.clone()),
            certificates: self
                .list_certificates(disk.certified_height)
                .filter(|(height, _)| height.0 >= first_height)
                .collect(),
            ..Source::default()
        };
        survivor.add_checkpoint(disk, true);
        survivor
    }
}

pub struct Branches {
    pub network: Arc<Network>,
    /// Indexed by run, and then by shard.
    pub histories: [Vec<ShardHistory>; 2],
}

/// Derives the commits from the logs of all samples.
fn add_commits(network: &Arc<Network>, histories: &mut [ShardHistory]) {
    let list_logs = |history: &ShardHistory| {
        let create_source = |disk: Arc<Disk>| Source {
            bucket_disks: vec![disk.clone()],
            log_disk: Some(disk),
            ..Source::default()
        };
        Vec::from_iter(history.samples.concat().into_iter().map(create_source))
    };
    let (logs, generations) = (Vec::from_iter(histories.iter().map(list_logs)), Generations::new(network));
    let (recorder, rng) = (Recorder::default(), &mut ChaCha20Rng::seed_from_u64(0));
    let sources =
        logs.iter().map(|logs| ShardSources::from_survivors(logs.iter().map(|log| log as _).collect()));
    let chains = open_chains(&generations, sources.collect(), rng).expect("no source fails");
    plan_restore(&chains, &recorder, rng).expect("genesis is a start");
    for (history, commits) in histories.iter_mut().zip(recorder.into_commits()) {
        for recorded in commits {
            let (first, last) = (&recorded.headers[0], &recorded.headers[recorded.headers.len() - 1]);
            history.commits.extend(history.certificates.get(last.height.0 as usize - 1).map(|certificate| {
                ArchivedCommit {
                    previous_height: first.height - 1,
                    commit: recorded.commit,
                    bucket_roots: recorded.bucket_roots,
                    certificate: certificate.clone(),
                }
            }));
        }
        let last_height = history.commits.last().map_or(0, |archived| archived.get_height().0);
        assert_eq!(last_height, history.certificates.len() as u64, "the samples lack a commit");
    }
}

fn run_branch(seed: u64, branch_index: u64) -> Result<(Arc<Network>, Vec<ShardHistory>), String> {
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    let (shard_count, fork_index) = (rng.random_range(2..=3), rng.random_range(0..SAMPLE_COUNT * 3 / 4));
    let move_index = rng.random_range(0..2 * SAMPLE_COUNT);
    let mut scenario = Scenario { seed, base_delay: BASE_DELAY, ..create_forgetful_scenario(shard_count) };
    scenario.parameters.staging_grace_ms = 300;
    let mut script = Script::start(scenario)?;
    let mut histories = Vec::from_iter((0..shard_count).map(|_| ShardHistory::default()));
    let mut take_samples = |script: &Script| {
        for (shard, history) in (0..).map(ShardId).zip(&mut histories) {
            let nodes = script.list_nodes(shard).into_iter().take(SAMPLED_NODE_COUNT);
            history.samples.push(nodes.map(|node| Disk::read(script, node).into()).collect());
            history.certificates =
                script.get_blocks(shard).iter().map(|block| block.certificate.clone()).collect();
        }
    };
    for time_index in 0..SAMPLE_COUNT {
        if time_index == fork_index {
            rng.set_stream(1 + branch_index);
        }
        if time_index == move_index / 2 && move_index % 2 == 0 {
            script.start_move(1, 1, 0);
        }
        for _ in 0..STEPS_PER_SAMPLE {
            for _ in 0..rng.random_range(0..3) {
                let request = script.sign_transfer(
                    rng.random_range(0..10),
                    rng.random_range(0..10),
                    rng.random_range(1..20),
                );
                script.submit(request);
            }
            script.run_for(STEP_DURATION)?;
        }
        take_samples(&script);
    }
    for _ in 0..5 {
        script.run_for(SECOND / 5)?;
        take_samples(&script);
    }
    add_commits(script.get_network(), &mut histories);
    Ok((script.get_network().clone(), histories))
}

impl Branches {
    pub fn run(seed: u64) -> Result<Self, String> {
        let ((network, first), (_, second)) = (run_branch(seed, 0)?, run_branch(seed, 1)?);
        Ok(Self { network, histories: [first, second] })
    }

    /// Returns the runs in which `id` is certified.
    pub fn list_histories(&self, id: BlockId) -> impl Iterator<Item = &ShardHistory> {
        self.histories
            .iter()
            .map(move |shards| &shards[id.shard.index()])
            .filter(move |history| history.has_block(&id))
    }
}

//! A committee in simulated time, with the checks that hold in every run.

use std::collections::BTreeMap;

use mojave_consensus::{Commit, Config, Consensus, Message, Output, Status, Timing, VertexId, VertexRef};
use mojave_crypto::Digest;
use mojave_types::storage::{Log, LogPosition};
use mojave_types::{Micros, ProtocolVersion, ShardId, ValidatorId, ValidatorIndex, decode, encode};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::keys::{GENESIS_TIME_MS, Keys};
use crate::links::Links;
use crate::replica::{Mempool, Process, Replica, Snapshot, list_request_ids};

pub const MILLISECOND: Micros = 1000;
pub const SECOND: Micros = 1_000_000;
/// More events than this at one instant are a livelock.
const MAX_EVENTS_PER_INSTANT: usize = 100_000;

/// Sees each message with its sender and receiver, and may change it. Returns its extra delay, or `None` to drop it.
pub type Interceptor = Box<dyn FnMut(usize, usize, &mut Message) -> Option<Micros>>;

pub struct Request {
    pub validator: usize,
    pub submit_time: Micros,
    /// When the commit was durable on `validator`.
    pub commit_time: Option<Micros>,
    /// The index of its first commit.
    pub commit_index: Option<usize>,
}

pub struct Cluster {
    pub keys: Keys,
    pub rng: ChaCha8Rng,
    pub now: Micros,
    pub links: Links,
    pub timing: Timing,
    pub compute_batch_weight: fn(&[u8]) -> usize,
    pub sync_duration: Micros,
    pub request_bytes: usize,
    /// Commits between two snapshots, each of which releases the log before the previous one.
    pub snapshot_interval: usize,
    pub interceptor: Interceptor,
    pub replicas: Vec<Replica>,
    pub requests: Vec<Request>,
    /// The hash of each commit and its ledger time.
    pub commits: Vec<(Digest, u64)>,
    pub max_commit_batch_count: usize,
    pub message_count: usize,
    pub sent_bytes: usize,
    pub sync_count: usize,
    signed: BTreeMap<(usize, VertexId), Digest>,
    in_transit: BTreeMap<(Micros, usize), (usize, usize, Message)>,
}

impl Cluster {
    /// Returns a committee with a 50 ms round trip whose validators have not started.
    pub fn create_stopped(validator_count: usize, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            keys: Keys::generate(validator_count, ProtocolVersion::LATEST, &mut rng),
            rng,
            now: GENESIS_TIME_MS * MILLISECOND,
            links: Links::with_round_trip(50 * MILLISECOND),
            timing: Timing::default(),
            compute_batch_weight: <[u8]>::len,
            sync_duration: MILLISECOND,
            request_bytes: 8,
            snapshot_interval: usize::MAX,
            interceptor: Box::new(|_, _, _| Some(0)),
            replicas: (0..validator_count).map(|_| Replica::default()).collect(),
            requests: Vec::new(),
            commits: Vec::new(),
            max_commit_batch_count: 0,
            message_count: 0,
            sent_bytes: 0,
            sync_count: 0,
            signed: BTreeMap::new(),
            in_transit: BTreeMap::new(),
        }
    }

    pub fn create(validator_count: usize, seed: u64) -> Self {
        let mut cluster = Self::create_stopped(validator_count, seed);
        cluster.start_all();
        cluster
    }

    pub fn start_all(&mut self) {
        for index in 0..self.replicas.len() {
            if self.replicas[index].process.is_none() {
                self.start_validator(index);
            }
        }
    }

    pub fn start_validator(&mut self, index: usize) {
        let config = Config {
            network: self.keys.network.clone(),
            id: ValidatorId { shard: ShardId(0), index: ValidatorIndex(index as u8) },
            secret_key: self.keys.secret_keys[index].clone(),
            coin_secret: self.keys.coin_secrets[index].clone(),
            timing: self.timing.clone(),
            compute_batch_weight: self.compute_batch_weight,
            seed: self.rng.random(),
        };
        let replica = &mut self.replicas[index];
        let (mut directory, snapshot) = (replica.disk.log.open(), replica.disk.snapshots.last());
        let position = snapshot.map(|snapshot| snapshot.position.as_slice());
        replica.process = Some(Process {
            consensus: Consensus::open(config, position, directory.condition, &mut directory.log, self.now),
            log: directory.log,
            mempool: Mempool { request_bytes: self.request_bytes, ..Mempool::default() },
            held_sends: Vec::new(),
            held_commits: Default::default(),
            height: snapshot.map_or(0, |snapshot| snapshot.height),
            sync_deadline: None,
            deadline: Some(self.now),
        });
    }

    /// Stops the process and loses all but a random prefix of its unsynced records.
    pub fn crash_validator(&mut self, index: usize) {
        self.replicas[index].process = None;
        self.replicas[index].disk.log.crash_keeping(self.rng.random_range(0..4));
    }

    pub fn wipe_validator(&mut self, index: usize) {
        self.replicas[index].process = None;
        self.replicas[index].disk.log.wipe();
        self.replicas[index].disk.snapshots.clear();
    }

    pub fn get_process(&self, index: usize) -> &Process {
        self.replicas[index].process.as_ref().unwrap()
    }

    /// Returns the consensus of a running validator, and polls it afterwards.
    pub fn get_consensus_mut(&mut self, index: usize) -> &mut Consensus {
        let process = self.replicas[index].process.as_mut().unwrap();
        process.deadline = Some(self.now);
        &mut process.consensus
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.get_process(index).consensus.get_status()
    }

    pub fn list_running(&self) -> Vec<usize> {
        (0..self.replicas.len()).filter(|index| self.replicas[*index].process.is_some()).collect()
    }

    pub fn heal_network(&mut self) {
        self.interceptor = Box::new(|_, _, _| Some(0));
    }

    pub fn isolate_validators(&mut self, isolated: &[usize]) {
        let isolated = isolated.to_vec();
        self.interceptor =
            Box::new(move |from, to, _| (isolated.contains(&from) == isolated.contains(&to)).then_some(0));
    }

    pub fn inject_message(&mut self, from: usize, to: usize, message: Message, arrival: Micros) {
        self.message_count += 1;
        self.in_transit.insert((arrival, self.message_count), (from, to, message));
    }

    /// Submits a new request to a running validator, and returns its index.
    pub fn submit_request(&mut self, validator: usize) -> usize {
        self.requests.push(Request {
            validator,
            submit_time: self.now,
            commit_time: None,
            commit_index: None,
        });
        let process = self.replicas[validator].process.as_mut().unwrap();
        process.mempool.ids.push_back(self.requests.len() as u64 - 1);
        process.deadline = Some(self.now);
        self.requests.len() - 1
    }

    /// Submits one request per `interval` to each running one of `validators`.
    pub fn run_load(&mut self, validators: &[usize], interval: Micros, duration: Micros) {
        for _ in 0..duration / interval {
            for &validator in validators {
                if self.replicas[validator].process.is_some() {
                    self.submit_request(validator);
                }
            }
            self.run_for(interval);
        }
    }

    pub fn run_for(&mut self, duration: Micros) {
        let (end, mut event_count) = (self.now + duration, 0);
        loop {
            let deadlines = self
                .replicas
                .iter()
                .enumerate()
                .filter_map(|(index, replica)| Some((replica.process.as_ref()?.deadline?, index)));
            let timer = deadlines.min();
            let arrival = self.in_transit.keys().next().map(|key| key.0);
            let Some(time) =
                arrival.into_iter().chain(timer.map(|timer| timer.0)).min().filter(|time| *time <= end)
            else {
                break;
            };
            event_count = if time > self.now { 0 } else { event_count + 1 };
            assert!(event_count < MAX_EVENTS_PER_INSTANT, "time does not advance from {time}");
            self.now = self.now.max(time);
            if arrival == Some(time) {
                let (from, to, message) = self.in_transit.pop_first().unwrap().1;
                if let Some(process) = &mut self.replicas[to].process {
                    process.consensus.handle_message(
                        ValidatorIndex(from as u8),
                        message,
                        &mut process.log,
                        self.now,
                    );
                    process.deadline = Some(self.now);
                }
            } else {
                self.poll_validator(timer.unwrap().1);
            }
        }
        self.now = end;
    }

    #[track_caller]
    pub fn wait_until(&mut self, timeout: Micros, condition: impl Fn(&Self) -> bool) {
        let end = self.now + timeout;
        while !condition(self) {
            let describe = |index: usize| (index, self.get_process(index).height, self.get_status(index));
            assert!(
                self.now < end,
                "timeout of {timeout} us with {} commits: {:#?}",
                self.commits.len(),
                self.list_running().into_iter().map(describe).collect::<Vec<_>>()
            );
            self.run_for(5 * MILLISECOND);
        }
    }

    pub fn have_caught_up(&self, validators: &[usize]) -> bool {
        validators.iter().all(|index| {
            self.get_process(*index).height == self.commits.len() && self.get_status(*index).is_ready
        })
    }

    /// Submits a request to each of `validators`, and waits until all of them have committed everything.
    #[track_caller]
    pub fn assert_progress(&mut self, validators: &[usize], timeout: Micros) {
        let requests: Vec<_> = validators.iter().map(|index| self.submit_request(*index)).collect();
        self.wait_until(timeout, |cluster| {
            requests.iter().all(|request| cluster.requests[*request].commit_index.is_some())
                && cluster.have_caught_up(validators)
        });
    }

    pub fn has_signed(&self, signer: usize, id: VertexId) -> bool {
        self.signed.get(&(signer, id)).is_some_and(|digest| *digest != Default::default())
    }

    pub fn is_idle(&self) -> bool {
        self.in_transit.is_empty()
            && self
                .replicas
                .iter()
                .flat_map(|replica| &replica.process)
                .all(|process| process.deadline.is_none())
    }

    fn poll_validator(&mut self, index: usize) {
        let mut process = self.replicas[index].process.take().unwrap();
        if process.sync_deadline.take_if(|deadline| *deadline <= self.now).is_some() {
            self.replicas[index].disk.log.complete_sync();
        }
        process.consensus.poll(&mut process.mempool, &mut process.log, self.now);
        for output in process.consensus.take_outputs() {
            match output {
                Output::Send { to, message, after } => process.held_sends.push((to, message, after)),
                Output::SendFromLog { to, read_message, after, .. } => process
                    .held_sends
                    .extend(read_message().map(|message| ([to].into_iter().collect(), message, after))),
                Output::LoadBatch(load) => process.consensus.handle_loaded_batch(load(), &mut process.log),
                Output::SnapshotNeeded => self.sync_state(index, &mut process),
                Output::BatchReceived { .. } => {}
            }
        }
        let durable_end = process.log.get_durable_end();
        for (to, message, _) in process.held_sends.extract_if(.., |send| send.2 <= durable_end) {
            self.check_signatures(index, &message);
            to.iter().for_each(|receiver| self.send_message(index, receiver.index(), message.clone()));
        }
        if !self.replicas[index].is_execution_paused {
            process
                .held_commits
                .extend(std::iter::from_fn(|| process.consensus.next_commit(&mut process.log)));
        }
        while let Some(commit) =
            process.held_commits.pop_front_if(|commit| commit.durable_after <= durable_end)
        {
            self.apply_commit(index, &mut process, commit);
        }
        if !process.held_sends.is_empty() {
            process.log.request_sync();
        }
        if self.replicas[index].disk.log.has_pending_sync() && process.sync_deadline.is_none() {
            process.sync_deadline = Some(self.now + self.sync_duration);
            self.sync_count += 1;
        }
        process.deadline = process.consensus.next_deadline().into_iter().chain(process.sync_deadline).min();
        self.replicas[index].process = Some(process);
    }

    fn check_signatures(&mut self, signer: usize, message: &Message) {
        let references = match message {
            Message::Proposal(proposal) => {
                // An abstention conflicts with a vote for any digest.
                let round = proposal.vertex.id.round - 1;
                let abstain =
                    |author| VertexRef { id: VertexId { round, author }, digest: Default::default() };
                let abstentions = proposal.vertex.abstentions.iter().map(abstain);
                abstentions.chain([proposal.vertex.compute_reference()]).collect()
            }
            Message::Votes(votes) => votes.references.clone(),
            _ => return,
        };
        for VertexRef { id, digest } in references {
            assert_eq!(
                *self.signed.entry((signer, id)).or_insert(digest),
                digest,
                "validator {signer} signed {id:?} twice"
            );
        }
    }

    fn send_message(&mut self, from: usize, to: usize, mut message: Message) {
        assert_ne!(from, to);
        let Some(extra_delay) = (self.interceptor)(from, to, &mut message) else { return };
        let bytes = encode(&message);
        self.sent_bytes += bytes.len();
        for arrival in self.links.schedule_arrivals(
            (from, to, message.lane()),
            bytes.len(),
            self.now + extra_delay,
            &mut self.rng,
        ) {
            self.inject_message(from, to, decode(&bytes).unwrap(), arrival);
        }
    }

    fn apply_commit(&mut self, index: usize, process: &mut Process, commit: Commit) {
        self.max_commit_batch_count = self.max_commit_batch_count.max(commit.batches.len());
        let summary = (commit.compute_digest(), commit.timestamp_ms);
        if process.height == self.commits.len() {
            self.commits.push(summary);
        }
        assert_eq!(
            self.commits[process.height], summary,
            "validator {index} disagrees on commit {}",
            process.height
        );
        for id in list_request_ids(&commit, self.request_bytes) {
            let request = &mut self.requests[id as usize];
            request.commit_index.get_or_insert(process.height);
            if request.validator == index {
                request.commit_time.get_or_insert(self.now);
            }
        }
        process.height += 1;
        if process.height.is_multiple_of(self.snapshot_interval) {
            let snapshots = &mut self.replicas[index].disk.snapshots;
            snapshots.push(Snapshot {
                height: process.height,
                position: commit.position,
                replay_from: commit.replay_from,
            });
            if snapshots.len() > 2 {
                snapshots.remove(0);
                process.consensus.release_log(snapshots[0].replay_from, &mut process.log);
            }
        }
    }

    fn sync_state(&mut self, index: usize, process: &mut Process) {
        let snapshots = self.replicas.iter().flat_map(|replica| &replica.disk.snapshots);
        let executed_height = process.height + process.held_commits.len();
        let newest = snapshots
            .max_by_key(|snapshot| snapshot.height)
            .filter(|snapshot| snapshot.height > executed_height);
        let Some(snapshot) = newest.cloned() else { return };
        process.consensus.install_position(&snapshot.position, &mut process.log, self.now);
        process.held_commits.clear();
        process.height = snapshot.height;
        self.replicas[index].disk.snapshots = vec![Snapshot { replay_from: LogPosition(0), ..snapshot }];
        self.replicas[index].state_sync_count += 1;
    }
}

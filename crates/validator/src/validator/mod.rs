//! The validator's components, and which of them handles each input.

mod commits;
mod disk;
mod input_requests;
mod offloaded_commits;
mod reads;
mod resends;
mod snapshot_claims;
mod snapshot_requests;
mod state_repair;
mod terms;
mod turn;
mod uncertified_blocks;

use std::sync::Arc;

use mojave_consensus::{Consensus, TermLog};
use mojave_execution::ChannelProgress;
use mojave_execution::StoreReads;
use mojave_sync::SyncService;
use mojave_types::archive::{Announcement, SharedArchive};
use mojave_types::storage::Log;
use mojave_types::{
    ClientId, ClientMessage, Epoch, Height, Micros, Round, SystemConfig, ValidatorId, ValidatorIndex,
    ValidatorSet, ValidatorStatus,
};
use mojave_volume::VolumeService;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use self::offloaded_commits::{DeferredInput, DeferredInputs};
use self::terms::Terms;
pub use self::terms::choose_term;
use self::uncertified_blocks::CertificationStall;
use crate::clients::{ClientContext, ClientService};
use crate::commit_time::CommitTime;
use crate::config::{Config, Storage};
use crate::confirmations::Confirmations;
use crate::cost::{self, Cost};
use crate::disk_space::{DiskGuard, DiskPressure};
use crate::effect::{Completion, Effect, JobResult};
use crate::gap_search::GapSearch;
use crate::mempool::Mempool;
use crate::message::PeerMessage;
use crate::outbox::Outbox;
use crate::peer_queue::{PeerClass, PeerQueue};
use crate::pipeline::Pipeline;
use crate::readiness::{Readiness, StallTimer};
use crate::relay::Relay;
use crate::sealed_records::SealedRecords;
use crate::statistics::Statistics;

/// A shell passes in the events that have arrived, calls [`Self::poll`], and carries out [`Self::take_effects`].
/// It also polls at [`Self::next_deadline`] and whenever more of the log has become durable. To notice damaged
/// files while idle, it polls at least every [`crate::MAX_POLL_INTERVAL`].
pub struct Validator {
    config: Arc<Config>,
    log: Box<TermLog>,
    terms: Terms,
    outbox: Outbox,

    consensus: Consensus,
    sync: SyncService,
    mempool: Mempool,
    pipeline: Pipeline,
    relay: Relay,
    clients: ClientService,
    sealed: SealedRecords,
    /// `None` without an archive.
    confirmations: Option<Confirmations>,
    gap_search: GapSearch,
    input_server: input_requests::InputServer,

    peer_queue: PeerQueue,
    deferred: DeferredInputs,
    /// The configuration after the last decided block, and its epoch.
    system_config: (Epoch, SystemConfig),
    readiness: Readiness,
    disk: DiskGuard,
    stall_timer: StallTimer,
    certification_stall: CertificationStall,
    state_repair: state_repair::StateRepair,
    commit_time: CommitTime,
    statistics: Statistics,
    /// Whether the last turn left work that needs no further event.
    has_more_work: bool,
    last_polled_at: Micros,
}

impl Validator {
    pub fn open(config: Config, storage: Storage, now: Micros) -> Self {
        let config = Arc::new(config);
        let Storage { condition, log, store, archive, volumes } = storage;
        let sealed =
            SealedRecords::new(VolumeService::open(&config.network, config.id, store.clone(), volumes));
        let mut rng = ChaCha20Rng::from_seed(config.seed);
        let sync_config = mojave_sync::Config {
            network: config.network.clone(),
            id: config.id,
            tuning: config.tuning.sync.clone(),
            seed: rng.random(),
        };
        let consensus_seed = rng.random();
        let mut pipeline = Pipeline::open(config.clone(), store.clone(), archive, &mut rng);
        config.network.observe_governance(pipeline.executor().get_governance());
        let position = pipeline.executor().get_position();
        let sync = SyncService::open(sync_config, store, position, now);
        let (terms, mut consensus, log) =
            Terms::open(&config, pipeline.executor(), (log, condition), consensus_seed, now);
        pipeline.term_start = terms.get_start(&config);
        pipeline.certification.prepare_phase.set_replayed_certificate(consensus.take_replayed_certificate());
        consensus.observe_snapshot_time(pipeline.executor().get_header().ledger_time_ms, now);
        let mut validator = Self {
            outbox: Outbox::new(&config),
            consensus,
            mempool: Mempool::new(config.clone(), ChaCha20Rng::from_rng(&mut rng)),
            relay: Relay::new(config.clone(), ChaCha20Rng::from_rng(&mut rng)),
            clients: ClientService::new(config.clone(), ChaCha20Rng::from_rng(&mut rng)),
            gap_search: GapSearch::new(&config),
            input_server: Default::default(),
            peer_queue: PeerQueue::new(),
            deferred: DeferredInputs::default(),
            system_config: (
                pipeline.executor().get_header().epoch,
                pipeline.executor().get_system_config().clone(),
            ),
            readiness: Readiness::default(),
            disk: DiskGuard::default(),
            stall_timer: StallTimer::default(),
            certification_stall: CertificationStall::default(),
            state_repair: Default::default(),
            commit_time: CommitTime::new(&config.tuning),
            statistics: Statistics::default(),
            has_more_work: true,
            last_polled_at: now,
            config,
            log,
            terms,
            sync,
            pipeline,
            sealed,
            confirmations: None,
        };
        validator.adopt_snapshot(now);
        validator
    }

    /// Makes it delete the blocks that it can read back from `archive`, and serve them from there. Repairs of volumes
    /// also read it.
    pub fn attach_archive(&mut self, archive: SharedArchive) {
        self.pipeline.chain.blocks.has_archive = true;
        self.sealed.volumes.attach_archive(archive.clone());
        self.clients.archive_queries.archive = Some(archive.clone());
        self.gap_search.archive = Some(archive.clone());
        let Config { id, tuning, .. } = &*self.config;
        self.confirmations =
            Some(Confirmations::new(archive, id.shard, tuning.deletion_delay_ms.saturating_mul(1000)));
    }

    /// The caller must have checked that an archiver has sent it.
    pub fn handle_announcement(&mut self, announcement: Announcement) {
        let Some(confirmations) = &mut self.confirmations else { return };
        match announcement {
            Announcement::Segment(id) => {
                confirmations.handle_announcement(id);
                self.gap_search.handle_announcement();
            }
            Announcement::Volume(root) => self.sealed.volumes.set_archived(root),
            Announcement::NewArchive => confirmations.handle_new_archive(),
        }
    }

    /// Handles a message from the validator `from`, which the transport has authenticated.
    pub fn handle_peer_message(&mut self, from: ValidatorId, message: PeerMessage, now: Micros) {
        if self.should_defer_message(&message) {
            return self.defer_input(DeferredInput::Peer(from, Box::new(message)), now);
        }
        let class = PeerClass::for_message(from, &message);
        if from != self.config.id
            && self.disk.accepts_message(&message)
            && self.config.network.get_validator(from).is_some()
            && message.is_allowed(from.shard == self.config.id.shard)
            && let Some(message) = self.peer_queue.admit_message(class, message, now)
        {
            self.serve_peer_message(class, message, now);
        }
    }

    fn serve_peer_message(&mut self, class: PeerClass, message: PeerMessage, now: Micros) {
        let work = self.dispatch_peer_message(class.peer, message, now);
        self.peer_queue.charge_message(class, work, now);
    }

    /// Returns the work to charge to `from`.
    fn dispatch_peer_message(&mut self, from: ValidatorId, message: PeerMessage, now: Micros) -> Cost {
        let Self { pipeline: Pipeline { verification, state, certification, chain, .. }, outbox, .. } = self;
        match message {
            PeerMessage::Sync(message) => {
                let work = message.estimate_cost();
                if self.may_trust_claim(from, &message) {
                    self.sync.handle_message(from, message, now);
                }
                work
            }
            PeerMessage::Volume(message) => {
                let work = cost::estimate_bytes(message.estimate_page_bytes());
                self.sealed.volumes.handle_message(from, message, now);
                work
            }
            PeerMessage::Consensus(message) => {
                self.consensus.handle_message(from.index, message, &mut *self.log, now)
            }
            PeerMessage::BatchesVerified(digests) => {
                verification.verdicts.handle_verdicts(from.index, &digests)
            }
            PeerMessage::GetValidHeights => {
                verification.range_verdicts.send_claim(from.index, outbox);
                cost::MESSAGE
            }
            PeerMessage::ValidHeights(claim) => {
                verification.range_verdicts.handle_claim(from.index, claim);
                0
            }
            PeerMessage::BundleSignature(signature) => {
                self.relay.handle_signature(from, signature, &state.executor, now)
            }
            PeerMessage::BlockSignature(signature) => {
                certification.handle_signature(from.index, signature);
                cost::TABLE_ENTRY
            }
            PeerMessage::TentativeSignature(signature) => {
                certification.handle_tentative_signature(from.index, signature);
                cost::TABLE_ENTRY
            }
            PeerMessage::PrepareSignature { signature, is_tentative } => {
                certification.handle_prepare_signature(from.index, signature, is_tentative);
                cost::TABLE_ENTRY
            }
            PeerMessage::GetCertificate { certified, executed } => {
                certification.handle_request(from, (certified, executed), chain, outbox, now)
            }
            PeerMessage::Certificate(certificate) => {
                self.gap_search.handle_certificate(from.index, certificate.header.height, now);
                certification.handle_certificate(from.index, *certificate, outbox, now)
            }
            PeerMessage::Bundle { bundle, purpose } => {
                self.consensus.observe_past_time(bundle.certificate.header.ledger_time_ms, now);
                match self.readiness.is_ready {
                    true => self.relay.handle_bundle(from, bundle, purpose, &state.executor, outbox, now),
                    false => 0,
                }
            }
            PeerMessage::Handovers(exchange) => {
                self.terms.gossip.handle_exchange(&self.config.network, from, &exchange, outbox, now)
            }
            PeerMessage::ChannelPull(pull) => self.serve_pull(from, pull, StoreReads::default(), now),
        }
    }

    pub fn handle_client_message(&mut self, client: ClientId, message: ClientMessage, now: Micros) {
        if self.pipeline.find_running_job().is_some() {
            return self.defer_input(DeferredInput::Client(client, message), now);
        }
        match &message {
            ClientMessage::Submit(signed) => {
                let time_ms = signed.request.key.id.timestamp_ms();
                // Admission verifies signatures later, and only under a known clock.
                if !self.consensus.is_clock_confirmed_by(time_ms, now) || signed.verify(&self.config.network)
                {
                    self.consensus.observe_id_time(time_ms, now)
                }
            }
            ClientMessage::FollowHandovers { counts } => {
                let network = &self.config.network;
                return self.terms.gossip.subscribe_client(network, (client, counts), &mut self.outbox, now);
            }
            ClientMessage::ReportClock { time_ms } => self.consensus.observe_client_clock(*time_ms, now),
            // The connection may have another key than the plan. A revocation of the operator's key has no effect.
            ClientMessage::SubmitPlan(signed)
                if !self
                    .config
                    .network
                    .get_known_governance()
                    .settings
                    .is_operator_key(&signed.public_key)
                    && self.get_system_config().1.revoked_credentials.contains_key(&signed.public_key) =>
            {
                return;
            }
            ClientMessage::SubmitPlan(signed) => {
                self.consensus.observe_expiry_time(signed.plan.expires_at_ms, now)
            }
            _ => {}
        }
        // A request that has confirmed the clock is admitted.
        self.readiness.clock_state = self.consensus.get_clock_state();
        let executor = self.pipeline.executor();
        if let Some(message) = self.sealed.defer_if_sealed(client, message, executor, &mut self.outbox) {
            self.dispatch_client_message(client, message, StoreReads::default(), now);
        }
    }

    fn dispatch_client_message(
        &mut self,
        client: ClientId,
        message: ClientMessage,
        mut reads: StoreReads,
        now: Micros,
    ) {
        if self.admit_to_disk(client, &message, &mut reads, now)
            && !self.handle_blocked_resend(client, &message, &mut reads, now)
        {
            let (clients, mut context) = self.borrow_clients(now);
            match message {
                // It must not wait for that height, which a restarted validator may never reach without a quorum.
                ClientMessage::GetBlocks { id, first_height }
                    if context.chain.awaits_replay(first_height) =>
                {
                    clients.archive_queries.read_blocks(client, id, first_height, &mut context)
                }
                message => clients.handle_message(client, message, reads, &mut context),
            }
        }
    }

    /// Sets the wall clock to `now + offset_us`, after it was stepped. `now` stays monotonic.
    pub fn set_clock_offset(&mut self, offset_us: i64, now: Micros) {
        self.consensus.set_clock_offset(offset_us, now);
    }

    /// Returns whether the state is restored and has no block of the new generation.
    pub fn awaits_first_block(&self) -> bool {
        self.pipeline.executor().awaits_first_block()
    }

    /// Returns whether execution defers some operations until this validator attests that the archive is restorable.
    pub fn lacks_archive_attestation(&self) -> bool {
        self.mempool.lacks_archive_attestation
    }

    /// It attests that only while `is_restorable`, which is true at first.
    pub fn set_archive_restorable(&mut self, is_restorable: bool) {
        self.mempool.is_archive_restorable = is_restorable;
    }

    pub fn get_system_config(&self) -> (Epoch, &SystemConfig) {
        (self.system_config.0, &self.system_config.1)
    }

    pub fn handle_client_closed(&mut self, client: ClientId) {
        if self.pipeline.find_running_job().is_some() {
            return self.defer_input(DeferredInput::ClientClosed(client), self.last_polled_at);
        }
        self.clients.remove_client(client);
        self.sealed.remove_client(client);
        self.terms.gossip.remove_client(client);
        self.outbox.disk_reads.remove_client(client);
    }

    pub fn handle_completion(&mut self, completion: Completion, now: Micros) {
        if self.should_defer_result(&completion.0) {
            return self.defer_input(DeferredInput::Completion(Box::new(completion)), now);
        }
        match completion.0 {
            JobResult::Executed(number) => {
                if self.pipeline.find_running_job() == Some(number) {
                    self.finish_offloaded_commit(now)
                }
            }
            JobResult::Submissions(number, checked) => {
                self.mempool.admission.handle_job_result(number, checked, &mut self.outbox, now)
            }
            JobResult::Batch { author, batch, prepared } => {
                self.pipeline.verification.handle_job_result(author, &batch, prepared, now)
            }
            JobResult::Prefetch { generation, is_awaited, rows } => {
                self.pipeline.state.handle_job_result(generation, is_awaited, rows, &self.sync)
            }
            JobResult::Volume(completion) => self.sealed.volumes.handle_completion(completion, now),
            JobResult::ReadBack(result) => {
                if let Some(confirmations) = &mut self.confirmations {
                    confirmations.handle_job_result(result, &mut self.pipeline.chain, now);
                }
            }
            JobResult::GapSearch(result) => {
                self.gap_search.handle_job_result(result, &mut self.pipeline.chain, now)
            }
            JobResult::DiskReads(results) => self.finish_disk_reads(results, now),
            JobResult::LoadedBatch(batch) => self.consensus.handle_loaded_batch(batch, &mut *self.log),
            JobResult::ArchiveQuery { client, reply } => {
                self.clients.archive_queries.finish_job(client, reply.as_deref(), now);
                if let Some(reply) = reply {
                    self.clients.send_reply(client, *reply, &mut self.outbox, now);
                }
            }
            JobResult::Input { client, request, reply } => self.finish_input_job(client, request, reply),
            JobResult::SnapshotChunk { client, reply } => self.send_snapshot_chunk(client, reply),
            JobResult::Sync(completion) => {
                self.sync.handle_completion(completion, now);
                self.process_sync_outputs(now);
            }
        }
    }

    /// Returns whether the executor holds every certified block, and its store is the one that it was opened on.
    fn can_read_state(&self) -> bool {
        !self.sync.is_replacing_store() && !self.pipeline.speculation.is_rolling_back()
    }

    /// Returns the client service, and the other components as far as it may use them.
    fn borrow_clients(&mut self, now: Micros) -> (&mut ClientService, ClientContext<'_>) {
        let can_read_state = self.can_read_state();
        let context = ClientContext {
            executor: &mut self.pipeline.state.executor,
            chain: &self.pipeline.chain,
            volumes: &self.sealed.volumes,
            mempool: &mut self.mempool,
            outbox: &mut self.outbox,
            readiness: self.readiness,
            can_read_state,
            clock_time_ms: self.consensus.get_clock_time_ms(now),
            round_trip: self.consensus.get_round_trip(),
            now,
        };
        (&mut self.clients, context)
    }

    pub fn get_config(&self) -> &Config {
        &self.config
    }

    /// Returns the current round if the validator needs further ones.
    pub fn get_active_round(&self) -> Option<Round> {
        let status = self.consensus.get_status();
        status.is_active.then_some(status.round)
    }

    /// Returns the height of the oldest decided block that waits for its certificate. No block does once a snapshot is chosen,
    /// which replaces them. Peers may have deleted their certificates.
    pub fn get_first_uncertified_height(&self) -> Option<Height> {
        let pending = self.pipeline.certification.iter_pending().next()?;
        (!self.sync.has_chosen_snapshot()).then_some(pending.block.header.height)
    }

    /// Returns the measured round trip within the committee.
    pub fn get_round_trip(&self) -> Micros {
        self.consensus.get_round_trip()
    }

    pub fn get_round(&self) -> Round {
        self.consensus.get_status().round
    }

    /// Returns the newest round that the member `peer` has claimed to this process, or 0.
    pub fn get_claimed_round(&self, peer: ValidatorIndex) -> Round {
        self.consensus.get_claimed_round(peer)
    }

    /// Returns the progress of the channels with every other shard.
    pub fn list_channels(&self) -> impl Iterator<Item = ChannelProgress> {
        self.config.list_other_shards().map(|peer| self.pipeline.executor().get_channel_progress(peer))
    }

    pub fn get_status(&self, now: Micros) -> ValidatorStatus {
        let (consensus, executor) = (self.consensus.get_status(), self.pipeline.executor());
        ValidatorStatus {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            supported_protocol: self.config.tuning.supported_protocol,
            active_protocol: executor.get_system_config().protocol_version,
            is_ready: consensus.is_ready
                && self.readiness.can_serve_clients()
                && self.disk.pressure < DiskPressure::Refusing,
            round: consensus.round,
            executed_height: self.pipeline.get_decided_height(),
            certified_height: self.pipeline.chain.get_height(),
            archived_height: self.pipeline.chain.blocks.get_reported_height(),
            epoch: executor.get_header().epoch,
            ledger_time_ms: executor.get_header().ledger_time_ms,
            unconfirmed_clock_jump_ms: consensus.unconfirmed_clock_jump_ms,
            eligible: consensus.eligible,
            misbehaving: ValidatorSet(consensus.misbehaving.0 | self.pipeline.certification.misbehaving.0),
            dag_bytes: consensus.dag_bytes,
            log_bytes: self.log.get_size_bytes(),
            snapshot_bytes: executor.estimate_state_bytes(),
            missing_volume_count: self.sealed.volumes.count_missing_volumes() as u64,
            unarchived_volume_count: self.sealed.volumes.get_unarchived_roots().len() as u64,
            pending_request_count: self.mempool.admission.count_pending() as u64,
            unacknowledged_segment_count: self
                .list_channels()
                .map(|channel| channel.sent_count - channel.acknowledged_count)
                .sum(),
            executed_entry_count: self.pipeline.count_executed_entries(),
            overloaded_refusal_count: self.clients.count_overloaded_refusals(),
            moved_bytes: self.sync.count_moved_bytes(),
            max_commit_gap_ms: self.statistics.get_max_commit_gap_ms(now),
            injected_fault_count: 0,
            commit_latency_counts: self.statistics.list_commit_latencies(),
        }
    }

    /// Returns whether it may lack retained blocks that no archive has, so that its peers have the only copies.
    pub fn lacks_unarchived_blocks(&self) -> bool {
        self.pipeline.chain.blocks.lacks_unarchived_blocks()
    }

    /// Returns whether its checkpoint is known to be missing, unreadable or wrong, so that no restore could use this disk alone.
    pub fn has_damaged_checkpoint(&self) -> bool {
        self.sync.has_damaged_checkpoint()
    }

    /// Returns how many snapshots from peers this process has installed.
    pub fn count_state_syncs(&self) -> u64 {
        self.statistics.state_sync_count
    }

    /// Returns how many commits this process has executed before their decision, and how many of those it rolled back.
    pub fn count_tentative_commits(&self) -> (u64, u64) {
        (self.pipeline.speculation.tentative_count, self.pipeline.speculation.rollback_count)
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        self.outbox.take_effects()
    }
}

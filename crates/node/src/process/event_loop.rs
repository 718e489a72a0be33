//! The protocol thread: frames and inputs go into the validator, and its effects go out.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::BorshSerialize;
use mojave_network::{Clock, ClockOffset, Endpoint, Event, Peer, read_wall_clock};
use mojave_storage::SyncDurations;
use mojave_types::archive::{ArchiveReply, ArchiveRequest};
use mojave_types::{
    ClientId, ClientMessage, Epoch, Lane, Micros, OverloadCause, ServerMessage, ValidatorId, decode,
    encode_into,
};
use mojave_validator::{Effect, HaltCause, MAX_POLL_INTERVAL};

use super::access_reports::AccessReports;
use super::channel_watch::ChannelWatch;
use super::checkpoint_gate::CheckpointGate;
use super::copy_cleanup::CopyCleanup;
use super::disk_watch::DiskWatch;
use super::handovers::HandoverWatch;
use super::input::Input;
use super::jobs::JobThreads;
use super::metrics::Sample;
use super::monitor::Monitor;
use super::peer_watch::PeerWatch;
use super::protocol::Protocol;
use super::quorum_watch::QuorumWatch;
use super::start_gate::StartGate;
use super::turn_pacer::TurnPacer;
use super::unknown_peers::UnknownPeerServer;

/// The capacity that the encoding buffer keeps between messages.
const MAX_RETAINED_BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StopReason {
    /// A signal arrived or standard input closed.
    Requested,
    /// The validator's state differs from its committee's, so it must not be restarted.
    Halted(String),
    /// The network needs a newer release, so a restart of this one is useless.
    Outdated(String),
}

/// Fields drop in order: peers and clients see the connections close before the jobs and the disk finish.
pub(super) struct EventLoop {
    endpoint: Endpoint,
    jobs: JobThreads,
    protocol: Box<dyn Protocol>,
    clock: Clock,
    clock_offset: ClockOffset,
    /// The epoch whose revoked credentials the endpoint has.
    applied_epoch: Option<Epoch>,
    monitor: Option<Monitor>,
    disk_watch: DiskWatch,
    channel_watch: ChannelWatch,
    quorum_watch: QuorumWatch,
    peer_watch: PeerWatch,
    start_gate: StartGate,
    checkpoint_gate: CheckpointGate,
    unknown_peers: UnknownPeerServer,
    buffer: Vec<u8>,
}

impl EventLoop {
    pub fn new(
        mut protocol: Box<dyn Protocol>,
        endpoint: Endpoint,
        clock: Clock,
        jobs: JobThreads,
        monitor: Option<Monitor>,
        disk_watch: DiskWatch,
        (start_gate, checkpoint_gate): (StartGate, CheckpointGate),
    ) -> Self {
        let config = protocol.get_validator().get_config();
        Self {
            quorum_watch: QuorumWatch::new(config.id, config.network.committee_size),
            peer_watch: PeerWatch::new(config.id, config.network.committee_size),
            endpoint,
            jobs,
            protocol,
            clock,
            clock_offset: ClockOffset::default(),
            applied_epoch: None,
            monitor,
            disk_watch,
            channel_watch: ChannelWatch::default(),
            start_gate,
            checkpoint_gate,
            unknown_peers: UnknownPeerServer::default(),
            buffer: Vec::new(),
        }
    }

    pub fn run(
        &mut self,
        inputs: &Receiver<Input>,
        mut cleanup: CopyCleanup,
        mut turn_pacer: Option<TurnPacer>,
        (mut handovers, mut governance): (HandoverWatch, super::governance::GovernanceWatch),
        mut access_reports: AccessReports,
        sync_durations: &Arc<SyncDurations>,
    ) -> Result<StopReason> {
        self.endpoint.accept_unknown_peers();
        loop {
            let now = self.clock.now();
            self.follow_wall_clock(now);
            if let Some(interval) = turn_pacer.as_mut().and_then(|pacer| pacer.poll_interval(now)) {
                self.endpoint.set_min_turn_interval(interval);
            }
            if let Some(space) = self.disk_watch.poll_space(now) {
                self.protocol.get_validator().set_disk_space(space);
                cleanup.poll(self.protocol.get_validator(), now);
            }
            for input in inputs.try_iter() {
                match input {
                    Input::Completion(completion) => {
                        self.protocol.get_validator().handle_completion(completion, now)
                    }
                    Input::Stop => return Ok(StopReason::Requested),
                }
            }
            let effects = self.protocol.poll_effects(now);
            governance.poll(self.protocol.get_validator(), &mut self.endpoint)?;
            handovers.poll(self.protocol.get_validator(), &mut self.endpoint, now)?;
            if let Err(reason) = self.apply_effects(effects, now) {
                return Ok(reason);
            }
            // After a restart, the log may hold the first block.
            if !self.start_gate.is_open() && !self.protocol.get_validator().awaits_first_block() {
                self.start_gate.open();
            }
            self.checkpoint_gate.poll(self.protocol.get_validator())?;
            self.apply_revocations();
            access_reports.poll(self.protocol.get_validator(), &mut self.endpoint, now)?;
            self.quorum_watch.poll(self.protocol.get_validator(), &mut self.endpoint, now);
            self.peer_watch.poll(|| self.protocol.get_validator().get_round(), now);
            self.endpoint.flush();
            if let Some(monitor) = &mut self.monitor {
                monitor.answer_requests(|| Sample {
                    has_quorum: self.quorum_watch.has_quorum(
                        self.protocol.get_validator(),
                        &self.endpoint,
                        now,
                    ),
                    status: self.protocol.get_validator().get_status(now),
                    lacks_unarchived_blocks: self.protocol.get_validator().lacks_unarchived_blocks(),
                    has_damaged_checkpoint: self.protocol.get_validator().has_damaged_checkpoint(),
                    transport: self.endpoint.get_statistics(),
                    peers: self.peer_watch.list_peers(self.protocol.get_validator(), &mut self.endpoint),
                    sync_durations: sync_durations.clone(),
                    disk_pressure: self.protocol.get_validator().get_disk_pressure(),
                    disk_available_bytes: self.disk_watch.space.available_bytes,
                    channel_stall: self
                        .channel_watch
                        .measure_stall(self.protocol.get_validator().list_channels(), now),
                    wall_time_ms: read_wall_clock() / 1000,
                });
            }
            self.receive_frames(&mut access_reports)?;
            self.unknown_peers.poll(self.protocol.get_validator(), &mut self.endpoint, self.clock.now());
        }
    }

    fn follow_wall_clock(&mut self, now: Micros) {
        if let Some(offset_us) = self.clock_offset.poll_change(&self.clock, now) {
            tracing::warn!(total_step_ms = offset_us / 1000, "the wall clock was set");
            self.protocol.get_validator().set_clock_offset(offset_us, now);
        }
    }

    fn apply_revocations(&mut self) {
        let (epoch, config) = self.protocol.get_validator().get_system_config();
        if self.applied_epoch.replace(epoch) != Some(epoch) {
            self.endpoint.set_revoked_credentials(&config.revoked_credentials);
        }
    }

    /// Tells `archiver` what step 1 of a restore needs: the uncertified blocks, and whether more may follow a download.
    fn report_survivor_progress(&mut self, archiver: ClientId) {
        let Self { endpoint, protocol, clock, quorum_watch, .. } = self;
        let (validator, now) = (protocol.get_validator(), clock.now());
        validator.observe_partial_frames(|source| {
            let age = quorum_watch.get_download_progress_time(endpoint, source)?.elapsed();
            Some(now.saturating_sub(age.as_micros() as Micros))
        });
        validator.report_uncertified_blocks(archiver, now);
        if quorum_watch.poll_download(validator, endpoint, now) {
            let reply = ServerMessage::Archive(ArchiveReply::ReceivingFromPeers);
            self.send_message([Peer::Client(archiver)], Lane::Data, &reply);
        }
    }

    fn receive_frames(&mut self, access_reports: &mut AccessReports) -> Result<()> {
        let Self { endpoint, protocol, clock, start_gate, checkpoint_gate, peer_watch, .. } = self;
        let delay =
            protocol.get_deadline().map_or(Micros::MAX, |deadline| deadline.saturating_sub(clock.now()));
        let timeout = Some(Duration::from_micros(delay).min(MAX_POLL_INTERVAL));
        let mut arrival_time = None;
        let mut malformed_clients = Vec::<ClientId>::new();
        let (mut announcements, mut snapshot_requests) = (Vec::new(), Vec::new());
        let (mut backlog_clients, mut confirming_clients) = (Vec::new(), Vec::new());
        let mut block_requests = Vec::new();
        let (mut input_requests, mut refused_requests) = (Vec::new(), Vec::new());
        let mut handle_event = |event: Event<'_>| {
            let now = *arrival_time.get_or_insert_with(|| clock.now());
            match event {
                Event::Frame { from: Peer::Validator(_), .. } if !start_gate.is_open() => {}
                Event::Frame { from: Peer::Validator(from), bytes } => {
                    if let Some(traffic) = peer_watch.get_traffic_mut(Peer::Validator(from)) {
                        traffic.received_bytes += bytes.len() as u64;
                    }
                    if !access_reports.handle_frame(from, bytes)
                        && let Some(message) = protocol.get_validator().decode_peer_frame(from, bytes, now)
                    {
                        protocol.handle_peer_message(from, message, now);
                    }
                }
                Event::Frame { from: Peer::Client(client), bytes } => match decode(bytes) {
                    Ok(ClientMessage::Archive(ArchiveRequest::Announce(announcement))) => {
                        announcements.push((client, announcement))
                    }
                    Ok(ClientMessage::Archive(ArchiveRequest::Input(request))) => {
                        input_requests.push((client, request))
                    }
                    Ok(ClientMessage::Archive(ArchiveRequest::Snapshot(request))) => {
                        snapshot_requests.push((client, request))
                    }
                    Ok(ClientMessage::Archive(ArchiveRequest::GetUncertifiedBlock(height))) => {
                        block_requests.push((client, height))
                    }
                    Ok(ClientMessage::Archive(ArchiveRequest::ConfirmStart(generation_id))) => {
                        confirming_clients
                            .extend((generation_id == start_gate.generation_id).then_some(client))
                    }
                    Ok(ClientMessage::Submit(signed)) if checkpoint_gate.should_refuse(&signed.request) => {
                        refused_requests.push((client, signed.request.key))
                    }
                    // It has no reply, and its sender repeats it.
                    Ok(ClientMessage::SubmitProposal(_)) if checkpoint_gate.is_closed() => {}
                    Ok(message) => {
                        if matches!(message, ClientMessage::Archive(ArchiveRequest::GetBacklog)) {
                            backlog_clients.push(client);
                        }
                        protocol.handle_client_message(client, message, now)
                    }
                    Err(_) => malformed_clients.push(client),
                },
                Event::Disconnected(Peer::Client(client)) => {
                    protocol.get_validator().handle_client_closed(client)
                }
                Event::Connected(_) | Event::Refused(_) | Event::Disconnected(Peer::Validator(_)) => {}
            }
        };
        endpoint.poll(timeout, &mut handle_event).context("cannot poll the sockets")?;
        for (_, announcement) in announcements.into_iter().filter(|(client, _)| endpoint.is_archiver(*client))
        {
            protocol.get_validator().handle_announcement(announcement);
        }
        for (client, request) in
            snapshot_requests.into_iter().filter(|(client, _)| endpoint.is_archiver(*client))
        {
            protocol.get_validator().handle_snapshot_request(client, request, clock.now());
        }
        for (client, height) in block_requests.into_iter().filter(|(client, _)| endpoint.is_archiver(*client))
        {
            protocol.get_validator().send_uncertified_block(client, height);
        }
        for (client, request) in
            input_requests.into_iter().filter(|(client, _)| endpoint.is_archiver(*client))
        {
            protocol.get_validator().handle_input_request(client, request, clock.now());
        }
        let mut polling_archivers = backlog_clients.clone();
        polling_archivers.retain(|client| endpoint.is_archiver(*client));
        if confirming_clients.into_iter().any(|client| endpoint.is_archiver(client)) {
            start_gate.open();
        }
        if !backlog_clients.is_empty() && !start_gate.is_open() {
            let reply = ServerMessage::Archive(ArchiveReply::AwaitsStartRecord(start_gate.generation_id));
            self.send_message(backlog_clients.into_iter().map(Peer::Client), Lane::Data, &reply);
        }
        polling_archivers.into_iter().for_each(|client| self.report_survivor_progress(client));
        for (client, key) in refused_requests {
            let refusal = OverloadCause::NotReady.into();
            let reply = ServerMessage::Refused { key, account: key.account, signature: None, refusal };
            self.send_message([Peer::Client(client)], Lane::Data, &reply);
        }
        for client in malformed_clients {
            self.send_message([Peer::Client(client)], Lane::Data, &ServerMessage::Malformed);
        }
        Ok(())
    }

    fn apply_effects(&mut self, effects: Vec<Effect>, now: Micros) -> Result<(), StopReason> {
        for effect in effects {
            match effect {
                Effect::SendPeer { .. } if !self.start_gate.is_open() => {}
                Effect::SendPeer { shard, mut to, message } => {
                    let get_peer = |index| Peer::Validator(ValidatorId { shard, index });
                    if let Some(version) = message.find_min_wire_version() {
                        let get_version = |index| self.endpoint.get_wire_version(get_peer(index), Lane::Data);
                        to = to.iter().filter(|index| get_version(*index) >= Some(version)).collect();
                    }
                    self.protocol.get_validator().encode_peer_frame(&message, &mut self.buffer);
                    self.send_buffer(to.iter().map(get_peer), message.lane());
                }
                Effect::SendClient { to, mut message } => {
                    if let ServerMessage::Status { status, .. } = &mut message {
                        status.is_ready &=
                            self.quorum_watch.has_quorum(self.protocol.get_validator(), &self.endpoint, now);
                    }
                    self.send_message([Peer::Client(to)], Lane::Data, &message)
                }
                Effect::Run { queue, job } => self.jobs.submit_job(queue, job),
                Effect::Halt { cause: HaltCause::Divergence, reason } => {
                    return Err(StopReason::Halted(reason));
                }
                Effect::Halt { cause: HaltCause::OutdatedRelease, reason } => {
                    return Err(StopReason::Outdated(reason));
                }
            }
        }
        Ok(())
    }

    fn send_message(
        &mut self,
        peers: impl IntoIterator<Item = Peer>,
        lane: Lane,
        message: &impl BorshSerialize,
    ) {
        encode_into(message, &mut self.buffer);
        self.send_buffer(peers, lane);
    }

    fn send_buffer(&mut self, peers: impl IntoIterator<Item = Peer>, lane: Lane) {
        for peer in peers {
            self.endpoint.send(peer, lane, &self.buffer);
            if let Some(traffic) = self.peer_watch.get_traffic_mut(peer) {
                traffic.sent_bytes += self.buffer.len() as u64;
            }
        }
        self.buffer.clear();
        self.buffer.shrink_to(MAX_RETAINED_BUFFER_BYTES);
    }
}

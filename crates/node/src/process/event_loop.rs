//! The protocol thread: frames and inputs go into the validator, and its effects go out.

use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::BorshSerialize;
use mojave_byzantine::Adversary;
use mojave_network::{Clock, Endpoint, Event, Peer};
use mojave_types::{ClientId, Lane, Micros, ServerMessage, ValidatorId, decode, encode_into};
use mojave_validator::{Config, Effect, Validator};

use super::StopReason;
use super::input::Input;
use super::jobs::JobThreads;
use super::monitor::{Monitor, Sample};
use crate::FaultCommand;

/// The capacity that the encoding buffer keeps between messages.
const MAX_RETAINED_BUFFER_BYTES: usize = 1 << 20;

/// Fields drop in order: peers and clients see the connections close before the jobs and the disk finish.
pub(super) struct EventLoop {
    endpoint: Endpoint,
    jobs: JobThreads,
    validator: Validator,
    config: Config,
    clock: Clock,
    monitor: Option<Monitor>,
    adversary: Option<Adversary>,
    buffer: Vec<u8>,
}

impl EventLoop {
    pub fn new(
        config: Config,
        validator: Validator,
        endpoint: Endpoint,
        clock: Clock,
        jobs: JobThreads,
        monitor: Option<Monitor>,
    ) -> Self {
        Self { endpoint, jobs, validator, config, clock, monitor, adversary: None, buffer: Vec::new() }
    }

    pub fn run(mut self, inputs: &Receiver<Input>) -> Result<StopReason> {
        loop {
            let now = self.clock.now();
            for input in inputs.try_iter() {
                match input {
                    Input::Completion(completion) => self.validator.handle_completion(completion, now),
                    Input::Fault(command) => self.inject_fault(command),
                    Input::Stop => return Ok(StopReason::Requested),
                }
            }
            self.validator.poll(now);
            if let Err(reason) = self.apply_effects(now) {
                return Ok(reason);
            }
            self.endpoint.flush();
            if let Some(monitor) = &mut self.monitor {
                let transport = self.endpoint.get_statistics();
                monitor.answer_requests(|| Sample { status: self.validator.get_status(now), transport });
            }
            self.receive_frames()?;
        }
    }

    fn receive_frames(&mut self) -> Result<()> {
        let Self { endpoint, validator, adversary, clock, .. } = self;
        let deadlines = [validator.next_deadline(), adversary.as_ref().and_then(Adversary::next_deadline)];
        let deadline = deadlines.into_iter().flatten().min();
        let timeout = deadline.map(|deadline| Duration::from_micros(deadline.saturating_sub(clock.now())));
        let mut arrival_time = None;
        let mut malformed_clients = Vec::<ClientId>::new();
        let mut handle_event = |event: Event<'_>| {
            let now = *arrival_time.get_or_insert_with(|| clock.now());
            match event {
                Event::Frame { from: Peer::Validator(from), bytes } => match decode(bytes) {
                    Ok(message) => {
                        if adversary.as_mut().is_none_or(|adversary| adversary.accepts_peer_message(&message))
                        {
                            validator.handle_peer_message(from, message, now);
                        }
                    }
                    Err(error) => tracing::debug!(%from, %error, "dropped a frame"),
                },
                Event::Frame { from: Peer::Client(client), bytes } => match decode(bytes) {
                    Ok(message) => {
                        if adversary
                            .as_mut()
                            .is_none_or(|adversary| adversary.accepts_client_message(&message))
                        {
                            validator.handle_client_message(client, message, now);
                        }
                    }
                    Err(_) => malformed_clients.push(client),
                },
                Event::Disconnected(Peer::Client(client)) => validator.handle_client_closed(client),
                Event::Connected(_) | Event::Refused(_) | Event::Disconnected(Peer::Validator(_)) => {}
            }
        };
        endpoint.poll(timeout, &mut handle_event).context("cannot poll the sockets")?;
        for client in malformed_clients {
            self.send_message([Peer::Client(client)], Lane::Data, &ServerMessage::Malformed);
        }
        Ok(())
    }

    fn apply_effects(&mut self, now: Micros) -> Result<(), StopReason> {
        let mut effects = self.validator.take_effects();
        if let Some(adversary) = &mut self.adversary {
            effects = adversary.filter(effects, now);
        }
        for effect in effects {
            match effect {
                Effect::SendPeer { shard, to, message } => {
                    let peers = to.iter().map(|index| Peer::Validator(ValidatorId { shard, index }));
                    self.send_message(peers, message.lane(), &message);
                }
                Effect::SendClient { to, message } => {
                    self.send_message([Peer::Client(to)], Lane::Data, &message)
                }
                Effect::Run { queue, job } => self.jobs.submit_job(queue, job),
                Effect::Halt { reason } => return Err(StopReason::Halted(reason)),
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
        for peer in peers {
            self.endpoint.send(peer, lane, &self.buffer);
        }
        self.buffer.clear();
        self.buffer.shrink_to(MAX_RETAINED_BUFFER_BYTES);
    }

    fn inject_fault(&mut self, command: FaultCommand) {
        match command {
            FaultCommand::SetBehavior(behavior) => {
                let Config { network, id, secret_key, .. } = &self.config;
                self.adversary = behavior.map(|behavior| {
                    tracing::info!(?behavior, "injecting Byzantine behavior");
                    Adversary::new(behavior, network.clone(), *id, secret_key.clone(), rand::random())
                });
            }
            FaultCommand::SetUnreachable(validators) => {
                tracing::info!(unreachable_count = validators.len(), "injecting a partition");
                self.endpoint.set_unreachable(validators.into_iter().collect());
            }
        }
    }
}

//! A process's part in handovers: it stores them, waits for its own, and gives the transport the keys of its peers.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mojave_crypto::PublicKey;
use mojave_network::{Endpoint, Event, Peer};
use mojave_types::{Handover, Height, Lane, Micros, Network, ValidatorId, decode, encode};
use mojave_validator::{HandoverExchange, PeerMessage, Validator, choose_term};

use super::input::Input;
use crate::ValidatorKeys;
use crate::files::{Access, read_json, write_json};

const REQUEST_INTERVAL: Duration = Duration::from_secs(5);
const KEY_RELOAD_INTERVAL: Micros = 1_000_000;

fn get_handovers_path(data_directory: &Path) -> PathBuf {
    data_directory.join("handovers.json")
}

/// Adds the handovers that the validator of `data_directory` has stored to `network`. Peers resend any that are unusable.
pub fn load_handovers(network: &Network, data_directory: &Path) {
    let path = get_handovers_path(data_directory);
    let load = || -> Result<()> {
        let handovers: Vec<Handover> = read_json(&path, Access::Public)?;
        Ok(handovers.iter().try_for_each(|handover| network.add_handover(handover).map(drop))?)
    };
    if path.exists()
        && let Err(error) = load()
    {
        tracing::warn!(path = %path.display(), "ignoring the stored handovers: {error:#}");
    }
}

/// Returns the network in which `id` has `key` and `address`, and the other members are those of its newest committee.
pub fn pin_own_committee(network: &Network, id: ValidatorId, key: PublicKey, address: &str) -> Arc<Network> {
    let mut term =
        choose_term(network, id, key, Height::MAX - 1).unwrap_or(network.get_newest_term(id.shard)).clone();
    let info = &mut term.committee.validators[id.index.index()];
    if info.public_key != key {
        (info.public_key, info.address) = (key, address.to_owned());
    }
    Arc::new(network.pin_term(id.shard, &term))
}

/// Receives handovers until one names `key`. The members that stay send it. Returns false if a stop is requested first.
pub(super) fn wait_for_handover(
    network: &Network,
    (id, key): (ValidatorId, PublicKey),
    endpoint: &mut Endpoint,
    inputs: &Receiver<Input>,
) -> Result<bool> {
    tracing::info!(%key, "waiting for the handover that makes this key a member");
    let (request, mut next_request_at) =
        (PeerMessage::Handovers(HandoverExchange::for_request(network).into()), Instant::now());
    while choose_term(network, id, key, Height(0)).is_none() {
        // Members that have sent it once do not repeat it, though this validator may have lost it with its disk.
        if next_request_at <= Instant::now() {
            next_request_at = Instant::now() + REQUEST_INTERVAL;
            let peers = network.validators().filter(|peer| peer.shard == id.shard && *peer != id);
            peers.for_each(|peer| endpoint.send(Peer::Validator(peer), Lane::Data, &encode(&request)));
            endpoint.flush();
        }
        if inputs.try_iter().any(|input| matches!(input, Input::Stop)) {
            return Ok(false);
        }
        let mut replies = Vec::new();
        let mut handle_event = |event: Event<'_>| {
            if let Event::Frame { from: from @ Peer::Validator(_), bytes } = event
                && let Ok(PeerMessage::Handovers(exchange)) = decode(bytes)
            {
                replies.extend(
                    exchange.apply(network).map(|reply| (from, PeerMessage::Handovers(reply.into()))),
                );
            }
        };
        endpoint.poll(Some(REQUEST_INTERVAL), &mut handle_event).context("cannot poll the sockets")?;
        replies.into_iter().for_each(|(peer, reply)| endpoint.send(peer, Lane::Data, &encode(&reply)));
        endpoint.flush();
    }
    Ok(true)
}

pub(super) struct HandoverWatch {
    key_path: PathBuf,
    handovers_path: PathBuf,
    /// The handovers that are stored, or in genesis.
    stored_counts: Vec<u32>,
    /// The term whose members the endpoint accepts on the own shard.
    term_index: Option<u32>,
    next_reload_at: Micros,
}

impl HandoverWatch {
    pub fn new(key_path: PathBuf, data_directory: &Path) -> Self {
        let handovers_path = get_handovers_path(data_directory);
        Self { key_path, handovers_path, stored_counts: Vec::new(), term_index: None, next_reload_at: 0 }
    }

    /// Must run before the effects of a turn: a flush needs the handovers on disk, and a message needs its term's peers.
    pub fn poll(&mut self, validator: &mut Validator, endpoint: &mut Endpoint, now: Micros) -> Result<()> {
        if validator.lacks_coin_secret() && self.next_reload_at <= now {
            self.next_reload_at = now + KEY_RELOAD_INTERVAL;
            self.reload_coin_secrets(validator);
        }
        let (config, term) = (validator.get_config(), validator.get_peer_term());
        if self.term_index.replace(term.index) != Some(term.index) {
            endpoint.set_network(Arc::new(config.network.pin_term(config.id.shard, term)));
        }
        if config.network.iter_handovers(&self.stored_counts).next().is_some() {
            self.stored_counts = config.network.count_handovers();
            write_json(
                &self.handovers_path,
                &Vec::from_iter(config.network.iter_handovers(&[])),
                Access::Public,
            )?;
            endpoint.follow_committees();
            if validator.is_retired() {
                tracing::warn!(
                    "a handover has replaced this validator; stop it once `mojave member status` shows that it is complete"
                );
            }
        }
        Ok(())
    }

    /// `mojave member approve` adds the share of the next coin to the key file while the validator runs.
    fn reload_coin_secrets(&self, validator: &mut Validator) {
        match ValidatorKeys::load(&self.key_path) {
            Ok(keys) => {
                keys.later_coin_secrets.into_iter().for_each(|secret| validator.add_coin_secret(secret))
            }
            Err(error) => tracing::error!("{error:#}"),
        }
        if validator.lacks_coin_secret() {
            let path = self.key_path.display();
            tracing::error!(
                "{path} lacks this validator's share of the next committee's coin; restore the file as `mojave member approve` left it"
            );
        }
    }
}

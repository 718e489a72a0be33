//! Spreads handovers to the validators and clients that lack them. Each verifies by itself, so any one source suffices.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_flow::{Backoff, RateLimiters, RetryTimer};
use mojave_types::{
    ClientId, Handover, MAX_HANDOVERS_PER_MESSAGE, Micros, Network, ProofError, ServerMessage, ValidatorId,
};

use crate::cost::{self, Cost};
use crate::message::PeerMessage;
use crate::outbox::Outbox;

/// A request, the reply with the peer's counts, and the handovers that those lack.
const MAX_REPLY_COUNT: u8 = 2;
const MAX_DOUBLING_COUNT: u32 = 4;
/// Per client, and as its burst.
const MAX_SENT_HANDOVERS_PER_S: u64 = 8 * MAX_HANDOVERS_PER_MESSAGE as u64;

/// What the sender knows, and what it believes that the recipient lacks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HandoverExchange {
    /// The result of `Network::count_handovers`.
    pub counts: Vec<u32>,
    pub handovers: Vec<Handover>,
    /// How many more messages may follow in this exchange.
    pub reply_count: u8,
}

impl HandoverExchange {
    fn new(network: &Network, peer_counts: &[u32], reply_count: u8) -> Self {
        let handovers = list_handovers(network, peer_counts);
        Self { counts: network.count_handovers(), handovers, reply_count }
    }

    /// Returns the start of an exchange, without handovers.
    pub fn for_request(network: &Network) -> Self {
        Self::new(network, &network.count_handovers(), MAX_REPLY_COUNT)
    }

    /// Adds the valid handovers to `network`, and returns the reply if one is due.
    pub fn apply(&self, network: &Network) -> Option<Self> {
        self.add_handovers(network).ok();
        self.build_reply(network)
    }

    /// Adds the handovers to `network`, up to the first invalid one.
    pub fn add_handovers(&self, network: &Network) -> Result<(), ProofError> {
        let mut handovers = self.handovers.iter().take(MAX_HANDOVERS_PER_MESSAGE);
        handovers.try_for_each(|handover| network.add_handover(handover).map(drop))
    }

    pub fn build_reply(&self, network: &Network) -> Option<Self> {
        self.build_reply_for_counts(network, &self.counts)
    }

    pub fn build_reply_without_handovers(&self, network: &Network) -> Option<Self> {
        self.build_reply_for_counts(network, &network.count_handovers())
    }

    fn build_reply_for_counts(&self, network: &Network, peer_counts: &[u32]) -> Option<Self> {
        let reply = Self::new(network, peer_counts, self.reply_count.min(MAX_REPLY_COUNT).checked_sub(1)?);
        let is_needed = reply.reply_count > 0 || !reply.handovers.is_empty() || !self.handovers.is_empty();
        is_needed.then_some(reply)
    }
}

fn list_handovers(network: &Network, peer_counts: &[u32]) -> Vec<Handover> {
    network.iter_handovers(peer_counts).take(MAX_HANDOVERS_PER_MESSAGE).cloned().collect()
}

pub(crate) struct HandoverGossip {
    id: ValidatorId,
    /// The handovers that it has announced.
    counts: Vec<u32>,
    /// The validators that have not confirmed those.
    unconfirmed: BTreeSet<ValidatorId>,
    timer: RetryTimer,
    backoff: Backoff,
    /// Whether the executed state has a record that the network does not know.
    pub lacks_handover: bool,
    clients: BTreeSet<ClientId>,
    client_budgets: RateLimiters<ClientId>,
}

impl HandoverGossip {
    pub fn new(id: ValidatorId, retry_timeout: Micros) -> Self {
        Self {
            id,
            counts: Vec::new(),
            unconfirmed: BTreeSet::new(),
            timer: RetryTimer::default(),
            backoff: Backoff::with_max_doublings(Duration::from_micros(retry_timeout), MAX_DOUBLING_COUNT),
            lacks_handover: false,
            clients: BTreeSet::new(),
            client_budgets: RateLimiters::new(MAX_SENT_HANDOVERS_PER_S, MAX_SENT_HANDOVERS_PER_S),
        }
    }

    /// Repeats an exchange with `peer` until it has every handover that this validator knows.
    pub fn start_exchange(&mut self, peer: ValidatorId, now: Micros) {
        if self.unconfirmed.is_empty() {
            self.timer = RetryTimer::default();
            self.timer.start_attempt(self.backoff, now);
        }
        self.unconfirmed.insert(peer);
    }

    /// Contacts the whole committee at the next poll, as some of its members are new.
    pub fn restart_exchanges(&mut self, network: &Network, now: Micros) {
        self.unconfirmed
            .extend(network.validators().filter(|peer| peer.shard == self.id.shard && *peer != self.id));
        self.timer = RetryTimer::fire_at(now);
    }

    pub fn handle_exchange(
        &mut self,
        network: &Network,
        from: ValidatorId,
        exchange: &HandoverExchange,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Cost {
        let reply = exchange.apply(network);
        self.announce_handovers(network, outbox, now);
        if network.iter_handovers(&exchange.counts).next().is_none() {
            self.unconfirmed.remove(&from);
        }
        let sent_bytes = reply.as_ref().map_or(0, |reply| borsh::object_length(reply).unwrap_or(0));
        reply.into_iter().for_each(|reply| outbox.send(from, PeerMessage::Handovers(Box::new(reply))));
        let received = exchange.handovers.iter().take(MAX_HANDOVERS_PER_MESSAGE);
        received.map(|handover| cost::estimate_verification(&handover.certificate)).sum::<Cost>()
            + cost::estimate_bytes(sent_bytes)
    }

    /// Sends `client` what it lacks, and later each new handover.
    pub fn subscribe_client(
        &mut self,
        network: &Network,
        (client, counts): (ClientId, &[u32]),
        outbox: &mut Outbox,
        now: Micros,
    ) {
        self.clients.insert(client);
        if self.client_budgets.has_credit(&client, now) {
            let handovers = list_handovers(network, counts);
            if !handovers.is_empty() {
                self.client_budgets.spend(client, handovers.len() as u64, now);
                outbox.reply(client, ServerMessage::Handovers(handovers));
            }
        }
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.clients.remove(&client);
    }

    /// Sends the handovers that `network` has gained to the clients, the committee, and for the own shard to every validator.
    /// It must run before any reply that depends on one.
    pub fn announce_handovers(&mut self, network: &Network, outbox: &mut Outbox, now: Micros) {
        let get_count =
            |counts: &[u32], shard: mojave_types::ShardId| counts.get(shard.index()).copied().unwrap_or(0);
        if network
            .shards()
            .all(|shard| network.get_newest_term(shard).index == get_count(&self.counts, shard))
        {
            return;
        }
        let previous = std::mem::replace(&mut self.counts, network.count_handovers());
        let has_own = get_count(&previous, self.id.shard) < get_count(&self.counts, self.id.shard);
        let exchange = HandoverExchange::new(network, &previous, MAX_REPLY_COUNT);
        for client in &self.clients {
            outbox.reply(*client, ServerMessage::Handovers(exchange.handovers.clone()));
        }
        for peer in network
            .live_validators()
            .filter(|peer| *peer != self.id && (has_own || peer.shard == self.id.shard))
        {
            self.unconfirmed.insert(peer);
            outbox.send(peer, PeerMessage::Handovers(Box::new(exchange.clone())));
        }
        self.timer = RetryTimer::default();
        self.timer.start_attempt(self.backoff, now);
    }

    pub fn poll(&mut self, network: &Network, outbox: &mut Outbox, now: Micros) {
        self.announce_handovers(network, outbox, now);
        if self.lacks_handover {
            self.unconfirmed.extend(outbox.peers.iter().map(|index| ValidatorId { index, ..self.id }));
        }
        if !self.unconfirmed.is_empty() && outbox.timers.poll_retry(&mut self.timer, self.backoff, now) {
            let exchange = HandoverExchange::for_request(network);
            for peer in &self.unconfirmed {
                outbox.send(*peer, PeerMessage::Handovers(Box::new(exchange.clone())));
            }
        }
    }
}

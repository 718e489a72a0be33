//! Four validators on real sockets that answer reads with a header and a control view of the test's choice.

use std::collections::{BTreeSet, HashMap};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mojave_crypto::{MerkleTree, hash_leaf};
use mojave_network::{Endpoint, EndpointConfig, Event, Identity, Limits, Peer};
use mojave_types::testing::{build_genesis, certify_header, derive_validator_key};
use mojave_types::*;

/// A connection with more unanswered pages of tickets gets no answer to any read.
pub const MAX_QUEUED_PAGE_COUNT: usize = 16;

pub struct ShardState {
    pub header: BlockHeader,
    pub control: ControlView,
    pub status: ValidatorStatus,
    pub inherited_times: Answer,
    pub account: Option<Account>,
    /// The delay of each reply that has an account.
    pub account_delay: Duration,
    /// The delay of each other answer to a read.
    pub read_delay: Duration,
    /// The delay of all remaining replies.
    pub default_delay: Duration,
    /// Replaces the delay of all reads of one shard.
    pub slow_shard: Option<(ShardId, Duration)>,
    pub event: Option<mojave_types::Event>,
    pub availability: Option<Availability>,
    /// If set, the newest block is served with a certificate under this network's manifest.
    pub certifier: Option<Arc<Network>>,
    /// It answers with another header.
    pub liar: Option<ValidatorIndex>,
    /// If set, each submission is answered as `saved`. Otherwise it is refused for its signature.
    pub is_saving: bool,
    /// These shards answer reads, but no submission.
    pub stalled_shards: Vec<ShardId>,
    /// If set, each submission is refused as overloaded.
    pub is_overloaded: bool,
    pub submitted_keys: BTreeSet<RequestKey>,
    /// The holders whose tickets each connection has asked for. A message with only such reads is never answered.
    pub queued_pages: HashMap<(ValidatorId, Peer), BTreeSet<AccountId>>,
    _silent_validator: TcpListener,
}

impl ShardState {
    fn get_delay(&self, shard: ShardId, reply: &ServerMessage) -> Duration {
        if let (Some((slow_shard, delay)), ServerMessage::Answers { .. }) = (self.slow_shard, reply)
            && slow_shard == shard
        {
            return delay;
        }
        match reply {
            ServerMessage::Answers { answers, .. } if answers.contains(&Answer::Account(self.account)) => {
                self.account_delay
            }
            ServerMessage::Answers { .. } => self.read_delay,
            _ => self.default_delay,
        }
    }

    fn certify_saved_entry(&mut self, network: &Network, request: Request) -> ServerMessage {
        let entry = Entry {
            key: request.key,
            digest: request.compute_digest(),
            account: request.key.account,
            reference: None,
            step: Step::Request { expires_at_ms: request.expires_at_ms, operation: request.operation },
            status: Status::Saved,
            balance_change: 0,
            balance: 0,
            seats: Vec::new(),
        };
        let tree = MerkleTree::new(vec![hash_leaf(&encode(&entry))]);
        self.header.height.0 += 1;
        let header = BlockHeader { entries_root: tree.root(), ..self.header.clone() };
        let (certificate, proof) = (certify_header(network, header), tree.build_multi_proof(vec![0]));
        ServerMessage::Entries { certificate, entries: vec![entry], proof }
    }

    fn build_reply(
        &mut self,
        network: &Network,
        ValidatorId { shard, index }: ValidatorId,
        client: Peer,
        message: ClientMessage,
    ) -> Option<ServerMessage> {
        if let ClientMessage::Read { queries, .. } = &message {
            let get_holder =
                |query: &Query| if let Query::Tickets { holder, .. } = query { Some(*holder) } else { None };
            let holders: Vec<_> = queries.iter().filter_map(get_holder).collect();
            let pages = self.queued_pages.entry((ValidatorId { shard, index }, client)).or_default();
            pages.extend(&holders);
            if holders.len() == queries.len() || pages.len() > MAX_QUEUED_PAGE_COUNT {
                return None;
            }
            pages.retain(|holder| !holders.contains(holder));
        }
        self.header.shard = shard;
        let answer_query = |query| match query {
            Query::Control => Answer::Control(self.control.clone().into()),
            Query::Header if self.liar == Some(index) => Answer::Header(Box::default()),
            Query::Header => Answer::Header(self.header.clone().into()),
            Query::Ownership => Answer::Ownership(self.control.ownership.clone()),
            Query::INHERITED_TIMES => self.inherited_times.clone(),
            Query::Tickets { .. } => Answer::Tickets(Vec::new()),
            Query::Event(_) => Answer::Event(self.event.clone()),
            Query::Availability { .. } => Answer::Availability(self.availability.clone()),
            _ => Answer::Account(self.account),
        };
        Some(match message {
            ClientMessage::GetStatus { id } => {
                ServerMessage::Status { id, status: self.status.clone().into() }
            }
            ClientMessage::Submit(_) if self.stalled_shards.contains(&shard) => return None,
            ClientMessage::Submit(SignedRequest { request: Request { key, .. }, .. })
                if self.is_overloaded =>
            {
                let refusal = OverloadCause::PendingRequests.into();
                ServerMessage::Refused { key, account: key.account, signature: None, refusal }
            }
            ClientMessage::Submit(signed) if self.is_saving => {
                self.certify_saved_entry(network, signed.request)
            }
            ClientMessage::Submit(SignedRequest { request: Request { key, .. }, .. }) => {
                self.submitted_keys.insert(key);
                ServerMessage::Refused {
                    key,
                    account: key.account,
                    signature: None,
                    refusal: Refusal::BadSignature,
                }
            }
            ClientMessage::GetBlocks { id, .. } if self.certifier.is_some() => {
                let (entries_root, events_hash) = (MerkleTree::new(Vec::new()).root(), hash_events(&[]));
                let header = BlockHeader { entries_root, events_hash, ..self.header.clone() };
                let certificate = certify_header(self.certifier.as_ref()?, header);
                let block = CertifiedBlock { certificate, events: Vec::new(), entries: Vec::new() };
                ServerMessage::Blocks { id, blocks: vec![encode(&block)] }
            }
            ClientMessage::ProbeHeight { id } => ServerMessage::Height { id, executed: self.header.height },
            ClientMessage::Read { id, queries, .. } => {
                ServerMessage::Answers { id, answers: queries.into_iter().map(answer_query).collect() }
            }
            _ => return None,
        })
    }
}

/// The validators stop when the state is dropped. Their last block is from 1970.
pub fn start_committee() -> (Arc<Network>, Arc<Mutex<ShardState>>) {
    start_first_committee(1)
}

/// Starts only shard 0. The validators of the other shards never answer.
pub fn start_first_committee(shard_count: u16) -> (Arc<Network>, Arc<Mutex<ShardState>>) {
    start_committees(shard_count, &[ShardId(0)])
}

/// Starts only `shards`, which share one state and exchange no receipts.
pub fn start_committees(shard_count: u16, shards: &[ShardId]) -> (Arc<Network>, Arc<Mutex<ShardState>>) {
    let (mut genesis, mut listeners) = (build_genesis(shard_count, 4), Vec::new());
    let silent_validator = TcpListener::bind("127.0.0.1:0").unwrap();
    for (committee, shard) in genesis.committees.iter_mut().zip((0..).map(ShardId)) {
        for validator in &mut committee.validators {
            let listener = shards.contains(&shard).then(|| TcpListener::bind("127.0.0.1:0").unwrap());
            validator.address =
                listener.as_ref().unwrap_or(&silent_validator).local_addr().unwrap().to_string();
            listeners.extend(listener);
        }
    }
    let network = Arc::new(Network::new(genesis).unwrap());
    let mut header = BlockHeader { height: Height(1), eligible: ValidatorSet::full(4), ..Default::default() };
    header.totals.held.money = network.genesis.compute_supply() as u64;
    let control = mojave_control::ControlState::new(&network).build_view(0);
    let status = ValidatorStatus { is_ready: true, ..Default::default() };
    let state = Arc::new(Mutex::new(ShardState {
        header,
        control,
        status,
        inherited_times: Answer::InheritedTimes { times_ms: Vec::new(), certificate: None },
        event: None,
        availability: None,
        account: None,
        account_delay: Duration::ZERO,
        read_delay: Duration::ZERO,
        default_delay: Duration::ZERO,
        slow_shard: None,
        certifier: None,
        liar: None,
        is_saving: false,
        is_overloaded: false,
        stalled_shards: Vec::new(),
        submitted_keys: BTreeSet::new(),
        queued_pages: HashMap::new(),
        _silent_validator: silent_validator,
    }));
    for (id, listener) in network.validators().filter(|id| shards.contains(&id.shard)).zip(listeners) {
        let config = EndpointConfig {
            network: network.clone(),
            identity: Identity::Validator(id, derive_validator_key(id)),
            listener: Some(listener),
            emulation: None,
            limits: Limits { uses_datagrams: false, ..Limits::default() },
        };
        let (mut endpoint, weak_state) = (Endpoint::new(config).unwrap(), Arc::downgrade(&state));
        let network = network.clone();
        std::thread::spawn(move || {
            let mut replies = Vec::new();
            while weak_state.strong_count() > 0 {
                let result =
                    endpoint.poll(Some(Duration::from_millis(100)), &mut |event| {
                        if let (Event::Frame { from, bytes }, Some(state)) = (event, weak_state.upgrade()) {
                            let mut state = state.lock().unwrap();
                            let reply = state.build_reply(&network, id, from, decode(bytes).unwrap());
                            replies.extend(reply.map(|reply| {
                                (Instant::now() + state.get_delay(id.shard, &reply), from, reply)
                            }));
                        }
                    });
                result.unwrap();
                for (_, client, reply) in replies.extract_if(.., |(due_at, ..)| *due_at <= Instant::now()) {
                    endpoint.send(client, Lane::Data, &encode(&reply));
                }
                endpoint.flush();
            }
        });
    }
    (network, state)
}

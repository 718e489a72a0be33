//! Four validators on real sockets that answer reads with a header and a control view of the test's choice.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use mojave_network::{Endpoint, EndpointConfig, Event, Identity, Limits};
use mojave_types::testing::{build_genesis, derive_validator_key};
use mojave_types::*;

pub struct ShardState {
    pub header: BlockHeader,
    pub control: ControlView,
    pub status: ValidatorStatus,
    /// It answers with another header.
    pub liar: Option<ValidatorIndex>,
    /// Every submission is refused for its signature.
    pub submitted_keys: BTreeSet<RequestKey>,
}

impl ShardState {
    fn build_reply(&mut self, index: ValidatorIndex, message: ClientMessage) -> Option<ServerMessage> {
        let answer_query = |query| match query {
            Query::Control => Answer::Control(self.control.clone().into()),
            Query::Header if self.liar == Some(index) => Answer::Header(Box::default()),
            Query::Header => Answer::Header(self.header.clone().into()),
            Query::Ownership => Answer::Ownership(self.control.ownership.clone()),
            _ => Answer::Account(None),
        };
        Some(match message {
            ClientMessage::GetStatus { id } => {
                ServerMessage::Status { id, status: self.status.clone().into() }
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
    let listeners = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let mut genesis = build_genesis(1, 4);
    for (validator, listener) in genesis.committees[0].validators.iter_mut().zip(&listeners) {
        validator.address = listener.local_addr().unwrap().to_string();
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
        liar: None,
        submitted_keys: BTreeSet::new(),
    }));
    for (id, listener) in network.validators().zip(listeners) {
        let config = EndpointConfig {
            network: network.clone(),
            identity: Identity::Validator(id, derive_validator_key(id)),
            listener: Some(listener),
            emulation: None,
            limits: Limits { uses_datagrams: false, ..Limits::default() },
        };
        let (mut endpoint, weak_state) = (Endpoint::new(config).unwrap(), Arc::downgrade(&state));
        std::thread::spawn(move || {
            while weak_state.strong_count() > 0 {
                let mut replies = Vec::new();
                let result = endpoint.poll(Some(Duration::from_millis(100)), &mut |event| {
                    if let (Event::Frame { from, bytes }, Some(state)) = (event, weak_state.upgrade()) {
                        let reply = state.lock().unwrap().build_reply(id.index, decode(bytes).unwrap());
                        replies.extend(reply.map(|reply| (from, reply)));
                    }
                });
                result.unwrap();
                for (client, reply) in replies {
                    endpoint.send(client, Lane::Data, &encode(&reply));
                }
                endpoint.flush();
            }
        });
    }
    (network, state)
}

//! A refusal of the credential, on real sockets.

use std::net::TcpListener;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use mojave_client::{Client, ClientConfig, ClientError};
use mojave_network::{Endpoint, EndpointConfig, Event, Identity, Limits};
use mojave_types::testing::{build_genesis, derive_key, derive_validator_key};
use mojave_types::{
    AccountId, Answer, BUCKET_COUNT, ClientCredential, ClientMessage, CredentialError, Epoch, Genesis,
    Height, Lane, Network, Ownership, Query, Refusal, ServerMessage, ShardId, decode, encode,
};

use crate::world::{World, build_account};

/// Returns a network of two shards that requires credentials, and its validators' listeners.
fn bind_network() -> (Arc<Network>, Vec<TcpListener>) {
    let mut genesis = Genesis { is_test_network: false, ..build_genesis(2, 4) };
    let mut listeners = Vec::new();
    for validator in genesis.committees.iter_mut().flat_map(|committee| &mut committee.validators) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        validator.address = listener.local_addr().unwrap().to_string();
        listeners.push(listener);
    }
    (Arc::new(Network::new(genesis).unwrap()), listeners)
}

#[test]
fn refusal_by_one_shard_fails_no_call_to_another() {
    let (network, mut listeners) = bind_network();
    // Shard 0 runs until `guard` is dropped. Shard 1 never answers.
    let guard = Arc::new(());
    for (id, listener) in network.validators().zip(listeners.drain(..4)) {
        let config = EndpointConfig {
            network: network.clone(),
            identity: Identity::Validator(id, derive_validator_key(id)),
            listener: Some(listener),
            emulation: None,
            limits: Limits { uses_datagrams: false, ..Limits::default() },
        };
        let (mut endpoint, weak_guard) = (Endpoint::new(config).unwrap(), Arc::downgrade(&guard));
        std::thread::spawn(move || {
            while weak_guard.strong_count() > 0 {
                endpoint.poll(Some(Duration::from_millis(100)), &mut |_| {}).unwrap();
            }
        });
    }
    let client = Client::connect(network, ClientConfig::default(), None).unwrap();
    let other_read = pin!(client.read_shard(ShardId(1), Query::Header));
    // The second refusal follows all effects of the first.
    for _ in 0..2 {
        let result = client.read_shard(ShardId(0), Query::Header).wait();
        assert_eq!(result, Err(ClientError::CredentialRefused(CredentialError::Missing)));
    }
    // No other shard reports a new owner for this account of shard 0.
    let result = client.read(Query::Account(AccountId(Default::default()))).wait();
    assert_eq!(result, Err(ClientError::CredentialRefused(CredentialError::Missing)));
    assert!(other_read.poll(&mut Context::from_waker(Waker::noop())).is_pending());
}

/// Answers like a shard that has no account, and whose routing table gives every bucket to `owner`.
fn build_reply(frame: &[u8], owner: ShardId) -> Option<ServerMessage> {
    let answer_query = |query: &Query| match query {
        Query::Ownership => {
            let ownership = Ownership { epoch: Epoch(1), owners: vec![owner; BUCKET_COUNT] };
            Answer::Ownership(ownership)
        }
        _ => Answer::Account(None),
    };
    Some(match decode(frame).ok()? {
        ClientMessage::ProbeHeight { id } => ServerMessage::Height { id, executed: Height(1) },
        ClientMessage::Read { id, queries, .. } => {
            ServerMessage::Answers { id, answers: queries.iter().map(answer_query).collect() }
        }
        ClientMessage::ReadFrom { id, min_height: height, queries, .. } => {
            ServerMessage::AnswersAt { id, height, answers: queries.iter().map(answer_query).collect() }
        }
        ClientMessage::Submit(signed) => ServerMessage::Refused {
            key: signed.request.key,
            account: signed.request.key.account,
            signature: None,
            refusal: Refusal::BadSignature,
        },
        _ => return None,
    })
}

/// Connects to a network in which shard 0 refuses the credential and shard 1 reports `owner` for every bucket. The
/// validators run until the returned guard is dropped.
fn connect_with_refusing_shard(owner: ShardId, config: ClientConfig) -> (Client, Arc<()>) {
    connect_with_delayed_shard(owner, config, ShardId(0), &Arc::new(OnceLock::from(())))
}

/// Like `connect_with_refusing_shard`, but `delayed_shard` is silent until `start_signal` is set.
fn connect_with_delayed_shard(
    owner: ShardId,
    config: ClientConfig,
    delayed_shard: ShardId,
    start_signal: &Arc<OnceLock<()>>,
) -> (Client, Arc<()>) {
    let (network, listeners) = bind_network();
    let (secret_key, guard) = (derive_key("planner"), Arc::new(()));
    for (id, listener) in network.validators().zip(listeners) {
        let config = EndpointConfig {
            network: network.clone(),
            identity: Identity::Validator(id, derive_validator_key(id)),
            listener: Some(listener),
            emulation: None,
            limits: Limits { uses_datagrams: false, ..Limits::default() },
        };
        let (mut endpoint, weak_guard) = (Endpoint::new(config).unwrap(), Arc::downgrade(&guard));
        if id.shard == ShardId(0) {
            endpoint.set_revoked_credentials(&[(secret_key.public_key(), u64::MAX)].into());
        }
        let start_signal = start_signal.clone();
        std::thread::spawn(move || {
            if id.shard == delayed_shard {
                start_signal.wait();
            }
            while weak_guard.strong_count() > 0 {
                let mut replies = Vec::new();
                let result = endpoint.poll(Some(Duration::from_millis(100)), &mut |event| {
                    if let Event::Frame { from, bytes } = event {
                        replies.extend(build_reply(bytes, owner).map(|reply| (from, reply)));
                    }
                });
                result.unwrap();
                replies
                    .into_iter()
                    .for_each(|(peer, reply)| endpoint.send(peer, Lane::Data, &encode(&reply)));
                endpoint.flush();
            }
        });
    }
    let credential = Some(ClientCredential { secret_key, signed: None });
    (Client::connect(network, ClientConfig { credential, ..config }, None).unwrap(), guard)
}

#[test]
fn read_follows_an_account_that_left_a_refusing_shard() {
    let (client, _guard) = connect_with_refusing_shard(ShardId(1), ClientConfig::default());
    // Shard 0 owns the account in genesis.
    let result = client.read(Query::Account(AccountId(Default::default()))).wait();
    assert_eq!(result.map(|read| read.answer), Ok(Answer::Account(None)));
}

#[test]
fn refused_read_awaits_a_route_refresh_that_takes_4_s() {
    let start_signal = Arc::default();
    let (client, _guard) =
        connect_with_delayed_shard(ShardId(1), ClientConfig::default(), ShardId(1), &start_signal);
    let read = client.read(Query::Account(AccountId(Default::default())));
    let refusal = client.read_shard(ShardId(0), Query::Header).wait();
    assert!(matches!(refusal, Err(ClientError::CredentialRefused(_))));
    std::thread::sleep(Duration::from_secs(4));
    start_signal.set(()).unwrap();
    assert_eq!(read.wait().map(|read| read.answer), Ok(Answer::Account(None)));
}

#[test]
fn batch_follows_a_sender_that_left_a_refusing_shard() {
    // The long `initial_retry_timeout` delays resends as their rate limit does, but at any machine speed.
    let config = ClientConfig { initial_retry_timeout: 60_000_000, ..ClientConfig::default() };
    let refusal_signal = Arc::default();
    let (client, _guard) = connect_with_delayed_shard(ShardId(1), config, ShardId(0), &refusal_signal);
    let (mut world, sender) = (World::new(), build_account(1, 0));
    let requests: Vec<_> = (0..500).map(|_| world.sign_transfer(sender, build_account(2, 0))).collect();
    let calls: Vec<_> = requests.iter().map(|request| client.submit(request.clone())).collect();
    // The routing table changes after the batch is sent and before the refusal, so no deadline races with it.
    client.read_shard(ShardId(1), Query::Ownership).wait().unwrap();
    refusal_signal.set(()).unwrap();
    let results = calls.into_iter().map(|call| call.wait());
    let failure_count =
        results.filter(|result| matches!(result, Err(ClientError::CredentialRefused(_)))).count();
    // Control: with the new routing table, a request reaches shard 1, which answers `BadSignature`.
    let error = client.submit(requests[0].clone()).wait().err();
    assert_eq!(error, Some(ClientError::Refused(Refusal::BadSignature)));
    assert_eq!(failure_count, 0, "submissions failed at the former owner");
}

#[test]
fn refused_submission_awaits_a_route_refresh() {
    const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
    let request = World::new().sign_transfer(build_account(1, 0), build_account(2, 0));
    let started_at = Instant::now();
    let (client, _guard) = connect_with_refusing_shard(ShardId(0), ClientConfig::default());
    assert!(matches!(client.submit(request).wait(), Err(ClientError::CredentialRefused(_))));
    assert!(started_at.elapsed() >= REFRESH_TIMEOUT, "the submission failed before REFRESH_TIMEOUT");
}

#[test]
fn refusal_fails_a_call_for_an_account_whose_route_was_just_refreshed() {
    let (client, _guard) = connect_with_refusing_shard(ShardId(0), ClientConfig::default());
    let read_account = || client.read(Query::Account(build_account(1, 0)));
    assert!(matches!(read_account().wait(), Err(ClientError::CredentialRefused(_))));
    // A stall that outlasts the refresh deadline hides the bug for one iteration.
    for _ in 0..5 {
        let account_read = pin!(read_account());
        let result = client.read_shard(ShardId(0), Query::Header).wait();
        assert!(matches!(result, Err(ClientError::CredentialRefused(_))));
        // This answer follows all effects of that refusal.
        client.read_shard(ShardId(1), Query::Ownership).wait().unwrap();
        let is_ready = account_read.poll(&mut Context::from_waker(Waker::noop())).is_ready();
        assert!(is_ready, "account_read awaits another route refresh");
    }
}

//! A refusal of the credential, on real sockets.

use std::net::TcpListener;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use mojave_client::{Client, ClientConfig, ClientError};
use mojave_network::{Endpoint, EndpointConfig, Identity, Limits};
use mojave_types::testing::{build_genesis, derive_validator_key};
use mojave_types::{CredentialError, Genesis, Network, Query, ShardId};

#[test]
fn refusal_by_one_shard_fails_no_call_to_another() {
    let mut genesis = Genesis { is_test_network: false, ..build_genesis(2, 4) };
    let mut listeners = Vec::new();
    for validator in genesis.committees.iter_mut().flat_map(|committee| &mut committee.validators) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        validator.address = listener.local_addr().unwrap().to_string();
        listeners.push(listener);
    }
    let network = Arc::new(Network::new(genesis).unwrap());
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
    assert!(other_read.poll(&mut Context::from_waker(Waker::noop())).is_pending());
}

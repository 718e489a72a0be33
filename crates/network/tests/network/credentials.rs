//! A real network admits only clients with a valid credential.

use std::collections::BTreeMap;

use mojave_network::{ConnectionError, EndpointConfig, Identity, Peer, read_wall_clock};
use mojave_types::testing::derive_key;
use mojave_types::{ClientCredential, Credential, CredentialError, Lane};

use crate::fixture::*;

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.genesis.is_test_network = false;
    fixture.genesis.operator_key = derive_key("operator").public_key();
    fixture.genesis.planner_key = derive_key("planner").public_key();
    fixture
}

fn issue_credential(fixture: &Fixture, name: &str, issuer: &str, expires_at_ms: u64) -> ClientCredential {
    let (secret_key, network_id) = (derive_key(name), fixture.make_config(None).network.id);
    let credential = Credential {
        network_id,
        name: name.into(),
        client_key: secret_key.public_key(),
        expires_at_ms,
        is_archiver: false,
    };
    ClientCredential { secret_key, signed: Some(credential.sign(&derive_key(issuer))) }
}

fn use_bare_key(name: &str) -> ClientCredential {
    ClientCredential { secret_key: derive_key(name), signed: None }
}

fn start_client(fixture: &Fixture, credential: Option<ClientCredential>) -> Recorder {
    Recorder::new(EndpointConfig { identity: Identity::Client(credential), ..fixture.make_config(None) })
}

/// Returns once the frame has arrived or the client has been refused.
fn send_frame(validator: &mut Recorder, client: &mut Recorder) -> Result<(), CredentialError> {
    client.endpoint.send(make_peer(1), Lane::Data, b"read");
    poll_until([validator, client], |[validator, client]| {
        !(validator.frames.is_empty() && client.refused.is_empty())
    });
    match (
        validator.frames.pop(),
        client.refused.pop(),
        client.endpoint.get_last_error(make_id(1), Lane::Data),
    ) {
        (Some((_, frame)), None, _) if frame == b"read" => Ok(()),
        (None, Some(_), Some(ConnectionError::CredentialRefused(cause))) => Err(*cause),
        other => panic!("unexpected {other:?}"),
    }
}

#[test]
fn only_a_valid_credential_or_a_role_key_is_admitted() {
    let (fixture, mut other_network) = (create_fixture(), create_fixture());
    other_network.genesis.name = "another".to_owned();
    let valid = issue_credential(&fixture, "gateway", "operator", u64::MAX);
    let mut extended = issue_credential(&fixture, "gateway", "operator", 1);
    extended.signed.as_mut().unwrap().credential.expires_at_ms = u64::MAX;
    let cases = [
        (None, Err(CredentialError::Missing)),
        (Some(valid.clone()), Ok(())),
        (Some(use_bare_key("operator")), Ok(())),
        (Some(use_bare_key("planner")), Ok(())),
        (Some(use_bare_key("gateway")), Err(CredentialError::Invalid)),
        (Some(ClientCredential { secret_key: derive_key("other"), ..valid }), Err(CredentialError::Invalid)),
        (Some(extended), Err(CredentialError::Invalid)),
        (Some(issue_credential(&fixture, "gateway", "planner", u64::MAX)), Err(CredentialError::Invalid)),
        (
            Some(issue_credential(&other_network, "gateway", "operator", u64::MAX)),
            Err(CredentialError::Invalid),
        ),
        (Some(issue_credential(&fixture, "gateway", "operator", 1)), Err(CredentialError::Expired)),
    ];
    let mut validator = fixture.start_validator(1);
    for (index, (credential, expected)) in cases.into_iter().enumerate() {
        assert_eq!(
            send_frame(&mut validator, &mut start_client(&fixture, credential)),
            expected,
            "case {index}"
        );
    }
    assert_eq!(validator.endpoint.get_statistics().refused_client_count, 7);
}

#[test]
fn revocation_ends_open_connections_except_the_operators() {
    let fixture = create_fixture();
    let revocations =
        BTreeMap::from(["gateway", "planner", "operator"].map(|name| (derive_key(name).public_key(), 0)));
    for (credential, expected) in [
        (issue_credential(&fixture, "gateway", "operator", u64::MAX), Err(CredentialError::Revoked)),
        (issue_credential(&fixture, "indexer", "operator", u64::MAX), Ok(())),
        (use_bare_key("planner"), Err(CredentialError::Revoked)),
        (use_bare_key("operator"), Ok(())),
    ] {
        let (mut validator, mut client) =
            (fixture.start_validator(1), start_client(&fixture, Some(credential)));
        assert_eq!(send_frame(&mut validator, &mut client), Ok(()));
        validator.endpoint.set_revoked_credentials(&revocations);
        assert_eq!(
            validator.endpoint.get_statistics().client_connection_count,
            usize::from(expected.is_ok())
        );
        poll_until([&mut client], |[client]| client.disconnected.len() == usize::from(expected.is_err()));
        assert_eq!(send_frame(&mut validator, &mut client), expected);
    }
}

#[test]
fn expiry_ends_an_idle_connection() {
    let fixture = create_fixture();
    let mut validator = fixture.start_validator(1);
    // On a busy machine, a short lifetime can end during the handshake.
    let connect_client = |doubling_count: u32| {
        let expires_at_ms = read_wall_clock() / 1000 + (100 << doubling_count);
        let mut client =
            start_client(&fixture, Some(issue_credential(&fixture, "gateway", "operator", expires_at_ms)));
        send_frame(&mut validator, &mut client).ok().map(|()| (client, expires_at_ms))
    };
    let (mut client, expires_at_ms) = (0..8).find_map(connect_client).unwrap();
    poll_until([&mut validator, &mut client], |[_, client]| !client.disconnected.is_empty());
    assert!(read_wall_clock() / 1000 >= expires_at_ms);
    assert_eq!(send_frame(&mut validator, &mut client), Err(CredentialError::Expired));
}

#[test]
fn client_ids_tell_connections_apart_and_group_them_by_credential() {
    let fixture = create_fixture();
    let mut validator = fixture.start_validator(1);
    let [first, second, other] = ["gateway", "gateway", "indexer"].map(|name| {
        let mut client = start_client(&fixture, Some(issue_credential(&fixture, name, "operator", u64::MAX)));
        client.endpoint.send(make_peer(1), Lane::Data, b"read");
        poll_until([&mut validator, &mut client], |[validator, _]| !validator.frames.is_empty());
        let Some((Peer::Client(id), _)) = validator.frames.pop() else { panic!("expected a client's frame") };
        validator.endpoint.send(Peer::Client(id), Lane::Data, b"reply");
        poll_until([&mut validator, &mut client], |[_, client]| !client.frames.is_empty());
        id
    });
    assert_ne!(first, second);
    assert_eq!(first.get_credential(), second.get_credential());
    assert_ne!(first.get_credential(), other.get_credential());
}

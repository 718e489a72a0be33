//! Step 1 of a restore, while a survivor receives over a slow link.

use mojave_network::{Endpoint, EndpointConfig, Identity, Limits, Peer};
use mojave_node::ValidatorKeys;
use mojave_node::deployment::HostDirectory;
use mojave_types::{ClientMessage, Lane, MAX_PEER_FRAME_BYTES, ServerMessage};

use super::*;

#[test]
fn archiver_logs_a_survivor_that_is_still_receiving() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_entry_replay();
    fixture.hosts.push(fixture.deployment.start_host(1));
    fixture.restart_archiver("");
    let directories = ["h1", "h2"].map(|name| HostDirectory(fixture.get_path(name)));
    let [survivor, source] = directories.each_ref().map(|directory| directory.list_validators().unwrap()[0]);
    let keys = ValidatorKeys::load(directories[1].get_key_path(source)).unwrap();
    let config = EndpointConfig {
        network: fixture.client.network().clone(),
        identity: Identity::Validator(source, keys.secret_key),
        listener: None,
        emulation: None,
        limits: Limits { uses_datagrams: false, ..Limits::default() },
    };
    let (mut endpoint, peer) = (Endpoint::new(config).unwrap(), Peer::Validator(survivor));
    // Each turn writes a part of a frame, and the rest waits for the next one.
    wait_until("the archiver has logged the survivor", || {
        endpoint.send(peer, Lane::Bulk, &vec![u8::MAX; MAX_PEER_FRAME_BYTES]);
        endpoint.flush();
        endpoint.poll(Some(Duration::ZERO), &mut |_| {}).unwrap();
        std::thread::sleep(Duration::from_millis(100));
        let log = fs::read_to_string(fixture.get_path("archiver.log")).unwrap();
        log.contains(&format!("validator {survivor} is still receiving from its peers"))
    });
}

/// Listens with the address and the key of the first validator of host 1.
fn create_validator_endpoint(fixture: &Fixture) -> Endpoint {
    let (directory, network) = (HostDirectory(fixture.get_path("h1")), fixture.client.network().clone());
    let id = directory.list_validators().unwrap()[0];
    let config = EndpointConfig {
        listener: Some(std::net::TcpListener::bind(&network.get_validator(id).unwrap().address).unwrap()),
        network,
        identity: Identity::Validator(
            id,
            ValidatorKeys::load(directory.get_key_path(id)).unwrap().secret_key,
        ),
        emulation: None,
        limits: Limits { uses_datagrams: false, ..Limits::default() },
    };
    Endpoint::new(config).unwrap()
}

#[test]
fn archiver_logs_a_certified_block_that_it_has_not_received() {
    let mut fixture = Fixture::create_for_entry_replay();
    let mut endpoint = create_validator_endpoint(&fixture);
    let status = Box::new(ValidatorStatus { certified_height: Height(1), ..Default::default() });
    let reply = mojave_types::encode(&ServerMessage::Status { id: 0, status });
    fixture.restart_archiver("");
    // Every request gets that status as its reply, so no block arrives.
    wait_until("the archiver has logged the block", || {
        let mut clients = Vec::new();
        let mut collect_client = |event: mojave_network::Event<'_>| {
            if let mojave_network::Event::Frame { from, .. } = event {
                clients.push(from);
            }
        };
        endpoint.poll(Some(Duration::ZERO), &mut collect_client).unwrap();
        clients.into_iter().for_each(|client| endpoint.send(client, Lane::Data, &reply));
        endpoint.flush();
        fs::read_to_string(fixture.get_path("archiver.log")).unwrap().contains("still waiting for block 1,")
    });
}

#[test]
fn archiver_does_not_wait_for_a_certified_block_that_is_unavailable() {
    let mut fixture = Fixture::create_for_entry_replay();
    let mut endpoint = create_validator_endpoint(&fixture);
    let status = Box::new(ValidatorStatus { certified_height: Height(1), ..Default::default() });
    let (mut block_request_count, mut status_reply_count) = (0, 0);
    fixture.restart_archiver("");
    // The archiver logs the warning for one status before it sends the next `GetStatus`.
    for expected_count in 1..=2 {
        wait_until("the archiver has requested the status", || {
            let mut requests = Vec::new();
            let mut collect_request = |event: mojave_network::Event<'_>| {
                if let mojave_network::Event::Frame { from, bytes } = event {
                    requests.push((from, mojave_types::decode(bytes).unwrap()));
                }
            };
            endpoint.poll(Some(Duration::ZERO), &mut collect_request).unwrap();
            for (client, request) in requests {
                let reply = match request {
                    ClientMessage::GetBlocks { id, .. } => {
                        block_request_count += 1;
                        ServerMessage::BlocksUnavailable { id, next_height: None }
                    }
                    // By its third request, the follower has published the first reply to the other threads.
                    ClientMessage::GetStatus { id } if block_request_count >= 3 => {
                        status_reply_count += 1;
                        ServerMessage::Status { id, status: status.clone() }
                    }
                    _ => continue,
                };
                endpoint.send(client, Lane::Data, &mojave_types::encode(&reply));
            }
            endpoint.flush();
            status_reply_count >= expected_count
        });
    }
    let log = fs::read_to_string(fixture.get_path("archiver.log")).unwrap();
    assert!(!log.contains("still waiting for block 1,"), "{log}");
}

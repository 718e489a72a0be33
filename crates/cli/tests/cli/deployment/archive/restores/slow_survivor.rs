//! Step 1 of a restore, while a survivor receives over a slow link.

use mojave_network::{Endpoint, EndpointConfig, Identity, Limits, Peer};
use mojave_node::ValidatorKeys;
use mojave_node::deployment::HostDirectory;
use mojave_types::{Lane, MAX_PEER_FRAME_BYTES};

use super::*;

#[test]
fn archiver_logs_a_survivor_that_is_still_receiving() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create(false);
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
